// An ordered queue from any thread to the thread that runs a Loop.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "net/loop.h"

namespace quorate::net {

template <typename Letter>
class Mailbox {
 public:
  explicit Mailbox(const Loop& loop) : loop_(loop) {}

  void post(Letter letter) {
    const std::lock_guard lock(mutex_);
    letters_.push_back(std::move(letter));
    if (!has_letters_.exchange(true)) loop_.wake();
  }

  // Call it after every turn. It costs one load when there is nothing.
  std::vector<Letter> collect() {
    if (!has_letters_.load()) return {};
    const std::lock_guard lock(mutex_);
    has_letters_ = false;
    return std::exchange(letters_, {});
  }

 private:
  const Loop& loop_;
  std::mutex mutex_;
  std::vector<Letter> letters_;
  std::atomic<bool> has_letters_ = false;
};

}  // namespace quorate::net
