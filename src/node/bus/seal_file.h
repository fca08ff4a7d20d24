// The folder's seal: what tells its files from copies of them, with the value that the agent keeps beside
// that.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/output.h"
#include "node/folder.h"

namespace quorate::node {

class SealFile {
 public:
  // `votes` must be loaded before load(), and be saved by the thread that calls save().
  SealFile(const Folder& folder, const TwinFile& votes);

  // Call it once, before any save. Throws std::system_error if the seal cannot be read.
  cluster::FoundSeal load();
  // Throws std::system_error, naming the file.
  void save(std::string_view state);

 private:
  bool make_own_stamp();
  void leave_trace();  // An empty file whose name says how often the seal has been saved.

  const Folder& folder_;
  const TwinFile& votes_;
  TwinFile file_;
  // An empty file that each run makes anew. So an earlier run's files match nothing, even if they are written
  // over the present ones in place.
  const std::string own_stamp_;
  std::string stamp_;  // That one, once it is made.
  bool has_own_stamp_ = false;
  bool stamps_left_ = false;  // Of earlier runs. They go once the seal names this run's.
};

}  // namespace quorate::node
