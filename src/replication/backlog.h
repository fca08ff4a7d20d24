// The recent part of a stream, in memory, in chunks so that neither end ever moves the rest.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace quorate::replication {

class Backlog {
 public:
  using Chunk = std::shared_ptr<char[]>;

  explicit Backlog(std::size_t chunk_bytes) : chunk_bytes_(chunk_bytes) {}

  Offset start() const { return start_; }
  Offset end() const { return end_; }

  void append(std::string_view bytes);
  // The bytes at `from` that lie together, up to `to`. Valid until the next cut, trim or restart.
  std::string_view read(Offset from, Offset to) const;
  // What holds the byte at `at`. Whoever shares it keeps what read() returned from it valid and unchanged.
  const Chunk& chunk(Offset at) const { return chunks_[(at - start_) / chunk_bytes_]; }
  // Appends all of [from, to) to `out`.
  void copy(Offset from, Offset to, std::string& out) const;
  // The longest run of whole entries at `from` that lies together before `to`. An entry that spans chunks is
  // returned alone, through `scratch`. Empty if the first entry does not end by `to`, or opens a group
  // that has yet to arrive whole.
  std::string_view entries(Offset from, Offset to, std::string& scratch) const;

  void cut(Offset end);
  // May forget what lies before `offset`.
  void trim(Offset offset);
  void restart(Offset at);

 private:
  Chunk new_chunk();
  bool opens_unfinished_group(Offset at, std::string& scratch) const;

  std::size_t chunk_bytes_;
  std::deque<Chunk> chunks_;  // The first begins at start_.
  std::vector<Chunk> spare_;  // Trimmed lately, so their pages are mapped and may be cached.
  Offset start_;
  Offset end_;
};

}  // namespace quorate::replication
