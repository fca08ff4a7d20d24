// Takes back a request's changes, in the turn that made them. While the log is open it keeps an image of each
// item as it was before its first change, the objects and tables that have left the store, and for each
// change inside an object a step that reverses it. So its cost follows the changes, not the values' sizes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>
#include <memory_resource>
#include <vector>

#include "base/allowance.h"
#include "keyspace/store.h"

namespace quorate::keyspace {

// Thrown by an attempt to record an effect past the open log's limit. The request must then be rolled back.
struct TooManyEffects {};

class Undo {
 public:
  explicit Undo(Store& store) : store_(store) {}

  bool is_open() const { return store_.undo_ != nullptr; }
  // The allowance, if any, must last until the log closes.
  void open(const Allowance* allowance);
  // Each of these two closes it.
  void commit();
  void roll_back();
  // The log, what the data has taken since open(), and what a rollback may add to the data.
  std::size_t bytes() const {
    return is_open() ? own_bytes_ + allocated_bytes - std::min(allocated_bytes, data_bytes_before_) : 0;
  }
  // Throws Allowance::Exceeded if those bytes no longer fit.
  void check_allowance() const {
    if (allowance_ != nullptr) allowance_->require(bytes());
  }
  // Whether the data would take more memory after commit() than it did before open().
  bool has_data_grown() const;

  // For values. Changes to an object that was made since open() need no steps.
  bool covers(const Object& object) const { return !arrived_.contains(&object); }
  // A copy that lasts until the log closes.
  std::string_view keep(std::string_view bytes);
  // An empty value that lasts as long, to which a value can pass the parts that it drops.
  template <typename T>
  T& make_bin() {
    return static_cast<T&>(*bins_.emplace_back(new T()));
  }
  // Add a step right beside the change that it reverses, with no effect recorded between the two.
  template <typename Reverse>
  void add(Reverse reverse) {
    steps_.push_back(step_for(std::move(reverse)));
  }

  // For the store. Call the first before any change to a key's item.
  void save(const Handle& handle);
  void note_arrival(const Object& object) { arrived_.insert(&object); }
  // Each returns whether the log has taken it, in which case it must not be freed.
  bool take(Object& object);
  bool take(Slot slot, SlotItems& items);
  template <typename Action>
  void at_commit(Action action) {
    at_commit_.push_back(step_for(std::move(action)));
  }

 private:
  struct Step {
    void (*run)(void* self);
    void* self;
  };
  struct alignas(16) Saved {
    std::string_view key() const { return name; }
    std::string_view name;
    const Item* image;  // Null if the key was absent.
    Slot slot;
  };

  template <typename T>
  T* place(T value) {
    // Elements that are put back in order leave a tree's nodes half full.
    constexpr std::size_t kAddedByRollback = 32;
    own_bytes_ += sizeof(T) + 2 * sizeof(Step) + kAddedByRollback;
    return new (arena_.allocate(sizeof(T), alignof(T))) T(std::move(value));
  }
  template <typename Action>
  Step step_for(Action action) {
    static_assert(std::is_trivially_destructible_v<Action>);
    return {[](void* self) { (*static_cast<Action*>(self))(); }, place(std::move(action))};
  }
  void restore(const Saved& saved);
  void restore(Slot slot, SlotItems& items);
  void close();

  Store& store_;
  const Allowance* allowance_ = nullptr;
  std::size_t own_bytes_ = 0;
  std::size_t data_bytes_before_ = 0;  // With what `saved_` has taken since, which counts as data.
  std::vector<char> first_block_ = std::vector<char>(16 << 10);
  std::pmr::monotonic_buffer_resource arena_{first_block_.data(), first_block_.size()};
  std::vector<Step> steps_;
  std::vector<Step> at_commit_;
  std::array<HashTable<Saved>, 2> saved_;  // Only a key of the library slot can have another key's name.
  absl::flat_hash_set<const Object*> arrived_;
  std::vector<Object*> left_;
  std::vector<Object*> bins_;
  std::map<Slot, SlotItems> dropped_;
};

inline Undo* Recorder::undo_for(const Object& object) const {
  Undo* const undo = writer_->undo();
  return undo != nullptr && undo->covers(object) ? undo : nullptr;
}

}  // namespace quorate::keyspace
