// A node's folder: its lock, the node's id, and the files in which the cluster agent keeps its map and votes.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "os/fd.h"

namespace quorate::node {

class Folder {
 public:
  // Makes the folder and the id if they are missing. Throws std::runtime_error, naming the path; a folder
  // that another process holds gives a std::system_error of EWOULDBLOCK.
  explicit Folder(std::string path);

  const std::string& path() const { return path_; }
  int fd() const { return directory_.get(); }
  const NodeId& id() const { return id_; }
  bool new_id() const { return new_id_; }  // This run made it.

 private:
  std::optional<NodeId> id_before_damage(std::string_view text) const;
  void write_id() const;

  std::string path_;
  os::Fd directory_;
  NodeId id_;
  bool new_id_ = false;
};

// A value that is replaced whole, with one sync and no new disk space. Saves alternate between NAME.0 and
// NAME.1, so a torn save leaves the one before it. Each file holds its value twice, so that damage is not
// taken for a torn save.
class TwinFile {
 public:
  TwinFile(const Folder& folder, std::string name, std::size_t least_reserved_bytes = 256 << 10);

  // The latest sound value that this node saved. Call it once, before any save. Throws std::system_error
  // if a file cannot be read, since it may hold the later value.
  std::optional<std::string> load();
  // Throws std::system_error, naming the file.
  void save(std::string_view value);
  void make();  // The two files, if no save has made them yet. It throws likewise.
  std::uint64_t generation() const { return generation_; }  // Each save raises it.

 private:
  std::string path(std::size_t side) const;
  void prepare(std::size_t side);
  void write(std::string_view value, std::uint64_t generation);

  const Folder& folder_;
  std::string name_;
  const std::size_t least_reserved_;
  std::array<os::Fd, 2> sides_;
  bool named_ = false;  // Both files exist, and their names are synced.
  std::uint64_t generation_ = 0;
  std::optional<std::string> loaded_;  // What load() chose, until it is known to be synced.
  bool loaded_from_repeat_ = false;
  std::size_t reserved_ = 0;  // In each file.
};

}  // namespace quorate::node
