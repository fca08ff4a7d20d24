#include "net/loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "net/handshakes.h"
#include "net/io_threads.h"
#include "net/stream.h"
#include "net/uring.h"
#include "os/clock.h"
#include "os/log.h"

namespace quorate::net {
namespace {

constexpr int kEventsPerTurn = 256;
constexpr std::size_t kFreshBufferBytes = 512;
constexpr std::size_t kLargestSpareBuffer = 16 << 10;
constexpr std::size_t kMaxSpareBuffers = 256;

void control(const os::Fd& epoll, int operation, int fd, std::uint32_t events) {
  epoll_event event{events, {.fd = fd}};
  os::checked(::epoll_ctl(epoll.get(), operation, fd, &event), "watching a descriptor");
}

}  // namespace

Loop::Loop(Timer timer)
    : epoll_(os::checked(::epoll_create1(EPOLL_CLOEXEC), "creating an event loop")),
      wakeups_(os::checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "creating an event loop")),
      timer_(os::checked(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "creating a timer")),
      exact_timer_(timer == Timer::kExact),
      read_buffer_(new char[Stream::kBulkReadBytes]),
      threads_(std::make_unique<IoThreads>(*this)) {
  // Each write and each expiry is an edge, so neither descriptor ever has to be read.
  control(epoll_, EPOLL_CTL_ADD, wakeups_.get(), EPOLLIN | EPOLLET);
  control(epoll_, EPOLL_CTL_ADD, timer_.get(), EPOLLIN | EPOLLET);
}

Loop::~Loop() = default;

void Loop::start_handshake_threads() { handshakes_ = std::make_unique<Handshakes>(*this); }

bool Loop::can_shake_hands() const { return !handshakes_ || handshakes_->has_room(); }

void Loop::choose_io(Io io) {
  try {
    if (io != Io::kEpoll) uring_ = std::make_unique<Uring>(epoll_.get());
  } catch (const std::system_error& error) {
    if (io != Io::kAuto) throw;
    os::log_info("Using epoll: {}", error.what());
  }
}

std::array<std::span<std::byte>, 2> Loop::socket_holders() const {
  return uring_ ? uring_->mappings() : std::array<std::span<std::byte>, 2>();
}

void Loop::turn(Instant deadline, Rest rest) {
  ++turns_;
  flush();
  bool sleep = !std::exchange(turn_again_, false) && (deadline == kNever || deadline > os::now());
  if (sleep && rest.until != Instant() && rest.until > os::now()) {
    rest_until(std::min(deadline, rest.until), rest.socket);
    sleep = false;
  }
  if (sleep) arm_timer(deadline);
  if (uring_) {
    uring_->exchange(sleep);
    if (uring_->outgrown()) move_reads_to_epoll();
    if (uring_->dispatch()) dispatch(false);
  } else {
    dispatch(sleep);
  }
  threads_->deliver_reports();
  if (handshakes_) handshakes_->turn();
}

bool Loop::reads_with_uring() const { return uring_ && uring_->reads(); }

// All streams move at once, since the two ways of reading have no order between them.
void Loop::move_reads_to_epoll() {
  os::log_info("Reading with epoll from now on, since there are too many connections for io_uring");
  std::vector<pollfd> closes;
  for (Stream* const stream : uring_->stop_reading()) {
    stream->update_watch();
    if (uring_->undelivered(*stream) == 0 && !stream->paused_ && stream->loan_ == nullptr)
      closes.push_back({stream->fd(), POLLRDHUP});
  }
  // The order of what came meanwhile is lost. A close goes first, or a consumer that has gone could take a
  // job.
  ::poll(closes.data(), closes.size(), 0);
  for (const pollfd& socket : closes) {
    if (socket.revents != 0 && watchers_[socket.fd] != nullptr) watchers_[socket.fd]->on_ready(EPOLLIN);
  }
}

// io_uring reads nothing until it is entered, so the socket shows its input to poll.
void Loop::rest_until(Instant until, int socket) {
  if (uring_) uring_->exchange(false);
  if (uring_ &&
      (uring_->has_arrivals() || turn_again_ || !with_output_[0].empty() || !with_output_[1].empty()))
    return;
  const auto micros = std::max(until - os::now(), Duration::zero()).count();
  const timespec timeout{micros / 1'000'000, micros % 1'000'000 * 1000};
  pollfd awaited{socket, POLLIN};
  ::ppoll(&awaited, 1, &timeout, nullptr);
}

void Loop::flush() {
  // A stream that fails may make its owner queue output on others, so the lists can grow meanwhile.
  while (!with_output_[0].empty() || !with_output_[1].empty()) {
    for (std::vector<Stream*>& streams : with_output_) {
      for (std::size_t i = 0; i < streams.size(); ++i) {  // NOLINT(modernize-loop-convert)
        Stream* const stream = std::exchange(streams[i], nullptr);
        if (stream == nullptr || (stream->loan_ != nullptr && threads_->write(*stream))) continue;
        uring_ ? uring_->write(*stream) : stream->write_now();
        if (uring_ && uring_->full()) uring_->exchange(false);
      }
      streams.clear();
      // The kernel starts a disk's write only after all else in the same submission, so clients go later.
      if (uring_ && uring_->has_file_write() && !with_output_[1].empty()) uring_->exchange(false);
    }
  }
  threads_->send_orders();
}

void Loop::begin_file_write(int fd, std::uint64_t at, std::string_view bytes) {
  uring_->write_file(fd, at, bytes);
}

std::optional<int> Loop::file_write_result() { return uring_->file_result(); }

void Loop::await_file_write() { uring_->await_file(); }

void Loop::wake() const { ::eventfd_write(wakeups_.get(), 1); }

// Setting a timer for every sleep is dear, above all in a virtual machine, but waking is dearer.
void Loop::arm_timer(Instant deadline) {
  if (deadline == timer_due_ || (deadline > timer_due_ && !exact_timer_)) return;
  timer_due_ = deadline;
  const auto micros = deadline.time_since_epoch().count();
  const itimerspec setting{{}, {micros / 1'000'000, micros % 1'000'000 * 1000}};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void Loop::dispatch(bool sleep) {
  std::array<epoll_event, kEventsPerTurn> events;
  const int count = ::epoll_wait(epoll_.get(), events.data(), kEventsPerTurn, sleep ? -1 : 0);
  for (int i = 0; i < count; ++i) {
    const int fd = events[i].data.fd;
    if (fd == timer_.get()) timer_due_ = kNever;
    if (std::cmp_less(fd, watchers_.size()) && watchers_[fd] != nullptr)
      watchers_[fd]->on_ready(events[i].events);
  }
}

void Loop::watch(int fd, std::uint32_t events, Watcher& watcher) {
  if (std::cmp_greater_equal(fd, watchers_.size())) watchers_.resize(fd + 1);
  control(epoll_, watchers_[fd] == nullptr ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, fd, events);
  watchers_[fd] = &watcher;
}

void Loop::forget(int fd) {
  if (fd >= 0 && std::cmp_less(fd, watchers_.size()) && std::exchange(watchers_[fd], nullptr) != nullptr) {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
  }
}

void Loop::queue_output(Stream& stream) { with_output_[stream.bulk_ ? 0 : 1].push_back(&stream); }

void Loop::drop_output(Stream& stream) {
  std::ranges::replace(with_output_[stream.bulk_ ? 0 : 1], &stream, nullptr);
}

void Loop::lend(resp::Buffer& buffer) {
  if (spare_buffers_.empty()) {
    buffer.room(kFreshBufferBytes);
    return;
  }
  buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
}

void Loop::take_back(resp::Buffer& buffer) {
  resp::Buffer taken = std::move(buffer);
  const bool worth_keeping = taken.capacity() >= kFreshBufferBytes && taken.capacity() <= kLargestSpareBuffer;
  if (!worth_keeping || spare_buffers_.size() >= kMaxSpareBuffers) return;
  taken.clear();
  spare_buffers_.push_back(std::move(taken));
}

ReadWatch::ReadWatch(Loop& loop, os::Fd fd, std::function<void(std::uint32_t)> on_readable)
    : loop_(loop), fd_(std::move(fd)), on_readable_(std::move(on_readable)) {
  pause(false);
}

void ReadWatch::pause(bool paused) { loop_.watch(fd_.get(), paused ? 0U : EPOLLIN, *this); }

}  // namespace quorate::net
