// Decides whose connection gives way at a node's or a gateway's maxclients, so that no user can shut out
// another.
//
// Each user who may run some command is sure of a sixteenth of the limit. One who has less takes a
// connection's place from a user who may run nothing, or else from the user who has the most, if that is over
// its own share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace quorate {

class ConnectionQuota {
 public:
  struct Use {
    // One that was taken from another user counts for its taker, whoever the connection has become since.
    std::string_view holder;
    bool powerless = false;
    bool in_use = false;  // It waits for a reply or subscribes, so closing it does more harm.
    Instant active_at;
  };
  // Gives nothing for a connection that has gone, or that counts for no one.
  using UseOf = std::function<std::optional<Use>(std::uint64_t id)>;

  // The connection to close for `newcomer`, if any. The caller must then admit the newcomer. `open` maps ids
  // to connections.
  template <typename Connections>
  std::optional<std::uint64_t> yield_to(std::uint64_t newcomer, std::string_view user,
                                        const Connections& open, const UseOf& use_of, std::size_t limit,
                                        Instant now) {
    if (now >= count_again_at_) {
      const auto ids = std::views::keys(open);
      count({ids.begin(), ids.end()}, use_of, now);
    }
    return take(newcomer, user, use_of, limit);
  }

 private:
  struct Holder {
    bool powerless = false;
    std::vector<std::uint64_t> connections;  // The one that has been idle longest is last.
  };

  void count(const std::vector<std::uint64_t>& ids, const UseOf& use_of, Instant now);
  std::optional<std::uint64_t> take(std::uint64_t newcomer, std::string_view user, const UseOf& use_of,
                                    std::size_t limit);

  absl::flat_hash_map<std::string, Holder> holders_;  // By user, as of the last count.
  Instant count_again_at_ = Instant::min();
};

}  // namespace quorate
