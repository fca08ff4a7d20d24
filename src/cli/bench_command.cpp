// quorate bench.
#include <fmt/core.h>

#include <fstream>

#include "cli/descriptors.h"
#include "cli/target.h"
#include "os/entropy.h"
#include "os/socket.h"
#include "tools/bench/report.h"

namespace quorate::cli {
namespace {

namespace bench = tools::bench;

// The bytes of keys and values that one driver and one trip add to the preload of Tollgate's traffic.
constexpr double kBytesPerPair = 365;

struct BenchArguments {
  bench::Options options;
  std::vector<std::string> addresses;
  client::AccessSettings access;
  std::string workload = "tollgate";
  std::string report;
  double gigabytes = 0;
  double duration = 10;
  double warmup = 0;
  double timeout = 3;
  unsigned probe_every = 0;
  bool json = false;
  bool no_read_back = false;
};

const bench::Options& complete(const Arguments& arguments, BenchArguments& given) {
  bench::Options& options = given.options;
  for (const std::string& address : given.addresses) options.seeds.push_back(client::parse_address(address));
  options.access = client::Access::load(given.access);
  options.probe_every = std::chrono::milliseconds(given.probe_every);
  if (given.probe_every != 0 && (arguments.given("--rate") || arguments.given("--workload")))
    throw std::invalid_argument("--probe-every takes the place of --rate and --workload");
  options.mix = bench::Mix::parse(given.probe_every != 0 ? "incr" : given.workload);
  if (!arguments.given("--seed")) options.seed = os::entropy<std::uint32_t>();
  if (arguments.given("--gigabytes"))
    options.keys = static_cast<std::uint64_t>(given.gigabytes * 1e9 / kBytesPerPair);
  options.threads = std::min<std::uint64_t>(options.threads, options.keys);
  options.duration = from_seconds(given.duration);
  options.warmup = from_seconds(given.warmup);
  options.timeout = from_seconds(given.timeout);
  options.verify = !given.no_read_back;

  if (options.slots.first > options.slots.last)
    throw std::invalid_argument("--first-slot is above --last-slot");
  if (options.members == 1) throw std::invalid_argument("--members must be at least 2");
  if (const std::size_t limit = os::raise_descriptor_limit(); options.connections + 100 > limit) {
    throw std::invalid_argument(
        fmt::format("this process may open {} files. Run several, each with fewer --connections", limit));
  }
  return options;
}

int run_bench(const Arguments& arguments, BenchArguments& given) {
  const bench::Options& options = complete(arguments, given);
  reserve_descriptors();
  // An earlier report stays until there is a new one.
  if (!given.report.empty() && !std::ofstream(given.report, std::ios::app))
    throw std::system_error(errno, std::generic_category(), "writing " + given.report);

  const bench::Result result = bench::run(options);
  const tools::Json report = bench::make_report(options, result);
  fmt::print("{}", given.json ? report.dump() + '\n' : bench::summarize(report));
  if (!given.report.empty() && !(std::ofstream(given.report) << report << std::endl))
    throw std::runtime_error("cannot write " + given.report);
  if (result.wrong() != 0) throw std::runtime_error(fmt::format("{} answers were wrong", result.wrong()));
  return 0;
}

Action define_bench(Arguments& arguments) {
  auto given = std::make_shared<BenchArguments>();
  bench::Options& options = given->options;
  arguments.required("addresses", given->addresses,
                     "HOST:PORT of one or more nodes of any Redis-compatible cluster");
  arguments.optional("--workload", given->workload, bench::Mix::names());
  arguments.optional("--rate", options.rate, "Operations a second, or 0 for flat out").within(0, 1e8);
  arguments
      .optional("--probe-every", given->probe_every,
                "In place of a workload, write to every shard each so many milliseconds")
      .within(0, 60000);
  arguments.optional("--duration", given->duration, "Seconds to measure, or 0 to preload only")
      .within(0, 1e6);
  arguments.optional("--warmup", given->warmup, "Seconds of load before that").within(0, 1e6);
  arguments.optional("--threads", options.threads, "Threads").within(1, 256);
  arguments
      .optional("--connections", options.connections,
                "In all, and at least one for each thread and shard; 0 chooses")
      .within(0, 1e6);
  arguments.optional("--pipeline", options.pipeline, "The most operations that a connection sends at once")
      .within(1, 10000);
  arguments.optional("--wait", options.wait, "Follow each write with WAIT for this many replicas")
      .within(0, 100);
  arguments.flag("--wait-for-disks", options.wait_for_disks,
                 "With --wait, send WAITAOF 1 N in place of WAIT N");
  arguments.optional("--timeout", given->timeout, "Seconds after which an operation fails")
      .within(0.01, 3600);
  arguments.optional("--keys", options.keys, "Drivers, and as many trips").within(1, 2e9);
  arguments
      .optional("--gigabytes", given->gigabytes, "Choose --keys to give Tollgate's keys and values this size")
      .within(0.001, 700);
  arguments.optional("--skew", options.skew, "Zipf's exponent, or 0 for uniform").within(0, 0.99);
  arguments.optional("--value-size", options.value_size, "Bytes in a position or a stream's event")
      .within(16, 16 << 20);
  arguments
      .optional("--largest-value-size", options.largest_value_size,
                "Spreads positions' sizes from --value-size to this")
      .within(0, 16 << 20);
  arguments
      .optional("--members", options.members, "The size of every hash, map cell and stream; 0 varies them")
      .within(0, 100000);
  arguments.optional("--seed", options.seed, "Decides which slots are hot; fresh unless given");
  arguments.optional("--first-slot", options.slots.first, "Use no key below this slot")
      .within(0, kSlotCount - 1);
  arguments.optional("--last-slot", options.slots.last, "Use no key above this slot")
      .within(0, kSlotCount - 1);
  arguments.flag("--confine", options.confine,
                 "Put all the keys in those slots, in place of skipping the others");
  arguments.flag("--varied-values", options.varied_values, "Write values that differ, and compress to half");
  arguments.optional("--start-at", options.start_at, "After the preload, wait for this Unix time");
  arguments.flag("--await-input", options.await_input,
                 "After the preload, wait for a line on standard input");
  arguments.flag("--lazy-map", options.lazy_map,
                 "Keep the map through silence, as stock clients do, until an error comes");
  arguments.flag("--no-read-back", given->no_read_back, "Skip the final check of every key that was written");
  arguments.flag("--clean", options.clean, "Delete this run's keys at the end");
  arguments.flag("--json", given->json, "Print the full report as JSON");
  arguments.optional("--report", given->report, "Write that JSON to this file");
  declare_access(arguments, given->access);
  arguments.footer(
      "Each run writes keys of its own, about 0.5 GB by default. Ctrl-C ends it early, with a report.\n"
      "The exit status is 1 if any answer was wrong.");
  return [arguments, given] { return run_bench(arguments, *given); };
}

const Subcommand kBench("bench", "Drive load at a cluster and check its answers", define_bench);

}  // namespace
}  // namespace quorate::cli
