#include "sim/lists.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/check.h"
#include "base/codec.h"
#include "base/entry.h"

namespace quorate::sim {
namespace {

struct Effect {
  bool replaces = false;
  std::vector<WriteId> writes;
  std::string padding;

  QUORATE_FIELDS(replaces, writes, padding)
  bool valid() const { return padding.find_first_not_of('.') == std::string::npos; }
};

// An encoded effect begins with its length, which is never zero. Zero stands in for the length that would
// pass for the code of messages.
std::optional<Effect> effect_in(const Entry& entry) {
  if (entry.effects.front() != '\0') return decoded<Effect>(entry.effects);
  return decoded<Effect>(kMessagesEffect + std::string(entry.effects.substr(1)));
}

bool changes_a_list(const Entry& entry) { return !entry.effects.empty() && entry.slot != kLibrarySlot; }

void add_entry(std::string& entries, Slot slot, const Effect& effect) {
  const std::size_t start = begin_entry(entries, slot);
  entries += encoded(effect);
  if (char& first = entries[start + kEntryHeaderSize]; first == kMessagesEffect) first = '\0';
  end_entry(entries, start);
}

}  // namespace

// Sends a list that outgrows the budget as pinned pieces of a frozen copy.
class Lists::Cursor final : public replication::SnapshotCursor {
 public:
  Cursor(Lists& lists, SlotSet slots) : lists_(lists), slots_(std::move(slots)) { ++lists_.open_cursors_; }
  ~Cursor() override { --lists_.open_cursors_; }

  Step next(std::string& piece, std::size_t budget) override {
    const bool starts_list = sent_ == frozen_.size();
    if (starts_list && !freeze_next_list()) return Step::kDone;
    const auto part = std::span(frozen_).subspan(sent_, std::min(frozen_.size() - sent_, budget / 4 + 1));
    add_entry(piece, slot_, {starts_list, {part.begin(), part.end()}, ""});
    sent_ += part.size();
    return sent_ < frozen_.size() ? Step::kPinned : Step::kMore;
  }

 private:
  bool freeze_next_list() {
    auto list = frozen_.empty() ? lists_.lists_.begin() : lists_.lists_.upper_bound(slot_);
    while (list != lists_.lists_.end() && !slots_.contains(list->first)) ++list;
    if (list == lists_.lists_.end()) return false;
    slot_ = list->first;
    frozen_ = list->second.writes;
    sent_ = 0;
    return true;
  }

  Lists& lists_;
  SlotSet slots_;
  Slot slot_ = 0;
  std::vector<WriteId> frozen_;
  std::size_t sent_ = 0;
};

// Lists have no COPY. In its place, until the pieces come, some writes to a dirty list spoil another one.
class Lists::Dirty final : public replication::DirtyKeys {
 public:
  Dirty(Lists& lists, SlotSet slots) : lists_(lists), slots_(std::move(slots)) { lists_.dirty_ = this; }
  ~Dirty() override { lists_.dirty_ = nullptr; }

  std::size_t count() const override { return slots_.size(); }
  std::string names() const override {
    spreading_ = true;
    return encoded(slots_);
  }

  void before(Slot slot, const Effect& effect) {
    if (effect.replaces) pieces_came();
    if (!spreading_ || !slots_.contains(slot) || effect.writes.front() % 2 != 0) return;
    const auto clean =
        std::ranges::find_if(lists_.lists_, [&](const auto& list) { return !slots_.contains(list.first); });
    if (clean == lists_.lists_.end()) return;
    slots_ = slots_ | SlotSet(clean->first, clean->first);
    lists_.lists_.erase(clean);
  }
  void pieces_came() { spreading_ = false; }

 private:
  Lists& lists_;
  SlotSet slots_;
  mutable bool spreading_ = true;
};

// No write runs while a list is owed, so a long one can be read in parts.
class Lists::Images final : public replication::KeyImages {
 public:
  explicit Images(Lists& lists) : lists_(lists) { ++lists_.open_cursors_; }
  ~Images() override { --lists_.open_cursors_; }

  bool note(std::string_view entries, std::string& names) override {
    while (const auto entry = take_entry(entries)) {
      if (!changes_a_list(*entry)) continue;
      const std::optional<Effect> effect = effect_in(*entry);
      if (!effect) return false;
      QUORATE_CHECK(sent_ == 0);
      if (effect->replaces) {
        owed_.erase(entry->slot);
        whole_.insert(entry->slot);
      } else if (!whole_.contains(entry->slot) && owed_.insert(entry->slot).second) {
        ByteWriter(names).fixed(entry->slot);
      }
    }
    return entries.empty();
  }

  void owe(std::string_view names) override {
    for (ByteReader in(names); in.left() > 0;) owed_.insert(in.fixed<Slot>());
  }

  bool owes() const override { return !owed_.empty(); }

  // A write counts for much, so that the lists of a short run take several steps.
  void describe(std::string& image, std::size_t budget) override {
    for (std::size_t room = budget / 64 + 1; owes() && room > 0;) {
      const Slot slot = *owed_.begin();
      const auto list = lists_.lists_.find(slot);
      const auto left =
          list == lists_.lists_.end() ? std::span<WriteId>() : std::span(list->second.writes).subspan(sent_);
      const auto part = left.first(std::min(left.size(), room));
      add_entry(image, slot, {sent_ == 0, {part.begin(), part.end()}, ""});
      room -= part.size();
      sent_ = part.size() < left.size() ? sent_ + part.size() : 0;
      if (sent_ == 0) whole_.insert(owed_.extract(slot));
    }
  }

 private:
  Lists& lists_;
  std::set<Slot> whole_;
  std::set<Slot> owed_;
  std::size_t sent_ = 0;  // Of the first that is owed.
};

Value Lists::read(Slot slot) const {
  const auto list = lists_.find(slot);
  return list == lists_.end() ? Value{} : list->second.value;
}

void Lists::append(Slot slot, WriteId write, std::size_t padding, std::string& entries) {
  const std::size_t start = entries.size();
  add_entry(entries, slot, {false, {write}, std::string(padding, '.')});
  apply(std::string_view(entries).substr(start));
}

std::vector<Slot> Lists::slots() const {
  std::vector<Slot> slots;
  for (const auto& [slot, list] : lists_) slots.push_back(slot);
  return slots;
}

// Checksums stand between a damaged disk and this function, so malformed entries are a bug here.
bool Lists::apply(std::string_view entries) {
  if (dirty_ != nullptr && entries.empty()) dirty_->pieces_came();
  while (const auto entry = take_entry(entries)) {
    if (!changes_a_list(*entry)) continue;
    const auto effect = effect_in(*entry);
    QUORATE_CHECK(effect.has_value());
    if (dirty_ != nullptr) dirty_->before(entry->slot, *effect);
    if (effect->replaces) lists_.erase(entry->slot);
    for (const WriteId write : effect->writes) {
      List& list = lists_[entry->slot];
      list.writes.push_back(write);
      list.value = list.value.plus(write);
    }
  }
  QUORATE_CHECK(entries.empty());
  return true;
}

void Lists::clear() {
  QUORATE_CHECK(open_cursors_ == 0 && dirty_ == nullptr);
  lists_.clear();
}

std::unique_ptr<replication::SnapshotCursor> Lists::snapshot(const SlotSet& slots) {
  return std::make_unique<Cursor>(*this, slots);
}

std::unique_ptr<replication::DirtyKeys> Lists::forget(std::string_view entries) {
  SlotSet touched;
  while (const auto entry = take_entry(entries)) {
    if (!changes_a_list(*entry)) continue;
    if (effect_in(*entry).value().replaces) return nullptr;
    touched = touched | SlotSet(entry->slot, entry->slot);
  }
  QUORATE_CHECK(entries.empty());
  touched.for_each([&](Slot slot) { lists_.erase(slot); });
  return std::make_unique<Dirty>(*this, std::move(touched));
}

std::unique_ptr<replication::SnapshotCursor> Lists::snapshot_of(std::string_view names) {
  return snapshot(decoded<SlotSet>(names).value());
}

std::optional<std::vector<std::uint64_t>> Lists::keys_in(std::string_view entries) const {
  std::vector<std::uint64_t> keys;
  while (const auto entry = take_entry(entries)) {
    if (changes_a_list(*entry)) keys.push_back(entry->slot);
  }
  return keys;
}

std::unique_ptr<replication::KeyImages> Lists::key_images(const SlotSet& /*skipped*/) {
  return std::make_unique<Images>(*this);
}

void Lists::describe_drop(const SlotSet& slots, std::string& entries) const {
  for (const auto& [slot, list] : lists_) {
    if (slots.contains(slot)) add_entry(entries, slot, {true, {}, ""});
  }
}

std::uint64_t Lists::snapshot_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [slot, list] : lists_) bytes += kEntryHeaderSize + 2 * list.writes.size();
  return bytes;
}

}  // namespace quorate::sim
