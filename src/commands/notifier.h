// Keyspace notifications: turns the effects that commands, expiry and eviction record into Redis's events.
// Handlers know nothing of it, and it costs them nothing while it is off.
#pragma once

#include <string>
#include <vector>

#include "commands/call.h"
#include "commands/channels.h"
#include "commands/message.h"
#include "keyspace/keyspace.h"

namespace quorate::commands {

// The letters of notify-keyspace-events, in the order in which Redis shows them. Throws std::runtime_error.
std::string canonical_event_classes(std::string_view letters);

class Notifier {
 public:
  Notifier(const keyspace::Keyspace& db, const Channels& channels, std::vector<Message>& messages)
      : db_(db), channels_(channels), messages_(messages) {}

  void set_classes(std::string_view canonical);
  bool enabled() const { return enabled_; }
  // Whether anyone may be waiting to hear of expiry.
  bool reports_expiry() const { return has('x') && has_listeners(); }

  void effect_added(std::string_view key, keyspace::EffectCode code);
  void command_ended(const Call& call) {
    if (!changes_.empty()) report_changes(call);
  }

 private:
  struct Change {
    std::string key;
    keyspace::EffectCode code;
    bool existed;
    std::size_t consumers;  // Of the key's stream before the effect, if that may create one.
  };

  bool has(char letter) const { return enabled_ && classes_.find(letter) != std::string::npos; }
  bool has_listeners() const;
  void report_changes(const Call& call);
  void publish(char event_class, std::string_view event, std::string_view key);

  const keyspace::Keyspace& db_;
  const Channels& channels_;
  std::vector<Message>& messages_;
  std::string classes_;
  bool enabled_ = false;
  std::vector<Change> changes_;  // Of the running command. A run of like effects counts as one.
  std::string channel_;
};

}  // namespace quorate::commands
