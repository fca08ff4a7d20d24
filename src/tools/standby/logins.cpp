#include "tools/standby/logins.h"

#include <fmt/core.h>

#include "os/clock.h"
#include "os/entropy.h"
#include "resp/errors.h"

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

std::runtime_error overtaken() {
  return std::runtime_error(
      "another run has changed the pair's logins meanwhile. Run this again if you still want it");
}

tools::UserMark change_login(const Region& host, std::string_view user, const std::vector<std::string>& rules,
                             const tools::UserMark& seen) {
  tools::EveryNode nodes = nodes_of(host);
  const auto mark =
      tools::share_user_after(nodes, {.name = std::string(user), .rules = rules}, host.access(), seen);
  if (!mark) throw overtaken();
  return *mark;
}

// A password that a host accepts beside its earlier ones.
class NewLogin {
 public:
  explicit NewLogin(Party host)
      : host_(host),
        mark_(change_login(host.region, kPeerUser, {"on", ">" + password_, kRight},
                           mark_of_login(host.region, kPeerUser))) {}

  void require_latest() const {
    if (mark_of_login(host_.region, kPeerUser) != mark_) throw overtaken();
  }

  // The version of the host's own user orders the runs that give it a contact.
  void tell_host_of(const NewLogin& other) const {
    const Contact contact{other.host_.nodes, other.password_, static_cast<std::uint64_t>(mark_.version)};
    tools::EveryNode nodes = nodes_of(host_.region);
    if (nodes.ask({"QUORATE", "STANDBY", "CONTACT", std::to_string(os::unix_micros()), encoded(contact)}) ==
        0)
      throw std::runtime_error("no node has taken the other side's addresses:" + nodes.troubles());
  }

  // Even with no other password, this puts the user above any change that an earlier run has yet to send.
  void drop_others() const {
    change_login(host_.region, kPeerUser, {"reset", "on", ">" + password_, kRight}, mark_);
  }

 private:
  static constexpr const char* kRight = "+quorate|peer";

  const Party host_;
  const std::string password_ = fmt::format("{:016x}{:016x}", os::entropy(), os::entropy());
  const tools::UserMark mark_;
};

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
void exchange_logins(Party source, Party standby, const std::function<void()>& require_pair) {
  require_pair();
  const NewLogin at_source(source), at_standby(standby);
  // Of two runs that pass here, the later has the higher version on both sides, and has seen the later pair.
  at_source.require_latest();
  require_pair();
  // The source must look out for a promotion before a former standby can follow again.
  at_source.tell_host_of(at_standby);
  at_standby.tell_host_of(at_source);
  at_source.drop_others();
  at_standby.drop_others();
}

tools::UserMark mark_of_login(const Region& host, std::string_view user) {
  tools::EveryNode nodes = nodes_of(host);
  return tools::mark_of_user(nodes, std::string(user));
}

bool delete_login(const Region& host, std::string_view user, const tools::UserMark& seen) {
  tools::EveryNode nodes = nodes_of(host);
  const tools::UserChange deletion{std::string(user), tools::UserChange::Kind::kDelete};
  return tools::share_user_after(nodes, deletion, host.access(), seen).has_value();
}

// Only the peer's user may read feeds and send receipts by this right alone.
void keep_deposed_login(const Region& host, const Survey& survey, Side next_peer) {
  if (!survey.any([&](const Pairing& slot) { return slot.has_rival() && slot.peer != next_peer; })) return;
  std::vector<std::string> rules = password_rules(host, kPeerUser);
  if (rules.empty()) return;
  rules.insert(rules.end(), {"on", "+quorate|peer"});
  change_login(host, kDeposedUser, rules, mark_of_login(host, kDeposedUser));
}

void drop_needless_deposed_login(Region& host) {
  if (password_rules(host, kDeposedUser).empty()) return;
  const tools::UserMark seen = mark_of_login(host, kDeposedUser);
  if (host.survey().all([](const Pairing& slot) { return slot.deposed.empty() && !slot.peer_retired; }))
    delete_login(host, kDeposedUser, seen);
}

}  // namespace quorate::standby
