#include "keyspace/slot_size.h"

namespace quorate::keyspace {

std::size_t estimate_bytes(const Item& item) {
  constexpr std::size_t kShareOfTable = 11;
  return kShareOfTable + size_class(item.size()) + (item.boxed() ? item.object().bytes() : 0);
}

}  // namespace quorate::keyspace
