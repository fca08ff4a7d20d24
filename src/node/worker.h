// A thread that runs tasks in order, for work that may block.
#pragma once

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace quorate::node {

class Worker {
 public:
  explicit Worker(const char* name) : thread_([this] { run(); }) {
    ::pthread_setname_np(thread_.native_handle(), name);
  }
  // Finishes the tasks that it has.
  ~Worker() {
    post(nullptr);
    thread_.join();
  }

  void post(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    has_tasks_.notify_one();
  }
  std::size_t waiting() {
    const std::lock_guard lock(mutex_);
    return tasks_.size();
  }

 private:
  void run() {
    while (const std::function<void()> task = take()) task();
  }
  std::function<void()> take() {
    std::unique_lock lock(mutex_);
    has_tasks_.wait(lock, [this] { return !tasks_.empty(); });
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  std::mutex mutex_;
  std::condition_variable has_tasks_;
  std::deque<std::function<void()>> tasks_;
  std::thread thread_;
};

}  // namespace quorate::node
