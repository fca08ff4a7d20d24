// Applies entries to an empty store on several threads. A lane is a thread with its own share of the slots,
// and its own store and heap, which it hands over at the end. The owner gathers entries into batches, of
// which each lane applies its part. Effects on the sessions and the ledger come back to the owner, who
// applies them in their order. So the result is that of apply_entries.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "keyspace/apply.h"
#include "keyspace/hash/field_names.h"
#include "os/worker.h"

namespace quorate::keyspace {

// All its calls are for the thread that owns the store.
class Lanes {
 public:
  struct Options {
    unsigned threads = 0;               // Zero goes by the processors.
    std::size_t batch_bytes = 1 << 20;  // Less than this starts no thread.
    // How much may wait while a lane has nothing to do, as when the entries come slot after slot.
    std::uint64_t look_ahead = 0;
  };

  Lanes(Store& store, const Options& options);
  // Hands over what the lanes have applied, and drops what they have not.
  ~Lanes();

  // False once an entry has turned out to be malformed. It blocks only if has_room() has long been ignored.
  bool apply(std::string_view entries);
  bool has_room();
  // Each waits up to a few milliseconds, and says whether that was enough.
  bool await_room();
  bool await_all();
  // Waits for every entry. False if any was malformed.
  bool finish();
  // Gives up the threads and their queue, once they have applied that. The owner then applies each batch.
  void save_memory();

 private:
  // One lane's part of a batch.
  struct Share {
    std::vector<std::string_view> runs;
    std::vector<TableEffect> table_effects;
    std::size_t allocated_bytes = 0;  // The growth of the lane's counts. This one may wrap round.
    std::uint64_t hidden_work = 0;
    bool sound = true;
  };
  struct Batch {
    std::string entries;
    std::vector<Share> shares;
    std::size_t unfinished = 0;  // Shares. Under the mutex.
  };
  struct Lane {
    std::optional<Store> store;  // Only its thread touches it.
    std::atomic<std::size_t> shares = 0;
    os::TaskQueue thread{"load"};
  };

  void start();
  void submit();
  void begin_batch();
  bool deal(std::string_view entries);
  void apply_share(Lane& lane, Batch& batch, Share& share);
  void retire(Duration patience);
  void end_threads();
  void hand_over(Lane& lane);

  Store& store_;
  const Options options_;
  const unsigned width_;  // The shares of a batch. There may be fewer lanes.
  bool started_ = false;
  bool saves_memory_ = false;
  bool sound_ = true;
  std::unique_ptr<Batch> filling_;
  std::deque<std::unique_ptr<Batch>> submitted_;
  std::uint64_t submitted_bytes_ = 0;
  std::vector<std::unique_ptr<Batch>> spare_;
  FieldNames::Shared codes_;
  std::atomic<bool> cancelled_ = false;
  std::mutex mutex_;
  std::condition_variable batch_finished_;
  std::deque<Lane> lanes_;  // With none, the owner applies each batch.
};

}  // namespace quorate::keyspace
