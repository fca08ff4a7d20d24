#include "keyspace/prefetcher.h"

#include <algorithm>
#include <span>
#include <utility>

namespace quorate::keyspace {
namespace {

constexpr std::size_t kItemStart = 128;
constexpr std::size_t kMaxOfItem = 512;

}  // namespace

std::uint64_t Prefetcher::add(Slot slot, std::string_view key) {
  prefetch_bytes(&store_.slot(slot), sizeof(SlotItems));
  Lookup& lookup = lookups_[count_++];
  lookup.slot = slot;
  lookup.member_count = 0;
  return lookup.hash = hash_key(key);
}

void Prefetcher::run() {
  const auto lookups = std::span(lookups_).first(std::exchange(count_, 0));
  if (lookups.size() == 1) return;
  for (const Lookup& lookup : lookups) table(lookup).prefetch_bucket(lookup.hash);
  for (const Lookup& lookup : lookups) table(lookup).prefetch_node(lookup.hash, kItemStart);

  struct Search {
    const Object* object;
    std::uint64_t member;
  };
  std::array<Search, kMaxLookups * kMaxMembers> searches;
  std::size_t count = 0;
  for (const Lookup& lookup : lookups) {
    const Item* const item = table(lookup).prefetch_further(lookup.hash, kItemStart);
    if (item == nullptr) continue;
    if (item->boxed()) {
      prefetch(&item->object());
      for (unsigned i = 0; i < lookup.member_count; ++i)
        searches[count++] = {&item->object(), lookup.members[i]};
    } else if (item->size() > kItemStart) {
      prefetch_bytes(reinterpret_cast<const char*>(item) + kItemStart,
                     std::min(item->size(), kMaxOfItem) - kItemStart);
    }
  }
  for (unsigned step = 0; count > 0; ++step) {
    for (const Search& search : std::span(searches).first(std::exchange(count, 0))) {
      if (search.object->warm(step, search.member)) searches[count++] = search;
    }
  }
}

}  // namespace quorate::keyspace
