#include "gateway/forwarding/forwarder.h"

#include "base/check.h"
#include "base/testing.h"
#include "gateway/forwarding/encoding.h"
#include "gateway/forwarding/timing.h"

namespace quorate::gateway {
namespace {

// A larger request would delay the others on a shared link, and the node may close a link over it.
constexpr std::size_t kLargestShared = 1 << 20;
constexpr std::size_t kLargestStoredRead = 16 << 10;

// A write waits for the reads before it in its chain. Those that have not left yet can go as writes instead,
// whose replies are stored, so that a pipeline that mixes the two need not wait.
void store_reads_before(const Request& write) {
  for (Request* read = write.earlier; read != nullptr; read = read->earlier) {
    if (read->goes_as_write() || read->last_send.happened ||
        read->command().carrier != Command::Carrier::kShared || read->command().route != Command::kNoRoute)
      return;
    QUORATE_PROBE("a gateway has a read's reply stored");
    read->sent_as = Command::Kind::kWrite;
  }
}

}  // namespace

Forwarder::Forwarder(Dialler& dialler, const ShardMap& map, Directory& directory)
    : dialler_(dialler),
      map_(map),
      tags_(dialler, map),
      health_(dialler, map, directory),
      loads_(dialler, map),
      answers_({dialler, map, directory, pool_, tags_, health_, room_, releases_, sender_, loads_}),
      pool_(dialler, map, answers_),
      paths_(dialler, map, pool_),
      silences_(dialler, map, directory, pool_),
      releases_(pool_, dialler.options.release_after_bytes),
      formers_(pool_, map),
      sender_({dialler, map, directory, pool_, requests_, tags_, health_, room_, loads_, formers_,
               next_tending_}) {}

void Forwarder::assign(Origin& origin, const std::shared_ptr<Login>& login, resp::Protocol protocol) {
  QUORATE_CHECK(origin.requests() == 0);
  Profile* const old =
      std::exchange(origin.profile, login ? &pool_.join(login, protocol, origin.stale_reads) : nullptr);
  if (old == nullptr) return formers_.adopt(origin);
  formers_.note_new_login(origin, *old);
  LinkPool::leave(*old);
}

bool Forwarder::release(Origin& origin) {
  const auto is_busy = [](const auto& former) { return former->requests() > 0; };
  if (origin.requests() > 0 || std::ranges::any_of(origin.order.formers, is_busy)) return false;
  formers_.release(origin);
  if (QUORATE_BROKEN("N7_move")) origin.order.formers.clear();
  origin.order.forget_link();
  if (origin.profile != nullptr) LinkPool::leave(*std::exchange(origin.profile, nullptr));
  return true;
}

void Forwarder::submit(Origin& origin, Command& command) {
  if (command.carrier == Command::Carrier::kShared && command.size() > kLargestShared)
    command.carrier = Command::Carrier::kPrivate;
  Request& request = Requests::holding(command);
  request.origin = &origin;
  request.sent_as = command.kind;
  // Its expectation needs a tag.
  if (command.tracked && !request.is_tagged()) request.sent_as = Command::Kind::kScriptedRead;
  origin.add_request(command);
  if (command.is_ordered()) {
    origin.order.append(request);
    if (request.writes() && origin.pace.reply_size() <= kLargestStoredRead) store_reads_before(request);
  }
  submitted_.push_back(&request);
}

void Forwarder::submit_empty_write(const EmptyWrite& write, Instant now) {
  Command& command = blank();
  command.kind = Command::Kind::kWrite;
  command.slot = write.slot;
  command.pinned_shard = write.shard;
  command.argument_count = 2;
  command.arguments = kCancelArguments;
  if (write.session) tags_.number_in(write.session, Requests::holding(command), now);
  submit(write.origin, command);
}

void Forwarder::send_submitted(Instant now) {
  for (Request* const request : submitted_) sender_.try_send(*request, now);
  submitted_.clear();
}

void Forwarder::hurry(Origin& origin) {
  origin.ending.patient_until = dialler_.host.now() + kPatienceAfterEndOfInput;
}

// A command that waits for a key goes again, as a last look. A WAIT takes nothing, so it has a moment to be
// answered.
void Forwarder::unblock(Origin& origin) {
  if (origin.ending.unblocked && !origin.ending.gone) return;
  origin.ending.unblocked = true;
  for (DataLink* const link : std::vector(origin.blocked_links)) {
    if (origin.ending.gone || link->in_flight.front()->command().has_last_look()) pool_.end_wait(*link);
  }
}

void Forwarder::abandon(Origin& origin) {
  origin.ending.gone = true;
  origin.ending.patient_until = Instant::min();
  formers_.abandon(origin);
  unblock(origin);
}

Instant Forwarder::turn(Instant now) {
  if (health_.is_behind_map()) follow_map(now);
  if (!loads_.empty()) loads_.turn(now);
  if (now >= next_tending_) tend(now);
  paths_.replace_stalled_links();
  if (now >= room_.due()) room_.release(now, [&](Request& request) { sender_.advance(&request, now); });
  return std::min(room_.due(), next_tending_);
}

// It never waits for a primary that has been replaced, which may be frozen or gone.
void Forwarder::follow_map(Instant now) {
  for (DataLink* const link : pool_.busy_links()) {
    if (link->node() != map_[link->shard].primary && !link->in_flight.front()->command().pinned_node)
      pool_.drop(*link, "it is no longer the primary");
  }
  health_.follow_map(now);
  room_.end_all_waits(now);
}

void Forwarder::tend(Instant now) {
  next_tending_ = now + kTendForwardingEvery;
  silences_.tend(now);
  const auto submit_one = [&](const EmptyWrite& write) { submit_empty_write(write, now); };
  releases_.tend(submit_one);
  formers_.tend(submit_one);
  send_submitted(now);
  pool_.tend(now);
  paths_.tend(now);
}

}  // namespace quorate::gateway
