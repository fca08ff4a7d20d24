#include "sim/socket.h"

#include <algorithm>

#include "replication/frames.h"

namespace quorate::sim {
namespace {

constexpr Duration kRetransmitAfter = 200ms;
constexpr Duration kReconnectAfter = 1s;
constexpr unsigned kConnectTries = 5;
constexpr Duration kLookAtHeldCopyEvery = 50ms;

}  // namespace

void Socket::connect(NodeNumber to, std::function<Greeting()> greet) {
  try_to_connect(to, std::move(greet), kConnectTries);
}

void Socket::try_to_connect(NodeNumber to, std::function<Greeting()> greet, unsigned tries_left) {
  const auto out = network_.pass(node_, to, kLinkPackets);
  const auto back = network_.pass(to, node_, kLinkPackets);
  const bool passes = out && back;
  stage_.after(passes ? out->delay + back->delay : 0us, [=, this] {
    if (closed_ || ended_) return;
    const Greeting greeting = passes ? greet() : Greeting{};
    if (greeting.accepted != nullptr) {
      peer_ = greeting.accepted;
      peer_->peer_ = this;
      if (!unsent_.empty()) listener_.writable();
    } else if (greeting.machine_up || tries_left == 0) {
      end_stream();
    } else {
      stage_.after(kReconnectAfter, [=, this] { try_to_connect(to, greet, tries_left - 1); });
    }
  });
}

void Socket::flush() {
  if (peer_ == nullptr || ended_ || unsent_.empty()) return;
  const std::size_t room = window_ - std::min(window_, in_kernel_.size() + peer_->arrived_.size());
  in_kernel_.append(unsent_, 0, room);
  unsent_.erase(0, room);
  transmit();
}

void Socket::transmit() {
  if (transmitting_ || peer_ == nullptr || (in_kernel_.empty() && !owes_end_)) return;
  transmitting_ = true;
  const auto passage = network_.pass(node_, peer_->node_, kLinkPackets, in_kernel_.size());
  ++packets_.sent;
  packets_.lost += !passage;
  retransmit_after_ =
      passage ? 0us : std::clamp(2 * retransmit_after_, network_.first_retransmit(), kRetransmitAfter);
  if (!passage) {
    return stage_.after(retransmit_after_, [this] {
      transmitting_ = false;
      transmit();
    });
  }
  const std::size_t size = stage_.random.chance(0.1) ? stage_.random.below(in_kernel_.size()) : window_;
  stage_.after(passage->delay, [this, size = std::min(size, passage->bytes)] { deliver(size); });
}

void Socket::deliver(std::size_t size) {
  transmitting_ = false;
  if (peer_->closed_ || peer_->ended_) {
    const bool machine_up = !peer_->answers_ || peer_->answers_();
    if (closed_ || (machine_up && network_.pass(peer_->node_, node_, kLinkPackets))) {
      return end_stream();
    }
    return stage_.after(kRetransmitAfter, [this] { transmit(); });
  }
  peer_->arrived_.append(in_kernel_, 0, size);
  in_kernel_.erase(0, size);
  if (in_kernel_.empty() && std::exchange(owes_end_, false)) return peer_->end_stream();
  peer_->listener_.readable();
  transmit();
}

// All that has come, unless Network::copy_time holds it up.
std::size_t Socket::readable_bytes() {
  std::size_t readable = 0;
  if (!seen_first_frame_ && !arrived_.empty() && network_.copy_time > 0us) {
    std::string_view rest = arrived_;
    const auto frame = replication::wire::Reader(SIZE_MAX).next(rest);
    const auto* welcome = frame ? std::get_if<replication::wire::Welcome>(&*frame) : nullptr;
    if (!frame && arrived_.size() < window_) return 0;
    if (welcome != nullptr && (welcome->rebuild || welcome->from == Offset())) copy_began_ = stage_.now();
    readable = arrived_.size() - rest.size();
  }
  seen_first_frame_ |= !arrived_.empty();
  if (copy_began_ && stage_.now() >= *copy_began_ + network_.copy_time) copy_began_.reset();
  if (!copy_began_) return arrived_.size();
  if (stage_.now() >= look_again_at_) {
    look_again_at_ = stage_.now() + kLookAtHeldCopyEvery;
    stage_.after(kLookAtHeldCopyEvery, [this] {
      if (!closed_) listener_.readable();
    });
  }
  return readable;
}

bool Socket::read(std::string& bytes) {
  const std::size_t size = readable_bytes();
  bytes.append(arrived_, 0, size);
  if (size > 0 && !peer_->closed_ && !peer_->unsent_.empty()) peer_->listener_.writable();
  arrived_.erase(0, size);
  return !ended_;
}

void Socket::end_stream() {
  in_kernel_.clear();
  owes_end_ = false;
  if (!std::exchange(ended_, true) && !closed_) listener_.readable();
}

void Socket::close() {
  closed_ = true;
  owes_end_ = !ended_;
  unsent_.clear();
  // Closing with unread bytes resets the connection, which drops those on their way out.
  if (!arrived_.empty()) in_kernel_.clear();
  transmit();
}

void Socket::vanish(std::function<bool()> answers) {
  closed_ = true;
  answers_ = std::move(answers);
  end_stream();
}

void Socket::reset(bool silently) {
  end_stream();
  if (peer_ != nullptr && !silently) peer_->end_stream();
}

}  // namespace quorate::sim
