#include "replication/primary_watch.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {

PrimaryWatch::PrimaryWatch(Context& context) : context_(context), gaps_(context.timing().gap_half_life) {
  for (const Member& member : context.view->in_sync) {
    if (member.copy == context.view->primary) primary_ = member.node;
  }
}

void PrimaryWatch::heard(Instant now) {
  const Timing& timing = context_.timing();
  if (std::exchange(quiet_, false)) context_.host.report(Heard{primary_});
  const Duration least = timing.silence_limit / 2;
  gaps_.add(heard_at_ == kNever ? least : std::min(now, report_at_) - heard_at_, now);
  heard_at_ = now;
  report_at_ = now + std::clamp(4 * gaps_.value(now), least, timing.keep_alive + least);
}

Instant PrimaryWatch::turn(Instant now) {
  if (now < report_at_) return report_at_;
  quiet_ = true;
  context_.host.report(Quiet{primary_, now - heard_at_});
  return report_at_ = now + std::max(context_.timing().silence_limit, (now - heard_at_) / 4);
}

}  // namespace quorate::replication
