// How long a follower's disk has certainly failed to sync what the primary's has, whatever the primary's loop
// did meanwhile. An answer to a round shows the state of that disk at some time after the round was sealed.
#pragma once

#include <optional>

#include "base/time.h"
#include "replication/progress.h"

namespace quorate::replication {

class SyncWait {
 public:
  void sealed(const Barrier& barrier, Instant now) {
    if (!asked_) asked_ = {barrier, now};
  }

  void acknowledged(const Progress& progress, Offset own_synced, Instant now) {
    if (progress.durable > synced_) {
      *this = {};
      synced_ = progress.durable;
    }
    if (!asked_ || progress.confirmed < asked_->barrier.round) return;
    if (since_) length_ = std::max(length_, asked_->at - *since_);
    if (!since_ && synced_ < asked_->barrier.durable && asked_->barrier.durable <= own_synced) since_ = now;
    asked_.reset();
  }

  Duration length() const { return length_; }

 private:
  struct Question {
    Barrier barrier;
    Instant at;
  };

  Offset synced_;
  std::optional<Question> asked_;
  std::optional<Instant> since_;
  Duration length_{};
};

}  // namespace quorate::replication
