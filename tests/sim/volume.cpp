#include "sim/volume.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace quorate::sim {
namespace {

// Smaller than a real sector, because the simulator's records are small too.
constexpr std::size_t kSector = 64;

[[noreturn]] void throw_error(std::errc code, const std::string& what) {
  throw std::system_error(std::make_error_code(code), what);
}

void overwrite(std::string& file, std::size_t at, std::string_view bytes) {
  if (file.size() < at + bytes.size()) file.resize(at + bytes.size());
  std::ranges::copy(bytes, file.begin() + static_cast<std::ptrdiff_t>(at));
}

void persist(Volume::Inode& inode, std::size_t at, std::size_t size) {
  overwrite(inode.durable, at, std::string_view(inode.bytes).substr(at, size));
}

void lose_cache(Volume::Inode& inode, Random& random) {
  enum { kNothing, kAPrefix, kSomeSectors, kOutcomes };
  const auto kept = random.below(kOutcomes);
  std::size_t writes = kept == kNothing ? 0 : inode.unsynced.size();
  if (kept == kAPrefix) writes = random.below(writes + 1);
  for (std::size_t i = 0; i < writes; ++i) {
    auto [at, size] = inode.unsynced[i];
    if (kept == kAPrefix && i + 1 == writes && random.chance(0.5)) size = random.below(size + 1);
    for (const std::size_t end = at + size; at < end; at = (at / kSector + 1) * kSector) {
      if (kept == kAPrefix || random.chance(0.8))
        persist(inode, at, std::min(end - at, kSector - at % kSector));
      else if (random.chance(0.3))
        overwrite(inode.durable, at - at % kSector, std::string(kSector, '\xa5'));  // It was being written.
    }
  }
  inode.unsynced.clear();
  inode.bytes = inode.durable;
}

}  // namespace

void Volume::lose_power(Random& random) {
  const std::size_t changes_kept = random.below(earlier_names_.size() + 1);
  if (changes_kept < earlier_names_.size()) names_ = earlier_names_[changes_kept];
  earlier_names_.clear();
  for (const auto& [name, inode] : names_) lose_cache(*inode, random);
}

std::string Volume::corrupt(Random& random) {
  *this = copy();
  if (names_.empty()) return "nothing";
  const auto [name, inode] = *std::next(names_.begin(), static_cast<int>(random.below(names_.size())));
  if (inode->bytes.empty() || random.chance(0.15)) {
    names_.erase(name);
    return name + " is gone";
  }
  const std::size_t at = random.below(inode->bytes.size());
  const bool cut = random.chance(0.25);
  const std::string where = " at byte " + std::to_string(at) + " of " + std::to_string(inode->bytes.size());
  if (cut) {
    inode->bytes.resize(at);
  } else {
    inode->bytes[at] = static_cast<char>(inode->bytes[at] ^ (1 << random.below(8)));
  }
  inode->durable = inode->bytes;
  return name + (cut ? " is cut" : " has a flipped bit") + where;
}

Volume Volume::copy() const {
  Volume copy;
  for (const auto& [name, inode] : names_) {
    copy.names_[name] = std::make_shared<Inode>(Inode{inode->bytes, inode->bytes, {}});
  }
  return copy;
}

std::size_t Volume::bytes() const {
  std::size_t total = 0;
  for (const auto& [name, inode] : names_) total += inode->bytes.size();
  return total;
}

class Mount::OpenFile final : public storage::File {
 public:
  OpenFile(Mount& mount, std::shared_ptr<Volume::Inode> inode) : mount_(mount), inode_(std::move(inode)) {}

  std::uint64_t size() override { return inode_->bytes.size(); }

  std::size_t read(std::uint64_t at, std::span<char> into) override {
    return at >= size() ? 0 : inode_->bytes.copy(into.data(), into.size(), at);
  }

  void write(std::uint64_t at, std::string_view bytes) override {
    if (!mount_.may_change()) return;
    const bool no_room = mount_.trouble_ == DiskTrouble::kFull && at + bytes.size() > size();
    if (no_room) bytes = bytes.substr(0, mount_.random_.below(bytes.size()));
    overwrite(inode_->bytes, at, bytes);
    inode_->unsynced.emplace_back(at, bytes.size());
    if (no_room) throw_error(std::errc::no_space_on_device, "write");
  }

  void write_sectors(std::uint64_t at, std::span<const std::string_view> parts) override {
    for (const std::string_view part : parts) {
      QUORATE_CHECK(at % kSector == 0 && part.size() % kSector == 0);
      write(at, part);
      at += part.size();
    }
  }

  // As on Linux, a failed sync leaves the bytes readable, and no later sync saves them.
  void sync() override {
    if (!mount_.may_change()) return;
    const auto unsynced = std::exchange(inode_->unsynced, {});
    if (mount_.trouble_ == DiskTrouble::kSyncsFail) throw_error(std::errc::io_error, "sync");
    for (const auto& [at, size] : unsynced) persist(*inode_, at, size);
  }

  std::size_t sector_bytes() const override { return kSector; }
  bool writes_without_blocking() const override { return mount_.on_durable_write != nullptr; }

  void begin_durable_write(std::uint64_t at, std::string_view bytes) override {
    QUORATE_CHECK(at % kSector == 0 && bytes.size() % kSector == 0 &&
                  at + bytes.size() <= inode_->durable.size());
    queued_ = {at, bytes};
    result_.reset();
    mount_.writing_ = this;
    mount_.on_durable_write();
  }

  std::optional<bool> durable_write_result() override { return result_; }

  void finish_durable_write() try {
    write(queued_.first, queued_.second);
    sync();
    result_ = true;
  } catch (const std::system_error&) {
    result_ = false;
  }

 private:
  Mount& mount_;
  std::shared_ptr<Volume::Inode> inode_;
  std::pair<std::uint64_t, std::string_view> queued_;
  std::optional<bool> result_;
};

bool Mount::finish_durable_write() {
  OpenFile* const file = std::exchange(writing_, nullptr);
  if (file != nullptr) file->finish_durable_write();
  return file != nullptr;
}

Mount::Mount(Volume& volume, Rings& rings, const DiskTrouble& trouble, Random& random)
    : volume_(volume), trouble_(trouble), random_(random), memory_(rings, attached_) {}

bool Mount::may_change() {
  if (attached_ && changes_left_ > 0 && --changes_left_ == 0) {
    detach();
    throw Interrupted{};
  }
  return attached_;
}

std::vector<std::string> Mount::list() {
  std::vector<std::string> names;
  for (const auto& [name, inode] : volume_.names()) {
    names.insert(random_.chance(0.5) ? names.begin() : names.end(), name);
  }
  return names;
}

std::unique_ptr<storage::File> Mount::open(const std::string& name) {
  if (!volume_.names().contains(name)) throw_error(std::errc::no_such_file_or_directory, name);
  return std::make_unique<OpenFile>(*this, volume_.names().at(name));
}

std::unique_ptr<storage::File> Mount::create(const std::string& name) {
  if (trouble_ == DiskTrouble::kFull && random_.chance(0.5)) throw_error(std::errc::no_space_on_device, name);
  auto inode = std::make_shared<Volume::Inode>();
  if (may_change()) volume_.change_names([&](Volume::Names& names) { names[name] = inode; });
  return std::make_unique<OpenFile>(*this, inode);
}

void Mount::rename(const std::string& from, const std::string& to) {
  if (!may_change()) return;
  if (!volume_.names().contains(from)) throw_error(std::errc::no_such_file_or_directory, from);
  volume_.change_names([&](Volume::Names& names) { names[to] = std::move(names.extract(from).mapped()); });
}

void Mount::remove(const std::string& name) {
  if (may_change()) volume_.change_names([&](Volume::Names& names) { names.erase(name); });
}

std::optional<storage::FileSystem::Space> Mount::space() {
  if (!volume_.capacity) return std::nullopt;
  return Space{*volume_.capacity,
               *volume_.capacity - std::min<std::uint64_t>(*volume_.capacity, volume_.bytes())};
}

void Mount::sync_names() {
  if (!may_change()) return;
  if (trouble_ == DiskTrouble::kSyncsFail) throw_error(std::errc::io_error, "sync of the folder");
  volume_.sync_names();
}

std::span<char> Mount::Memory::create(storage::RingId ring, std::size_t size) {
  return *mapped_.emplace_back(rings_[ring] = std::make_shared<std::string>(size, '\0'));
}

std::span<char> Mount::Memory::create_private(std::size_t size) {
  return *mapped_.emplace_back(std::make_shared<std::string>(size, '\0'));
}

std::string Mount::Memory::read(storage::RingId ring) { return rings_.contains(ring) ? *rings_[ring] : ""; }

std::vector<storage::RingId> Mount::Memory::list() {
  std::vector<storage::RingId> all;
  for (const auto& [ring, region] : rings_) all.push_back(ring);
  return all;
}

void Mount::Memory::remove(storage::RingId ring) {
  if (attached_) rings_.erase(ring);
}

}  // namespace quorate::sim
