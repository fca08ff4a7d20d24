#include "gateway/clients/subscriber.h"

namespace quorate::gateway {
namespace {

// About what the gateway keeps for a topic of which this is the only client, and what it asks each node.
std::size_t bytes_for(const Topic& topic, std::size_t nodes) {
  return 8 * topic.name.size() + 1024 + (topic.may_have_events() ? nodes * (2 * topic.name.size() + 192) : 0);
}

}  // namespace

Subscriber::~Subscriber() {
  listening_.forget_wait(wait_);
  for (const auto& [topic, held] : held_) held.audience->remove(topic, client_, {});
}

Claim Subscriber::begin_joining() { return begin_wait(dialler_.options.hold_time, true); }
Claim Subscriber::begin_leaving() { return begin_wait(kFeedPatience, false); }

Claim Subscriber::begin_wait(Duration patience, bool joining) {
  Claim claim;
  std::tie(wait_, claim) = listening_.begin_wait(*this, patience);
  joining_ = joining;
  return claim;
}

bool Subscriber::add(Topic topic, const std::shared_ptr<Login>& login, bool stale_reads, const Claim& claim) {
  if (has(topic)) return false;
  Audience& audience = listening_.audience_of(login, stale_reads, client_);
  const std::size_t bytes = bytes_for(topic, topic.may_have_events() ? listening_.nodes() : 0);
  ++counts_[static_cast<std::size_t>(topic.kind)];
  bytes_ += bytes;
  audience.add(held_.emplace(std::move(topic), Held{&audience, wait_, bytes}).first->first, client_, *this,
               claim);
  return true;
}

bool Subscriber::remove(const Topic& topic, const Claim& claim) {
  const auto held = held_.extract(topic);
  if (!held) return false;
  --counts_[static_cast<std::size_t>(topic.kind)];
  bytes_ -= held.mapped().bytes;
  held.mapped().audience->remove(topic, client_, claim);
  return true;
}

void Subscriber::catch_up(const Topic& topic, const Claim& claim) {
  if (has(topic)) held_.at(topic).audience->catch_up(topic, claim);
}

std::vector<std::string> Subscriber::names(ChannelKind kind) const {
  std::vector<std::string> names;
  for (const auto& [topic, held] : held_) {
    if (topic.kind == kind) names.push_back(topic.name);
  }
  return names;
}

void Subscriber::hear(const Topic& topic, std::int64_t count, std::string_view elements) {
  if (early_.empty() && !is_joining(topic)) return user_.on_message(count, elements);
  early_bytes_ += sizeof(Early) + elements.size();
  if (early_bytes_ > dialler_.options.subscriber_backlog || !user_.has_room_for_message(0)) return miss();
  early_.push_back({is_joining(topic), count, std::string(elements)});
}

void Subscriber::refuse(const Topic& topic, std::string_view error) {
  is_joining(topic) ? listening_.fail_wait(wait_, error) : miss();
}

// Behind an error, the client would take a new topic's message for a later command's reply.
void Subscriber::end_wait(std::string_view error) {
  wait_ = early_bytes_ = 0;
  user_.on_subscribed(error);
  for (const Early& each : std::exchange(early_, {})) {
    if (error.empty() || !each.is_of_new_topic) user_.on_message(each.count, each.elements);
  }
}

// A library that subscribes again after a close takes an error for final, and would stay open and deaf once
// the nodes are back. After another close it tries again.
void Subscriber::give_up_wait() {
  if (!joining_) return end_wait("");
  if (dialler_.subscriber_links.size() >= dialler_.options.max_subscriber_links)
    return end_wait("TRYAGAIN The gateway reaches no node for the subscription");
  dialler_.warn_seldom("Closed a client, since no node has confirmed its subscription");
  miss();
}

}  // namespace quorate::gateway
