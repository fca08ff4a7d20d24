// Keeps a problem raised while the node's folder holds damaged files that loading has set aside.
#pragma once

#include <filesystem>
#include <optional>

#include "node/health.h"

namespace quorate::node {

class DamageAlarm {
 public:
  explicit DamageAlarm(Health& health) : health_(health) {}

  // Call it now and then, once loading has ended. The problem ends when the operator has removed the files.
  void check(const std::filesystem::path& folder);

 private:
  Health& health_;
  bool looked_ = false;
  std::optional<std::filesystem::path> found_;
};

}  // namespace quorate::node
