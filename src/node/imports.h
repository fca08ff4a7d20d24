// Counts the connections that are importing entries. A later entry of theirs may lift a key's deadline, so
// meanwhile no key expires in the background or is evicted.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/ids.h"
#include "node/claims.h"

namespace quorate::node {

class Imports {
 public:
  // One import, for as long as it lives.
  class Guard {
   public:
    Guard(Imports& imports, Tenure began_in) : tenure(began_in), imports_(imports) { ++imports_.count_; }
    Guard(const Guard&) = delete;
    ~Guard() { --imports_.count_; }

    const Tenure tenure;

   private:
    Imports& imports_;
  };

  // What one connection has asked for so far.
  struct OfConnection {
    std::optional<Guard> guard;
    std::optional<SlotClaim> claim;      // Its requests are those of this run.
    std::optional<std::string> pattern;  // That run replaces the keys that match.
    std::string begun;                   // The start of entries that take more than one request.
    bool recorded = false;               // The history says that it restores some keys.
  };

  bool under_way() const { return count_ > 0; }

  // A restore's BEGIN may linger in the network until a later one has ended. So each takes a ticket first,
  // and one is good only once, and only until a later one has been used.
  std::uint64_t issue_ticket() { return ++issued_; }
  std::uint64_t last_ticket() const { return issued_; }
  bool use_ticket(std::uint64_t ticket) {
    if (ticket <= used_ || ticket > issued_) return false;
    used_ = ticket;
    return true;
  }

 private:
  std::uint64_t issued_ = 0;
  std::uint64_t used_ = 0;
  std::size_t count_ = 0;
};

}  // namespace quorate::node
