// Closes the gaps that freed blocks leave in the heap, and returns the memory to the kernel. It moves items
// and the slots' tables. The insides of objects stay where they are, and items fill the gaps around them.
//
// A campaign starts when the waste has grown by a 128th of the data. It makes a few passes, each of which
// chooses slabs and walks every table for the blocks in them, and then it releases what is idle.
#pragma once

#include <optional>

#include "base/time.h"
#include "keyspace/heap/evacuation.h"
#include "keyspace/store.h"

namespace quorate::keyspace {

// A thread may run only one. It works on that thread's heap.
class Defragmenter {
 public:
  explicit Defragmenter(Store& store) : store_(store) {}

  // Call it often, but only when nobody holds an Item or a Handle. It works for about a tenth of a
  // millisecond, if it is due, and returns when it next is.
  Instant step(Instant now);
  bool running() const { return phase_ != Phase::kResting; }
  std::uint64_t moved_items() const { return moved_items_; }

 private:
  enum class Phase : std::uint8_t { kResting, kChoosing, kMoving, kFinishing, kReleasing };

  bool worth_starting();
  void start_pass();
  void choose();
  void move();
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
  std::uint64_t moved_items_ = 0;
};

}  // namespace quorate::keyspace
