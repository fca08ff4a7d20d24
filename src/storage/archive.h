// A backup on disk: a file of entries for each shard, and a manifest that is written last.
#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "base/slots.h"
#include "storage/block.h"
#include "storage/posix_file_system.h"

namespace quorate::storage {

struct ArchivePart {
  std::string file;
  SlotSet slots;
  std::uint64_t bytes = 0;  // Of entries.
};

inline const std::string kManifestName = "manifest.json";

// Writes one shard's file. Each thread has its own. A helper thread writes and syncs one batch while the next
// gathers, since a node takes a reader that pauses for a congested link.
class PartWriter {
 public:
  PartWriter(const std::filesystem::path& folder, std::string name);

  void add(std::string_view entries);
  ArchivePart finish(SlotSet slots);

 private:
  void write_block(std::string_view payload);
  void begin_writing();

  std::unique_ptr<File> file_;
  ArchivePart part_;
  std::uint64_t blocks_ = 0;
  BlockBuffer gathered_;
  std::future<BlockBuffer> written_;  // Its destructor waits.
};

// These throw std::runtime_error, naming the file, for one that is missing, cut short or damaged.
void read_part(BlockReader blocks, const std::filesystem::path& folder, const ArchivePart& part,
               const std::function<void(std::string_view entries)>& visit);
void write_manifest(const std::filesystem::path& folder, const std::vector<ArchivePart>& parts);
std::vector<ArchivePart> read_manifest(const std::filesystem::path& folder);

}  // namespace quorate::storage
