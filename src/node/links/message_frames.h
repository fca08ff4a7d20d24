// What a node and a hub say to each other. A node skips a frame that it does not know.
#pragma once

#include <set>
#include <variant>

#include "base/codec.h"
#include "commands/message.h"
#include "node/links/links.h"

namespace quorate::node::messages {

struct Want {
  std::string_view name;
  bool pattern = false;
  bool wanted = false;
  QUORATE_FIELDS(name, pattern, wanted)
};
struct Noted {};
struct Message {
  std::string_view channel;
  std::string_view text;
  std::uint64_t origin = 0;
  std::uint64_t number = 0;
  QUORATE_FIELDS(channel, text, origin, number)
};
// The rest are of protocol level 2.
struct FullMessage {
  Message message;
  std::uint32_t age_micros = 0;  // If it is sent again, or late.
  QUORATE_FIELDS(message, age_micros)
};
// A node echoes a probe at once. A hub does so once the nodes have had all that it got before the probe.
struct Probe {};
struct Echo {};
// It stands for messages that found their link full.
struct Dropped {
  std::string_view channel;
  QUORATE_FIELDS(channel)
};
// A node opens each link with one. The hub's answer has a number that is its own until it restarts.
struct Greeting {
  std::uint64_t run = 0;
  QUORATE_FIELDS(run)
};
using Frame = std::variant<Want, Noted, Message, FullMessage, Probe, Echo, Dropped, Greeting>;

class Sender {
 public:
  Sender(Links& links, Stats& stats) : links_(links), stats_(stats) {}

  void send(LinkId link, const Frame& frame) { send_encoded(link, encoded(frame)); }
  void send_message(LinkId link, std::string_view channel, std::string_view frame) {
    if (links_.unsent(link) < kMaxUnsent) {
      dropped_.erase(link);
      return send_encoded(link, frame);
    }
    ++stats_.broadcasts_dropped;
    if (dropped_[link].emplace(channel).second) send(link, Dropped{channel});
  }
  void forget(LinkId link) { dropped_.erase(link); }

  // One request's messages are sent all at once, so a link has room for them.
  static constexpr std::size_t kMaxUnsent = commands::kMaxPublishedBytes + (32 << 20);

 private:
  void send_encoded(LinkId link, std::string_view frame) {
    std::string size;
    ByteWriter(size).fixed<std::uint64_t>(frame.size());
    links_.send(link, size, frame);
  }

  Links& links_;
  Stats& stats_;
  std::map<LinkId, std::set<std::string>> dropped_;  // The channels that a full link has been told of.
};

}  // namespace quorate::node::messages
