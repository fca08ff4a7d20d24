#include "node/messages/second_level/second_level.h"

#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr Duration kWaitForNoting = 250ms;

}  // namespace

SecondLevel::SecondLevel(Links& links, commands::Executor& executor, Stats& stats,
                         Broadcaster::SeemedDeadSince seemed_dead_since)
    : links_(links), executor_(executor), stats_(stats), seemed_dead_since_(std::move(seemed_dead_since)) {
  links_.set_user(Purpose::kBroadcast, *this);
}

void SecondLevel::update(const cluster::Routing& routing) {
  if (!broadcaster_) {
    executor_.miss_all();  // No hub knows of those who came before the node had a cluster.
    broadcaster_ = std::make_unique<Broadcaster>(
        links_, stats_, std::bind_front(&commands::Executor::deliver, &executor_),
        std::bind_front(&commands::Executor::miss, &executor_), seemed_dead_since_);
  }
  broadcaster_->update(routing);
}

void SecondLevel::end() {
  ended_ = true;
  if (!broadcaster_) return;
  lost_lanes_ |= broadcaster_->published_lanes();
  broadcaster_.reset();
  links_.set_user(Purpose::kBroadcast, *this);
  for (const Links::Description& link : links_.describe()) {
    if (link.purpose == Purpose::kBroadcast) on_link_input(link.id, {});
  }
  executor_.miss_all();
  stop_awaiting(kNever);
}

Instant SecondLevel::tick(Instant now) {
  if (!broadcaster_) return kNever;
  stop_awaiting(broadcaster_->settled() ? kNever : now);
  return std::min(broadcaster_->tick(now), awaiting_.empty() ? kNever : awaiting_.front().first);
}

void SecondLevel::await_settling(std::function<void()> settled) {
  awaiting_.emplace_back(os::now() + kWaitForNoting, std::move(settled));
}

void SecondLevel::stop_awaiting(Instant until) {
  for (; !awaiting_.empty() && awaiting_.front().first <= until; awaiting_.pop_front())
    awaiting_.front().second();
}

// A node that is still at level 2 may never get to tell of its own messages.
std::size_t SecondLevel::on_link_input(LinkId link, std::string_view bytes) {
  if (!ended_) return links_.close(link), 0;
  send_sized(links_, link, encoded(messages::Frame(messages::Risen{})));
  return take_sized(bytes, [&](std::string_view body) {
    const std::optional<messages::Frame> frame = decoded<messages::Frame>(body);
    if (const auto* const full = frame ? std::get_if<messages::FullMessage>(&*frame) : nullptr)
      lost_lanes_ |= messaging::lanes_of(full->message.channel, false);
  });
}

}  // namespace quorate::node
