#include "node/bus/seal_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <filesystem>
#include <ranges>

#include "base/codec.h"
#include "os/entropy.h"
#include "storage/posix_file_system.h"
#include "storage/segments.h"

namespace quorate::node {
namespace {

using SealMatch = cluster::FoundSeal::Match;

constexpr std::string_view kStampPrefix = "stamp-";
constexpr std::string_view kTracePrefix = "sealed-";
// Traces go in batches, since a file that vanishes fails a program that is copying the folder.
constexpr std::uint64_t kTracesAtMost = 32;
constexpr std::uint64_t kNanosOfSlack = 100'000'000;  // A file system may set a new file's times apart.
constexpr std::size_t kSealReservedBytes = 16 << 10;
// The latest ones. No segment changes once a later one exists, so a copy of an earlier one lacks nothing
// unseen.
constexpr std::size_t kSegmentsSealed = 4;

// A file system gives a copy of a file other values for these.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::uint64_t generation = 0;
  std::uint64_t born_ns = 0;

  bool is_telling() const { return generation != 0 || born_ns != 0; }  // Inode numbers are used again.
  // A kernel may begin or cease to report either of the last two.
  bool matches(const FileIdentity& other) const {
    const auto agree = [](std::uint64_t one, std::uint64_t two) { return one == two || !one || !two; };
    return inode == other.inode && agree(generation, other.generation) && agree(born_ns, other.born_ns);
  }

  QUORATE_FIELDS(inode, generation, born_ns)
};

struct SealedFile {
  std::string name;
  FileIdentity identity;
  std::uint64_t changed_ns = 0;
  std::uint64_t modified_ns = 0;

  QUORATE_FIELDS(name, identity, changed_ns, modified_ns)
};

// This is a stored format: see docs/dev/file-formats.md before changing it.
struct Seal {
  SealedFile stamp;
  std::vector<SealedFile> lasting;  // They are overwritten in place, and never replaced.
  std::vector<SealedFile> segments;
  std::uint64_t last_segment = 0;
  std::uint64_t votes_generation = 0;
  std::string state;

  QUORATE_FIELDS(stamp, lasting, segments, last_segment, votes_generation, state)
};

std::uint64_t nanos_of(const statx_timestamp& time) { return time.tv_sec * 1'000'000'000ULL + time.tv_nsec; }

// None if there is no such file.
std::optional<SealedFile> look_at(const Folder& folder, const std::string& name) {
  const os::Fd file(::openat(folder.fd(), name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  struct statx facts {};
  os::checked(file ? ::statx(file.get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &facts) : -1,
              fmt::format("examining {}/{}", folder.path(), name));
  long generation = 0;  // It stays zero where the file system has none.
  ::ioctl(file.get(), FS_IOC_GETVERSION, &generation);
  return SealedFile{name,
                    {facts.stx_ino, static_cast<std::uint32_t>(generation),
                     facts.stx_mask & STATX_BTIME ? nanos_of(facts.stx_btime) : 0},
                    nanos_of(facts.stx_ctime),
                    nanos_of(facts.stx_mtime)};
}

std::vector<storage::Segment> segments_in(const Folder& folder) {
  storage::PosixFileSystem files(folder.path(), storage::PosixFileSystem::Mode::kReadOnly);
  return storage::list_segments(files);
}

std::vector<std::string> names_in(const Folder& folder, std::string_view prefix) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder.path())) {
    if (std::string name = entry.path().filename(); name.starts_with(prefix))
      names.push_back(std::move(name));
  }
  return names;
}

std::string traces_of(std::string_view stamp) {
  return fmt::format("{}{}-", kTracePrefix, stamp.substr(std::min(kStampPrefix.size(), stamp.size())));
}

// Those of one stamp sort by their generation.
std::string trace_name(std::string_view stamp, std::uint64_t generation) {
  return fmt::format("{}{:016x}", traces_of(stamp), generation);
}

// A power cut may take the last few traces, and so may a program that lists a folder long before it copies
// it.
std::optional<SealedFile> last_trace(const Seal& seal, const Folder& folder) {
  const std::vector<std::string> names = names_in(folder, traces_of(seal.stamp.name));
  return names.empty() ? std::nullopt : look_at(folder, std::ranges::max(names));
}

// A copy that is written over the folder in place keeps every identity. But it leaves the traces of later
// saves, or else its last trace, which the next save made anew, is younger than its time says.
bool belies(const SealedFile& trace, const Seal& seal, std::uint64_t generation) {
  return trace.name > trace_name(seal.stamp.name, generation) ||
         trace.identity.born_ns > trace.modified_ns + kNanosOfSlack;
}

SealMatch compare_with_files(const Seal& seal, const Folder& folder) {
  if (!seal.stamp.identity.is_telling()) return SealMatch::kUnknown;
  const std::optional<SealedFile> stamp = look_at(folder, seal.stamp.name);
  if (!stamp || !stamp->identity.matches(seal.stamp.identity)) return SealMatch::kNo;
  bool touched = stamp->changed_ns != seal.stamp.changed_ns;
  for (const std::vector<SealedFile>* list : {&seal.lasting, &seal.segments}) {
    for (const SealedFile& sealed : *list) {
      const std::optional<SealedFile> now = look_at(folder, sealed.name);
      if (!now) continue;  // Compaction removes segments, and loading notices any other loss.
      if (!now->identity.matches(sealed.identity)) return SealMatch::kNo;
      // A write sets both times. Whatever restores a file's time sets only the other.
      touched |= now->changed_ns != now->modified_ns && now->changed_ns != sealed.changed_ns;
    }
  }
  const std::vector<storage::Segment> segments = segments_in(folder);
  if (!segments.empty() && segments.back().number < seal.last_segment) return SealMatch::kNo;
  return touched ? SealMatch::kButForTimes : SealMatch::kYes;
}

}  // namespace

SealFile::SealFile(const Folder& folder, const TwinFile& votes)
    : folder_(folder),
      votes_(votes),
      file_(folder, "seal", kSealReservedBytes),
      own_stamp_(fmt::format("{}{:016x}", kStampPrefix, os::entropy())) {}

cluster::FoundSeal SealFile::load() {
  const std::optional<std::string> bytes = file_.load();
  const std::optional<Seal> seal = bytes ? from_stored<Seal>(*bytes) : std::nullopt;
  if (!seal) return {};
  stamp_ = seal->stamp.name;
  const bool older_votes = votes_.generation() != 0 && votes_.generation() < seal->votes_generation;
  const std::optional<SealedFile> trace = last_trace(*seal, folder_);
  const bool put_back = older_votes || (trace && belies(*trace, *seal, file_.generation()));
  // A trace exposes only a program that restores times. Any other changes the stamp's, which chown does not.
  const std::optional<SealedFile> stamp = look_at(folder_, stamp_);
  const bool traced =
      trace && trace->identity.born_ns != 0 && stamp && stamp->modified_ns == seal->stamp.modified_ns;
  return {put_back ? SealMatch::kNo : compare_with_files(*seal, folder_), seal->state, traced};
}

// On a full disk the last run's stamp must do.
bool SealFile::make_own_stamp() {
  const std::string& name = own_stamp_;
  const os::Fd file(::openat(folder_.fd(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file && !stamp_.empty() && look_at(folder_, stamp_)) return false;
  const std::string doing = fmt::format("making {}/{}", folder_.path(), name);
  os::checked(file ? ::fsync(file.get()) : -1, doing);
  os::checked(::fsync(folder_.fd()), doing);
  stamp_ = name;
  return true;
}

void SealFile::save(std::string_view state) {
  if (!has_own_stamp_) has_own_stamp_ = stamps_left_ = make_own_stamp();
  file_.make();
  const std::optional<SealedFile> stamp = look_at(folder_, stamp_);
  if (!stamp) {
    has_own_stamp_ = false;
    throw std::system_error(ENOENT, std::generic_category(),
                            fmt::format("examining {}/{}", folder_.path(), stamp_));
  }
  Seal seal{.stamp = *stamp, .votes_generation = votes_.generation(), .state = std::string(state)};
  for (const char* name : {"seal.0", "seal.1", "map.0", "map.1", "votes.0", "votes.1"}) {
    if (std::optional<SealedFile> file = look_at(folder_, name)) seal.lasting.push_back(std::move(*file));
  }
  const std::vector<storage::Segment> segments = segments_in(folder_);
  for (const storage::Segment& segment : segments | std::views::reverse | std::views::take(kSegmentsSealed)) {
    if (std::optional<SealedFile> file = look_at(folder_, segment.name()))
      seal.segments.push_back(std::move(*file));
  }
  // The name of the very last may not be synced yet.
  if (segments.size() > 1) seal.last_segment = segments[segments.size() - 2].number;
  file_.save(stored(seal));

  leave_trace();
}

// A trace is not synced, and a full disk may refuse it, since only its presence proves anything.
void SealFile::leave_trace() {
  const std::string trace = trace_name(stamp_, file_.generation());
  const auto make = [&] {
    return bool(os::Fd(::openat(folder_.fd(), trace.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)));
  };
  // The trace before it is born again, which no program can undo, and its name is never missing.
  const std::string before = trace_name(stamp_, file_.generation() - 1);
  if (make()) ::renameat(folder_.fd(), trace.c_str(), folder_.fd(), before.c_str());
  const bool made = make();
  const auto remove_all_but = [this](const std::string& kept, std::string_view prefix) {
    for (const std::string& name : names_in(folder_, prefix)) {
      if (name != kept) ::unlinkat(folder_.fd(), name.c_str(), 0);
    }
  };
  if (stamps_left_ || (made && file_.generation() % kTracesAtMost == 0)) remove_all_but(trace, kTracePrefix);
  if (std::exchange(stamps_left_, false)) remove_all_but(stamp_, kStampPrefix);
}

}  // namespace quorate::node
