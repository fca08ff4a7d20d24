// How a subscriber makes one stream of the messages that its feeds bring, with no repeat and no gap.
#include <algorithm>

#include "base/testing.h"
#include "gateway/clients/subscriber.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMaxOrigins = 16384;
constexpr std::size_t kMaxHeldBytes = 8 << 20;

// Takes the last element off. A node of an earlier release leaves the turn out.
commands::MessageId take_id(std::string_view& elements, std::int64_t count) {
  std::string_view left = elements;
  resp::Token token;
  while (--count > 0) resp::read_token(left, token);
  elements.remove_suffix(left.size());
  resp::read_token(left, token);
  commands::MessageId id;
  token.text.copy(reinterpret_cast<char*>(&id), sizeof id);
  return id;
}

}  // namespace

Instant Subscriber::Entry::lead(Instant now) const {
  Instant oldest = kNever;
  Instant unproven = kNever;
  for (const auto& [feed, placement] : feeds) {
    oldest = std::min(oldest, placement.leads_at);
    if (placement.confirmed() && !placement.whole && now < placement.leads_at + commands::kTimeToFollow)
      unproven = std::min(unproven, placement.leads_at);
  }
  return std::min(std::max(now, oldest), unproven - 1us);
}

bool Subscriber::Entry::is_owed_by(const Placement& placement) const {
  return std::ranges::any_of(
      heard, [&](const auto& each) { return each.second.owed && placement.leads_at < each.second.youngest; });
}

Subscriber::Stream& Subscriber::stream_of(Entry& entry, const Message& message) {
  if (entry.heard.size() > kMaxOrigins) bytes_ -= kOverhead * std::exchange(entry.heard, {}).size();
  const auto [stream, fresh] = entry.heard.try_emplace({message.id.origin, message.lane});
  if (fresh) bytes_ += kOverhead;
  return stream->second;
}

// The last element is the message's id.
void Subscriber::take_message(Entry& entry, Feed& feed, std::string_view channel, std::int64_t count,
                              std::string_view elements) {
  const Placement& placement = entry.feeds.at(&feed);
  if (!placement.confirmed()) return;
  const Message message{take_id(elements, count), commands::lane_of(channel), count - 1,
                        std::hash<std::string_view>()(channel)};
  const std::uint64_t number = message.id.number;
  if (Stream& stream = stream_of(entry, message); placement.leads_at > stream.youngest) {
    const bool has_elders = entry.lead(Instant::min()) < placement.leads_at;
    stream = {stream.latest, placement.leads_at, number, has_elders && number > stream.latest};
  } else if (placement.leads_at < stream.youngest && number >= stream.first) {
    stream.owed = false;
  }
  const Instant lead = held_bytes_ > kMaxHeldBytes ? kNever : entry.lead(dialler_.host.now());
  release_held(entry, lead);
  if (placement.leads_at <= lead) {
    let_lead(entry, placement.leads_at, message);
    return deliver(entry, message, elements);
  }
  if (number <= stream_of(entry, message).latest) return;
  entry.held.emplace(placement.leads_at, std::pair(message, std::string(elements)));
  held_bytes_ += elements.size() + kOverhead;
  due_ = std::min(due_, placement.leads_at);
}

// If the older feeds have not caught up with its start, what they still bring would be dropped as late.
void Subscriber::let_lead(Entry& entry, Instant leads_at, const Message& message) {
  if (message.id.number <= stream_of(entry, message).latest) return;
  for (const auto& [feed, placement] : entry.feeds) {
    if (placement.leads_at == leads_at && !placement.whole) user_.on_subscription_broken();
  }
}

// They could pass messages that only the older feeds have, which will bring these too.
void Subscriber::discard_held(Entry& entry, const Placement& gone) {
  if (gone.whole) return;
  while (const auto held = entry.held.extract(gone.leads_at))
    held_bytes_ -= held.mapped().second.size() + kOverhead;
}

void Subscriber::release_held(Entry& entry, Instant lead) {
  while (!entry.held.empty() && entry.held.begin()->first <= lead) {
    let_lead(entry, entry.held.begin()->first, entry.held.begin()->second.first);
    const auto [message, elements] = std::move(entry.held.extract(entry.held.begin()).mapped());
    held_bytes_ -= elements.size() + kOverhead;
    deliver(entry, message, elements);
  }
  if (!entry.held.empty()) due_ = std::min(due_, entry.held.begin()->first);
}

void Subscriber::deliver(Entry& entry, const Message& message, std::string_view elements) {
  const commands::MessageId id = message.id;
  const auto before = entry.heard_before->find(id.origin);
  if (before != entry.heard_before->end() && id.number <= before->second) return;
  Stream& stream = stream_of(entry, message);
  if (id.number > stream.skipped_after && id.number < stream.first) return user_.on_subscription_broken();
  if (id.number <= stream.latest && !QUORATE_BROKEN("late_message")) return;
  bytes_ -= entry.order.bytes();
  const bool in_order = entry.order.admit(message.channel, id.turn);
  bytes_ += entry.order.bytes();
  if (!in_order) return user_.on_subscription_broken();
  if (stream.owed && id.number == stream.first) stream.skipped_after = stream.latest;
  stream.latest = id.number;
  if (heard_.size() > kMaxOrigins) heard_.clear();
  heard_[id.origin] = std::max(heard_[id.origin], id.number);
  copy_of_heard_.reset();
  user_.on_message(message.count, elements);
}

}  // namespace quorate::gateway
