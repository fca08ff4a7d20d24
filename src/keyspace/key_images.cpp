#include "keyspace/key_images.h"

#include <absl/container/flat_hash_set.h>

#include "base/entry.h"
#include "keyspace/apply.h"
#include "keyspace/keyspace.h"
#include "keyspace/message_effects.h"
#include "keyspace/snapshot.h"

namespace quorate::keyspace {
namespace {

// The keys whose values a reader of the stream has whole. To forget one costs only another image of it. So
// small keys are all forgotten when their names take too much memory, and large ones, which are few, never.
class WholeKeys {
 public:
  bool contains(const std::string& name) const { return small_.contains(name) || large_.contains(name); }
  void add(const std::string& name, std::size_t value_bytes) {
    if (value_bytes >= kLargeValue) return void(large_.emplace(name));
    if (small_bytes_ > kMostBytesOfNames) {
      small_.clear();
      small_bytes_ = 0;
    }
    if (small_.emplace(name).second) small_bytes_ += name.size() + kBytesBesideAName;
  }
  void erase(const std::string& name) {
    small_.erase(name);
    large_.erase(name);
  }

 private:
  static constexpr std::size_t kLargeValue = 16 << 10;
  static constexpr std::size_t kMostBytesOfNames = 4 << 20;
  static constexpr std::size_t kBytesBesideAName = 64;

  absl::flat_hash_set<std::string> small_;
  absl::flat_hash_set<std::string> large_;
  std::size_t small_bytes_ = 0;
};

// A name is a slot, and then a key as a string.
class ImageTracker final : public replication::KeyImages {
 public:
  // The library is owed whole, since its keys refer to each other.
  ImageTracker(Keyspace& data, SlotSet skipped)
      : data_(data), skipped_(std::move(skipped)), owes_library_(skipped_.empty()) {}

  bool note(std::string_view entries, std::string& names) override {
    while (const std::optional<Entry> entry = take_entry(entries)) {
      if (entry->is_of_messages() || skipped_.contains(entry->slot)) continue;
      const auto visit = [this, &names](Slot slot, std::string_view key, EffectCode code,
                                        std::string_view operands) {
        if (concerns_a_key(code)) note_effect(slot, key, code, operands, names);
      };
      if (!visit_operands(entry->whole, visit)) return false;
    }
    return entries.empty();
  }

  void owe(std::string_view names) override {
    for (ByteReader in(names); in.ok() && in.left() > 0;) {
      const auto slot = in.fixed<Slot>();
      const std::string_view key = in.string();
      if (!in.ok() || slot > kLibrarySlot) return;
      whole_.erase(name_of(slot, key));
      owed_.emplace(slot, key);
    }
  }

  bool owes() const override { return cursor_ || owes_library_ || owes_empty_slots_ || !owed_.empty(); }

  void describe(std::string& image, std::size_t budget) override {
    using Step = replication::SnapshotCursor::Step;
    const std::size_t end = image.size() + budget;
    for (Step step = Step::kMore; owes() && (image.size() < end || step == Step::kPinned);) {
      if (cursor_) {
        step = cursor_->next(image, end - std::min(end, image.size()));
        if (step == Step::kDone) cursor_.reset();
      } else if (std::exchange(owes_library_, false)) {
        image += kDropLibrary;
        cursor_ = data_.snapshot({});
      } else if (std::exchange(owes_empty_slots_, false)) {
        describe_empty_slots(image);
      } else {
        describe_key(std::move(owed_.extract(owed_.begin()).value()), image);
      }
    }
  }

 private:
  // Valid until the next call.
  const std::string& name_of(Slot slot, std::string_view key) {
    name_.clear();
    ByteWriter out(name_);
    out.fixed(slot);
    out.string(key);
    return name_;
  }

  // Most writes are plain SETs, so a key that an effect spells out is not worth remembering.
  void note_effect(Slot slot, std::string_view key, EffectCode code, std::string_view operands,
                   std::string& names) {
    const bool passes_value = code == kRenameFrom || code == kCopyFrom;
    if (code == kDropSlot) {
      owes_empty_slots_ |= slot != kLibrarySlot;
    } else if (code == kDeleteKey || code == kPutString || code == kPutHash || code == kPutObject ||
               (passes_value && whole_.contains(name_of(slot, ByteReader(operands).string())))) {
      if (!owed_.empty()) owed_.erase({slot, std::string(key)});
      if (code == kDeleteKey) whole_.erase(name_of(slot, key));
      if (code == kPutObject || passes_value) whole_.add(name_of(slot, key), 0);
    } else if (const std::string& name = name_of(slot, key); passes_value || !whole_.contains(name)) {
      whole_.erase(name);
      if (owed_.emplace(slot, key).second) names += name;
    }
  }

  // A key that is absent now has been deleted by the stream's own effects.
  void describe_key(KeySet::value_type owed, std::string& image) {
    const auto& [slot, key] = owed;
    const Item* const item = data_.peek(slot, key);
    if (item == nullptr) return;
    whole_.add(name_of(slot, key), item->boxed() ? item->object().bytes() : item->size());
    if (item->boxed()) return void(cursor_ = open_snapshot_of_key(data_.store(), std::move(owed)));
    EntryWriter out(image);
    keyspace::describe(*item, {out, slot, key});
    out.close();
  }

  // A flush has no effects for the slots that were empty already, and an older copy may have keys there.
  void describe_empty_slots(std::string& image) const {
    EntryWriter out(image);
    data_.served().for_each([&](Slot slot) {
      if (data_.count(slot) == 0) out.add(slot, {}, kDropSlot);
    });
    out.close();
  }

  Keyspace& data_;
  const SlotSet skipped_;
  WholeKeys whole_;
  KeySet owed_;
  bool owes_library_;
  bool owes_empty_slots_ = false;
  std::unique_ptr<replication::SnapshotCursor> cursor_;
  std::string name_;
};

}  // namespace

std::unique_ptr<replication::KeyImages> track_images(Keyspace& data, SlotSet skipped) {
  return std::make_unique<ImageTracker>(data, std::move(skipped));
}

}  // namespace quorate::keyspace
