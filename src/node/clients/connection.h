// One client: its socket, its session, and what it is waiting for.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "commands/executor.h"
#include "commands/session.h"
#include "net/linger.h"
#include "net/stream.h"
#include "node/clients/hub_waits.h"
#include "node/clients/relay.h"
#include "node/imports.h"
#include "node/live/login_guard.h"
#include "node/standby/written.h"
#include "overload/input_claim.h"
#include "replication/export.h"
#include "resp/request_parser.h"
#include "serving/client.h"

namespace quorate::node {

class Dispatcher;

// Finishes a command that answers later. It writes the reply and returns nothing, or writes nothing and
// returns when to ask again at the latest; it is also asked after other events.
using LateAnswer = std::function<std::optional<Instant>(resp::Writer& reply, Instant now)>;

struct Connection final : net::Stream, commands::Session, serving::Client {
  enum class State : std::uint8_t {
    kRunning,
    kWoken,               // Its blocking command has ended, amid another client's requests.
    kQueued,              // It waits for its turn.
    kCongested,           // It has too much output unsent.
    kAwaitingLoginCheck,  // Its next request waits for this node to learn whether its login still stands.
    kBehindMessages,      // Its next request waits until the messages that were held have left.
    kBehindPublish,       // Its next request may publish with a write, and waits for its earlier PUBLISHes.
    kParked,              // Its next request waits, unexecuted, for the gate.
    kBlocked,             // In a blocking command.
    kDeferred,            // Waiting for a LateAnswer.
    kRelaying,            // All its input goes to another node.
    kClosing,             // Its last replies are leaving.
    kLingering,           // All is sent. Closing on unread input would reset the connection and lose replies.
    kClosed,
  };
  enum class Replies : std::uint8_t { kOn, kOff, kSkipNext, kSkipThis };
  // A few connections are let in past maxclients, for health checks and operators.
  enum class Quota : std::uint8_t { kOrdinary, kOnTrial, kReserved };

  // Output that is ready to leave, and waits for this node to learn whether its login still stands.
  struct Withheld {
    std::size_t bytes = 0;
    std::deque<std::pair<Instant, std::size_t>> parts;  // Each was ready by that time.
  };
  // What is known of a connection that has had to queue.
  struct Claim : overload::InputClaim {
    explicit Claim(Connection& client) : InputClaim(client.position), client(client) {}

    Connection& client;
    Instant hears_costs_until = Instant::min();
  };
  // What few connections need.
  struct Extras {
    LateAnswer late_answer;
    std::unique_ptr<Relay> relay;
    std::shared_ptr<class PacedExport> exporting;
    Imports::OfConnection importing;
    std::string migration;                  // The token that it gave to QUORATE HOLD JOIN.
    std::size_t answered_input = 0;         // How much of its next input the primary has answered.
    std::uint64_t redirect_until = 0;       // Its requests before this are not to be forwarded.
    std::uint64_t awaited_messages = 0;     // As Replies counts them.
    std::uint64_t past_messages_until = 0;  // Its requests before this have waited for those.
    std::unique_ptr<Withheld> withheld;
    std::unique_ptr<HubWaits> hub_waits;  // Null while no reply waits for a hub.
    std::uint64_t last_hub_wait = 0;
    // The place in its input of the last request that waited for a check of its login, and when it began to.
    std::optional<std::uint64_t> login_check_position;
    Instant login_check_since;
    // The place of the last change of functions about which other primaries were asked, and what they said.
    std::optional<std::uint64_t> asked_change_position;
    bool change_was_refused = false;
    net::Linger linger;
    std::string share_of;  // The user as whom it took another's place, whoever it has become since.
    std::string library_name;
    std::string library_version;
  };

  Connection(net::Loop& loop, Dispatcher& dispatcher) : net::Stream(loop, false), dispatcher(dispatcher) {}

  bool ending() const { return state >= State::kClosing; }
  // Whether a replica may pass the request to its primary, rather than redirect or refuse it.
  bool may_forward(const commands::Prepared& request) const;
  // It is a shared link of a gateway that knows them.
  bool takes_load_notices() const { return largest_reply != SIZE_MAX && takes_codes(); }
  bool is_being_shed() const { return claim && claim->sheds(position); }
  bool is_withheld() const { return extras_or_null && extras_or_null->withheld; }
  bool is_of_migration() const { return extras_or_null && !extras_or_null->migration.empty(); }
  // redis-py fetches the map after each CLUSTERDOWN, but at one node only, so the others cannot see that.
  bool fetches_map_when_told() const {
    return extras_or_null && extras_or_null->library_name.starts_with("redis-py");
  }
  bool is_starting_over() const {
    return extras_or_null && extras_or_null->asked_change_position == position &&
           extras_or_null->change_was_refused;
  }
  std::uint64_t input_end() override;
  void let_go(std::size_t size) override;
  void let_oldest_withheld_go();
  HubWaits* hub_waits() const { return extras_or_null ? extras_or_null->hub_waits.get() : nullptr; }
  // For the last `size` bytes of its output, before Replies gets them.
  void await_hubs(std::size_t size, std::size_t waits, std::size_t message_bytes);
  void settle(std::uint64_t reply, bool succeeded);
  Extras& extras() {
    return *(extras_or_null ? extras_or_null : extras_or_null = std::make_unique<Extras>());
  }

  Dispatcher& dispatcher;
  State state = State::kRunning;
  Replies replies = Replies::kOn;
  bool listed = false;       // On the dispatcher's list of those that wait.
  bool has_session = false;  // The executor knows it.
  bool tool =
      false;  // It has sent a QUORATE command, as an operator's tool does, and may wait for other nodes.
  bool told_exempt = false;
  Quota quota = Quota::kOrdinary;
  LoginStake stake = LoginStake::kNone;  // Of its next request, and of its open transaction.
  serving::Need need;                    // While parked.
  resp::RequestParser parser;
  standby::Written written;
  Instant opened_at;
  Instant map_fetched_at;  // As far as this node knows: when it connected, or was last told to.
  Instant map_shown_at;    // When it connected, or last fetched the map on this connection.
  Instant trusted_at;      // When it connected, or was last seen to be logged in.
  Instant active_at;
  const commands::Command* last_command = nullptr;
  std::size_t counted_bytes = 0;   // Its share of Clients' total.
  std::uint64_t traffic_mark = 0;  // Changes if it sends or takes anything.
  std::uint8_t stalled_checks = 0;
  std::unique_ptr<Extras> extras_or_null;
  std::unique_ptr<Claim> claim;

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_preview(std::string_view bytes) override;
  void on_end_of_input() override;
  void on_hidden_input() override;
  void on_broken() override;

  bool has_hung_up() const override { return input_ended(); }
  void take_back(std::span<const serving::Verdict> verdicts) override;

  // Output passes Replies, then any HubWaits, and then a check of the login.
  std::size_t held_by_replies() const;
  void release_hub_waits();
  void pass_on(std::size_t size);
};

}  // namespace quorate::node
