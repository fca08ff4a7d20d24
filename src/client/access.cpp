#include "client/access.h"

#include <poll.h>

#include "os/socket.h"
#include "os/text_file.h"

namespace quorate::client {
namespace {

// A gateway gives its metrics to anyone, so this takes no password.
bool is_plain_gateway_here(const Address& address) try {
  constexpr Duration kPatience = 2s;
  constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\n\r\n";
  if (!os::Endpoint::resolve(address).loopback()) return false;
  const os::Fd socket = os::connect_tcp(address, kPatience);
  ::send(socket.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL);
  char answer[1024];
  const ssize_t size =
      os::wait_for(socket.get(), POLLIN, kPatience) ? ::recv(socket.get(), answer, sizeof answer, 0) : 0;
  return size > 0 && std::string_view(answer, size).find("quorate_gateway_") != std::string_view::npos;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

Access Access::load(const AccessSettings& settings, const Address& first) {
  Access access = load(settings);
  if (access.credentials.tls() && is_plain_gateway_here(first)) access.plain_gateway = first;
  return access;
}

Access Access::load(const AccessSettings& settings) {
  const auto or_environment = [&](const std::string& given, const char* name) -> std::string {
    const char* value = std::getenv((settings.variable_prefix + name).c_str());
    return given.empty() && value != nullptr ? value : given;
  };
  Access access{.variable_prefix = settings.variable_prefix};
  access.user = or_environment(settings.user, "USER");
  access.cluster_secret = {or_environment(settings.cluster_secret_file, "CLUSTER_SECRET_FILE"),
                           or_environment("", "CLUSTER_SECRET")};

  const std::string authority = or_environment(settings.tls_ca_file, "TLS_CA_FILE");
  std::optional<net::TlsContext> tls;
  if (!authority.empty()) {
    tls.emplace(net::TlsFiles{or_environment(settings.tls_cert_file, "TLS_CERT_FILE"),
                              or_environment(settings.tls_key_file, "TLS_KEY_FILE"), authority});
  }
  access.credentials = {or_environment(settings.password_file, "PASSWORD_FILE"),
                        or_environment("", "PASSWORD"), std::move(tls)};
  return access;
}

}  // namespace quorate::client
