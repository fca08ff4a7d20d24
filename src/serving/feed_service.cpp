#include "serving/feed_service.h"

namespace quorate::serving {
namespace {

feed::Greeting greeting_from(const cluster::Routing& routing) {
  feed::Greeting greeting{routing.cluster};
  if (const std::optional<std::uint16_t> own = routing.nodes[routing.self].shard;
      own && routing.shards[*own].primary == routing.self) {
    for (const cluster::Routing::NodeIndex replica : routing.shards[*own].replicas)
      greeting.peers.push_back(routing.nodes[replica].address);
  }
  return greeting;
}

}  // namespace

std::optional<std::string_view> FeedService::refusal(const cluster::Routing& routing,
                                                     const feed::Request& request) {
  const ClusterId own = routing.cluster, wanted = request.cluster ? request.cluster : own;
  if (!own || (wanted != own && (!related(wanted, own) || succeeds(wanted, own))))
    return "ERR This node is not in the cluster that the feed follows";
  return std::nullopt;
}

FeedService::FeedService(const Router& router, replication::ShardCopy& replica, feed::Request request)
    : router_(router), replica_(replica), ready_{greeting_from(router.routing())} {
  const ClusterId cluster = router.routing().cluster;
  std::erase_if(request.parts, [&](const feed::Part& part) {
    const bool recovered = part.cursor && part.cursor->cluster != cluster;
    if (recovered) ready_.emplace_back(feed::Loss{part.slots, "the cluster has been recovered"});
    return recovered;
  });
  sender_ = replica.begin_feed(cluster, request);
  if (sender_) return;
  for (const feed::Part& part : request.parts) ready_.emplace_back(feed::Referral{part});
}

bool FeedService::step(std::vector<feed::Frame>& frames, Instant now) {
  if (const replication::View* const view = replica_.view(); sender_ && view != nullptr) {
    if (const auto recoveries = router_.routing().recoveries_in(view->shard, view->tenure))
      sender_->set_recoveries(*recoveries);
  }
  const bool more = sender_ && sender_->step(ready_, now);
  // A primary that is cut off has probably been deposed, and would keep its reader from the next one.
  if (sender_ && (sender_->ended() || router_.cut_off())) sender_.reset();
  for (feed::Frame& frame : std::exchange(ready_, {})) {
    auto* const referral = std::get_if<feed::Referral>(&frame);
    frames.push_back(referral != nullptr ? directed(std::move(*referral)) : std::move(frame));
  }
  return more;
}

feed::Frame FeedService::directed(feed::Referral referral) const {
  const cluster::Routing& routing = router_.routing();
  const feed::Part& part = referral.part;
  const cluster::Routing::Shard* const shard =
      part.via ? routing.shard(part.via->shard) : routing.owner(part.slots.ranges().front().first);
  if (shard == nullptr && part.via)
    return feed::Loss{part.slots, "a shard that had their next changes is gone"};
  if (shard != nullptr && shard->state == cluster::Routing::Shard::State::kServing)
    referral.node = routing.nodes[shard->primary].address;
  return referral;
}

}  // namespace quorate::serving
