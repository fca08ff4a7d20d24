#include "storage/archive.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "os/clock.h"
#include "storage/block.h"

namespace quorate::storage {
namespace {

using Json = nlohmann::ordered_json;

// One huge sync at the end would hold up any node that shares the disk.
constexpr std::uint64_t kSyncPartEvery = 2 << 20;

// Of what the list says, however it is laid out.
std::string checksum_of(const std::vector<ArchivePart>& parts) {
  std::string text;
  for (const ArchivePart& part : parts)
    text += fmt::format("{} {} {}\n", part.file, part.slots.text(), part.bytes);
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

}  // namespace

PartWriter::PartWriter(const std::filesystem::path& folder, std::string name)
    : file_(PosixFileSystem(folder).create(name)), part_{.file = std::move(name)} {}

void PartWriter::add(std::string_view entries) {
  if (!entries.empty()) write_block(entries);
}

void PartWriter::write_block(std::string_view payload) {
  gathered_.add(blocks_++, 0, {&payload, 1}, 0);
  part_.bytes += payload.size();
  if (payload.empty() || gathered_.bytes().size() >= kSyncPartEvery) begin_writing();
}

void PartWriter::begin_writing() {
  BlockBuffer next = written_.valid() ? written_.get() : BlockBuffer();
  next.restart(gathered_.end());
  const auto batch = std::make_shared<BlockBuffer>(std::exchange(gathered_, std::move(next)));
  written_ = std::async([file = file_.get(), batch] {
    file->write(batch->at(), batch->bytes());
    file->sync();
    return std::move(*batch);
  });
}

ArchivePart PartWriter::finish(SlotSet slots) {
  write_block({});
  written_.get();
  part_.slots = std::move(slots);
  return part_;
}

void read_part(BlockReader blocks, const std::filesystem::path& folder, const ArchivePart& part,
               const std::function<void(std::string_view entries)>& visit) {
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
  manifest["checksum"] = checksum_of(parts);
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
    if (manifest.at("version") > kFormatVersion)
      throw std::runtime_error(fmt::format("its format is {}, and this release reads up to {}",
                                           manifest.at("version").dump(), kFormatVersion));
    std::vector<ArchivePart> parts;
    for (const Json& shard : manifest.at("shards"))
      parts.push_back(
          {shard.at("file"), parse_slots(shard.at("slots").get<std::string>()), shard.at("bytes")});
    if (manifest.contains("checksum") && manifest["checksum"] != checksum_of(parts))
      throw std::runtime_error("its checksum does not match");
    return parts;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged, or of a later release: {}",
                                         (folder / kManifestName).string(), error.what()));
  }
}

}  // namespace quorate::storage
