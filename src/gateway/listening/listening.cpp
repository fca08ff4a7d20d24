#include "gateway/listening/listening.h"

namespace quorate::gateway {
namespace {

constexpr Duration kTendFeedsEvery = 10ms;
constexpr Duration kKeepUnusedAudience = 1s;
// By then the hub has struck its listener off anyway.
constexpr Duration kLongestFarewell = 10s;

}  // namespace

Audience::Audience(Dialler& dialler, const ShardMap& map, Directory& directory, std::shared_ptr<Login> login,
                   bool stale_reads, bool& stirred, messaging::ListenerId id)
    : parts_{dialler, map, directory, std::move(login), stale_reads, topics_, stirred}, hub_(parts_, id) {
  if (dialler.level < kFifthProtocolLevel) plain_.emplace(parts_);
}

void Audience::add(const Topic& topic, std::uint64_t client, Member& member, const Claim& claim) {
  // A feed of level 4 may fail at once, and must then find the client.
  if (plain_) return topics_.add(topic, client, member, 0), plain_->want(topic, true, claim);
  topics_.add(topic, client, member, want(topic, topics_.clients(topic) + 1, claim));
}

void Audience::remove(const Topic& topic, std::uint64_t client, const Claim& claim) {
  topics_.remove(topic, client);
  plain_ ? plain_->want(topic, false, claim) : void(want(topic, topics_.clients(topic), claim));
}

// Anyone may also publish a classic message on a channel of notifications.
Mark Audience::want(const Topic& topic, std::size_t clients, const Claim& claim) {
  parts_.stirred = true;
  if (topic.kind == ChannelKind::kShard) return shards_.want(topic.name, clients, claim);
  if (topic.may_have_events()) {
    const bool fresh = !events_;
    (fresh ? events_.emplace(parts_) : *events_).want(topic, clients, claim);
    if (fresh) events_->follow_map(parts_.dialler.host.now());
    if (events_->is_idle()) events_.reset();
  }
  return hub_.want(topic, clients, claim);
}

void Audience::catch_up(const Topic& topic, const Claim& claim) {
  if (plain_) return;
  parts_.stirred = true;
  topic.kind == ChannelKind::kShard ? void(shards_.want(topic.name, topics_.clients(topic), claim))
                                    : hub_.catch_up(claim);
}

void Audience::follow_map(Instant now) {
  hub_.follow_map(now);
  shards_.follow_map(now);
  if (events_) events_->follow_map(now);
  if (plain_) plain_->follow_map();
}

bool Audience::tick(Instant now) {
  hub_.tick(now);
  shards_.tick(now);
  if (events_) events_->tick(now);
  if (plain_) plain_->tick(now);
  unused_since_ = topics_.empty() ? std::min(unused_since_, now) : kNever;
  return now - (plain_ ? 0s : hub_.is_idle() ? kKeepUnusedAudience : kLongestFarewell) < unused_since_;
}

Listening::Listening(Dialler& dialler, const ShardMap& map, Directory& directory)
    : dialler_(dialler),
      map_(map),
      directory_(directory),
      random_(std::hash<std::string>()(dialler.gateway_id)) {}

Audience& Listening::audience_of(const std::shared_ptr<Login>& login, bool stale_reads,
                                 std::uint64_t client) {
  if (audiences_.empty()) recoveries_ = map_.recoveries();
  const Key key{login->user, login->needs_no_password ? "" : login->password, stale_reads,
                dialler_.level < kFifthProtocolLevel ? client : 0};
  return audiences_
      .try_emplace(key, dialler_, map_, directory_, login, stale_reads, stirred_,
                   messaging::ListenerId(random_.nonzero()))
      .first->second;
}

std::pair<std::uint64_t, Claim> Listening::begin_wait(Waiter& waiter, Duration patience) {
  const std::uint64_t wait = ++last_wait_;
  waits_[wait] = {&waiter, dialler_.host.now() + patience};
  return {wait,
          Claim(this, [wait, ended = ended_](const void* /*claim*/) { ended->emplace_back(wait, ""); })};
}

Instant Listening::turn(Instant now) {
  if (audiences_.empty() && waits_.empty() && ended_->empty()) return stirred_ = false, kNever;
  const bool map_changed = std::exchange(followed_version_, map_.version()) != map_.version();
  if (std::exchange(stirred_, false) || map_changed || now >= due_) {
    const bool lost = take_losses(now);
    for (auto next = audiences_.begin(); next != audiences_.end();) {
      Audience& audience = next->second;
      if (lost) audience.close_classic_subscribers();
      if (map_changed) audience.follow_map(now);
      next = audience.tick(now) ? std::next(next) : audiences_.erase(next);
    }
    if (now >= due_) {
      due_ = now + kTendFeedsEvery;
      give_up_waits(now);
    }
  }
  for (const auto& [wait, error] : std::exchange(*ended_, {})) {
    if (const auto ended = waits_.extract(wait)) ended.mapped().waiter->end_wait(error);
  }
  return has_work() ? now : due_;
}

// A shard that stays down may keep messages that no hub has, and a recovery may give them up (P7).
bool Listening::take_losses(Instant now) {
  bool lost = std::exchange(recoveries_, map_.recoveries()) != map_.recoveries();
  const auto is_down = [&](ShardIndex shard) {
    return map_[shard].state == Shard::State::kDown && !map_.slots_of(shard).empty() &&
           shard != map_.owner(messaging::kHubSlot);
  };
  std::erase_if(too_long_down_at_, [&](const auto& each) { return !is_down(each.first); });
  for (const ShardIndex shard : map_.active()) {
    if (!is_down(shard)) continue;
    Instant& at =
        too_long_down_at_.try_emplace(shard, now + messaging::Listener::kLongestSilence).first->second;
    if (now >= at) at = kNever, lost = true;
  }
  return lost;
}

// A node that says that it is busy will get to the question.
void Listening::give_up_waits(Instant now) {
  if (std::ranges::any_of(dialler_.busy_until, [&](const auto& busy) { return now < busy.second; })) return;
  std::vector<std::uint64_t> overdue;
  for (const auto& [number, wait] : waits_) {
    if (now >= wait.until) overdue.push_back(number);
  }
  for (const std::uint64_t number : overdue) waits_.extract(number).mapped().waiter->give_up_wait();
}

}  // namespace quorate::gateway
