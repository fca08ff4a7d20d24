#include "replication/wait_set.h"

#include <algorithm>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication {
namespace {

auto* entry_of(auto& entries, CopyId copy) {
  const auto found = std::ranges::find(entries, copy, [](const auto& entry) { return entry.member.copy; });
  return found == entries.end() ? nullptr : &*found;
}

}  // namespace

const WaitSet::Entry* WaitSet::find(CopyId copy) const { return entry_of(entries_, copy); }

std::vector<Member> WaitSet::follow(const View& view) {
  contested_ = view.contested && !QUORATE_BROKEN("S19_voters");
  for (const Member& member : view.in_sync) {
    if (member.copy != view.primary && find(member.copy) == nullptr) entries_.push_back({member});
  }
  if (view.logger && find(view.logger->copy) == nullptr)
    entries_.push_back({.member = *view.logger, .logs = true});
  std::vector<Member> dropped;
  for (Entry& entry : entries_) {
    const bool named = std::ranges::count(view.in_sync, entry.member) > 0 || view.logger == entry.member;
    if (std::exchange(entry.in_record, named) && !named) dropped.push_back(entry.member);
    if (QUORATE_BROKEN("S2_newer")) entry.admission = Admission::kNone;
  }
  drop_outsiders();
  return dropped;
}

void WaitSet::drop_outsiders() {
  std::erase_if(entries_,
                [](const Entry& entry) { return !entry.in_record && entry.admission == Admission::kNone; });
}

void WaitSet::receive(CopyId copy, const wire::Ack& ack) {
  Entry* entry = entry_of(entries_, copy);
  if (entry == nullptr || !ack.whole) return;
  entry->acknowledged = std::max(entry->acknowledged, ack.round);
  entry->synced = std::max(entry->synced, ack.synced);
  entry->users = ack.users;
}

void WaitSet::begin_admission(const Member& member, const wire::Ack& ack, bool logs) {
  QUORATE_CHECK(find(member.copy) == nullptr);
  entries_.push_back({.member = member, .admission = Admission::kBegun, .logs = logs});
  receive(member.copy, ack);
}

bool WaitSet::ask_to_admit(CopyId copy, Round confirmed) {
  Entry* entry = entry_of(entries_, copy);
  if (entry == nullptr || entry->admission != Admission::kBegun) return false;
  // Any round of this tenure covers all that the primary inherited. Synced writes stay synced on every copy.
  const bool holds_all_released = entry->acknowledged >= confirmed && entry->synced >= synced_;
  if (!holds_all_released && !QUORATE_BROKEN("S3_catch_up")) return false;
  entry->admission = Admission::kAsked;
  return true;
}

bool WaitSet::end_admission(CopyId copy, Admission stage) {
  Entry* entry = entry_of(entries_, copy);
  if (entry == nullptr || entry->admission != stage) return false;
  entry->admission = Admission::kNone;
  drop_outsiders();
  return find(copy) == nullptr;
}

void WaitSet::eviction_asked(CopyId copy) {
  if (QUORATE_BROKEN("S2_chosen"))
    std::erase_if(entries_, [&](const Entry& entry) { return entry.member.copy == copy; });
}

Round WaitSet::acknowledged(Round sealed) const {
  Round slowest = contested_ ? by_voters_ : sealed;
  for (const Entry& entry : entries_) {
    if (!entry.in_record && QUORATE_BROKEN("S3_wait_set")) continue;
    if (entry.logs && QUORATE_BROKEN("L1_rounds")) continue;
    if (QUORATE_BROKEN("S1_any") && entry.acknowledged == sealed) return sealed;
    slowest = std::min(slowest, entry.acknowledged);
  }
  return slowest;
}

void WaitSet::count_syncs(Offset own) {
  for (const Entry& entry : entries_) own = std::min(own, entry.synced);
  synced_ = std::max(synced_, own);
}

}  // namespace quorate::replication
