// While a large copy reads its disk, asks the primary whether that data will be of any use. If it will not,
// the copy reads only its log, and shelves its files as it would for a full copy. A copy that has run out of
// memory keeps asking, since the shard's data may shrink.
#pragma once

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class Scout {
 public:
  explicit Scout(Context& context) : context_(context) {}

  // The primary's side.
  static wire::Reach answer(const Context& context, bool counts_on_the_asker);

  LinkId link() const { return link_; }
  // Call it before the copy's turn, so that a load never ends on an answer that the View has outdated.
  void turn(Instant now);
  // The link is to be closed afterwards.
  void receive(const wire::Frame& frame);
  void link_closed(Instant now);

 private:
  bool may_ask() const;

  Context& context_;
  LinkId link_;
  Epoch asked_in_;
  bool answered_ = false;
  bool starts_over_ = false;  // For lack of memory.
  Instant retry_at_{};
};

}  // namespace quorate::replication
