// Asking hundreds of nodes without paying for their round trips one after another.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace quorate::client {

// Calls `task` with each index below `count`, on several threads. Once one throws, no more are begun, and
// that exception escapes when the others have ended.
inline void fan_out(std::size_t count, const std::function<void(std::size_t)>& task,
                    std::size_t max_threads = 64) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t index = next++; index < count; index = next++) task(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> threads(std::min(count, max_threads));
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, work);
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace quorate::client
