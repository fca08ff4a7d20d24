#include "drill/run.h"

#include <algorithm>

#include "drill/stall_meter.h"
#include "os/clock.h"
#include "os/interrupt.h"

namespace quorate::drill {
namespace fs = std::filesystem;
namespace {

using check::Outcome;
using check::seconds;

constexpr Duration kClockGrain = 20ms;  // A node reads its clock in milliseconds, once for a batch.
constexpr Duration kStallWorthNoting = 1s;
constexpr std::size_t kViolationsShown = 5;

fs::path make_folder(const Evidence& evidence) {
  if (evidence.dir.empty()) {
    std::string name = fs::temp_directory_path() / "quorate-drill-XXXXXX";
    os::checked(::mkdtemp(name.data()) ? 0 : -1, "making " + name);
    return name;
  }
  fs::create_directories(evidence.dir);
  if (!fs::is_empty(evidence.dir)) throw std::runtime_error(evidence.dir.string() + " is not empty");
  return fs::absolute(evidence.dir);
}

check::Operations in_order(const check::History& history) {
  check::Operations operations;
  for (const auto* part : {&history.operations, &history.ledger}) {
    for (const check::Operation& operation : *part) operations.push_back(&operation);
  }
  std::ranges::sort(operations, {}, &check::Operation::sent);
  return operations;
}

void summarize(const check::Operations& operations, const ClientContext& clients, Inspector& inspector,
               Timeline& timeline) {
  const auto count = [&](Outcome outcome) {
    return std::ranges::count(operations, outcome, &check::Operation::outcome);
  };
  timeline.print(fmt::format(
      "\nChecked {} answered requests ({} with a fence), {} refused writes and {} writes of unknown outcome.",
      count(Outcome::kDone),
      std::ranges::count_if(operations, [](const auto* each) { return each->fence.has_value(); }),
      count(Outcome::kRefused), count(Outcome::kUnknown)));
  if (clients.charges > 0) {
    timeline.print(
        fmt::format("Counted {} charges made with ONCE; {} were sent again after an unknown outcome.",
                    clients.charges.load(), clients.resent_charges.load()));
  }
  timeline.print(
      fmt::format("Counted the voters of {} decisions: {} FAILs, {} take-overs and {} renewals among them.",
                  inspector.decisions(), inspector.count("fail"), inspector.count("take-over"),
                  inspector.count("renewal")));
}

// Checks the history, and writes it down if someone will want to read it.
check::Violations judge(const check::History& history, Duration clock_error, const ClientContext& clients,
                        Inspector& inspector, Timeline& timeline, const fs::path& dir, bool keep) {
  check::Violations violations = check::check_ledgers(history);
  for (const check::Violations& more :
       {check::check_fences(history), check::check_pipelines(history),
        check::check_linearizable(history, {kClockGrain + clock_error}), timeline.violations()}) {
    violations.insert(violations.end(), more.begin(), more.end());
  }
  const check::Operations operations = in_order(history);
  summarize(operations, clients, inspector, timeline);
  if (keep || !violations.empty()) {
    std::ofstream file(dir / "history.txt");
    for (const check::Operation* operation : operations) file << describe(*operation, history.origin) << '\n';
  }
  return violations;
}

bool announce(const check::Violations& violations, Timeline& timeline, const fs::path& dir, bool keep) {
  std::map<std::string, std::size_t> broken;
  for (const check::Violation& violation : violations) {
    if (++broken[violation.promise] > kViolationsShown) continue;
    timeline.print(fmt::format("\nBROKEN ({}): {}", violation.promise, violation.summary));
    for (const std::string& line : violation.evidence) timeline.print(fmt::format("  {:.300}", line));
  }
  std::string verdict = violations.empty() ? "PASS: every promise held." : "\nFAIL:";
  for (const auto& [promise, count] : broken) verdict += fmt::format(" {} ({}).", promise, count);
  if (keep || !violations.empty()) verdict += fmt::format(" The evidence is in {}.", dir.string());
  timeline.print(verdict);
  if (!keep && violations.empty()) fs::remove_all(dir);
  return violations.empty();
}

}  // namespace

bool run_scenario(const Scenario& scenario, DrillOptions options, const Evidence& evidence) {
  const fs::path dir = options.fleet.plan.dir = make_folder(evidence);
  Timeline timeline(dir / "timeline.txt");
  timeline.print(fmt::format("Drill {} with seed {}: {}", scenario.name, options.seed, scenario.summary));
  os::catch_interrupts();
  check::Violations violations;
  try {
    StallMeter meter(dir);
    Drill drill(options, timeline);
    try {
      drill.heal();
      drill.hold(500ms);
      scenario.play(drill);
      drill.hold(300ms);
    } catch (const Stopped&) {
      if (os::interrupt_seen.exchange(false))
        timeline.add({"interrupted", "the scenario did not run to its end"});
    } catch (const std::exception& error) {
      timeline.add({"interrupted", fmt::format("the scenario could not go on: {}", error.what())});
    }
    const check::History history = drill.finish();
    if (const check::Outage stall = meter.longest(); stall.length() > kStallWorthNoting) {
      timeline.note_at(stall.from, fmt::format("this machine's own disk or processor stalled for {:.1f} s",
                                               seconds(stall.length())));
    }
    violations = judge(history, drill.fleet.largest_clock_step(), drill.clients(), drill.inspector, timeline,
                       dir, evidence.keep);
  } catch (const std::runtime_error& error) {
    violations.push_back({"set-up", error.what()});
  }
  return announce(violations, timeline, dir, evidence.keep);
}

bool observe(const ObserveOptions& target, const DrillOptions& options, const Evidence& evidence) {
  client::Client client(target.node, target.access, 10s);
  const client::SlotMap map = client::SlotMap::fetch(client);
  if (!map.complete()) throw std::runtime_error("the cluster does not serve every slot");
  const fs::path dir = make_folder(evidence);
  Timeline timeline(dir / "timeline.txt");
  os::catch_interrupts();
  Load load(map, {}, target.access, options.load, options.seed, timeline);
  const Instant start = os::now();
  while (os::now() < start + options.duration && !os::interrupted()) std::this_thread::sleep_for(20ms);
  const Instant end = os::now();
  const check::History history = load.finish({});

  Inspector inspector(load.context().nodes, target.access, timeline, dir);
  inspector.collect_events(first_nodes(load.context().nodes.size()));
  const auto outage = [&](const Lane& lane) { return lane.longest_outage(start, end); };
  const Lane& worst =
      *std::ranges::max_element(load.lanes(), {}, [&](const Lane& lane) { return outage(lane).length(); });
  const std::string finding = fmt::format("the longest write outage was {:.3f} s, on slot {}",
                                          seconds(outage(worst).length()), worst.slot());
  timeline.note_at(outage(worst).from, finding);
  if (outage(worst).length() > target.outage_limit) timeline.add({"promotion", finding});
  return announce(judge(history, target.clock_error, load.context(), inspector, timeline, dir, evidence.keep),
                  timeline, dir, evidence.keep);
}

}  // namespace quorate::drill
