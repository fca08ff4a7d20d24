#include "node/links/hub.h"

#include "base/overloaded.h"
#include "commands/arguments.h"
#include "os/clock.h"
#include "os/entropy.h"

namespace quorate::node {

Hub::Hub(messages::Sender& sender)
    : sender_(sender),
      run_(os::entropy<std::uint64_t>() | 1),
      receipts_(kPatience, [this](LinkId link) { sender_.send(link, messages::Probe{}); }) {}

void Hub::take(LinkId from, const messages::Frame& frame, std::string_view bytes) {
  std::visit(
      Overloaded{[&](const messages::Want& want) {
                   Audiences& audiences = audiences_[want.pattern];
                   const auto audience = audiences.try_emplace(std::string(want.name)).first;
                   want.wanted ? void(audience->second.insert(from)) : void(audience->second.erase(from));
                   if (audience->second.empty()) audiences.erase(audience);
                   sender_.send(from, messages::Noted{});
                 },
                 [&](const messages::Message& message) { forward(from, message.channel, bytes); },
                 [&](const messages::FullMessage& full) { forward(from, full.message.channel, bytes); },
                 [&](const messages::Dropped& dropped) { forward(from, dropped.channel, bytes); },
                 [&](const messages::Probe&) { probes_.emplace_back(from, receipts_.ask(os::now())); },
                 [&](const messages::Greeting&) { sender_.send(from, messages::Greeting{run_}); },
                 [&](const messages::Echo&) { receipts_.echoed(from); }, [](const messages::Noted&) {}},
      frame);
}

void Hub::forward(LinkId from, std::string_view channel, std::string_view bytes) {
  std::set<LinkId> receivers;
  if (const auto audience = audiences_[0].find(channel); audience != audiences_[0].end())
    receivers = audience->second;
  for (const auto& [pattern, audience] : audiences_[1]) {
    if (commands::glob_match(pattern, channel)) receivers.insert(audience.begin(), audience.end());
  }
  receivers.erase(from);  // It has served its own subscribers.
  for (const LinkId receiver : receivers) {
    sender_.send_message(receiver, channel, bytes);
    receipts_.sent(receiver);
  }
}

Instant Hub::echo_probes(Instant now) {
  for (; !probes_.empty(); probes_.pop_front()) {
    if (const Instant end = receipts_.end_of(probes_.front().second); now < end) return end;
    sender_.send(probes_.front().first, messages::Echo{});
  }
  return kNever;
}

void Hub::forget(LinkId link) {
  receipts_.forget(link);
  for (Audiences& audiences : audiences_) {
    for (auto& [name, audience] : audiences) audience.erase(link);
    std::erase_if(audiences, [](const auto& entry) { return entry.second.empty(); });
  }
}

}  // namespace quorate::node
