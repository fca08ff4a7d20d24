#include "sim/messages/judge.h"

namespace quorate::sim::messages {

std::size_t Judge::publish(std::uint64_t publisher, const std::string& channel, bool of_write,
                           messaging::Spread spread) {
  const Message*& latest = latest_[publisher];
  latest = &messages_.emplace_back(Message{channel, stage_.now(), latest, of_write, spread});
  return messages_.size() - 1;
}

void Judge::confirm(std::size_t index) {
  Message& message = messages_.at(index);
  message.confirmed = true;
  if (!message.of_write && !message.logged)
    stage_.violate("a PUBLISH was confirmed that its hub's copies lack", std::to_string(index));
}

void Judge::commit(Lane lane, const messaging::Post& post, const messaging::Roster& roster) {
  if (post.is_loss()) return logs_[lane].push_back(nullptr);
  Message& logged = message(post.text);
  logs_[lane].push_back(&logged);
  logged.spread = post.spread;
  if (post.spread == messaging::Spread::kCommon) logged.uncounted = roster.count(post.channel, matches);
  logged.logged_at = stage_.now();
  if (std::exchange(logged.logged, true))
    stage_.violate("a message is in the log twice", std::string(post.text));
}

void Judge::hear(Subscriber& subscriber, const messaging::Post& post, messaging::Place place) {
  ++deliveries_;
  const Lane lane = post.lane();
  Message& heard = message(post.text);
  const auto& log = logs_[lane];
  const auto fail = [&](const char* kind) {
    stage_.violate(kind,
                   fmt::format("message {} at n{} for {}", post.text, subscriber.node, subscriber.name));
  };
  if (place.number > log.size() || log[place.number - 1] != &heard)
    return fail("a message came before it was committed");
  if (heard.of_write && !heard.write_committed) return fail("a message came before its write was committed");
  std::uint64_t& last = subscriber.last[lane];
  if (place.number <= last) return fail("a message came twice, or late");
  for (std::uint64_t number = last + 1; number < place.number; ++number) {
    const Message* const skipped = log[number - 1];
    if (skipped != nullptr && (last != 0 ? subscriber.wants(skipped->channel) : subscriber.is_owed(*skipped)))
      return fail("a subscriber stayed open across a gap");
  }
  for (const Message* earlier = heard.previous; earlier != nullptr; earlier = earlier->previous) {
    if (earlier->published_at <= subscriber.confirmed_at || subscriber.heard.contains(earlier)) break;
    // Level 4 orders only one channel's messages.
    const bool ordered = earlier->spread == heard.spread &&
                         (heard.spread == messaging::Spread::kCommon || earlier->channel == heard.channel);
    if (!ordered || !subscriber.wants(earlier->channel)) continue;
    if (earlier->confirmed) return fail("a message overtook its publisher's last");
  }
  if (subscriber.counted && subscriber.is_owed(heard) && heard.uncounted-- == 0)
    return fail("a message reached more subscribers than the roster had");
  last = place.number;
  subscriber.heard.insert(&heard);
}

void Judge::check_awake(const Subscriber& subscriber, Instant then) const {
  for (Lane lane = 0; lane < messaging::kLanes; ++lane) {
    for (std::uint64_t number = logs_[lane].size(); number > subscriber.last[lane]; --number) {
      const Message* const unheard = logs_[lane][number - 1];
      if (unheard != nullptr && unheard->logged_at < subscriber.since) break;
      if (unheard != nullptr && unheard->logged_at < then && subscriber.is_owed(*unheard))
        return stage_.violate("a subscriber stayed open and deaf",
                              fmt::format("n{} {}", subscriber.node, subscriber.name));
    }
  }
}

void Judge::check_complete(const Subscriber& subscriber) const {
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    const Message& each = messages_[index];
    if ((each.confirmed || each.write_committed) && subscriber.is_owed(each) &&
        !subscriber.heard.contains(&each))
      return stage_.violate("a message was neither delivered nor its subscriber closed",
                            fmt::format("message {} at n{} for {}", index, subscriber.node, subscriber.name));
  }
}

}  // namespace quorate::sim::messages
