// What a gateway answers to HTTP on its client port: /metrics, /live and /ready.
#pragma once

#include <optional>
#include <string>

#include "gateway/gateway.h"

namespace quorate::gateway {

// The whole response, or nothing if the request is incomplete. `rejected` counts connections over the limit.
std::optional<std::string> serve_http(std::string_view input, const Gateway& gateway, const Options& options);

}  // namespace quorate::gateway
