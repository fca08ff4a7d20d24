#include "gateway/listening/feed.h"

namespace quorate::gateway {

std::unique_ptr<Feed> Feed::dial(const FeedParts& parts, const Address& node, User& user, bool needed) {
  Dialler& dialler = parts.dialler;
  if (dialler.is_crowded(node)) return nullptr;
  if (dialler.subscriber_links.size() < dialler.options.max_subscriber_links / (needed ? 1 : 2))
    return std::make_unique<Feed>(parts, node, user);
  dialler.warn_seldom("Subscribers are short of links, because of the descriptor limit");
  return nullptr;
}

Feed::Feed(const FeedParts& parts, const Address& node, User& user)
    : Link(parts.dialler, node, parts.login, resp::Protocol::kResp3, false, nullptr, parts.stale_reads),
      dialler_(parts.dialler),
      user_(user) {
  dialler_.subscriber_links.insert(number());
}

void Feed::ask(std::initializer_list<std::string_view> command, Answer answer) {
  if (answers_.empty()) owes_since_ = dialler_.host.now();
  answers_.push_back(std::move(answer));
  ready() ? send(command) : resp::Writer(unsent_).bulks(command);
}

bool Feed::is_silent(Instant now, Duration patience) const {
  return owes_answers() && now > std::max(owes_since_, heard_at()) + patience && !dialler_.is_busy(node());
}

void Feed::tend(Instant now) {
  if (slow_to_greet(now) || (owes_answers() ? is_silent(now, kLongestSilence) : !question_while_idle(now)))
    fail("it does not answer");
}

void Feed::on_ready() {
  output().append(unsent_.view());
  unsent_.release();
  flush();
}

// A subscription is confirmed by a push too. But a node ends a shard channel's unasked when it loses the
// slot.
void Feed::on_reply(std::string_view reply) {
  if (reply.starts_with('>')) {
    std::string_view left = reply;
    resp::Token token;
    resp::read_token(left, token);
    Push push{token.integer};
    for (std::string_view& word : push.words) {
      if (resp::read_token(left, token) == resp::ReadStatus::kComplete) word = token.text;
    }
    if (push.words[0] == "lost") return fail("its node has dropped a message");
    if (!push.words[0].ends_with("subscribe") || push.words[0] == "sunsubscribe")
      return user_.on_push(*this, push);
  }
  if (answers_.empty()) return fail_garbled();
  const Answer answer = std::move(answers_.front());
  answers_.pop_front();
  if (answer) answer(reply);
}

void Feed::on_lost(std::string_view why, bool denied) {
  user_.on_lost(*this, denied ? std::optional(why) : std::nullopt);
}

}  // namespace quorate::gateway
