// A node that is cut off cannot tell whether a login has been revoked. It takes an operator's commands only
// from a connection that has also proven the cluster secret, or the key in this node's folder.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "commands/session.h"
#include "node/folder.h"
#include "node/settings/settings.h"

namespace quorate::node {

class OperatorCheck {
 public:
  // Writes this run's key. If the disk takes no write, only the cluster secret will do.
  OperatorCheck(const Settings& settings, const Folder& folder);

  const std::filesystem::path& folder() const { return folder_; }
  static std::string challenge(commands::Session& session);
  // Marks the session if the proof answers its challenge. A challenge is good for one try.
  // `filed_secret` is what the secret's file holds now. A node that missed a rotation knows the operator's
  // secret in no other way.
  bool accept(commands::Session& session, std::string_view proof, const std::string& filed_secret = "") const;

 private:
  const Settings& settings_;
  const std::filesystem::path folder_;
  const std::string key_;
};

}  // namespace quorate::node
