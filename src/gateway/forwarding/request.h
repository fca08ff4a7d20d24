// A request on its way to a shard, and the client that it came from.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "commands/message.h"
#include "gateway/forwarding/written_shards.h"
#include "sessions/tag.h"

namespace quorate::gateway {

class DataLink;
struct Profile;

inline constexpr Slot kNoSlot = sessions::Tag::kNoSlot;

// The answer to a request that has not run, because its pinned shard no longer has the slots that it is for.
inline constexpr std::string_view kShardLostSlots = "-TRYAGAIN The shard's slots have moved\r\n";

// Numbers writes, and knows below which number all are settled, so that the shard may drop their replies.
class Session {
 public:
  explicit Session(sessions::SessionId id) : id_(id) {}

  sessions::SessionId id() const { return id_; }
  sessions::Sequence floor() const { return floor_; }
  std::size_t window() const { return settled_.size(); }

  sessions::Sequence take_number() {
    settled_.push_back(false);
    return floor_ + settled_.size() - 1;
  }
  void settle(sessions::Sequence sequence) {
    settled_[sequence - floor_] = true;
    for (; !settled_.empty() && settled_.front(); settled_.pop_front()) ++floor_;
  }

  // Replies that have been delivered, and that a shard has not been told to drop.
  struct Kept {
    sessions::Sequence through = 0;
    std::size_t bytes = 0;
  };
  std::map<ShardIndex, Kept> kept;

 private:
  const sessions::SessionId id_;
  sessions::Sequence floor_ = 1;
  std::deque<bool> settled_;  // From the floor up.
};

// A client, as the forwarder sees it. It must outlive its requests.
class Origin {
 public:
  // Called once for each request, perhaps from inside send_submitted(). It must not call the forwarder.
  virtual void on_answer(std::uint64_t ticket, std::uint32_t part, std::string_view reply) = 0;

  virtual bool has_room_for(std::uint64_t /*ticket*/, std::size_t /*reply_bytes*/) const { return true; }
  // Whether the client has closed its end by now. It costs a system call.
  virtual bool has_hung_up() const { return false; }
  // A write of its own has been refused, or left in doubt. on_answer() follows.
  virtual void on_write_failed(std::uint64_t /*ticket*/, bool /*in_doubt*/) {}

  std::size_t requests() const { return requests_; }
  std::size_t request_bytes() const { return request_bytes_; }
  // A guess at the size of its next replies, which falls slowly and rises at once.
  std::size_t reply_size() const { return reply_size_; }

  struct Published {
    Instant at;
    std::uint8_t routes = 0;  // Of Request::Route.
  };

  std::uint64_t id = 0;
  std::map<ShardIndex, Published> published;  // Where its messages may still be on their way from.
  Profile* profile = nullptr;                 // It may change only while there is no request and no watch.
  commands::Turn turn;
  std::uint64_t publishes_on = 0;  // The number of a link.
  WrittenShards written_shards;
  bool doubted = false;           // A write has been left in doubt since its last WAIT or WAITAOF.
  bool denied = false;            // A request has failed because the nodes no longer accept its login.
  bool eval_denied = false;       // A transaction has queued an EVAL that its user may not run.
  std::optional<Slot> held_back;  // The slot of a request that waits for these to end.
  bool is_internal = false;       // It is no client.

 protected:
  ~Origin() = default;

 private:
  friend class Forwarder;

  std::size_t requests_ = 0;
  std::size_t request_bytes_ = 0;
  std::size_t reply_size_ = 256 << 10;
  std::size_t small_replies_ = SIZE_MAX / 2;  // Since a node last put one off as large.
  Instant patient_until_ = kNever;            // After this, nothing of its own waits for a shard.
  Instant answered_at_ = Instant::min();
  bool gone_ = false;                   // Nothing more is sent for it.
  bool unblocked_ = false;              // Its blocking commands are to end.
  bool wait_ended_ = false;             // One of them has been ended, so no later one starts.
  std::uint64_t answered_through_ = 0;  // The highest ticket that a node has answered, plus 1,
  ShardIndex answered_by_ = kNoShard;   // and at which shard.
  // The tags of its writes that were left in doubt, by slot or by Tag::for_shard(). A late send must not undo
  // its next write there.
  std::multimap<Slot, std::string> fences_;
  std::vector<DataLink*> blocked_links_;
  DataLink* watch_link_ = nullptr;
  bool watch_lost_ = false;
};

struct Request {
  enum class Kind : std::uint8_t {
    kRead,
    kScriptedRead,  // Its own error could pass for a refusal.
    kWrite,         // It must run at most once.
  };
  enum class Carrier : std::uint8_t {
    kShared,    // The link that all clients of its profile share.
    kPrivate,   // A link of its own, because it is large or slow.
    kBlocking,  // The same, and the node may be silent for long.
    kWatch,     // A WATCH, on the link that the client then keeps.
    kWatched,   // An EXEC, on that link.
  };
  enum class Worth : std::uint8_t {
    kFull,
    // The gateway asks it for itself, and the client hears of no failure. It is worth no wait for a shard in
    // trouble, and is a read on the shared link.
    kHasty,
  };
  // What chose the shard at which it sends messages through a hub.
  enum Route : std::uint8_t {
    kNoRoute = 0,
    kByTag = 1 << 0,   // The channel's.
    kByHome = 1 << 1,  // Its channel has no hash tag.
    kByKeys = 1 << 2,  // It is a script or transaction, and the node says whether it has published.
  };
  // A timeout that is written afresh in each send.
  struct Timeout {
    Instant at = kNever;
    std::uint32_t offset = 0;  // Where its argument goes in `arguments`, or 0 if there is none.
    bool in_millis = false;
  };
  // For an EVALSHA whose script only one shard is known to have. At any other shard it goes as an EVAL.
  struct Script {
    std::shared_ptr<const std::string> body;
    std::string_view eval_name;
    int name_at = 0;  // The argument that says EVALSHA. The hash follows it.
    ShardIndex known_at = kNoShard;
  };

  // What the client's side fills in.
  Origin* origin = nullptr;
  std::uint64_t ticket = 0;
  std::uint32_t part = 0;
  Kind kind = Kind::kRead;
  Carrier carrier = Carrier::kShared;
  Worth worth = Worth::kFull;
  Route route = kNoRoute;
  bool polls =
      false;  // While its reply is a number other than 0, it goes again with that as its last argument.
  bool publishes = false;
  bool runs_others = false;    // It is a script or a transaction, whose size says nothing of its work.
  bool may_only_read = false;  // Though it is a write, a shard that refuses writes may answer it.
  // With no slot it goes to `pinned_shard`, or with none to the map's home.
  Slot slot = kNoSlot;
  ShardIndex pinned_shard = kNoShard;
  SlotSet slots;  // With `pinned_shard`, those that it is for, if it is not for any that the shard has.
  std::optional<std::int64_t> recovery;  // And that shard's latest recovery, if it matters.
  std::vector<std::string>
      expectation;  // What follows the tag in a GATEWAY EXPECT that goes first, if any does.
  // With `pinned_shard`, a node to take the place of its primary. It changes that node's settings, goes as a
  // read on a private link, and is not sent again if that breaks.
  std::unique_ptr<Address> pinned_node;
  // Whole commands to send first, whose replies are dropped, and then the encoded arguments of the one that
  // counts.
  std::uint32_t preamble_commands = 0;
  std::uint32_t argument_count = 0;
  Timeout timeout;
  Script script;
  std::string preamble;
  std::string arguments;

  // The forwarder's own.
  enum class State : std::uint8_t {
    kBehind,   // Not sent, because of `earlier`.
    kWaiting,  // Not sent, because of its shard. It has no `earlier`.
    kSent,
  };
  struct Progress {
    State state = State::kBehind;
    bool ever_sent = false;
    bool in_doubt = false;    // Some send may have run, or may yet.
    bool overtaken = false;   // Since it was sent, an earlier request has had to go again.
    bool cancelling = false;  // It is sent as GATEWAY CANCEL.
    bool ordered = false;
    bool expects = false;         // GATEWAY EXPECT went before the last send.
    bool understood = false;      // The node has taken it, as one of an earlier release does not.
    std::size_t fences = 0;       // That it named.
    bool stored_read = false;     // It is a read that goes as a write.
    bool hopeless = false;        // It is not to be sent again.
    Instant queued_at = kNever;   // For its turn among those with large replies.
    std::size_t large_reply = 0;  // Its size, once a node has refused it for that.
    std::uint8_t failures = 0;
    std::uint8_t deaths = 0;      // Of primaries that had it in hand.
    std::uint8_t garbled = 0;     // Replies that could not be read.
    unsigned looks_to_stall = 0;  // That Paths must take before it replaces this one's link again.
    ShardIndex shard = kNoShard;  // Of the last send.
    // Its neighbours among the client's unanswered requests for the slot.
    Request* earlier = nullptr;
    Request* later = nullptr;
    DataLink* link = nullptr;  // While it is sent.
    sessions::Sequence sequence = 0;
    sessions::Sequence floor = 0;  // Of its session at the last send.
    sessions::Stamp stamp = 0;
    std::uint64_t dialled = 0;           // The pool's memory of its asking for a private link.
    std::uint64_t era = 0;               // Of the map at the last send,
    std::int64_t epoch = 0;              // and of its shard.
    std::unique_ptr<Address> broken_by;  // The node that closed the link of the last send.
    std::string
        last_word;  // An error that every new send would get. It is given once no earlier one can run.
    Instant sent_at;
    Instant retry_at = Instant::min();
    Instant troubled_since = kNever;
  } progress;
  std::int64_t place = 0;  // Among the clients that are blocked at its shard, once a node has given it one.
  std::shared_ptr<Session> session;
  std::string trouble;  // The last refusal, as an error's text.

  // Whether GATEWAY PLACE goes first. Its reply also shows that the node has read the command.
  bool keeps_place() const { return carrier == Carrier::kBlocking && slot != kNoSlot; }
  std::uint32_t hints() const { return (progress.expects ? 1 : 0) + (keeps_place() ? 1 : 0); }
  // The replies that come before the one that counts.
  std::uint32_t dropped_replies() const { return progress.cancelling ? 0 : preamble_commands + hints(); }
  bool surely_writes() const { return kind == Kind::kWrite && !may_only_read && !progress.stored_read; }
  std::size_t size() const { return preamble.size() + arguments.size(); }
};

}  // namespace quorate::gateway
