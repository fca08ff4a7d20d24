// Takes up changed secret, password and ACL files, in three steps that `quorate reload` runs on every node in
// turn. Between any two steps, every node accepts the secret with which any other signs.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/live/access_files.h"
#include "node/live/live_config.h"

namespace quorate::node {

// Each step throws std::runtime_error if it cannot be taken, having changed nothing.
class Reloader {
 public:
  // The first signs, and all are accepted.
  using UseSecrets = std::function<void(const std::vector<std::string>& secrets)>;
  // They show whether two nodes read the same, and reveal nothing without the secret.
  struct Fingerprints {
    std::string secret;
    std::string password;
  };

  Reloader(Settings& settings, LiveConfig& config, UseSecrets use_secrets)
      : settings_(settings),
        config_(config),
        use_secrets_(std::move(use_secrets)),
        secrets_{settings.cluster_secret} {}

  Fingerprints read(const AccessFiles& files);  // Checks the files, and accepts their secret too.
  // Signs with that secret, and loads the password and users.
  void use(std::string_view secret_fingerprint);
  void retire(std::string_view secret_fingerprint);  // Accepts no other secret.

 private:
  struct Read {
    std::string secret;
    std::string password;
    std::string acl;
  };

  Settings& settings_;
  LiveConfig& config_;
  UseSecrets use_secrets_;
  std::vector<std::string> secrets_;
  std::optional<Read> read_;
};

}  // namespace quorate::node
