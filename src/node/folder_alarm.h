// Keeps a problem raised while the node's folder holds files that wait for the operator.
#pragma once

#include <filesystem>
#include <string>

#include "net/errands.h"
#include "node/health.h"

namespace quorate::node {

class FolderAlarm {
 public:
  // Describes such files in a folder, or gives "". It runs on another thread, and may throw
  // std::system_error.
  using Search = std::string (*)(const std::filesystem::path& folder);

  FolderAlarm(std::string_view kind, std::filesystem::path folder, Search search, Health& health,
              net::Errands& errands)
      : kind_(kind), folder_(std::move(folder)), search_(search), health_(health), errands_(errands) {}

  // Call it now and then. It searches at first, after expect_files(), and for as long as it finds any.
  void check();
  void expect_files() { expected_ = true; }

 private:
  const std::string kind_;
  const std::filesystem::path folder_;
  const Search search_;
  Health& health_;
  net::Errands& errands_;
  bool expected_ = true;
  bool searching_ = false;
};

}  // namespace quorate::node
