// A thread that makes the system calls for some of a loop's sockets. It keeps no bytes of its own: orders
// come in batches, and reports go back in batches, each in order.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "net/loop.h"

namespace quorate::net {

class IoThread {
 public:
  // It must stay alive from the order kBegin until the report kEnd.
  struct alignas(64) Socket {
    int fd = -1;
    std::mutex reading;
    std::uint64_t bytes_read = 0;  // Under `reading`.
  };
  enum class Step : std::uint8_t {
    kBegin,
    kRead,   // Only a report. Zero bytes end the input.
    kWrite,  // It never waits, so the report may count fewer bytes than the order.
    kEnd,
  };
  struct Batch {
    struct Item {
      Socket* socket;
      int size;  // In a report, it may be a negated errno.
      Step step;
    };
    // Leaves `later` empty.
    void take(Batch& later);

    std::vector<Item> items;
    resp::Buffer bytes;  // Of the orders to write, or the reports of reads.
  };

  // `loop` is woken for reports. Throws std::system_error if the system has no thread or descriptor for it.
  explicit IoThread(const Loop& loop);
  ~IoThread();

  void order(Batch& orders);
  void collect(Batch& reports);
  // The kernel's, or zero if it has yet to start.
  int id() const { return id_; }

 private:
  // With this much input not collected it reads no more, which slows the clients down.
  static constexpr std::size_t kMaxUncollected = 1 << 20;

  void run();
  bool take_orders();  // False once it is to stop.
  void obey();
  void read(bool sleep);
  void read(Socket& socket);
  void report();
  void wake() const;

  const Loop& loop_;
  const os::Fd epoll_;
  const os::Fd wakeups_;
  std::atomic<int> id_ = 0;

  // The thread's own.
  Batch obeying_;
  Batch reporting_;
  bool may_read_ = true;

  alignas(64) std::mutex mutex_;
  Batch orders_;
  Batch reports_;
  bool asleep_ = false;
  bool stopping_ = false;
  std::atomic<bool> has_reports_ = false;

  std::thread thread_;
};

}  // namespace quorate::net
