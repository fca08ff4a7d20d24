// Closes the gaps that freed blocks leave in the heap, and returns the memory to the kernel.
//
// A campaign starts when the waste has grown by a 128th of the data. It makes a few passes, each of which
// chooses slabs and walks every table for the blocks in them, and then it releases what is idle. A pass moves
// items and the slots' tables. Only if much is wasted does it read each item, to move objects and their
// insides.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/time.h"
#include "keyspace/heap/mover.h"
#include "keyspace/store.h"

namespace quorate::keyspace {

// A thread may run only one. It works on that thread's heap.
class Defragmenter {
 public:
  explicit Defragmenter(Store& store) : store_(store) {}

  // Call it often, but only when nobody holds an Item or a Handle. It works for about a tenth of a
  // millisecond, if it is due, and returns when it next is. In a hurry it takes no pauses.
  Instant step(Instant now, bool hurry = false);
  bool running() const { return phase_ != Phase::kResting; }
  std::uint64_t moved_items() const { return moved_items_; }

 private:
  enum class Phase : std::uint8_t { kResting, kChoosing, kMoving, kFinishing, kReleasing };

  // An object that takes several steps.
  struct Unfinished {
    Slot slot;
    std::string key;
    MoveCursor cursor;
  };

  bool worth_starting();
  void start_pass();
  void choose();
  void move();
  void move_objects(Mover& mover);
  MoveCursor move_object(Mover& mover, Item& item, MoveCursor cursor);
  void finish();
  void release();

  Store& store_;
  Phase phase_ = Phase::kResting;
  Instant due_{};
  std::size_t least_waste_ = 0;  // Since the last campaign.
  std::uint8_t campaign_ = 0;
  unsigned passes_ = 0;
  std::optional<Evacuation> evacuation_;
  std::size_t chunks_left_ = 0;
  unsigned slot_ = 0;
  std::size_t bucket_ = 0;
  bool hurry_ = false;
  bool more_to_gain_ = false;
  bool deep_ = false;                  // This pass moves objects too.
  std::optional<std::uint64_t> scan_;  // Of the slot's objects, once its table has been moved.
  std::deque<Unfinished> unfinished_;
  std::uint64_t moved_items_ = 0;
};

}  // namespace quorate::keyspace
