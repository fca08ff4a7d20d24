#include "keyspace/slot_size.h"

namespace quorate::keyspace {

std::size_t estimate_bytes(const Item& item) {
  constexpr std::size_t kShareOfTable = 11;
  return kShareOfTable + size_class(item.size()) + (item.boxed() ? item.object().bytes() : 0);
}

std::uint64_t estimate_slot_bytes(const Keyspace& keyspace, Slot slot) {
  constexpr std::size_t kSampled = 1024;
  std::uint64_t keys = 0, bytes = 0, cursor = 0;
  const Keyspace::Visit add = [&](const Item& item) {
    ++keys;
    bytes += estimate_bytes(item);
  };
  do {
    cursor = keyspace.scan_slot(slot, cursor, add);
  } while (cursor != 0 && keys < kSampled);
  return keys == 0 ? 0 : bytes * keyspace.count(slot) / keys;
}

}  // namespace quorate::keyspace
