// The clients that share one set of links, by what they subscribe to. The feeds tell it what they have heard.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>

#include "gateway/core/directory.h"

namespace quorate::gateway {

enum class ChannelKind : std::uint8_t { kPlain, kPattern, kShard };

struct Topic {
  // The command that subscribes to it.
  std::string_view verb() const {
    return kind == ChannelKind::kPlain     ? "subscribe"
           : kind == ChannelKind::kPattern ? "psubscribe"
                                           : "ssubscribe";
  }
  // Its subscribers have asked for keyspace notifications.
  bool names_events() const { return kind != ChannelKind::kShard && name.starts_with("__key"); }
  // So may those of a pattern such as *:expired.
  bool may_have_events() const;
  // Of a shard channel, or of the one key whose events it brings.
  std::optional<Slot> slot() const;

  ChannelKind kind;
  std::string name;

  friend auto operator<=>(const Topic&, const Topic&) = default;
};

// A client's command is answered once every copy of its claim has been dropped. A claim may be null.
using Claim = std::shared_ptr<const void>;

// A client gets no message from before it came. Each kind of feed says what its marks mean.
using Mark = std::int64_t;

// None of these may change a subscription.
class Member {
 public:
  virtual void hear(const Topic& topic, std::int64_t count, std::string_view elements) = 0;  // Encoded.
  virtual void miss() = 0;
  virtual void refuse(const Topic& topic, std::string_view error) = 0;

 protected:
  ~Member() = default;
};

class Topics {
 public:
  std::size_t clients(const Topic& topic) const;
  bool empty() const { return seats_.empty(); }
  void add(const Topic& topic, std::uint64_t client, Member& member, Mark from);
  void remove(const Topic& topic, std::uint64_t client);

  // Calls visit(topic) for the channel, and for each pattern that matches it.
  void for_each_match(std::string_view channel, const std::function<void(const Topic&)>& visit) const;
  void deliver(const Topic& topic, std::string_view channel, std::string_view text,
               Mark mark = INT64_MAX) const;
  // Closes those who may have missed a message.
  void miss(const Topic& topic) const;
  void miss_all() const;
  // Those whose command still waits get the error, and the others are closed.
  void refuse(const Topic& topic, std::string_view error) const;
  void refuse_all(std::string_view error, const std::function<bool(const Topic&)>& concerns) const;

 private:
  struct Seat {
    Member* member;
    Mark from;
  };

  void for_each_seat(const Topic& topic, const auto& visit) const;

  std::map<Topic, absl::btree_map<std::uint64_t, Seat>> seats_;
};

// What the feeds of one login work with.
struct FeedParts {
  Dialler& dialler;
  const ShardMap& map;
  Directory& directory;
  const std::shared_ptr<Login> login;
  const bool stale_reads;  // Only then may it listen at a standby.
  const Topics& topics;
  bool& stirred;  // A feed sets it to get a turn at once.
};

}  // namespace quorate::gateway
