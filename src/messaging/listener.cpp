#include "messaging/listener.h"

#include "base/testing.h"

namespace quorate::messaging {
namespace {

constexpr Duration kAskEvery = 1s;

}  // namespace

bool Listener::want(std::string_view name, bool pattern, std::size_t subscribers, Ticket ticket) {
  const Name key(pattern, name);
  const std::size_t before = std::exchange(wanted_[key], subscribers);
  const Serial serial = before == 0 && subscribers > 0 ? ++serials_ : 0;
  if (serial != 0) unnoted_[key] = {serial};
  if (subscribers == 0) wanted_.erase(key), unnoted_.erase(key);
  if (state_ != State::kApart) wires_.send_to_hub(lane_, frame::Want{name, pattern, subscribers, serial});
  const auto unnoted = unnoted_.find(key);
  if (subscribers <= before || unnoted == unnoted_.end() || ticket.reply == 0) return false;
  waiting_.emplace_back(unnoted->second.serial, ticket);
  return true;
}

std::map<Listener::Name, std::size_t> Listener::give_up_names() {
  stop_waiting();
  unnoted_.clear();
  detector_.reset();
  if (std::exchange(state_, State::kApart) != State::kApart) wires_.send_to_hub(lane_, frame::Leave{});
  return std::exchange(wanted_, {});
}

void Listener::set_role(std::optional<ShardId> leads) {
  if (std::exchange(leads_, leads) != leads) ask_at_ = Instant::min();
}

bool Listener::catch_up(Serial since) {
  if (wanted_.empty() || answered_ >= since) return true;
  if (asked_ < since) ask_at_ = Instant::min();
  return false;
}

Place Listener::covered(std::string_view name, bool pattern) const {
  const auto unnoted = unnoted_.find(Name(pattern, name));
  return unnoted == unnoted_.end() ? place() : unnoted->second.owed_after.value_or(Place());
}

void Listener::restart(bool failed, Instant now) {
  state_ = State::kApart;
  failed ? backoff_.fail(now) : void(backoff_ = {});
}

void Listener::take(const frame::Started& started, Instant now) {
  if (state_ != State::kStarting || started.listen != listen_) return;
  state_ = State::kListening;
  backoff_ = {};
  hear(now);
  if (detector_ && detector_->joint_with(started.noted.from) != GapDetector::Joint::kSeamless &&
      !QUORATE_BROKEN("P2_resume")) {
    QUORATE_PROBE("listener_too_late");
    close_subscribers();
  }
  detector_.emplace(started.noted.from);
  note(started.noted);
}

void Listener::take(const frame::Noted& noted, Instant now) {
  if (state_ != State::kListening) return;
  silent_since_ = now;
  // A new name's messages begin here, and covered() must claim none from before.
  detector_->advance(noted.from);
  note(noted);
}

// Times never fall, so that a subscriber who has had one message has all that follow it.
void Listener::take(const frame::Delivery& delivery, Instant now) {
  if (!hear(now) || !detector_->advance(delivery.place)) return;
  const std::optional<Post> post = decoded<Post>(delivery.post);
  if (!post || post->is_loss()) return QUORATE_BROKEN("P4_loss") ? void() : close_subscribers();
  last_made_at_ = std::max(last_made_at_, now - Duration(delivery.age_micros));
  host_.deliver(*post, delivery.place, last_made_at_);
}

void Listener::take(const frame::Heartbeat& heartbeat, Instant now) {
  if (!hear(now)) return;
  detector_->advance(heartbeat.place);
  answered_ = std::max(answered_, heartbeat.answers);
  while (!unanswered_.empty() && unanswered_.front().first <= answered_) unanswered_.pop_front();
}

// False for a frame of an earlier attempt.
bool Listener::hear(Instant now) {
  if (state_ == State::kListening) silent_since_ = stale_since_ = now;
  return state_ == State::kListening;
}

void Listener::note(const frame::Noted& noted) {
  for (auto next = unnoted_.begin(); next != unnoted_.end();) {
    if (next->second.serial > noted.serial) {
      ++next;
      continue;
    }
    const auto& [name, unnoted] = *next;
    if (unnoted.owed_after && *unnoted.owed_after != noted.from && !QUORATE_BROKEN("P2_promise")) {
      QUORATE_PROBE("subscription_noted_too_late");
      host_.miss(name.second, name.first);
    }
    next = unnoted_.erase(next);
  }
  std::erase_if(waiting_, [&](const auto& waiting) {
    return waiting.first <= noted.serial && (host_.settle(waiting.second, true), true);
  });
}

void Listener::stop_waiting() {
  for (auto& [name, unnoted] : unnoted_) unnoted.owed_after = unnoted.owed_after.value_or(place());
  for (const auto& [serial, ticket] : std::exchange(waiting_, {})) host_.settle(ticket, true);
}

// Those who still wait for their confirmation are owed nothing.
void Listener::close_subscribers() {
  for (const auto& [name, subscribers] : wanted_) {
    const auto unnoted = unnoted_.find(name);
    if (unnoted == unnoted_.end() || unnoted->second.owed_after) host_.miss(name.second, name.first);
  }
}

frame::Ask Listener::ask(Instant now) {
  ask_at_ = now + kAskEvery;
  asked_ = ++serials_;
  if (unanswered_.empty() || now >= unanswered_.back().second + kAskEvery)
    unanswered_.emplace_back(asked_, now);
  return {asked_, leads_};
}

// A frame may have been long on its way, as across a cut. So it shows that the hub is at work only for a
// moment, unless the hub's answers keep up too.
Instant Listener::deaf_at() const {
  const Instant asked_at =
      unanswered_.empty() ? stale_since_ : std::min(unanswered_.front().second, stale_since_);
  return std::max(asked_at + kLongestSilence, stale_since_ + kPatience);
}

void Listener::listen(Instant now) {
  frame::Listen listen{ask(now), detector_ ? std::optional(place()) : std::nullopt};
  for (const auto& [name, subscribers] : wanted_)
    listen.wants.push_back({name.second, name.first, subscribers});
  listen_ = asked_;
  state_ = State::kStarting;
  wires_.send_to_hub(lane_, std::move(listen));
}

Instant Listener::tick(Instant now) {
  if (wanted_.empty()) {
    if (std::exchange(state_, State::kApart) != State::kApart) wires_.send_to_hub(lane_, frame::Leave{});
    if (!waiting_.empty()) stop_waiting();
    detector_.reset();
    unanswered_.clear();
    return silent_since_ = stale_since_ = kNever;
  }
  if (state_ == State::kApart && wires_.has_hub(lane_) && now >= backoff_.due()) listen(now);
  if (state_ != State::kApart && now >= ask_at_) wires_.send_to_hub(lane_, ask(now));
  Instant due = state_ != State::kApart ? ask_at_ : wires_.has_hub(lane_) ? backoff_.due() : kNever;
  if (state_ == State::kListening && answered_ == asked_ && unnoted_.empty() && waiting_.empty())
    return silent_since_ = stale_since_ = kNever, due;

  silent_since_ = std::min(silent_since_, now);
  if (!waiting_.empty() && (hub_down_ || now >= silent_since_ + kPatience)) stop_waiting();
  if (!waiting_.empty()) due = std::min(due, silent_since_ + kPatience);
  if (hub_down_) unanswered_.clear();
  stale_since_ = hub_down_ ? now : std::min(stale_since_, now);
  if (now >= deaf_at() && !QUORATE_BROKEN("P2_silence")) {
    QUORATE_PROBE("hub_silent_too_long");
    stale_since_ = now;
    unanswered_.clear();
    close_subscribers();
  }
  return std::min(due, deaf_at());
}

}  // namespace quorate::messaging
