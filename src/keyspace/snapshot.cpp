#include "keyspace/snapshot.h"

#include <set>
#include <string>
#include <utility>

#include "keyspace/hash/packed_hash.h"
#include "keyspace/session_effects.h"

namespace quorate::keyspace {
namespace {

// Items found but not yet read, so that their cache misses overlap.
constexpr std::size_t kAhead = 24;
constexpr std::size_t kUsualItem = 256;
constexpr std::size_t kMaxPrefetched = 512;

class Cursor final : public replication::SnapshotCursor, Store::Observer {
 public:
  Cursor(Store& store, SlotSet slots) : store_(store), slots_(std::move(slots)) {
    remaining_.push_back(kLibrarySlot);
    slots_.for_each([&](Slot slot) { remaining_.push_back(slot); });
    store_.add_observer(this);
  }
  ~Cursor() override { store_.remove_observer(this); }

  Step next(std::string& piece, std::size_t budget) override {
    EntryWriter out(piece);
    // All in one piece, so that a floor and the replies above it are of the same moment.
    if (!std::exchange(sessions_described_, true)) describe_sessions(store_.sessions(), slots_, out);
    const Step step = fill(out, piece.size() + std::clamp<std::size_t>(budget, 1, SIZE_MAX / 2));
    out.close();
    return step;
  }

 private:
  struct Walking {
    Slot slot = 0;
    std::string key;
    const Object* object = nullptr;
    std::unique_ptr<Walk> walk;
  };

  Step fill(EntryWriter& out, std::size_t end) {
    // This piece has an old stamp, so nothing live may go into it.
    if (pinned()) {
      continue_walk(out, end);
      return pinned() ? Step::kPinned : Step::kMore;
    }
    while (out.size() < end) {
      if (walking_.walk != nullptr) {
        continue_walk(out, end);
        if (walking_.walk != nullptr) break;
      } else if (!owed_.empty()) {
        const auto owed = owed_.extract(owed_.begin());
        const auto& [slot, key] = owed.value();
        if (const Item* item = store_.locate(slot, key).item) start(out, slot, *item);
      } else if (!remaining_.empty()) {
        scan(out, end);
      } else {
        return Step::kDone;
      }
    }
    return pinned() ? Step::kPinned : Step::kMore;
  }

  bool pinned() const { return walking_.walk != nullptr && walking_.walk->frozen(); }

  // Each key gets an entry of its own, because whoever applies them prefetches one key an entry.
  void start(EntryWriter& out, Slot slot, const Item& item) {
    out.close();
    describe(item, {out, slot, item.key()});
    if (item.boxed()) walking_ = {slot, std::string(item.key()), &item.object(), item.object().walk()};
  }

  void continue_walk(EntryWriter& out, std::size_t end) {
    if (walking_.walk->next({out, walking_.slot, walking_.key}, end - out.size())) walking_ = {};
  }

  // Items are found well before they are read, but all are read before this returns.
  void scan(EntryWriter& out, std::size_t end) {
    found_.clear();
    std::size_t taken = 0;
    const auto take_all_but = [&](std::size_t left) {
      for (; taken + left < found_.size(); ++taken) {
        const Item* const soon = found_[taken + left / 2].second;
        prefetch_bytes(soon, std::min(soon->size(), kMaxPrefetched));
        const auto [slot, item] = found_[taken];
        item->boxed() || out.size() >= end ? void(owed_.emplace(slot, item->key())) : start(out, slot, *item);
      }
    };
    while (!remaining_.empty() && owed_.empty() && out.size() + (found_.size() - taken) * kUsualItem < end) {
      const Slot slot = remaining_.front();
      cursor_ = store_.slot(slot).table.scan(cursor_, [&](const Item* item) {
        prefetch(reinterpret_cast<const char*>(item) + 64);
        found_.emplace_back(slot, item);
      });
      if (cursor_ == 0) remaining_.pop_front();
      take_all_but(kAhead);
    }
    take_all_but(0);
  }

  // The stream tells what became of a value that leaves, so its walk can stop.
  void object_leaving(const Object& object) override {
    if (&object == walking_.object && !pinned()) walking_ = {};
  }
  void slot_leaving(Slot slot) override {
    if (slot == walking_.slot && !pinned()) walking_ = {};
  }
  void value_arrived(Slot slot, std::string_view key) override {
    if (slot == kLibrarySlot || slots_.contains(slot)) owed_.emplace(slot, key);
  }

  Store& store_;
  const SlotSet slots_;
  std::deque<Slot> remaining_;
  std::uint64_t cursor_ = 0;                     // In the first remaining slot.
  std::set<std::pair<Slot, std::string>> owed_;  // Keys that the scan will not bring, or not again.
  Walking walking_;
  bool sessions_described_ = false;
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
  operands.string(SpelledHash(PackedHash(item.payload())).bytes());
}

std::unique_ptr<replication::SnapshotCursor> open_snapshot(Store& store, const SlotSet& slots) {
  return std::make_unique<Cursor>(store, slots);
}

}  // namespace quorate::keyspace
