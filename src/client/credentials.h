// A tool's password and TLS files.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "net/tls.h"

namespace quorate::client {

// A tool may run for longer than a password or a certificate lasts. So each call gives what the files hold
// now, and no caller keeps the result for a later connection. While a file cannot be used, as when it is half
// written, the last good contents stand. Copies share their state, and are safe from any thread.
class Credentials {
 public:
  Credentials() = default;
  // `password` counts only if there is no `password_file`. Throws std::runtime_error if that cannot be used.
  Credentials(std::string password_file, std::string password, std::optional<net::TlsContext> tls);

  std::string password() const;
  std::optional<net::TlsContext> tls() const;
  const std::string& password_file() const { return password_file_; }

  Credentials without_password() const { return {"", "", tls()}; }
  Credentials without_tls() const;

 private:
  struct Latest {
    std::mutex mutex;
    std::string password;
    std::optional<net::TlsContext> tls;
  };

  std::string password_file_;
  std::shared_ptr<Latest> latest_ = std::make_shared<Latest>();
};

}  // namespace quorate::client
