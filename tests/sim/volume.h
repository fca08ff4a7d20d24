// A folder's files and a machine's shared memory, held in memory, with what a loss of power does to them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "storage/file_system.h"

namespace quorate::sim {

// What is on a disk, and what is only in its cache.
class Volume {
 public:
  struct Inode {
    std::string bytes;
    std::string durable;
    std::vector<std::pair<std::size_t, std::size_t>> unsynced;  // Starts and sizes.
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  const Names& names() const { return names_; }
  // Changes the names in one step that a loss of power cannot split.
  template <typename Change>
  void change_names(Change change) {
    earlier_names_.push_back(names_);
    change(names_);
  }
  void sync_names() { earlier_names_.clear(); }

  // Keeps any part of what was not synced, and may garble the sectors that it lies in.
  void lose_power(Random& random);
  // Flips a bit, cuts a file short or removes one. Returns what it did, in words.
  std::string corrupt(Random& random);
  // What `cp -r` and `sync` would make.
  Volume copy() const;
  std::size_t bytes() const;

  // If set, a run is told that its disk has this size. Nothing enforces it.
  std::optional<std::uint64_t> capacity;

 private:
  Names names_;
  std::vector<Names> earlier_names_;  // Since they were last synced.
};

using Rings = std::map<storage::RingId, std::shared_ptr<std::string>>;

enum class DiskTrouble { kNone, kFull, kSyncsFail };

// Thrown through the code under test, to end its process in the middle of a step.
struct Interrupted {};

// One run's access to a Volume and to Rings. Once detached, it changes neither.
class Mount final : public storage::FileSystem {
 public:
  Mount(Volume& volume, Rings& rings, const DiskTrouble& trouble, Random& random);

  storage::SharedMemory& memory() { return memory_; }
  void detach() { attached_ = false; }
  // That many changes from now, it detaches and throws Interrupted.
  void interrupt_after(unsigned changes) { changes_left_ = changes + 1; }
  void disarm() { changes_left_ = 0; }

  // If this is set, files take writes that do not block. It should bring a call of finish_durable_write(),
  // which does the kernel's part and returns whether there was any.
  std::function<void()> on_durable_write;
  bool finish_durable_write();

  std::vector<std::string> list() override;
  std::unique_ptr<storage::File> open(const std::string& name) override;
  std::unique_ptr<storage::File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void set_aside(const std::vector<std::string>&, const std::string&) override {}
  void remove(const std::string& name) override;
  void sync_names() override;
  std::optional<Space> space() override;

 private:
  class OpenFile;

  class Memory final : public storage::SharedMemory {
   public:
    Memory(Rings& rings, const bool& attached) : rings_(rings), attached_(attached) {}

    std::span<char> create(storage::RingId ring, std::size_t size) override;
    std::span<char> create_private(std::size_t size) override;
    std::string read(storage::RingId ring) override;
    std::vector<storage::RingId> list() override;
    void remove(storage::RingId ring) override;

   private:
    Rings& rings_;
    const bool& attached_;
    std::vector<std::shared_ptr<std::string>> mapped_;
  };

  bool may_change();

  Volume& volume_;
  const DiskTrouble& trouble_;
  Random& random_;
  bool attached_ = true;
  unsigned changes_left_ = 0;
  OpenFile* writing_ = nullptr;
  Memory memory_;
};

}  // namespace quorate::sim
