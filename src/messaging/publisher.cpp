#include "messaging/publisher.h"

#include "base/testing.h"

namespace quorate::messaging {
namespace {

constexpr std::size_t kMostBytesOffered = 8 << 20;  // And not yet taken.

}  // namespace

void Publisher::add(Serial serial, Post post, Ticket ticket, Instant made_at, Instant now) {
  ++last_id_.number;
  post.id = last_id_;
  push({serial, encoded(post), post.kind, ticket, made_at, now});
  if (post.kind == Post::Kind::kPlain) give_up_at_ = std::min(give_up_at_, now + kPatience);
}

void Publisher::add_kept(Serial serial, std::string post, Instant made_at, Instant now) {
  const Post::Kind kind = read_post(post).kind;
  push({serial, std::move(post), kind, {}, made_at, now});
}

void Publisher::push(Item item) {
  bytes_ += item.bytes();
  queue_.push_back(std::move(item));
}

void Publisher::take(const frame::Taken& taken, Instant now) {
  for (; !queue_.empty() && queue_.front().serial <= taken.serial; queue_.pop_front()) {
    const Item& item = queue_.front();
    bytes_ -= item.bytes();
    if (sent_ > 0) --sent_, sent_bytes_ -= item.bytes();
    if (item.is_kept()) on_taken_(read_post(item.post).id);
    if (item.kind == Post::Kind::kPlain) host_.settle(item.ticket, true);
    backoff_ = {};
    taken_at_ = now;
  }
}

void Publisher::restart(bool failed, Instant now) {
  if (QUORATE_BROKEN("P1_resend") && sent_ > 0) take(frame::Taken{queue_[sent_ - 1].serial}, now);
  sent_ = sent_bytes_ = 0;
  opened_ = false;
  failed ? backoff_.fail(now) : void(backoff_ = {});
}

Instant Publisher::tick(Instant now) {
  if (now >= give_up_at_) give_up(now);
  if (queue_.empty()) return give_up_at_ = kNever;
  if (!wires_.has_hub(lane_)) return give_up_at_;
  if (!opened_ && now < backoff_.due()) return std::min(give_up_at_, backoff_.due());
  for (; sent_ < queue_.size() && sent_bytes_ < kMostBytesOffered; ++sent_) {
    const Item& item = queue_[sent_];
    if (item.kind == Post::Kind::kKeptLoss && sent_ > 0) break;
    notices_offered_ += item.kind == Post::Kind::kKeptLoss ? 1 : 0;
    const bool first = !std::exchange(opened_, true);
    wires_.send_to_hub(lane_, frame::Offer{item.serial, first, age_of(item.made_at, now), item.post});
    sent_bytes_ += item.bytes();
  }
  return give_up_at_;
}

// All plain messages go together, so that none is confirmed behind one that may be missing.
void Publisher::give_up(Instant now) {
  const auto is_plain = [](const Item& item) { return item.kind == Post::Kind::kPlain; };
  const auto oldest = std::ranges::find_if(queue_, is_plain);
  give_up_at_ = oldest == queue_.end() ? kNever : oldest->added_at + kPatience;
  if (now < give_up_at_) return;
  QUORATE_PROBE("publish_in_doubt");
  give_up_at_ = kNever;
  const std::size_t sent = std::exchange(sent_, 0);
  std::deque<Item> all = std::exchange(queue_, {});
  bytes_ = sent_bytes_ = 0;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (is_plain(all[i])) {
      host_.settle(all[i].ticket, false);
      continue;
    }
    if (i < sent) ++sent_, sent_bytes_ += all[i].bytes();
    push(std::move(all[i]));
  }
}

}  // namespace quorate::messaging
