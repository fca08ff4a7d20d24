// Tells from a script's text whether it may publish, since a request that may is ordered more strictly.
#pragma once

#include <cstdint>
#include <string_view>

namespace quorate::gateway {

enum class Publishes : std::uint8_t {
  kNo,
  kPerhaps,  // The gateway lacks the text, or the script works out which commands to run.
  kYes,
};

Publishes may_publish(std::string_view script);

}  // namespace quorate::gateway
