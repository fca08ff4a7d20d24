// What a client has asked of one shard. The client's side fills it in, and nothing changes it once it has
// been submitted.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "gateway/core/script_cache.h"
#include "gateway/core/shard_map.h"
#include "gateway/forwarding/timing.h"
#include "sessions/tag.h"

namespace quorate::gateway {

inline constexpr Slot kNoSlot = sessions::Tag::kNoSlot;

// The answer to a command that has not run, because its pinned shard is no longer as the command expects.
inline constexpr std::string_view kShardLostSlots = "-TRYAGAIN The shard's slots have moved\r\n";

// The part of a Command that owns no memory.
struct CommandTraits {
  enum class Kind : std::uint8_t {
    kRead,
    kScriptedRead,  // Its own error could pass for a refusal.
    kWrite,         // It must run at most once.
  };
  enum class Carrier : std::uint8_t {
    kShared,    // The link that all clients of its profile share.
    kPrivate,   // A link of its own, because it is large or slow.
    kBlocking,  // The same, and the node may be silent for long.
  };
  // What chose the shard at which it sends messages through a hub.
  enum Route : std::uint8_t {
    kNoRoute = 0,
    kByHub = 1 << 0,   // It is a PUBLISH.
    kByKeys = 1 << 1,  // It is a script or transaction, and the node says whether it has published.
  };
  // A timeout that is written afresh in each send.
  struct Timeout {
    Instant at = kNever;
    std::uint32_t offset = 0;  // Where its argument goes in `arguments`, or 0 if there is none.
    bool in_millis = false;
    bool is_firm = false;  // It also ends any wait for a shard in trouble. Only a read may have that.
  };

  std::uint64_t ticket = 0;
  Instant began_at = kNever;              // For the slow log, which leaves out those with none.
  Duration hasty_wait = kUsualHastyWait;  // How long it is worth, if it is hasty.
  std::uint32_t part = 0;
  Kind kind = Kind::kRead;
  Carrier carrier = Carrier::kShared;
  Route route = kNoRoute;
  // The gateway asks it for itself, and the client hears of no failure. It is worth no wait for a shard in
  // trouble, and is a read on the shared link.
  bool hasty = false;
  bool follows_hub = false;  // It is hasty, but goes to whichever shard has the hub, and outlasts a failover.
  // While its reply is a number other than 0, it goes again with that number as its last argument.
  bool polls = false;
  bool publishes = false;
  bool runs_others = false;    // It is a script or a transaction, whose size says nothing of its work.
  bool may_only_read = false;  // Though it is a write, a shard that refuses writes may answer it.
  bool flushes = false;
  bool has_once = false;
  bool asks_stamp = false;      // For its scripts (K2).
  bool tracked = false;         // Its client may cache the reply.
  bool only_if_repeat = false;  // It is shed, unless its shard finds that its ONCE has run.
  // With no slot it goes to `pinned_shard`, or with none to the map's home.
  Slot slot = kNoSlot;
  ShardIndex pinned_shard = kNoShard;
  std::optional<std::int64_t> recovery;  // The pinned shard's latest recovery, if that matters.
  std::uint32_t preamble_commands = 0;
  std::uint32_t argument_count = 0;
  Timeout timeout;
};

struct Command : CommandTraits {
  // Whether it takes effect in order with its client's other commands for the slot.
  bool is_ordered() const { return pinned_shard == kNoShard; }
  // It names no key, and may change any.
  bool spans_slots() const {
    return slot == kNoSlot && kind == Kind::kWrite && !may_only_read && (runs_others || flushes);
  }
  bool blocks() const { return carrier == Carrier::kBlocking; }
  bool has_expired(Instant now) const { return timeout.is_firm && now >= timeout.at; }
  // Whether GATEWAY PLACE goes first.
  bool keeps_place() const { return blocks() && slot != kNoSlot; }
  // Whether it can be sent with the shortest timeout, to get only what its keys hold already.
  bool has_last_look() const { return keeps_place() && timeout.offset != 0; }
  std::size_t size() const { return preamble.size() + arguments.size(); }

  SlotSet slots;  // With `pinned_shard`, those that it is for, if it is not for any that the shard has.
  // What follows the tag in a GATEWAY EXPECT that goes first, if any does.
  std::vector<std::string> expectation;
  // With `pinned_shard`, a node to take the place of its primary. The command changes that node's settings,
  // goes as a read on a private link, and is not sent again if that link breaks.
  std::unique_ptr<Address> pinned_node;
  std::vector<GivenScript> scripts;  // Those whose bodies it has.
  std::string caller;                // The client's address and name, if a node is to be told them.
  std::string preamble;              // Whole commands to send first, whose replies are dropped.
  std::string arguments;             // Of the command that counts, encoded.
};

}  // namespace quorate::gateway
