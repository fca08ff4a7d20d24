#include "net/stream.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "net/handshakes.h"
#include "net/io_threads.h"
#include "net/medium.h"
#include "net/tls.h"
#include "net/uring.h"
#include "os/peer_end.h"
#include "os/socket.h"

namespace quorate::net {
namespace {

// After a write this large the loop does not sleep, since a sender may be pacing itself by unsent().
constexpr std::size_t kLargeWrite = 32 << 10;
constexpr std::size_t kLargestBulkBuffer = 4 << 20;
constexpr std::size_t kTlsBytesPerWrite = 256 << 10;

bool transient(int error) { return error == EAGAIN || error == EINTR; }

}  // namespace

Stream::Stream(Loop& loop, bool bulk) : loop_(loop), bulk_(bulk) {}

Stream::~Stream() { close(); }

void Stream::open(os::Fd socket, std::unique_ptr<TlsSession> tls) {
  socket_ = std::move(socket);
  tls_ = std::move(tls);
  all_received_ = all_consumed_ = 0;
  update_watch();
  if (tls_ || released_ > sent_) queue_output();
}

void Stream::close() {
  if (medium_ != nullptr) std::exchange(medium_, nullptr)->close();
  if (std::exchange(queued_, false)) loop_.drop_output(*this);
  loop_.forget(fd());
  if (socket_ && loop_.uring_) loop_.uring_->forget(*this);
  if (loan_ != nullptr) loop_.threads_->close(*this);
  socket_ = {};
  receive_buffer_.close();
  writing_ = false;
  tls_.reset();
  if (step_) std::exchange(step_, nullptr)->stream = nullptr;
  out_.release();
  if (!offering_) in_.release();
  consumed_ = sent_ = released_ = 0;
}

bool Stream::is_still() const {
  return paused_ && loan_ == nullptr && !(loop_.uring_ && loop_.uring_->is_reading(*this));
}

os::Fd Stream::detach(std::string& backlog) {
  backlog = in_.view().substr(consumed_);
  loop_.forget(fd());
  if (loop_.uring_) loop_.uring_->forget(*this);
  os::Fd socket = std::move(socket_);
  close();
  return socket;
}

void Stream::fail(int error) {
  if (!is_open()) return;
  error_ = static_cast<std::uint8_t>(error);
  close();
  loop_.turn_again_ = true;
  on_broken();
}

// A hang-up comes with no error if an earlier call has taken it, or if the socket is a Unix socket.
bool Stream::outlives(int error) {
  return (error == ECONNRESET || error == EPIPE || error == 0) && on_reset();
}

void Stream::update_watch() {
  if (!socket_) return medium_ != nullptr ? medium_->wake() : void();
  const bool stopped = paused_ || input_ended_ || (step_ && (step_->input_ended || !step_->later.empty()));
  if (loan_ != nullptr && (stopped || congested_)) loop_.threads_->recall(*this);
  const bool reading = !stopped && loan_ == nullptr;
  if (!loop_.reads_with_uring() && loan_ == nullptr)
    return loop_.watch(fd(), (reading ? EPOLLIN : 0U) | (congested_ ? EPOLLOUT : 0U), *this);
  if (loop_.reads_with_uring()) loop_.uring_->set_reading(*this, reading);
  congested_ ? loop_.watch(fd(), EPOLLOUT, *this) : loop_.forget(fd());
}

void Stream::on_ready(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0 && std::exchange(congested_, false)) {
    update_watch();
    queue_output();
  }
  if ((events & EPOLLIN) != 0) {
    read_now();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    // The event would come in every turn. The socket is watched again when reading goes on.
    const int error = os::socket_error(fd());
    outlives(error) ? loop_.forget(fd()) : fail(error);
  }
}

std::size_t Stream::undelivered() const {
  int in_kernel = 0;
  ::ioctl(socket_.get(), SIOCOUTQ, &in_kernel);
  return unsent() + in_kernel;
}

// ---- Input ----

void Stream::pause_reading(bool paused) {
  if (std::exchange(paused_, paused) != paused) update_watch();
}

std::uint64_t Stream::position_after(std::size_t consumed) {
  return tls_ ? tls_->wire_position(all_consumed_ + consumed) : all_consumed_ + consumed;
}

std::size_t Stream::unread() const {
  if (!socket_) return medium_ != nullptr ? medium_->unread() : 0;
  const std::size_t in_ring = loop_.uring_ ? loop_.uring_->undelivered(*this) : 0;
  return in_ring + (loan_ != nullptr ? loop_.threads_->unread(*this) : os::unread_bytes(fd()));
}

bool Stream::peer_has_closed() const {
  return input_ended_ ||
         (medium_ != nullptr ? medium_->peer_has_closed() : os::peer_end(fd()) != os::PeerEnd::kOpen);
}

void Stream::read_now() {
  char* const buffer = loop_.read_buffer_.get();
  const ssize_t size = ::recv(socket_.get(), buffer, bulk_ ? kBulkReadBytes : kReadBytes, 0);
  if (size >= 0) return received({buffer, static_cast<std::size_t>(size)});
  if (!transient(errno)) read_failed(errno);
}

void Stream::received(std::string_view bytes) {
  if (input_ended_) return;
  all_received_ += bytes.size();
  receive_buffer_.note_input(fd(), bytes.size());
  if (step_) [[unlikely]] {
    if (bytes.empty() && step_->first) return fail();
    step_->input_ended |= bytes.empty();
    step_->later += bytes;
    return update_watch();
  }
  if (bytes.empty()) {
    input_ended_ = true;
    update_watch();
    return on_end_of_input();
  }
  if (loop_.threads_->count() > 0 && loan_ == nullptr && !bulk_ && !paused_ && !congested_) {
    loop_.threads_->lend(*this);
    update_watch();
  }
  tls_ ? decrypt(bytes) : deliver(bytes);
}

void Stream::decrypt(std::string_view bytes) {
  const bool shaking_hands = !tls_->established();
  if (!shaking_hands || !loop_.handshakes_ || bulk_ || !tls_->accepts() || !tls_->output().empty())
    return take_decrypted(tls_->decrypt(bytes, in_), shaking_hands);
  const bool first = !tls_->has_spoken();
  step_ = std::make_shared<HandshakeStep>(
      HandshakeStep{.stream = this,
                    .first = first,
                    .session = std::exchange(tls_, std::make_unique<TlsSession>()),
                    .input = std::string(bytes)});
  loop_.handshakes_->add(step_);
}

void Stream::end_handshake_step() {
  const std::shared_ptr<HandshakeStep> step = std::move(step_);
  tls_ = std::move(step->session);
  if (!step->plain.empty()) in_.append(step->plain.view());
  take_decrypted(step->succeeded, true);
  if (socket_ && !input_ended_ && !step->later.empty()) decrypt(step->later);
  if (socket_ && step->input_ended) received({});
  if (step->input_ended || !step->later.empty()) update_watch();
}

void Stream::take_decrypted(bool succeeded, bool shook_hands) {
  if (!succeeded) {
    on_tls_failure(tls_->failure());
    if (socket_) end_output();  // Sends the alert that says why.
    return fail();
  }
  // Nothing answers the handshake's last message, and a client without TCP_NODELAY would hold its first
  // request until the delayed acknowledgement, 40 ms later.
  if (shook_hands && tls_->established() && in_.empty()) os::set_option(fd(), IPPROTO_TCP, TCP_QUICKACK, 1);
  queue_output();
  backlog() > 0 ? offer_backlog() : on_hidden_input();
  if (tls_ && tls_->input_ended()) received({});
}

std::size_t Stream::offer(std::string_view bytes) {
  const std::size_t consumed = on_input(bytes);
  position_after(consumed);  // TLS then forgets the records behind it.
  all_consumed_ += consumed;
  return consumed;
}

void Stream::deliver(std::string_view bytes) {
  if (in_.empty()) {
    bytes.remove_prefix(offer(bytes));
    if (bytes.empty() || !is_open()) return;
    if (in_.capacity() == 0) loop_.lend(in_);
    in_.append(bytes);
  } else {
    in_.append(bytes);
    offer_backlog();
  }
}

void Stream::offer_backlog() {
  if (!is_open() || backlog() == 0) return;
  offering_ = true;
  consumed_ += offer(in_.view().substr(consumed_));
  offering_ = false;
  if (!is_open()) return close();
  if (consumed_ < backlog()) return;
  in_.erase_front(std::exchange(consumed_, 0));
  if (in_.empty() && (!bulk_ || in_.capacity() > kLargestBulkBuffer)) loop_.take_back(in_);
}

// ---- Output ----

void Stream::release(std::size_t bytes) {
  released_ += bytes;
  queue_output();
}

void Stream::send(std::string_view head, std::string_view body) {
  if (body.size() >= kLargeWrite && socket_ && !tls_ && !congested_ && !writing_ && unreleased() == 0) {
    const auto part = [](std::string_view bytes) {
      return iovec{const_cast<char*>(bytes.data()), bytes.size()};
    };
    std::array parts{part(out_.view().substr(sent_)), part(head), part(body)};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    // An error is met again by the write of what is left, where the owner may be told.
    std::size_t written = std::max<ssize_t>(::sendmsg(socket_.get(), &message, MSG_NOSIGNAL), 0);
    const auto taken = [&](std::size_t size) {
      size = std::min(size, written);
      written -= size;
      return size;
    };
    discard_sent(taken(unsent()));
    head.remove_prefix(taken(head.size()));
    body.remove_prefix(taken(body.size()));
    if (body.empty()) return;
  }
  out().append(head);
  out().append(body);
  release(head.size() + body.size());
}

void Stream::end_output() {
  if (medium_ != nullptr) return medium_->end_output();
  if (tls_) {
    tls_->end_output();
    const std::string_view last = tls_->output();
    ::send(socket_.get(), last.data(), last.size(), MSG_NOSIGNAL);
    tls_->discard_output(last.size());
  }
  ::shutdown(socket_.get(), SHUT_WR);
}

std::size_t Stream::tls_bytes() const { return tls_ ? tls_->buffer_bytes() : 0; }

std::size_t Stream::unsent() const { return out_.size() - sent_ + (tls_ ? tls_->output().size() : 0); }

void Stream::queue_output() {
  if (queued_ || congested_ || writing_) return;
  if (!socket_) return medium_ != nullptr ? medium_->wake() : void();
  queued_ = true;
  loop_.queue_output(*this);
}

std::string_view Stream::begin_write() {
  queued_ = false;
  std::string_view bytes = out_.view().substr(sent_, released_ - sent_);
  if (tls_) {
    if (tls_->output().empty()) discard_sent(tls_->encrypt(bytes.substr(0, kTlsBytesPerWrite)));
    bytes = tls_->output();
  }
  if (bytes.size() >= kLargeWrite || turn_after_writes_ || (tls_ && !bytes.empty() && sent_ < released_))
    loop_.turn_again_ = true;
  return bytes;
}

void Stream::write_now() {
  const std::string_view bytes = begin_write();
  if (bytes.empty()) return;
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  end_write(bytes.size(), size < 0 ? -errno : size);
}

void Stream::end_write(std::size_t offered, ssize_t result) {
  const int error = static_cast<int>(-result);
  const bool failed = result < 0 && !transient(error);
  if (failed && !outlives(error)) return fail(error);
  const std::size_t written = failed ? offered : std::max<ssize_t>(result, 0);
  tls_ ? tls_->discard_output(written) : discard_sent(written);
  if (written < offered) {
    congested_ = true;
    update_watch();
  } else if (sent_ < released_) {
    queue_output();
  }
  on_written();
}

void Stream::discard_sent(std::size_t bytes) {
  sent_ += bytes;
  if (sent_ < out_.size() - sent_ || out_.capacity() == 0) return;
  released_ -= sent_;
  out_.erase_front(std::exchange(sent_, 0));
  if (out_.empty() && (!bulk_ || out_.capacity() > kLargestBulkBuffer)) loop_.take_back(out_);
}

}  // namespace quorate::net
