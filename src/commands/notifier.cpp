#include "commands/notifier.h"

#include <fmt/core.h>

#include "commands/key_events.h"
#include "keyspace/stream/stream.h"

namespace quorate::commands {
namespace {

using Cause = keyspace::Keyspace::Cause;

constexpr std::string_view kAllClasses = "g$lshzxetd";
constexpr std::string_view kChannelKinds = "KE";

bool may_create_consumer(keyspace::EffectCode code) {
  return code == keyspace::stream_effects::SetConsumer::kCode ||
         code == keyspace::stream_effects::SetPending::kCode;
}

std::size_t count_consumers(const keyspace::Item* item) {
  const keyspace::Stream* const stream = item == nullptr ? nullptr : item->as<keyspace::Stream>();
  if (stream == nullptr) return 0;
  std::size_t count = 0;
  for (const auto& [name, group] : stream->groups()) count += group.consumers.size();
  return count;
}

}  // namespace

std::string canonical_event_classes(std::string_view letters) {
  if (letters.find_first_not_of(fmt::format("An{}{}", kAllClasses, kChannelKinds)) !=
      std::string_view::npos) {
    throw std::runtime_error("notify-keyspace-events takes only the letters of KEAg$lshzxetn");
  }
  const auto given = [&](std::string_view known) {
    std::string found(known);
    std::erase_if(found, [&](char letter) { return letters.find(letter) == std::string_view::npos; });
    return found;
  };
  const bool all = given("A") == "A" || given(kAllClasses) == kAllClasses;
  return (all ? "A" : given(kAllClasses)) + given("n") + given(kChannelKinds);
}

void Notifier::set_classes(std::string_view canonical) {
  classes_ = canonical.starts_with('A') ? fmt::format("{}{}", kAllClasses, canonical.substr(1)) : canonical;
  enabled_ = classes_.find_first_of(kChannelKinds) != std::string::npos &&
             classes_.find_first_not_of(kChannelKinds) != std::string::npos;
}

bool Notifier::has_listeners() const {
  return !channels_.all(kPlainChannel).empty() || !channels_.all(kChannelPattern).empty() ||
         !channels_.all(kEventPattern).empty() || !channels_.all(kEventChannel).empty();
}

void Notifier::effect_added(std::string_view key, keyspace::EffectCode code) {
  if (!enabled_ || !has_listeners()) return;
  switch (db_.cause()) {
    case Cause::kKeyExpiry:
      return publish('x', "expired", key);
    case Cause::kEviction:
      return publish('e', "evicted", key);
    case Cause::kFieldExpiry:
      return code == keyspace::kDeleteKey ? publish('g', "del", key) : publish('x', "hexpired", key);
    case Cause::kCommand:
      break;
  }
  const bool repeats = !changes_.empty() && changes_.back().code == code && changes_.back().key == key;
  if (repeats && code != keyspace::kPutString) return;
  const keyspace::Item* const item =
      has('n') || may_create_consumer(code) ? db_.peek(db_.slot(), key) : nullptr;
  changes_.push_back(
      {std::string(key), code, item != nullptr, may_create_consumer(code) ? count_consumers(item) : 0});
}

void Notifier::report_changes(const Call& call) {
  // What is left after the commands that another one ran is its own bookkeeping, such as a ONCE token.
  if (call.command.has(kRunsOthers)) changes_.clear();
  absl::InlinedVector<std::string_view, 4> reported;                     // Of the key in hand.
  absl::InlinedVector<std::pair<KeyEvent, std::string_view>, 4> events;  // Each with its key.
  const bool sets_many = call.command.has(kRepeatsKeys);
  for (std::size_t i = 0; i < changes_.size(); ++i) {
    const auto& [key, code, existed, consumers] = changes_[i];
    if (i == 0 || key != changes_[i - 1].key || sets_many) {
      reported.clear();
      if (!existed && code != keyspace::kDeleteKey) events.push_back({{'n', "new"}, key});
    }
    if (may_create_consumer(code)) {
      constexpr std::string_view kCreated = "xgroup-createconsumer";
      if (std::ranges::count(reported, kCreated) == 0 &&
          count_consumers(db_.peek(db_.slot(), key)) > consumers)
        events.push_back({{'t', reported.emplace_back(kCreated)}, key});
      continue;
    }
    for (const KeyEvent event : events_for(call, key, code, reported.empty())) {
      if (std::ranges::count(reported, event.name) != 0) continue;
      reported.push_back(event.name);
      events.push_back({event, key});
    }
  }
  if (call.command.has(kMovesData))
    std::ranges::stable_sort(events, {}, [](const auto& pair) { return place_of(pair.first.name); });
  for (const auto& [event, key] : events) publish(event.event_class, event.name, key);
  changes_.clear();
}

void Notifier::publish(char event_class, std::string_view event, std::string_view key) {
  if (!has(event_class)) return;
  const auto send = [&](std::string_view prefix, std::string_view subject, std::string_view text) {
    channel_.assign(prefix).append(subject);
    // Many fields of a hash may expire together.
    const auto repeats = [&](const Message& sent) { return sent.channel == channel_ && sent.text == text; };
    if (event == "hexpired" &&
        std::ranges::any_of(std::span(messages_).last(std::min<std::size_t>(2, messages_.size())), repeats))
      return;
    if (channels_.wants_event(channel_))
      messages_.push_back({Message::Reach::kNode, channel_, std::string(text)});
  };
  if (has('K')) send("__keyspace@0__:", key, event);
  if (has('E')) send("__keyevent@0__:", event, key);
}

}  // namespace quorate::commands
