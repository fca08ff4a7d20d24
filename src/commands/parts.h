// The inside of the Executor, for the handlers in this folder that work on more than the keyspace.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "commands/access/denial_log.h"
#include "commands/access/users.h"
#include "commands/call.h"
#include "commands/channels.h"
#include "commands/evictor.h"
#include "commands/executor.h"
#include "commands/hot_keys.h"
#include "commands/lua/time_budget.h"
#include "commands/monitors.h"
#include "commands/notifier.h"
#include "commands/once.h"
#include "commands/publisher_order.h"
#include "commands/scripts/function_change.h"
#include "commands/scripts/scripts_in_use.h"
#include "commands/shard_backlog.h"
#include "commands/table.h"
#include "commands/tracker.h"
#include "commands/transaction.h"
#include "commands/waiters.h"
#include "keyspace/prefetcher.h"
#include "resp/errors.h"

namespace quorate::commands {

namespace lua {
class Engine;
}

constexpr Access access_for(Flags flags) {
  if ((flags & kWrite) != 0) return Access::kWrite;
  if ((flags & kRead) != 0) return Access::kRead;
  return (flags & kRouted) != 0 ? Access::kRoute : Access::kNone;
}

std::string fault_error(const Prepared& request);
// What EXEC answers when it meets this error.
std::string discarded_error(std::string_view why);
// Whether an encoded reply is an error that clients take to mean "this did not happen", and so retry.
bool is_refusal(std::string_view reply);

struct Executor::Parts final : keyspace::Listener, Channels::Outlet, Allowance::Others {
  Parts(keyspace::Keyspace& keyspace, Host& server, Options settings, const std::vector<Family>& families);
  ~Parts() override;

  // Executor::prepare, without the prefetching.
  Prepared resolve(Args args) const;
  // The NOPERM error for this request, if it deserves one, which is then logged.
  std::optional<std::string> deny(const Session& session, const Command& command, Args args,
                                  bool in_script = false) {
    return session.user->unrestricted ? std::nullopt : deny_restricted(session, command, args, in_script);
  }
  std::optional<std::string> deny_restricted(const Session& session, const Command& command, Args args,
                                             bool in_script);
  // After users have changed: closes the connections that may not go on. `own` is the one that asked, if any.
  void close_revoked(Session* own);
  std::uint64_t changes_of_users = 0;  // That call follows each, and counts it.
  bool out_of_memory() const { return (host.out_of_memory() && !evictor.lends_room()) || host.shortage(); }
  // Whether a request must leave the data no larger, whatever its commands and flags.
  bool is_overfull() const {
    return (host.is_far_past_memory_limit() && !evictor.lends_room()) ||
           host.shortage() == resp::Reason::kMachineFull;
  }
  // Returns the error for the running command. A transaction that has begun is given up with it.
  std::string_view refuse_for_memory() { return text_of(note_lack_of_room()); }
  resp::Reason note_lack_of_room();

  void run(Call& call);
  // Runs a command as part of `outer`. The caller has checked its arity, slot and permissions.
  void run_inside(const Call& outer, const Command& command, Args args, resp::Writer& reply);
  void begin_undo(const Call& call);
  // Gives the request up. It must run no further command. It is then rolled back, and gets this error.
  void stop(resp::Refusal error);
  // For an EXEC that runs none of its commands. It writes no reply, and gets this error.
  void decline(resp::Refusal error);
  void stop_for_room();
  void stop_for_size();  // It has outgrown the room for one request.
  // Stops a request that has added to an overfull shard. Call it before anything that cannot be undone.
  void check_growth();
  void stop_for_long_reply();
  void stop_script_at(std::string_view limit);
  // Stops the request, or the script that is running, if it has used up its processor time.
  void check_time();
  bool must_retry() const {
    return current.stopped && is_kind_of(stop_error.reason, resp::Reason::kTryAgain);
  }
  // Commits the request or rolls it back, if it is undoable or stopped.
  void conclude(const Call& call);

  // The keyspace reports changes only from this call until no one watches, waits or tracks any more.
  void listen();
  void track(Session& session, Tracking tracking);

  // For changes that were applied as entries, of which no listener hears: fails watches, wakes clients and
  // drops their caches.
  void slots_rewritten(SlotTest rewritten);
  void entries_applied(std::string_view entries);  // The same, for just the keys that they change.
  void end_watches_and_waits(SlotTest in);
  void publish(Message::Reach reach, std::string_view channel, std::string_view text) {
    messages.push_back({reach, std::string(channel), std::string(text), now});
    current.published_bytes += messages.back().bytes();
  }

  void key_changed(Slot slot, std::string_view key) override;
  void effect_added(Slot slot, std::string_view key, keyspace::EffectCode code) override;
  void slot_dropping(Slot slot) override;
  void push(Session& session, std::string_view message) override;
  // The running request's effects and replies, and what its scripts have added to the interpreter.
  std::size_t other_bytes() const override;

  // The request that is running.
  struct Current {
    Session* session = nullptr;
    std::optional<Slot> slot;   // A script with no keys settles it with its first command that has one.
    bool wrote = false;         // Or published.
    bool changed_data = false;  // From then on, running out of memory must not stop it half-way.
    bool blocked = false;
    bool refused = false;  // A script did not start, for a reason that a retry may not meet.
    bool flushed = false;
    bool only_looks = false;  // It reads a standby, so the keys that it finds expired are put back.
    int logged_lines = 0;
    bool stopped = false;
    bool declined = false;
    // Its reply is true whether or not an earlier attempt under ONCE has run.
    bool answers_repeat = false;
    bool put_off =
        false;  // It was stopped for its reply's size or a script, and its gateway will send it again.
    bool effects_meet_room = false;  // Their limit is Options::room_for_request.
    bool out_of_memory = false;      // Something in it was refused for that reason.
    // Once the data has grown to this, the limit of memory stops even a request that has written.
    std::size_t far_bytes = SIZE_MAX;
    bool began_overfull = false;
    bool may_have_grown = false;
    // For the data that it adds, its undo log and the running command's working memory.
    Allowance allowance{};
    const resp::Buffer* replies = nullptr;
    std::size_t replies_before = 0;
    std::size_t script_bytes_before = 0;
    bool in_script = false;
    lua::TimeBudget script_budget;
    lua::TimeBudget request_budget;
    std::size_t published_bytes = 0;
  };

  keyspace::Keyspace& db;
  Host& host;
  Current current;
  std::size_t reply_limit = 0;  // Of the latest request.
  resp::Refusal stop_error;     // Of a request that is stopped or declined.
  Instant now;
  std::int64_t now_us = 0;
  std::int64_t now_ms = 0;
  bool knows_time = true;
  Tenure tenure;
  Instant questioned_at;  // By a gateway, for a subscriber.
  bool listening = false;
  Options options;
  resp::Buffer own_pushes;  // For the current session. They follow its reply.

  // The keys of the requests that have been prepared since one last ran.
  keyspace::Prefetcher prefetcher{db.store()};

  Table table;
  std::array<std::string, 2> described_table;  // The reply to COMMAND in RESP2 and RESP3, once it was given.
  std::vector<CommandStats> stats;
  std::map<std::string, std::uint64_t> errors;
  Users users;
  DenialLog denials;
  Monitors monitors;
  absl::flat_hash_set<Session*> sessions;
  Transactions transactions{options.seed};
  std::vector<std::string_view> queued_args;  // Of the command that EXEC is running.
  Waiters waiters;
  keyspace::KeyList keys_read;
  Channels channels;
  PublisherOrder publisher_order;
  ShardBacklog shard_backlog;
  std::vector<Message> messages;  // Published, and not yet taken by the server.
  std::size_t messages_before_undo = 0;
  Notifier notifier{db, channels, messages};
  Tracker tracker{host, table, users};
  Evictor evictor{db, host};
  TokenReserve token_reserve;
  HotKeys hot_keys{table, options.seed};
  std::unique_ptr<lua::Engine> lua;  // Null until a script needs it.
  std::uint64_t script_eviction_cursor = 0;
  ScriptsInUse scripts_in_use;
  FunctionChange last_function_change;
  std::array<std::pair<std::uint64_t, std::uint64_t>, 4096> sketch_counts{};  // PFCOUNT's, each with a hash.
};

}  // namespace quorate::commands
