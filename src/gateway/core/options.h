// What a gateway is told at its start, with its limits and timers. No promise depends on a timer.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace quorate::gateway {

struct Options {
  std::vector<Address> seeds;
  // Its own login, with which it reads the map and names its clients. Without one it borrows a client's for
  // the map.
  std::string user;
  std::string password;
  std::uint64_t seed = 1;         // Of its id, so it must differ in each run.
  std::uint64_t unix_millis = 0;  // When the core is made.
  std::string version;

  // How long a request that cannot have run waits for its shard, and how long if the shard is known to be
  // down.
  Duration hold_time = 10s;
  Duration down_time = 2s;
  // How long a write that may have run is sent again before its client gets INDOUBT.
  Duration doubt_time = 30s;
  // A blocking command waits at a node for this long at most, and is then sent anew.
  Duration longest_block = 20s;
  Duration slow_time = 100ms;  // A request that takes this long goes into the slow log, unless it blocks.

  std::size_t max_clients = 65000;
  std::size_t max_on_trial = 32;              // Further ones, which may yet claim a share.
  std::size_t memory = std::size_t{1} << 30;  // For all clients' requests and replies.
  std::size_t max_request_bytes = 512 << 20;
  std::size_t max_private_links = 8192;
  std::size_t max_subscriber_links = 8192;
  std::size_t requests_per_client = 512;      // In flight.
  std::size_t session_window = 32768;         // A session with this many unsettled numbers takes no more.
  std::size_t release_after_bytes = 8 << 10;  // Of an idle session's replies at one shard.
  std::size_t large_reply = 128 << 10;        // A larger one is fetched once its client has room for it.
  std::size_t subscriber_backlog = 32 << 20;
};

}  // namespace quorate::gateway
