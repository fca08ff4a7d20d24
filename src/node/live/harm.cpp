#include "node/live/harm.h"

#include <fmt/core.h>

namespace quorate::node {

std::string harm_of(const Settings& trial, const Figures& node) {
  const auto falls_below = [&](std::uint64_t Settings::*limit, std::uint64_t used) {
    const std::uint64_t before = node.settings.*limit == 0 ? UINT64_MAX : node.settings.*limit;
    return trial.*limit != 0 && trial.*limit < std::min(before, used);
  };
  const std::size_t data = keyspace::Keyspace::used_bytes();
  // An automatic one makes room for the data by itself.
  if (falls_below(&Settings::maxmemory, data) && !trial.automatic.contains("maxmemory"))
    return fmt::format("needs {} bytes for its data, and that is {} bytes", data, trial.maxmemory);
  if (falls_below(&Settings::client_memory, node.client_bytes))
    return fmt::format("holds {} bytes for clients, and that is {} bytes", node.client_bytes,
                       trial.client_memory);
  if (falls_below(&Settings::maxclients, node.clients)) return fmt::format("has {} clients", node.clients);
  return {};
}

}  // namespace quorate::node
