// What a tool needs to be let in by a cluster's nodes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "client/credentials.h"

namespace quorate::client {

// Each empty field is taken from the environment: QUORATE_USER, QUORATE_PASSWORD_FILE (else the password
// itself from QUORATE_PASSWORD), QUORATE_CLUSTER_SECRET_FILE (else QUORATE_CLUSTER_SECRET),
// QUORATE_TLS_CA_FILE, QUORATE_TLS_CERT_FILE and QUORATE_TLS_KEY_FILE.
struct AccessSettings {
  std::string user;
  std::string password_file;
  std::string tls_ca_file;  // Turns TLS on.
  std::string tls_cert_file;
  std::string tls_key_file;
  std::string variable_prefix = "QUORATE_";
  std::string cluster_secret_file;
};

// Only a node that is cut off asks for it. So its file is read only then, and need not be readable otherwise.
struct ClusterSecret {
  std::string file;
  std::string text;  // If there is no file.
};

class Client;

// Cheap to copy, and safe to share between threads.
struct Access {
  // Throws std::runtime_error if a file cannot be used.
  static Access load(const AccessSettings& settings = {});

  // The same for a tool that is given `first` to find the cluster by.
  static Access load(const AccessSettings& settings, const Address& first);

  // A session for a new connection, whose certificate must name the node's host. Null without TLS.
  std::unique_ptr<net::TlsSession> secure(const Address& node) const {
    const std::optional<net::TlsContext> tls = credentials.tls();
    return tls && node != plain_gateway ? tls->connect(node.host) : nullptr;
  }

  std::string user;
  Credentials credentials;
  // One on this machine that speaks TLS only to the nodes. What is sent to it does not leave the machine.
  std::optional<Address> plain_gateway;
  std::string variable_prefix = "QUORATE_";  // For hints.
  std::vector<std::string> greeting;         // A command that each Client sends after its login, if any.
  ClusterSecret cluster_secret;
  std::function<void(Client&)> vet;  // If set, it sees each new Client, and throws to refuse that node.
};

}  // namespace quorate::client
