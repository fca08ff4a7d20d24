// The latest refused logins and requests, for ACL LOG.
#pragma once

#include <deque>
#include <string>

#include "commands/access/users.h"

namespace quorate::commands {

class DenialLog {
 public:
  // Repeats within a minute share an entry.
  struct Entry {
    std::uint64_t id;
    std::string_view reason;
    std::string_view context;  // "toplevel", "multi" or "lua".
    std::string object;        // Cut short if it is long.
    std::string user;
    std::int64_t created_ms;
    std::int64_t updated_ms = 0;
    std::uint64_t count = 0;
    std::string client;
  };

  void add(const Denial& denial, std::string_view context, std::string_view user, std::string client,
           std::int64_t now_ms);

  std::deque<Entry> entries;  // The latest first.

 private:
  std::uint64_t next_id_ = 0;
};

}  // namespace quorate::commands
