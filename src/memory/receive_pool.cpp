#include "memory/receive_pool.h"

namespace quorate::memory {

void ReceivePool::draw_on(Budget& budget, std::function<std::size_t()> kept) {
  // Requests, replies and further connections need the same room.
  constexpr std::size_t kPartsOfTheRoom = 4;
  // Data may be allowed more than all the room, as beside other programs. Every buffer would then stay small.
  constexpr std::size_t kPartsBesideData = 16;
  budget.add({.name = "receive_buffers",
              .held = [this] { return held_; },
              .allow =
                  [this, &budget, kept = std::move(kept)](std::size_t /*bytes*/) {
                    const std::size_t room = held_ + budget.room();
                    limit_ = (room - std::min(room - room / kPartsBesideData, kept())) / kPartsOfTheRoom;
                  },
              .for_input = [this] { return held_; }});
}

}  // namespace quorate::memory
