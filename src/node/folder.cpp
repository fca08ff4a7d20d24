#include "node/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <xxhash.h>

#include <filesystem>

#include "base/bytes.h"
#include "os/entropy.h"
#include "os/log.h"
#include "os/whole_file.h"
#include "storage/posix_file_system.h"

namespace quorate::node {
namespace {

constexpr std::string_view kMagic = "QRTWIN01";
constexpr std::size_t kRepeatAlignment = 4096;  // So that one bad sector spoils only one of the two.
constexpr mode_t kPrivate = 0600;

std::string contents(const std::string& path) { return os::read_file_if_present(path).value_or(""); }

void write_and_sync(const os::Fd& file, std::string_view bytes, const std::string& path,
                    std::size_t from = 0) {
  for (std::size_t done = from; done < bytes.size();) {
    done +=
        os::checked(::pwrite(file.get(), bytes.data() + done, bytes.size() - done, static_cast<off_t>(done)),
                    "writing " + path);
  }
  os::checked(::fdatasync(file.get()), "syncing " + path);
}

// Seeded by the id, so that a node with a new id takes no other's votes for its own.
std::uint64_t checksum(std::string_view bytes, const NodeId& id) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(id.bytes.data(), id.bytes.size()));
}

struct Saved {
  std::uint64_t generation = 0;
  std::string_view value;
  NodeId id;
  std::size_t at = 0;
};

// Layout: the magic, u64 generation, varint size, the value, a u64 checksum of all that, and the node's id.
// With no `id` given, the one that is stored counts. Files of earlier releases lack it.
std::optional<Saved> parse(std::string_view file, std::size_t at, const std::optional<NodeId>& id) {
  ByteReader in(file.substr(at));
  if (in.raw(kMagic.size()) != kMagic) return std::nullopt;
  Saved saved{.generation = in.fixed<std::uint64_t>(), .value = in.string(), .at = at};
  const std::string_view covered = file.substr(at, file.size() - at - in.left());
  const auto sum = in.fixed<std::uint64_t>();
  saved.id = id ? *id : in.fixed<NodeId>();
  return in.ok() && sum == checksum(covered, saved.id) ? std::optional(saved) : std::nullopt;
}

// A longer value may have left an older repeat further on.
std::optional<Saved> latest_in(std::string_view file, const std::optional<NodeId>& id) {
  std::optional<Saved> latest;
  for (std::size_t at = 0; at < file.size(); at += kRepeatAlignment) {
    const std::optional<Saved> saved = parse(file, at, id);
    if (saved && (!latest || saved->generation > latest->generation)) latest = saved;
  }
  return latest;
}

}  // namespace

Folder::Folder(std::string path) : path_(std::move(path)) {
  std::error_code error;
  std::filesystem::create_directories(path_, error);
  if (error) throw std::system_error(error, "making the folder " + path_);
  directory_ =
      os::Fd(os::checked(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "opening " + path_));
  os::checked(::flock(directory_.get(), LOCK_EX | LOCK_NB), "another node is using the folder " + path_);
  const std::string text = contents(path_ + "/node-id");
  const std::string line = text.substr(0, text.find_first_of("\r\n"));
  const std::optional<NodeId> known = NodeId::parse(line);
  const std::optional<NodeId> repaired = text.empty() ? std::nullopt : id_before_damage(line);
  new_id_ = !known && !repaired;
  id_ = repaired ? *repaired : known ? *known : os::entropy<NodeId>();
  if (id_ == known) return;
  if (!text.empty()) {
    os::log_warning("{}/node-id is damaged, so this node takes {}", path_,
                    repaired ? "its id from its map" : "a new id");
  }
  write_id();
}

// An id that differs in more than a few digits is a new one, whose first map was never saved.
std::optional<NodeId> Folder::id_before_damage(std::string_view text) const {
  constexpr int kMostWrongDigits = 4;
  for (const char* name : {"/map.0", "/map.1"}) {
    const std::optional<Saved> saved = latest_in(contents(path_ + name), std::nullopt);
    if (!saved) continue;
    const std::string hex = saved->id.hex();
    int wrong = 0;
    for (std::size_t i = 0; i < hex.size(); ++i) wrong += i >= text.size() || text[i] != hex[i];
    if (wrong <= kMostWrongDigits) return saved->id;
  }
  return std::nullopt;
}

void Folder::write_id() const {
  const std::string path = path_ + "/node-id";
  const os::Fd file(
      os::checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivate), "making " + path));
  write_and_sync(file, id_.hex() + '\n', path);
  os::checked(::fsync(fd()), "syncing " + path_);
  storage::sync_names_above(path_);
}

TwinFile::TwinFile(const Folder& folder, std::string name, std::size_t least_reserved_bytes)
    : folder_(folder), name_(std::move(name)), least_reserved_(least_reserved_bytes) {}

std::string TwinFile::path(std::size_t side) const {
  return fmt::format("{}/{}.{}", folder_.path(), name_, side);
}

std::optional<std::string> TwinFile::load() {
  for (const std::size_t side : {0, 1}) {
    const std::string bytes = contents(path(side));
    const std::optional<Saved> saved = latest_in(bytes, folder_.id());
    const bool unused = bytes.find_first_not_of('\0') == std::string::npos || folder_.new_id();
    if (saved ? saved->at > 0 : !unused) {
      os::log_warning("{} is damaged, or a power cut tore its last save. {}", path(side),
                      saved ? fmt::format("Its value is read from byte {}", saved->at)
                            : "What it held is lost, and any earlier value counts");
    }
    if (!saved || saved->generation % 2 != side || saved->generation < generation_) continue;
    generation_ = saved->generation;
    loaded_ = saved->value;
    loaded_from_repeat_ = saved->at > 0;
  }
  return loaded_;
}

void TwinFile::prepare(std::size_t side) {
  if (sides_[side]) return;
  const std::string doing = "making " + path(side);
  sides_[side] =
      os::Fd(os::checked(::open(path(side).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivate), doing));
}

void TwinFile::write(std::string_view value, std::uint64_t generation) {
  std::string bytes(kMagic);
  bytes.reserve(2 * (value.size() + kRepeatAlignment));
  ByteWriter out(bytes);
  out.fixed(generation);
  out.string(value);
  out.fixed(checksum(bytes, folder_.id()));
  out.fixed(folder_.id());
  const std::size_t once = bytes.size();
  bytes.append(-once % kRepeatAlignment, '\0');
  bytes.append(bytes, 0, once);
  // The value can grow by half on a disk that has filled since. On a nearly full one it may still fit as it
  // is.
  if (bytes.size() * 3 / 2 > reserved_) {
    reserved_ = std::max(least_reserved_, 2 * bytes.size());
    for (const os::Fd& side : sides_) ::posix_fallocate(side.get(), 0, static_cast<off_t>(reserved_));
  }
  const auto write_part = [&](std::size_t from, std::size_t to) {
    write_and_sync(sides_[generation % 2], std::string_view(bytes).substr(0, to), path(generation % 2), from);
  };
  if (generation != generation_) return write_part(0, bytes.size());
  // No other file has this value, so one sound copy of it stays while the other is written.
  const std::size_t repeat = bytes.size() - once;
  if (!loaded_from_repeat_) write_part(repeat, bytes.size());
  write_part(0, repeat);
  if (loaded_from_repeat_) write_part(repeat, bytes.size());
}

void TwinFile::make() {
  if (named_) return;
  for (const std::size_t side : {0, 1}) prepare(side);
  os::checked(::fsync(folder_.fd()), "syncing " + folder_.path());
  // A run that died may have left it in the page cache alone, and the other side is about to be overwritten.
  if (loaded_) write(*loaded_, generation_);
  loaded_.reset();
  named_ = true;
}

void TwinFile::save(std::string_view value) {
  make();
  write(value, generation_ + 1);
  ++generation_;
}

}  // namespace quorate::node
