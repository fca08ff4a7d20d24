// The one place that says whether a request is sent, waits or is given up. It reads no clock and changes
// nothing.
#pragma once

#include <optional>
#include <variant>

#include "gateway/core/options.h"

namespace quorate::gateway {

// What keeps a request from its answer just now.
enum class Obstacle : std::uint8_t {
  kNone,         // It is about to be sent.
  kBacklog,      // Its node works, but is far behind. That is no trouble, and counts towards no limit.
  kNotReady,     // It lacks a map, a link or its turn, which says nothing against the shard.
  kShardFailed,  // The shard has just refused it, or cannot be reached.
  kFinal,        // No later attempt can succeed, or its client has gone.
};

// What matters about a request and its client.
struct Situation {
  Obstacle obstacle = Obstacle::kNone;
  Instant troubled_since = kNever;     // It is set for kNotReady and kShardFailed.
  Instant retry_at = Instant::min();   // It must not be tried again before this.
  Instant patient_until = kNever;      // Its client's.
  std::optional<Duration> hasty_wait;  // How long it is worth, if the gateway asks it for itself.
  bool in_doubt = false;
  bool shard_is_gone = false;  // Only one shard could say whether it has run, and that one has no slots left.
  bool holds_up_others = false;  // Its client waits behind it for a healthy shard.
  bool client_is_gone = false;
};

// What matters about its shard. The defaults stand for a healthy shard, or for none.
struct ShardHealth {
  // A time in which the shard has failed requests of this kind, with no success between.
  struct Outage {
    Instant since = kNever;
    Instant seen_at;
    bool partial = false;  // It concerns only some keys.
  };

  bool down = false;
  bool loading = false;                // It is down only until a copy has read its disk.
  Instant down_since = kNever;         // When the gateway heard of it.
  Instant loaded_at = Instant::min();  // When it last stopped loading.
  Instant holds_up_since = kNever;     // When its loading first kept back another shard's reply.
  Outage outage;
};

struct Send {
  friend bool operator==(Send, Send) = default;
};
struct WaitUntil {
  Instant due;
  bool or_sooner = false;  // It is also tried whenever other requests are, such as when a link becomes ready.

  friend bool operator==(WaitUntil, WaitUntil) = default;
};
// Which error its client gets. For a request in doubt, that error becomes INDOUBT.
enum class Refuse : std::uint8_t { kWithOwnError, kWithShardsError, kAsOverloaded };

struct Decision {
  std::variant<Send, WaitUntil, Refuse> action;
  bool starts_holding_up = false;  // The caller is to set ShardHealth::holds_up_since to now.
};

// It gives Send only for Obstacle::kNone, and then never WaitUntil. A request with no obstacle, trouble or
// doubt is always sent to a shard with no outage, so the caller need not ask about that.
Decision decide(const Situation& request, const ShardHealth& shard, const Options& limits, Instant now);

// Whether the shard's outage has lasted longer than a request would wait.
bool has_outlasted_patience(const ShardHealth& shard, const Options& limits);

}  // namespace quorate::gateway
