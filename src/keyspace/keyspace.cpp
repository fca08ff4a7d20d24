#include "keyspace/keyspace.h"

#include "base/check.h"
#include "base/entry.h"
#include "keyspace/apply.h"
#include "keyspace/dirty_keys.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/key_images.h"
#include "keyspace/lanes.h"
#include "keyspace/library.h"
#include "keyspace/message_effects.h"
#include "keyspace/snapshot.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

// A buffer that one huge entry has grown past this is given back.
constexpr std::size_t kKeptBufferSize = 1 << 20;
// A scan's cursor is its slot, with the cursor of that slot's table above it.
constexpr int kSlotBits = std::bit_width(kSlotCount - 1U);
constexpr int kRandomTries = 16;
// Lanes cannot reuse the memory of earlier data, so with more of that a load would hold both.
constexpr std::size_t kMaxHeapBesideLanes = 64 << 20;

std::optional<Slot> first_from(const SlotSet& slots, unsigned slot) {
  const auto range = std::ranges::lower_bound(slots.ranges(), slot, {}, &SlotRange::last);
  if (range == slots.ranges().end()) return std::nullopt;
  return static_cast<Slot>(std::max<unsigned>(slot, range->first));
}

Digest digest_of(Slot slot, const Item& item) {
  Digest value;
  if (item.type() == Type::kString) {
    value.add(string_value(item));
  } else if (item.boxed()) {
    item.object().digest(value);
  } else {
    PackedHash(item.payload()).for_each([&](const Field& field) { value.include(field.digest()); });
  }
  return Digest()
      .add(slot)
      .add(item.key())
      .add(type_name(item.type()))
      .add(item.deadline())
      .add(value.value());
}

}  // namespace

Keyspace::Keyspace(std::uint64_t seed) : random_(seed) {}

Keyspace::~Keyspace() = default;

bool Keyspace::free_in_pace() {
  store_.free_in_pace();
  return free_step();
}

std::string_view Keyspace::close_entries() {
  writer_.close();
  side_writer_.close();
  const std::string& first = side_entries_.empty() ? entry_ : side_entries_;
  if (entry_size(first.data()) == recorded_bytes()) return first;
  if (side_entries_.starts_with(kGroupOpening)) return side_entries_;
  side_entries_.reserve(kGroupOpening.size() + recorded_bytes() + kGroupClosing.size());
  side_entries_.insert(0, kGroupOpening).append(entry_).append(kGroupClosing);
  entry_.clear();
  return side_entries_;
}

void Keyspace::forget_recorded() {
  written_.clear();
  writer_.close();
  side_writer_.close();
  for (std::string* buffer : {&entry_, &side_entries_}) {
    buffer->clear();
    if (buffer->capacity() > kKeptBufferSize) buffer->shrink_to_fit();
  }
}

void Keyspace::begin_undo(std::size_t limit, const Allowance* allowance) {
  undo_.open(allowance);
  for (EntryWriter* writer : {&writer_, &side_writer_}) writer->begin_undo(undo_, limit);
}

void Keyspace::commit() {
  for (EntryWriter* writer : {&writer_, &side_writer_}) writer->commit();
  undo_.commit();
}

void Keyspace::roll_back() {
  for (EntryWriter* writer : {&writer_, &side_writer_}) writer->roll_back();
  undo_.roll_back();
}

void Keyspace::set_listener(Listener* listener) {
  listener_ = listener;
  writer_.set_listener(listener);
  side_writer_.set_listener(listener);
}

bool Keyspace::erase(std::string_view key) {
  Handle handle = open(key);
  if (handle.item == nullptr) return false;
  erase(handle);
  return true;
}

void Keyspace::erase(Handle& handle) {
  if (handle.item == nullptr) return;
  recorder(handle.key).add(kDeleteKey);
  store_.erase(handle);
}

Object& Keyspace::create(std::string_view key, std::unique_ptr<Object> empty) {
  Handle handle = store_.locate(slot_, key);
  ByteWriter operands = recorder(key).add(kPutObject);
  operands.varint(kNoDeadline);
  operands.fixed(empty->type());
  return store_.put(handle, kNoDeadline, std::move(empty));
}

void Keyspace::set_deadline(std::string_view key, UnixMillis deadline) {
  Handle handle = store_.locate(slot_, key);
  QUORATE_CHECK(handle.item != nullptr && deadline >= 0);
  recorder(key).add(kSetDeadline).varint(deadline);
  store_.set_deadline(handle, deadline);
}

void Keyspace::rename(std::string_view from, std::string_view to) {
  transfer(from, to, kRenameFrom);
  Handle source = store_.locate(slot_, from);
  recorder(from).add(kDeleteKey);
  store_.erase(source);
}

void Keyspace::copy(std::string_view from, std::string_view to) { transfer(from, to, kCopyFrom); }

// A small value is spelled out, which spares open snapshots from going back for it.
void Keyspace::transfer(std::string_view from, std::string_view to, EffectCode code) {
  const Item* const source = peek(slot_, from);
  QUORATE_CHECK(source != nullptr && from != to);
  if (source->boxed()) {
    recorder(to).add(code).string(from);
    code == kRenameFrom ? store_.rename(slot_, from, to) : store_.copy(slot_, from, to);
  } else {
    describe(*source, recorder(to));
    Handle target = store_.locate(slot_, to);
    store_.put(target, source->type(), source->deadline(), source->payload());
  }
}

Keyspace::Counts Keyspace::counts(const SlotSet& among) const {
  Counts counts;
  (served_ & among).for_each([&](Slot slot) {
    counts.keys += count(slot);
    counts.expiring += store_.slot(slot).marked;
  });
  return counts;
}

std::uint64_t Keyspace::scan(std::uint64_t cursor, const Visit& visit) const {
  const auto occupied_from = [&](unsigned first) {
    std::optional<Slot> slot = first_from(served_, first);
    while (slot && count(*slot) == 0) slot = first_from(served_, *slot + 1);
    return slot;
  };
  const std::optional<Slot> slot = occupied_from(cursor % kSlotCount);
  if (!slot) return 0;
  cursor = scan_slot(*slot, slot == cursor % kSlotCount ? cursor >> kSlotBits : 0, visit);
  return cursor != 0 ? cursor << kSlotBits | *slot : occupied_from(*slot + 1).value_or(0);
}

std::uint64_t Keyspace::scan_slot(Slot slot, std::uint64_t cursor, const Visit& visit) const {
  return store_.slot(slot).table.scan(cursor, [&](const Item* item) { visit(*item); });
}

const Item* Keyspace::random_item() {
  const std::size_t keys = counts().keys;
  const Item* found = nullptr;
  for (int tries = 0; keys != 0 && tries < kRandomTries; ++tries) {
    std::size_t rank = random_.below(keys);
    served_.for_each([&](Slot slot) {
      if (rank < count(slot)) found = store_.slot(slot).table.pick(random_);
      rank = rank < count(slot) ? SIZE_MAX : rank - count(slot);
    });
    if (!is_due(*found)) return found;
  }
  found = nullptr;
  std::vector<const Item*> due;
  std::uint64_t cursor = 0;
  do {
    cursor =
        scan(cursor, [&](const Item& item) { is_due(item) ? due.push_back(&item) : void(found = &item); });
  } while (found == nullptr && cursor != 0);
  if (hides_due_fields_) return found;  // Their deletion would only be rolled back.
  for (const Item* item : due) expire(*item);
  return found;
}

void Keyspace::flush(const SlotSet& slots) {
  (served_ & slots).for_each([&](Slot slot) { flush_slot(slot); });
}

void Keyspace::flush_slot(Slot slot) {
  if (count(slot) == 0) return;
  if (listener_ != nullptr) listener_->slot_dropping(slot);
  const Slot used = use_slot(slot);
  recorder({}).add(kDropSlot);
  use_slot(used);
  store_.drop(slot);
}

void Keyspace::store_reply(const sessions::Tag& tag, Slot slot, std::string_view reply,
                           std::string_view user) {
  keyspace::store_reply(store_.sessions(), writer_, tag, slot, reply, user);
}

void Keyspace::sweep_sessions() {
  constexpr auto kPatience = static_cast<int>(300s / kSweepSessionsEvery);
  for (const sessions::SessionId id : store_.sessions().sweep(kPatience))
    forget_session(store_.sessions(), writer_, entry_slot_, id);
}

std::uint64_t Keyspace::digest(Slot slot) const {
  Digest digest;
  store_.slot(slot).table.for_each([&](const Item* item) { digest.include(digest_of(slot, *item)); });
  return digest.value();
}

std::uint64_t Keyspace::digest() const {
  std::uint64_t sum = 0;
  for (Slot slot = 0; slot <= kLibrarySlot; ++slot) sum += digest(slot);
  return sum;
}

bool Keyspace::apply(std::string_view entries) {
  if (lanes_) return lanes_->apply(entries);
  const bool applied = apply_entries(store_, entries);
  read_tables();
  return applied;
}

void Keyspace::read_tables() {
  const std::string_view holds = library_value(store_, Holds::kKey),
                         pairings = library_value(store_, kPairingsKey);
  if (holds == holds_.value() && pairings == pairings_value_) return;
  holds_ = Holds(holds);
  pairings_ = pairings_from(pairings_value_ = pairings);
  withheld_ = holds_.withheld();
  withheld_.passive = pairings_.where([](const Pairing& slot) { return !slot.is_source(); });
  withheld_.uncopied =
      pairings_.where([](const Pairing& slot) { return slot.data != Pairing::Data::kPlaced; });
}

// Up to release 0.2.1 a snapshot went slot after slot. An eighth of one spans several.
void Keyspace::begin_load(std::uint64_t stored_bytes) {
  if (!lanes_ && std::max(heap.resident_bytes(), used_bytes()) <= kMaxHeapBesideLanes)
    lanes_ = std::make_unique<Lanes>(store_, Lanes::Options{.look_ahead = stored_bytes / 8});
}

bool Keyspace::load_has_room() { return !lanes_ || lanes_->has_room(); }

bool Keyspace::await_load_room() { return !lanes_ || lanes_->await_room(); }

bool Keyspace::await_load() { return !lanes_ || lanes_->await_all(); }

void Keyspace::load_sparingly() {
  if (lanes_) lanes_->save_memory();
}

bool Keyspace::end_load() {
  const bool sound = !lanes_ || lanes_->finish();
  lanes_.reset();
  read_tables();
  return sound;
}

void Keyspace::clear() {
  lanes_.reset();
  for (Slot slot = 0; slot <= kLibrarySlot; ++slot) store_.drop(slot);
  store_.sessions().clear();
  store_.ledger().clear();
  read_tables();
}

bool Keyspace::free_cleared() {
  constexpr std::size_t kItems = 8192, kChunks = 8;
  if (store_.free_step(kItems)) return true;
  std::size_t released = 0;
  for (std::size_t chunk = heap.chunk_count(); chunk-- > 0 && released < kChunks;)
    released += heap.release(chunk) ? 1 : 0;
  return released == kChunks;
}

std::unique_ptr<replication::SnapshotCursor> Keyspace::snapshot(const SlotSet& slots) {
  return open_snapshot(store_, slots);
}

std::unique_ptr<replication::SnapshotCursor> Keyspace::interleaved_snapshot() {
  constexpr std::size_t kSlotsByTurns = 32;
  return open_snapshot(store_, SlotSet::all(), kSlotsByTurns);
}

bool Keyspace::repeats_names(std::string_view piece) const { return keyspace::repeats_names(piece); }

std::optional<replication::Libraries> Keyspace::libraries_of(const SlotSet& slots) const {
  return libraries_in(store_, slots);
}

std::unique_ptr<replication::LibraryImport> Keyspace::import_library() const {
  return import_library_into(store_);
}

std::unique_ptr<replication::DirtyKeys> Keyspace::forget(std::string_view entries) {
  return forget_touched(store_, entries);
}

std::unique_ptr<replication::SnapshotCursor> Keyspace::snapshot_of(std::string_view names) {
  return open_snapshot_of(store_, names);
}

std::unique_ptr<replication::KeyImages> Keyspace::key_images(const SlotSet& skipped) {
  return track_images(*this, skipped);
}

std::optional<std::vector<std::uint64_t>> Keyspace::keys_in(std::string_view entries) const {
  std::vector<std::uint64_t> keys;
  bool drops_slot = false;
  const bool sound = visit_effects(entries, [&](Slot, std::string_view key, EffectCode code) {
    drops_slot |= code == kDropSlot;
    if (concerns_a_key(code)) keys.push_back(footprint_of(key));
  });
  return sound && !drops_slot ? std::optional(std::move(keys)) : std::nullopt;
}

void Keyspace::describe_drop(const SlotSet& slots, std::string& entries) const {
  EntryWriter writer(entries);
  slots.for_each([&](Slot slot) {
    if (count(slot) != 0) writer.add(slot, {}, kDropSlot);
  });
  describe_dropped_replies(store_.sessions(), slots, writer);
  writer.close();
  describe_dropped_messages(store_.ledger(), slots, entries);
}

}  // namespace quorate::keyspace
