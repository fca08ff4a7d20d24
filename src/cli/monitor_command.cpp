// quorate monitor.
#include <memory>

#include "cli/target.h"
#include "tools/admin/monitor.h"

namespace quorate::cli {
namespace {

struct MonitorArguments {
  Target target;
  std::string pattern;
};

Action define_monitor(Arguments& arguments) {
  auto options = std::make_shared<MonitorArguments>();
  options->target.declare(arguments);
  arguments.optional("--match", options->pattern, "Only commands on keys or channels that match this glob");
  arguments.footer(
      "It runs until it is interrupted. Each line slows its node, so use --match on a busy cluster.");
  return [options, arguments]() -> int {
    tools::Session session = options->target.open();
    tools::monitor_cluster(session,
                           arguments.given("--match") ? std::optional(options->pattern) : std::nullopt);
  };
}

const Subcommand kMonitor("monitor", "Show the commands that the cluster's nodes run", define_monitor);

}  // namespace
}  // namespace quorate::cli
