#include "tools/standby/unpair.h"

#include <fmt/core.h>

#include "tools/admin/live_changes.h"

namespace quorate::standby {

void unpair(Region& source, const std::function<void(const std::string&)>& confirm) {
  const Survey own = source.survey();
  const std::string name = source.address().text();
  if (!own.all(&Pairing::is_source))
    throw std::runtime_error(fmt::format("{} is not a source; see quorate promote", name));
  const Side peer = own.highest(&Pairing::peer);
  if (!peer) throw std::runtime_error(fmt::format("{} has never had a standby", name));
  confirm(fmt::format("WAITSTANDBY will give 0, and {} will not stop if its standby is promoted.", name));
  source.take({Step::Kind::kRetire, own.side, peer, own.highest(&Pairing::promised)});
  tools::EveryNode nodes(tools::Session(source.address(), source.access()));
  tools::share_user(nodes, {std::string(kPeerUser), tools::UserChange::Kind::kDelete}, source.access());
  fmt::print("{} has no standby.\n", name);
}

}  // namespace quorate::standby
