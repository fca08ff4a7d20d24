// Threads for work that may block.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace quorate::os {

// Lowers this thread's priority for good, so that it delays those that serve clients less.
void give_way_to_other_threads();

// A thread that calls a step function when it is woken, and at the time that the last step returned.
class Worker {
 public:
  ~Worker() { stop(); }

  // Throws std::system_error if the process may have no more threads. So start it with the process, or do
  // without it.
  void start(const char* name, std::function<Instant()> step);
  // Safe from any thread, also before start() and after stop().
  void wake() { raise(woken_); }
  // Returns once every wake() so far has had its step, and the thread has ended.
  void stop();

 private:
  void raise(bool& flag);
  bool wait_until(Instant deadline);

  std::mutex mutex_;
  std::condition_variable changed_;
  bool woken_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

// A Worker that runs tasks in order. Its destructor finishes those that it has.
class TaskQueue {
 public:
  explicit TaskQueue(const char* name);

  void post(std::function<void()> task);
  std::size_t waiting();

 private:
  std::function<void()> take();

  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  Worker worker_;
};

}  // namespace quorate::os
