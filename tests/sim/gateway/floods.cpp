#include "sim/gateway/floods.h"

#include <set>

#include "sim/gateway/application.h"
#include "sim/gateway/process.h"

namespace quorate::sim::gateways {
namespace {

constexpr unsigned kFlooders = 6;
constexpr Duration kTimePerRequest = 3ms;
// That of each flooder's batches at which they just keep one shard busy.
constexpr Duration kFullPeriod = kTimePerRequest * Application::kRequestsInFloodBatch * kFlooders;

class FloodTrial {
 public:
  explicit FloodTrial(Stage& stage)
      : stage_(stage),
        latency_(stage.any_scale(50us, 500us)),
        cluster_(stage, 2, latency_),
        gateway_(stage, cluster_, latency_,
                 {.seeds = cluster_.addresses(), .seed = stage.random(), .unix_millis = 1'800'000'000'000}) {
    // The last key may be another shard's.
    for (const bool spread = stage.random.chance(0.5); keys_.size() < 3;) {
      const std::string key = fmt::format("{{{}}}", stage.random());
      if (cluster_.slots_of(spread && keys_.size() == 2).contains(key_slot(key))) keys_.push_back(key);
    }
    Application& first = connect();
    first.stop();
    for (const std::string& key : keys_) first.send(Application::under_once(key));
    for (unsigned i = 0; i < kSettledKeys; ++i) first.send({"SET", fmt::format("settled{}", i), "1"});
    pass(1s);
    cluster_.for_each_node([](Node& node) { node.time_per_request = kTimePerRequest; });
  }

  void flood_amid_faults() {
    closed_loop_ = applications_.size();
    connect().start();
    flood(kFullPeriod / static_cast<int>(2 + stage_.random.below(3)));
    for (int step = 0; step < 4; ++step) {
      pass(stage_.random.between(300ms, 900ms));
      if (stage_.random.chance(0.5))
        stage_.random.chance(0.5) ? cluster_.lose_replies(10ms) : cluster_.strike(300ms, false);
    }
  }

  // Writes stay in doubt for longer than the gateway excuses a backlog.
  void node_sheds_writes_in_doubt() {
    flood(kFullPeriod / 2);
    pass(1s);
    cluster_.lose_replies(10ms);
    pass(5ms);
    cluster_.for_each_node([&](Node& node) {
      node.share_shed = 1;
      node.sheds_until = stage_.now() + 5s;
    });
    pass(4s);
    cluster_.for_each_node([](Node& node) { node.share_shed = 0; });
  }

  void flood_of_exempt_user() {
    may_shed_ = false;
    cluster_.for_each_node([](Node& node) { node.exempts_users = true; });
    flood(kFullPeriod / 3);
    pass(1500ms);
  }

  void outage_under_load() {
    may_shed_ = false;
    flood(kFullPeriod * 5 / 4);
    pass(stage_.random.between(500ms, 1s));
    cluster_.delay_requests(0, stage_.random.between(400ms, 2s));
    pass(3s);
  }

  // The gateway still takes these clients for a flood when their shard falls silent.
  void outage_just_after_flood() {
    flood(kFullPeriod / 2);
    pass(2s);
    cluster_.delay_requests(0, stage_.random.between(800ms, 2s));
    silent_from_ = stage_.now() + 200ms;
    pass(700ms);
  }

  void finish() {
    for (Application& application : applications_) application.stop();
    pass(15s);
    check(history, cluster_, stage_);
    pass(1us);                                                     // Throws what that has found.
    std::set<std::tuple<unsigned, Instant, std::string>> refused;  // By client, batch and key.
    for (const Operation& operation : history) {
      const std::string& text = operation.reply.text;
      const std::tuple batch(operation.client, operation.sent_at, operation.key);
      if (operation.answered_at == kNever) throw Violation{"a request was never answered"};
      if (operation.done() && !operation.key.empty() && refused.contains(batch))
        throw Violation{"a request overtook one that was shed", operation.value, true};
      if (!operation.reply.is_error() || operation.keyless) continue;
      if (operation.in_doubt()) throw Violation{"a write that may have run was given up", text, true};
      const bool met_silence =
          operation.sent_at >= silent_from_ && cluster_.slots_of(0).contains(key_slot(operation.key));
      if (!may_shed_ || met_silence || !text.starts_with("TRYAGAIN") || !text.ends_with("is overloaded") ||
          operation.kind == Operation::Kind::kNothing || operation.client == closed_loop_)
        throw Violation{"a request that must not be shed got an error",
                        fmt::format("client {}, kind {}, at {} ms: {}", operation.client,
                                    static_cast<int>(operation.kind),
                                    to_millis(operation.answered_at.time_since_epoch()), text),
                        true};
      refused.insert(batch);
    }
  }

  History history;

 private:
  void pass(Duration time) { stage_.run_to(stage_.now() + time); }
  Application& connect() {
    return applications_.emplace_back(stage_, history, applications_.size(), gateway_.accept(), keys_);
  }
  void flood(Duration period) {
    const bool with_repeats = stage_.random.chance(0.5);
    for (unsigned i = 0; i < kFlooders; ++i) connect().flood(period, with_repeats);
  }

  Stage& stage_;
  const Duration latency_;
  Cluster cluster_;
  GatewayProcess gateway_;
  std::vector<std::string> keys_;
  std::deque<Application> applications_;
  std::optional<unsigned> closed_loop_;
  bool may_shed_ = true;
  Instant silent_from_ = kNever;  // The first shard has by then answered all that it had read.
};

}  // namespace

Result run_flood(std::uint64_t seed, Detail detail) {
  Stage stage(seed, detail);
  FloodTrial trial(stage);
  Result result;
  try {
    const std::vector plots{&FloodTrial::flood_amid_faults,      &FloodTrial::flood_amid_faults,
                            &FloodTrial::flood_amid_faults,      &FloodTrial::outage_under_load,
                            &FloodTrial::flood_of_exempt_user,   &FloodTrial::node_sheds_writes_in_doubt,
                            &FloodTrial::outage_just_after_flood};
    (trial.*stage.pick(plots))();
    trial.finish();
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  return {result.violation, stage.fingerprint(), trial.history.size()};
}

}  // namespace quorate::sim::gateways
