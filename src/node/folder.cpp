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
constexpr off_t kReservedBytes = 256 << 10;
constexpr mode_t kPrivate = 0600;

std::string contents(const std::string& path) { return os::read_file_if_present(path).value_or(""); }

void write_and_sync(const os::Fd& file, std::string_view bytes, const std::string& path) {
  for (std::size_t done = 0; done < bytes.size();) {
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

}  // namespace

Folder::Folder(std::string path) : path_(std::move(path)) {
  std::error_code error;
  std::filesystem::create_directories(path_, error);
  if (error) throw std::system_error(error, "making the folder " + path_);
  directory_ =
      os::Fd(os::checked(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "opening " + path_));
  os::checked(::flock(directory_.get(), LOCK_EX | LOCK_NB), "another node is using the folder " + path_);
  const std::string text = contents(path_ + "/node-id");
  const auto known = NodeId::parse(text.substr(0, text.find_first_of("\r\n")));
  if (!known && !text.empty()) os::log_warning("{}/node-id is damaged, so this node takes a new id", path_);
  new_id_ = !known;
  id_ = known ? *known : make_id();
}

NodeId Folder::make_id() const {
  const auto id = os::entropy<NodeId>();
  const std::string path = path_ + "/node-id";
  const os::Fd file(os::checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kPrivate),
                                "making " + path));
  write_and_sync(file, id.hex() + '\n', path);
  os::checked(::fsync(fd()), "syncing " + path_);
  storage::sync_names_above(path_);
  return id;
}

TwinFile::TwinFile(const Folder& folder, std::string name) : folder_(folder), name_(std::move(name)) {}

std::string TwinFile::path(std::size_t side) const {
  return fmt::format("{}/{}.{}", folder_.path(), name_, side);
}

// Layout: the magic, u64 generation, varint size, the value, and a u64 checksum of all that.
std::optional<std::string> TwinFile::load() {
  std::optional<std::string> latest;
  for (const std::size_t side : {0, 1}) {
    const std::string bytes = contents(path(side));
    ByteReader in(bytes);
    const bool known = in.raw(kMagic.size()) == kMagic;
    const auto generation = in.fixed<std::uint64_t>();
    const std::string_view value = in.string();
    const std::uint64_t expected =
        checksum(std::string_view(bytes).substr(0, bytes.size() - in.left()), folder_.id());
    if (!known || in.fixed<std::uint64_t>() != expected || generation % 2 != side || generation < generation_)
      continue;
    generation_ = generation;
    latest = value;
    loaded_ = bytes.substr(0, bytes.size() - in.left());
  }
  return latest;
}

void TwinFile::prepare(std::size_t side) {
  if (sides_[side]) return;
  const std::string doing = "making " + path(side);
  os::Fd file(os::checked(::open(path(side).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivate), doing));
  ::posix_fallocate(file.get(), 0, kReservedBytes);  // On a nearly full disk the value itself may still fit.
  sides_[side] = std::move(file);
}

void TwinFile::save(std::string_view value) {
  if (!named_) {
    for (const std::size_t side : {0, 1}) prepare(side);
    os::checked(::fsync(folder_.fd()), "syncing " + folder_.path());
    // A run that died may have left it in the page cache alone, and the other side is about to be
    // overwritten.
    if (!loaded_.empty()) write_and_sync(sides_[generation_ % 2], loaded_, path(generation_ % 2));
    std::string().swap(loaded_);
    named_ = true;
  }
  const std::uint64_t generation = generation_ + 1;
  std::string bytes(kMagic);
  ByteWriter out(bytes);
  out.fixed(generation);
  out.string(value);
  out.fixed(checksum(bytes, folder_.id()));
  write_and_sync(sides_[generation % 2], bytes, path(generation % 2));
  generation_ = generation;
}

}  // namespace quorate::node
