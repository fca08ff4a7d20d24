// Who sent a command, for the history and the slow log.
#pragma once

#include <string>

#include "node/clients/connection.h"

namespace quorate::node {

struct Sender {
  static Sender of(const Connection& client, const commands::Prepared& request);

  std::string text() const;

  std::string user;
  std::string name;
  std::string address;
  std::string gateway;  // The address of the link, if the name and address are a gateway's word.
};

}  // namespace quorate::node
