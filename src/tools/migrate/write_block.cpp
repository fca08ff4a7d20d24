#include "tools/migrate/write_block.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <array>

#include "client/fan_out.h"
#include "os/entropy.h"
#include "tools/admin/live_changes.h"
#include "tools/migrate/servers.h"

namespace quorate::migrate {
namespace {

void say_that_another_has(const std::string& where) {
  fmt::print("Someone else has changed the fence at {} since, so it stays as it is.\n", where);
}

// The cluster's setting read-only, which lasts and reaches nodes that are away.
class QuorateWriteBlock final : public WriteBlock {
 public:
  explicit QuorateWriteBlock(const Side& side) : side_(side) {}

  void check() override {
    tools::EveryNode nodes = connect();
    count_blocked(nodes);
  }
  void raise() override {
    tools::EveryNode nodes = connect();
    const std::int64_t found = tools::version_of_setting(nodes, kName);
    raised_ = (raised_ && found <= version_) || count_blocked(nodes).first == 0;
    version_ = std::max(version_, found);
    if (!tools::share_setting_after(nodes, kName, "yes", version_)) {
      raised_ = false;
      throw std::runtime_error(fmt::format("someone else has changed {} meanwhile", kName));
    }
    require_blocked(nodes);
  }
  void confirm() override {
    tools::EveryNode nodes = connect();
    require_blocked(nodes);
  }
  void lower() override {
    if (!raised_) return;
    tools::EveryNode nodes = connect();
    if (!tools::share_setting_after(nodes, kName, std::nullopt, version_)) say_that_another_has("the source");
    raised_ = false;
  }
  std::vector<std::string> keep() override { return {}; }
  void remove() override {
    tools::EveryNode nodes = connect();
    tools::share_setting(nodes, kName, std::nullopt);
    if (const auto [blocked, all] = count_blocked(nodes); blocked != 0) {
      throw std::runtime_error(fmt::format(
          "{} of {} nodes still refuse writes, since {} is in their own file, flags or environment", blocked,
          all, kName));
    }
  }

 private:
  static constexpr const char* kName = "read-only";

  tools::EveryNode connect() const {
    return tools::EveryNode(tools::Session(side_.shards().front().primary, side_.access()));
  }

  static void require_blocked(tools::EveryNode& nodes) {
    if (const auto [blocked, all] = count_blocked(nodes); blocked != all)
      throw std::runtime_error("some nodes still take writes");
  }

  // Of the nodes that answer, which must be all that have not failed.
  static std::pair<std::size_t, std::size_t> count_blocked(tools::EveryNode& nodes) {
    const std::size_t answers = nodes.ask({"CONFIG", "GET", kName});
    std::size_t blocked = 0;
    for (const tools::EveryNode::Node& node : nodes.nodes()) {
      if (!node.obeyed() && (!node.failed || 2 * answers <= nodes.nodes().size()))
        throw std::runtime_error(node.trouble);
      if (!node.obeyed()) continue;
      if (node.reply.elements.size() != 2)
        throw std::runtime_error(node.address.text() + " runs an older release; upgrade it");
      blocked += node.reply.elements[1].text == "yes";
    }
    return {blocked, answers};
  }

  const Side& side_;
  bool raised_ = false;       // The side took writes before this run blocked them.
  std::int64_t version_ = 0;  // Of the setting. A higher one is someone else's.
};

// Asks each server for more replicas than it can have. Unlike CLIENT PAUSE, that parks no write for later,
// and also refuses those that a pause has parked.
class RedisWriteBlock final : public WriteBlock {
 public:
  explicit RedisWriteBlock(const Side& side) : servers_(side) {}

  void check() override {
    on_each([&](const Address& address, client::Client& server) {
      if (may_be_lifted_late(address, read(server))) require_right_to_cut_off(server);
      if (!locked([&] { return tried_.contains(address); })) require_right_to_set(server);
      locked([&] { return tried_.insert(address); });
    });
  }
  void raise() override {
    blocked_.clear();
    on_each([&](const Address& address, client::Client& server) {
      locked([&] { return blocked_.insert(address); });
      const Limits found = read(server);
      const bool must_cut_off = may_be_lifted_late(address, found);
      if (must_cut_off) require_right_to_cut_off(server);
      const Limits own = locked([&] {
        const auto [raised, is_new] = raised_.try_emplace(address);
        if (is_new || raised->second.own != found) raised->second = {found, found.with_new_block()};
        return raised->second.own;
      });
      replace(server, found, own);
      if (!cut_off_earlier_runs(server) && must_cut_off) throw cannot_cut_off(server);
      if (read(server) != own) throw changed_meanwhile(server);
    });
  }
  void confirm() override {
    servers_.look();
    for (auto& [address, server] : servers_.all()) {
      if (server.client ? read(*server.client).blocked() : !blocked_.contains(address)) continue;
      throw std::runtime_error(server.client ? address.text() + " has restarted, and takes writes"
                                             : server.trouble);
    }
  }
  void lower() override {
    if (raised_.empty()) return;
    on_each([&](const Address& address, client::Client& server) {
      if (!locked([&] { return raised_.contains(address); })) return;
      const Raised raised = locked([&] { return raised_.at(address); });
      const Limits found = read(server);
      locked([&] { return raised_.at(address).lifting = true; });
      if (found == raised.own)
        put_back(server, found, raised.before, raised.lifting && !cut_off_earlier_runs(server));
      if (found != raised.own && found != raised.before) say_that_another_has(address.text());
      locked([&] { return raised_.erase(address); });
    });
    if (!raised_.empty()) throw std::runtime_error(servers_.all().at(raised_.begin()->first).trouble);
  }
  std::vector<std::string> keep() override {
    std::vector<std::string> gaps;
    for (auto& [address, server] : servers_.all()) {
      const std::string trouble = server.client ? save(*server.client) : "";
      if (!server.client) gaps.push_back(address.text() + " is down, and would take writes as a primary");
      if (!trouble.empty()) gaps.push_back(address.text() + " takes writes again if it restarts: " + trouble);
    }
    return gaps;
  }
  void remove() override {
    on_each([](const Address&, client::Client& server) {
      if (const Limits found = read(server); found.has_trace())
        put_back(server, found, found.without_block(), !cut_off_earlier_runs(server));
    });
    for (const auto& [address, server] : servers_.all()) {
      if (server.client) continue;
      throw std::runtime_error(
          fmt::format("the servers that are up take writes, but {} is down, and may keep its fence. Run this "
                      "again when it is back",
                      address.text()));
    }
  }

 private:
  static constexpr const char* kReplicas = "min-replicas-to-write";
  static constexpr const char* kLag = "min-replicas-max-lag";
  static constexpr const char* kTitle = "proc-title-template";
  static constexpr const char* kMark = " quorate-migration:";
  static constexpr const char* kConnectionName = "quorate-fence";

  // A write block's number holds the earlier values, so that any later run can bring them back. It adds
  // kBlockingReplicas, and twice that if the lag was 0, as turns the rule off. The server's title gets a
  // random mark, so that a run can tell its own write block from another's.
  struct Limits {
    bool blocked() const { return replicas >= kBlockingReplicas && lag != 0; }
    bool has_trace() const { return blocked() || title != plain_title(); }
    Limits with_new_block() const {
      const Limits plain = blocked() ? without_block() : *this;
      return {plain.replicas % kBlockingReplicas + (plain.lag != 0 ? 1 : 2) * kBlockingReplicas,
              plain.lag != 0 ? plain.lag : 10,
              fmt::format("{}{}{:016x}", plain_title(), kMark, os::entropy())};
    }
    Limits without_block() const {
      return {replicas % kBlockingReplicas, replicas < 2 * kBlockingReplicas ? lag : 0, plain_title()};
    }
    std::string plain_title() const { return title.substr(0, title.rfind(kMark)); }
    friend bool operator==(const Limits&, const Limits&) = default;

    std::uint64_t replicas;
    std::uint64_t lag;
    std::string title;
  };
  struct Raised {
    Limits before;  // Which may be another run's write block.
    Limits own;
    bool lifting = false;  // A request to lift it has had no answer.
  };

  static Limits limits_in(const resp::Reply& pairs) {
    std::map<std::string, std::string> values;
    for (std::size_t name = 0; name < pairs.elements.size(); name += 2)
      values[pairs.elements[name].text] = pairs.elements.at(name + 1).text;
    return {number_in(values[kReplicas]), number_in(values[kLag]), values[kTitle]};
  }
  static Limits read(client::Client& server) {
    return limits_in(server.demand({"CONFIG", "GET", kReplicas, kLag, kTitle}));
  }
  // The value is invalid, so the request changes nothing, however late it arrives.
  static void require_right_to_set(client::Client& server) {
    const resp::Reply reply = server.call({"CONFIG", "SET", kReplicas, "none"});
    if (!reply.text.starts_with("ERR CONFIG SET failed"))
      throw client::RefusedError(server.address().text() + ": " + reply.text);
  }
  // M2: an earlier run may have read its own mark, and its request to lift the write block may be on its way.
  // A mark stays in the title until that request has run or been cut off, so with no mark there is none.
  bool may_be_lifted_late(const Address& address, const Limits& found) {
    const std::lock_guard lock(mutex_);
    const auto raised = raised_.find(address);
    if (raised == raised_.end() || raised->second.own != found) return found.has_trace();
    return raised->second.lifting || raised->second.before.has_trace();
  }
  // Returns false if it lacks the rights, which release 0.3.0 did not ask for.
  static bool cut_off_earlier_runs(client::Client& server) try {
    close_connections(server, [](const std::string& name) { return name == kConnectionName; });
    return true;
  } catch (const client::RefusedError&) {
    return false;
  }
  static void require_right_to_cut_off(client::Client& server) {
    constexpr const char* kNoClientsId = "9223372036854775807";
    for (const char* const verb : {"LIST", "KILL"}) {
      if (server.call({"CLIENT", verb, "ID", kNoClientsId}).is_error()) throw cannot_cut_off(server);
    }
  }
  static client::RefusedError cannot_cut_off(const client::Client& server) {
    return client::RefusedError(fmt::format(
        "{} has been fenced before, and a delayed request of that run could lift a new fence. Let the "
        "source's user run CLIENT LIST and CLIENT KILL",
        server.address().text()));
  }
  // Returns what the server had just before. The two go in one packet, since a full server refuses MULTI.
  static Limits exchange(client::Client& server, const Limits& limits) {
    server.queue({"CONFIG", "GET", kReplicas, kLag, kTitle});
    server.queue({"CONFIG", "SET", kReplicas, std::to_string(limits.replicas), kLag,
                  std::to_string(limits.lag), kTitle, limits.title});
    const std::array replies{server.receive(), server.receive()};
    for (const resp::Reply& reply : replies) {
      if (reply.is_error()) throw client::RefusedError(server.address().text() + ": " + reply.text);
    }
    return limits_in(replies[0]);
  }
  // No request changes a setting on a condition. So if another run has come between, its value is put back.
  static void replace(client::Client& server, const Limits& expected, const Limits& wanted) {
    const Limits replaced = exchange(server, wanted);
    if (replaced == expected || replaced == wanted) return;
    exchange(server, replaced);
    throw changed_meanwhile(server);
  }
  static client::RefusedError changed_meanwhile(const client::Client& server) {
    return client::RefusedError(
        fmt::format("someone else has changed {} at {} meanwhile", kReplicas, server.address().text()));
  }
  static std::string save(client::Client& server) try {
    const resp::Reply reply = server.call({"CONFIG", "REWRITE"});
    return reply.is_error() ? reply.text : "";
  } catch (const client::Error& error) {
    return error.what();
  }
  static void put_back(client::Client& server, const Limits& found, Limits earlier, bool keeps_mark) {
    if (keeps_mark) earlier.title = found.with_new_block().title;
    replace(server, found, earlier);
    if (const std::string trouble = save(server);
        !trouble.empty() && !info(server, "server")["config_file"].empty())
      fmt::print("{} takes writes, but could not save that: {}\n", server.address().text(), trouble);
  }

  auto locked(const auto& work) -> decltype(work()) {
    const std::lock_guard lock(mutex_);
    return work();
  }

  // Each server that answers has its turn, whatever happens at the others.
  void on_each(absl::FunctionRef<void(const Address&, client::Client&)> work) {
    servers_.look();
    std::vector<std::pair<const Address, Servers::Server>*> all;
    std::set<std::string> runs;  // One process may have several addresses, and must get only one mark.
    for (auto& each : servers_.all()) {
      if (each.second.client && runs.insert(each.second.run).second) all.push_back(&each);
    }
    client::fan_out(all.size(), [&](std::size_t index) {
      auto& [address, server] = *all[index];
      try {
        server.client->call({"HELLO", "2", "SETNAME", kConnectionName});  // That needs no right.
        work(address, *server.client);
      } catch (const client::Error& error) {
        server = {.trouble = error.what(), .expected = true};
      }
    });
    for (const auto& [address, server] : servers_.all()) {
      if (server.expected && !server.client) throw std::runtime_error(server.trouble);
    }
  }

  Servers servers_;
  std::mutex mutex_;
  std::set<Address> tried_;
  std::set<Address> blocked_;         // As of the last raise().
  std::map<Address, Raised> raised_;  // By this run, and not yet lowered.
};

}  // namespace

std::unique_ptr<WriteBlock> WriteBlock::around(const Side& side) {
  if (side.is_quorate()) return std::make_unique<QuorateWriteBlock>(side);
  return std::make_unique<RedisWriteBlock>(side);
}

}  // namespace quorate::migrate
