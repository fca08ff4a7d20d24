#include "commands/shard_backlog.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kMaxBytes = 8 << 20;

std::size_t bytes_for(std::string_view channel, std::string_view text) {
  return channel.size() + text.size() + 128;
}

}  // namespace

void ShardBacklog::begin(const SlotSet& slots) {
  if (slots.empty()) return;
  for (const auto& [at, channel] : std::exchange(order_, {}))
    slots.contains(key_slot(channel->first)) ? drop_oldest(channel) : void(order_.emplace_back(at, channel));
  for (const SlotRange range : slots.ranges()) {
    for (unsigned slot = range.first; slot <= range.last; ++slot) incomplete_.reset(slot);
  }
}

void ShardBacklog::keep(std::string_view channel, std::string_view text, Instant now) {
  if (incomplete_[key_slot(channel)]) return;
  const auto kept = texts_.try_emplace(std::string(channel)).first;
  kept->second.emplace_back(text);
  order_.emplace_back(now, kept);
  bytes_ += bytes_for(channel, text);
  trim(now);
}

void ShardBacklog::trim(Instant now) {
  for (; !order_.empty() && (bytes_ > kMaxBytes || now > order_.front().first + kTimeToFollow);
       order_.pop_front())
    drop_oldest(order_.front().second);
}

void ShardBacklog::drop_oldest(ByChannel::iterator channel) {
  incomplete_.set(key_slot(channel->first));
  bytes_ -= bytes_for(channel->first, channel->second.front());
  channel->second.pop_front();
  if (channel->second.empty()) texts_.erase(channel);
}

const ShardBacklog::Texts* ShardBacklog::find(std::string_view channel) const {
  static const Texts kNone;
  if (incomplete_[key_slot(channel)]) return nullptr;
  const auto kept = texts_.find(channel);
  return kept != texts_.end() ? &kept->second : &kNone;
}

}  // namespace quorate::commands
