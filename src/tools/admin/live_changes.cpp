#include "tools/admin/live_changes.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "base/login_lease.h"
#include "base/slots.h"
#include "os/clock.h"
#include "tools/admin/table.h"

namespace quorate::tools {
namespace {

using client::Command;

// For what was signed before a step of a reload to arrive.
constexpr Duration kBetweenSteps = 500ms;
constexpr Duration kTimeToFailOver = 10s;
constexpr Duration kAskAgainAfter = 50ms;
constexpr Duration kTimeToSync = 20s;

struct Shared {
  std::int64_t version = 0;
  std::optional<std::string> value;
  std::size_t holders = 0;  // Of that version.
  bool all_answered = false;
};

void require_majority(const EveryNode& nodes, std::size_t count, std::string_view outcome) {
  if (count <= nodes.nodes().size() / 2)
    throw std::runtime_error(fmt::format("only {} of {} nodes did as asked, and it takes a majority. {}{}",
                                         count, nodes.nodes().size(), outcome, nodes.troubles()));
}

// Each change is stored by a majority, so any majority knows the latest. `family` is CONFIG or ACL.
std::map<std::string, Shared> read_shared(EveryNode& nodes, const std::string& family) {
  require_majority(nodes, nodes.ask({family, "SHARED"}), "Nothing was changed");
  std::map<std::string, Shared> latest;
  for (const EveryNode::Node& node : nodes.nodes()) {
    if (!node.obeyed()) continue;
    for (const resp::Reply& entry : node.reply.elements) {
      const resp::Reply& value = entry.elements.at(2);
      Shared& known = latest[entry.elements[0].text];
      const std::int64_t version = entry.elements[1].integer;
      if (version > known.version) known = {version};
      if (version < known.version) continue;
      ++known.holders;
      if (value.type != resp::Type::kNull) known.value = std::max(known.value, std::optional(value.text));
    }
  }
  return latest;
}

Command share_command(const std::string& family, const std::string& name, std::int64_t version,
                      const Command& action) {
  Command command{family, "SHARE", name, std::to_string(version)};
  command.insert(command.end(), action.begin(), action.end());
  return command;
}

void require_harmless(EveryNode& nodes, const Command& trial) {
  nodes.ask(trial);
  for (const EveryNode::Node& node : nodes.nodes()) {
    const std::vector<resp::Reply>& answer = node.reply.elements;
    if (!node.obeyed() || answer.size() < 3 || answer[2].text.empty()) continue;
    throw std::runtime_error(fmt::format(
        "that {} is below what is in use: {} {}. Nothing was changed. Check the unit, or add --force",
        shown(answer[0].text), node.address.text(), shown(answer[2].text)));
  }
}

// A shard is safe from a power cut only once its record and each of its logs have taken the change.
void await_syncing_shards(EveryNode& nodes) {
  if (nodes.ask_first({"CONFIG", "GET", "ack-after"}).elements.at(1).text != "disk") return;
  for (const Instant deadline = os::now() + kTimeToSync;; std::this_thread::sleep_for(kAskAgainAfter)) {
    std::vector<unsigned> late;
    const Json status = Json::parse(nodes.ask_first({"QUORATE", "STATUS"}).text);
    for (const Json& shard : status.value("shards", Json::array())) {
      if (shard.at("ack_after") != "disk") late.push_back(shard.at("shard"));
    }
    if (late.empty()) return;
    if (os::now() < deadline) continue;
    throw std::runtime_error(fmt::format(
        "the nodes have the setting, but these shards are not yet safe from a power cut: {}. They will be "
        "once their nodes are up, ask for disk and have synced. Run the command again to wait for that",
        fmt::join(late, ", ")));
  }
}

std::size_t ask_all(EveryNode& nodes, const Command& command, const std::string& outcome) {
  const std::size_t count = nodes.ask(command);
  require_majority(nodes, count, "The change may yet spread; run the command again");
  if (std::ranges::any_of(nodes.nodes(),
                          [](const EveryNode::Node& node) { return node.client && !node.obeyed(); }))
    throw std::runtime_error(
        fmt::format("{} on {} nodes, but some refused:{}", outcome, count, nodes.troubles()));
  return count;
}

Command setting_action(const std::optional<std::string>& value) {
  return value ? Command{"SET", *value} : Command{"RESET"};
}

std::string setting_outcome(const std::string& name, const std::optional<std::string>& value) {
  return fmt::format("{} is {}", name, value ? shown(*value) : "back to the node's own value");
}

bool was_superseded(const EveryNode::Node& node) {
  return node.client && resp::reason_of(node.reply.text) == resp::Reason::kSuperseded;
}

// A change that failed may lie on a node that is away, and must not outrank this one when it returns. So no
// version is written anywhere until the one below it is on a majority. A hidden change is then one version
// above the latest that was read, at most, and this one goes two above. Returns the last command to send.
Command climb(EveryNode& nodes, const std::string& family, const std::string& name, const Shared& latest,
              const Command& action) {
  const auto reached = [](const EveryNode::Node& node) { return node.obeyed() || was_superseded(node); };
  const bool settled = latest.version == 0 || latest.holders > nodes.nodes().size() / 2;
  const std::int64_t last = latest.version + (latest.all_answered ? 1 : 2);
  for (std::int64_t version = latest.version + (settled ? 1 : 0); version < last; ++version) {
    nodes.ask(share_command(family, name, version, action));
    require_majority(nodes, std::ranges::count_if(nodes.nodes(), reached),
                     "The change may yet spread; run the command again");
  }
  return share_command(family, name, last, action);
}

// The latest value of one name.
Shared read_one(EveryNode& nodes, const std::string& family, const std::string& name) {
  Shared latest = read_shared(nodes, family)[name];
  latest.all_answered = std::ranges::all_of(nodes.nodes(), &EveryNode::Node::obeyed);
  return latest;
}

void print_outcome(const EveryNode& nodes, std::size_t count, const std::string& outcome) {
  if (count == nodes.nodes().size()) return fmt::print("{} on all {} nodes.\n", outcome, count);
  fmt::print("{} on {} of {} nodes. The others learn of it when they are back:{}\n", outcome, count,
             nodes.nodes().size(), nodes.troubles());
}

// Each primary answers ACL SHARE with its slots, once all the copies that could succeed it have the change.
SlotSet slots_confirmed(const EveryNode& nodes) {
  SlotSet slots;
  for (const EveryNode::Node& node : nodes.nodes()) {
    const std::vector<resp::Reply>& ends = node.reply.elements;
    for (std::size_t i = 0; node.obeyed() && i + 1 < ends.size(); i += 2)
      slots = slots | SlotSet(static_cast<Slot>(ends[i].integer), static_cast<Slot>(ends[i + 1].integer));
  }
  return slots;
}

// A copy that is out of reach soon leaves its shard's in-sync set, and needs the change to get back in.
void commit_user(EveryNode& nodes, const Command& command, const std::string& outcome) {
  std::size_t count = ask_all(nodes, command, outcome);
  SlotSet open = SlotSet::all() - slots_confirmed(nodes);
  for (const Instant deadline = os::now() + kTimeToFailOver; !open.empty();
       open = open - slots_confirmed(nodes)) {
    if (os::now() > deadline) {
      throw std::runtime_error(
          fmt::format("{} on {} nodes, but no primary has confirmed it for slots {:.200}, which may still be "
                      "served by the old rules. Run this again when their shards are up.{}",
                      outcome, count, open.text(), nodes.troubles()));
    }
    std::this_thread::sleep_for(kAskAgainAfter);
    count = ask_all(nodes, command, outcome);
  }
  if (count < nodes.nodes().size()) std::this_thread::sleep_for(kLoginLease);
  print_outcome(nodes, count, outcome);
}

// A stored user begins with "#hash !hash" for each password that its last change removed. Returns the rules
// that add those, and the user's present rules.
std::pair<std::string, std::string> split_removals(std::string_view rules) {
  constexpr std::size_t kRuleSize = 66;  // With its space.
  std::string removed;
  for (; rules.starts_with('#') && rules.size() > 2 * kRuleSize; rules.remove_prefix(2 * kRuleSize))
    removed += rules.substr(0, kRuleSize);
  return {removed, std::string(rules)};
}

void list(EveryNode& nodes, const std::string& family, const Row& heading, std::string_view none) {
  std::vector<Row> rows{heading};
  for (const auto& [name, shared] : read_shared(nodes, family)) {
    if (!shared.value) continue;
    const std::string value = family == "ACL" ? split_removals(*shared.value).second : *shared.value;
    rows.push_back({shown(name), value.empty() && family == "ACL" ? "(deleted)" : shown(value)});
  }
  fmt::print("{}", rows.size() > 1 ? table(rows) : std::string(none));
}

Command set_rules(const std::string& rules) {
  const Command action = absl::StrSplit("SET " + rules, ' ', absl::SkipEmpty());
  return action;
}

std::string present_rules(EveryNode& nodes, const std::string& name) {
  const std::string start = fmt::format("user {} ", name);
  for (const resp::Reply& line : nodes.ask_first({"ACL", "LIST"}).elements) {
    if (line.text.starts_with(start)) return line.text.substr(start.size());
  }
  return "";
}

void require_user(EveryNode& nodes, const std::string& name) {
  nodes.ask({"ACL", "LIST"});
  const std::string start = fmt::format("user {} ", name);
  for (const EveryNode::Node& node : nodes.nodes()) {
    for (const resp::Reply& line : node.reply.elements) {
      if (line.text.starts_with(start)) return;
    }
  }
  throw std::runtime_error(fmt::format("no node has a user named {}, so nothing was changed", shown(name)));
}

// A rule for a command or category decides all that an earlier one for the same name did. Nodes must not drop
// those themselves, since each release has to store the same text for the same change.
std::string without_outdone_rules(const std::string& rules) {
  std::vector<std::string> kept;
  for (const absl::string_view rule : absl::StrSplit(rules, ' ', absl::SkipEmpty())) {
    if (rule[0] == '+' || rule[0] == '-') {
      for (const char sign : {'+', '-'}) std::erase(kept, sign + std::string(rule.substr(1)));
    }
    kept.emplace_back(rule);
  }
  return absl::StrJoin(kept, " ");
}

// The user's rules as nodes would store them after this action.
std::string try_action(EveryNode& nodes, const std::string& name, const Command& action) {
  return without_outdone_rules(nodes.ask_first(share_command("ACL", name, 0, action)).elements.at(1).text);
}

// A password that is gone cannot be removed again, except by a repeat of the very change that removed it.
std::string try_rules(EveryNode& nodes, const UserChange& change, const std::string& stored) {
  const auto applied_to = [&](const std::string& rules) {
    Command action = set_rules(rules);
    action.insert(action.end(), change.rules.begin(), change.rules.end());
    return try_action(nodes, change.name, action);
  };
  const auto [removed, present] = split_removals(stored);
  try {
    return applied_to(present);
  } catch (const client::RefusedError&) {
    if (removed.empty() || applied_to(present + ' ' + removed) != stored) throw;
    return stored;
  }
}

// A user's first definition begins with the `present` rules of one node. What is peculiar to that node must
// not spread, be it from ACL SETUSER or from an old file. It may be a ban, so it is not dropped unasked
// either: every node's files must lead to the same `outcome`.
void require_one_outcome(EveryNode& nodes, const UserChange& change, const std::string& present,
                         const std::string& outcome) {
  std::set<std::string> tried{present};
  const auto leads_elsewhere = [&](const std::string& rules) {
    try {
      return tried.insert(rules).second && try_rules(nodes, change, rules) != outcome;
    } catch (const client::RefusedError&) {
      return true;  // It removes a password that these rules lack.
    }
  };
  nodes.ask(share_command("ACL", change.name, 0, {"RESET"}));
  const EveryNode::Node& first = nodes.nodes().front();
  for (const EveryNode::Node& node : nodes.nodes()) {
    // A node refuses the trial if its files would lock the asker out.
    const bool differs = node.obeyed() ? leads_elsewhere(node.reply.elements.at(1).text)
                                       : absl::StrContains(node.trouble, "would lock you out");
    if (!differs) continue;
    throw std::runtime_error(fmt::format(
        "the user {} at {} is not what the files of {} say, {}. Nothing was changed. Give all nodes the same "
        "files and run quorate reload, or have another user give all the rules, beginning with the rule "
        "reset",
        shown(change.name), first.address.text(), node.address.text(),
        &node == &first ? "since ACL SETUSER or DELUSER has changed it" : "as that node last read them"));
  }
}

// A trial that removes the password fails if the rules lack it.
void require_own_password(EveryNode& nodes, const std::string& name, const std::string& rules,
                          const std::string& password) try {
  Command trial = set_rules(rules);
  if (std::ranges::count(trial, "nopass") > 0) return;
  trial.push_back('<' + password);
  nodes.ask_first(share_command("ACL", name, 0, trial));
} catch (const client::RefusedError&) {
  throw std::runtime_error(
      "that would lock out the password with which you logged in. Add the new one first, and log in with it");
}

// Each node goes back to its files as it last read them, which may be from before a rotation. A password that
// they have and the user lacks was removed, whichever change did that. A deleted user comes back whole.
void require_no_removed_password(EveryNode& nodes, const std::string& name, const std::string& stored) {
  const std::set<std::string> present = absl::StrSplit(split_removals(stored).second, ' ');
  if (stored.empty() || present.contains("nopass")) return;
  if (nodes.ask(share_command("ACL", name, 0, {"RESET"})) < nodes.nodes().size()) {
    throw std::runtime_error(
        "a reset needs every node, since the files of any may have a password that was removed. Nothing was "
        "changed:" +
        nodes.troubles());
  }
  for (const EveryNode::Node& node : nodes.nodes()) {
    for (const absl::string_view rule : absl::StrSplit(node.reply.elements.at(1).text, ' ')) {
      if (rule == "nopass") {
        throw std::runtime_error(fmt::format(
            "that would let any password in, by the files of {}. Nothing was changed. Put a password in the "
            "nodes' files and run quorate reload first, or give the user the rule nopass",
            node.address.text()));
      }
      if (!absl::StartsWith(rule, "#") || present.contains(std::string(rule))) continue;
      throw std::runtime_error(
          fmt::format("that would bring back a password that was removed, from the files of {}. Nothing was "
                      "changed. Take "
                      "it out of the nodes' files and run quorate reload first, or add it again",
                      node.address.text()));
    }
  }
}

// A rotation of the nodes' password may end with a reset. That step is about a password, so it must not
// change a right unasked.
void require_same_rights_in_rotation(const std::string& stored, const std::string& in_files) {
  const auto parts_of = [](const std::string& rules) {
    std::pair<std::set<std::string>, std::vector<std::string>> parts;
    for (const absl::string_view rule : absl::StrSplit(rules, ' ', absl::SkipEmpty()))
      rule[0] == '#' ? void(parts.first.emplace(rule)) : void(parts.second.emplace_back(rule));
    return parts;
  };
  const auto [passwords, rights] = parts_of(split_removals(stored).second);
  const auto [later_passwords, later_rights] = parts_of(in_files);
  if (rights == later_rights || std::ranges::includes(later_passwords, passwords)) return;
  throw std::runtime_error(fmt::format(
      "besides removing a password, that would change the rights of default from '{}' to '{}'. Nothing was "
      "changed. Remove the old password with --remove-password-file. After that, --reset changes only the "
      "rights",
      shown(absl::StrJoin(rights, " ")), shown(absl::StrJoin(later_rights, " "))));
}

struct UserPlan {
  Command action;
  std::string rules;
  std::string outcome;
};

UserPlan plan_change(EveryNode& nodes, const UserChange& change, const client::Access& access,
                     const Shared& known) {
  using Kind = UserChange::Kind;
  if (change.kind != Kind::kApplyRules && known.version == 0) require_user(nodes, change.name);
  Command action{change.kind == Kind::kDelete ? "DELETE" : "RESET"};
  const std::string before = known.value ? *known.value : present_rules(nodes, change.name);
  const std::string rules = change.kind == Kind::kApplyRules ? try_rules(nodes, change, before)
                                                             : try_action(nodes, change.name, action);
  if (change.name == (access.user.empty() ? "default" : access.user))
    require_own_password(nodes, change.name, rules, access.credentials.password());
  if (change.kind == Kind::kApplyRules && !known.value) require_one_outcome(nodes, change, before, rules);
  if (change.kind == Kind::kReset && known.value) require_no_removed_password(nodes, change.name, before);
  if (change.kind == Kind::kReset && change.name == "default") require_same_rights_in_rotation(before, rules);
  if (change.kind == Kind::kApplyRules) action = set_rules(rules);
  return {action, rules,
          fmt::format("User {} is {}", shown(change.name),
                      change.kind == Kind::kDelete  ? "deleted"
                      : change.kind == Kind::kReset ? "back to what the node's files say"
                      : before.empty()              ? "new, and is set"
                                                    : "set")};
}

UserMark mark_of(const Shared& user) {
  UserMark mark{user.version};
  for (const absl::string_view rule : absl::StrSplit(split_removals(user.value.value_or("")).second, ' ')) {
    if (absl::StartsWith(rule, "#")) mark.password_rules.emplace(rule);
  }
  return mark;
}

// A node that the cluster counts on must not be left with a secret that the others no longer share.
void take_step(EveryNode& nodes, const Command& command, std::string_view otherwise) {
  nodes.ask(command);
  if (std::ranges::any_of(nodes.nodes(), [](const EveryNode::Node& node) {
        return !node.obeyed() && (node.client || !node.failed);
      }))
    throw std::runtime_error(fmt::format("{}:{}", otherwise, nodes.troubles()));
}

void require_same(const EveryNode& nodes, std::size_t fingerprint, std::string_view file) {
  std::map<std::string, std::vector<Address>> readers;
  for (const EveryNode::Node& node : nodes.nodes()) {
    if (node.obeyed()) readers[node.reply.elements.at(fingerprint).text].push_back(node.address);
  }
  if (readers.size() <= 1) return;
  std::string groups;
  for (const auto& [text, addresses] : readers)
    groups += fmt::format("\n  {} read the same as {}", addresses.size(), addresses.front().text());
  throw std::runtime_error(fmt::format("the nodes' {} differ, so nothing was changed:{}", file, groups));
}

}  // namespace

void list_shared_settings(EveryNode& nodes) {
  list(nodes, "CONFIG", {"SETTING", "VALUE"}, "No setting is set for the whole cluster.\n");
}

void list_shared_users(EveryNode& nodes) {
  list(nodes, "ACL", {"USER", "RULES"}, "No user is defined for the whole cluster.\n");
}

void share_setting(EveryNode& nodes, const std::string& typed, const std::optional<std::string>& value,
                   bool force) {
  const Command action = setting_action(value);
  const std::string name = nodes.ask_first(share_command("CONFIG", typed, 0, action)).elements.at(0).text;
  if (!force) require_harmless(nodes, share_command("CONFIG", name, 0, action));
  const Shared latest = read_one(nodes, "CONFIG", name);
  const std::string outcome = setting_outcome(name, value);
  const std::size_t count = ask_all(nodes, climb(nodes, "CONFIG", name, latest, action), outcome);
  if (name == "ack-after") await_syncing_shards(nodes);
  print_outcome(nodes, count, outcome);
}

std::int64_t version_of_setting(EveryNode& nodes, const std::string& name) {
  return read_one(nodes, "CONFIG", name).version;
}

// It always climbs two versions. So of two changes that begin at the same one, the later is refused its first
// step if the earlier has ended, and is otherwise no different from it.
bool share_setting_after(EveryNode& nodes, const std::string& name, const std::optional<std::string>& value,
                         std::int64_t& version) {
  Shared latest = read_one(nodes, "CONFIG", name);
  if (latest.version > version) return false;
  latest.all_answered = false;
  version = std::max(version, latest.version + 1);
  const Command last = climb(nodes, "CONFIG", name, latest, setting_action(value));
  if (std::ranges::any_of(nodes.nodes(), was_superseded)) return false;
  version = std::max(version, latest.version + 2);
  const std::string outcome = setting_outcome(name, value);
  print_outcome(nodes, ask_all(nodes, last, outcome), outcome);
  return true;
}

void share_user(EveryNode& nodes, const UserChange& change, const client::Access& access) {
  const Shared known = read_one(nodes, "ACL", change.name);
  const UserPlan plan = plan_change(nodes, change, access, known);
  commit_user(nodes, climb(nodes, "ACL", change.name, known, plan.action), plan.outcome);
}

UserMark mark_of_user(EveryNode& nodes, const std::string& name) {
  return mark_of(read_one(nodes, "ACL", name));
}

// It always climbs two versions, as share_setting_after() does.
std::optional<UserMark> share_user_after(EveryNode& nodes, const UserChange& change,
                                         const client::Access& access, const UserMark& seen) {
  Shared known = read_one(nodes, "ACL", change.name);
  if (mark_of(known) != seen) return std::nullopt;
  known.all_answered = false;
  const UserPlan plan = plan_change(nodes, change, access, known);
  const Command last = climb(nodes, "ACL", change.name, known, plan.action);
  if (std::ranges::any_of(nodes.nodes(), was_superseded)) return std::nullopt;
  commit_user(nodes, last, plan.outcome);
  return mark_of({known.version + 2, plan.rules});
}

void reload_files(EveryNode& nodes) {
  take_step(nodes, {"QUORATE", "RELOAD", "READ"},
            "not every node could read its files, so nothing was changed");
  require_same(nodes, 0, "cluster secrets");
  require_same(nodes, 1, "passwords");
  const auto reader = std::ranges::find_if(nodes.nodes(), &EveryNode::Node::obeyed);
  if (reader == nodes.nodes().end()) throw std::runtime_error("no node answered:" + nodes.troubles());
  const std::string secret = reader->reply.elements.at(0).text;
  for (const char* step : {"USE", "RETIRE"}) {
    std::this_thread::sleep_for(kBetweenSteps);
    take_step(nodes, {"QUORATE", "RELOAD", step, secret},
              "the reload is unfinished, and the nodes accept both secrets meanwhile. Run it again");
  }
  const auto count = std::ranges::count_if(nodes.nodes(), &EveryNode::Node::obeyed);
  fmt::print("{} nodes have read their cluster secret, password and ACL file again.\n", count);
  if (std::cmp_less(count, nodes.nodes().size()))
    fmt::print("These read them when they start. If one is running, reload again once it can be reached:{}\n",
               nodes.troubles());
}

}  // namespace quorate::tools
