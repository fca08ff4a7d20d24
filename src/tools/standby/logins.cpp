#include "tools/standby/logins.h"

#include <fmt/core.h>

#include "os/clock.h"
#include "os/entropy.h"
#include "resp/errors.h"
#include "tools/admin/live_changes.h"

namespace quorate::standby {
namespace {

tools::EveryNode nodes_of(const Region& region) {
  return tools::EveryNode(tools::Session(region.address(), region.access()));
}

// The rules that give a user that user's passwords. There are none if it does not exist.
std::vector<std::string> password_rules(const Region& region, std::string_view user) {
  client::Client node(region.address(), region.access(), Region::kPatience);
  const std::vector<resp::Reply> fields = node.demand({"ACL", "GETUSER", std::string(user)}).elements;
  std::vector<std::string> rules;
  for (std::size_t i = 0; i + 1 < fields.size(); i += 2) {
    if (fields[i].text != "passwords") continue;
    for (const resp::Reply& hash : fields[i + 1].elements) rules.push_back("#" + hash.text);
  }
  return rules;
}

void change_user(const Region& region, const tools::UserChange& change) {
  tools::EveryNode nodes = nodes_of(region);
  tools::share_user(nodes, change, region.access());
}

}  // namespace

// A node checks a request's rights before its arguments.
void require_rights(const Region& region) {
  client::Client node(region.address(), region.access(), Region::kPatience);
  for (const client::Command& malformed :
       {client::Command{"QUORATE", "STANDBY", "STEP", "", ""}, client::Command{"ACL", "SHARE", "", "", ""},
        client::Command{"ACL", "SHARED"}, client::Command{"ACL", "GETUSER", ""}}) {
    const resp::Reply reply = node.call(malformed);
    if (reply.is_error() && resp::access_denied(resp::reason_of(reply.text)))
      throw std::runtime_error(
          fmt::format("{}: {}. Nothing was changed", region.address().text(), reply.text));
  }
}

// The old password goes last, so that a pair which works goes on working if this fails or is interrupted.
void introduce(const Region& visitor, const Region& host, const std::vector<Address>& host_nodes,
               const std::function<void()>& require_pair) {
  const Contact contact{host_nodes, fmt::format("{:016x}{:016x}", os::entropy(), os::entropy())};
  tools::UserChange login{.name = std::string(kPeerUser),
                          .rules = {"on", ">" + contact.password, "+quorate|peer"}};
  change_user(host, login);
  tools::EveryNode visitors = nodes_of(visitor);
  require_pair();
  if (visitors.ask({"QUORATE", "STANDBY", "CONTACT", std::to_string(os::unix_micros()), encoded(contact)}) ==
      0)
    throw std::runtime_error("no node has taken the other side's addresses:" + visitors.troubles());
  login.rules.insert(login.rules.begin(), "reset");
  require_pair();
  if (password_rules(host, kPeerUser).size() > 1) change_user(host, login);
}

void delete_peer_login(const Region& host) {
  change_user(host, {std::string(kPeerUser), tools::UserChange::Kind::kDelete});
}

// Only the peer's user may read feeds and send receipts by this right alone.
void keep_deposed_login(const Region& host, const Survey& survey, Side next_peer) {
  if (!survey.any([&](const Pairing& slot) { return slot.has_rival() && slot.peer != next_peer; })) return;
  std::vector<std::string> rules = password_rules(host, kPeerUser);
  if (rules.empty()) return;
  rules.insert(rules.end(), {"on", "+quorate|peer"});
  change_user(host, {.name = std::string(kDeposedUser), .rules = rules});
}

void drop_needless_deposed_login(const Region& host, const Survey& survey) {
  if (survey.all([](const Pairing& slot) { return slot.deposed.empty(); }) &&
      !password_rules(host, kDeposedUser).empty())
    change_user(host, {std::string(kDeposedUser), tools::UserChange::Kind::kDelete});
}

}  // namespace quorate::standby
