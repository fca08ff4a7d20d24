// Decides whose connection gives way at maxclients, so that no user can shut out another.
//
// Each user who may run some command is sure of a sixteenth of the seats. One who has fewer takes a seat from
// a user who may run nothing, or else from the user who has the most, if that is over its own share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "node/clients/connection.h"

namespace quorate::node {

class SeatShares {
 public:
  using Connections = absl::flat_hash_map<std::uint64_t, std::unique_ptr<Connection>>;

  // The connection to close for `newcomer`, if any. The caller must then seat the newcomer.
  Connection* yield_to(Connection& newcomer, const Connections& open, std::size_t seats, Instant now);

 private:
  struct Holder {
    bool powerless = false;
    std::vector<std::uint64_t> seated;  // The one that has been idle longest is last.
  };

  void count(const Connections& open);

  absl::flat_hash_map<std::string, Holder> holders_;  // By user, as of the last count.
  Instant count_again_at_{};
};

}  // namespace quorate::node
