#include "node/clients/sender.h"

#include <fmt/core.h>

#include <utility>

#include "commands/access/users.h"
#include "os/socket.h"

namespace quorate::node {

Sender Sender::of(const Connection& client, const commands::Prepared& request) {
  constexpr std::size_t kLongestCaller = 256;
  Sender sender{std::string(client.user_name()), client.name,
                os::Endpoint::peer_of(client.fd()).address().text()};
  // Any user can open a link as a gateway does.
  const bool believed =
      client.user->names_clients || (client.gateway_user && client.gateway_user->names_clients);
  if (!client.gateway || request.caller == nullptr || !believed) return sender;
  const std::string_view caller = request.caller->substr(0, kLongestCaller);
  const std::size_t space = caller.find(' ');
  sender.gateway = std::exchange(sender.address, caller.substr(0, space));
  sender.name = space == std::string_view::npos ? "" : caller.substr(space + 1);
  return sender;
}

std::string Sender::text() const {
  std::string text = fmt::format("user {:.128}", user);
  if (!name.empty()) text += fmt::format(", client {:.128}", name);
  if (!address.empty()) text += ", at " + address;
  if (!gateway.empty()) text += ", through the gateway at " + gateway;
  return text;
}

}  // namespace quorate::node
