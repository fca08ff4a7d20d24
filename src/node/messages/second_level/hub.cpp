#include "node/messages/second_level/hub.h"

#include "base/overloaded.h"
#include "commands/arguments.h"
#include "os/clock.h"

namespace quorate::node {

Hub::Hub(messages::Sender& sender)
    : sender_(sender), receipts_(kPatience, [this](LinkId link) { sender_.send(link, messages::Probe{}); }) {}

void Hub::take(LinkId from, const messages::Frame& frame, std::string_view bytes) {
  std::visit(
      Overloaded{[&](const messages::Want& want) { take_want(from, want); },
                 [&](const messages::Count& count) {
                   const auto audience = audiences_[count.pattern].find(count.name);
                   if (audience != audiences_[count.pattern].end())
                     audience->second[from] = count.subscribers;
                 },
                 [&](const messages::FullMessage& full) { forward(from, full.message.channel, bytes); },
                 [&](const messages::Dropped& dropped) { forward(from, dropped.channel, bytes); },
                 [&](const messages::Probe&) { probes_.emplace_back(from, receipts_.ask(os::now())); },
                 [&](const messages::Role& role) { roles_[from] = role.leads; },
                 [&](const messages::Echo&) { receipts_.echoed(from); }, [](const auto& /*for_a_node*/) {}},
      frame);
}

void Hub::take_want(LinkId from, const messages::Want& want) {
  Audiences& audiences = audiences_[want.pattern];
  const auto audience = audiences.try_emplace(std::string(want.name)).first;
  want.wanted ? void(audience->second[from] = want.subscribers) : void(audience->second.erase(from));
  if (audience->second.empty()) audiences.erase(audience);
  if (want.resumed && has_forwarded(want.name, want.pattern))
    sender_.send(from, messages::Missed{want.name, want.pattern});
  sender_.send(from, messages::Noted{});
}

void Hub::set_serving(std::size_t lane, bool serving) {
  if (used_[lane].has_value() != serving) used_[lane] = serving ? std::optional(UsedSlots()) : std::nullopt;
}

// It may be wrong in saying yes.
bool Hub::has_forwarded(std::string_view name, bool pattern) const {
  if (pattern) return std::ranges::any_of(used_, [](const auto& used) { return used && used->any(); });
  const auto& used = used_[commands::lane_of(name)];
  return used && used->test(key_slot(name) / commands::kMessageLanes);
}

Hub::Audience Hub::audience_of(std::string_view channel) const {
  const auto named = audiences_[0].find(channel);
  Audience all = named != audiences_[0].end() ? named->second : Audience();
  for (const auto& [pattern, audience] : audiences_[1]) {
    if (!commands::glob_match(pattern, channel)) continue;
    for (const auto& [link, subscribers] : audience) all[link] += subscribers;
  }
  return all;
}

std::size_t Hub::audience_beyond(ShardId shard, std::string_view channel) const {
  std::size_t count = 0;
  for (const auto& [link, subscribers] : audience_of(channel)) {
    const auto role = roles_.find(link);
    if (role != roles_.end() && role->second.value_or(shard) != shard) count += subscribers;
  }
  return count;
}

void Hub::forward(LinkId from, std::string_view channel, std::string_view bytes) {
  if (auto& used = used_[commands::lane_of(channel)]) used->set(key_slot(channel) / commands::kMessageLanes);
  Audience receivers = audience_of(channel);
  receivers.erase(from);  // It has served its own subscribers.
  for (const auto& [receiver, subscribers] : receivers) {
    sender_.send_message(receiver, channel, bytes);
    receipts_.sent(receiver);
  }
}

Instant Hub::echo_probes(Instant now) {
  for (; !probes_.empty(); probes_.pop_front()) {
    if (const Instant end = receipts_.end_of(probes_.front().second); now < end) return end;
    sender_.send(probes_.front().first, messages::Echo{receipts_.is_any_overdue(now)});
  }
  return kNever;
}

void Hub::forget(LinkId link) {
  receipts_.forget(link);
  roles_.erase(link);
  for (Audiences& audiences : audiences_) {
    for (auto& [name, audience] : audiences) audience.erase(link);
    std::erase_if(audiences, [](const auto& entry) { return entry.second.empty(); });
  }
}

}  // namespace quorate::node
