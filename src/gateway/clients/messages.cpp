// How a subscriber makes one stream of the messages that its feeds bring, with no repeat and no gap.
#include <algorithm>

#include "base/bytes.h"
#include "base/testing.h"
#include "gateway/clients/subscriber.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMaxOrigins = 16384;
constexpr std::size_t kMaxHeldBytes = 8 << 20;
constexpr std::size_t kEncodedId = sizeof "$16\r\n\r\n" - 1 + sizeof(commands::MessageId);

commands::MessageId id_of(std::string_view elements) {
  return load<commands::MessageId>(elements.end() - sizeof(commands::MessageId) - 2);
}

}  // namespace

Instant Subscriber::Entry::lead(Instant now) const {
  Instant oldest = kNever;
  for (const auto& [feed, placement] : feeds) oldest = std::min(oldest, placement.leads_at);
  return std::max(now, oldest);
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
  if (elements.size() < kEncodedId || !placement.confirmed()) return;
  const Message message{id_of(elements), commands::lane_of(channel), count - 1};
  elements.remove_suffix(kEncodedId);
  const std::uint64_t number = message.id.number;
  if (Stream& stream = stream_of(entry, message); placement.leads_at > stream.youngest) {
    const bool has_elders = entry.lead(Instant::min()) < placement.leads_at;
    stream = {stream.latest, placement.leads_at, number, stream.latest, has_elders && number > stream.latest};
  } else if (placement.leads_at < stream.youngest && number >= stream.first) {
    stream.owed = false;
  }
  const Instant lead = held_bytes_ > kMaxHeldBytes ? kNever : entry.lead(dialler_.host.now());
  release_held(entry, lead);
  if (placement.leads_at <= lead) {
    let_lead(entry, placement.leads_at);
    return deliver(entry, message, elements);
  }
  if (number <= stream_of(entry, message).latest) return;
  entry.held.emplace(placement.leads_at, std::pair(message, std::string(elements)));
  held_bytes_ += elements.size() + kOverhead;
  due_ = std::min(due_, placement.leads_at);
}

// From a former primary in this run, which had it before the subscription left. What it published itself must
// not follow the new primary's messages.
void Subscriber::take_last_message(Entry& entry, std::int64_t run, std::string_view channel,
                                   std::int64_t count, std::string_view elements, bool has_id) {
  if (!has_id) return entry.moved_on ? user_.on_subscription_broken() : user_.on_message(count, elements);
  const Message message{id_of(elements), commands::lane_of(channel), count - 1};
  const bool is_its_own = std::cmp_equal(message.id.origin >> 1, run);
  const Stream& stream = stream_of(entry, message);
  const std::uint64_t number = message.id.number;
  const bool skipped = number > stream.before_first && number < stream.first;
  if (entry.moved_on && (skipped || (is_its_own && number > stream.latest)))
    return user_.on_subscription_broken();
  deliver(entry, message, elements.substr(0, elements.size() - kEncodedId));
}

// If the older feeds have not caught up with its start, what they still bring will be dropped as late.
void Subscriber::let_lead(Entry& entry, Instant leads_at) {
  for (auto& [feed, placement] : entry.feeds) {
    if (placement.leads_at == leads_at && !std::exchange(placement.whole, true))
      suspect_older_feeds(entry, leads_at);
  }
}

void Subscriber::release_held(Entry& entry, Instant lead) {
  while (!entry.held.empty() && entry.held.begin()->first <= lead) {
    let_lead(entry, entry.held.begin()->first);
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
  if (stream.owed && id.number == stream.first) stream.skipped_after = stream.latest;
  stream.latest = id.number;
  if (heard_.size() > kMaxOrigins) heard_.clear();
  heard_[id.origin] = std::max(heard_[id.origin], id.number);
  copy_of_heard_.reset();
  user_.on_message(message.count, elements);
}

}  // namespace quorate::gateway
