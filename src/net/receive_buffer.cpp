#include "net/receive_buffer.h"

#include <algorithm>

#include "os/clock.h"
#include "os/socket.h"
#include "os/tcp_info.h"

namespace quorate::net {
namespace {

// The first step gives Linux's usual size, which takes in all of a batch whose client has closed at once.
constexpr std::size_t kGrowth = 8;
// Input that has waited for the process comes all at once, which says nothing of the path.
constexpr std::size_t kMostBytesPerMicrosecond = 4000;
constexpr Duration kTimeToWake = 250us;  // Of both ends together.
// The pool's second half is for connections that carry much, and not for each that has had one large request.
constexpr std::size_t kRoundsOfProof = 64;

}  // namespace

void ReceiveBuffer::open(int socket, memory::ReceivePool& pool) {
  if (os::Endpoint::local_of(socket).family() == AF_UNIX || !os::lock_receive_buffer(socket)) return;
  pool_ = &pool;
  set_size(os::receive_buffer_bytes(socket));  // It may have grown at another gateway.
}

void ReceiveBuffer::close() {
  if (pool_ != nullptr)
    pool_->give_back(std::exchange(size_, memory::kFirstReceiveBuffer) - memory::kFirstReceiveBuffer);
  pool_ = nullptr;
}

void ReceiveBuffer::set_size(std::size_t bytes) {
  if (bytes > size_) pool_->take(bytes - std::exchange(size_, bytes));
}

// The window is at least about half of the buffer, since the kernel keeps the rest for its own records.
void ReceiveBuffer::measure(int socket, std::size_t bytes) {
  const std::size_t half_window = narrowed_to_ != 0 ? narrowed_to_ / 2 : size_ / 4;
  if (round_ == Duration()) round_ = 2 * os::least_round_trip(socket) + kTimeToWake;
  const Instant now = os::now();
  if (now > counted_from_ + round_ * static_cast<int>(counted_ / half_window + 1)) counted_ = 0;
  if (counted_ == 0) counted_from_ = now;
  counted_ += bytes;
  if (counted_ < half_window * (narrowed_to_ == 0 && pool_->is_half_gone() ? kRoundsOfProof : 1)) return;
  counted_ = 0;
  widen(socket);
}

void ReceiveBuffer::widen(int socket) {
  if (std::exchange(narrowed_to_, 0) == 0) {
    const std::size_t wanted =
        std::min({kGrowth * size_, size_ + pool_->offer(), kMostBytesPerMicrosecond * round_.count()});
    if (wanted < 2 * std::size_t{size_}) return;
    os::enlarge_receive_buffer(socket, wanted);
    set_size(os::receive_buffer_bytes(socket));
  }
  os::limit_window(socket, static_cast<int>(size_));
}

void ReceiveBuffer::narrow(int socket, std::size_t bytes) {
  counted_ = 0;
  if (pool_ != nullptr && bytes >= size_) return;
  narrowed_to_ = bytes;
  os::limit_window(socket, static_cast<int>(bytes));
}

}  // namespace quorate::net
