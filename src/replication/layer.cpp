#include "replication/layer.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::replication {

bool Layer::receive(const wire::Frame& frame, Instant now) {
  heard_at_ = now;
  if (const auto* sealed = std::get_if<wire::Sealed>(&frame)) return !session_.sealed && begin(*sealed);
  const auto* batch = std::get_if<wire::Batch>(&frame);
  if (batch == nullptr || !session_.asked) return false;
  overlay_->take(batch->bytes, group_);
  session_.asked = !batch->sync;
  return true;
}

// After a broken link it goes on where it was.
bool Layer::begin(const wire::Sealed& sealed) {
  if (!sealed.images_from || sealed.start > *sealed.images_from) return false;
  const View& view = *context_.view;
  if (!overlay_)
    overlay_.emplace(*sealed.images_from, view.incoming ? view.slots | view.incoming->slots : view.slots);
  end_ = sealed.end;
  return session_.sealed = true;
}

void Layer::link_closed(Instant now) {
  session_ = {};
  retry_at_ = now + context_.timing().longest_redial;
}

void Layer::close_link(Instant now) {
  if (!link()) return;
  context_.host.close(link());
  link_closed(now);
}

// As one group, so that a restart never finds an effect without the image that goes with it.
void Layer::write() {
  QUORATE_PROBE("tail_laid");
  QUORATE_CHECK(rounds_.execute(std::exchange(group_, kGroupOpening).append(kGroupClosing)));
}

// A record that still names the tail may be a later one, which the voters brought back.
void Layer::report() {
  const Copy& copy = context_.copy;
  if (copy.stream().commit < copy.end() && !QUORATE_BROKEN("L9_synced")) return;
  if (std::exchange(reported_, context_.view->epoch) != context_.view->epoch)
    context_.host.report(Laid{context_.view->tenure});
}

Instant Layer::turn(bool may_write, Instant now) {
  if (group_ != kGroupOpening) {
    if (may_write) write();
    return may_write ? now : kNever;
  }
  const Duration patience = context_.timing().patience(session_.sealed);
  if (session_.sealed && !session_.asked && !fetched()) {
    session_.asked = true;
    heard_at_ = now;
    wire::send(context_.host, link(), wire::Ack{.end = overlay_->next()});
  }
  if (fetched() || now >= heard_at_ + patience) close_link(now);
  if (fetched()) return report(), kNever;
  if (link()) return heard_at_ + patience;
  if (now < retry_at_) return retry_at_;
  const TailSource& source = *context_.view->lay;
  session_.link = context_.host.connect(source.address);
  heard_at_ = now;
  wire::send(context_.host, link(), wire::Seal{source.logger, context_.users});
  return now + patience;
}

}  // namespace quorate::replication
