// Lends a loop's streams to other threads, which then read and write their sockets. Buffers, TLS and every
// callback stay on the loop's thread, so a stream's owner sees no difference.
//
// A stream is lent when it next has input. It is taken back if it pauses, ends or is congested, or when it
// has input and the number of threads has changed. Bulk streams are never lent.
#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "net/io_thread.h"

namespace quorate::net {

struct Loan : IoThread::Socket {
  enum class Phase : std::uint8_t {
    kLeaving,  // The loop's own read is still under way.
    kAway,
    kReturning,
  };

  // These belong to the loop's thread.
  alignas(64) Stream* stream = nullptr;  // None once it has closed,
  os::Fd closed;                         // and then its descriptor must not be reused until the loan ends.
  std::uint64_t bytes_delivered = 0;
  std::uint32_t writing = 0;  // The size of the write that is under way.
  std::uint8_t thread = 0;
  Phase phase = Phase::kLeaving;
  std::list<Loan>::iterator place;
};

class IoThreads {
 public:
  static constexpr unsigned kMost = 8;  // They saturate the loop, and more would only cost it wake-ups.

  explicit IoThreads(Loop& loop) : loop_(loop) {}
  ~IoThreads();

  // Threads past this count sleep. It stays lower if the system refuses a thread.
  void set_count(unsigned count);
  unsigned count() const { return count_; }
  std::size_t lent() const { return loans_.size(); }
  // The kernel's ids of all that have started.
  std::vector<int> ids() const;

  // ---- For Stream and Loop ----

  void lend(Stream& stream);
  void recall(Stream& stream);
  // Takes the socket of a stream that is closing.
  void close(Stream& stream);
  std::size_t unread(const Stream& stream) const;
  // False if the loop is to write it.
  bool write(Stream& stream);
  void send_orders();
  void deliver_reports();

 private:
  using Batch = IoThread::Batch;
  using Step = IoThread::Step;

  unsigned thread_for(const Stream& stream) const;
  void order(Loan& loan, Step step, std::size_t size = 0);
  void preview(std::span<const Batch::Item> reports, const char* bytes);
  void deliver(const Batch::Item& report, const char*& bytes);
  void end(Loan& loan);

  Loop& loop_;
  unsigned count_ = 0;
  std::list<Loan> loans_;
  std::vector<Loan*> leaving_;
  std::array<Batch, kMost> orders_;
  Batch reports_;
  std::vector<std::unique_ptr<IoThread>> threads_;
};

}  // namespace quorate::net
