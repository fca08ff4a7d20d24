// The latest commands that ran for long, for SLOWLOG and LATENCY.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "commands/table.h"
#include "node/clients/connection.h"
#include "node/clients/sender.h"
#include "node/settings/settings.h"

namespace quorate::node {

class SlowLog {
 public:
  struct Entry {
    std::uint64_t id;
    std::int64_t unix_seconds;
    Duration took;
    std::vector<std::string> arguments;  // Shortened, and with no secrets.
    Sender sender;
    const commands::Command* command;
  };

  explicit SlowLog(const Settings& settings) : settings_(settings) {}

  void add(const commands::Table& table, const Connection& client, const commands::Prepared& request,
           Duration took);

  std::deque<Entry> entries;                // The newest first.
  std::map<std::int64_t, Duration> spikes;  // The longest time in each recent Unix second that had an entry.

 private:
  const Settings& settings_;
  std::uint64_t next_id_ = 0;
};

}  // namespace quorate::node
