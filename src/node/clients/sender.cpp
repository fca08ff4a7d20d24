#include "node/clients/sender.h"

#include <fmt/core.h>

#include <utility>

#include "os/socket.h"

namespace quorate::node {

Sender Sender::of(const Connection& client, const commands::Prepared& request) {
  constexpr std::size_t kLongestCaller = 256;
  Sender sender{std::string(client.user_name()), client.name,
                os::Endpoint::peer_of(client.fd()).address().text()};
  if (!client.gateway || request.caller == nullptr) return sender;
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
