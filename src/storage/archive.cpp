#include "storage/archive.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "os/clock.h"
#include "storage/block.h"

namespace quorate::storage {
namespace {

using Json = nlohmann::ordered_json;

}  // namespace

PartWriter::PartWriter(const std::filesystem::path& folder, std::string name)
    : file_(PosixFileSystem(folder).create(name)), part_{.file = std::move(name)} {}

void PartWriter::add(std::string_view entries) {
  if (!entries.empty()) write_block(entries);
}

void PartWriter::write_block(std::string_view payload) {
  const std::string block = block_header({blocks_++, 0, payload}, 0).append(payload);
  file_->write(size_, block);
  size_ += block.size();
  part_.bytes += payload.size();
}

ArchivePart PartWriter::finish(SlotSet slots) {
  write_block({});
  file_->sync();
  part_.slots = std::move(slots);
  return part_;
}

void read_part(const std::filesystem::path& folder, const ArchivePart& part,
               const std::function<void(std::string_view entries)>& visit) {
  PosixFileSystem files(folder, PosixFileSystem::Mode::kReadOnly);
  BlockReader blocks(files, part.file, 0);
  std::uint64_t bytes = 0;
  for (std::uint64_t number = 0;; ++number) {
    const std::optional<Block> block = blocks.next();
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
  Json manifest{{"version", kFormatVersion}, {"finished_us", os::unix_micros()}};
  for (const ArchivePart& part : parts) {
    manifest["shards"].push_back({{"file", part.file}, {"slots", part.slots.text()}, {"bytes", part.bytes}});
  }
  PosixFileSystem files(folder);
  const std::unique_ptr<File> file = files.create(kManifestName + ".new");
  file->write(0, manifest.dump(1) + '\n');
  file->sync();
  files.rename(kManifestName + ".new", kManifestName);
  files.sync_names();
  sync_names_above(folder);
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
      parts.push_back(
          {shard.at("file"), parse_slots(shard.at("slots").get<std::string>()), shard.at("bytes")});
    return parts;
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is damaged: {}", (folder / kManifestName).string(), error.what()));
  }
}

}  // namespace quorate::storage
