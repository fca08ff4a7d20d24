// A real file. Bulk transfers go past the page cache: nothing reads those bytes twice, and the cache would
// allocate, clear, fill and free a page for each.
#pragma once

#include <filesystem>

#include "os/async_writer.h"
#include "os/fd.h"
#include "storage/file_system.h"

namespace quorate::storage {

// Throws std::system_error. `flags` are open(2)'s; a new file is for its owner alone.
os::Fd open_file(const std::filesystem::path& path, int flags);
// The open file as a File. `name` is for errors. `writer`, if any, must outlive it.
std::unique_ptr<File> adopt_file(os::Fd fd, std::string name, os::AsyncWriter* writer = nullptr);
// Whether the file or folder is on tmpfs or ramfs.
bool is_in_memory(const os::Fd& fd);

}  // namespace quorate::storage
