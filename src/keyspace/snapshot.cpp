#include "keyspace/snapshot.h"

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "base/entry.h"
#include "keyspace/hash/packed_hash.h"
#include "keyspace/message_effects.h"
#include "keyspace/work.h"
#include "os/entropy.h"

namespace quorate::keyspace {
namespace {

// Items found but not yet read, so that their cache misses overlap.
constexpr std::size_t kAhead = 24;
constexpr std::size_t kUsualItem = 256;
constexpr std::size_t kMaxPrefetched = 512;

// A name that hashes to another slot, so that no client's effect can reach it in this one. It is random,
// because the target of a move holds its source's stage among its own keys.
std::string stage_for(Slot slot) {
  return (slot == key_slot("0") ? "{1}" : "{0}") + std::to_string(os::entropy());
}

// RENAME and COPY pass a value to another key without spelling it out. If the reader has the whole value by
// then, the effect is all that it needs. Otherwise the cursor owes it the new key. So that it ends under any
// workload, a renamed key keeps its place, a copy ranks after its source, and the last rank is described in
// one step.
class Cursor final : public replication::SnapshotCursor, Store::Observer {
 public:
  Cursor(Store& store, SlotSet slots, std::size_t width)
      : store_(store), slots_(std::move(slots)), width_(width) {
    remaining_.push_back(kLibrarySlot);
    slots_.for_each([&](Slot slot) { remaining_.push_back(slot); });
    store_.add_observer(this);
  }
  Cursor(Store& store, KeySet keys, bool with_tables)
      : store_(store), slots_(SlotSet::all()), owed_{std::move(keys)}, tables_described_(!with_tables) {
    store_.add_observer(this);
  }
  ~Cursor() override { store_.remove_observer(this); }

  Step next(std::string& piece, std::size_t budget) override {
    budget = std::clamp<std::size_t>(budget, 1, SIZE_MAX / 2);
    if (last_pieces_.empty()) {
      EntryWriter out(piece);
      walking_.interrupted = true;
      // All in one piece, so that a floor and the replies above it are of the same moment, as is a lane's
      // log.
      if (!std::exchange(tables_described_, true)) {
        describe_messages(store_.ledger(), slots_, piece);
        describe_sessions(store_.sessions(), slots_, out);
      }
      for (const auto& [slot, stage] : std::exchange(abandoned_, {})) out.add(slot, stage, kDeleteKey);
      const bool more = fill(out, piece.size() + budget);
      out.close();
      take_turns();
      if (more) return Step::kMore;
      describe_rest(budget);
    } else {
      piece += last_pieces_.front();
      last_pieces_.pop_front();
    }
    return last_pieces_.empty() ? Step::kDone : Step::kPinned;
  }

 private:
  using Key = KeySet::value_type;
  enum Rank { kFound, kCopy, kLast, kRanks };

  struct Walking {
    Key key;
    Rank rank = kFound;
    const Object* object = nullptr;
    std::unique_ptr<Walk> walk;
    bool interrupted = false;  // The stream has run since its first effect.
    std::string stage;         // Where the reader builds the value, if not under its key.
  };

  // A slot that the scan has begun.
  struct Scan {
    Slot slot;
    std::uint64_t cursor = 0;
    KeySet owed_after;  // Keys that it may not bring, or not again.
  };

  // The next piece goes to a further slot, or else to the one that has waited longest.
  void take_turns() {
    if (scans_.size() < width_ && !remaining_.empty()) {
      begins_slot_ = true;
    } else if (!scans_.empty()) {
      std::ranges::rotate(scans_, scans_.begin() + 1);
    }
  }

  // False if only the last rank is left.
  bool fill(EntryWriter& out, std::size_t end) {
    while (out.size() < end) {
      if (walking_.walk != nullptr) {
        continue_walk(out, end);
        if (walking_.walk != nullptr) break;
      } else if (!owed_[kFound].empty() || !owed_[kCopy].empty()) {
        start_owed(out, owed_[kFound].empty() ? kCopy : kFound);
      } else if (scanning()) {
        scan(out, end);
      } else if (!std::exchange(retried_, true)) {
        owed_[kFound].swap(owed_[kLast]);
      } else {
        return false;
      }
    }
    return true;
  }

  // This takes about as long as the commands that made those keys did, and as much memory.
  void describe_rest(std::size_t budget) {
    while (walking_.walk != nullptr || !owed_[kLast].empty()) {
      EntryWriter out(last_pieces_.emplace_back());
      while (walking_.walk == nullptr && !owed_[kLast].empty() && out.size() < budget) start_owed(out, kLast);
      if (walking_.walk != nullptr) continue_walk(out, std::max(budget, out.size() + 1));
      out.close();
    }
  }

  bool scanning() const { return !scans_.empty() || !remaining_.empty(); }
  bool is_walking(const Key& key) const { return walking_.walk != nullptr && walking_.key == key; }

  void start_owed(EntryWriter& out, Rank rank) {
    const auto owed = owed_[rank].extract(owed_[rank].begin());
    const auto& [slot, key] = owed.value();
    if (const Item* item = store_.locate(slot, key).item) start(out, slot, *item, rank);
  }

  // Each key gets an entry of its own, because whoever applies them prefetches one key an entry.
  void start(EntryWriter& out, Slot slot, const Item& item, Rank rank) {
    out.close();
    describe(item, {out, slot, item.key()});
    if (item.boxed()) walking_ = {Key(slot, item.key()), rank, &item.object(), item.object().walk()};
  }

  void continue_walk(EntryWriter& out, std::size_t end) {
    const auto& [slot, key] = walking_.key;
    std::string& stage = walking_.stage;
    const std::size_t budget = end - std::min(end, out.size());
    if (walking_.walk->positional() && stage.empty()) {
      // One that fits in the piece that began it meets no effect of the stream.
      if (!walking_.interrupted && walking_.object->bytes() <= budget) {
        while (!walking_.walk->next({out, slot, key}, budget)) continue;
        walking_ = {};
        return;
      }
      stage = stage_for(slot);
      ByteWriter operands = out.add(slot, stage, kPutObject);
      operands.varint(kNoDeadline);
      operands.fixed(walking_.object->type());
    }
    if (!walking_.walk->next({out, slot, stage.empty() ? key : stage}, std::max<std::size_t>(budget, 1)))
      return;
    if (!stage.empty()) {
      out.add(slot, key, kRenameFrom).string(stage);
      out.add(slot, key, kSetDeadline).varint(store_.locate(slot, key).item->deadline());
    }
    walking_ = {};
  }

  void abandon_walk() {
    if (!walking_.stage.empty()) abandoned_.emplace_back(walking_.key.first, walking_.stage);
    walking_ = {};
  }

  // Items are found well before they are read, but all are read before this returns.
  void scan(EntryWriter& out, std::size_t end) {
    found_.clear();
    KeySet& owed = owed_[kFound];
    std::size_t taken = 0;
    const auto take_all_but = [&](std::size_t left) {
      for (; taken + left < found_.size(); ++taken) {
        const Item* const soon = found_[taken + left / 2].second;
        prefetch_bytes(soon, std::min(soon->size(), kMaxPrefetched));
        const auto [slot, item] = found_[taken];
        item->boxed() || out.size() >= end ? void(owed.emplace(slot, item->key()))
                                           : start(out, slot, *item, kFound);
      }
    };
    while (scanning() && owed.empty() && out.size() + (found_.size() - taken) * kUsualItem < end) {
      if (std::exchange(begins_slot_, false) && !remaining_.empty()) {
        scans_.push_back({remaining_.front()});
        remaining_.pop_front();
      }
      Scan& current = scans_.back();
      current.cursor = store_.slot(current.slot).table.scan(current.cursor, [&](const Item* item) {
        prefetch(reinterpret_cast<const char*>(item) + 64);
        found_.emplace_back(current.slot, item);
      });
      if (current.cursor == 0) {
        owed.merge(current.owed_after);
        scans_.pop_back();
        begins_slot_ = true;
      }
      take_all_but(kAhead);
    }
    take_all_but(0);
  }

  // Whether the scan has begun this slot. If not, it will find whatever is there by then.
  bool reached(Slot slot) const {
    if (slot != kLibrarySlot && !slots_.contains(slot)) return false;
    if (remaining_.empty()) return true;
    const Slot next = remaining_.front();
    return next != kLibrarySlot && (slot == kLibrarySlot || slot < next);
  }

  std::optional<Rank> rank_of(const Key& key) const {
    for (const Rank rank : {kLast, kCopy, kFound}) {
      if (owed_[rank].contains(key) || (walking_.rank == rank && is_walking(key))) return rank;
    }
    return std::nullopt;
  }

  void forget(const Key& key) {
    for (KeySet& owed : owed_) owed.erase(key);
  }

  bool reads(const Object& object) const override { return &object == walking_.object; }

  // The stream tells what became of a value that leaves, so its walk can stop.
  void object_leaving(const Object* object) override {
    if (object == walking_.object) abandon_walk();
  }
  void slot_leaving(Slot slot) override {
    if (slot == walking_.key.first) abandon_walk();
  }

  void value_passed(Slot slot, std::string_view from_name, std::string_view to_name, bool moved) override {
    if (!reached(slot)) return;
    const Key from(slot, from_name);
    const Key to(slot, to_name);
    const std::optional<Rank> rank = rank_of(from);
    forget(to);
    if (moved) forget(from);
    if (moved && is_walking(from)) {
      walking_.key = to;
    } else if (const auto scan = std::ranges::find(scans_, slot, &Scan::slot); scan != scans_.end()) {
      scan->owed_after.insert(to);
    } else if (rank) {
      owed_[moved ? *rank : *rank == kFound ? kCopy : kLast].insert(to);
    }
  }

  Store& store_;
  const SlotSet slots_;
  const std::size_t width_ = 1;
  std::deque<Slot> remaining_;  // Not begun.
  std::vector<Scan> scans_;     // It is the last one's turn.
  bool begins_slot_ = true;
  std::array<KeySet, kRanks> owed_;  // Keys that the scan will not bring, or not again.
  bool retried_ = false;             // The last rank has had one try in small steps.
  Walking walking_;
  std::vector<Key> abandoned_;  // Stages that the reader has yet to be told to delete.
  bool tables_described_ = false;
  std::deque<std::string> last_pieces_;
  std::vector<std::pair<Slot, const Item*>> found_;
};

}  // namespace

void describe(const Item& item, Recorder out) {
  ByteWriter operands = out.add(item.boxed()                 ? kPutObject
                                : item.type() == Type::kHash ? kPutHash
                                                             : kPutString);
  operands.varint(item.deadline());
  if (item.boxed()) return operands.fixed(item.type());
  if (item.type() == Type::kString) return operands.string(item.payload());
  const SpelledHash spelled{PackedHash(item.payload())};
  repeated_bytes += spelled.bytes().size() - item.payload().size();
  operands.string(spelled.bytes());
}

// Each key has an entry of its own, so an entry's first effect tells its type.
bool repeats_names(std::string_view piece) {
  constexpr std::size_t kHasHugeValue = 1 << 20;  // Which is not worth copying again.
  if (piece.size() > kHasHugeValue) return false;
  const std::size_t negligible = piece.size() / 8;
  std::size_t bytes = 0;
  while (const std::optional<Entry> entry = take_entry(piece)) {
    ByteReader in(entry->effects);
    const auto code = in.fixed<EffectCode>();
    Type type = type_of(code);
    if (code == kPutObject) {
      in.string();
      read_deadline(in);
      type = in.fixed<Type>();
    }
    if (code == kPutHash || type == Type::kStream) bytes += entry->whole.size();
  }
  return bytes > negligible;
}

std::unique_ptr<replication::SnapshotCursor> open_snapshot(Store& store, const SlotSet& slots,
                                                           std::size_t width) {
  return std::make_unique<Cursor>(store, slots, width);
}

std::unique_ptr<replication::SnapshotCursor> open_snapshot(Store& store, KeySet keys) {
  return std::make_unique<Cursor>(store, std::move(keys), true);
}

std::unique_ptr<replication::SnapshotCursor> open_snapshot_of_key(Store& store, KeySet::value_type key) {
  return std::make_unique<Cursor>(store, KeySet{std::move(key)}, false);
}

}  // namespace quorate::keyspace
