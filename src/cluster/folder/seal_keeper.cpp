#include "cluster/folder/seal_keeper.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::cluster {
namespace {

// A keeper saves what it has had about once in each beat, so a power cut leaves it a little behind.
constexpr std::uint64_t kBeatsInFlight = 4;
// In a larger cluster a beat goes only to a few of its keepers, in turn.
constexpr std::size_t kNodesThatHearEveryBeat = 24;
constexpr std::size_t kKeepersAtATime = 1;

constexpr std::size_t kLaterCopiesKept = 64;
constexpr std::size_t kRunsKept = 64;

void unseal(SealState& state) {
  for (Standing* standing : {&state.votes, &state.log}) {
    if (*standing == Standing::kSound) *standing = Standing::kUnsealed;
  }
  state.later_copies.clear();
}

}  // namespace

void SealKeeper::load(const FoundSeal& found, bool new_id) {
  using Match = FoundSeal::Match;
  const std::optional<SealState> saved = found.state ? from_stored<SealState>(*found.state) : std::nullopt;
  state_ = saved.value_or(SealState());
  found_beat_ = state_.beat;
  if (state_.runs.size() >= kRunsKept) state_.runs.erase(state_.runs.begin());
  state_.runs.push_back({map_.run, found_beat_});
  found_runs_ = state_.runs;
  if (new_id) inquiry_.forgo();
  ledger_.restore(std::exchange(state_.kept, {}));
  // A cluster's only node has no keeper, and its traces are as recent as a beat would be.
  needs_match_ = found.match == Match::kButForTimes && !(found.traced && map_.entries().size() == 1);
  if (found.match == Match::kUnknown) unseal(state_);
  if (saved && found.match == Match::kNo && !QUORATE_BROKEN("F1_seal"))
    doubt("its files are not the ones that this node sealed, so it has been copied, moved or put back");
  store_.set_standing(shown(state_.votes));
}

std::optional<std::string> SealKeeper::blank_seal() const {
  if (found_beat_ != 0 || doubted_ || QUORATE_BROKEN("F1_blank")) return std::nullopt;
  return stored(SealState());
}

void SealKeeper::doubt(std::string_view why) {
  if (std::exchange(doubted_, true)) return;
  QUORATE_PROBE("folder_doubted");
  log_.add({.kind = EventKind::kDisk,
            .text = fmt::format("this folder may be an older one, and proves nothing by itself: {}", why),
            .node = map_.id});
  if (!QUORATE_BROKEN("F3_votes")) store_.disown_earlier_runs();
  state_.votes = Standing::kSound;  // No earlier run is left for it to speak for.
  state_.runs.clear();
  needs_match_ = false;
  doubt_log();
}

void SealKeeper::doubt_log() {
  state_.log = Standing::kDoubted;
  state_.later_copies.clear();
  verdict_unsaved_ = true;
}

void SealKeeper::on(const Sender& from, const Beat& beat) {
  ledger_.on(from, beat);
  if (beat.asks) inquiry_.asked_by(from.node);
}

// A folder that was rolled back may have counted past such a beat while its keeper was silent.
bool SealKeeper::lacks(const LastBeat& last) const {
  if (last.count > found_beat_) return true;
  if (QUORATE_BROKEN("F2_runs") || QUORATE_BROKEN("F2_early")) return false;
  const auto next = std::ranges::lower_bound(found_runs_, last.count, {}, &RunOfBeats::after);
  return next != found_runs_.begin() && std::prev(next)->run != last.run;
}

void SealKeeper::on(const Sender& from, const LastBeat& last) {
  if (last.asker != map_.run) return;
  inquiry_.answered(from.node);
  if (last.count == 0 || last.run == map_.run) return;
  if (last.count + kBeatsInFlight >= found_beat_) needs_match_ = false;
  if (!lacks(last) || QUORATE_BROKEN("F2_beat")) return;
  QUORATE_PROBE("folder_behind_its_beat");
  if (judged_ && shard_of(Epoch(last.committed.tenure.value)) == map_.home) missed_ = last.committed;
  doubt(fmt::format("it ends at beat {}, and {} has had beat {} from this node", found_beat_,
                    map_.name(from.node), last.count));
  if (last.count < state_.beat) return;
  state_.beat = last.count;  // Or this keeper would doubt every later run too.
  if (!has_logged_) state_.logged.committed = last.committed;
  changed_ = verdict_unsaved_ = true;
}

void SealKeeper::on(const replication::Status& status) {
  // A running copy has ended, to have its log compared (R5). It then waits for the silent as the others do.
  if (std::ranges::count(status.log_proofs, running_copy_, &replication::LogProof::copy) > 0) {
    running_copy_ = {};
    inquiry_.begin_again();
  }
  if (status.log_proofs.empty() && status.phase != replication::Status::Phase::kLoading)
    running_copy_ = status.copy;
  check_length(status);
}

// The log may have been put back by itself, in place.
void SealKeeper::check_length(const replication::Status& status) {
  const replication::Logged& logged = state_.logged;
  if (status.position.offset >= logged.through || state_.log == Standing::kDoubted ||
      std::ranges::count(status.log_proofs, logged.copy, &replication::LogProof::copy) == 0)
    return;
  log_.add({.kind = EventKind::kDisk,
            .text = fmt::format("the log ends at offset {}, and this node had synced it up to {}",
                                status.position.offset.value, logged.through.value),
            .node = map_.id});
  doubt_log();
}

void SealKeeper::on(const replication::Logged& logged) {
  state_.logged = logged;
  changed_ = has_logged_ = true;
}

Standing SealKeeper::shown(Standing saved) const {
  if (!map_.formed()) return Standing::kUnsealed;
  if (!judged_ && !QUORATE_BROKEN("F3_judged")) return Standing::kUnjudged;
  return saved == Standing::kSound && inquiry_.wait_is_over() ? Standing::kTrusted : saved;
}

// A change of owner and an overwrite in place leave the same times, so only another node can tell them apart.
void SealKeeper::conclude() {
  judged_ = true;
  if (!needs_match_) return;
  QUORATE_PROBE("seal_unconfirmed");
  unseal(state_);
}

// What this run was given by a chosen roll or record owes nothing to what it found in the folder.
void SealKeeper::redeem() {
  const auto make_sound = [this](Standing& standing) {
    verdict_unsaved_ |= std::exchange(standing, Standing::kSound) != Standing::kSound;
  };
  if (map_.roll().seats_run(map_.id, map_.run)) make_sound(state_.votes);
  const Record* record = map_.home_record();
  if (state_.log == Standing::kSound) return;
  // A run may end before it learns that it has taken over.
  std::vector<CopyId>& copies = state_.later_copies;
  if (copies.empty() || copies.back() != map_.self().copy) {
    if (copies.size() == kLaterCopiesKept) copies.erase(copies.begin());
    copies.push_back(map_.self().copy);
    verdict_unsaved_ = true;
  }
  if (!record || std::ranges::none_of(copies, [&](CopyId copy) { return record->find(copy); })) return;
  make_sound(state_.log);
  copies.clear();
}

bool SealKeeper::owes_save() const {
  return map_.formed() && (judged_ || QUORATE_BROKEN("F2_early")) &&
         (verdict_unsaved_ || changed_ || untold_ > 0 || ledger_.unsaved());
}

// Each run has a phase of its own, so that the voters of a ballot do not all stop to beat at once.
bool SealKeeper::save_is_due() {
  if (saving_ || !owes_save() || !timers_.reached_or_wake(retry_at_)) return false;
  if (verdict_unsaved_ || stopping_) return true;
  const Duration gap = timing_.beat_every, phase(map_.run.value % gap.count());
  save_at_ = std::min(save_at_, timers_.now() + gap - (timers_.now().time_since_epoch() + phase) % gap);
  return timers_.reached_or_wake(save_at_);
}

void SealKeeper::turn() {
  if (!map_.formed()) return;
  // An older folder has an older map, which may lack the nodes that have its later beats.
  if (!running_copy_) inquiry_.ask_new_keepers();
  inquiry_.turn();
  if (!judged_ && inquiry_.has_verdict()) conclude();
  if (judged_) redeem();
  changed_ |= std::erase_if(passed_over_, [this](const NodeId& node) { return !inquiry_.awaits(node); }) > 0;
  store_.set_standing(shown(state_.votes));
  if (std::exchange(table_saves_, store_.saves()) != store_.saves()) changed_ = true;
  // The map goes first, since it is what leaves out the runs that a doubted folder may no longer speak for.
  if (!save_is_due() || !store_.idle()) return;
  saving_ = true;
  noting_copy_ = map_.self().copy;
  if (std::exchange(changed_, false)) untold_ = kMaxNodes;
  if (untold_ > 0) beat_ = Beat{++state_.beat, state_.logged.committed};
  SealState file = state_;
  file.kept = ledger_.take_for_save();
  if (QUORATE_BROKEN("F1_carry")) file.log = Standing::kSound;
  save_ = stored(file);
  verdict_unsaved_ = false;
  save_at_ = kNever;
}

// A run's first beat and its last ones go to every keeper, since most copies are made of stopped nodes.
void SealKeeper::send_beat() {
  const std::vector<NodeId> keepers = beat_keepers(map_);
  const bool all = told_ == 0 || stopping_ || map_.nodes().size() <= kNodesThatHearEveryBeat;
  untold_ = std::min(untold_, keepers.size());
  for (std::size_t left = all ? keepers.size() : std::min(kKeepersAtATime, untold_); left > 0; --left) {
    const NodeId& keeper = keepers[told_++ % keepers.size()];
    // This beat would replace the one that the keeper has yet to show.
    if (judged_ && inquiry_.awaits(keeper)) {
      passed_over_.insert(keeper);
    } else {
      outbox_.send(keeper, *beat_);
    }
    if (untold_ > 0) --untold_;
  }
}

void SealKeeper::saved(bool ok) {
  QUORATE_CHECK(saving_);
  saving_ = false;
  noted_copy_ = noting_copy_;
  if (ok && beat_) send_beat();
  beat_.reset();
  if (ok) return;
  verdict_unsaved_ = true;
  retry_at_ = timers_.now() + timing_.beat_every;
}

}  // namespace quorate::cluster
