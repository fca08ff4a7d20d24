#include "client/access.h"

#include "os/text_file.h"

namespace quorate::client {

Access Access::load(const AccessSettings& settings) {
  const auto or_environment = [&](const std::string& given, const char* name) -> std::string {
    const char* value = std::getenv((settings.variable_prefix + name).c_str());
    return given.empty() && value != nullptr ? value : given;
  };
  Access access{.variable_prefix = settings.variable_prefix};
  access.user = or_environment(settings.user, "USER");
  const std::string password_file = or_environment(settings.password_file, "PASSWORD_FILE");
  access.password =
      password_file.empty() ? or_environment("", "PASSWORD") : os::read_secret_file(password_file);

  const std::string authority = or_environment(settings.tls_ca_file, "TLS_CA_FILE");
  if (authority.empty()) return access;
  access.tls.emplace(net::TlsFiles{or_environment(settings.tls_cert_file, "TLS_CERT_FILE"),
                                   or_environment(settings.tls_key_file, "TLS_KEY_FILE"), authority});
  return access;
}

}  // namespace quorate::client
