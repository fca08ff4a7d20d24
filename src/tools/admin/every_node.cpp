#include "tools/admin/every_node.h"

#include <fmt/core.h>

#include "client/fan_out.h"
#include "os/socket.h"
#include "tools/admin/table.h"

namespace quorate::tools {
namespace {

constexpr Duration kTimeToConnect = 2s;
constexpr Duration kTimeToAnswer = 10s;
constexpr std::size_t kMaxTroublesShown = 10;

}  // namespace

EveryNode::EveryNode(const Session& session) {
  const Json& status = session.status();
  if (status.at("cluster").is_null()) throw std::runtime_error("that node is in no cluster yet");
  for (const Json& node : status.at("nodes")) {
    nodes_.push_back({client::parse_address(node.at("address")), node.at("failed")});
    if (node.at("id") == status.at("self")) std::swap(nodes_.front(), nodes_.back());
  }
  os::raise_descriptor_limit();
  client::fan_out(nodes_.size(), [&](std::size_t index) {
    Node& node = nodes_[index];
    try {
      node.client.emplace(node.address, session.access(), kTimeToConnect);
      // A failed node's address may have gone to a node of another cluster.
      if (administer(*node.client, "NODE").at("cluster") != status.at("cluster"))
        throw client::RefusedError(node.address.text() + ": the node there is not in this cluster");
      node.client->set_timeout(kTimeToAnswer);
    } catch (const client::Error& error) {
      node.client.reset();
      node.trouble = error.what();
    }
  });
}

std::size_t EveryNode::ask(const client::Command& command) {
  client::fan_out(nodes_.size(), [&](std::size_t index) {
    Node& node = nodes_[index];
    if (!node.client) return;
    try {
      node.reply = node.client->call(command);
      node.trouble = node.reply.is_error() ? node.address.text() + ": " + node.reply.text : "";
    } catch (const client::ConnectionError& error) {
      node.client.reset();
      node.trouble = error.what();
    }
  });
  return std::ranges::count_if(nodes_, &Node::obeyed);
}

resp::Reply EveryNode::ask_first(const client::Command& command) {
  if (!nodes_.front().client) throw client::ConnectionError(nodes_.front().trouble);
  return nodes_.front().client->demand(command);
}

std::string EveryNode::troubles() const {
  std::string text;
  std::size_t count = 0;
  for (const Node& node : nodes_) {
    if (!node.obeyed() && ++count <= kMaxTroublesShown) text += "\n  " + shown(node.trouble);
  }
  return count <= kMaxTroublesShown ? text
                                    : fmt::format("{}\n  and {} more", text, count - kMaxTroublesShown);
}

}  // namespace quorate::tools
