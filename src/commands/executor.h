// Runs clients' requests against a keyspace. It has no socket, thread or clock; the data thread drives it:
//
//   Prepared request = executor.prepare(args);       // for a whole pipeline first, which prefetches its keys
//   Need need = executor.need(session, request);     // then for each request in turn
//   if (need.access != Access::kNone) ask the gate; unless it is open, wait and ask need() again later, or
//       call executor.refuse(session, request, refusal, out);
//   Outcome outcome = executor.execute(session, request, out);
//   if (need.confirmed()) pass outcome.entries to replication, and hold the reply for that round;
//   if (outcome.rests_on_tokens()) hold the reply or the refusal for a round all the same;
//   while (Session* woken = executor.next_woken()) do the same with executor.blocked_request(*woken);
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/random.h"
#include "base/slots.h"
#include "base/time.h"
#include "commands/command.h"
#include "commands/host.h"
#include "commands/message.h"
#include "commands/session.h"
#include "replication/progress.h"
#include "resp/buffer.h"
#include "resp/fate.h"

namespace quorate::keyspace {
class Keyspace;
}

namespace quorate::commands {

class Attempt;
class HotKeys;
class Tracker;
class Users;

// The version of Redis that clients are told to expect.
inline constexpr std::string_view kRedisVersion = "7.4.0";
inline constexpr int kRedisVersionNumber = 0x070400;

struct Options {
  std::string version;                            // Quorate's own.
  std::size_t max_reply_bytes = 1 << 30;          // A longer reply is replaced by an error.
  std::size_t max_transaction_bytes = 512 << 20;  // Of the commands queued by one MULTI.
  bool read_only = false;                  // A request that would write is rolled back, and gets an error.
  std::size_t max_effect_bytes = 1 << 30;  // Of one request. Past it, the request is rolled back.
  Duration script_time = 1s;               // Of processor time. Keep it well under the stall timeout.
  Duration request_time = 7s;              // The same for commands and transactions outside scripts.
  // What the memory that is left allows one request to add, or to read. A larger one changes nothing.
  std::size_t room_for_request = SIZE_MAX;
  std::size_t script_memory = 128 << 20;          // Of the Lua interpreter.
  std::size_t max_subscription_bytes = SIZE_MAX;  // Of one connection.
  std::uint64_t seed = 1;
};

// What can be known about a request without its session. It points to the caller's arguments.
struct Prepared {
  enum class Fault : std::uint8_t { kNone, kUnknown, kUnknownSubcommand, kArity, kCrossSlot };

  const Command* command = nullptr;  // Null if unknown.
  Args args;
  std::optional<Slot> slot;
  Fault fault = Fault::kNone;                // execute() replies with the error.
  const char* tag = nullptr;                 // An encoded sessions::Tag, if a gateway put one before `args`.
  const std::string_view* caller = nullptr;  // The argument of a GATEWAY FOR that came before both.
};

enum class Access : std::uint8_t {
  kNone,   // No gate, and the reply may leave in its turn.
  kRoute,  // Gate it as a read, but the reply needs no confirmation and there are no entries.
  kRead,
  kWrite,
};

struct alignas(8) Need {
  Access access = Access::kNone;
  std::optional<Slot> slot;   // None for a command on the whole shard.
  bool repeats = false;       // It has run here before, so no refusal may say that it did not happen.
  bool only_repeats = false;  // It does nothing else, so it overtakes no refused write and is never shed.

  bool confirmed() const { return access >= Access::kRead; }
};

struct Outcome {
  std::string_view entries;  // Valid until the next call on the executor or the keyspace.
  bool wrote = false;        // If its reply is abandoned, it is INDOUBT. Otherwise it may be redirected.
  // No reply yet, though there may be entries. Run none of this session's later requests until next_woken()
  // has named it and its blocked_request() has been refused, or has run without blocking.
  bool blocked = false;
  bool out_of_memory = false;              // That is why it was refused.
  bool needed_stopped_slot = false;        // It was rolled back, and got TRYAGAIN.
  bool undone = false;                     // It was given up as it ran, for any reason, and changed nothing.
  resp::Fate fate = resp::Fate::kUnknown;  // As its client was told.
  bool has_once = false;  // Its reply speaks of earlier attempts too, so it is INDOUBT if it is abandoned.

  // Its reply says that no attempt has run, which a primary that has been replaced cannot know (S23).
  bool rests_on_tokens() const { return has_once && fate == resp::Fate::kNotRun; }
};

struct CommandStats {
  std::uint64_t calls = 0;
  std::uint64_t rejected = 0;  // Before running.
  std::uint64_t failed = 0;    // Ran, and replied with an error.
};

class Executor {
 public:
  // `server_families` are the server's own commands. Their handlers reach it by casting Call::executor.host()
  // and Call::session. One that answers later writes no reply, and must not do so unless Call::may_block.
  Executor(keyspace::Keyspace& db, Host& host, Options options, std::vector<Family> server_families = {});
  ~Executor();

  // Replaces all users with the default one, who gets this password (none if empty), and those of an ACL
  // file's text (no file if empty). It closes the connections of users who are gone. If the text is wrong, it
  // changes nothing and throws std::runtime_error, naming the line.
  void load_users(std::string_view default_password, std::string_view acl_file);
  // The same for users that are made already: see Users::adopt.
  // The session that asked for it stays open. That is the running one, unless its command has waited.
  void adopt_users(const Users& users, std::optional<std::string_view> only = {}, Session* asker = nullptr);

  void log_out(std::string_view user);         // Closes the connections that are logged in as this user.
  void log_out_lapsed(std::string_view user);  // Only those whose password it no longer accepts.

  // The settings notify-keyspace-events, in its canonical form, and evictable-keys.
  void set_event_classes(std::string_view letters);
  void set_evictable_keys(std::string_view patterns);
  // While any key is evictable, call it before each execute(). Replicate its entries, and take its messages.
  std::string_view make_room(const Prepared& request);
  bool can_make_room() const;
  replication::Footprint written_keys() const;  // Of the latest entries.

  void open(Session& session);
  void close(Session& session);

  // Call it after reading from clients and before running what was read.
  void set_time(Instant now, std::int64_t unix_micros, bool known = true);  // See unknown_time.h.
  // Call it whenever either changes, with no tenure and no slots unless this node leads. For slots that left,
  // or all of them if the tenure changed, it fails watches, wakes blocked clients (whom the gate then
  // redirects) and ends shard subscriptions. It tells the keyspace too.
  void set_served(Tenure tenure, const SlotSet& slots);
  // Does only that to the sessions of all other slots, which another node may be serving.
  void keep_waiters_of(const SlotSet& slots);

  Prepared prepare(Args args);  // `args` is not empty.
  // Whether it may take long because the value of its first key is large.
  bool is_bulky(const Prepared& request) const;
  Need need(const Session& session, const Prepared& request);
  // Whether the session's user may run a request that has no fault.
  bool permits(const Session& session, const Prepared& request) const;
  // Logs a session in with no password, for a client whom another node has let in. False if the user is
  // unknown or disabled here.
  bool act_as(Session& session, std::string_view user);
  Outcome execute(Session& session, const Prepared& request, resp::Buffer& out);
  // The part of execute() that writes the reply. It leaves the keyspace's entry open, and is false if the
  // request was refused or queued.
  bool answer(Attempt& attempt);
  // In place of execute(), for a request that the server refuses. It writes the error.
  Outcome refuse(Session& session, const Prepared& request, const resp::Refusal& cause, resp::Buffer& out);
  // For the request that has just run, whose arguments must still exist. Valid as long as the entries.
  replication::Footprint footprint(const Prepared& request, const Outcome& outcome);
  // What a request that is about to run may read. A repeat under ONCE reads only its token.
  replication::Footprint keys_to_read(const Prepared& request, bool repeats = false);
  // The request will not run: fails or ends the transaction, and ends the wait of a blocked command.
  void refused(Session& session, const Prepared& request);

  // A blocked session whose command should run again, because of a key, its timeout or set_served().
  // Drain it after each command and once a turn. It is cheap when there is none.
  Session* next_woken();
  Prepared blocked_request(const Session& session);
  Instant next_timeout() const;
  // CLIENT UNBLOCK: wakes it as if timed out, or with an error. False if it is not blocked.
  bool unblock(Session& session, bool with_error);

  bool has_messages() const { return !messages_.empty(); }
  // As Host::route has it. Call it if there are messages after execute(), and replicate the result.
  std::string_view route_messages(std::string_view entries, std::size_t reply_start, resp::Buffer& out);
  // What commands and expiry have published since the last call. Pass each to send() when it may leave.
  std::vector<Message> take_messages();
  void send(const Message& message);
  // Or to this, if it never may. Its write may stand all the same, so its subscribers are closed.
  void drop(const Message& message);
  // A PUBLISH that came from another node.
  void deliver(std::string_view channel, std::string_view message, MessageId id = {},
               Instant published_at = kNever);
  // Messages for this channel or pattern may have been lost on their way here.
  void miss(std::string_view name, bool pattern);
  // The same for all of them. A gateway does not cover that with another node's.
  void miss_all(messaging::Spread spread, Lanes lanes);

  // For INFO and metrics.
  struct Counts {
    std::size_t blocked_clients, blocking_keys, blocking_keys_on_deletion;
    std::size_t watching_clients, watched_keys, channels, patterns, shard_channels;
    std::size_t script_memory, scripts;
  };
  Counts counts() const;
  std::size_t script_bytes() const;  // Of the interpreter.
  // A gateway keeps asking while a subscriber that is moving has no other node to rely on.
  Instant questioned_at() const;
  std::span<const Command> commands() const;
  std::span<CommandStats> stats();                 // By Command::id.
  std::map<std::string, std::uint64_t>& errors();  // How many replies have had each error code.

  std::span<const CommandStats> stats() const { return const_cast<Executor*>(this)->stats(); }
  const std::map<std::string, std::uint64_t>& errors() const { return const_cast<Executor*>(this)->errors(); }

  Host& host();
  Tracker& tracker() const;
  Options& options();
  Instant now() const;  // As set_time() gave it.
  const HotKeys& hot_keys() const;
  const Users& users() const;

  // The parts that handlers in this folder share.
  struct Parts;
  Parts& parts() { return *parts_; }

 private:
  Outcome execute_untagged(Attempt& attempt);
  Need untagged_need(const Session& session, const Prepared& request);

  std::unique_ptr<Parts> parts_;
  std::vector<Message>& messages_;  // Those of the parts.
};

}  // namespace quorate::commands
