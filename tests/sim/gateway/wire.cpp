#include "sim/gateway/wire.h"

#include <algorithm>

namespace quorate::sim::gateways {

void Wire::join(Wire& left, Wire& right) {
  left.peer_ = &right;
  right.peer_ = &left;
}

os::PeerEnd Wire::peer_end() const {
  const auto has_come = [&](Arrival::Kind kind) {
    return std::ranges::count(arrivals_, kind, &Arrival::kind) != 0;
  };
  if (has_come(Arrival::Kind::kReset)) return os::PeerEnd::kGone;
  return ended_ || has_come(Arrival::Kind::kEnd) ? os::PeerEnd::kPerhapsGone : os::PeerEnd::kOpen;
}

void Wire::flush() {
  if (std::exchange(writing_, true)) return;
  stage_.after(1us, [this] { write(); });
}

void Wire::write() {
  writing_ = false;
  for (std::string_view left = output_.view(); !left.empty();) {
    const std::size_t size =
        splits_writes && stage_.random.chance(0.2) ? 1 + stage_.random.below(left.size()) : left.size();
    peer_->expect({Arrival::Kind::kBytes, std::string(left.substr(0, size))});
    left.remove_prefix(size);
  }
  output_.clear();
}

void Wire::finish() {
  write();
  user = nullptr;
  peer_->expect({Arrival::Kind::kEnd});
}

void Wire::drop() {
  output_.clear();
  finish();
}

void Wire::reset() {
  for (Wire* const end : {this, peer_}) {
    end->arrivals_.resize(stage_.random.below(end->arrivals_.size() + 1));
    end->expect({Arrival::Kind::kReset});
  }
}

void Wire::expect(Arrival arrival) {
  arrivals_.push_back(std::move(arrival));
  if (!std::exchange(delivering_, true))
    stage_.after(stage_.random.between(1us, latency_), [this] { deliver(); });
}

void Wire::deliver() {
  if (user != nullptr && (stage_.now() < stalled_until_ || paused_))
    return stage_.after(paused_ ? 50ms : stalled_until_ - stage_.now(), [this] { deliver(); });
  if (user == nullptr && !arrivals_.empty() && arrivals_.front().kind == Arrival::Kind::kBytes)
    peer_->expect({Arrival::Kind::kReset});
  if (user == nullptr || arrivals_.empty()) {
    arrivals_.clear();
    delivering_ = false;
    return;
  }
  const Arrival arrival = std::move(arrivals_.front());
  arrivals_.pop_front();
  delivering_ = !arrivals_.empty();
  if (delivering_) stage_.after(stage_.random.between(1us, latency_ / 4 + 1us), [this] { deliver(); });
  if (arrival.kind == Arrival::Kind::kBytes) {
    input_ += arrival.bytes;
    arrived_ += arrival.bytes.size();
    offer_input();
  } else if (arrival.kind == Arrival::Kind::kEnd) {
    ended_ = true;
    user->on_end_of_input();
  } else {
    output_.clear();
    std::exchange(user, nullptr)->on_broken("the connection was reset");
  }
  after_event_();
}

void Wire::offer_input() {
  if (user != nullptr && !input_.empty()) input_.erase(0, user->on_input(input_));
}

}  // namespace quorate::sim::gateways
