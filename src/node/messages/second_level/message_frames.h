// What a node and a hub say to each other at protocol level 2. A node skips a frame that it does not know.
#pragma once

#include <set>
#include <variant>

#include "base/codec.h"
#include "commands/message.h"
#include "node/links/sized_frames.h"

namespace quorate::node::messages {

struct Want {
  std::string_view name;
  bool pattern = false;
  bool wanted = false;
  std::uint64_t subscribers = 0;
  bool resumed = false;  // They subscribed before this hub was told.
  QUORATE_FIELDS(name, pattern, wanted, subscribers, resumed)
};
struct Noted {};
// It is sent only inside a FullMessage, and keeps its place among the frames.
struct Message {
  std::string_view channel;
  std::string_view text;
  std::uint64_t origin = 0;
  std::uint64_t number = 0;
  QUORATE_FIELDS(channel, text, origin, number)
};
struct Primacy {
  ShardId shard;
  Epoch epoch;
  Epoch failed_before;  // The epoch with which the shard last replaced a primary that had failed.
  QUORATE_FIELDS(shard, epoch, failed_before)
};
struct FullMessage {
  Message message;
  std::uint32_t age_micros = 0;  // If it is sent again, or late.
  std::optional<Primacy> from;   // If a primary published it.
  std::uint64_t publisher = 0;   // With `turn`, a commands::Turn.
  std::uint64_t turn = 0;
  QUORATE_FIELDS(message, age_micros, from, publisher, turn)
};
// A node echoes a probe at once. A hub does so once the nodes have had all that it got before the probe.
struct Probe {};
struct Echo {
  bool partial = false;  // The hub has stopped waiting for some node.
  QUORATE_FIELDS(partial)
};
// It stands for messages that found their link full, or were given up.
struct Dropped {
  std::string_view channel;
  // If it stands for a message that only some nodes may lack.
  std::uint64_t origin = 0;
  std::uint64_t number = 0;
  QUORATE_FIELDS(channel, origin, number)
};
// A node opens each link with one, and sends another when its role changes.
struct Role {
  std::optional<ShardId> leads;
  QUORATE_FIELDS(leads)
};
// The subscribers of something that a node still wants have changed.
struct Count {
  std::string_view name;
  bool pattern = false;
  std::uint64_t subscribers = 0;
  QUORATE_FIELDS(name, pattern, subscribers)
};
// The hub may have passed on messages for a resumed Want before it got that.
struct Missed {
  std::string_view name;
  bool pattern = false;
  QUORATE_FIELDS(name, pattern)
};
// Level 3 is in force.
struct Risen {};
using Frame =
    std::variant<Want, Noted, Message, FullMessage, Probe, Echo, Dropped, Role, Count, Missed, Risen>;

class Sender {
 public:
  Sender(Links& links, Stats& stats) : links_(links), stats_(stats) {}

  void send(LinkId link, const Frame& frame) { send_sized(links_, link, encoded(frame)); }
  void send_message(LinkId link, std::string_view channel, std::string_view frame) {
    if (links_.unsent(link) < kMaxUnsent) {
      dropped_.erase(link);
      return send_sized(links_, link, frame);
    }
    ++stats_.broadcasts_dropped;
    if (dropped_[link].emplace(channel).second) send(link, Dropped{channel});
  }
  void forget(LinkId link) { dropped_.erase(link); }

  // One request's messages are sent all at once, so a link has room for them.
  static constexpr std::size_t kMaxUnsent = commands::kMaxPublishedBytes + (32 << 20);

 private:
  Links& links_;
  Stats& stats_;
  std::map<LinkId, std::set<std::string>> dropped_;  // The channels that a full link has been told of.
};

}  // namespace quorate::node::messages
