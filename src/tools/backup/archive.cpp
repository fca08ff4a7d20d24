#include "tools/backup/archive.h"

#include <fmt/core.h>

#include <fstream>

#include "os/clock.h"
#include "storage/block.h"
#include "tools/admin/admin.h"

namespace quorate::tools {
namespace {

const std::string kManifestName = "manifest.json";

}  // namespace

PartWriter::PartWriter(const std::filesystem::path& folder, std::string name)
    : file_(storage::PosixFileSystem(folder).create(name)), part_{.file = std::move(name)} {}

void PartWriter::add(std::string_view entries) {
  if (!entries.empty()) write_block(entries);
}

void PartWriter::write_block(std::string_view payload) {
  const std::string block = storage::block_header({blocks_++, 0, payload}, 0).append(payload);
  file_->write(size_, block);
  size_ += block.size();
  part_.bytes += payload.size();
}

ArchivePart PartWriter::finish(std::string slots) {
  write_block({});
  file_->sync();
  part_.slots = std::move(slots);
  return part_;
}

void read_part(const std::filesystem::path& folder, const ArchivePart& part,
               const std::function<void(std::string_view entries)>& visit) {
  storage::PosixFileSystem files(folder);
  storage::BlockReader blocks(files, part.file, 0);
  std::uint64_t bytes = 0;
  for (std::uint64_t number = 0;; ++number) {
    const std::optional<storage::Block> block = blocks.next();
    if (!block || block->position != number || (block->payload.empty() && bytes != part.bytes)) {
      throw std::runtime_error(fmt::format("{} is missing, cut short or damaged at block {}",
                                           (folder / part.file).string(), number));
    }
    if (block->payload.empty()) return;
    bytes += block->payload.size();
    visit(block->payload);
  }
}

void write_manifest(const std::filesystem::path& folder, const std::vector<ArchivePart>& parts) {
  Json manifest{{"version", storage::kFormatVersion}, {"finished_us", os::unix_micros()}};
  for (const ArchivePart& part : parts) {
    manifest["shards"].push_back({{"file", part.file}, {"slots", part.slots}, {"bytes", part.bytes}});
  }
  storage::PosixFileSystem files(folder);
  const std::unique_ptr<storage::File> file = files.create(kManifestName);
  file->write(0, manifest.dump(1) + '\n');
  file->sync();
  files.sync_names();
  storage::sync_names_above(folder);
}

std::vector<ArchivePart> read_manifest(const std::filesystem::path& folder) {
  std::ifstream file(folder / kManifestName);
  if (!file)
    throw std::runtime_error(
        fmt::format("{} is no finished backup: it has no {}", folder.string(), kManifestName));
  try {
    const Json manifest = Json::parse(file);
    std::vector<ArchivePart> parts;
    for (const Json& shard : manifest.at("shards"))
      parts.push_back({shard.at("file"), shard.at("slots"), shard.at("bytes")});
    return parts;
  } catch (const Json::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is damaged: {}", (folder / kManifestName).string(), error.what()));
  }
}

}  // namespace quorate::tools
