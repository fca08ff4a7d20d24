// The contents of the files that say who may get in.
#pragma once

#include <optional>
#include <string>

#include "node/settings/settings.h"
#include "os/text_file.h"

namespace quorate::node {

// Reading may block, and throws std::runtime_error.
inline std::string read_acl_file(const Settings& settings) {
  return settings.acl_file.empty() ? "" : os::read_text_file(settings.acl_file);
}

struct AccessFiles {
  explicit AccessFiles(const Settings& settings)
      : secret(read_if_named(settings.cluster_secret_file)),
        password(read_if_named(settings.password_file)),
        acl(read_acl_file(settings)) {}

  std::optional<std::string> secret;
  std::optional<std::string> password;
  std::string acl;

 private:
  static std::optional<std::string> read_if_named(const std::string& file) {
    return file.empty() ? std::nullopt : std::optional(os::read_secret_file(file));
  }
};

}  // namespace quorate::node
