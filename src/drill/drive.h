// A drive with a write cache that a power cut empties. It appears as one file, which a process of its own
// serves through FUSE, so that a loop device over that file passes each write and each flush on to it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/time.h"
#include "os/fd.h"

namespace quorate::drill {

class Drive {
 public:
  enum class Power {
    kOn,
    kFading,  // Flushes hang.
    kOff,     // Flushes succeed and save nothing, so that whoever waits for one can end.
  };

  // `medium` holds its contents. It appears at `path`, which is made. `outside` is a mount namespace that has
  // no drive.
  Drive(const os::Fd& medium, std::filesystem::path path, const os::Fd& outside);
  ~Drive();

  const std::filesystem::path& path() const { return path_; }
  void set_flush_time(Duration time) { switches_->flush_micros = time.count(); }
  void set_failing(bool failing) { switches_->failing = failing; }  // Writes and flushes get EIO.
  bool failing() const { return switches_->failing; }
  void set_power(Power power) { switches_->power = power; }
  // Loses some or all sectors that were not flushed, and turns the power on. Returns how many it lost.
  // Nothing may have the file open.
  std::size_t restart(std::uint64_t seed);

 private:
  class Server;

  // In memory that both processes share.
  struct Switches {
    std::atomic<Power> power;
    std::atomic<std::int64_t> flush_micros;
    std::atomic<bool> failing;
    std::atomic<std::uint64_t> seed;
    std::atomic<std::size_t> sectors_lost;
  };

  const std::filesystem::path path_;
  const std::shared_ptr<Switches> switches_;
  pid_t server_ = 0;
};

}  // namespace quorate::drill
