#include "replication/inbound_move.h"

#include <algorithm>

#include "base/entry.h"

namespace quorate::replication {

bool declines_for_functions(Context& context, const std::optional<Libraries>& theirs) {
  const Libraries own = *context.copy.stream().dataset.libraries_of({});
  const bool takes_theirs = own.empty() && context.view->slots.empty();
  Libraries differences;
  if (theirs && !takes_theirs)
    std::ranges::set_symmetric_difference(own, *theirs, std::back_inserter(differences));
  Counters& counters = context.counters;
  counters.differing_library = differences.empty() ? "" : differences[0].substr(0, differences[0].find(' '));
  counters.declined_moves += differences.empty() ? 0 : 1;
  return !differences.empty();
}

InboundMove::InboundMove(Context& context, Rounds& rounds, Followers& followers, LinkId link)
    : context_(context),
      rounds_(rounds),
      followers_(followers),
      link_(link),
      transfer_(*context.view->incoming),
      library_(context.copy.stream().dataset.import_library()) {
  wire::send(context_.host, link_, wire::Receipt{});
}

bool InboundMove::receive(const wire::MoveChunk& chunk) {
  if (complete_) return false;
  waiting_.append(chunk.bytes);
  complete_ = chunk.last;
  source_ = chunk.source;
  ++frames_received_;
  return true;
}

bool InboundMove::turn(bool may_write, Instant now) {
  if (may_write && frames_executed_ < frames_received_) {
    if (!execute()) return false;
    active_until_ = now + context_.timing().link_patience;
  }
  std::uint64_t confirmed = 0;
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    const Executed& oldest = unconfirmed_.front();
    if (oldest.round > rounds_.confirmed() || oldest.end > followers_.synced()) break;
    confirmed = oldest.frames;
  }
  if (confirmed != 0) wire::send(context_.host, link_, wire::Receipt{confirmed});
  if (!unconfirmed_.empty()) drop_laggards(unconfirmed_.front(), now);
  return true;
}

// Under `ack-after memory`, nothing else shows up a slow disk.
void InboundMove::drop_laggards(Executed& awaited, Instant now) {
  if (context_.view->ack_after != AckAfter::kMemory || context_.copy.synced() < awaited.end ||
      !followers_.one_has_synced(awaited.end))
    return;
  const Timing& timing = context_.timing();
  const Duration clock = followers_.clock().read(now);
  awaited.laggards_due =
      std::min(awaited.laggards_due, clock + std::max(timing.slowest_sync, timing.silence_limit));
  if (clock < awaited.laggards_due) return;
  awaited.laggards_due = clock + timing.judge_every;
  followers_.drop_those_without(awaited.end, now);
}

bool InboundMove::execute() {
  if (frames_executed_ == 0) {  // An abandoned move may have left keys in these slots.
    rounds_.mark(feed::Departure{transfer_.slots});
    std::string drop;
    context_.copy.stream().dataset.describe_drop(transfer_.slots, drop);
    // And a library, which no client has kept up to date while this shard had no slots.
    if (context_.view->slots.empty())
      context_.copy.stream().dataset.describe_drop({kLibrarySlot, kLibrarySlot}, drop);
    end_entry(drop, begin_entry(drop, kLibrarySlot));  // So that even an empty range tries every disk.
    rounds_.execute(drop);
  }
  std::string_view rest = waiting_;
  std::string entries;
  while (const std::optional<Entry> entry = take_entry(rest)) {
    if (entry->slot == kLibrarySlot ? !library_->apply(entry->whole) : !transfer_.slots.contains(entry->slot))
      return false;
    if (entry->slot != kLibrarySlot) entries += entry->whole;
  }
  if (complete_ && !rest.empty()) return false;
  // Either shard may have changed a library since the Offer. The source has taken no change since it stopped.
  if (complete_ && declines_for_functions(context_, library_->libraries_of(transfer_.slots))) return false;
  if (complete_) library_->describe(transfer_.slots, entries);
  const std::optional<Round> round = rounds_.execute(entries);
  if (!round) return false;
  if (complete_ && source_ && context_.time != 0) {
    const std::string library = describe_library(context_.copy.stream().dataset);
    rounds_.mark(feed::Arrival{transfer_.slots, *source_, context_.time, library});
  }
  waiting_.erase(0, waiting_.size() - rest.size());
  frames_executed_ = frames_received_;
  unconfirmed_.push_back({*round, followers_.request_sync(), frames_executed_});
  return true;
}

}  // namespace quorate::replication
