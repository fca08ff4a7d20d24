// A command on its way to a shard: where its present attempt stands, and what the earlier ones have left
// behind.
#pragma once

#include <deque>
#include <variant>

#include "gateway/forwarding/command.h"
#include "resp/fate.h"

namespace quorate::gateway {

class DataLink;
class Origin;
class Session;

// It is not sent, because of an earlier request of its chain, or because its turn is only about to come.
struct Behind {};
// It is the first of its chain, and is in the WaitingRoom.
struct Waiting {
  Instant not_before;
};
// It is among a link's requests in flight.
struct Sent {
  DataLink* link = nullptr;
  std::uint32_t cancels = 0;     // How many of its client's pending cancels it named.
  bool expects = false;          // GATEWAY EXPECT went before it.
  std::uint32_t ahead = 0;       // How many requests were in flight before it.
  bool understood = false;       // The node has accepted that expectation.
  bool overtaken = false;        // Since it was sent, an earlier request has had to go again.
  bool follows_setting = false;  // The reply to a GATEWAY PACE or HELLO comes first.
  bool is_last_look = false;     // It blocks, but its client can wait no longer.
  keyspace::ScriptStamp stamp;   // If it has asked for one.
};
using Attempt = std::variant<Behind, Waiting, Sent>;

enum class Doubt : std::uint8_t {
  kNone,        // No attempt that has ended has run, or still can.
  kInDoubt,     // One may have run, or may yet.
  kCancelling,  // The same, and the command must not run any more, so it is sent as GATEWAY CANCEL.
};

class Request : Command {
 public:
  struct LastSend {
    bool happened = false;
    ShardIndex shard = kNoShard;   // Or the one for which it last waited.
    sessions::Sequence floor = 0;  // Of its session.
    std::uint64_t era = 0;         // Of the map,
    std::int64_t epoch = 0;        // and of its shard.
    Instant at;
    std::uint64_t replaced = 0;  // As in the map.
  };
  struct Trouble {
    void count_failure() { failures += failures < UINT8_MAX ? 1 : 0; }

    Instant since = kNever;
    Doubt doubt = Doubt::kNone;
    bool hopeless = false;       // It is not to be sent again.
    bool tokens_absent = false;  // A primary has found that, as it refused a send.
    std::uint8_t failures = 0;
    std::uint8_t deaths = 0;             // Of primaries that had it in hand.
    std::uint8_t garbled = 0;            // Replies that could not be read.
    unsigned looks_to_stall = 0;         // That Paths must take before it replaces this one's link again.
    std::unique_ptr<Address> broken_by;  // The node that closed the link of the last send.
    // The scripts that a shard has asked for. One with no mark stands for a script that the gateway lacks.
    std::vector<std::shared_ptr<const Script>> needed;
    bool awaited_script = false;  // It has been sent again behind another request that had one of them.
    // An error that every new send would get. It is given once no earlier send can run.
    std::unique_ptr<resp::Refusal> last_word;
    // Its error, unless its shard finds that its ONCE has run. Only the shard knows, so it is still sent.
    std::unique_ptr<resp::Refusal> unless_repeat;
  };
  struct LargeReply {
    std::size_t bytes = 0;       // Once a node has refused the request for them.
    Instant queued_at = kNever;  // For its turn among those with large replies.
  };

  const Command& command() const { return *this; }
  Sent* sent() { return std::get_if<Sent>(&attempt); }
  const Sent* sent() const { return std::get_if<Sent>(&attempt); }
  bool is_behind() const { return std::holds_alternative<Behind>(attempt); }
  bool in_doubt() const { return trouble.doubt != Doubt::kNone; }
  // If it is given up now.
  resp::Fate fate() const {
    return in_doubt() || (has_once && !trouble.tokens_absent) ? resp::Fate::kUnknown : resp::Fate::kNotRun;
  }
  bool is_cancelling() const { return trouble.doubt == Doubt::kCancelling; }
  bool writes() const { return command().kind == Kind::kWrite; }
  // Only its node can tell whether a ONCE is a repeat, so no other request's refusal may answer it.
  bool surely_writes() const { return writes() && !may_only_read && !has_once; }
  // A read goes as a write if its reply is to be stored.
  bool goes_as_write() const { return sent_as == Kind::kWrite; }
  bool is_tagged() const { return sent_as != Kind::kRead; }

  // For one that is sent: the replies to GATEWAY EXPECT and GATEWAY PLACE, and all that precede its own.
  std::uint32_t hints() const { return (sent()->expects ? 1 : 0) + (keeps_place() ? 1 : 0); }
  std::uint32_t dropped_replies() const { return is_cancelling() ? 0 : preamble_commands + hints(); }

  void put_in_doubt() { trouble.doubt = std::max(trouble.doubt, Doubt::kInDoubt); }
  // It is no longer sent, so those behind it have lost their place.
  void take_back();
  // For one with no tag. It keeps only its places, in its chain and among the blocked clients.
  void forget_attempts();

  Origin* origin = nullptr;
  Attempt attempt;
  Kind sent_as = Kind::kRead;
  // Its neighbours among the client's unanswered requests for the slot.
  Request* earlier = nullptr;
  Request* later = nullptr;
  // Its tag, once it has gone as a write.
  std::shared_ptr<Session> session;
  sessions::Sequence sequence = 0;
  sessions::Stamp stamp = 0;

  LastSend last_send;
  Trouble trouble;
  resp::Refusal error;  // What its client gets if the gateway gives up now. It may have no text.
  LargeReply large_reply;
  std::uint64_t dialled = 0;  // The pool's memory of its asking for a private link.
  std::int64_t place = 0;     // Among the clients that are blocked at its shard, once a node has given one.
  std::int64_t poll_number = 0;  // The last reply of one that polls.

 private:
  friend class Requests;
};

// Owns all requests, and uses their memory again.
class Requests {
 public:
  Command& blank();
  static Request& holding(Command& blank) { return static_cast<Request&>(blank); }
  void free(Request& request);
  std::size_t bytes_in_use() const { return (all_.size() - free_.size()) * sizeof(Request); }

 private:
  std::deque<Request> all_;
  std::vector<Request*> free_;
};

}  // namespace quorate::gateway
