#include "messaging/outbox.h"

namespace quorate::messaging {
namespace {

// To forget a message costs the shard a write, so many go together.
constexpr Duration kForgetEvery = 100ms;

}  // namespace

// A tenure has origins of its own, since the last one may have used numbers that this copy never got.
void Outbox::lead(Tenure tenure, const SlotSet& slots) {
  notices_ = {};
  const bool fresh = std::exchange(tenure_, tenure) != tenure;
  if (fresh) std::ranges::generate(last_ids_, [&] { return PostId{random_.nonzero(), 0}; });
  const bool gains = !(slots - std::exchange(slots_, slots)).empty();
  if (!fresh && !gains) return;
  released_ = QUORATE_BROKEN("P3_heir") ? ledger_.last_arrival() : 0;
  doubt();
}

Ledger::Arrival Outbox::keep(Slot slot, Post post) {
  notices_[post.lane()].reset();
  post.kind = Post::Kind::kKept;
  return write(slot, std::move(post));
}

Ledger::Arrival Outbox::give_up(Slot slot, const Post& post, std::uint64_t notices_offered) {
  QUORATE_PROBE("kept_message_given_up");
  if (QUORATE_BROKEN("P3_notice")) return ledger_.last_arrival();
  std::optional<Notice>& notice = notices_[post.lane()];
  if (!notice || notice->notices_offered != notices_offered || !host_.is_open(notice->slot, false))
    notice = {write(slot, {.kind = Post::Kind::kKeptLoss, .channel = post.channel, .spread = post.spread}),
              slot, notices_offered};
  return notice->arrival;
}

Ledger::Arrival Outbox::write(Slot slot, Post post) {
  const Lane lane = post.lane();
  if (last_ids_[lane].number++ == 0) post.follows = last_untaken_[lane];
  post.id = last_ids_[lane];
  host_.write(slot, change::Keep{encoded(post)});
  if (QUORATE_BROKEN("P3_commit")) release(ledger_.last_arrival(), kNever, kNever);
  return ledger_.last_arrival();
}

// A slot that is still on its way here has messages that its source may not have committed.
void Outbox::release(Ledger::Arrival through, Instant made_at, Instant now) {
  const auto& all = ledger_.kept();
  for (auto next = all.upper_bound(released_); next != all.end() && next->first <= through; ++next) {
    if (!slots_.contains(next->second.slot)) continue;
    const Post post = read_post(next->second.post);
    const Lane lane = post.lane();
    if (post.id.origin == last_ids_[lane].origin) last_untaken_[lane] = post.id;
    pass_on_(lane, next->second.post, next->first == through ? made_at : now);
  }
  released_ = std::max(released_, through);
}

void Outbox::note_taken(PostId id) {
  taken_.push_back(id);
  std::ranges::replace(last_untaken_, id, PostId());
}

void Outbox::doubt() {
  doubted_ = ledger_.kept().empty() ? 0 : ledger_.last_arrival();
  round_ = rounds_.next();
}

Instant Outbox::tick(Instant now) {
  const Instant due = forget_taken(now);
  if (doubted_ <= released_ || slots_.empty()) return due;
  if (!rounds_.has_committed(round_)) {
    const auto has_round = [&](const SlotRange& range) {
      return rounds_.pursue(round_, range.first) || rounds_.pursue(round_, range.last);
    };
    return std::ranges::any_of(slots_.ranges(), has_round) ? due : std::min(due, now + kTryGateEvery);
  }
  QUORATE_PROBE("kept_messages_found");
  release(doubted_, now, now);
  return now;
}

Instant Outbox::forget_taken(Instant now) {
  if (taken_.empty()) return kNever;
  forget_at_ = std::min(forget_at_, now + kForgetEvery);
  if (now < forget_at_) return forget_at_;
  std::erase_if(taken_, [&](PostId id) {
    const Ledger::Kept* const kept = ledger_.find(id);
    if (kept == nullptr || !slots_.contains(kept->slot)) return true;
    if (!host_.is_open(kept->slot, true)) return false;
    host_.write(kept->slot, change::Forget{id});
    rounds_.want();
    return true;
  });
  return forget_at_ = taken_.empty() ? kNever : now + kForgetEvery;
}

}  // namespace quorate::messaging
