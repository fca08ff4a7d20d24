#include "tools/admin/session.h"

#include <algorithm>
#include <thread>

#include "base/protocol.h"
#include "os/clock.h"

namespace quorate::tools {
namespace {

constexpr Duration kTimeout = 10s;

// A recovery of the roll keeps this half of a cluster's id.
std::string lasting_id_in(const Json& report) {
  constexpr std::size_t kLastingDigits = 8;
  const Json id = report.value("cluster", Json());
  return id.is_string() ? id.get<std::string>().substr(0, kLastingDigits) : "";
}

}  // namespace

std::vector<Address> live_nodes(const Json& status) {
  std::vector<Address> nodes;
  for (const Json& node : status.value("nodes", Json::array())) {
    if (!node.at("failed")) nodes.push_back(client::parse_address(node.at("address")));
  }
  return nodes;
}

void require_spoken_level(const Json& status) {
  if (!lasting_id_in(status).empty() && status.value("protocol_level", 0U) < kLowestProtocolLevel)
    throw std::runtime_error("this tool cannot work with that node, since " + why_cluster_too_old());
}

Session::Session(const Address& address, client::Access access)
    : access_(std::move(access)),
      client_(std::in_place, address, access_, kTimeout),
      status_(administer(*client_, "STATUS")),
      nodes_(live_nodes(status_)) {
  require_spoken_level(status_);
  if (nodes_.empty()) nodes_.push_back(address);
}

client::Access Session::bound_access() const {
  client::Access access = access_;
  access.vet = [own = lasting_id_in(status_)](client::Client& node) {
    if (own.empty()) return;
    resp::Reply report = node.call({"QUORATE", "NODE"});
    if (report.is_error()) report = node.demand({"QUORATE", "STATUS"});  // A user may have only this right.
    if (const std::string id = lasting_id_in(Json::parse(report.text)); !id.empty() && id != own)
      throw client::ConnectionError(node.address().text() + " is now a node of another cluster");
  };
  return access;
}

const Json& Session::refresh(Duration patience) {
  const auto is_isolated = [](const Json& problem) { return problem.at("kind") == "isolated"; };
  for (const Instant deadline = os::now() + patience;; std::this_thread::sleep_for(100ms)) {
    status_ = ask("STATUS");
    if (std::ranges::none_of(status_.at("problems"), is_isolated)) return status_;
    if (os::now() > deadline)
      throw std::runtime_error("no node was found that reaches a majority of the voters; see quorate status");
    client_.reset();
  }
}

Json Session::ask(const std::string& verb, const Json& arguments) {
  for (std::size_t failures = 0;; ++failures) try {
      if (!client_) client_.emplace(nodes_[next_++ % nodes_.size()], bound_access(), kTimeout);
      return administer(*client_, verb, arguments);
    } catch (const client::ConnectionError&) {
      client_.reset();
      if (failures == nodes_.size()) throw;
    }
}

}  // namespace quorate::tools
