#include "messaging/listener.h"

#include "base/overloaded.h"
#include "base/testing.h"

namespace quorate::messaging {
namespace {

constexpr Duration kAskEvery = 1s;

}  // namespace

bool Listener::want(std::string_view name, bool pattern, std::size_t subscribers, Ticket ticket) {
  const Name key{pattern, std::string(name)};
  const std::size_t before = std::exchange(wanted_[key], subscribers);
  const Serial serial = before == 0 && subscribers > 0 ? ++serials_ : 0;
  if (serial != 0) unnoted_[key] = {serial};
  if (subscribers == 0) wanted_.erase(key), unnoted_.erase(key);
  if (id_) changed_ = ++serials_;
  on_roster_ &= !wanted_.empty();
  if (state_ != State::kApart)
    wires_.send_to_hub(lane_, frame::Want{name, pattern, subscribers, serial, changed_});
  const auto unnoted = unnoted_.find(key);
  if (ticket.reply == 0 || (!id_ && (subscribers <= before || unnoted == unnoted_.end()))) return false;
  waiting_.push_back({id_ ? changed_ : unnoted->second.serial, ticket});
  return true;
}

std::map<Name, std::size_t> Listener::give_up_names() {
  stop_waiting();
  unnoted_.clear();
  detector_.reset();
  changed_ = 0;
  on_roster_ = false;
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
  const auto unnoted = unnoted_.find({pattern, std::string(name)});
  return unnoted == unnoted_.end() ? place() : unnoted->second.owed_after.value_or(Place());
}

void Listener::restart(bool failed, Instant now) {
  state_ = State::kApart;
  failed ? backoff_.fail(now) : void(backoff_ = {});
}

std::optional<HubAddress> Listener::take(const Frame::Body& body, Instant now) {
  std::visit(Overloaded{[&](const frame::Started& started) { take(started, now); },
                        [&](const frame::Noted& noted) { take(noted, now); },
                        [&](const frame::Counted& counted) { take(counted); },
                        [&](const frame::Delivery& delivery) { take(delivery, now); },
                        [&](const frame::Heartbeat& heartbeat) { take(heartbeat, now); },
                        [](const auto& /*other*/) {}},
             body);
  const auto* const dismissed = std::get_if<frame::Dismissed>(&body);
  if (dismissed == nullptr) return std::nullopt;
  restart(true, now);
  return dismissed->hub;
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

// One that answers an earlier session does not speak for the Listen that has followed.
void Listener::take(const frame::Counted& counted) {
  if (state_ != State::kListening || counted.change < listen_) return;
  counted_ = std::max(counted_, counted.change);
  on_roster_ = !wanted_.empty();
  settle_through(counted_);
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
      host_.miss(name.text, name.pattern);
    }
    next = unnoted_.erase(next);
  }
  noted_ = noted.serial;
  if (!id_ || QUORATE_BROKEN("P9_wait")) settle_through(noted.serial);
}

void Listener::settle_through(Serial serial) {
  std::erase_if(waiting_, [&](const Waiting& each) {
    return each.serial <= serial && (host_.settle(each.ticket, true), true);
  });
}

// A hub whose shard takes no writes still answers, and counts nobody.
Instant Listener::patient_until(Instant now) {
  Waiting& oldest = waiting_.front();
  const bool owes_only_count = unnoted_.empty() || oldest.serial <= noted_;
  if (owes_only_count) oldest.since = std::min(oldest.since, now);
  return std::min(silent_since_, oldest.since) + kPatience;
}

void Listener::stop_waiting() {
  for (auto& [name, unnoted] : unnoted_) unnoted.owed_after = unnoted.owed_after.value_or(place());
  settle_through(UINT64_MAX);
}

// Those who still wait for their confirmation are owed nothing.
void Listener::close_subscribers() {
  for (const auto& [name, subscribers] : wanted_) {
    const auto unnoted = unnoted_.find(name);
    if (unnoted == unnoted_.end() || unnoted->second.owed_after) host_.miss(name.text, name.pattern);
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
    listen.wants.push_back({name.text, name.pattern, subscribers});
  listen.listener = id_;
  listen.counted = on_roster_;
  listen_ = asked_;
  state_ = State::kStarting;
  wires_.send_to_hub(lane_, std::move(listen));
}

Instant Listener::tick(Instant now) {
  if (is_idle()) {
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
  if (!waiting_.empty() && (hub_down_ || now >= patient_until(now))) stop_waiting();
  if (!waiting_.empty()) due = std::min(due, patient_until(now));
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
