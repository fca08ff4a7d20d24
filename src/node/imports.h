// Counts the connections that are restoring a backup. A later entry of theirs may lift a key's deadline, so
// meanwhile no key expires in the background or is evicted.
#pragma once

#include <cstddef>

#include "base/ids.h"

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

  bool under_way() const { return count_ > 0; }

 private:
  std::size_t count_ = 0;
};

}  // namespace quorate::node
