#include "node/standby/lookout.h"

#include <fmt/core.h>

#include "resp/errors.h"

namespace quorate::standby {
namespace {

// It then asks another node. A new link may need several round trips, so that one's answer may still come.
constexpr Duration kAnswerWithin = 1s;
constexpr Duration kFirstAnswerWithin = 10s;
constexpr Duration kAskAnotherAfter = 50ms;
constexpr Duration kKeepIdleLink = 60s;
// Steps of the golden ratio spread over the slots, whichever ranges have no primary.
constexpr Slot kAimStride = 10125;

}  // namespace

std::optional<Report> Lookout::tick(const SlotSet& slots, Side peer, Duration gap, Instant now) {
  std::optional<Report> report;
  for (auto& [node, line] : lines_) {
    line.link.tick(now);
    if (line.asked_at == kNever || (line.link.replies.empty() && !line.link.is_broken())) continue;
    if (!report) report = read(line, peer, gap, now);
  }
  if (awaited_ && now >= due_) {
    const Address node = *awaited_;
    dialling_.trouble = fmt::format("{}: it does not answer", node.text());
    pass_over(node, now);
    if (const Line& line = lines_.at(node); line.has_answered || !line.link.is_connected())
      lines_.erase(node);
  }
  if (!awaited_ && now >= due_) ask(slots, now);
  return report;
}

void Lookout::ask(const SlotSet& slots, Instant now) {
  std::erase_if(lines_, [&](const auto& each) {
    const Line& line = each.second;
    return line.link.is_broken() || now > line.link.heard_at + kKeepIdleLink ||
           now - kFirstAnswerWithin > line.asked_at;
  });
  due_ = now + kAnswerWithin;
  const std::vector<Address>& contacts = dialling_.contact.nodes;
  if (contacts.empty()) return;
  left_ = left_ & slots;
  if (left_.empty()) left_ = slots, pass_began_ = now;
  const SlotSet ahead = left_ & SlotSet(aim_, kSlotCount - 1);
  const Slot slot = (ahead.empty() ? left_ : ahead).ranges().front().first;
  awaited_ = owners_.at(slot).value_or(contacts[next_contact_ % contacts.size()]);
  Line& line = lines_.try_emplace(*awaited_, dialling_, *awaited_, user_, now).first->second;
  if (line.asked_at != kNever) return;
  line.link.ask({"QUORATE", "PEER", "ASK", std::to_string(slot)});
  line.asked_at = now;
}

std::optional<Report> Lookout::read(Line& line, Side peer, Duration gap, Instant now) {
  PeerLink& link = line.link;
  const resp::Reply reply = link.replies.empty() ? resp::Reply() : std::exchange(link.replies, {}).front();
  line.asked_at = kNever;
  line.has_answered = true;
  // A late answer is as good as the one that is awaited.
  const auto go_on_after = [&](Duration pause) { awaited_.reset(), due_ = now + pause; };
  if (const auto redirect = reply.is_error() ? resp::parse_redirect(reply.text) : std::nullopt) {
    owners_.set({redirect->slot, redirect->slot}, redirect->owner);
    aim_ = redirect->slot;
    go_on_after(1ms);
    return std::nullopt;
  }
  std::optional<Report> report = reply.type == resp::Type::kBulk ? decoded<Report>(reply.text) : std::nullopt;
  if (report && report->side == peer) {
    owners_.set(report->slots, link.node());
    left_ = left_ - report->slots;
    go_on_after(left_.empty() ? gap : Duration());
    return report;
  }
  // B14: a source that has moved on keeps this side's password under another name.
  if (link.is_denied()) user_ = link.user() == kPeerUser ? kDeposedUser : kPeerUser;
  link.give_up(reply.is_error() ? reply.text : "it is in another cluster");
  pass_over(link.node(), now);
  return std::nullopt;
}

// One shard that is down must not hide what the others say, in this pass or the next.
void Lookout::pass_over(const Address& node, Instant now) {
  owners_.set(owners_.where([&](const auto& owner) { return owner == node; }), std::nullopt);
  if (awaited_ != node) return;
  awaited_.reset();
  aim_ = (aim_ + kAimStride) % kSlotCount;
  if (now >= pass_began_ + kAnswerWithin) left_ = {};
  ++next_contact_;
  due_ = now + kAskAnotherAfter;
}

}  // namespace quorate::standby
