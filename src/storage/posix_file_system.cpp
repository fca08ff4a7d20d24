#include "storage/posix_file_system.h"

#include <fcntl.h>

#include <algorithm>

#include "base/numbers.h"
#include "os/text_file.h"
#include "os/whole_file.h"

namespace quorate::storage {
namespace {

const std::string kDamagedPrefix = "damaged-";
const std::string kUnfinishedName = "damaged.new";
const std::string kReportName = "report.txt";

std::string report_in(const std::filesystem::path& folder) {
  return std::string(os::trimmed(os::read_file_if_present(folder / kReportName).value_or("")));
}

unsigned latest_damaged_number(const std::filesystem::path& folder) {
  unsigned latest = 0;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kDamagedPrefix) && entry.is_directory())
      latest = std::max(
          latest, unsigned{parse_decimal<std::uint16_t>(name.substr(kDamagedPrefix.size())).value_or(0)});
  }
  return latest;
}

}  // namespace

std::optional<DamagedFiles> latest_damaged_files(const std::filesystem::path& folder) {
  for (unsigned number = latest_damaged_number(folder); number > 0; --number) {
    const auto path = std::filesystem::absolute(folder / (kDamagedPrefix + std::to_string(number)));
    if (std::string report = report_in(path); !report.empty()) return DamagedFiles{path, std::move(report)};
  }
  return std::nullopt;
}

void sync_names_above(const std::filesystem::path& folder) {
  for (auto path = std::filesystem::canonical(folder); path.has_relative_path();) {
    path = path.parent_path();
    ::fsync(os::Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get());
  }
}

PosixFileSystem::PosixFileSystem(std::filesystem::path folder, Mode mode, os::AsyncWriter* writer)
    : folder_(std::move(folder)),
      mode_(mode),
      fd_(open_file(folder_, O_RDONLY | O_DIRECTORY)),
      writer_(writer) {}

std::vector<std::string> PosixFileSystem::list() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder_))
    names.push_back(entry.path().filename());
  return names;
}

std::unique_ptr<File> PosixFileSystem::open(const std::string& name) {
  return adopt_file(open_file(folder_ / name, mode_ == Mode::kReadOnly ? O_RDONLY : O_RDWR), folder_ / name,
                    writer_);
}

std::unique_ptr<File> PosixFileSystem::create(const std::string& name) {
  return adopt_file(open_file(folder_ / name, O_WRONLY | O_CREAT | O_TRUNC), folder_ / name, writer_);
}

void PosixFileSystem::rename(const std::string& from, const std::string& to) {
  std::filesystem::rename(folder_ / from, folder_ / to);
}

// Each restart finds the same damage again, until new files have replaced the damaged ones.
void PosixFileSystem::set_aside(const std::vector<std::string>& names, const std::string& report) {
  const std::optional<DamagedFiles> latest = latest_damaged_files(folder_);
  const auto was_replaced = [&](const std::string& name) {
    return std::filesystem::exists(latest->folder / name) &&
           !std::filesystem::equivalent(folder_ / name, latest->folder / name);
  };
  const auto is_kept = [&](const std::string& name) {
    return std::filesystem::exists(latest->folder / name);
  };
  if (latest && latest->report == report && std::ranges::any_of(names, is_kept) &&
      std::ranges::none_of(names, was_replaced))
    return sync_names();
  const auto path = folder_ / kUnfinishedName;
  std::filesystem::remove_all(path);
  std::filesystem::create_directory(path);
  for (const std::string& name : names) std::filesystem::create_hard_link(folder_ / name, path / name);
  PosixFileSystem aside(path);
  const std::unique_ptr<File> file = aside.create(kReportName);
  file->write(0, report + '\n');
  file->sync();
  aside.sync_names();
  rename(kUnfinishedName, kDamagedPrefix + std::to_string(latest_damaged_number(folder_) + 1));
  sync_names();
}

void PosixFileSystem::remove(const std::string& name) { std::filesystem::remove(folder_ / name); }

void PosixFileSystem::sync_names() { os::checked(::fsync(fd_.get()), folder_.string()); }

std::optional<FileSystem::Space> PosixFileSystem::space() { return space_of(folder_); }

std::optional<FileSystem::Space> space_of(const std::filesystem::path& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  if (error || space.capacity == 0) return std::nullopt;
  return FileSystem::Space{space.capacity, space.available};
}

void PosixFileSystem::reserve(const std::string& name, std::uint64_t bytes) {
  const os::Fd file(::openat(fd_.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file) ::posix_fallocate(file.get(), 0, static_cast<off_t>(bytes));
}

}  // namespace quorate::storage
