// Measures the memory that a control group would charge to this process, and could not reclaim.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "os/fd.h"

namespace quorate::memory {

// The kernel's records of one socket, whatever it holds.
inline constexpr std::size_t kKernelBytesPerSocket = 4 << 10;

struct Reading {
  std::size_t process = 0;     // Anonymous and shared memory, and their page tables.
  std::size_t sockets = 0;     // How many.
  std::size_t in_sockets = 0;  // Bytes.
  std::size_t unread = 0;      // The part of those that is input.
  // The most that sockets can have gained since each was looked at: what the machine's others hold.
  std::size_t unseen = 0;

  std::size_t used() const { return process + sockets * kKernelBytesPerSocket + in_sockets; }
};

class Meter {
 public:
  // It looks at that many descriptors, in turn, and takes the others as they last were.
  virtual Reading read(std::size_t descriptors) = 0;
  virtual std::size_t in_socket(int socket) const = 0;  // When it was last looked at.
  // Makes closing the socket free what it holds. Otherwise the kernel goes on offering that for minutes.
  virtual void abandon(int socket) = 0;
  // The allocator would otherwise keep it for about a second.
  virtual void return_freed_memory() = 0;

 protected:
  ~Meter() = default;
};

// For one thread. No call of it blocks, or needs a new descriptor.
class ProcessMeter final : public Meter {
 public:
  ProcessMeter();

  Reading read(std::size_t descriptors) override;
  std::size_t in_socket(int socket) const override;
  void abandon(int socket) override;
  void return_freed_memory() override;

 private:
  struct Descriptor {
    bool is_socket = false;
    std::uint32_t bytes = 0;
    std::uint32_t unread = 0;
  };

  void note(std::size_t number, Descriptor latest);

  const os::Fd status_;
  const os::Fd all_sockets_;
  std::vector<Descriptor> descriptors_;
  std::size_t next_ = 0;
  Reading reading_;
};

}  // namespace quorate::memory
