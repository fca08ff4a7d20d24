#include "sim/gateway/trial.h"

#include "sim/gateway/application.h"
#include "sim/gateway/replacement.h"

namespace quorate::sim::gateways {
namespace {

constexpr Duration kFaultTime = 3s;
constexpr Duration kLongestMildFault = 1s;
constexpr Duration kLongestHarshFault = 5s;

class Trial {
 public:
  // A mild seed's faults are far shorter than the gateways' patience, so it allows no error.
  Trial(Stage& stage, Variant variant)
      : stage_(stage),
        one_subscriber_(variant.one_subscriber),
        at_fourth_level_(variant.at_fourth_level),
        harsh_(stage.random.chance(0.6)),
        latency_(stage.any_scale(50us, 2ms)),
        cluster_(stage, 2 + stage.random.below(2), latency_) {
    if (variant.at_fourth_level)
      cluster_.for_each_node([](Node& node) { node.level = kFourthProtocolLevel; });
    if (!variant.keeps_order) cluster_.lose_order();
    for (std::uint64_t count = 2 + stage.random.below(4); keys_.size() < count;)
      keys_.push_back(fmt::format("{{{}}}", stage.random()));
    for (int i = 0; i < 2; ++i) gateways_.emplace_back(stage, cluster_, latency_, draw_options());
  }

  // With `replacing`, clients pass from one gateway to the other and back during the faults.
  void run(bool replacing) {
    subscribe();
    Application& settler = add_application(gateways_.back());
    settler.stop();
    for (unsigned i = 0; i < kSettledKeys; ++i)
      settler.send({"SET", fmt::format("settled{}", stage_.random()), "1"});
    stage_.run_to(stage_.now() + 1s);
    for (int i = 0; i < 6; ++i) add_application(gateways_[i % 2]).start();
    const Duration gap = stage_.any_scale(harsh_ ? 10ms : 100ms, 500ms);
    for (const Instant end = stage_.now() + kFaultTime; stage_.now() < end;) {
      stage_.run_to(stage_.now() + stage_.random.between(1us, 2 * gap));
      subscribe();
      strike();
      if (replacing && stage_.random.chance(0.3)) replace();
    }
    if (stage_.random.chance(0.3)) {
      drained_ = true;
      gateways_.back().core.drain();
      gateways_.back().turn();
    }
    stage_.run_to(stage_.now() + 200ms);
    for (Application& application : applications_) application.stop();
    stage_.run_to(stage_.now() + 4 * kLongestHarshFault);
    check(history, cluster_, stage_);
    check_at_rest();
  }

  History history;

 private:
  gateway::Options draw_options() {
    Random& random = stage_.random;
    gateway::Options options{.seeds = cluster_.addresses(),
                             .seed = random(),
                             .unix_millis = 1'800'000'000'000 + random.below(1'000'000)};
    options.longest_block = stage_.any_scale(10ms, 20s);
    options.requests_per_client = random.chance(0.3) ? 1 + random.below(8) : 512;
    options.session_window = random.chance(0.5) ? 1 + random.below(16) : 32768;
    options.release_after_bytes = random.chance(0.3) ? 8 : 8 << 10;
    options.large_reply = random.chance(0.2) ? 4 + random.below(6) : 128 << 10;
    options.down_time = options.hold_time;
    if (!harsh_) return options;
    options.hold_time = stage_.any_scale(50ms, 3s);
    hold_time_ = std::min(hold_time_, options.hold_time);
    options.down_time = stage_.any_scale(1ms, 2s);
    options.doubt_time = stage_.any_scale(20ms, 5s);
    options.max_private_links = random.chance(0.2) ? 2 : 100;
    return options;
  }

  Application& add_application(GatewayProcess& gateway) {
    return applications_.emplace_back(stage_, history, applications_.size(), gateway.accept(), keys_);
  }

  // The first and last number that the subscriber has heard, by origin.
  using Spans = std::map<std::uint64_t, std::pair<std::uint64_t, std::uint64_t>>;

  Spans check_order_of_messages() const {
    Spans spans;
    std::map<std::uint64_t, std::string> latest;  // By publisher.
    for (const std::string& text : subscriber_->heard()) {
      const auto found = cluster_.messages().find(text);
      if (found == cluster_.messages().end()) continue;  // A shard channel's.
      const commands::MessageId id = found->second;
      const auto [span, fresh] = spans.try_emplace(id.origin, id.number, id.number);
      if (!fresh && id.number <= std::exchange(span->second.second, id.number))
        throw Violation{"one origin's messages changed order", text, true};
      if (is_later(std::exchange(latest[id.turn.publisher], text), text))
        throw Violation{"one client's messages changed order", text};
    }
    return spans;
  }

  bool has_heard(const std::string& text) const { return std::ranges::count(subscriber_->heard(), text) > 0; }

  // Whether it never got a message that a node sent it, and a later one of the same origin was sent before
  // that or was heard, or one of the same client was heard.
  bool has_skipped_a_message() {
    Spans spans = check_order_of_messages();
    for (const auto& [at, text] : cluster_.take_fed_messages()) {
      const commands::MessageId id = cluster_.messages().at(text);
      std::uint64_t& latest = spans[id.origin].second;
      if (id.number < latest && !has_heard(text)) return true;
      const auto overtook = [&](const std::string& other) {
        const auto found = cluster_.messages().find(other);
        return found != cluster_.messages().end() && found->second.turn.publisher == id.turn.publisher &&
               is_later(other, text);
      };
      if (!has_heard(text) && std::ranges::any_of(subscriber_->heard(), overtook)) return true;
      latest = std::max(latest, id.number);
    }
    return false;
  }

  std::optional<std::string> message_missed_in_silence() const {
    check_order_of_messages();
    for (const auto& [text, id] : cluster_.messages()) {
      if (cluster_.keeps_order() && news_->done() && cluster_.left_at(text) > news_->answered_at &&
          !has_heard(text))
        return text;
    }
    return std::nullopt;
  }

  // A new client can be passed on before it has subscribed, and a gateway that stops closes all its clients.
  bool subscriber_is_at_stopped_gateway(const Application& subscriber) const {
    const Wire& wire = subscriber.wire();
    return drained_ && gateways_.back().times_taken_in(wire) > gateways_.front().times_taken_in(wire);
  }

  // A gateway closes a client in place of refusing a subscription that has waited for the hold time.
  bool has_waited_in_vain(const Application& client, const Operation& subscription) const {
    return harsh_ && subscription.answered_at == kNever &&
           client.closed_at >= subscription.sent_at + hold_time_;
  }

  // A gateway may close a subscriber that has missed a message, or whose own link was harmed. A node's
  // failure is no reason, unless that node fed it a shard channel.
  void subscribe() {
    if (!one_subscriber_) subscribe_to_shard();
    if (subscriber_ != nullptr && subscriber_->connected()) return;
    const unsigned harm = cluster_.feeds_harmed() + (one_subscriber_ ? cluster_.shard_feeds_crashed() : 0);
    if (subscriber_ != nullptr && !at_fourth_level_ && !has_skipped_a_message() &&
        !subscriber_is_at_stopped_gateway(*subscriber_) && cluster_.keeps_order() &&
        harm == feeds_harmed_before_ && !has_waited_in_vain(*subscriber_, *news_))
      throw Violation{"a subscriber was closed for nothing"};
    feeds_harmed_before_ = harm;
    subscriber_ = &add_application(gateways_.front());
    subscriber_->stop();
    if (one_subscriber_) ask_for_shard_channel(*subscriber_);
    news_ = &subscriber_->send({"SUBSCRIBE", "news"});
  }

  void subscribe_to_shard() {
    if (shard_subscriber_ != nullptr && shard_subscriber_->connected()) return;
    const unsigned reasons = cluster_.feeds_harmed() + cluster_.shard_feeds_crashed();
    if (std::exchange(reasons_before_, reasons) == reasons && shard_subscriber_ != nullptr &&
        !at_fourth_level_ && !subscriber_is_at_stopped_gateway(*shard_subscriber_) &&
        cluster_.keeps_order() && !has_waited_in_vain(*shard_subscriber_, *subscription_))
      throw Violation{"a subscriber was closed for nothing", "of a shard channel"};
    ask_for_shard_channel(add_application(gateways_.front()));
  }

  void ask_for_shard_channel(Application& client) {
    shard_subscriber_ = &client;
    client.stop();
    subscription_ = &client.send({"SSUBSCRIBE", keys_.front()});
  }

  void replace() {
    const std::size_t old = replacements_.size() % 2;
    if (!replacements_.empty()) replacements_.back().end();
    replacements_.emplace_back(stage_, gateways_[old], gateways_[1 - old]);
  }

  void strike() {
    if (!stage_.random.chance(0.1))
      return cluster_.strike(harsh_ ? kLongestHarshFault : kLongestMildFault, harsh_);
    if (Application& application = applications_[stage_.random.below(applications_.size())];
        &application != subscriber_ && &application != shard_subscriber_)
      application.hang_up();
    add_application(gateways_[stage_.random.below(2)]).start();
  }

  void check_at_rest() {
    stage_.run_to(stage_.now() + 1us);  // Throws what the checks of safety have found.
    for (const Application& application : applications_) {
      if (application.waiting()) throw Violation{"a request was never answered"};
    }
    for (const Operation& operation : history) {
      const bool expected = operation.reply.text.starts_with("TRYAGAIN") ||
                            operation.reply.text.starts_with("NOREPLICAS") || operation.in_doubt();
      if (operation.keyless && !operation.in_doubt()) continue;
      if (operation.reply.is_error() && !(harsh_ && expected))
        throw Violation{"a client got an error", operation.reply.text};
    }
    // The last subscriber must not be passed to a gateway that has stopped.
    if (!replacements_.empty()) replacements_.back().end();
    subscribe();
    stage_.run_to(stage_.now() + 1s);
    Application& publisher = add_application(gateways_.front());
    publisher.stop();
    publisher.send({"SPUBLISH", keys_.front(), "hello"});
    stage_.run_to(stage_.now() + 1s);
    if (subscription_->done() && shard_subscriber_->shard_messages != 1)
      throw Violation{"a subscriber was not carried over"};
    if (const auto missed = message_missed_in_silence())
      throw Violation{"an open subscriber missed a message", *missed, true};
    for (Application& application : applications_) application.hang_up();
    stage_.run_to(stage_.now() + 2s);
    for (const GatewayProcess& gateway : gateways_) {
      if (!gateway.core.clients().all().empty() || gateway.core.clients().memory() != 0)
        throw Violation{"a closed client was not freed"};
    }
  }

  Stage& stage_;
  const bool one_subscriber_;
  const bool at_fourth_level_;  // Any change of a primary may then close its subscribers.
  const bool harsh_;
  const Duration latency_;
  Cluster cluster_;
  std::vector<std::string> keys_;
  std::deque<GatewayProcess> gateways_;
  std::deque<Replacement> replacements_;
  std::deque<Application> applications_;
  Application* subscriber_ = nullptr;
  Application* shard_subscriber_ = nullptr;
  unsigned feeds_harmed_before_ = 0;
  unsigned reasons_before_ = 0;
  Duration hold_time_ = Duration::max();  // The shorter one, in a harsh seed.
  bool drained_ = false;
  const Operation* subscription_ = nullptr;
  const Operation* news_ = nullptr;
};

}  // namespace

Result run_trial(std::uint64_t seed, Detail detail, Variant variant) {
  Stage stage(seed, detail);
  Trial trial(stage, variant);
  Result result;
  try {
    trial.run(variant.replacing);
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  result.fingerprint = stage.fingerprint();
  result.operations = trial.history.size();
  return result;
}

}  // namespace quorate::sim::gateways
