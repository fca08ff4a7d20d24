#include "os/worker.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <tuple>
#include <utility>

#include "os/clock.h"

namespace quorate::os {

void give_way_to_other_threads() { std::ignore = ::nice(5); }

void Worker::start(const char* name, std::function<Instant()> step) {
  // A thread inherits its maker's mask, and a signal is meant for the thread that reads signals.
  sigset_t all, before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  const absl::Cleanup restore = [&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  thread_ = std::thread([this, step = std::move(step)] {
    for (Instant next = step(); wait_until(next);) next = step();
  });
  ::pthread_setname_np(thread_.native_handle(), name);
}

void Worker::stop() {
  raise(stopping_);
  if (thread_.joinable()) thread_.join();
}

void Worker::raise(bool& flag) {
  {
    const std::lock_guard lock(mutex_);
    flag = true;
  }
  changed_.notify_one();
}

bool Worker::wait_until(Instant deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, std::min(deadline, now() + 1h), [&] { return woken_ || stopping_; });
  return std::exchange(woken_, false) || !stopping_;
}

TaskQueue::TaskQueue(const char* name) {
  worker_.start(name, [this] {
    while (const std::function<void()> task = take()) task();
    return kNever;
  });
}

void TaskQueue::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  worker_.wake();
}

std::size_t TaskQueue::waiting() {
  const std::lock_guard lock(mutex_);
  return tasks_.size();
}

std::function<void()> TaskQueue::take() {
  const std::lock_guard lock(mutex_);
  if (tasks_.empty()) return nullptr;
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace quorate::os
