#include "node/commands/feed_command.h"

#include "node/commands/families.h"
#include "serving/feed_service.h"

namespace quorate::node {
namespace {

// A reader that takes nothing costs this much, and one frame.
constexpr std::size_t kMostUnsentOfFeed = 1 << 20;
constexpr std::size_t kFeedStepsInATurn = 16;

// Writes a feed's frames to its connection.
class FeedOutlet {
 public:
  FeedOutlet(Connection& client, serving::FeedService feed) : client_(client), feed_(std::move(feed)) {}

  std::optional<Instant> poll(resp::Writer& reply, Instant now) {
    if (feed_.ended() && unwritten_.empty()) return reply.error("ERR The feed has ended"), std::nullopt;

    Instant next = now;
    if (sent_ == 0) {
      // The greeting leaves by itself, so that the reader can tell a node that is busy from one that is gone.
      next = step(now) ? now : kNever;
    } else if (feed_.in_bulk()) {
      const auto look = [&] {
        return replication::Delivery{os::now(), sent_,
                                     sent_ - std::min<std::uint64_t>(sent_, client_.undelivered())};
      };
      next = pace_.turn(replication::Urgency::kRoutine, look, [&](std::size_t) { return step(now); });
    } else {
      for (std::size_t steps = 0; steps < kFeedStepsInATurn && next == now; ++steps)
        next = step(now) ? now : kNever;
    }
    if (!has_room()) return client_.turn_after_writes(), kNever;
    return next != kNever ? next : feed_.due();
  }

 private:
  bool has_room() const { return client_.unsent() < kMostUnsentOfFeed && !client_.ending(); }

  // As BulkPace::Step.
  std::optional<std::size_t> step(Instant now) {
    if (!has_room()) return std::nullopt;
    bool more = false;
    if (unwritten_.empty()) {
      std::vector<feed::Frame> frames;
      more = feed_.step(frames, now);
      for (feed::Frame& frame : frames) {
        const std::string bytes = encoded(std::exchange(frame, {}));
        resp::append_header(unwritten_, '$', bytes.size());
        unwritten_.reserve(unwritten_.size() + bytes.size() + 2);
        unwritten_.append(bytes).append("\r\n");
      }
    }
    const std::size_t size = std::min(unwritten_.size() - written_, kMostUnsentOfFeed);
    if (size == 0) return more ? std::optional(size) : std::nullopt;
    client_.dispatcher.stream(client_, std::string_view(unwritten_).substr(written_, size));
    sent_ += size;
    if ((written_ += size) == unwritten_.size()) {
      std::string().swap(unwritten_);
      written_ = 0;
    }
    return size;
  }

  Connection& client_;
  serving::FeedService feed_;
  std::string unwritten_;
  std::size_t written_ = 0;  // Of that.
  std::uint64_t sent_ = 0;
  replication::BulkPace pace_;
};

}  // namespace

void export_feed(commands::Call& call, std::string_view argument) {
  std::optional<feed::Request> request = decoded<feed::Request>(argument);
  if (!request) return call.fail("ERR That is no request for a feed");
  if (!call.may_block || call.session.gateway) return call.fail("ERR A feed needs a connection of its own");
  const serving::Router& router = families_of(call).cluster.service.router;
  if (const auto error = serving::FeedService::refusal(router.routing(), *request)) return call.fail(*error);
  const auto outlet = std::make_shared<FeedOutlet>(
      client_of(call), serving::FeedService(router, families_of(call).backup.replica, std::move(*request)));
  client_of(call).dispatcher.defer(client_of(call), std::bind_front(&FeedOutlet::poll, outlet));
}

}  // namespace quorate::node
