#include "replication/primary.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/testing.h"
#include "replication/scout.h"

namespace quorate::replication {
namespace {

constexpr std::uint64_t kSlowestBytesPerMicrosecond = 5;
constexpr Duration kAskBrakesEvery = 5ms;
// Of an image or a tail, so that the rounds of reads do not queue behind much of it.
constexpr std::size_t kMostOwnFramesInFlight = 8;

}  // namespace

Primary::Primary(Context& context, Instant now)
    : context_(context),
      tenure_(context.view->tenure),
      rounds_(context, now),
      followers_(context, rounds_, now),
      was_below_min_copies_(below_min_copies()),
      in_sync_size_(context.view->copies) {
  if (context.copy.stream().marks.followed()) note_reader(now);
  view_changed(now);
}

void Primary::view_changed(Instant now) {
  const View& view = *context_.view;
  rounds_.view_changed();
  followers_.view_changed(now);
  voters_asked_ = {};  // The agent drops the question under a record that has no eligible copy.

  if (view.in_sync.size() < in_sync_size_) keep_backlog_until_ = now + context_.timing().keep_backlog_for;
  if (view.in_sync.size() >= view.copies) keep_backlog_until_ = {};
  in_sync_size_ = view.in_sync.size();
  if (view.in_sync.size() > 1) last_replicas_.clear();
  for (const Member& member : view.in_sync) {
    if (member.copy != view.primary) last_replicas_.push_back(member.node);
  }

  if (below_min_copies() && !was_below_min_copies_) {
    QUORATE_PROBE("below_min_copies");
    context_.note("{} of the {} copies needed are in sync: refusing writes", view.in_sync.size(),
                  view.min_copies);
    context_.host.abandon();
    close_inbound();
  }
  was_below_min_copies_ = below_min_copies();
  context_.copy.set_alone(below_min_copies(), view.contested);
  rounds_.follow_anchor();
  if (!view.lay) layer_.close_link(now);

  if (outbound_ && outbound_->over()) {
    outbound_->close_link();
    outbound_.reset();
  }
  if (inbound_ && (!view.incoming || view.incoming->id != inbound_->id())) close_inbound();
  const SlotSet kept = view.incoming ? view.slots | view.incoming->slots : view.slots;
  purge_due_ |= !(kept_slots_ - kept).empty();
  lost_slots_ = lost_slots_ | (kept_slots_ - kept);
  kept_slots_ = kept;
}

Gate Primary::gate(std::optional<Slot> slot, bool write, Instant now) const {
  if (slot && *slot != kLibrarySlot && !context_.view->slots.contains(*slot)) return Gate::kNotMine;
  if (outbound_ && outbound_->stops(slot)) return Gate::kWait;
  const Gate gate = admits(write, now);
  if (write && gate == Gate::kOpen && context_.copy.end() > write_limit_) return Gate::kWait;
  if (gate != Gate::kOpen) return gate;
  const auto concerns = [&](const SlotSet& slots) {
    return !slots.empty() && touches(slots, slot, context_.view->slots);
  };
  const Withheld* const withheld = context_.copy.stream().dataset.withheld();
  const bool passive = concerns(context_.standing.ended) || (withheld && concerns(withheld->passive));
  const Gate role = passive                                 ? Gate::kStandby
                    : concerns(context_.standing.unchecked) ? Gate::kUnchecked
                                                            : Gate::kOpen;
  if (withheld == nullptr || (write && role != Gate::kOpen)) return role;
  if (concerns(withheld->uncopied)) return Gate::kUncopied;
  if (slot == kLibrarySlot) return role;
  return concerns(withheld->restoring)   ? Gate::kRestoring
         : concerns(withheld->migrating) ? Gate::kMigrating
                                         : role;
}

Gate Primary::admits(bool write, Instant now) const {
  const Copy& copy = context_.copy;
  if (context_.pause || (context_.view->lay && !QUORATE_BROKEN("L9_waits"))) return Gate::kWait;
  if (write && below_min_copies()) return Gate::kTooFewCopies;
  if (write && copy.disk().failing()) return Gate::kDiskFailing;
  if (!rounds_.fresh(write, now) || !copy.whole()) return Gate::kWait;
  const bool congested = copy.end() - copy.stream().commit > most_unconfirmed_;
  return write && (congested || write_hold_.holding() || rounds_.owes_image()) ? Gate::kWait : Gate::kOpen;
}

// A move that is under way may have been offered before the change, so its target has to answer for it.
SlotSet Primary::slots_with_own_users() const {
  if (!followers_.have_same_users()) return {};
  const View& view = *context_.view;
  const SlotSet staying = view.outgoing ? view.slots - view.outgoing->slots : view.slots;
  return view.incoming ? staying | view.incoming->slots : staying;
}

std::shared_ptr<Export> Primary::export_changes(Position from) {
  auto made = std::make_shared<Export>(context_.copy, from);
  exports_.push_back(made);
  return made;
}

std::shared_ptr<Export> Primary::begin_export(const SlotSet& slots) {
  auto made = std::make_shared<Export>(context_.copy, slots);
  exports_.push_back(made);
  return made;
}

std::shared_ptr<feed::Sender> Primary::begin_feed(ClusterId cluster, const feed::Request& request) {
  const Round first = rounds_.executed({}, {}).round;
  auto made = std::make_shared<feed::Sender>(context_, std::bind_front(&Primary::watermark, this, first),
                                             cluster, request);
  feeds_.push_back(made);
  return made;
}

// Another shard may already serve slots that are stopped here. No feed may show a lone write (N10).
feed::Watermark Primary::watermark(Round first) const {
  const Offset commit = context_.copy.stream().commit;
  if (rounds_.committed() < first || context_.copy.commit_to_log() < commit) return {};
  const View& view = *context_.view;
  const bool stops = outbound_ && outbound_->stops({});
  return {QUORATE_BROKEN("C1_committed") ? context_.copy.end() : commit, rounds_.committed_time(),
          stops ? view.slots - view.outgoing->slots : view.slots};
}

Offset Primary::committed() const {
  return std::min(context_.copy.stream().commit, context_.copy.commit_to_log());
}

void Primary::note_reader(Instant now) {
  followed_until_ = now + feed::kKeepLogFor;
  rounds_.set_followed(true);
}

// A write's time mark would tell the other copies and the log, but a shard may have no write for long.
void Primary::mark_as_followed(Instant now) {
  if (!rounds_.followed() || context_.copy.stream().marks.followed() || context_.time == 0) return;
  if (admits(true, now) == Gate::kOpen && shortage_ == Shortage::kNone)
    rounds_.mark(feed::TimeMark{context_.time, true, context_.time_doubt});
}

// Returns the oldest part of the stream to keep in memory for feeds. One that is further behind reads the
// log.
Offset Primary::tend_feeds(Instant now) {
  const Offset end = context_.copy.end();
  Offset needed = end;
  std::erase_if(feeds_, [&](const std::weak_ptr<feed::Sender>& weak) {
    const std::shared_ptr<feed::Sender> sender = weak.lock();
    const std::optional<Offset> needs = sender ? sender->needs() : std::nullopt;
    if (needs && end - *needs <= context_.options.backlog_bytes / 4) needed = std::min(needed, *needs);
    return !sender || sender->ended();
  });
  if (!feeds_.empty()) note_reader(now);
  rounds_.set_followed(now < followed_until_);
  return needed;
}

bool Primary::receive(LinkId link, const wire::Frame& frame, Instant now) {
  // No other copy may come to lead with only part of the tail, and its logger must not replace it (L9).
  if (context_.view->lay) return link == layer_.link() && layer_.receive(frame, now);
  return std::visit(
      Overloaded{
          [&](const wire::Ack& ack) { return followers_.receive(link, ack, now); },
          [&](const wire::Wanted& wanted) { return followers_.receive(link, wanted); },
          [&](const wire::Hello& hello) {
            return hello.tenure == tenure_ && !has_lost_the_voters(now) && followers_.greet(link, hello, now);
          },
          [&](const wire::LoggerHello& hello) {
            if (has_lost_the_voters(now)) return false;
            rounds_.start_images();
            return !rounds_.owes_image() && followers_.greet(link, hello, now);
          },
          [&](const wire::AskReach& ask) {
            if (ask.epoch != context_.view->epoch) return false;
            wire::send(context_.host, link, Scout::answer(context_, followers_.counts_on(ask.node)));
            followers_.close_later(link, now);
            return true;
          },
          [&](const wire::Offer& offer) { return accept(link, offer, now); },
          [&](const wire::AskOffer& ask) { return outbound_ && outbound_->offer(link, ask.id); },
          [&](const wire::MoveChunk& chunk) {
            if (chunk.followed) note_reader(now);
            return inbound_ && inbound_->link() == link && inbound_->receive(chunk);
          },
          [&](const wire::Receipt& receipt) {
            return outbound_ && outbound_->link() == link && outbound_->receive(receipt, now);
          },
          [](const auto&) { return false; },
      },
      frame);
}

bool Primary::accept(LinkId link, const wire::Offer& offer, Instant now) {
  const std::optional<Transfer>& incoming = context_.view->incoming;
  if (!incoming || incoming->id != offer.id || last_inbound_ == offer.id) return false;
  if (offer.users != context_.users || !followers_.have_same_users()) return false;
  if (inbound_ && (inbound_->started() || inbound_->link() == link)) return false;
  close_inbound();
  source_dialler_.let_go(link);
  // A shard with no slots is about to drop its libraries.
  if (declines_for_functions(context_, context_.view->slots.empty() ? std::nullopt : offer.libraries)) {
    wire::send(context_.host, link, wire::Receipt{.declines = true});
    followers_.close_later(link, now);
  } else {
    inbound_.emplace(context_, rounds_, followers_, link);
  }
  return true;
}

void Primary::close_inbound() {
  if (!inbound_) return;
  context_.host.close(inbound_->link());
  link_closed(inbound_->link(), {});
}

void Primary::link_closed(LinkId link, Instant now) {
  source_dialler_.let_go(link);
  if (link == layer_.link()) {
    layer_.link_closed(now);
  } else if (inbound_ && inbound_->link() == link) {
    if (inbound_->started()) last_inbound_ = inbound_->id();
    inbound_.reset();
  } else if (outbound_ && outbound_->link() == link) {
    outbound_->link_closed(now);
  } else {
    followers_.link_closed(link, now);
  }
}

void Primary::release(Instant now) {
  if (std::exchange(holds_lone_write_, false)) context_.host.abandon();
  followers_.count_syncs();
  if (!context_.pause || context_.pause->kind != Pause::Kind::kAlone)
    rounds_.confirm(followers_.acknowledged(), followers_.synced(), now);
}

Instant Primary::turn(Instant now) {
  release(now);
  Instant next = write_own_entries(now);
  next = std::min(next, move_slots(now));
  mark_as_followed(now);
  if (rounds_.seal(now)) {
    followers_.round_sealed(now);
    // With no follower to wait for, nothing else would bring the turn that confirms it.
    const Round committed = rounds_.committed();
    release(now);
    // A move waits for such rounds, and the next heartbeat may come too late to find this one fresh.
    if (rounds_.committed() != committed && (inbound_ || outbound_ || purge_due_)) next = now;
  }
  if (context_.view->contested) ask_voters(now);
  // Regular turns are what tells a stall from a quiet spell.
  next = std::min({next, followers_.turn(inbound_ && inbound_->active(now), now), rounds_.due(),
                   doubt_own_disk(now), now + context_.timing().heartbeat});
  trim(now);
  rounds_.check_offsets();
  return std::min(next, hold_writes(now));
}

std::size_t Primary::copies_with(Room room) const {
  return followers_.count_with(room) + (context_.copy.room() == room ? 1 : 0);
}

// While any copy has room, the others go on until their logs fail, and spares then take their places.
Instant Primary::hold_writes(Instant now) {
  // The disks must take all that is under way when one of them says that it is short.
  if (const std::optional<Disk::Space> space = context_.copy.disk().space())
    most_unconfirmed_ = std::min<std::uint64_t>(context_.options.unconfirmed_bytes, space->margin / 2);
  shortage_ = copies_with(Room::kNone) >= context_.view->in_sync.size()      ? Shortage::kDisk
              : context_.short_of_memory || followers_.any_short_of_memory() ? Shortage::kMemory
                                                                             : Shortage::kNone;
  write_limit_ = std::min(context_.copy.write_limit(now), followers_.write_limit(now));
  if (outbound_) write_limit_ = std::min(write_limit_, outbound_->write_limit(now));
  for (const std::weak_ptr<Export>& weak : exports_) {
    if (const std::shared_ptr<Export> reader = weak.lock(); reader && !reader->finished())
      write_limit_ = std::min(write_limit_, reader->write_limit(now));
  }
  braked_ = context_.copy.end() > write_limit_;
  return std::min(write_hold_.turn(copies_with(Room::kSoon) > 0, now),
                  braked_ ? now + kAskBrakesEvery : kNever);
}

bool Primary::has_lost_the_voters(Instant now) const {
  return context_.view->contested && rounds_.confirmed() < voters_awaited_ &&
         followers_.clock().read(now) - voters_wait_began_ >= context_.timing().abdicate_after;
}

// One of the replicas that it dropped last may have taken over.
std::vector<NodeId> Primary::out_of_reach(Instant now) const {
  return has_lost_the_voters(now) ? last_replicas_ : followers_.out_of_reach(now);
}

void Primary::ask_voters(Instant now) {
  if (std::exchange(voters_asked_, rounds_.sealed()) != rounds_.sealed())
    context_.host.report(Confirm{tenure_, rounds_.sealed()});
  const Duration clock = followers_.clock().read(now);
  if (rounds_.confirmed() >= voters_awaited_) {
    voters_awaited_ = rounds_.sealed();
    voters_wait_began_ = clock;
  }
  // Only reads wait for them, and those can be tried again.
  if (clock - voters_wait_began_ >= context_.timing().link_patience) context_.host.abandon();
  // It can admit none of them, and an eligible copy does not stand while it follows.
  if (has_lost_the_voters(now)) followers_.drop_all(now);
}

Instant Primary::write_own_entries(Instant now) {
  if (!rounds_.owes_image() && !context_.view->lay) return kNever;
  const Copy& copy = context_.copy;
  const std::uint64_t most_in_flight =
      std::min<std::uint64_t>(most_unconfirmed_, kMostOwnFramesInFlight * context_.options.frame_bytes);
  const bool may_write = !context_.pause && !braked_ && !copy.disk().failing() &&
                         copy.end() - copy.stream().commit <= most_in_flight;
  if (!rounds_.owes_image()) return layer_.turn(may_write, now);
  if (may_write) rounds_.continue_image();
  return may_write ? now : kNever;
}

Instant Primary::move_slots(Instant now) {
  const View& view = *context_.view;
  source_dialler_.turn(view.incoming && !inbound_ && view.incoming->id != last_inbound_, now);
  if (!purge_due_ && !inbound_ && !view.outgoing) return kNever;
  const bool may_write = admits(true, now) == Gate::kOpen && !braked_;
  if (purge_due_ && may_write) {
    purge_due_ = false;
    const std::string drop =
        context_.copy.stream().describe_purge(kept_slots_, std::exchange(lost_slots_, {}));
    if (!drop.empty()) {
      rounds_.mark(feed::Departure{SlotSet::all() - kept_slots_});
      QUORATE_CHECK(rounds_.execute(drop));
    }
  }
  const bool takes_slots =
      may_write && (!view.lacks_full_copies() || QUORATE_BROKEN("L6_moves")) && shortage_ == Shortage::kNone;
  if (inbound_ && !inbound_->turn(takes_slots, now)) close_inbound();
  // A restore must end where it began, and the target would not share a doubt of the slots' role.
  const Withheld* withheld = context_.copy.stream().dataset.withheld();
  if (view.outgoing && view.outgoing->peer && !outbound_ &&
      (!withheld || (withheld->restoring & view.outgoing->slots).empty()) &&
      ((context_.standing.unchecked | context_.standing.ended) & view.outgoing->slots).empty()) {
    outbound_.emplace(context_, rounds_, *view.outgoing, begin_export(view.outgoing->slots), now);
  }
  return outbound_ ? outbound_->turn(now) : kNever;
}

Instant Primary::doubt_own_disk(Instant now) {
  const Copy& copy = context_.copy;
  const Instant waiting_since = rounds_.waiting_for_log_since(now);
  const Duration clock = followers_.clock().read(now);
  if (std::exchange(log_wait_, waiting_since) != waiting_since || waiting_since == kNever)
    log_wait_began_ = clock;
  if (now < abdicate_at_) return abdicate_at_;
  const Duration waited = clock - log_wait_began_;
  const bool stuck = waited >= context_.timing().abdicate_after;
  // No copy has taken over. This is repeated, since reads of the unsynced keys still run, and wait too.
  if (waited >= context_.timing().cut_off_after) {
    QUORATE_PROBE("own_disk_given_up_on");
    if (std::exchange(given_up_on_, waiting_since) != waiting_since)
      context_.note_bad_data("the log is not being synced: the writes that wait for it are in doubt");
    context_.host.abandon();
    abdicate_at_ = now + context_.timing().abdicate_again;
  }
  // A failing disk bars new writes. Those that wait only for the followers are answered first, since a
  // take-over would leave them in doubt.
  const bool confirming = copy.stream().commit < copy.end() && waiting_since == kNever;
  if ((stuck || (copy.disk().failing() && !confirming)) && context_.view->in_sync.size() > 1) {
    // An heir whose log fails too could not open its tenure, and would serve no reads either.
    if (copy.disk().failing() && !followers_.one_has_synced(copy.end())) {
      followers_.request_sync();
      return kNever;
    }
    QUORATE_PROBE("own_disk_doubted");
    context_.host.report(Abdicate{tenure_});
    abdicate_at_ = now + context_.timing().abdicate_again;
  }
  return kNever;
}

void Primary::trim(Instant now) {
  Copy& copy = context_.copy;
  const std::size_t most = context_.options.backlog_bytes;
  if (copy.end() - copy.stream().backlog.start() > most) keep_backlog_until_ = {};
  Offset needed = now < keep_backlog_until_ ? Offset{} : followers_.needs();
  std::erase_if(exports_, [&](const std::weak_ptr<Export>& weak) {
    const std::shared_ptr<Export> reader = weak.lock();
    if (!reader || !reader->needs()) return true;
    if (copy.end() - *reader->needs() > most) reader->lose();
    needed = std::min(needed, reader->needs().value_or(needed));
    return false;
  });
  copy.trim(std::min(needed, tend_feeds(now)));
}

void Primary::lose_exports() {
  for (const std::weak_ptr<Export>& weak : exports_) {
    if (const std::shared_ptr<Export> reader = weak.lock()) reader->lose();
  }
}

void Primary::stalled(Instant now, Duration length) {
  QUORATE_PROBE("primary_stalled");
  rounds_.stalled(now, length);
  // If one huge command was the cause, each follower is about to spend as long on it, or longer on its
  // effects.
  const std::uint64_t unconfirmed = context_.copy.end() - context_.copy.stream().commit;
  const Duration to_apply(unconfirmed / kSlowestBytesPerMicrosecond);
  const bool wrote = unconfirmed > 0 && rounds_.fresh(true, now - length);
  followers_.excuse(now - length, wrote ? now + 2 * length + to_apply : now);
  // A write goes on while the loop is busy, but not while the whole process is paused. So one stall proves
  // little against its own disk, and several do.
  log_wait_began_ -= std::min(length, context_.timing().abdicate_again);
  if (outbound_) outbound_->stalled(now, length);
}

void Primary::stop() {
  context_.host.abandon();
  context_.last_round = context_.last_round.next();  // The open round is never released.
  followers_.close_links();
  layer_.close_link({});
  lose_exports();
  for (const std::weak_ptr<feed::Sender>& weak : feeds_) {
    if (const std::shared_ptr<feed::Sender> sender = weak.lock()) sender->stop();
  }
  close_inbound();
  source_dialler_.close_link();
  if (outbound_) outbound_->close_link();
}

}  // namespace quorate::replication
