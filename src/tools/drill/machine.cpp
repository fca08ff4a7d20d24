#include "tools/drill/machine.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "base/bytes.h"
#include "os/fd.h"
#include "storage/block.h"
#include "storage/posix_file_system.h"
#include "storage/posix_shared_memory.h"
#include "storage/ring.h"
#include "storage/segments.h"

// The library travels inside the executable.
asm(".pushsection .rodata\n"
    "drill_preload_begin: .incbin \"" QUORATE_DRILL_PRELOAD
    "\"\n"
    "drill_preload_end:\n"
    ".popsection");
extern "C" const char drill_preload_begin[];
extern "C" const char drill_preload_end[];

namespace quorate::drill {
namespace fs = std::filesystem;
namespace {

fs::path undo_folder(const tools::LocalNode& node) { return node.dir.string() + kUnsyncedSuffix; }

std::size_t undo_writes(const fs::path& path, const fs::path& undo_path, Random& random) {
  const std::string undo = (std::ostringstream() << std::ifstream(undo_path, std::ios::binary).rdbuf()).str();
  std::vector<std::pair<UnsyncedWrite, std::string_view>> writes;
  for (ByteReader in(undo); in.left() > 0;) {
    const auto write = in.fixed<UnsyncedWrite>();
    const std::string_view old = in.raw(write.old_bytes);
    if (in.ok()) writes.emplace_back(write, old);
  }
  const std::size_t kept = random.chance(0.5) ? 0 : random.below(writes.size());
  for (std::size_t i = writes.size(); i-- > kept;) {
    const auto& [write, old] = writes[i];
    std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(write.offset) << old;
    // The oldest lost write may be torn.
    const std::int64_t growth = static_cast<std::int64_t>(fs::file_size(path)) - write.old_file_size;
    fs::resize_file(path, write.old_file_size + (i == kept && growth > 0 ? random.below(growth) : 0));
  }
  return writes.size() - kept;
}

// The library does not see what goes through io_uring, and such a write ends even if its process is killed.
// So the log also loses the end of any block that the node had not yet noted as synced in its ring.
std::size_t tear_unsynced_block(const tools::LocalNode& node, Random& random) {
  storage::PosixFileSystem files(node.dir, storage::PosixFileSystem::Mode::kReadOnly);
  const std::vector<storage::Segment> segments = storage::list_segments(files);
  if (segments.empty()) return 0;
  const storage::Segment& last = segments.back();
  std::string ring = storage::PosixSharedMemory("/dev/shm", node.dir, {}).read(last.ring);
  if (ring.empty()) return 0;
  const std::uint64_t synced = storage::Ring(ring).synced();
  storage::BlockReader blocks(files, last.name(), last.ring.value);
  while (const std::optional<storage::Block> block = blocks.next_in_log()) {
    if (block->position < synced) continue;
    const fs::path path = node.dir / last.name();
    const std::uint64_t size = fs::file_size(path);
    fs::resize_file(path, blocks.at() - 1 - random.below(storage::kBlockHeaderBytes + block->payload.size()));
    fs::resize_file(path, size);
    return 1;
  }
  return 0;
}

}  // namespace

std::size_t drop_unsynced_writes(const tools::LocalNode& node, Random& random) {
  std::size_t dropped = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(node.dir)) {
    struct stat status {};
    os::checked(::stat(entry.path().c_str(), &status), "reading " + entry.path().string());
    const fs::path undo = undo_folder(node) / std::to_string(status.st_ino);
    if (entry.is_regular_file() && fs::exists(undo)) dropped += undo_writes(entry.path(), undo, random);
  }
  forget_unsynced_writes(node);
  return dropped + tear_unsynced_block(node, random);
}

void forget_unsynced_writes(const tools::LocalNode& node) {
  fs::remove_all(undo_folder(node));
  fs::create_directory(undo_folder(node));
}

void remove_rings(const tools::LocalNode& node) {
  for (const fs::directory_entry& entry : fs::directory_iterator("/dev/shm")) {
    if (!entry.path().filename().string().starts_with("quorate-ring-")) continue;
    std::string folder;
    std::getline(std::ifstream(entry.path()), folder, '\0');
    if (folder == node.dir) fs::remove(entry.path());
  }
}

std::shared_ptr<MachineFaults> rig_machine(tools::LocalNode& node, bool direct_io) {
  const std::filesystem::path library = node.dir.parent_path() / "preload.so";
  std::ofstream(library, std::ios::binary)
      .write(drill_preload_begin, drill_preload_end - drill_preload_begin);

  const std::string path = node.dir.string() + ".faults";
  const os::Fd file(os::checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "making " + path));
  os::checked(::ftruncate(file.get(), sizeof(MachineFaults)), "sizing " + path);
  void* mapped = ::mmap(nullptr, sizeof(MachineFaults), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  os::checked(mapped == MAP_FAILED ? -1 : 0, "mapping " + path);
  std::shared_ptr<MachineFaults> faults(
      new (mapped) MachineFaults{}, [](MachineFaults* switches) { ::munmap(switches, sizeof *switches); });
  faults->direct_io = direct_io;
  node.dir.string().copy(faults->folder, sizeof faults->folder - 1);

  forget_unsynced_writes(node);
  node.wrapper = {"env", "LD_PRELOAD=" + library.string(),
                  fmt::format("{}={}", kMachineFaultsVariable, path)};
  return faults;
}

}  // namespace quorate::drill
