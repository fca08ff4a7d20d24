#include "tools/admin/monitor.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <atomic>
#include <cstdio>
#include <future>
#include <map>
#include <thread>
#include <utility>

#include "client/client.h"

namespace quorate::tools {
namespace {

constexpr Duration kLookForNodesEvery = 1s;
constexpr Duration kPingAfterSilence = 1s;
constexpr Duration kMonitorTimeout = 10s;

// One node, which has a thread while it is being watched.
struct NodeWatch {
  enum class News { kNone, kWatching, kLost };

  void run(const Address& node, const client::Access& access, const client::Command& command,
           const std::atomic<bool>& stopped);

  News told = News::kNone;
  std::future<void> thread;
};

void NodeWatch::run(const Address& node, const client::Access& access, const client::Command& command,
                    const std::atomic<bool>& stopped) try {
  const std::string name = node.text();
  client::Client client(node, access, kMonitorTimeout);
  client.demand(command);
  told = News::kWatching;
  fmt::print(stderr, "Watching {}\n", name);
  while (!stopped) {
    if (client.unread().empty() && !client.has_input(kPingAfterSilence)) client.queue({"PING"});
    const resp::Reply reply = client.receive();
    if (!reply.is_error() && reply.text != "PONG") fmt::print("{} {}\n", name, reply.text);
  }
} catch (const client::Error& error) {
  const auto* const refusal = dynamic_cast<const client::RefusedError*>(&error);
  if (error.lasting || (refusal != nullptr && refusal->reason == resp::Reason::kError)) throw;
  if (std::exchange(told, News::kLost) != News::kLost)
    fmt::print(stderr, "Not watching {} until it answers ({})\n", node.text(), error.what());
}

// While no node answers, those that are being watched stay so.
std::vector<Address> nodes_to_watch(Session& session) try {
  return live_nodes(session.ask("STATUS"));
} catch (const client::Error& error) {
  if (error.lasting) throw;
  return {};
}

}  // namespace

void monitor_cluster(Session& session, const std::optional<std::string>& pattern) {
  const client::Command command =
      pattern ? client::Command{"MONITOR", "MATCH", *pattern} : client::Command{"MONITOR"};
  std::atomic<bool> stopped = false;
  std::map<Address, NodeWatch> watches;
  const absl::Cleanup stop = [&] { stopped = true; };
  for (std::vector<Address> nodes = session.nodes();; nodes = nodes_to_watch(session)) {
    for (const Address& node : nodes) {
      NodeWatch& watch = watches[node];
      if (watch.thread.valid()) continue;
      watch.thread =
          std::async(std::launch::async, [&, node] { watch.run(node, session.access(), command, stopped); });
    }
    std::this_thread::sleep_for(kLookForNodesEvery);
    if (std::ferror(stdout) != 0) throw std::runtime_error("cannot write to standard output");
    for (auto& [node, watch] : watches) {
      if (watch.thread.valid() && watch.thread.wait_for(0s) == std::future_status::ready) watch.thread.get();
    }
  }
}

}  // namespace quorate::tools
