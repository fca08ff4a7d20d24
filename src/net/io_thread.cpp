#include "net/io_thread.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

#include "net/stream.h"

namespace quorate::net {
namespace {

// Replies wait behind this many reads at most, and the loop gets requests in batches of this size.
constexpr int kReadsPerPass = 32;

}  // namespace

void IoThread::Batch::take(Batch& later) {
  if (items.empty()) {
    items.swap(later.items);
    bytes.swap(later.bytes);
  } else {
    items.insert(items.end(), later.items.begin(), later.items.end());
    bytes.append(later.bytes.view());
  }
  later.items.clear();
  later.bytes.capacity() > kMaxUncollected ? later.bytes.release() : later.bytes.clear();
}

IoThread::IoThread(const Loop& loop)
    : loop_(loop),
      epoll_(os::checked(::epoll_create1(EPOLL_CLOEXEC), "starting an I/O thread")),
      wakeups_(os::checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "starting an I/O thread")) {
  epoll_event event{EPOLLIN | EPOLLET, {.ptr = nullptr}};
  os::checked(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeups_.get(), &event), "starting an I/O thread");
  thread_ = std::thread([this] { run(); });
}

IoThread::~IoThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake();
  thread_.join();
}

void IoThread::wake() const { ::eventfd_write(wakeups_.get(), 1); }

void IoThread::order(Batch& orders) {
  std::unique_lock lock(mutex_);
  orders_.take(orders);
  if (!std::exchange(asleep_, false)) return;
  lock.unlock();
  wake();
}

void IoThread::collect(Batch& reports) {
  if (!has_reports_.load()) return;
  const std::lock_guard lock(mutex_);
  has_reports_ = false;
  if (reports_.bytes.size() >= kMaxUncollected) wake();
  reports.take(reports_);
}

void IoThread::run() {
  ::pthread_setname_np(::pthread_self(), "io");
  id_ = ::gettid();
  for (bool more = true; more;) {
    more = take_orders();
    const bool idle = obeying_.items.empty();
    obey();
    if (more) read(idle);
    report();
  }
}

bool IoThread::take_orders() {
  const std::lock_guard lock(mutex_);
  asleep_ = orders_.items.empty();
  obeying_.take(orders_);
  may_read_ = reports_.bytes.size() < kMaxUncollected;
  return !stopping_;
}

void IoThread::obey() {
  const char* bytes = obeying_.bytes.data();
  for (const auto& [socket, size, step] : obeying_.items) {
    if (step == Step::kWrite) {
      const ssize_t sent = ::send(socket->fd, std::exchange(bytes, bytes + size), size, MSG_NOSIGNAL);
      reporting_.items.push_back({socket, sent < 0 ? -errno : static_cast<int>(sent), step});
    } else if (step == Step::kEnd) {
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket->fd, nullptr);
      reporting_.items.push_back({socket, 0, step});
    } else if (epoll_event event{EPOLLIN, {.ptr = socket}};
               ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket->fd, &event) < 0) {
      reporting_.items.push_back({socket, -errno, Step::kRead});
    }
  }
  obeying_.items.clear();
  obeying_.bytes.clear();
}

void IoThread::read(bool sleep) {
  if (!may_read_) {
    pollfd wakeup{wakeups_.get(), POLLIN};
    eventfd_t count = 0;
    if (sleep && ::poll(&wakeup, 1, -1) > 0) ::eventfd_read(wakeups_.get(), &count);
    return;
  }
  std::array<epoll_event, kReadsPerPass> events;
  const int count = ::epoll_wait(epoll_.get(), events.data(), kReadsPerPass, sleep ? -1 : 0);
  for (int i = 0; i < count; ++i) {
    if (events[i].data.ptr != nullptr) read(*static_cast<Socket*>(events[i].data.ptr));
  }
}

void IoThread::read(Socket& socket) {
  char* const into = reporting_.bytes.room(Stream::kReadBytes);
  const std::lock_guard lock(socket.reading);
  const ssize_t size = ::recv(socket.fd, into, Stream::kReadBytes, 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  reporting_.items.push_back({&socket, size < 0 ? -errno : static_cast<int>(size), Step::kRead});
  if (size <= 0) return void(::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket.fd, nullptr));
  reporting_.bytes.commit(into + size);
  socket.bytes_read += size;
}

void IoThread::report() {
  if (reporting_.items.empty()) return;
  std::unique_lock lock(mutex_);
  asleep_ = false;
  reports_.take(reporting_);
  if (has_reports_.exchange(true)) return;
  lock.unlock();
  loop_.wake();
}

}  // namespace quorate::net
