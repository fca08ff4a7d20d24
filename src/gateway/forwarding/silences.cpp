#include "gateway/forwarding/silences.h"

#include <algorithm>

#include "gateway/forwarding/timing.h"

namespace quorate::gateway {

Silences::Silences(const Dialler& dialler, const ShardMap& map, Directory& directory, LinkPool& pool)
    : dialler_(dialler), options_(dialler.options), map_(map), directory_(directory), pool_(pool) {
  nobody_.ending.gone = true;
}

void Silences::tend(Instant now) {
  for (DataLink* const link : pool_.busy_links()) check(*link, now);
}

void Silences::check(DataLink& link, Instant now) {
  const Request& first = *link.in_flight.front();
  if (now > first.last_send.at + kUsualHastyWait) answer_hasty_requests(link, now);
  const bool blocking = first.command().blocks() && !link.shared && !first.sent()->is_last_look;
  // A node that takes a long request's bytes, or says that it is working through its clients, is not silent.
  const std::size_t unsent = link.unsent_bytes();
  const bool uploading = unsent < std::exchange(link.unsent_seen, unsent) && !link.shared;
  if (uploading || dialler_.is_busy(link.node())) link.served_at = now;
  const Duration silence = now - std::max({link.busy_since, link.heard_at(), link.served_at});
  if (blocking && first.origin->ending.unblocked && silence > kLastChance) {
    first.origin->ending.wait_ended = true;
    return pool_.end_wait(link);
  }
  if (blocking && first.command().has_expired(now - kGraceAfterFirmTimeout)) return pool_.end_wait(link);
  const Duration allowed = options_.hold_time + (blocking ? options_.longest_block : 0s);
  const bool endless = blocking && first.command().timeout.offset == 0;
  const bool sick = map_[link.shard].state != Shard::State::kServing;
  if ((sick ? silence > kSilenceOfSickShard : silence > allowed && !endless) ||
      (!blocking && is_overdue(link, now))) {
    link.stalled = true;
    pool_.drop(link, "it does not answer");
  } else if (silence > kSuspiciousSilence && !blocking) {
    link.was_silent = link.shared;
    directory_.refresh();
  }
}

// Refusals may trickle in while a request far back in the queue waits past every limit. A node that is only
// busy keeps its link, whose loss would put every write on it in doubt.
bool Silences::is_overdue(const DataLink& link, Instant now) const {
  if (link.is_served(now)) return false;
  const Instant oldest = link.in_flight.front()->last_send.at;
  return (link.shared && link.refused_at >= oldest && now > oldest + options_.hold_time) ||
         std::ranges::any_of(link.in_flight, [&](const Request* request) {
           return now - std::max(options_.doubt_time, options_.hold_time) > request->trouble.since &&
                  now > request->last_send.at + kSuspiciousSilence;
         });
}

void Silences::answer_hasty_requests(const DataLink& link, Instant now) {
  for (Request* const request : link.in_flight) {
    const Command& command = request->command();
    if (!command.hasty || request->origin == &nobody_ ||
        now <= link.in_flight.front()->last_send.at + command.hasty_wait)
      continue;
    Origin& origin = *std::exchange(request->origin, &nobody_);
    origin.remove_request(command);
    nobody_.add_request(command);
    origin.on_answer(command.ticket, command.part, "-TRYAGAIN The shard is slow\r\n");
  }
}

}  // namespace quorate::gateway
