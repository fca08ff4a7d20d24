// A move's source may be unable to dial its target. So a target that gets no Offer dials the source instead.
#pragma once

#include <utility>

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class SourceDialler {
 public:
  explicit SourceDialler(Context& context) : context_(context) {}

  // `awaited`: the View has an incoming transfer, whose Offer has yet to be accepted.
  void turn(bool awaited, Instant now) {
    if (!awaited || !context_.view->incoming->peer) {
      dial_at_ = kNever;
      return close_link();
    }
    const Transfer& transfer = *context_.view->incoming;
    if (now >= dial_at_) {
      close_link();
      link_ = context_.host.connect(*transfer.peer);
      wire::send(context_.host, link_, wire::AskOffer{transfer.id});
    }
    if (now >= dial_at_ || dial_at_ == kNever) dial_at_ = now + context_.timing().link_patience / 3;
  }
  // The link has closed, or now carries the move.
  void let_go(LinkId link) {
    if (link == link_) link_ = {};
  }
  void close_link() {
    if (link_) context_.host.close(std::exchange(link_, {}));
  }

 private:
  Context& context_;
  LinkId link_;
  Instant dial_at_ = kNever;
};

}  // namespace quorate::replication
