// A link on which a node pushes messages. Each command on it has one answer.
#pragma once

#include <deque>

#include "gateway/listening/topics.h"

namespace quorate::gateway {

// For an answer that would show that a subscription has no gap.
inline constexpr Duration kFeedPatience = 2s;
inline constexpr Duration kLongestFeedPause = 250ms;  // Between two attempts.

class Feed final : public Link {
 public:
  // Its first words. Those that it lacks are empty.
  struct Push {
    std::int64_t size = 0;
    std::array<std::string_view, 4> words;
  };
  class User {
   public:
    virtual void on_push(Feed& feed, const Push& push) = 0;
    // The link has ended, or its node has dropped a message. The user must retire it.
    virtual void on_lost(Feed& feed, std::optional<std::string_view> denial) = 0;

   protected:
    ~User() = default;
  };
  using Answer = std::function<void(std::string_view reply)>;

  // Null if the gateway has no link to spare. Half of its links are kept for those that are `needed`.
  static std::unique_ptr<Feed> dial(const FeedParts& parts, const Address& node, User& user,
                                    bool needed = true);
  Feed(const FeedParts& parts, const Address& node, User& user);
  ~Feed() override { dialler_.subscriber_links.erase(number()); }

  // The command waits until the link is ready. No answer comes once the link is lost.
  void ask(std::initializer_list<std::string_view> command, Answer answer = {});
  bool owes_answers() const { return !answers_.empty(); }
  bool is_silent(Instant now, Duration patience) const;
  // Call it often. It fails the link if its node does not answer.
  void tend(Instant now);

 private:
  void on_ready() override;
  void on_reply(std::string_view reply) override;
  void on_lost(std::string_view why, bool denied) override;

  Dialler& dialler_;
  User& user_;
  resp::Buffer unsent_;
  std::deque<Answer> answers_;
  Instant owes_since_;
};

}  // namespace quorate::gateway
