// What the parts of an Agent share: the time, the map, this node's own state and the Output being built.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/random.h"
#include "cluster/agent.h"
#include "cluster/state/map.h"
#include "cluster/transport/relay.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

// The facts from which this node's entry is made.
struct Local {
  std::optional<replication::Status> status;
  std::optional<ShardId> wanted_shard;  // NodeEntry::shard.
  bool can_vote = false;
  bool leaving = false;
  bool draining = false;
  bool reassigned = false;
  Tenure abdicated;
  // Records name this node at it, perhaps by a run that an old folder has forgotten.
  std::uint64_t least_version = 0;
};

enum class Reach {
  kEveryone,
  kVoters,  // In a large cluster, only they and this node's shard-mates. The rest soon pull it.
};

class Backoff;

class Context {
 public:
  static constexpr std::size_t kEventsKept = 512;

  Context(const Boot& boot, const Options& settings, Instant start);

  const Options options;
  Instant now;
  Random random;
  const NodeId id;
  const RunId run;
  Map map;
  Local local;
  std::optional<ShardId> home;  // The shard that this node holds or is joining.
  Output out;
  Stats stats;
  std::deque<std::pair<Sender, Message>> loopback;  // Sent to this node by itself.
  Relay relay{*this};

  // Used by this run's ballots or seen in a refusal, so that none is used twice (S8).
  std::uint64_t top_ballot_number = 0;
  Instant last_heard;        // From any other node of the cluster.
  Instant last_trouble;      // A node failed, came back or restarted.
  bool rerouted = false;     // A record that was just learned changes who serves some slot.
  bool map_unsaved = false;  // It has changed in a way that is worth having after a restart.
  bool shard_peer_unsaved =
      false;  // It has news of a shard-mate's new life, which S14 may need after a power cut.

  const NodeEntry& self() const { return map.self(); }
  const Record* home_record() const { return home ? map.record(*home) : nullptr; }
  const Record* led_record() const;  // The same, if it makes this node's copy the primary.
  // The node that plans healing: the first seated run that is staying. To be seated it has learned all that
  // was chosen before its roll, so it never plans from an old disk's map.
  const NodeEntry* rebalancer() const;
  bool leading() const;           // Its shard's record names this copy as the primary.
  bool cluster_stopping() const;  // Most of the roll is leaving.
  bool large_roll() const { return map.roll().seats.size() > options.large_roll; }
  bool isolated() const { return map.nodes().size() > 1 && now - last_heard > 4 * options.node_timeout; }

  // The least time between two passes over a changing map by one part.
  Duration survey_pace() const { return 10ms + 100us * map.nodes().size(); }

  // Whether the time has come. If not, the agent is woken when it does.
  bool due(Instant time) {
    if (time > now) wake_by(time);
    return time <= now;
  }
  void wake_by(Instant time) { out.wake_at = std::min(out.wake_at, time); }
  Duration jittered(Duration mean) { return random.between(mean / 2, mean * 3 / 2); }

  Header header() const;
  void send(const NodeId& to, const Message& message);  // Does nothing if the node is unknown.
  void send(std::span<const NodeId> to, const Message& message);
  // Sends a request that `timer` repeats: by couriers at first, and then directly.
  void ask(std::span<const NodeId> to, const Message& message, const Backoff& timer);
  void send_to_address(const Address& to, const Message& message);
  void reply(const Sender& to, const Message& message) { reply(to, message, header()); }
  void reply(const Sender& to, const Message& message, const Header& as);
  // To every other live node, this one's shard-mates first.
  void broadcast(const Message& message, Reach reach = Reach::kEveryone);
  std::vector<NodeId> shard_peers() const;  // The other nodes in this one's record.

  // Merge into the map, and log what an operator would want to know. Each returns whether it was news.
  bool learn(const NodeEntry& entry);
  bool learn(const Record& record);
  void learn(const News& news);

  void log(Event event);
  const std::deque<Event>& events() const { return events_; }

 private:
  void emit(const Address& to, std::uint64_t key, RunId run, std::string_view head,
            std::span<const std::string> bodies);

  const std::int64_t unix_offset_us_;
  std::deque<Event> events_;
};

// Lets a part skip its work while the map is unchanged.
class Revision {
 public:
  bool changed(const Map& map) { return std::exchange(seen_, map.revision()) != map.revision(); }

 private:
  std::uint64_t seen_ = 0;
};

// The same for work that reads the whole map, which a rack's loss changes a hundred times in a moment.
class PacedRevision {
 public:
  bool due(Context& context) {
    owed_ |= revision_.changed(context.map);
    if (!owed_ || !context.due(next_)) return false;
    owed_ = false;
    next_ = context.now + context.survey_pace();
    return true;
  }

 private:
  Revision revision_;
  bool owed_ = false;
  Instant next_{};
};

// Paces the repeats of a request: each wait is twice the last, up to a limit.
class Backoff {
 public:
  void start(Instant now, Duration first, Duration limit) {
    at_ = now;
    fired_ = 0;
    wait_ = first;
    limit_ = std::max(first, limit);
  }
  bool fire(Context& context) {
    if (!context.due(at_)) return false;
    ++fired_;
    at_ = context.now + wait_;
    wait_ = std::min(wait_ * 2, limit_);
    context.wake_by(at_);
    return true;
  }
  bool repeated() const { return fired_ > 1; }

 private:
  Instant at_ = kNever;
  unsigned fired_ = 0;
  Duration wait_{};
  Duration limit_{};
};

}  // namespace quorate::cluster
