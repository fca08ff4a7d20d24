// A node's answer to one request for a feed. A primary sends changes, and any node says whom else to ask.
#pragma once

#include "replication/feed/sender.h"
#include "serving/service.h"

namespace quorate::serving {

class FeedService {
 public:
  // The error for a request that this node must not answer.
  static std::optional<std::string_view> refusal(const cluster::Routing& routing,
                                                 const feed::Request& request);
  FeedService(const Router& router, replication::ShardCopy& replica, feed::Request request);

  // These are as feed::Sender's.
  bool step(std::vector<feed::Frame>& frames, Instant now);
  Instant due() const { return sender_ ? sender_->due() : Instant(); }
  bool in_bulk() const { return sender_ && sender_->in_bulk(); }
  bool ended() const { return !sender_ && ready_.empty(); }

 private:
  feed::Frame directed(feed::Referral referral) const;

  const Router& router_;
  const replication::ShardCopy& replica_;
  std::vector<feed::Frame> ready_;
  std::shared_ptr<feed::Sender> sender_;
};

}  // namespace quorate::serving
