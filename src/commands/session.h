// What commands remember about one client. The server's connection derives from it, and keeps it at one
// address from Executor::open to Executor::close.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/protocol.h"
#include "base/slots.h"
#include "commands/message.h"
#include "keyspace/flush_mark.h"
#include "resp/writer.h"

namespace quorate::commands {

struct Blocked;
struct Listing;
struct Subscriptions;
struct Tracking;
struct Transaction;
struct User;

// A gateway's copy of a script that the shard may lack.
struct OfferedScript {
  std::optional<keyspace::FlushMark> mark;  // None if the gateway lacks the script too.
  std::string body;
};

// What a gateway takes for granted about the shard that gets one of its tagged requests.
struct Expectation {
  std::string tag;
  SlotSet slots;                   // The shard serves them, and a command on all keys covers only them.
  std::optional<Tenure> recovery;  // Its latest recovery.
  std::optional<std::uint64_t>
      replaced;                      // The last replacement of the data before the client's writes (B13).
  std::vector<std::string> scripts;  // It has them. Only gateways of 0.3.1, or at level 4, name any.
  std::map<std::string, OfferedScript, std::less<>> offered;  // By hash.
  std::uint64_t flush_number = 0;                             // For its SCRIPT FLUSH (K2).
  std::vector<std::string> fences;        // Tags of writes that must not run after the request.
  Turn turn;                              // Of the messages that it publishes.
  std::optional<messaging::Trail> trail;  // Those follow it, and the answer extends it.
  std::vector<ChannelCount> counts;       // What PUBLISH is to answer for these channels.
  // It is an EXEC that aborts unless the link has watches, which a refusal therefore need not end.
  bool watched = false;
  bool tells_of_messages = false;  // Its answer shows whether it may have published.
  bool large = false;              // Its reply may be of any size.
  bool only_repeat = false;        // It is shed, unless it is a repeat under ONCE.
  bool tracks = false;             // The link is to hear when the keys that it reads change.
  std::uint64_t writer = 0;        // Names its client in the invalidations that it causes, unless it is 0.
  bool in_force = false;           // The request is running.
};

struct Session {
  Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // For CLIENT LIST.
  std::string_view user_name() const;
  int queued_commands() const;  // -1 outside MULTI.
  std::size_t watched_keys() const;
  struct SubscriptionCounts {
    std::size_t channels = 0, patterns = 0, shard_channels = 0;

    bool operator==(const SubscriptionCounts&) const = default;
  };
  SubscriptionCounts subscription_counts() const;
  bool takes_codes() const { return gateway_level != 0; }  // With its refusals.
  bool tracks_for_gateway() const { return expectation && expectation->in_force && expectation->tracks; }
  std::size_t held_bytes() const;  // Memory taken by queued commands, watches, subscriptions and a wait.

  std::uint64_t id = 0;  // Set by the server.
  std::string name;
  resp::Protocol protocol = resp::Protocol::kResp2;
  bool monitoring = false;
  bool authenticated = false;
  bool readonly = false;     // It sent READONLY, so a replica answers its reads.
  bool stale_reads = false;  // It sent STALEREADS, so a standby answers its reads.
  bool in_multi = false;
  bool stray_once = false;   // Since its last MULTI, it has sent a ONCE that no transaction took.
  bool may_publish = true;   // False if its request was sent unaware that an earlier write was refused.
  bool patient = false;      // It is a gateway's link, and few of its requests are those of eager clients.
  bool gateway = false;      // It is a link of a gateway, which routes a transaction as a whole.
  bool hears_turns = false;  // It has sent GATEWAY RUN, so its messages' ids are whole.
  bool listens = false;      // It has sent GATEWAY LISTEN.
  bool proven_operator = false;     // By QUORATE PROVE.
  bool closing = false;             // It sent QUIT: read no more, and close once its replies have left.
  ProtocolLevel gateway_level = 0;  // By GATEWAY HELLO, once the gateway has had a map.
  std::uint64_t place = 0;          // Among blocked clients, for its next wait, if GATEWAY PLACE has set one.
  std::uint64_t offer = 0;          // The place for which it was last told READY, until its next request.
  Epoch resumes_from;               // For its next SSUBSCRIBE, by GATEWAY RESUME.
  std::size_t largest_reply = SIZE_MAX;  // By GATEWAY LIMIT.
  std::shared_ptr<const User> user;
  std::shared_ptr<const User> gateway_user;  // The gateway's own, if its link has given that login.
  std::uint64_t password = 0;                // User::tag_of the one with which it logged in.
  std::uint64_t challenge = 0;               // Of QUORATE PROVE, until it is answered.

  // Each is null unless in use, so that an idle connection stays small.
  std::unique_ptr<Transaction> transaction;
  std::unique_ptr<Blocked> blocked;
  std::unique_ptr<Subscriptions> subscriptions;
  std::unique_ptr<Expectation> expectation;
  std::unique_ptr<Listing> listing;
  std::unique_ptr<Tracking> tracking;
};

// Whether CLIENT SETNAME and SETINFO may take this value.
bool is_printable_word(std::string_view text);

}  // namespace quorate::commands
