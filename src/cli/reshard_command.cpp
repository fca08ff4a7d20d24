// quorate reshard.
#include <fmt/core.h>

#include <numeric>
#include <ranges>
#include <set>
#include <thread>

#include "cli/target.h"
#include "os/clock.h"
#include "tools/admin/reshard_sizes.h"
#include "tools/admin/table.h"

namespace quorate::cli {
namespace {

using tools::Json;
using tools::shown;

constexpr std::size_t kMovesShown = 20;
constexpr Duration kLoadWindow = 5s;
constexpr Duration kTimeToSpread = 10s;
constexpr Duration kTimeToRenew = 60s;
constexpr Duration kTimeToLoadLibrary = 10s;  // At every primary.

struct ReshardArguments {
  Target target;
  unsigned shards = 0;
  std::string by = "count";
  bool yes = false;
  bool plan_only = false;
};

tools::Weights weigh_load(const ReshardArguments& options, const client::Access& access) {
  client::Client client = options.target.connect();
  fmt::print("Measuring each slot's load\n");
  return tools::weigh_load(client::SlotMap::fetch(client), access, kLoadWindow);
}

tools::Weights spread(tools::Weights weights) {
  // Unused slots get a weight too, so that they are spread, but together a hundredth of the whole at most.
  const std::uint64_t total = std::reduce(weights.begin(), weights.end());
  const std::uint64_t scale = 100 * kSlotCount / (total + 1) + 1;
  for (std::uint64_t& weight : weights) weight = weight * scale + 1;
  return weights;
}

void show_plan(const Json& plan, std::size_t shards_now, const tools::ReshardSizes& sizes) {
  fmt::print("From {} shards to {}: {} slots move.\n", shards_now, shown(plan.at("shards")),
             shown(plan.at("slots_moved")));
  if (!plan.at("form").empty()) fmt::print("Spares form the shards {}.\n", plan.at("form").dump());
  if (!plan.at("retire").empty())
    fmt::print("The shards {} are emptied, and their nodes become spares.\n", plan.at("retire").dump());
  const Json& moves = plan.at("moves");
  std::vector<tools::Row> rows{{"", "FROM", "TO", "SLOTS", "DATA"}};
  for (std::size_t index = 0; index < std::min(moves.size(), kMovesShown); ++index) {
    const Json& move = moves[index];
    rows.push_back({"", shown(move.at("from")), shown(move.at("to")), tools::shown_slots(move.at("slots")),
                    tools::shown_bytes(sizes.bytes_of(move))});
  }
  fmt::print("{}", tools::table(rows));
  if (moves.size() > kMovesShown) fmt::print("  and {} more moves\n", moves.size() - kMovesShown);
}

// Lists the shards that will be fullest, and throws if one would be too full.
void check_sizes(const Json& plan, const tools::ReshardSizes& sizes) {
  const auto by_shard = sizes.outcomes(plan);
  std::vector<std::pair<unsigned, tools::ReshardSizes::Outcome>> outcomes(by_shard.begin(), by_shard.end());
  std::ranges::stable_sort(outcomes, {}, [](const auto& each) {
    return std::pair(each.second.fits(), ~(each.second.now + each.second.gained - each.second.lost));
  });
  std::vector<tools::Row> rows{{"", "SHARD", "DATA NOW", "AFTER", "MAXMEMORY"}};
  for (const auto& [shard, outcome] : outcomes | std::views::take(kMovesShown)) {
    rows.push_back({"", std::to_string(shard), tools::shown_bytes(outcome.now),
                    tools::shown_bytes(outcome.now + outcome.gained - outcome.lost),
                    tools::shown_limit(outcome.maxmemory), outcome.fits() ? "" : "<- does not fit"});
  }
  fmt::print("{}", tools::table(rows));
  if (outcomes.size() > kMovesShown) fmt::print("  and {} smaller shards\n", outcomes.size() - kMovesShown);
  if (outcomes.empty() || outcomes.front().second.fits()) return;
  if (const auto& [shard, outcome] = outcomes.front(); outcome.fits_memory()) {
    throw std::runtime_error(fmt::format(
        "the data does not fit: shard {} would pass {}% of the {} that one of its nodes has on disk, and so "
        "have no room for its snapshots. Nothing was changed. Make room, or choose more shards",
        shard, tools::kPlannedPercentOfDisk, tools::shown_bytes(outcome.disk)));
  }
  throw std::runtime_error(fmt::format(
      "the data does not fit: shard {} would pass {}% of its maxmemory. Nothing was changed. Raise "
      "maxmemory, choose more shards, or try --by data",
      outcomes.front().first, tools::kPlannedPercent));
}

// The nodes that were freed may be stopped next, so they must have given up their seats.
void await_roll(tools::Session& session) {
  const Instant deadline = os::now() + kTimeToRenew;
  for (Instant next_line = os::now() + 1s;; std::this_thread::sleep_for(100ms)) {
    const Json& status = session.refresh(kTimeToRenew);
    if (status.at("roll").at("settled") == true) return;
    if (os::now() > deadline)
      throw std::runtime_error(
          "no slot is left to move, but the roll of voters has not been renewed. See quorate status before "
          "you stop any node");
    if (os::now() < next_line) continue;
    fmt::print("Every slot has moved. Waiting for the roll of voters to be renewed\n");
    next_line = os::now() + 5s;
  }
}

// Another node may not have heard of the reshard yet, so its silence alone does not mean the end.
void follow(tools::Session& session, const Json& shards) {
  Json last_shown;
  std::set<std::string> told;
  Instant libraries_agreed_at = os::now();
  for (Instant next_line = os::now(), seen_running = next_line;; std::this_thread::sleep_for(100ms)) {
    const Json& status = session.refresh(kTimeToRenew);
    const Json& reshard = status.at("reshard");
    if (reshard.is_null() && status.at("shards").size() == shards) break;
    if (reshard.is_null() && os::now() < seen_running + kTimeToSpread) continue;
    if (reshard.is_null())
      throw std::runtime_error(
          fmt::format("the reshard has ended with {} shards, and not {}. Run the command again",
                      status.at("shards").size(), shown(shards)));
    seen_running = os::now();
    if (reshard.at("shards") != shards) throw std::runtime_error("another reshard has replaced this one");
    std::string declined;
    for (const Json& problem : status.at("problems")) {
      const std::string text = shown(problem.at("text"));
      if (problem.at("kind") == "functions") declined = text;
      if ((problem.at("kind") == "stalled" || text == declined) && told.insert(text).second)
        fmt::print("{}\n", text);
    }
    if (declined.empty()) libraries_agreed_at = os::now();
    if (os::now() > libraries_agreed_at + kTimeToLoadLibrary)
      throw std::runtime_error(declined + ". Run this command again to follow it");
    if (os::now() < next_line || reshard == last_shown) continue;
    fmt::print("{} slots left to move\n", shown(reshard.at("slots_left")));
    last_shown = reshard;
    next_line = os::now() + 1s;
  }
  await_roll(session);
  fmt::print("Done: {} shards serve every slot.\n", shown(shards));
}

int reshard(const ReshardArguments& options) {
  tools::Session session = options.target.open();
  const Json status = session.refresh(kTimeToSpread);
  const std::size_t shards_now = status.value("shards", Json::array()).size();
  const Json running = status.value("reshard", Json());
  if (!running.is_null() && (options.shards == 0 || running.at("shards") == options.shards)) {
    fmt::print("A reshard to {} shards is already running.\n", shown(running.at("shards")));
    if (!options.plan_only) follow(session, running.at("shards"));
    return 0;
  }

  Json request{{"shards", options.shards != 0 ? options.shards : shards_now}};
  const tools::ReshardSizes sizes(session);
  if (options.by != "count")
    request["weights"] =
        spread(options.by == "data" ? sizes.weights() : weigh_load(options, session.access()));
  const Json plan = session.ask("RESHARD", request);
  if (!running.is_null()) {
    fmt::print("This replaces the reshard to {} shards that is running.\n", shown(running.at("shards")));
  } else if (plan.at("moves").empty() && plan.at("shards") == shards_now) {
    if (!options.plan_only) await_roll(session);
    fmt::print("The {} shards are already even.\n", shards_now);
    return 0;
  }
  show_plan(plan, shards_now, sizes);
  check_sizes(plan, sizes);
  if (options.plan_only) return 0;
  confirm("The servers carry this out under load, even if this command is stopped.", options.yes);
  request["confirm"] = true;
  request["force"] = true;  // The sizes above are better than the server's.
  session.ask("RESHARD", request);
  follow(session, plan.at("shards"));
  return 0;
}

Action define_reshard(Arguments& arguments) {
  auto options = std::make_shared<ReshardArguments>();
  options->target.declare(arguments);
  arguments.optional("--shards", options->shards, "The number of shards to end with; 0 keeps it")
      .within(0, 9999);
  arguments.optional("--by", options->by, "What to even out: the count of slots, their data or their load")
      .one_of({"count", "data", "load"});
  arguments.flag("--yes", options->yes, "Start without being asked");
  arguments.flag("--plan", options->plan_only, "Only show the plan");
  arguments.footer("New shards are formed from spares: start nodes with --join first.");
  return [options] { return reshard(*options); };
}

const Subcommand kReshard("reshard", "Grow, shrink or even out the shards, online", define_reshard);

}  // namespace
}  // namespace quorate::cli
