// quorate drain and quorate forget.
#include <fmt/core.h>

#include <thread>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/admin/table.h"

namespace quorate::cli {
namespace {

using tools::Json;

struct DrainArguments {
  Target target;
  std::string node;
  std::string host;
  std::string rack;
  std::string zone;
  unsigned timeout_seconds = 600;
  bool undo = false;
};

Json drain_request(const DrainArguments& options) {
  Json request = Json::object();
  if (!options.node.empty()) request["node"] = options.node;
  if (!options.host.empty()) request["host"] = options.host;
  if (!options.rack.empty()) request["rack"] = options.rack;
  if (!options.zone.empty()) request["zone"] = options.zone;
  if (request.size() > 1) throw std::invalid_argument("give only one of --node, --host, --rack and --zone");
  return request;
}

// Returns the exit status. A drain has nothing to tell a node that is FAIL and not needed, but its end has.
int report(const DrainArguments& options, std::size_t nodes, std::size_t failed) {
  if (const std::size_t done = options.undo ? nodes - failed : nodes; done > 0) {
    fmt::print("{}: {}.\n", done == 1 ? "1 node" : fmt::format("{} nodes", done),
               options.undo ? "back in service" : "drained, and safe to stop");
  }
  if (failed == 0) return 0;
  fmt::print("{} of the nodes are FAIL and were not told. {}\n", failed,
             options.undo ? "If they return without a restart, run this again."
                          : "Stop those before they return, or drain again.");
  return options.undo ? 1 : 0;
}

Json ask_drain(tools::Session& session, const Json& request, bool begun) try {
  return session.ask("DRAIN", request);
} catch (const client::Error& error) {
  if (!begun) throw;
  throw std::runtime_error(
      fmt::format("the drain has begun, and goes on until --undo, but: {}", error.what()));
}

int drain(const DrainArguments& options) {
  Json request = drain_request(options);
  tools::Session session = options.target.open();
  if (request.empty()) request["node"] = session.status().at("self");
  if (options.undo) request["undo"] = true;

  const Instant deadline = os::now() + std::chrono::seconds(options.timeout_seconds);
  for (std::string last_shown;; std::this_thread::sleep_for(100ms)) {
    const Json answer = ask_drain(session, request, !last_shown.empty() && !options.undo);
    const std::size_t nodes = answer.at("nodes").size();
    if (answer.at("done")) return report(options, nodes, answer.value("failed", Json::array()).size());
    const std::string news =
        answer.value("isolated", false)
            ? "Waiting for the node that was asked to reach the voters and the primaries; or ask another"
            : fmt::format("Waiting for {} of {} nodes", answer.at("remaining").size(), nodes);
    if (std::exchange(last_shown, news) != news) fmt::print("{}\n", news);
    if (os::now() > deadline) {
      if (options.undo)
        throw std::runtime_error("some nodes have not confirmed the end of their drain; ask another node");
      throw std::runtime_error(
          "the drain has not finished, and goes on until --undo. A copy stays while its shard "
          "needs it, also on a node that is FAIL, so add a node, bring that one back, or see quorate status");
    }
  }
}

Action define_drain(Arguments& arguments) {
  auto options = std::make_shared<DrainArguments>();
  options->target.declare(arguments);
  arguments.optional("--node", options->node, "The id or address of the node to drain");
  arguments.optional("--host", options->host, "Drain every node with this host label");
  arguments.optional("--rack", options->rack,
                     "Drain every node in this rack. In a zone, its name is ZONE/RACK");
  arguments.optional("--zone", options->zone, "Drain every node in this zone");
  arguments.flag("--undo", options->undo, "Let them take work again. A restart does that too");
  arguments.optional("--timeout", options->timeout_seconds, "Seconds to wait").within(1, 86400);
  arguments.footer("Without --node, --host, --rack or --zone, it drains the node at the address.");
  return [options] { return drain(*options); };
}

Action define_forget(Arguments& arguments) {
  auto options = std::make_shared<DrainArguments>();
  options->target.declare(arguments);
  arguments.required("node", options->node, "The id or address of the failed node");
  arguments.footer(
      "A spare takes a failed node's place by itself. To supply one, start a new node with --join.");
  return [options] {
    const Json answer = options->target.open().ask("FORGET", {{"node", options->node}});
    fmt::print("Node {} is no longer in the cluster.\n", tools::shown(answer.at("forgotten")));
    return 0;
  };
}

const Subcommand kDrain("drain", "Move all work off a node, host, rack or zone, with no errors",
                        define_drain);
const Subcommand kForget("forget", "Remove a node that is gone for good", define_forget);

}  // namespace
}  // namespace quorate::cli
