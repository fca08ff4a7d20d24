#include "tools/bench/report.h"

#include <fmt/core.h>

namespace quorate::tools::bench {
namespace {

constexpr std::size_t kShardsShown = 10;

Json describe(const Histogram& latencies) {
  Json buckets = Json::array();
  latencies.for_each([&](Duration bound, std::uint64_t count) { buckets.push_back({bound.count(), count}); });
  return {{"count", latencies.count()},
          {"p50_ms", millis(latencies.percentile(50))},
          {"p90_ms", millis(latencies.percentile(90))},
          {"p99_ms", millis(latencies.percentile(99))},
          {"p999_ms", millis(latencies.percentile(99.9))},
          {"max_ms", millis(latencies.max())},
          {"histogram_us", buckets}};
}

Json describe_shards(const Result& result) {
  Json shards = Json::array();
  for (std::size_t index = 0; index < result.tally.shards.size(); ++index) {
    const ShardTally& shard = result.tally.shards[index];
    Json outages = Json::array();
    for (const Outage& outage : shard.outages) {
      outages.push_back(
          {{"at_s", millis(outage.start - result.start) / 1000}, {"ms", millis(outage.length)}});
    }
    Json failing = Json::array();
    for (const std::size_t interval : shard.failing)
      failing.push_back(millis(kInterval * (interval + 1)) / 1000);
    shards.push_back({{"slots", result.shards.slots[index].text()},
                      {"first_primary", result.shards.primaries[index].text()},
                      {"operations", shard.operations},
                      {"errors", shard.errors},
                      {"errors_at_s", failing},
                      {"longest_write_outage_ms", millis(shard.longest.length)},
                      {"outages", outages}});
  }
  return shards;
}

Json describe_series(const Result& result) {
  Json series{{"interval_ms", to_millis(kInterval)}};
  for (const Timeline::Row& row : result.series) {
    series["operations"].push_back(row.operations);
    series["errors"].push_back(row.errors);
    series["read_p99_ms"].push_back(millis(row.read_p99));
    series["write_p50_ms"].push_back(millis(row.write_p50));
    series["write_p99_ms"].push_back(millis(row.write_p99));
    series["max_ms"].push_back(millis(row.max));
  }
  return series;
}

std::string list_causes(const Json& causes) {
  std::string text;
  for (const auto& [cause, count] : causes.items()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : "; ", count.dump(), cause);
  }
  return text.empty() ? "none" : text;
}

std::string summarize_shards(const Json& report) {
  std::vector<Json> shards = report["shards"];
  std::ranges::stable_sort(shards, std::greater(),
                           [](const Json& shard) { return shard["longest_write_outage_ms"].get<double>(); });
  std::string text = "Longest write outage of each shard\n";
  for (std::size_t shown = 0; shown < shards.size(); ++shown) {
    const Json& shard = shards[shown];
    const double outage = shard["longest_write_outage_ms"];
    if (shown >= kShardsShown && outage < 100) {
      return text + fmt::format("  {:9.1f} ms or less in the other {}\n", outage, shards.size() - shown);
    }
    text += fmt::format("  {:9.1f} ms  slots {:<12} first on {}, {} errors\n", outage,
                        shard["slots"].get<std::string>(), shard["first_primary"].get<std::string>(),
                        shard["errors"].dump());
  }
  return text;
}

}  // namespace

Json make_report(const Options& options, const Result& result) {
  const Tally& tally = result.tally;
  const std::uint64_t operations = result.total.reads.count() + result.total.writes.count();
  const double seconds = millis(result.elapsed) / 1000;
  Duration worst{};
  Duration worst_with_overtaken{};
  for (const ShardTally& shard : tally.shards) {
    worst = std::max(worst, shard.longest.length);
    worst_with_overtaken = std::max(worst_with_overtaken, shard.longest_with_overtaken);
  }
  return {{"seed", options.seed},
          {"keys", options.keys},
          {"threads", options.threads},
          {"connections", result.connections},
          {"pipeline", options.pipeline},
          {"sent", tally.sent},
          {"sent_alone", tally.sent_alone},
          {"rate", options.rate},
          {"start_unix_s", result.start_unix},
          {"seconds", seconds},
          {"operations", operations},
          {"ops_per_second", std::round(static_cast<double>(operations) / seconds)},
          {"all", describe(Histogram(result.total.reads) += result.total.writes)},
          {"reads", describe(result.total.reads)},
          {"writes", describe(result.total.writes)},
          {"errors", result.total.errors},
          {"errors_by_cause", tally.errors},
          {"retries_by_cause", tally.retries},
          {"longest_write_outage_ms", millis(worst)},
          {"longest_write_outage_with_overtaken_ms", millis(worst_with_overtaken)},
          {"checks",
           {{"lost_writes", tally.count(Verdict::kLost)},
            {"stale_reads", tally.count(Verdict::kStale)},
            {"impossible_answers", tally.count(Verdict::kImpossible)},
            {"keys_read_back", tally.read_back},
            {"keys_unreachable", tally.unreachable},
            {"examples", tally.examples}}},
          {"shards", describe_shards(result)},
          {"series", describe_series(result)}};
}

std::string summarize(const Json& report) {
  std::string text = fmt::format("Throughput  {:.0f} ops/s ({} operations in {:.1f} s)\n",
                                 report["ops_per_second"].get<double>(), report["operations"].dump(),
                                 report["seconds"].get<double>());
  text += "Latency, ms       p50       p90       p99     p99.9       max\n";
  for (const char* kind : {"reads", "writes"}) {
    if (report[kind]["count"] == 0) continue;
    text += fmt::format("  {:<9}", kind);
    for (const char* field : {"p50_ms", "p90_ms", "p99_ms", "p999_ms", "max_ms"}) {
      text += fmt::format("{:10.3f}", report[kind][field].get<double>());
    }
    text += '\n';
  }
  text += fmt::format("Errors      {}\nRetries     {}\n", list_causes(report["errors_by_cause"]),
                      list_causes(report["retries_by_cause"]));
  text += summarize_shards(report);

  const Json& checks = report["checks"];
  text += fmt::format(
      "Checks      {} lost writes, {} stale reads, {} impossible answers; {} keys read back, {} "
      "unreachable\n",
      checks["lost_writes"].dump(), checks["stale_reads"].dump(), checks["impossible_answers"].dump(),
      checks["keys_read_back"].dump(), checks["keys_unreachable"].dump());
  for (const Json& example : checks["examples"]) text += "  " + example.get<std::string>() + '\n';
  return text;
}

}  // namespace quorate::tools::bench
