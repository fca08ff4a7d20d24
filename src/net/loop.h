// One thread's event loop: it writes what its streams have queued, sleeps, and hands out what arrives.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"
#include "net/io.h"
#include "os/async_writer.h"
#include "os/fd.h"
#include "resp/buffer.h"

namespace quorate::net {

class Handshakes;
class IoThreads;
class Stream;
class Uring;

// Something that waits for a descriptor to be ready. `events` are epoll's.
class Watcher {
 public:
  virtual void on_ready(std::uint32_t events) = 0;

 protected:
  ~Watcher() = default;
};

// Only wake() may be called from another thread.
class Loop final : public os::AsyncWriter {
 public:
  // When a deadline moves later: a busy loop leaves the timer alone, at the price of an idle turn, and one
  // that mostly sleeps sets it again.
  enum class Timer { kLazy, kExact };

  explicit Loop(Timer timer = Timer::kLazy);
  ~Loop();

  // Call it on the loop's thread before any stream opens. For Io::kUring, it throws std::system_error if the
  // system does not allow that.
  void choose_io(Io io);
  // From now on, other threads compute clients' TLS handshakes. Throws std::system_error if none can start.
  void start_handshake_threads();
  bool can_shake_hands() const;  // No handshake waits for those threads.
  // Memory whose mapping keeps the streams' sockets open, even after their descriptors have closed.
  std::array<std::span<std::byte>, 2> socket_holders() const;
  // It turns to epoll for its reads, for good, before its streams are too many for io_uring.
  bool reads_with_uring() const;
  IoThreads& threads() { return *threads_; }

  // Writes the streams' output, waits for an event or `deadline`, and dispatches. It may return early.
  void turn(Instant deadline) { turn(deadline, {}); }
  // The same, but before `rest.until` it wakes only for input on `rest.socket`. Others wait in the kernel.
  struct Rest {
    Instant until{};
    int socket = -1;
  };
  void turn(Instant deadline, Rest rest);
  // Makes the present or next turn return. Safe in a signal handler.
  void wake() const;

  // Adds or changes a watch. forget() must precede closing the descriptor.
  void watch(int fd, std::uint32_t events, Watcher& watcher);
  void forget(int fd);

  std::uint64_t turns() const { return turns_; }

  // A file write goes to the kernel with the turn's output, and its end makes a turn return.
  bool writes_files() const override { return uring_ != nullptr; }
  void begin_file_write(int fd, std::uint64_t at, std::string_view bytes) override;
  std::optional<int> file_write_result() override;
  void await_file_write() override;

 private:
  friend class IoThreads;
  friend class Stream;

  void queue_output(Stream& stream);
  void drop_output(Stream& stream);
  void flush();
  void move_reads_to_epoll();
  void rest_until(Instant until, int socket);
  void arm_timer(Instant deadline);
  void dispatch(bool sleep);

  // Idle streams own no buffers: they borrow them here.
  void lend(resp::Buffer& buffer);
  void take_back(resp::Buffer& buffer);

  os::Fd epoll_;
  std::unique_ptr<Uring> uring_;
  os::Fd wakeups_;
  os::Fd timer_;
  const bool exact_timer_;
  Instant timer_due_ = kNever;
  std::vector<Watcher*> watchers_;  // By descriptor.
  // Links go before clients: their peers' answers are what the next replies wait for.
  std::array<std::vector<Stream*>, 2> with_output_;
  std::vector<resp::Buffer> spare_buffers_;
  std::unique_ptr<char[]> read_buffer_;
  bool turn_again_ = false;  // A stream's owner may have been waiting for output that has now gone.
  std::uint64_t turns_ = 0;
  const std::unique_ptr<IoThreads> threads_;
  std::unique_ptr<Handshakes> handshakes_;
};

// Calls a function whenever a descriptor, which it owns, is readable.
class ReadWatch final : Watcher {
 public:
  ReadWatch(Loop& loop, os::Fd fd, std::function<void(std::uint32_t events)> on_readable);
  ReadWatch(const ReadWatch&) = delete;
  ~ReadWatch() { loop_.forget(fd_.get()); }

  int fd() const { return fd_.get(); }
  void pause(bool paused);

 private:
  void on_ready(std::uint32_t events) override { on_readable_(events); }

  Loop& loop_;
  os::Fd fd_;
  std::function<void(std::uint32_t)> on_readable_;
};

}  // namespace quorate::net
