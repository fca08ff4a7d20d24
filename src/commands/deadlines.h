// The arguments and replies about expiry that keys and hash fields share.
#pragma once

#include <optional>

#include "commands/call.h"

namespace quorate::commands {

using keyspace::kNoDeadline;
using keyspace::UnixMillis;

// How a time is written: as EX, PX, EXAT and PXAT do.
enum class TimeForm : std::uint8_t { kSeconds, kMillis, kUnixSeconds, kUnixMillis };

// The deadline that argument `index` gives, which may be past, even zero or negative. Replies with an error
// if it returns nothing, as it does for a number below `lowest`.
std::optional<UnixMillis> read_deadline(const Call& call, std::size_t index, TimeForm form,
                                        std::int64_t lowest);
// What the TTL family says of something that exists.
std::int64_t show_deadline(const Call& call, UnixMillis deadline, TimeForm form);

// NX, XX, GT and LT.
struct ExpireCondition {
  // Reads the arguments from 3 up to `end`. Replies with an error if it returns nothing.
  static std::optional<ExpireCondition> read(const Call& call, std::size_t end);
  bool allows(UnixMillis current, UnixMillis proposed) const;

  bool unset = false;
  bool set = false;
  bool greater = false;
  bool less = false;
};

// The options of SET and its kin.
struct WriteOptions {
  enum Option : std::uint16_t {
    kNx = 1 << 0,
    kXx = 1 << 1,
    kIfEqual = 1 << 2,
    kGet = 1 << 3,
    kKeepTtl = 1 << 4,
    kPersist = 1 << 5,
    kFieldNx = 1 << 6,
    kFieldXx = 1 << 7,
    kTime = 1 << 8,  // Always allowed.
  };

  // Reads the arguments from `first` up to `end`. Replies with an error if it returns nothing.
  static std::optional<WriteOptions> read(const Call& call, std::size_t first, std::size_t end,
                                          unsigned allowed);
  bool has(unsigned any_of) const { return (given & any_of) != 0; }
  // As read_deadline, but kNoDeadline if no time was given, and never that if one was.
  std::optional<UnixMillis> deadline(const Call& call, std::int64_t lowest = 1) const;
  // Whether that deadline leaves no time to live.
  bool is_past(const Call& call, UnixMillis deadline) const { return has(kTime) && deadline <= call.now_ms; }

  unsigned given = 0;
  TimeForm form = TimeForm::kSeconds;
  std::size_t time_index = 0;
  std::string_view expected;  // IFEQ's value.
};

}  // namespace quorate::commands
