// quorate wait: the step between two restarts.
#include <fmt/core.h>

#include <thread>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/admin/table.h"

namespace quorate::cli {
namespace {

using tools::Json;

struct WaitArguments {
  Target target;
  unsigned timeout_seconds = 600;
};

// Empty if there is nothing more to wait for. Only the node itself knows for sure that it has caught up.
std::string obstacle(const Target& target) {
  client::Client client = target.connect(2s);
  const Json node = Json::parse(client.demand({"QUORATE", "NODE"}).text);
  const Json status = Json::parse(client.demand({"QUORATE", "STATUS"}).text);
  if (status.at("state") == "unformed") return "the node is in no cluster yet";
  if (!node.at("ready"))
    return "the node is not ready: " + tools::shown(node.value("why_not_ready", Json("not in sync")));
  for (const Json& problem : status.at("problems")) {
    // Other problems are no reason to hold a restart back, which may well be their cure.
    constexpr std::array kObstacles = {"isolated", "roll", "down", "electing", "read-only", "short", "disk"};
    if (std::ranges::count(kObstacles, problem.at("kind").get<std::string>()) > 0)
      return tools::shown(problem.at("text"));
  }
  if (status.at("state") != "ok") return "a shard is short of copies";
  return status.at("roll").at("live") == status.at("roll").at("seats").size() ? ""
                                                                              : "the roll is being renewed";
}

int wait(const WaitArguments& options) {
  const Instant deadline = os::now() + std::chrono::seconds(options.timeout_seconds);
  Instant next_report = os::now() + 1s;
  for (std::string reason;; std::this_thread::sleep_for(50ms)) {
    try {
      reason = obstacle(options.target);
    } catch (const client::ConnectionError& error) {
      reason = error.what();
    } catch (const client::RefusedError& error) {
      if (error.reason != resp::Reason::kOperatorUnproven) throw;
      reason = "the node is out of touch with the cluster";
    }
    if (reason.empty()) break;
    if (os::now() > deadline) throw std::runtime_error("gave up waiting: " + reason);
    if (os::now() < next_report) continue;
    fmt::print("Waiting: {}\n", reason);
    next_report = os::now() + 5s;
  }
  fmt::print("{} is ready, and every shard has all its copies.\n", options.target.address);
  return 0;
}

Action define_wait(Arguments& arguments) {
  auto options = std::make_shared<WaitArguments>();
  options->target.declare(arguments);
  arguments.optional("--timeout", options->timeout_seconds, "Seconds to wait").within(1, 86400);
  arguments.footer("Name the node that has just restarted. It is then safe to stop the next one.");
  return [options] { return wait(*options); };
}

const Subcommand kWait("wait", "Wait until a node has caught up and the cluster is at full strength",
                       define_wait);

}  // namespace
}  // namespace quorate::cli
