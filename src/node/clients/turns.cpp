// The dispatcher's clients that wait for the thread's time. The overload::Scheduler says whose turn it is.
#include <absl/strings/str_replace.h>

#include <fmt/core.h>

#include <ranges>

#include "commands/parts.h"
#include "node/clients/dispatcher.h"
#include "overload/window.h"

namespace quorate::node {
namespace {

constexpr Duration kTurnForLargeValue = 10ms;
// A write waits for its copies behind all that has run before it, and that queue is not fair.
constexpr std::uint64_t kShortStream = 2 << 20;
constexpr Duration kLongestWaitForShortStream = 20ms;  // So that far or slow copies still get full batches.
constexpr Duration kTellCostsFor = 2s;
constexpr std::size_t kRefusalsAtOnce = 256;
constexpr std::size_t kLargestPlain = 16 << 10;
constexpr Duration kLongestPacing = 250ms;

}  // namespace

void Dispatcher::enqueue(Connection& client, const commands::Prepared* next) {
  client.state = State::kQueued;
  if (!client.claim) client.claim = std::make_unique<Connection::Claim>(client);
  Connection::Claim& claim = *client.claim;
  claim.writes = next != nullptr && writes(client, *next);
  claim.unfinished = &client == in_turn_;
  if (claim.unfinished || next == nullptr) return;
  // A request for a small value goes before those for large ones, whatever its client asked for earlier.
  claim.turn = executor_.is_bulky(*next) ? std::max(claim.turn, kTurnForLargeValue)
                                         : std::min(claim.turn, kTurnForLargeValue / 2);
}

bool Dispatcher::writes(const Connection& client, const commands::Prepared& request) {
  return executor_.need(client, request).access == commands::Access::kWrite;
}

void Dispatcher::join(Connection& client) {
  client.claim->kind = kind_of(client);
  scheduler_.join(*client.claim, client.authenticated ? client.user_name() : "", now_);
}

void Dispatcher::leave_queue(Connection& client) {
  if (client.claim) scheduler_.leave(*client.claim);
}

bool Dispatcher::is_exempt(std::string_view user) const {
  return std::ranges::any_of(
      std::views::split(std::string_view(settings_.never_shed), ' '), [&](const auto& word) {
        const std::string_view name(word.begin(), word.end());
        return name == "*" || absl::StrReplaceAll(std::string(name), {{"\\,", ","}}) == user;
      });
}

// A client that gets no replies would not hear of a refusal.
overload::Claim::Kind Dispatcher::kind_of(const Connection& client) const {
  using enum overload::Claim::Kind;
  if (client.tool || client.is_of_migration() || client.replies != Connection::Replies::kOn ||
      is_exempt(client.user_name()))
    return kExempt;
  return client.takes_load_notices() ? kGateway : client.gateway ? kExempt : kClient;
}

void Dispatcher::tell(Connection& link, const resp::LoadNotice& notice) {
  const std::size_t mark = link.out().size();
  notice.write(link.out());
  replies_.pass(link, link.out().size() - mark);
}

// A gateway sends less when it hears this, which helps only if its own requests are part of the queue.
void Dispatcher::tell_of_wait(Connection& link) {
  using enum resp::LoadNotice::Kind;
  Connection::Claim& claim = *link.claim;
  const Duration waited = now_ - claim.since;
  const bool is_one_of_many = waited >= overload::kSetAsideAfter && claim.turn > overload::kTimePerTurn;
  if (waited < overload::kHarmlessWait || !(claim.is_behind() || is_one_of_many)) return;
  claim.hears_costs_until = now_ + kTellCostsFor;
  tell(link, {kWaited, waited.count()});
}

void Dispatcher::note_shed_by_gateway(Connection& link, std::uint64_t count) {
  stats_.requests_shed[std::string(link.user_name())] += count;
  if (!link.claim) return;
  link.claim->pressure.renew(now_);
  link.claim->note_heavy(now_);
}

void Dispatcher::tell_of_exemption(Connection& link) {
  if (const bool exempt = is_exempt(link.user_name()); std::exchange(link.told_exempt, exempt) != exempt)
    tell(link, {resp::LoadNotice::Kind::kExempt, exempt ? 1 : 0});
}

// While the shard takes writes only as fast as its copies and disks do, writers wait here, and so take turns.
// A gate that stays closed is an outage, and they then wait at the gate.
Instant Dispatcher::writes_held_until() {
  using enum replication::Gate;
  const bool paced = service_.gate({.write = true}, now_) == kWait && service_.gate({}, now_) == kOpen;
  const bool held = paced || replies_.awaited_bytes() > kShortStream;
  writes_held_since_ = held ? std::min(writes_held_since_, now_) : kNever;
  if (!held) return now_;
  return writes_held_since_ +
         (paced ? std::min(kLongestPacing, settings_.hold_time) : kLongestWaitForShortStream);
}

Instant Dispatcher::run_queued() {
  turn_ends_at_ = kNever;
  read_clocks();
  scheduler_.tend(now_);
  while (!scheduler_.empty()) {
    const Instant held_until = writes_held_until();
    scheduler_.hold_writes(now_ < held_until);
    if (!scheduler_.has_next()) return held_until;
    if (now_ >= turn_ends_at_) return on_backlog(now_), now_;
    auto& claim = static_cast<Connection::Claim&>(scheduler_.next(now_));
    Connection& client = claim.client;
    if (client.state != State::kQueued) continue;
    const Instant began = now_;
    const std::uint64_t moved = client.position + client.unsent();
    if (scheduler_.must_shed(claim, now_) && !client.is_being_shed())
      claim.shed(client.position, client.arrived(), now_);
    claim.begin_turn(client.position, now_);
    if (client.takes_load_notices()) tell_of_wait(client);
    give_turn(client);
    now_ = clock.now();
    const Duration moving =
        overload::time_to_move(std::max(client.position + client.unsent(), moved) - moved);
    turn_ends_at_ -= moving;
    scheduler_.charge(claim, now_ - began + moving);
    if (client.state == State::kQueued) join(client);
  }
  return kNever;
}

void Dispatcher::give_turn(Connection& client) {
  in_turn_ = &client;
  go_on(client);
  in_turn_ = nullptr;
}

// A short cut to the verdict of Checks::check_overload, at a third of the cost. After a flood, millions of
// requests must be refused before their connections are of use again.
std::size_t Dispatcher::refuse_plain_requests(Connection& client, std::string_view input,
                                              std::size_t consumed) {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  static const std::string error = fmt::format("-{}\r\n", text_of(resp::Reason::kOverloaded));
  const bool plain = client.authenticated && !client.in_multi && !client.gateway &&
                     client.replies == Connection::Replies::kOn && !checks_.is_congested(client);
  resp::Request& request = requests_[0];
  std::size_t count = 0;
  for (; plain && count < kRefusalsAtOnce && client.is_being_shed(); ++count) {
    if (resp::RequestParser().parse(input.substr(consumed, kLargestPlain), {}, request) !=
            resp::RequestParser::Status::kComplete ||
        request.args.empty())
      break;
    const Command* const command = executor_.parts().table.find(request.args);
    if (command == nullptr || !command->has(kRead | kWrite) || command->has(kAdmin) ||
        command->refine != nullptr)
      break;
    ++executor_.parts().stats[command->id].rejected;
    client.out().append(error);
    client.position = client.position_after(consumed += request.size);
  }
  now_ = clock.now();
  if (count == 0) return consumed;
  client.parser.reset();
  client.waiting_since = kNever;
  client.claim->pass(client.position, false, [&] { return client.arrived(); });
  replies_.pass(client, count * error.size());
  stats_.requests_shed[std::string(client.user_name())] += count;
  executor_.errors()[std::string(word_of(resp::Reason::kOverloaded))] += count;
  return consumed;
}

}  // namespace quorate::node
