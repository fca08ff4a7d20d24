// One key's value, in the terms that Redis, Valkey and Quorate share, whatever its encoding was.
#pragma once

#include <compare>
#include <cstdint>
#include <forward_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::rdb {

struct StreamId {
  std::uint64_t millis = 0;
  std::uint64_t sequence = 0;

  friend auto operator<=>(const StreamId&, const StreamId&) = default;
};

// Times are in milliseconds since 1970.
struct Stream {
  struct Entry {
    StreamId id;
    std::size_t pairs = 0;  // Its names and values, in turn, follow the previous entry's in Value::strings.
  };
  struct Consumer {
    std::string_view name;
    std::int64_t seen = 0;
    std::optional<std::int64_t> active;
  };
  struct Pending {
    StreamId id;
    std::string_view consumer;
    std::int64_t delivered = 0;
    std::uint64_t deliveries = 0;
  };
  struct Group {
    std::string_view name;
    StreamId last_delivered;
    std::optional<std::uint64_t> entries_read;
    std::vector<Consumer> consumers;
    std::vector<Pending> pending;  // In order of id.
  };

  std::vector<Entry> entries;  // In order of id.
  StreamId last_id;
  StreamId max_deleted_id;
  std::uint64_t entries_added = 0;
  std::vector<Group> groups;
};

// Its strings point into whatever it was made from, or into itself. So it can be moved, and not copied.
class Value {
 public:
  enum class Kind { kString, kList, kSet, kSortedSet, kHash, kStream };

  Value() = default;
  Value(Value&&) = default;
  Value& operator=(Value&&) = default;

  // These give strings that last as long as the value.
  char* allocate(std::size_t size);
  std::string_view keep(std::string_view bytes);
  std::string_view keep(std::int64_t number);

  Kind kind = Kind::kString;
  // A string; the elements of a list or set; a sorted set's names; or names and values in turn.
  std::vector<std::string_view> strings;
  std::vector<double> scores;
  std::vector<std::int64_t> deadlines;  // A hash's, one a field and 0 for none. Empty if no field has one.
  Stream stream;

 private:
  std::forward_list<std::string> chunks_;
};

// Equal for equal values. It leaves out the fields that expire by `horizon`, and gives nothing if no other is
// left. It also leaves out what not every server replicates: a group's count of entries read, and all of a
// consumer but its pending entries.
std::optional<std::uint64_t> digest(const Value& value, std::int64_t horizon);

}  // namespace quorate::rdb
