#include "node/live/reloader.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "net/signer.h"
#include "node/settings/load.h"
#include "os/log.h"

namespace quorate::node {
namespace {

constexpr std::size_t kMaxSecrets = 8;  // A forged datagram costs a check under each.

std::string fingerprint(std::string_view secret, std::string_view text = {}) {
  return absl::BytesToHexString(net::Signer(secret, "quorate fingerprint").tag(text));
}

}  // namespace

Reloader::Fingerprints Reloader::read(const AccessFiles& files) {
  Read read{files.secret.value_or(secrets_.front()), files.password.value_or(settings_.password), files.acl};
  config_.check_users(read.password, read.acl);
  if (std::ranges::count(secrets_, read.secret) == 0) {
    if (read.secret.size() < kShortestSecret)
      throw std::runtime_error(
          fmt::format("the cluster secret must have at least {} characters", kShortestSecret));
    if (secrets_.size() == kMaxSecrets)
      throw std::runtime_error(
          fmt::format("this node accepts {} secrets already; finish a reload with one of them", kMaxSecrets));
    secrets_.push_back(read.secret);
    use_secrets_(secrets_);
  }
  read_ = read;
  return {fingerprint(read.secret), fingerprint(read.secret, read.password)};
}

void Reloader::use(std::string_view secret_fingerprint) {
  if (!read_ || fingerprint(read_->secret) != secret_fingerprint)
    throw std::runtime_error("this node has not read that secret");
  config_.load_users(read_->password, read_->acl);
  std::iter_swap(secrets_.begin(), std::ranges::find(secrets_, read_->secret));
  use_secrets_(secrets_);
  const bool changed = std::exchange(settings_.cluster_secret, secrets_.front()) != secrets_.front();
  os::log_info("Read the password and the users again{}",
               changed ? ", and now signs with a new cluster secret" : "");
}

void Reloader::retire(std::string_view secret_fingerprint) {
  if (fingerprint(secrets_.front()) != secret_fingerprint)
    throw std::runtime_error("this node does not sign with that secret");
  secrets_.resize(1);
  read_.reset();
  use_secrets_(secrets_);
}

}  // namespace quorate::node
