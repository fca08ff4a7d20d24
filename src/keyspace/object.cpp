#include "keyspace/object.h"

#include "keyspace/hash/large_hash.h"
#include "keyspace/list/list.h"
#include "keyspace/set/set.h"
#include "keyspace/sorted_set/sorted_set.h"
#include "keyspace/stream/stream.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {

std::unique_ptr<Object> make_object(Type type) {
  switch (type) {
    case Type::kString:
      return make_long_string();
    case Type::kHash:
      return std::make_unique<LargeHash>();
    case Type::kSortedSet:
      return std::make_unique<SortedSet>();
    case Type::kList:
      return std::make_unique<List>();
    case Type::kSet:
      return std::make_unique<Set>();
    case Type::kStream:
      return std::make_unique<Stream>();
    default:
      return nullptr;
  }
}

std::string_view type_name(Type type) {
  constexpr std::string_view kNames[] = {"none", "string", "hash", "zset", "list", "set", "stream"};
  return kNames[static_cast<std::size_t>(type)];
}

}  // namespace quorate::keyspace
