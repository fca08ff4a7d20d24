#include "client/access.h"

#include "os/text_file.h"

namespace quorate::client {
namespace {

std::string or_environment(const std::string& given, const char* variable) {
  const char* value = std::getenv(variable);
  return given.empty() && value != nullptr ? value : given;
}

}  // namespace

Access Access::load(const AccessSettings& settings) {
  Access access;
  access.user = or_environment(settings.user, "QUORATE_USER");
  const std::string password_file = or_environment(settings.password_file, "QUORATE_PASSWORD_FILE");
  access.password =
      password_file.empty() ? or_environment("", "QUORATE_PASSWORD") : os::read_secret_file(password_file);

  const std::string authority = or_environment(settings.tls_ca_file, "QUORATE_TLS_CA_FILE");
  if (authority.empty()) return access;
  access.tls.emplace(net::TlsFiles{or_environment(settings.tls_cert_file, "QUORATE_TLS_CERT_FILE"),
                                   or_environment(settings.tls_key_file, "QUORATE_TLS_KEY_FILE"), authority});
  return access;
}

}  // namespace quorate::client
