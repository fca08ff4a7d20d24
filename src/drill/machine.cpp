#include "drill/machine.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <fstream>

#include "os/fd.h"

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

void remove_rings(const tools::LocalNode& node) {
  for (const fs::directory_entry& entry : fs::directory_iterator("/dev/shm")) {
    if (!entry.path().filename().string().starts_with("quorate-ring-")) continue;
    std::string folder;
    std::getline(std::ifstream(entry.path()), folder, '\0');
    if (folder == node.dir) fs::remove(entry.path());
  }
}

std::shared_ptr<MachineFaults> rig_machine(tools::LocalNode& node) {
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
  node.wrapper = {"env", "LD_PRELOAD=" + library.string(),
                  fmt::format("{}={}", kMachineFaultsVariable, path)};
  return faults;
}

}  // namespace quorate::drill
