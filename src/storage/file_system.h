// The folder and the shared memory that a Store lives in. The node's are real; the simulator's are in memory.
// Any call may throw std::system_error, and a write that throws may have been done in part.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace quorate::storage {

// Used by one thread at a time. It stays usable after its name is removed or replaced.
class File {
 public:
  virtual ~File() = default;

  virtual std::uint64_t size() = 0;
  // Fills `into` and returns its size, or less at the end of the file.
  virtual std::size_t read(std::uint64_t at, std::span<char> into) = 0;
  // A promise that all of the file is synced, and that it will only be read, with no step back.
  virtual void begin_scan() {}
  // A large write is cheapest if each byte lies as far into a page of memory as into a page of the file.
  virtual void write(std::uint64_t at, std::string_view bytes) = 0;
  // The same for parts that follow each other, each of which is whole sectors in memory and in the file.
  virtual void write_sectors(std::uint64_t at, std::span<const std::string_view> parts) = 0;
  // Makes the file's bytes durable, though not its name. After a failure, unsynced bytes must be written
  // again.
  virtual void sync() = 0;
  // Its errors use this name from now on.
  virtual void renamed(const std::string& /*name*/) {}

  // A power of two, which is 1 for a file that is held in memory.
  virtual std::size_t sector_bytes() const = 0;
  // From now on, that is as small as the disk allows. Until then a real file has a page.
  virtual void use_physical_sectors() {}
  // Whether the data thread may use the next two, for whole sectors. Ask after write_sectors().
  virtual bool writes_without_blocking() const = 0;
  // Starts a write that makes its own bytes durable. They must not change, nor the file be used, until it
  // ends.
  virtual void begin_durable_write(std::uint64_t at, std::string_view bytes) = 0;
  // None while that is under way, and then whether it succeeded. The data thread gets a turn when it ends.
  virtual std::optional<bool> durable_write_result() = 0;
};

// One flat folder. Safe from any thread.
class FileSystem {
 public:
  struct Space {
    std::uint64_t capacity = 0;
    std::uint64_t free = 0;
  };

  virtual ~FileSystem() = default;

  virtual std::vector<std::string> list() = 0;
  virtual std::unique_ptr<File> open(const std::string& name) = 0;
  // An empty file, replacing any of that name.
  virtual std::unique_ptr<File> create(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // Keeps these files as they are now under other names, out of this folder's sight, beside a report that
  // says why. It takes no new space for their contents.
  virtual void set_aside(const std::vector<std::string>& names, const std::string& report) = 0;
  // A missing file is no error.
  virtual void remove(const std::string& name) = 0;
  // Makes earlier creations, renames and removals durable.
  virtual void sync_names() = 0;
  // None if it is not known. It never throws.
  virtual std::optional<Space> space() { return std::nullopt; }
  // Makes a file take at least this much space, if it can. It never throws.
  virtual void reserve(const std::string& /*name*/, std::uint64_t /*bytes*/) {}
};

// Names the ring of one run. Random, never zero.
using RingId = Strong<struct RingTag>;

// Memory that outlives the process but not the machine's power. A real region begins at a page.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;

  // A zeroed region, which stays mapped while this object lives.
  virtual std::span<char> create(RingId ring, std::size_t size) = 0;
  // The same, but no other process sees it, and it ends with this one.
  virtual std::span<char> create_private(std::size_t size) = 0;
  // A hint that megabytes at a time will go from the private region to a file. It may take milliseconds.
  virtual void expect_heavy_use() {}
  // What a dead run left in its region, or nothing if there is no such region.
  virtual std::string read(RingId ring) = 0;
  // The regions that this node's dead runs have left.
  virtual std::vector<RingId> list() = 0;
  // Spares the region of a run that is alive, or of another folder. It never throws, and may be called from
  // any thread.
  virtual void remove(RingId ring) = 0;
};

}  // namespace quorate::storage
