// One request of a client, as the gateway's handlers see it, and the rules that pick a handler.
#pragma once

#include "commands/table.h"
#include "gateway/clients/client.h"
#include "gateway/core/logins.h"
#include "gateway/core/script_cache.h"
#include "gateway/forwarding/forwarder.h"

namespace quorate::gateway {

using resp::Args;

// What handlers work with.
struct Parts {
  const commands::Table& table;
  Dialler& dialler;
  const ShardMap& map;
  Directory& directory;
  Logins& logins;
  Forwarder& forwarder;
  ScriptCache& scripts;
};

// A handler writes to `reply`, or sends requests, or puts the call off.
struct Call {
  Parts& parts;
  Client& client;
  const commands::Command& command;
  Args args;
  std::string_view encoded;  // The arguments as bulk strings, or empty if they came as an inline line.
  Slot slot;                 // Of its last key.
  bool cross_slot;
  Instant now;
  resp::Writer& reply;
  bool put_off = false;  // The handler runs again when the client's wait is over.
  bool only_if_repeat = false;
  std::optional<resp::Refusal> unless_repeat = {};  // See Request::Trouble.
  // It is a ONCE, or the EXEC of a transaction that has one. An earlier attempt may then have run.
  bool has_once = false;
  mutable bool minds_fate = false;  // What is in `reply` may be told to such a call.

  std::size_t size() const { return args.size(); }
  std::string_view operator[](std::size_t index) const { return args[index]; }
  bool is(std::size_t index, std::string_view lower_case) const {
    return commands::is_word(args[index], lower_case);
  }
  void refuse(const resp::Refusal& cause) const;
  void fail(std::string_view error) const { refuse(resp::Refusal::worded(resp::Reason::kOther, error)); }
  ShardIndex shard() const { return slot == kNoSlot ? parts.map.home() : parts.map.owner(slot); }

  // A request for the call's slot, of the kind that its command is, with the given arguments or its own.
  Command& request(Args arguments) const;
  Command& request() const;
  // A question of the gateway's own, which soon fails if the shard is in trouble.
  Command& aside(ShardIndex shard, std::initializer_list<std::string_view> words) const;
  // Its reply is the call's.
  void send(Command& request) const;
  // Their replies are combined into the call's.
  void send_all(std::span<Command* const> requests, Combine combine) const;
  // Puts the call off until `take` has had their replies, of which the client sees nothing.
  void ask_first(std::span<Command* const> requests, std::function<void(std::span<const std::string>)> take);
  // Puts it off for a moment, after which shards may answer otherwise.
  void pause() {
    client.paused_until = now + kRetryEvery;
    client.wait = Client::Wait::kPause;
    put_off = true;
  }
  // Each returns false, having put the call off, if it must wait.
  bool await_quiet();
  bool await_map(bool good_enough);  // It waits for the hold time at most.
  bool await_level() { return parts.dialler.level != 0 || await_map(false); }  // The first map brings it.
  bool await_records(std::size_t count);  // For a call that may have that many parts.
  bool await_verdict(std::string_view user, std::string_view password);
  bool await_rights(const commands::Command& needed);
  // After that: the error, if the client's user may not run the command.
  std::optional<std::string> denial_of(const commands::Command& needed) const;
  // False if the call is put off or has failed, because of the client's earlier writes and messages.
  bool may_publish(Publishes publishes, Command::Route route = Command::kByKeys);
  // Whether this client may use a login that has been judged. If not, the call has failed.
  bool admits(const Login& login) const;
  // Nothing more of the client's starts until this call is answered.
  void run_alone() const { client.wait = Client::Wait::kQuiet; }
  // The same, for a call that may wait at a node.
  void begin_waiting() const {
    client.blocking = true;
    if (slot != kNoSlot) client.read_on_from = now + 100ms;
    run_alone();
  }
  void log_in(std::shared_ptr<Login> login, resp::Protocol protocol) const;

 private:
  Command& blank() const;
  void submit(Command& request) const;
  bool is_brief(const Command& request) const;
};

inline constexpr std::string_view kCrossSlot = text_of(resp::Reason::kCrossSlot);
inline constexpr std::string_view kNoOwner = "TRYAGAIN The gateway knows of no shard for some slots";
// A node has given up on an older message.
inline constexpr Duration kLongestDelivery = 6s;

void append_bulks(std::string& out, Args args);

// The keys that a request may touch.
struct Reach {
  std::vector<std::string_view> keys;
  bool any_key = true;
  bool adds_nothing = false;
};
Reach reach_of(const commands::Table& table, const Command& request);

using Handler = void (*)(Call& call);

struct Rule {
  enum Flag : std::uint8_t {
    kAfterOthers = 1 << 0,   // It starts once all that the client sent before is answered.
    kAlone = 1 << 1,         // What follows starts once it is answered.
    kQueueable = 1 << 2,     // In a transaction it is sent as it is, since it changes nothing about a link.
    kSpansSlots = 1 << 3,    // Its keys may be in several slots.
    kQueuesItself = 1 << 7,  // Its handler runs inside a transaction too.
    kBarrier = kAfterOthers | kAlone,
  };

  std::string_view name;  // Of a command, or of a container for all of its subcommands that have no rule.
  Handler handler;
  std::uint8_t flags = 0;
};

using Rules = std::span<const Rule>;

// Each is in a file of its own.
Rules connection_rules();
Rules server_rules();
Rules spanning_rules();
Rules inspection_rules();
Rules blocking_rules();
Rules durability_rules();
Rules transaction_rules();
Rules script_rules();
Rules subscription_rules();
Rules tracking_rules();

void forward(Call& call);
void publish(Call& call);
void spublish(Call& call);
// Puts the call off until hubs have the messages that these shards keep, or have been silent for a second.
void await_hubs(Call& call, const std::set<ShardIndex>& shards);
// For what only a node can do.
void refuse(Call& call);
// Inside MULTI.
void enqueue(Call& call);
void end_transaction(Call& call);
// Adds the call to the client's transaction, in a form that its shard can run.
void append_to_transaction(Call& call);

enum class Cover : std::uint8_t {
  kShards,  // The command is about a shard, so each runs it once.
  kSlots,   // It is about keys, so a shard runs it for each set of slots that it is asked about.
  // As kShards, for a change that new shards inherit. It ends only once all slots have been seen at one
  // moment to be with shards that have run it (N12).
  kShardsAndHeirs,
};
// Changes each request of a command for every shard, before it is sent.
using Prepare = std::function<void(Command& request)>;
// Sends the call to every shard. It puts the call off, and returns true in the run of the same handler in
// which the client's `fan_out` has all the replies.
bool ask_shards(Call& call, Cover cover, const Prepare& prepare);
// The same, and `combine` then makes the call's reply.
void send_to_shards(Call& call, const Combine& combine, Cover cover = Cover::kShards,
                    const Prepare& prepare = {});
// The first error among a command's parts. If the command writes and another part may have run, it is
// INDOUBT.
bool write_first_error(std::span<const std::string> parts, bool writes, resp::Writer& reply);
inline bool is_error_of_kind(std::string_view reply, resp::Reason kind) {
  return reply.starts_with('-') && resp::is_kind_of(resp::reason_of(reply), kind);
}
std::int64_t integer_of(std::string_view reply);
// Splits the elements off an array.
std::vector<std::string_view> elements_of(std::string_view reply);

}  // namespace quorate::gateway
