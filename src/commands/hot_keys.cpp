#include "commands/hot_keys.h"

#include "commands/families.h"
#include "commands/parts.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kMaxSamples = 8192;
constexpr std::size_t kMaxKeysOfRequest = 16;
constexpr Duration kWindow = 5s;
// The gap is set anew after this many samples, so that as many take this long.
constexpr std::size_t kSamplesPerPeriod = 250;
constexpr Duration kPeriod = 250ms;

template <typename Map>
std::vector<HotKeys::Rate> hottest(const Map& rates, std::size_t count) {
  std::vector<HotKeys::Rate> list;
  for (const auto& [name, rate] : rates) list.push_back(rate);
  count = std::min(count, list.size());
  std::ranges::partial_sort(list, list.begin() + count, std::greater(), &HotKeys::Rate::total);
  list.resize(count);
  return list;
}

void hotkeys(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  const auto count = call.size() == 2 ? 10 : call.integer_between(2, 1, 1000);
  if (!count) return;
  const Executor::Parts& parts = call.executor.parts();
  const HotKeys::Report report = parts.hot_keys.report(*count, parts.now);
  resp::Writer& reply = call.reply;
  const auto write_rates = [&](const HotKeys::Rate& rate) {
    reply.integer(std::llround(rate.reads));
    reply.integer(std::llround(rate.writes));
  };
  reply.map(3);
  reply.bulk("node");
  reply.array(2);
  write_rates(report.all);
  for (const auto* rates : {&report.slots, &report.keys}) {
    const bool of_keys = rates == &report.keys;
    reply.bulk(of_keys ? "keys" : "slots");
    reply.array(rates->size());
    for (const HotKeys::Rate& rate : *rates) {
      reply.array(of_keys ? 4 : 3);
      write_rates(rate);
      reply.integer(rate.slot);
      if (of_keys) parts.users.may_read(*call.session.user, rate.key) ? reply.bulk(rate.key) : reply.null();
    }
  }
}

constexpr Command kHotKeysCommands[] = {
    {"quorate|hotkeys", -2, kNoScript | kDangerous | kOperates | kConfidential, Group::kCluster, kNoKeys,
     hotkeys, "[count]",
     "Estimates the reads and writes a second of this node, and of its busiest slots and keys."},
};

}  // namespace

Family hot_key_commands() { return kHotKeysCommands; }

void HotKeys::take_sample(const Prepared& request, Instant now) {
  std::size_t keys = 0;
  table_.for_each_key(*request.command, request.args, [&](std::string_view key) {
    if (++keys > kMaxKeysOfRequest) return;
    Sample& sample = samples_.size() < kMaxSamples ? samples_.emplace_back() : samples_[taken_ % kMaxSamples];
    sample = {now, std::move(sample.key), gap_, *request.slot, request.command->has(kWrite), keys == 1};
    sample.key = key.substr(0, kLongestKey);
    ++taken_;
  });
  if (taken_ >= taken_when_adapted_ + kSamplesPerPeriod || now >= adapted_at_ + kPeriod) adapt(now);
  // A fixed gap could keep in step with a client's cycle of requests.
  countdown_ = gap_ = 1 + random_.below(2 * mean_gap_ - 1);
}

void HotKeys::adapt(Instant now) {
  const auto samples = static_cast<double>(taken_ - std::exchange(taken_when_adapted_, taken_));
  const Duration took = std::max<Duration>(now - std::exchange(adapted_at_, now), 1ms);
  const double excess = samples / kSamplesPerPeriod * (1.0 * kPeriod / took);
  mean_gap_ = static_cast<std::uint32_t>(std::clamp(mean_gap_ * std::min(excess, 8.0) + 0.5, 1.0, 4096.0));
}

HotKeys::Report HotKeys::report(std::size_t count, Instant now) const {
  Instant since = now - kWindow;
  if (taken_ > kMaxSamples) since = std::max(since, samples_[taken_ % kMaxSamples].at);
  const double seconds = std::chrono::duration<double>(std::max<Duration>(now - since, 1ms)).count();
  Report report;
  absl::flat_hash_map<std::string_view, Rate, StringHash> keys;
  absl::flat_hash_map<Slot, Rate> slots;
  for (const Sample& sample : samples_) {
    if (sample.at < since) continue;
    const auto add_to = [&](Rate& rate) {
      (sample.write ? rate.writes : rate.reads) += sample.weight / seconds;
    };
    add_to(keys.try_emplace(sample.key, Rate{sample.key, sample.slot}).first->second);
    if (!sample.first_key) continue;
    add_to(slots.try_emplace(sample.slot, Rate{{}, sample.slot}).first->second);
    add_to(report.all);
  }
  report.keys = hottest(keys, count);
  report.slots = hottest(slots, count);
  return report;
}

}  // namespace quorate::commands
