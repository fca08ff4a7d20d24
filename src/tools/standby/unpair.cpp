#include "tools/standby/unpair.h"

#include <fmt/core.h>

#include "tools/standby/logins.h"

namespace quorate::standby {

void unpair(Region& source, const std::function<void(const std::string&)>& confirm) {
  // A shard that is down, or cannot write, must not keep the others waiting for their standby (B11).
  source.set_lenient(true);
  const Survey own = source.survey();
  const std::string name = source.address().text();
  if (!own.all(&Pairing::is_source))
    throw std::runtime_error(fmt::format("{} is not a source; see quorate promote", name));
  const Side peer = own.highest(&Pairing::peer);
  if (!peer) throw std::runtime_error(fmt::format("{} has never had a standby", name));
  require_rights(source);
  confirm(fmt::format("WAITSTANDBY will give 0, and {} will not stop if its standby is promoted.{}", name,
                      own.unchecked.empty()
                          ? ""
                          : " It has not heard from the standby since it restarted. If that "
                            "was promoted meanwhile, both clusters will take writes."));
  // Changing a user takes a majority of the nodes, which a cluster may lack after a recovery. The step does
  // not.
  std::optional<tools::UserMark> login;
  std::string trouble = "another run has changed it";
  try {
    const tools::UserMark seen = mark_of_login(source, kPeerUser);
    keep_deposed_login(source, own, {});
    login = seen;
  } catch (const std::runtime_error& error) {
    trouble = error.what();
  }
  source.take({Step::Kind::kRetire, own.side, peer, own.highest(&Pairing::promised)});
  source.require_all_slots("are unpaired");
  try {
    if (!login || !delete_login(source, kPeerUser, *login)) throw std::runtime_error(trouble);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{} is unpaired, but may still have the user {}, so run this again. As for that user: {}",
                    name, kPeerUser, error.what()));
  }
  fmt::print("{} has no standby.\n", name);
}

}  // namespace quorate::standby
