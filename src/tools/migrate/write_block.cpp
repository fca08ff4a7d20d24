#include "tools/migrate/write_block.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include "client/fan_out.h"
#include "tools/admin/live_changes.h"
#include "tools/migrate/servers.h"

namespace quorate::migrate {
namespace {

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
    raised_ |= count_blocked(nodes).first == 0;
    tools::share_setting(nodes, kName, "yes");
    require_blocked(nodes);
  }
  void confirm() override {
    tools::EveryNode nodes = connect();
    require_blocked(nodes);
  }
  void lower() override {
    if (raised_) remove();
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
  bool raised_ = false;
};

// Asks each server for more replicas than it can have. Unlike CLIENT PAUSE, that parks no write for later,
// and also refuses those that a pause has parked.
class RedisWriteBlock final : public WriteBlock {
 public:
  explicit RedisWriteBlock(const Side& side) : servers_(side) {}

  void check() override {
    on_each([&](const Address& address, client::Client& server) {
      const Limits limits = read(server);
      if (!locked([&] { return tried_.contains(address); })) write(server, limits);
      locked([&] { return tried_.insert(address); });
    });
  }
  void raise() override {
    blocked_.clear();
    on_each([&](const Address& address, client::Client& server) {
      locked([&] { return blocked_.insert(address); });
      const Limits limits = read(server);
      if (limits.blocked()) return;
      locked([&] { return raised_.insert(address); });
      write(server, limits.with_block());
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
      lift(address, server);
      locked([&] { return raised_.erase(address); });
    });
    if (!raised_.empty()) throw std::runtime_error(servers_.all().at(*raised_.begin()).trouble);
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
    on_each(lift);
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

  // A write block's number holds the earlier values, so that any later run can bring them back. A lag of 0
  // turns the rule off, and is noted by adding the write block twice.
  struct Limits {
    bool blocked() const { return replicas >= kBlockingReplicas && lag != 0; }
    Limits with_block() const {
      return lag != 0 ? Limits{replicas + kBlockingReplicas, lag}
                      : Limits{replicas + 2 * kBlockingReplicas, 10};
    }
    Limits without_block() const {
      return {replicas % kBlockingReplicas, replicas < 2 * kBlockingReplicas ? lag : 0};
    }

    std::uint64_t replicas;
    std::uint64_t lag;
  };

  static Limits read(client::Client& server) {
    const auto value = [&](const char* name) {
      return number_in(server.demand({"CONFIG", "GET", name}).elements.at(1).text);
    };
    return {value(kReplicas), value(kLag)};
  }
  static void write(client::Client& server, Limits limits) {
    server.demand(
        {"CONFIG", "SET", kReplicas, std::to_string(limits.replicas), kLag, std::to_string(limits.lag)});
  }
  static std::string save(client::Client& server) try {
    const resp::Reply reply = server.call({"CONFIG", "REWRITE"});
    return reply.is_error() ? reply.text : "";
  } catch (const client::Error& error) {
    return error.what();
  }
  static void lift(const Address& address, client::Client& server) {
    const Limits limits = read(server);
    if (!limits.blocked()) return;
    write(server, limits.without_block());
    if (const std::string trouble = save(server);
        !trouble.empty() && !info(server, "server")["config_file"].empty())
      fmt::print("{} takes writes, but could not save that: {}\n", address.text(), trouble);
  }

  auto locked(const auto& work) -> decltype(work()) {
    const std::lock_guard lock(mutex_);
    return work();
  }

  // Each server that answers has its turn, whatever happens at the others.
  void on_each(absl::FunctionRef<void(const Address&, client::Client&)> work) {
    servers_.look();
    std::vector<std::pair<const Address, Servers::Server>*> all;
    for (auto& each : servers_.all()) all.push_back(&each);
    client::fan_out(all.size(), [&](std::size_t index) {
      auto& [address, server] = *all[index];
      try {
        if (server.client) work(address, *server.client);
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
  std::set<Address> blocked_;  // As of the last raise().
  std::set<Address> raised_;   // By this run, and not yet lowered.
};

}  // namespace

std::unique_ptr<WriteBlock> WriteBlock::around(const Side& side) {
  if (side.is_quorate()) return std::make_unique<QuorateWriteBlock>(side);
  return std::make_unique<RedisWriteBlock>(side);
}

}  // namespace quorate::migrate
