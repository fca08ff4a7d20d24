#include "node/standby/lookout.h"

#include <fmt/core.h>

#include "resp/errors.h"

namespace quorate::standby {
namespace {

constexpr Duration kAnswerWithin = 1s;
constexpr Duration kAskAnotherAfter = 50ms;
constexpr Duration kKeepIdleLink = 60s;

}  // namespace

void Lookout::ask(const Address& node, Instant now) {
  std::erase_if(links_, [&](const auto& each) {
    return each.second.is_broken() || now > each.second.heard_at + kKeepIdleLink;
  });
  asked_ = &links_.try_emplace(node, dialling_, node, now).first->second;
  asked_->ask({"QUORATE", "PEER", "ASK", std::to_string(next_slot())});
  due_ = now + kAnswerWithin;
}

std::optional<Report> Lookout::tick(const SlotSet& slots, Side peer, Duration gap, Instant now) {
  if (asked_ == nullptr) {
    if (now < due_) return std::nullopt;
    if (left_.empty()) left_ = slots;
    const std::vector<Address>& contacts = dialling_.contact.nodes;
    ask(owners_.at(next_slot()).value_or(contacts[next_contact_ % contacts.size()]), now);
  }
  asked_->tick(now);
  if (asked_->replies.empty() && !asked_->is_broken() && now < due_) return std::nullopt;

  PeerLink& link = *std::exchange(asked_, nullptr);
  const resp::Reply reply = link.replies.empty() ? resp::Reply() : std::exchange(link.replies, {}).front();
  if (const auto redirect = reply.is_error() ? resp::parse_redirect(reply.text) : std::nullopt) {
    owners_.set({next_slot(), next_slot()}, redirect->owner);
    due_ = now + 1ms;
    return std::nullopt;
  }
  std::optional<Report> report = reply.type == resp::Type::kBulk ? decoded<Report>(reply.text) : std::nullopt;
  if (report && report->side == peer && report->slots.contains(next_slot())) {
    owners_.set(report->slots, link.node());
    left_ = left_ - report->slots;
    due_ = left_.empty() ? now + gap : now;
    return report;
  }
  if (!link.is_broken()) {
    dialling_.trouble = fmt::format("{}: {:.200}", link.node().text(),
                                    reply.is_error() ? reply.text
                                    : report         ? "it is in another cluster"
                                                     : "it does not answer");
  }
  // One shard that is down must not hide what the others say.
  const SlotSet unanswered = owners_.where([&](const auto& owner) { return owner == link.node(); });
  left_ = left_ - unanswered;
  owners_.set(unanswered, std::nullopt);
  links_.erase(Address(link.node()));
  ++next_contact_;
  due_ = now + kAskAnotherAfter;
  return std::nullopt;
}

}  // namespace quorate::standby
