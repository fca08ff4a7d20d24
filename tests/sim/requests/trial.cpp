#include "sim/requests/trial.h"

#include "sim/gateway/process.h"
#include "sim/requests/fleet.h"

namespace quorate::sim::requests {
namespace {

using gateways::Application;
using gateways::Operation;
using Words = std::vector<std::string>;

constexpr Duration kFaultTime = 8s;

class Trial {
 public:
  explicit Trial(Fleet& fleet) : fleet_(fleet), stage_(fleet.stage) {
    for (std::uint64_t count = 2 + stage_.random.below(4); keys_.size() < count;)
      keys_.push_back(fmt::format("{{{}}}", stage_.random()));
    for (int i = 0; i < 2; ++i) {
      gateway::Options options{
          .seeds = fleet.addresses(), .seed = stage_.random(), .unix_millis = 1'800'000'000'000};
      options.hold_time = stage_.any_scale(50ms, 3s);
      options.doubt_time = stage_.any_scale(20ms, 5s);
      gateways_.emplace_back(stage_, fleet, fleet.world.plan.latency, options, Node::table());
    }
  }
  ~Trial() { fleet_.unplug(); }

  void run() {
    write_settled_keys();
    for (int i = 0; i < 4; ++i) add(gateways_[i % 2].accept()).start();
    const Duration gap = stage_.any_scale(200ms, 3s);
    Instant next_fault = stage_.now();
    for (const Instant end = stage_.now() + kFaultTime; stage_.now() < end;) {
      if (stage_.now() >= next_fault) {
        fleet_.strike();
        next_fault = stage_.now() + stage_.random.between(1us, 2 * gap);
      }
      (this->*stage_.pick(std::array{&Trial::charge, &Trial::charge, &Trial::send_pipeline,
                                     &Trial::leave_a_queue}))();
      fleet_.world.run_for(stage_.any_scale(100us, 100ms));
    }
    for (Application& application : applications_) application.stop();
    fleet_.heal();
    if (!fleet_.world.run_until([&] { return std::ranges::none_of(applications_, &Application::waiting); },
                                30s))
      throw Violation{"a request was never answered"};
    check(history, fleet_, stage_);
    check_charges();
    check_pipelines();
    for (const std::string& queue : deserted_queues_) {
      if (fleet_.read({"EXISTS", queue + "taken"}).integer != 0)
        stage_.violate("a job went to a consumer that had closed", queue);
    }
    fleet_.world.run_for(1us);  // Throws what the checks have found.
  }

  gateways::History history;

 private:
  struct Charge {
    std::string key;
    std::vector<const Operation*> attempts;
    std::vector<const Operation*> queueings;  // Beside them: the ONCE itself.
  };

  Application& add(gateways::Wire& wire) {
    return applications_.emplace_back(stage_, history, applications_.size(), wire, keys_);
  }

  NodeNumber node_for(const std::string& key) {
    const Nodes claimants = fleet_.claimants_of(key_slot(key));
    return stage_.pick(claimants.empty() || stage_.random.chance(0.2) ? fleet_.world.all() : claimants);
  }

  // It sends all in one piece, and closes some time after it has its replies.
  Application& visit(gateways::Wire& wire) {
    Application& client = add(wire);
    client.stop();
    client.send_in_one_piece();
    hang_up_when_answered(client);
    return client;
  }
  Application& visit_for(const std::string& key) {
    return visit(stage_.random.chance(0.3) ? gateways_[stage_.random.below(2)].accept()
                                           : fleet_.connect(node_for(key)));
  }
  void hang_up_when_answered(Application& client) {
    stage_.after(200ms,
                 [this, &client] { client.waiting() ? hang_up_when_answered(client) : client.hang_up(); });
  }

  void write_settled_keys() {
    Application& client = visit(gateways_.front().accept());
    for (unsigned i = 0; i < gateways::kSettledKeys; ++i)
      client.send({"SET", fmt::format("settled{}", i), "1"});
    fleet_.world.run_until([&] { return !client.waiting(); }, 10s);
    if (!std::ranges::all_of(history, &Operation::done)) throw Violation{"a calm cluster refused a write"};
  }

  // A new charge or a recent one, in any of the forms that can be refused.
  void charge() {
    if (charges_.empty() || stage_.random.chance(0.4))
      charges_.push_back({fmt::format("{}charge{}", stage_.pick(keys_), charges_.size())});
    Charge& charge =
        charges_[charges_.size() - 1 - stage_.random.below(std::min<std::size_t>(charges_.size(), 4))];
    const Words once = Application::under_once(charge.key), write{"SET", charge.key + "other", "1"};
    const std::vector<std::vector<Words>> forms{{once},
                                                {once},
                                                {write, once},
                                                {{"MULTI"}, once, {"EXEC"}},
                                                {{"MULTI"}, once, write, {"EXEC"}},
                                                {{"MULTI"}, once, {"SET", "no value"}, {"EXEC"}},
                                                {{"WATCH", write[1]}, write, {"MULTI"}, once, {"EXEC"}}};
    Application& client = visit_for(charge.key);
    for (const Words& command : stage_.pick(forms)) {
      const Operation& operation = client.send(command);
      if (command == once) charge.queueings.push_back(&operation);
    }
    charge.attempts.push_back(&history.back());
  }

  void check_charges() {
    for (const Charge& charge : charges_) {
      Instant ran_by = kNever;
      for (const Operation* const attempt : charge.attempts) {
        if (attempt->done()) ran_by = std::min(ran_by, attempt->answered_at);
      }
      const std::string count = fleet_.read({"GET", charge.key + "count"}).text;
      if (count > "1") stage_.violate("a charge ran twice", charge.key);
      if (count.empty() && ran_by != kNever) stage_.violate("an acknowledged write is missing", charge.key);
      if (!count.empty() && std::ranges::all_of(charge.attempts, &Operation::refused))
        stage_.violate("a refused write ran", charge.key);
      for (std::size_t i = 0; i < charge.attempts.size(); ++i) {
        const Operation& attempt = *charge.attempts[i];
        const bool moved =
            attempt.reply.text.starts_with("MOVED") || charge.queueings[i]->reply.text.starts_with("MOVED");
        if (attempt.refused() && attempt.sent_at > ran_by && !moved)
          stage_.violate("a repeat was told that it had not run",
                         charge.key + ": " + attempt.reply.describe());
      }
    }
  }

  // A shard that is full takes the last write, which adds no data, unless the order forbids it.
  void send_pipeline() {
    const std::string key = stage_.pick(keys_);
    visit_for(key).read_length(key);
    Application& client = visit_for(key);
    std::vector<const Operation*>& pipeline = pipelines_.emplace_back();
    for (std::uint64_t count = 1 + stage_.random.below(6); count > 0; --count)
      pipeline.push_back(&client.push(key));
    pipeline.push_back(&client.send({"LREM", key, "1", "no such value"}));
  }

  void check_pipelines() {
    for (const std::vector<const Operation*>& pipeline : pipelines_) {
      const auto refused = std::ranges::find_if(pipeline, &Operation::refused);
      if (std::any_of(refused, pipeline.end(), std::mem_fn(&Operation::done)))
        stage_.violate("a request overtook a refused one",
                       (*refused)->value + ": " + (*refused)->reply.describe());
    }
  }

  // The job comes only once the consumer's close has reached its node's machine. A node that is paused then
  // finds all three at once.
  void leave_a_queue() {
    const std::string queue =
        deserted_queues_.emplace_back(fmt::format("{}left{}", stage_.pick(keys_), history.size()));
    const NodeNumber node = node_for(queue);
    gateways::Wire& wire = fleet_.connect(node);
    visit(wire).send({"BLMOVE", queue, queue + "taken", "LEFT", "LEFT", "0"});
    wire.finish();
    stage_.after(4 * fleet_.world.plan.latency, [=, this] {
      visit(fleet_.connect(node)).send({"RPUSH", queue, "job"});
    });
  }

  Fleet& fleet_;
  Stage& stage_;
  Words keys_;
  std::deque<gateways::GatewayProcess> gateways_;
  std::deque<Application> applications_;
  std::vector<Charge> charges_;
  std::vector<std::vector<const Operation*>> pipelines_;
  Words deserted_queues_;
};

}  // namespace

gateways::Result run_trial(std::uint64_t seed, Detail detail) {
  gateways::Result result;
  try {
    Fleet fleet(seed, detail);
    Trial trial(fleet);
    trial.run();
    result.fingerprint = fleet.stage.fingerprint();
    result.operations = trial.history.size();
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  return result;
}

}  // namespace quorate::sim::requests
