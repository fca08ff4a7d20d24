#include "cli/target.h"

#include <fmt/core.h>

#include <iostream>

namespace quorate::cli {

void declare_access(Arguments& arguments, client::AccessSettings& settings, const std::string& prefix) {
  arguments.optional(prefix + "user", settings.user, "The ACL user to log in as");
  arguments.optional(prefix + "password-file", settings.password_file,
                     "A file with the password; or set " + settings.variable_prefix + "PASSWORD");
  arguments.optional(prefix + "tls-ca-file", settings.tls_ca_file, "Use TLS, and trust this authority");
  arguments.optional(prefix + "tls-cert-file", settings.tls_cert_file,
                     "A client certificate, if the nodes ask for one");
  arguments.optional(prefix + "tls-key-file", settings.tls_key_file, "That certificate's key");
}

void Target::declare(Arguments& arguments) {
  arguments.required("address", address, "HOST:PORT of any node");
  declare_access(arguments, access);
  arguments.optional("--cluster-secret-file", access.cluster_secret_file,
                     "Needed only at a node that is cut off; or set QUORATE_CLUSTER_SECRET");
}

client::Access Target::load_access() const {
  return client::Access::load(access, client::parse_address(address));
}

client::Client Target::connect(Duration timeout) const {
  return {client::parse_address(address), load_access(), timeout};
}

tools::Session Target::open() const { return {client::parse_address(address), load_access()}; }

void confirm(const std::string& question, bool assumed) {
  if (assumed) return;
  fmt::print("{} Type yes to go ahead: ", question);
  std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  if (answer.ends_with('\r')) answer.pop_back();
  if (::strcasecmp(answer.c_str(), "yes") == 0) return;
  fmt::print("\n");
  throw std::runtime_error("nothing was changed. To go ahead without the question, add --yes");
}

}  // namespace quorate::cli
