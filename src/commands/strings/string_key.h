// A key that a command expects to be a string.
#pragma once

#include <algorithm>
#include <optional>

#include "commands/call.h"
#include "keyspace/strings.h"

namespace quorate::commands {

// No other key may be looked up or changed between opening this one and writing to it.
class StringKey {
 public:
  StringKey(const Call& call, std::size_t index) : call_(call), handle_(call.db.open(call[index])) {}

  bool exists() const { return handle_.item != nullptr; }
  // Replies with WRONGTYPE, and returns true, if the key holds something else.
  bool refuse_other_type() const {
    if (!exists() || handle_.item->type() == keyspace::Type::kString) return false;
    call_.fail(kWrongType);
    return true;
  }
  keyspace::UnixMillis deadline() const {
    return exists() ? handle_.item->deadline() : keyspace::kNoDeadline;
  }

  // These three need the type to have been checked. An absent key reads as `otherwise`.
  std::string_view value(std::string_view otherwise = "") const {
    return exists() ? string_value(*handle_.item) : otherwise;
  }
  void reply_value() const { exists() ? call_.reply.bulk(value()) : call_.reply.null(); }
  void write(std::size_t offset, std::string_view bytes) { write_string(call_.db, handle_, offset, bytes); }
  // Call it before the command's first change. `end` is where the bytes that it writes will end.
  void require_room_through(std::size_t end) const {
    if (end <= value().size()) return;
    // A string that outgrows its block is held twice while it moves. The new block and the effect may take
    // all of the node's room, which is four times that of a request.
    const bool moves = exists() && end > keyspace::string_capacity(*handle_.item);
    const std::size_t added = end - value().size();
    call_.require_room(std::max(added, moves ? (end + added) / 4 : 0));
  }
  void splice(std::size_t offset, std::size_t count, std::string_view bytes) {
    splice_string(call_.db, handle_, offset, count, bytes);
  }

  void set(std::string_view value, keyspace::UnixMillis deadline) {
    set_string(call_.db, handle_, value, deadline);
  }
  void erase() { call_.db.erase(handle_); }

 private:
  const Call& call_;
  keyspace::Handle handle_;
};

// Turns GETRANGE's kind of inclusive range, in which negative positions count from the end, into the first
// position and the count.
inline std::pair<std::size_t, std::size_t> clamp_range(std::int64_t first, std::int64_t last,
                                                       std::size_t size) {
  const auto total = static_cast<std::int64_t>(size);
  const auto resolve = [&](std::int64_t at) { return at < 0 ? std::max<std::int64_t>(at + total, 0) : at; };
  const std::int64_t begin = resolve(first);
  const std::int64_t end = std::min(resolve(last), total - 1) + 1;
  if (begin >= end) return {0, 0};
  return {begin, end - begin};
}

}  // namespace quorate::commands
