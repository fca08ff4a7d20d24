#include "client/access.h"

#include <openssl/ssl.h>

#include <stdexcept>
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
  access.tls.reset(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX* context = access.tls.get();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1) {
    throw std::runtime_error("cannot read a certificate from " + authority);
  }

  const std::string certificate = or_environment(settings.tls_cert_file, "QUORATE_TLS_CERT_FILE");
  const std::string key = or_environment(settings.tls_key_file, "QUORATE_TLS_KEY_FILE");
  if (!certificate.empty() && (SSL_CTX_use_certificate_chain_file(context, certificate.c_str()) != 1 ||
                               SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM) != 1 ||
                               SSL_CTX_check_private_key(context) != 1)) {
    throw std::runtime_error("cannot use the certificate " + certificate + " with the key " + key);
  }
  return access;
}

}  // namespace quorate::client
