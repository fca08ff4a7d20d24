// The walk of a value that can be scanned while it changes.
#pragma once

#include <memory>
#include <utility>

#include "keyspace/object.h"

namespace quorate::keyspace {

// step(cursor, out) records a few elements and returns the next cursor, as HashTable::scan does.
template <typename Step>
std::unique_ptr<Walk> scan_walk(Step step) {
  class ScanWalk final : public Walk {
   public:
    explicit ScanWalk(Step step) : step_(std::move(step)) {}

    bool next(Recorder out, std::size_t budget) override {
      const std::size_t start = out.written();
      do {
        cursor_ = step_(cursor_, out);
      } while (cursor_ != 0 && out.written() - start < budget);
      return cursor_ == 0;
    }

   private:
    Step step_;
    std::uint64_t cursor_ = 0;
  };
  return std::make_unique<ScanWalk>(std::move(step));
}

}  // namespace quorate::keyspace
