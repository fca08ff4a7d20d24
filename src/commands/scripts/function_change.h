// Names a change of functions that a client may bring again, in the same way at every node.
#pragma once

#include <xxhash.h>

#include <cstdint>

#include "base/time.h"
#include "commands/command.h"
#include "resp/request_parser.h"

namespace quorate::commands {

struct FunctionChange {
  static constexpr Duration kTimeToStartOver = 30s;

  // Zero unless the request is a change that fails when it is repeated.
  static std::uint64_t digest_of(const Command& command, resp::Args args) {
    const bool fails_again = (command.name == "function|load" && args.size() == 3) ||
                             command.name == "function|delete" || command.name == "function|restore";
    return fails_again && args.size() > 2 ? XXH3_64bits(args[2].data(), args[2].size()) | 1 : 0;
  }
  bool is_recent(std::uint64_t wanted, Instant now) const {
    return wanted != 0 && digest == wanted && now < at + kTimeToStartOver;
  }

  std::uint64_t digest = 0;
  Instant at;
};

}  // namespace quorate::commands
