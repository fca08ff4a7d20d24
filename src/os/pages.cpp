#include "os/pages.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <new>
#include <system_error>
#include <thread>
#include <vector>

#include "base/time.h"

namespace quorate::os {
namespace {

constexpr std::size_t kMaxAhead = 32;
constexpr Duration kKeepAheadFor = 500ms;

thread_local bool touches_own_pages = false;

// Null if the kernel refuses.
char* map_run(int advice) {
  void* const mapped =
      ::mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return nullptr;
  // Keeping the upper part puts each run next to the last, and the kernel then counts them as one mapping.
  const std::size_t above = std::bit_cast<std::uintptr_t>(mapped) % kHugePageBytes;
  char* const run = static_cast<char*>(mapped) + kHugePageBytes - above;
  ::munmap(mapped, kHugePageBytes - above);
  if (above != 0) ::munmap(run + kHugePageBytes, above);
  ::madvise(run, kHugePageBytes, advice);
  return run;
}

// It keeps one page ready, and more while they are taken faster than it touches them.
class Supplier {
 public:
  static Supplier& instance() {
    static auto* const supplier = new Supplier;  // Never destroyed, since its thread runs to the end.
    return *supplier;
  }

  void* take() {
    const std::lock_guard lock(mutex_);
    ahead_ = std::clamp<std::size_t>(ready_.empty() ? 2 * ahead_ : ahead_, 1, kMaxAhead);
    changed_.notify_one();
    return ready_.empty() ? nullptr : pop(ready_);
  }

  void give_back(void* run) {
    if (!has_thread_) return void(::munmap(run, kHugePageBytes));
    const std::lock_guard lock(mutex_);
    unwanted_.push_back(run);
    changed_.notify_one();
  }

 private:
  Supplier() {
    try {
      std::thread(&Supplier::run, this).detach();
    } catch (const std::system_error&) {
      has_thread_ = false;  // So no huge page is ever ready.
    }
  }

  static void* pop(std::vector<void*>& runs) {
    void* const last = runs.back();
    runs.pop_back();
    return last;
  }

  [[noreturn]] void run() {
    ::pthread_setname_np(::pthread_self(), "pages");
    for (std::unique_lock lock(mutex_);;) {
      if (!unwanted_.empty() || ready_.size() > ahead_) {
        void* const run = pop(unwanted_.empty() ? ready_ : unwanted_);
        lock.unlock();
        ::munmap(run, kHugePageBytes);
        lock.lock();
      } else if (ready_.size() < ahead_) {
        lock.unlock();
        char* const run = map_run(MADV_HUGEPAGE);
        for (std::size_t at = 0; run != nullptr && at < kHugePageBytes; at += kSmallPageBytes)
          *static_cast<volatile char*>(run + at) = 0;
        lock.lock();
        run != nullptr ? ready_.push_back(run) : void(ahead_ = ready_.size());
      } else if (ahead_ <= 1) {
        changed_.wait(lock);
      } else if (changed_.wait_for(lock, kKeepAheadFor) == std::cv_status::timeout) {
        ahead_ = 1;
      }
    }
  }

  bool has_thread_ = true;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t ahead_ = 0;
  std::vector<void*> ready_;
  std::vector<void*> unwanted_;
};

}  // namespace

void* take_small_pages() {
  void* const run = map_run(MADV_NOHUGEPAGE);
  return run != nullptr ? run : throw std::bad_alloc();
}

void* take_huge_page() { return touches_own_pages ? map_run(MADV_HUGEPAGE) : Supplier::instance().take(); }

void touch_own_huge_pages() { touches_own_pages = true; }

void give_back_pages(void* run) { Supplier::instance().give_back(run); }

void release_pages(void* start, std::size_t size) {
  // Otherwise the kernel would in time fill the gap, to make a huge page again.
  char* const run = static_cast<char*>(start) - std::bit_cast<std::uintptr_t>(start) % kHugePageBytes;
  ::madvise(run, kHugePageBytes, MADV_NOHUGEPAGE);
  // This splits a huge page now. The kernel would otherwise keep all of it until memory runs out.
  ::madvise(start, kSmallPageBytes, MADV_COLD);
  ::madvise(start, size, MADV_DONTNEED);
}

}  // namespace quorate::os
