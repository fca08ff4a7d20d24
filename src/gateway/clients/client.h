// An application's connection: what it has set up, and the replies that it is owed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/prefetch.h"
#include "commands/tracking.h"
#include "gateway/clients/reply_queue.h"
#include "gateway/clients/subscriber.h"
#include "gateway/core/script_cache.h"
#include "gateway/forwarding/origin.h"
#include "overload/input_claim.h"
#include "resp/request_parser.h"
#include "serving/pipeline_order.h"

namespace quorate::gateway {

class Broadcast;
class Clients;

// Writes one reply from those to a command's parts, which are in the order of the parts. What may be
// large is quoted from them.
using Combine = std::function<void(std::span<const std::string> parts, Joiner& reply)>;

// Where a client connected from, and the address at which it knows the gateway.
struct Endpoints {
  std::string peer;
  Address local;
  bool remote = false;  // The peer is beyond loopback.
};

struct Client final : SocketUser, Origin, Subscriber::User {
  // Why it reads no further request for now.
  enum class Wait : std::uint8_t {
    kNone,
    kRoom,       // It has too much in flight.
    kTurn,       // At the gateway's thread, or at a shard that is behind.
    kQuiet,      // Until all that it has sent is answered.
    kReader,     // It has too much output unsent.
    kRecords,    // All clients together have too many requests under way for one with many parts.
    kVerdict,    // On `candidate`.
    kMap,        // A newer one than `map_seen`, until `map_awaited_until`.
    kPause,      // Until `paused_until`.
    kBroadcast,  // The links of `awaited_broadcast`.
    kLeaving,    // For the gateway that has replaced this one.
  };
  struct Gather {
    std::vector<std::string> parts;
    std::size_t missing = 0;
    Combine combine;
  };
  struct Transaction {
    std::string commands;  // Encoded, from MULTI on.
    std::uint32_t count = 1;
    Slot slot = kNoSlot;
    bool writes = false;
    bool surely_writes = false;  // A ONCE may turn out to be a repeat.
    Publishes publishes = Publishes::kNo;
    bool has_once = false;  // One was sent in it, even if that was refused.
    bool rejected = false;
    bool cross_slot = false;
    std::optional<std::string> denial;  // Of its MULTI.
    std::vector<GivenScript> given;
    std::map<std::string, bool>
        scripts;  // Below level 5, by hash: whether the shard must have it beforehand.
  };
  struct Watches {
    Slot slot;
    std::size_t count = 0;  // WATCH commands that have not failed.
    bool failed = false;
    std::uint64_t failed_until = 0;  // A MULTI before this place was sent unaware that a WATCH had failed.
    std::string versions;            // A GATEWAY SINCE for each that has been answered, encoded.
    std::uint32_t version_count = 0;
  };
  // What Turns knows of a client that has had to wait for one.
  struct Claim : overload::InputClaim {
    explicit Claim(Client& client) : InputClaim(client.position), client(client) {}

    Client& client;
    overload::Scheduler* queue = nullptr;  // While it waits.
    std::size_t next_request_bytes = 0;    // At most, while it waits for a shard.
    // Of the stretch of input that is being refused. With no shard, the gateway itself is overloaded.
    SlotSet shed_slots;
    ShardIndex refused_shard = kNoShard;
    std::uint64_t refused_by_gateway = 0;  // Not yet counted.
    Instant spread_at = Instant::min();    // When such a stretch last had a request for another shard.
    bool gave_up = false;
  };
  // A command for every shard.
  struct FanOut {
    SlotSet left = SlotSet::all();  // No part has answered for them yet.
    std::vector<std::string> parts;
    std::size_t bytes = 0;                     // Of `parts`.
    std::vector<ShardIndex> shards;            // Beside `parts`.
    bool confirmed = false;                    // The second pass of Cover::kShardsAndHeirs is over.
    std::uint64_t outdated_map = 0;            // The version of the map that this pass has found to be old.
    std::optional<std::int64_t> flush_number;  // In the second pass of a SCRIPT FLUSH.
  };
  // A WAIT or WAITAOF.
  struct Confirming {
    Instant deadline;
    std::optional<std::vector<std::string>> parts;  // Of the latest round of questions.
  };
  // The questions about its user's rights for the request at this position.
  struct RightsCheck {
    std::uint64_t position = UINT64_MAX;
    int rounds = 0;
    bool answered = false;
  };
  // A write that has failed, until its error has left.
  struct UntoldFailure {
    Ticket ticket = 0;
    bool in_doubt = false;
  };
  // What the hub has said for the PUBLISH under ONCE at this position.
  struct Counted {
    std::uint64_t position;
    std::string counts;  // Encoded.
  };
  // A change of subscriptions that the nodes have yet to confirm.
  struct Subscribing {
    Ticket ticket;
    ChannelKind kind;
    std::vector<std::string> added;
    std::string confirmations;
  };

  Client(Clients& clients, Socket& socket, Endpoints endpoints)
      : clients(clients), socket(&socket), endpoints(std::move(endpoints)), replies(socket) {}

  bool subscribed() const { return subscriber && !subscriber->empty(); }
  bool quiet() const { return requests() == 0 && !subscribing; }
  // What it has begun needs further requests, or a further run of one that was put off.
  bool is_amid_commands() const {
    return transaction || watches || candidate || fan_out || confirming || stream_ids || awaited_broadcast ||
           counted;
  }
  bool needs_looks() const { return (wait != Wait::kNone && wait != Wait::kTurn) || closing; }
  bool is_being_shed() const { return claim && claim->sheds(position); }
  std::size_t memory() const;
  // These are in refusals.cpp.
  serving::PipelineOrder& refusals();
  bool is_behind_refusal() const { return refusals_or_null && !refusals_or_null->ends_by(position); }
  // For a request that is refused before it is submitted, and counts as one for any key of the slot.
  void note_refusal(resp::Reason reason, Slot slot, std::uint64_t until);
  // Gives a last word to a request that begins `at` that place of the input, if it depends on a refused one.
  void hold_back(Request& request, std::uint64_t at);
  void extend_unawareness();
  bool is_writer(std::uint64_t number) const { return number != 0 && number == writer; }
  void on_invalidation(std::string_view push);
  // Both are in gathering.cpp. Each closes the client rather than take more memory than it may have.
  void gather(Ticket ticket, std::uint32_t part, std::string_view reply);
  void join(Ticket ticket, std::vector<std::string> parts, const Combine& combine);

  std::size_t on_input(std::string_view bytes) override;
  void on_preview() const override { prefetch_bytes(this, sizeof *this); }
  void expect_answer() const override { prefetch_bytes(socket, Socket::kHotBytes); }
  void on_hidden_input() override;
  void on_end_of_input() override;
  bool on_reset() override;
  void on_broken(std::string_view why) override;
  void on_answer(Ticket ticket, std::uint32_t part, std::string_view reply) override;
  bool has_room_for(Ticket ticket, std::size_t reply_bytes) const override;
  bool awaits_element() const override;
  void on_write_failed(Ticket ticket, bool in_doubt) override;
  void on_refusal(const Request& refused, resp::Reason reason) override;
  void drop_cache() override;
  void on_tracked_read_failed(const Command& read) override;
  bool consents_to_shedding(ShardIndex shard, std::size_t requests, Instant now) override;
  std::string sender() const override;
  void on_message(std::int64_t count, std::string_view elements) override;
  bool has_room_for_message(std::size_t bytes) override;
  void on_subscribed(std::string_view error) override;
  void on_subscription_broken() override;

  Clients& clients;
  Socket* socket;  // Null once it is closed.
  const Endpoints endpoints;
  ReplyQueue replies;
  resp::RequestParser parser;
  std::unique_ptr<Claim> claim;
  // Null unless a refusal may bear on requests that are still to be read.
  std::unique_ptr<serving::PipelineOrder> refusals_or_null;
  Wait wait = Wait::kNone;
  bool listed = false;       // For a look in the next turn.
  bool closing = false;      // It is closed once it has its replies.
  bool stray_once = false;   // Since its last MULTI, it has sent a ONCE that no transaction took.
  bool input_ended = false;  // It is closing once it has no whole request left.
  bool hung_up = false;      // It has ended its input with requests unanswered, and may have left.
  bool closed = false;
  bool admitted = false;          // It counts towards the most clients.
  bool leaving = false;           // It begins nothing new, so that a Handover can pass it on.
  bool doomed = false;            // It is closed in the next turn.
  bool blocking = false;          // Its last request was a blocking command.
  std::optional<Slot> sole_slot;  // Of its requests in flight, if they all have the same.
  bool only_publishing = false;   // None of them is a write that publishes nothing.
  std::uint64_t position = 0;     // Of its next request, in its input.
  std::optional<UntoldFailure> untold_failure;
  std::size_t counted_bytes = 0;
  // A client that stays blocked on a key is read on, or the end of its input would stay unseen, and it could
  // take an element.
  Instant read_on_from = kNever;
  Instant opened_at;
  Instant active_at;
  Instant trusted_at;  // When it connected, or was last seen to be logged in.

  std::shared_ptr<Login> login;  // Null until a node has accepted one.
  std::string share_of;          // The user as whom it took another's place, whoever it has become since.
  std::shared_ptr<Login> candidate;
  Instant candidate_since;
  Instant map_awaited_until = kNever;
  std::uint64_t map_seen = 0;
  Instant paused_until;
  resp::Protocol protocol = resp::Protocol::kResp2;
  std::string name;
  std::string library_name;
  std::string library_version;

  absl::flat_hash_map<Ticket, Gather> gathers;
  std::size_t gathered_bytes = 0;
  std::unique_ptr<FanOut> fan_out;
  std::unique_ptr<Confirming> confirming;
  std::unique_ptr<Transaction> transaction;
  RightsCheck rights_check;
  std::unique_ptr<Watches> watches;
  std::unique_ptr<Counted> counted;
  std::unique_ptr<Subscriber> subscriber;
  std::unique_ptr<Subscribing> subscribing;
  std::unique_ptr<commands::Tracking> tracking;
  std::shared_ptr<Broadcast> broadcast;  // With BCAST.
  std::shared_ptr<Broadcast> awaited_broadcast;
  std::string keys_to_track;              // Of its open transaction or its blocking read, encoded.
  std::optional<std::string> stream_ids;  // A reply that says what `$` stands for in the next XREAD.
};

// The error for a request behind one that was refused for this reason.
resp::Refusal error_behind(resp::Reason earlier);

}  // namespace quorate::gateway
