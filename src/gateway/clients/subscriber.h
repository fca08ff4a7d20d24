// One client's subscriptions. Their messages come on links that all the clients of a login share.
#pragma once

#include "gateway/listening/listening.h"

namespace quorate::gateway {

class Subscriber final : Member, Listening::Waiter {
 public:
  class User {
   public:
    virtual void on_message(std::int64_t count, std::string_view elements) = 0;  // Encoded.
    virtual bool has_room_for_message(std::size_t bytes) = 0;
    // The command that waited has taken effect, or else `error` is not empty.
    virtual void on_subscribed(std::string_view error) = 0;
    // A node refuses a subscription that was once allowed, or messages may have been lost.
    virtual void on_subscription_broken() = 0;

   protected:
    ~User() = default;
  };

  // What a node has said to GATEWAY MAY, for the request at this position.
  struct Permission {
    std::uint64_t position = UINT64_MAX;
    Instant asked_at;
    std::string answer;
  };

  Subscriber(Listening& listening, Dialler& dialler, User& user, std::uint64_t client)
      : listening_(listening), dialler_(dialler), user_(user), client_(client) {}
  Subscriber(const Subscriber&) = delete;
  ~Subscriber();

  // on_subscribed() follows once the claim has been dropped here and by the feeds. The first closes the
  // client if that takes the hold time. A silent node must not keep a client from leaving, so the second
  // gives up.
  Claim begin_joining();
  Claim begin_leaving();
  // Each returns whether it changed anything. A subscription stays with its login, whoever the client
  // becomes.
  bool add(Topic topic, const std::shared_ptr<Login>& login, bool stale_reads, const Claim& claim);
  bool remove(const Topic& topic, const Claim& claim = {});
  void catch_up(const Topic& topic, const Claim& claim);

  std::vector<std::string> names(ChannelKind kind) const;
  bool has(const Topic& topic) const { return held_.contains(topic); }
  std::size_t count(ChannelKind kind) const { return counts_[static_cast<std::size_t>(kind)]; }
  bool empty() const { return held_.empty(); }
  std::size_t bytes() const { return bytes_ + early_bytes_; }

  // Once its client has published: the shards that may keep a message of it which no hub has yet.
  std::optional<std::set<ShardIndex>> published_at;
  Permission permission;
  std::optional<std::uint64_t> caught_up_for;  // The position of a request.

 private:
  struct Held {
    Audience* audience;
    std::uint64_t wait;  // Of the command that added it.
    std::size_t bytes;
  };

  struct Early {
    bool is_of_new_topic;
    std::int64_t count;
    std::string elements;
  };

  void hear(const Topic& topic, std::int64_t count, std::string_view elements) override;
  void miss() override { user_.on_subscription_broken(); }
  void refuse(const Topic& topic, std::string_view error) override;
  void end_wait(std::string_view error) override;
  void give_up_wait() override;

  Claim begin_wait(Duration patience, bool joining);
  bool is_joining(const Topic& topic) const { return wait_ != 0 && held_.at(topic).wait == wait_; }

  Listening& listening_;
  Dialler& dialler_;
  User& user_;
  const std::uint64_t client_;
  std::map<Topic, Held> held_;
  std::array<std::size_t, 3> counts_{};
  std::size_t bytes_ = 0;
  std::uint64_t wait_ = 0;
  bool joining_ = false;
  // From the first message for a topic that the command has added, since the command may yet fail.
  std::vector<Early> early_;
  std::size_t early_bytes_ = 0;
};

}  // namespace quorate::gateway
