// One client: its socket, its session, and what it is waiting for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "commands/executor.h"
#include "commands/session.h"
#include "net/stream.h"
#include "replication/export.h"
#include "resp/request_parser.h"

namespace quorate::node {

class Dispatcher;

// Finishes a command that answers later. It writes the reply and returns nothing, or writes nothing and
// returns when to ask again at the latest; it is also asked after other events.
using LateAnswer = std::function<std::optional<Instant>(resp::Writer& reply, Instant now)>;

struct Connection final : net::Stream, commands::Session {
  enum class State : std::uint8_t {
    kRunning,
    kYielded,    // It has had its share of this turn.
    kCongested,  // It has too much output unsent.
    kParked,     // Its next request waits, unexecuted, for the gate.
    kBlocked,    // In a blocking command.
    kDeferred,   // Waiting for a LateAnswer.
    kClosing,    // Its last replies are leaving.
    kLingering,  // All is sent. Closing on unread input would reset the connection and lose replies.
    kClosed,
  };
  enum class Replies : std::uint8_t { kOn, kOff, kSkipNext, kSkipThis };

  // What few connections need.
  struct Extras {
    // Requests for the slot that start before `until` in the input were sent before the client saw `error`.
    struct Refusal {
      std::uint64_t until = 0;
      std::string error;
    };
    absl::flat_hash_map<Slot, Refusal> refusals;
    std::uint64_t refusals_until = 0;   // The latest of them.
    std::uint64_t impatient_until = 0;  // Requests before this have already waited behind one that was held.
    LateAnswer late_answer;
    std::shared_ptr<replication::Export> export_source;
    std::shared_ptr<void> importing;  // A share in Server::importers.
    std::string library_name;
    std::string library_version;
  };

  Connection(net::Loop& loop, Dispatcher& dispatcher) : net::Stream(loop, false), dispatcher(dispatcher) {}

  bool ending() const { return state >= State::kClosing; }
  Extras& extras() {
    return *(extras_or_null ? extras_or_null : extras_or_null = std::make_unique<Extras>());
  }

  Dispatcher& dispatcher;
  State state = State::kRunning;
  Replies replies = Replies::kOn;
  bool listed = false;        // On the dispatcher's list of those that wait.
  bool has_refusals = false;  // In its extras.
  bool has_session = false;   // The executor knows it.
  std::uint32_t held = 0;     // Replies that HeldReplies has.
  std::uint32_t doubts = 0;   // How many INDOUBT replies it has had.
  commands::Need need;        // While parked.
  resp::RequestParser parser;
  std::uint64_t position = 0;  // Where its next request starts, in all its input.
  Instant waiting_since = kNever;
  Instant opened_at;
  Instant active_at;
  const commands::Command* last_command = nullptr;
  std::size_t counted_bytes = 0;  // Its share of Clients' total.
  std::unique_ptr<Extras> extras_or_null;

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_preview(std::string_view bytes) override;
  void on_end_of_input() override;
  void on_broken() override;
};

}  // namespace quorate::node
