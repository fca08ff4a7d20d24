#include "node/live/operator_check.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <sys/stat.h>

#include "net/operator_proof.h"
#include "node/settings/load.h"
#include "os/entropy.h"
#include "os/log.h"

namespace quorate::node {
namespace {

std::string challenge_text(std::uint64_t challenge) { return fmt::format("{:016x}", challenge); }

}  // namespace

// The key is overwritten in place, which a full disk allows. It dies with the run, so it needs no sync.
OperatorCheck::OperatorCheck(const Settings& settings, const Folder& folder)
    : settings_(settings),
      folder_(std::filesystem::absolute(folder.path())),
      key_(os::entropy<NodeId>().hex()) {
  constexpr mode_t kOwnerOnly = 0600;
  const std::string path = folder_ / net::kOperatorKeyFile;
  try {
    const os::Fd file(os::checked(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, kOwnerOnly), "opening " + path));
    os::checked(::fchmod(file.get(), kOwnerOnly), "protecting " + path);
    os::checked(::write(file.get(), key_.data(), key_.size()), "writing " + path);
  } catch (const std::system_error& error) {
    os::log_warning("While this node is cut off, quorate status will need the cluster secret: {}",
                    error.what());
  }
}

std::string OperatorCheck::challenge(commands::Session& session) {
  session.challenge = os::entropy() | 1;
  return challenge_text(session.challenge);
}

bool OperatorCheck::accept(commands::Session& session, std::string_view proof,
                           const std::string& filed_secret) const {
  const std::uint64_t challenge = std::exchange(session.challenge, 0);
  const auto proves = [&](const std::string& key) {
    if (key.empty()) return false;
    const std::string right = net::operator_proof(key, challenge_text(challenge));
    return proof.size() == right.size() && CRYPTO_memcmp(proof.data(), right.data(), right.size()) == 0;
  };
  const bool proven = challenge != 0 && (proves(settings_.cluster_secret) || proves(key_) ||
                                         (filed_secret.size() >= kShortestSecret && proves(filed_secret)));
  session.proven_operator |= proven;
  return proven;
}

}  // namespace quorate::node
