#include "node/standby/follower.h"

#include "commands/parts.h"
#include "os/log.h"

namespace quorate::standby {
namespace {

// The source sends one batch for all the rounds of this span, and gets one receipt.
constexpr Duration kGather = 5ms;
constexpr Duration kCopyAgainAfter = 20ms;
constexpr Duration kRetryOversizedAfter = 30s;
constexpr Duration kReceiptPatience = 2s;

}  // namespace

Follower::Follower(Dialling& dialling, commands::Executor& executor, replication::ShardCopy& replica,
                   Mirror mirror)
    : dialling_(dialling),
      executor_(executor),
      replica_(replica),
      mirror_(std::move(mirror)),
      reader_({.seeds = dialling.contact.nodes, .gather = kGather}, *this) {
  for (const feed::Part& part : mirror_.places()) reader_.resume(part.slots, *part.cursor);
}

Instant Follower::tick(bool may_write, Instant now) {
  now_ = now;
  for (auto link = links_.begin(); link != links_.end();) {
    const feed::LinkId id = link->first;
    read(id, may_write);
    link = links_.upper_bound(id);
  }
  write_group();
  const Instant copies_due = ask_for_copies();
  return std::min(copies_due, reader_.tick(now));
}

void Follower::read(feed::LinkId id, bool may_write) {
  PeerLink& link = links_.at(id);
  link.tick(now_);
  const bool is_held = !may_write && !link.replies.empty();
  if (link.is_open()) link.pause_reading(is_held);
  if (is_held) return reader_.heard(id, now_);
  if (link.backlog() > 0) reader_.heard(id, link.heard_at);
  ends_link_ = link.is_broken();
  if (!link.replies.empty()) {
    sender_ = link.node();
    for (const resp::Reply& reply : std::exchange(link.replies, {})) {
      if (reply.is_error()) dialling_.trouble = fmt::format("{}: {:.200}", sender_.text(), reply.text);
      reply.is_error() ? void(ends_link_ = true) : reader_.received(id, reply.text, now_);
    }
  }
  if (ends_link_ && links_.erase(id) != 0) reader_.link_closed(id, now_);
}

void Follower::open(feed::LinkId link, const Address& node, const std::string& request) {
  const Side peer = executor_.parts().db.pairings().at(mirror_.slots().ranges().front().first).peer;
  links_.try_emplace(link, dialling_, node, now_)
      .first->second.ask({"QUORATE", "PEER", "FEED", request, std::to_string(peer.value)});
}

void Follower::take(const feed::Batch& batch) {
  if (failed_) return;
  mirror_.set_room(executor_.options().room_for_request);
  switch (mirror_.take(batch, sender_)) {
    case Mirror::Taken::kWell:
      return;
    case Mirror::Taken::kTooLarge:
      return void(ends_link_ = true);
    case Mirror::Taken::kSlotTooLarge:
      dialling_.trouble = fmt::format("slot {} is too large to be replaced in one step", batch.slots.text());
      retry_oversized_at_ = now_ + kRetryOversizedAfter;
      return void(ends_link_ = true);
    case Mirror::Taken::kUnreadable:
      return fail("the source sends changes that this release cannot read");
  }
}

void Follower::lost(const feed::Loss& loss) {
  if (mirror_.lost(loss.slots))
    os::log_info("Slots {:.100} need to be copied from the source again, since {}", loss.slots.text(),
                 loss.why);
  ask_at_ = now_ + kCopyAgainAfter;
}

Instant Follower::ask_for_copies() {
  if (const SlotSet unanswered = reader_.drop_unanswered_copies(mirror_.staged()); !unanswered.empty())
    mirror_.put_off(unanswered);
  if (now_ >= retry_oversized_at_) {
    retry_oversized_at_ = kNever;
    mirror_.retry_oversized();
  }
  if (!mirror_.needs_copies()) return retry_oversized_at_;
  if (now_ < ask_at_) return ask_at_;
  for (const SlotSet& slots : mirror_.begin_copies()) reader_.copy(slots);
  return kNever;
}

void Follower::write_group() {
  const auto& incoming = replica_.view()->incoming;
  if (const std::string_view group = mirror_.close_group(incoming ? incoming->slots : SlotSet());
      !group.empty()) {
    replica_.executed(group);
    executor_.parts().entries_applied(group);
  }
  mirror_.written(replica_.end().offset);
}

// A receipt that is lost needs no repeat, since the source's next batch earns another.
void Follower::send_receipts(Instant now) {
  std::erase_if(receipt_links_, [&](const auto& each) {
    return each.second.is_broken() || now > each.second.heard_at + kReceiptPatience;
  });
  while (const std::optional<Mirror::Owed> owed = mirror_.next_receipt(replica_.committed())) {
    receipt_links_.try_emplace(owed->node, dialling_, owed->node, now)
        .first->second.ask({"QUORATE", "PEER", "RECEIPT", encoded(owed->receipt)});
  }
  for (auto& [node, link] : receipt_links_) {
    link.tick(now);
    link.replies.clear();
  }
}

void Follower::fail(std::string why) {
  failed_ = true;
  dialling_.trouble = std::move(why);
}

}  // namespace quorate::standby
