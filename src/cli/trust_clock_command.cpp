// quorate trust-clock.
#include <fmt/chrono.h>

#include "cli/target.h"
#include "tools/admin/every_node.h"
#include "tools/admin/table.h"

namespace quorate::cli {
namespace {

struct TrustClockArguments {
  Target target;
  bool yes = false;
};

std::string utc_text(const tools::Json& unix_us) {
  return fmt::format("{:%F %T} UTC",
                     fmt::gmtime(static_cast<std::time_t>(unix_us.get<std::int64_t>() / 1'000'000)));
}

int trust_clock(const TrustClockArguments& options) {
  const tools::Json report = options.target.open().ask("TRUSTCLOCK");
  fmt::print("The clock of host {} says {}.\n", tools::shown(report.at("host")),
             utc_text(report.at("clock_us")));
  if (!report.at("cluster_us").is_null()) {
    fmt::print("The cluster's time is {}.\n", utc_text(report.at("cluster_us")));
  } else if (!report.at("passed_us").is_null()) {
    fmt::print("The cluster's time had reached {} before the restart.\n", utc_text(report.at("passed_us")));
  }
  confirm("Keys will expire by that host's clock, so set it right first.", options.yes);

  tools::EveryNode nodes(options.target.open());
  const tools::Json order{{"host", report.at("host")}, {"confirm", true}};
  nodes.ask({"QUORATE", "TRUSTCLOCK", order.dump()});
  for (const tools::EveryNode::Node& node : nodes.nodes()) {
    if (!node.obeyed() && !node.failed)
      throw std::runtime_error("not every node has taken it:" + nodes.troubles());
  }
  fmt::print("The cluster's time is now that host's.\n");
  return 0;
}

Action define_trust_clock(Arguments& arguments) {
  auto options = std::make_shared<TrustClockArguments>();
  options->target.declare(arguments);
  arguments.flag("--yes", options->yes, "Go ahead without being asked");
  arguments.footer(
      "After its last host reboots, a cluster refuses commands that read or set a deadline, until another "
      "host "
      "starts or you run this.");
  return [options] { return trust_clock(*options); };
}

const Subcommand kTrustClock("trust-clock", "Take the time from the clock of a cluster's last host",
                             define_trust_clock);

}  // namespace
}  // namespace quorate::cli
