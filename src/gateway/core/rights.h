// The commands that a login's user is denied, as a node has last listed them.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "commands/table.h"
#include "resp/reply.h"

namespace quorate::gateway {

class Rights {
 public:
  // Takes a reply to GATEWAY DENIED, which was sent in that edition of the users. False if it is an error.
  bool learn(const commands::Table& table, std::string_view reply, std::uint64_t edition) {
    if (!reply.starts_with('*')) return false;
    if (edition < edition_) return true;
    edition_ = edition;
    denied_.assign(table.all().size(), false);
    resp::Token name;
    resp::read_token(reply, name);
    while (resp::read_token(reply, name) == resp::ReadStatus::kComplete) {
      if (const commands::Command* const command = table.find_full_name(name.text))
        denied_[command->id] = true;
    }
    return true;
  }

  bool deny(const commands::Command& command) const { return !denied_.empty() && denied_[command.id]; }
  std::uint64_t edition() const { return edition_; }

 private:
  std::vector<bool> denied_;  // By command id.
  std::uint64_t edition_ = 0;
};

}  // namespace quorate::gateway
