// quorate status and quorate events.
#include <fmt/core.h>

#include <thread>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/admin/events.h"
#include "tools/admin/status_text.h"
#include "tools/standby/region.h"

namespace quorate::cli {
namespace {

struct StatusArguments {
  Target target;
  bool json = false;
  bool all = false;
  bool strict = false;
  bool follow = false;
  double last_seconds = 0;
};

int exit_status(const tools::Json& status, bool strict) {
  constexpr int kTrouble = 3;
  const bool flawless = status.at("state") == "ok" && status.at("problems").empty();
  return tools::is_critical(status) || (strict && !flawless) ? kTrouble : 0;
}

// Gossip does not carry the lag, so the primaries are asked. Null if there is no pair, or they do not answer.
tools::Json pair_status(const Target& target) {
  try {
    if (target.connect(1s).call({"QUORATE", "STANDBY", "CONTACT"}).integer != 1) return nullptr;
    const standby::Survey survey =
        standby::Region({client::parse_address(target.address)}, target.load_access()).survey(0s);
    if (survey.all(&standby::Pairing::peer_retired)) return nullptr;
    return {{"role", survey.all(&standby::Pairing::is_source)    ? "source"
                     : survey.all(&standby::Pairing::is_standby) ? "standby"
                                                                 : "stopped"},
            {"lag_ms", survey.lag_ms ? tools::Json(*survey.lag_ms) : tools::Json()}};
  } catch (const client::Error&) {
    return nullptr;
  }
}

std::string pair_text(const tools::Json& pair) {
  if (pair.is_null()) return "";
  const tools::Json& lag = pair.at("lag_ms");
  return fmt::format("\nThis cluster's role is {}. {}\n", pair.at("role").get<std::string>(),
                     lag.is_null() ? "The standby's lag is unknown."
                                   : fmt::format("The standby is {} ms behind.", lag.dump()));
}

Action define_status(Arguments& arguments) {
  auto options = std::make_shared<StatusArguments>();
  options->target.declare(arguments);
  arguments.flag("--json", options->json, "Print the node's answer as JSON");
  arguments.flag("--all", options->all, "List every shard, node and problem");
  arguments.flag("--strict", options->strict, "Exit with 3 on any problem, and outside a cluster");
  arguments.footer(
      "It exits with 3 if clients are being refused, or if too few voters are left for a failover.");
  return [options] {
    tools::Json status = options->target.open().status();
    const tools::Json pair = pair_status(options->target);
    if (!pair.is_null()) status["standby"] = pair;
    fmt::print("{}", options->json ? status.dump(2) + '\n'
                                   : tools::status_text(status, options->all) + pair_text(pair));
    return exit_status(status, options->strict);
  };
}

int show_events(const StatusArguments& options) {
  tools::Session session = options.target.open();
  const auto span = static_cast<std::int64_t>(options.last_seconds * 1e6);
  tools::EventReader reader(session, span == 0 ? 0 : os::unix_micros() - span, options.all);
  for (;; std::this_thread::sleep_for(1s)) {
    for (const tools::Json& event : reader.read())
      fmt::print("{}\n", options.json ? event.dump() : tools::event_line(event));
    if (!options.follow) break;
  }
  if (reader.silent() != 0)
    fmt::print(stderr, "{} nodes did not answer, so their events are missing.\n", reader.silent());
  return 0;
}

Action define_events(Arguments& arguments) {
  auto options = std::make_shared<StatusArguments>();
  options->target.declare(arguments);
  arguments
      .optional("--last", options->last_seconds,
                "Only the last so many seconds; 0 for all that nodes remember")
      .within(0, 1e8);
  arguments.flag("--follow", options->follow, "Keep printing new events");
  arguments.flag("--all", options->all, "Also show when each node heard of a change");
  arguments.flag("--json", options->json, "Print one JSON object a line");
  arguments.footer("Times are UTC, by each node's own clock.");
  return [options] { return show_events(*options); };
}

const Subcommand kStatus("status", "Show shards, racks and what is wrong", define_status);
const Subcommand kEvents("events", "Show failures, elections, healing and who changed what as one timeline",
                         define_events);

}  // namespace
}  // namespace quorate::cli
