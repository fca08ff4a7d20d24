#include "drill/folders.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <vector>

namespace quorate::drill {
namespace fs = std::filesystem;
namespace {

fs::path backup_of(const fs::path& folder) { return folder.string() + ".older"; }

}  // namespace

void back_up(const fs::path& folder) {
  std::error_code vanished;
  do {
    fs::remove_all(backup_of(folder));
    fs::copy(folder, backup_of(folder), fs::copy_options::recursive, vanished);
  } while (vanished == std::errc::no_such_file_or_directory && fs::exists(folder));
}

void empty_out(const fs::path& folder) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) fs::remove_all(entry.path());
}

void restore_backup(const fs::path& folder) {
  empty_out(folder);
  fs::copy(backup_of(folder), folder, fs::copy_options::recursive);
}

std::string corrupt(const fs::path& folder, Random& random) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.path().stem() == "events") continue;  // No promise depends on the history.
    if (entry.is_regular_file() && entry.file_size() > 0) files.push_back(entry.path());
  }
  if (files.empty()) return "no file to spoil";
  std::ranges::sort(files);
  const fs::path& path = files[random.below(files.size())];

  // Aims at the part in use, since a file may be allocated ahead.
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::string content = (std::ostringstream() << file.rdbuf()).str();
  const std::size_t at = random.below(content.find_last_not_of('\0') + 1);
  if (random.chance(0.3)) {
    fs::resize_file(path, at);
    return fmt::format("{} cut from {} bytes to {}", path.filename().string(), content.size(), at);
  }
  file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(content[at] ^ 1 << random.below(8)));
  return fmt::format("a bit flipped at byte {} of {}", at, path.filename().string());
}

}  // namespace quorate::drill
