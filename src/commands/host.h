// What commands need from the server around them. No call here may call back into the Executor.
#pragma once

#include <string_view>

#include <optional>
#include <span>
#include <string>
#include "base/ids.h"
#include "base/protocol.h"
#include "base/slots.h"
#include "base/time.h"
#include "commands/message.h"
#include "resp/refusals.h"

namespace quorate::commands {

struct Session;

class Host {
 public:
  virtual ~Host() = default;

  // A fresh reading of the monotonic clock.
  virtual Instant clock() = 0;
  // How long this thread has run, which bounds scripts. Reading it may cost a system call.
  virtual Duration processor_time() { return clock().time_since_epoch(); }
  // That is in force in the cluster.
  virtual ProtocolLevel protocol_level() { return highest_protocol_level(); }
  // That this node leads. It is asked only while the gate is open.
  virtual ShardId shard() { return {}; }
  // The tenure that the latest recovery of that shard began, or zero, or nothing if it is not known yet.
  virtual std::optional<Tenure> latest_recovery() { return Tenure(); }
  // Whether this node has a primary that takes the changes of scripts which it passes on.
  virtual bool forwards_writes() { return false; }
  // Whether clients are told that this node is a primary, though it may not lead yet.
  virtual bool is_listed_as_primary() { return false; }
  // If the client takes this node for a shard that is or was down: the error for a command on that whole
  // shard.
  virtual std::string_view stand_in_error(const Session& /*session*/) { return {}; }
  // Whether that shard may be the slot's.
  virtual bool has_stood_in_for(Slot /*slot*/) { return false; }
  // Whether the client's map may lack one of today's shards.
  virtual bool may_miss_a_shard(const Session& /*session*/) { return false; }
  // Whether another primary has refused the running request, so that its client has begun again.
  virtual bool may_start_over(const Session& /*session*/) { return false; }
  // Whether commands that grow must be refused. Called for each of them, so it should be cheap.
  virtual bool out_of_memory() = 0;
  // Whether the data is so far past its limit that no request at all may add to it.
  virtual bool is_far_past_memory_limit() { return false; }
  // Why commands that grow must be refused whatever maxmemory is, if they must. No key is evicted for that.
  virtual std::optional<resp::Reason> shortage() { return std::nullopt; }
  virtual bool may_evict(Slot slot) { return is_open(slot, true); }
  // Whether the gate was open, when the request began, for this slot, or with none for the whole shard, which
  // the running request did not declare.
  virtual bool is_open(std::optional<Slot> slot, bool write) = 0;
  // Whether every write to the slot is here, provided that the next round is confirmed. A standby answers
  // reads, and may lack some.
  virtual bool is_source_of(Slot slot) { return is_open(slot, false); }

  // Queues an encoded message behind the replies that the session already has. Never called for the session
  // whose command is running.
  virtual void push(Session& session, std::string_view message) = 0;
  // Comes before the push of a PUBLISH, which no primary has passed for this subscriber.
  virtual void guard_message(Session& /*subscriber*/) {}
  // Whether a PUBLISH to this channel must be refused, since its hub takes no messages or too few.
  virtual bool is_backed_up(std::string_view /*channel*/, Publishing /*publishing*/) { return false; }
  // For the request that has just run, before its entries go into the stream. Returns them, with those that
  // keep its classic messages. The result is valid until the next call.
  virtual std::string_view route(std::span<Message> /*messages*/, std::string_view entries) {
    return entries;
  }
  // The writes before a classic message are committed, or else in doubt. Its hub passes it to
  // Executor::deliver at each node that wants it. False if this node is in no cluster, and so has no hub.
  virtual bool pass_to_hub(const Message& /*message*/, bool /*may_leave*/) { return false; }
  // Whether the channel's hub has begun to send every message for this name, which the channel matches.
  virtual bool hears(std::string_view /*name*/, bool /*pattern*/, std::string_view /*channel*/) {
    return true;
  }
  // In each lane, this name's subscribers have had all messages up to that place, and will have all later
  // ones.
  virtual Places covered(std::string_view /*name*/, bool /*pattern*/) { return {}; }
  // A classic channel or pattern now has this many subscribers on this node.
  virtual void interest(std::string_view /*name*/, bool /*pattern*/, std::size_t /*subscribers*/) {}
  // A gateway's listener has sent this frame, and has the right to its names. An empty one ends its link.
  virtual void pass_to_own_hub(const Session& /*link*/, std::string_view /*frame*/) {}
  // Of this node's messages up to this number, or with 0 of all: the last one's number, or 0 once they have
  // arrived or are given up.
  virtual std::uint64_t undelivered(std::uint64_t /*through*/) { return 0; }
  // 0 once this node has all that these lanes' hubs had passed on by the time `mark`, or with 0 by now, and
  // they have passed on all of its own. Else the mark to ask about again.
  virtual std::uint64_t unheard(Lanes /*lanes*/, std::uint64_t /*mark*/) { return 0; }
  // At protocol level 4, as a channel's hub: how many subscriptions at the primaries of other shards than
  // this its message would reach.
  virtual std::size_t audience_beyond(ShardId /*shard*/, std::string_view /*channel*/) { return 0; }
  // Whether this node has the slot straight from the primary that had it in that epoch.
  virtual bool follows(Slot /*slot*/, Epoch /*epoch*/) { return true; }
  // Whether the slot's last primary gave it up without having failed.
  virtual bool was_handed_over(Slot /*slot*/) { return false; }
  // The open connection that has this id, or null.
  virtual Session* find_session(std::uint64_t /*id*/) { return nullptr; }
  // The client, as CLIENT INFO shows it.
  virtual std::string describe(const Session& /*session*/) { return {}; }
  // Where the running command has come from.
  virtual std::string sender_address(const Session& /*session*/) { return {}; }
  // Adds what the running command has done to the node's history. `what` holds no secret, key or rule.
  enum class Deed { kFlush, kUser };
  virtual void record(const Session& /*session*/, Deed /*deed*/, std::string_view /*what*/) {}
  // Closes the connection soon, because its user was removed.
  virtual void disconnect(Session& session) = 0;
  // A line from a script, for the node's log.
  virtual void log(std::string_view line) = 0;
};

}  // namespace quorate::commands
