#include "client/credentials.h"

#include <filesystem>

#include "os/text_file.h"

namespace quorate::client {

Credentials::Credentials(std::string password_file, std::string password, std::optional<net::TlsContext> tls)
    : password_file_(std::move(password_file)) {
  latest_->password = password_file_.empty() ? std::move(password) : os::read_secret_file(password_file_);
  latest_->tls = std::move(tls);
}

std::string Credentials::password() const {
  const std::lock_guard lock(latest_->mutex);
  try {
    // A pipe can be read only once.
    if (std::filesystem::is_regular_file(password_file_))
      latest_->password = os::read_secret_file(password_file_);
  } catch (const std::runtime_error&) {
    // The next connection tries the file again.
  }
  return latest_->password;
}

std::optional<net::TlsContext> Credentials::tls() const {
  const std::lock_guard lock(latest_->mutex);
  try {
    if (auto changed = latest_->tls ? latest_->tls->reloaded() : std::nullopt)
      latest_->tls = std::move(changed);
  } catch (const std::runtime_error&) {
    // The next connection tries the files again.
  }
  return latest_->tls;
}

Credentials Credentials::without_tls() const {
  Credentials plain("", password(), std::nullopt);
  plain.password_file_ = password_file_;
  return plain;
}

}  // namespace quorate::client
