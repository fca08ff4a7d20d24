#include "drill/session.h"

#include <algorithm>
#include <thread>

#include "check/model.h"
#include "os/clock.h"

#include "resp/errors.h"

namespace quorate::drill {
namespace {

using check::Operation;
using check::Outcome;
using resp::Reply;

bool fails_with(const Reply& reply, resp::Reason kind) {
  return reply.is_error() && is_kind_of(resp::reason_of(reply.text), kind);
}

bool refuses(const Reply& reply) {
  if (!reply.is_error()) return false;
  // A gateway learns only at EXEC that the node would not queue a command.
  const resp::Reason reason =
      resp::reason_of(fails_with(reply, resp::Reason::kInDoubt) ? std::string_view(reply.text)
                                                                : resp::root_error(reply.text));
  return worth_retrying(reason) || remedy_for(reason) == resp::Remedy::kRoom ||
         reason == resp::Reason::kNoSeat || is_kind_of(reason, resp::Reason::kStandbyWrite);
}

// The reply in the model's notation. Hashes and sets may come in any order.
std::string canonical(const check::Command& command, Reply reply) {
  if (reply.is_error()) return check::notation::error(std::string(resp::error_code(reply.text)));
  std::vector<Reply>& items = reply.elements;
  if (command[0] == "SMEMBERS") std::ranges::sort(items, {}, &Reply::text);
  if (command[0] == "HGETALL" && items.size() % 2 == 0) {
    std::multimap<std::string, Reply> fields;
    for (std::size_t i = 0; i < items.size(); i += 2) fields.emplace(items[i].text, items[i + 1]);
    items.clear();
    for (const auto& [name, value] : fields) items.insert(items.end(), {{resp::Type::kBulk, name}, value});
  }
  return reply.describe();
}

// Returns how many replies are due.
std::size_t queue(client::Client& connection, const Operation& operation, bool fenced) {
  std::vector<check::Command> wire = operation.commands;
  if (fenced || wire.size() > 1) {
    std::erase_if(wire, [](const check::Command& command) { return command[0] == check::kWatched; });
    wire.insert(wire.begin(), {"MULTI"});
    if (fenced) wire.push_back({"FENCE", operation.object});
    wire.push_back({"EXEC"});
  }
  for (const check::Command& command : wire) connection.queue(command);
  return wire.size();
}

void conclude(Operation& operation, Outcome outcome, std::string reason) {
  operation.outcome = outcome;
  operation.replies = {std::move(reason)};
}

// `replies` has one for each command that was sent, MULTI and EXEC included.
void interpret(Operation& operation, std::vector<Reply> replies, bool fenced) {
  const bool transaction = replies.size() > 1;
  const bool watched = operation.commands[0][0] == check::kWatched;
  const Reply& last = replies.back();
  if (fails_with(last, resp::Reason::kInDoubt))
    return conclude(operation, Outcome::kUnknown, last.describe());
  if (refuses(last)) return conclude(operation, Outcome::kRefused, last.describe());
  if (watched && last.is_null()) return conclude(operation, Outcome::kRefused, "nil");
  if (const auto cause = std::ranges::find_if(replies, refuses);
      fails_with(last, resp::Reason::kAborted) && cause != replies.end()) {
    return conclude(operation, Outcome::kRefused, cause->describe());
  }

  if (transaction) {
    if (last.elements.size() != operation.commands.size() - watched + fenced) {
      return conclude(operation, Outcome::kDone, Reply{resp::Type::kArray, "", 0, replies}.describe());
    }
    replies = std::vector<Reply>(last.elements);
  }
  if (fenced) {
    const Reply fence = replies.back();
    if (fence.elements.size() != 2) return conclude(operation, Outcome::kDone, "FENCE " + fence.describe());
    operation.fence = {fence.elements[0].text, fence.elements[1].integer};
  }
  operation.outcome = Outcome::kDone;
  operation.replies.assign(watched, check::notation::kOk);
  for (std::size_t i = watched; i < operation.commands.size(); ++i) {
    operation.replies.push_back(canonical(operation.commands[i], std::move(replies[i - watched])));
  }
}

}  // namespace

client::Client& Session::client(const Address& node) {
  if (clients_.size() == most_connections_ && !clients_.contains(node)) clients_.clear();
  return clients_.try_emplace(node, node, access_, timeout_).first->second;
}

void Session::perform(const Address& node, std::span<Operation> pipeline, bool fenced) {
  const auto start = [&] {
    const Instant now = os::now();
    for (Operation& operation : pipeline) {
      operation.server = node.text();
      operation.sent = now;
    }
  };
  start();
  Outcome on_failure = Outcome::kRefused;
  try {
    client::Client& connection = client(node);
    on_failure = Outcome::kUnknown;
    start();
    std::vector<std::size_t> lengths;
    for (const Operation& operation : pipeline) lengths.push_back(queue(connection, operation, fenced));
    bool refused = false, lacked_room = false;
    for (const std::size_t length : lengths) {
      std::vector<Reply> replies;
      while (replies.size() < length) replies.push_back(connection.receive());
      Operation& operation = pipeline.front();
      operation.answered = os::now();
      operation.behind_refusal = refused || (lacked_room && operation.writes);  // Reads go on behind OOM.
      interpret(operation, std::move(replies), fenced);
      (found_no_room(operation) ? lacked_room : refused) |= operation.outcome == Outcome::kRefused;
      pipeline = pipeline.subspan(1);
    }
  } catch (const std::runtime_error& error) {
    for (Operation& operation : pipeline) {
      operation.answered = os::now();
      conclude(operation, on_failure, error.what());
    }
    disconnect(node);
  }
}

void Session::send_and_hang_up(const Address& node, const check::Command& command, Duration after) {
  try {
    client(node).queue(command);
    client(node).flush();
    std::this_thread::sleep_for(after);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the outcome is unknown either way.
  }
  disconnect(node);
}

void Session::connect(const Address& node) {
  try {
    client(node);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next request tries again.
  }
}

bool Session::watch(const Address& node, const std::string& key) {
  try {
    return !client(node).call({"WATCH", key}).is_error();
  } catch (const std::runtime_error&) {
    disconnect(node);
    return false;
  }
}

bool found_no_room(const Operation& operation) {
  return operation.outcome != Outcome::kDone && resp::found_no_room(operation.replies.at(0));
}

std::optional<Address> redirection(const Operation& operation) {
  if (operation.outcome != Outcome::kRefused) return std::nullopt;
  const std::optional<resp::Redirect> redirect = resp::parse_redirect(operation.replies.at(0));
  return redirect ? std::optional(redirect->owner) : std::nullopt;
}

}  // namespace quorate::drill
