#include "tools/migrate/fence.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include "client/fan_out.h"
#include "tools/admin/live_changes.h"
#include "tools/migrate/servers.h"

namespace quorate::migrate {
namespace {

// The cluster's setting read-only, which lasts and reaches nodes that are away.
class QuorateFence final : public Fence {
 public:
  explicit QuorateFence(const Side& side) : side_(side) {}

  void check() override {
    tools::EveryNode nodes = connect();
    count_fenced(nodes);
  }
  void raise() override {
    tools::EveryNode nodes = connect();
    raised_ |= count_fenced(nodes).first == 0;
    tools::share_setting(nodes, kName, "yes");
    require_fenced(nodes);
  }
  void confirm() override {
    tools::EveryNode nodes = connect();
    require_fenced(nodes);
  }
  void lower() override {
    if (raised_) remove();
    raised_ = false;
  }
  std::vector<std::string> keep() override { return {}; }
  void remove() override {
    tools::EveryNode nodes = connect();
    tools::share_setting(nodes, kName, std::nullopt);
    if (const auto [fenced, all] = count_fenced(nodes); fenced != 0) {
      throw std::runtime_error(fmt::format(
          "{} of {} nodes still refuse writes, since {} is in their own file, flags or environment", fenced,
          all, kName));
    }
  }

 private:
  static constexpr const char* kName = "read-only";

  tools::EveryNode connect() const {
    return tools::EveryNode(tools::Session(side_.shards().front().primary, side_.access()));
  }

  static void require_fenced(tools::EveryNode& nodes) {
    if (const auto [fenced, all] = count_fenced(nodes); fenced != all)
      throw std::runtime_error("some nodes still take writes");
  }

  // Of the nodes that answer, which must be all that have not failed.
  static std::pair<std::size_t, std::size_t> count_fenced(tools::EveryNode& nodes) {
    const std::size_t answers = nodes.ask({"CONFIG", "GET", kName});
    std::size_t fenced = 0;
    for (const tools::EveryNode::Node& node : nodes.nodes()) {
      if (!node.obeyed() && (!node.failed || 2 * answers <= nodes.nodes().size()))
        throw std::runtime_error(node.trouble);
      if (!node.obeyed()) continue;
      if (node.reply.elements.size() != 2)
        throw std::runtime_error(node.address.text() + " runs an older release; upgrade it");
      fenced += node.reply.elements[1].text == "yes";
    }
    return {fenced, answers};
  }

  const Side& side_;
  bool raised_ = false;
};

// Asks each server for more replicas than it can have. Unlike CLIENT PAUSE, that parks no write for later,
// and also refuses those that a pause has parked.
class RedisFence final : public Fence {
 public:
  explicit RedisFence(const Side& side) : servers_(side) {}

  void check() override {
    on_each([&](const Address& address, client::Client& server) {
      const Limits limits = read(server);
      if (!locked([&] { return tried_.contains(address); })) write(server, limits);
      locked([&] { return tried_.insert(address); });
    });
  }
  void raise() override {
    fenced_.clear();
    on_each([&](const Address& address, client::Client& server) {
      locked([&] { return fenced_.insert(address); });
      const Limits limits = read(server);
      if (limits.fenced()) return;
      locked([&] { return raised_.insert(address); });
      write(server, limits.with_fence());
    });
  }
  void confirm() override {
    servers_.look();
    for (auto& [address, server] : servers_.all()) {
      if (server.client ? read(*server.client).fenced() : !fenced_.contains(address)) continue;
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

  // A fence's number holds the earlier values, so that any later run can bring them back. A lag of 0 turns
  // the rule off, and is noted by adding the fence twice.
  struct Limits {
    bool fenced() const { return replicas >= kFenceReplicas && lag != 0; }
    Limits with_fence() const {
      return lag != 0 ? Limits{replicas + kFenceReplicas, lag} : Limits{replicas + 2 * kFenceReplicas, 10};
    }
    Limits without_fence() const {
      return {replicas % kFenceReplicas, replicas < 2 * kFenceReplicas ? lag : 0};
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
    if (!limits.fenced()) return;
    write(server, limits.without_fence());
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
  std::set<Address> fenced_;  // As of the last raise().
  std::set<Address> raised_;  // By this run, and not yet lowered.
};

}  // namespace

std::unique_ptr<Fence> Fence::around(const Side& side) {
  if (side.is_quorate()) return std::make_unique<QuorateFence>(side);
  return std::make_unique<RedisFence>(side);
}

}  // namespace quorate::migrate
