// A recovered primary's first task, if its record names a tail that its data does not reach (L9). It fetches
// that tail and runs its Overlay as writes of the new tenure, so later copies get those like any others.
#pragma once

#include "replication/frames.h"
#include "replication/overlay.h"
#include "replication/rounds.h"

namespace quorate::replication {

class Layer {
 public:
  Layer(Context& context, Rounds& rounds) : context_(context), rounds_(rounds) {}

  LinkId link() const { return session_.link; }
  // For a frame on its link. False if that must be closed.
  bool receive(const wire::Frame& frame, Instant now);
  void link_closed(Instant now);
  void close_link(Instant now);
  // While the View names the tail. Returns when to call again.
  Instant turn(bool may_write, Instant now);

 private:
  bool fetched() const { return overlay_ && overlay_->next() >= end_; }
  bool begin(const wire::Sealed& sealed);
  void write();
  void report();

  Context& context_;
  Rounds& rounds_;
  std::optional<Overlay> overlay_;
  Offset end_;
  std::string group_{kGroupOpening};  // Fetched, and not yet run.
  Epoch reported_;
  Instant retry_at_{};
  Instant heard_at_{};

  struct Session {
    LinkId link;
    bool sealed = false;
    bool asked = false;  // For the next part, which has not come whole.
  } session_;
};

}  // namespace quorate::replication
