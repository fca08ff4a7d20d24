#include "keyspace/heap/evacuation.h"

#include <algorithm>
#include <utility>

namespace quorate::keyspace {

Evacuation::Evacuation(std::uint8_t campaign)
    : campaign_(campaign),
      idle_slabs_(heap.idle_slabs_),
      filter_size_(std::bit_ceil(4 * Heap::kSlabsPerChunk * heap.chunk_count())),
      filter_(filter_size_) {
  std::ranges::transform(heap.classes_, vacant_blocks_.begin(), &Heap::Class::vacant);
  chunks_.reserve(heap.chunk_count());
}

Evacuation::~Evacuation() {
  while (!finish()) {
  }
}

void Evacuation::consider(std::size_t index) {
  Heap::Chunk& chunk = Heap::chunks_[index];
  if (chunk.header == nullptr || chunks_.contains(chunk.header)) return;
  const auto stuck = [&](const Heap::Slab& slab) { return slab.used != 0 && slab.stuck_in == campaign_; };
  const std::size_t resident_slabs = std::popcount(~chunk.unused | chunk.idle);
  if (resident_slabs <= idle_slabs_ && std::ranges::none_of(chunk.header->slabs, stuck)) {
    idle_slabs_ -= resident_slabs;
    chunk.leaving = true;
    chunks_.insert(chunk.header);
  }
  for (Heap::Slab& slab : chunk.header->slabs) {
    if (slab.used == 0 || slab.leaving || stuck(slab)) continue;
    std::size_t& vacant = vacant_blocks_[slab.size_class];
    const bool fits_in_gaps = vacant >= slab.capacity;
    if (fits_in_gaps) vacant -= slab.capacity;
    if (fits_in_gaps && chunk.leaving) ++idle_slabs_;  // It needs no new slab after all.
    if (fits_in_gaps || chunk.leaving) choose(slab);
  }
  chunk.in_evacuation = chunks_.contains(chunk.header);
}

void Evacuation::choose(Heap::Slab& slab) {
  if (slab.used < slab.capacity) heap.unlink(slab);
  slab.leaving = true;
  chunks_.insert(&Heap::Header::of(&slab));
  filter_[place_in_filter(slab.start())] = true;
  ++chosen_slabs_;
}

bool Evacuation::finish() {
  if (chunks_.empty()) return true;
  Heap::Header& header = *chunks_.extract(chunks_.begin()).value();
  Heap::Chunk& chunk = Heap::chunks_[header.chunk];
  chunk.leaving = chunk.in_evacuation = false;
  for (Heap::Slab& slab : header.slabs) {
    if (!std::exchange(slab.leaving, false)) continue;
    slab.stuck_in = campaign_;
    ++stuck_slabs_;
    if (slab.used < slab.capacity) heap.link(slab);
  }
  return false;
}

}  // namespace quorate::keyspace
