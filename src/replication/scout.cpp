#include "replication/scout.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {

// A shard with one copy may yet need an old one, however old.
wire::Reach Scout::answer(const Context& context, bool counts_on_the_asker) {
  const View& view = *context.view;
  const Copy& copy = context.copy;
  if (counts_on_the_asker) return {};
  const Offset from = view.in_sync.size() < 2 ? Offset() : view.wants_no_copy ? copy.end() : copy.reach();
  return {copy.stream().history, copy.end(), from, copy.stream().dataset.snapshot_bytes()};
}

bool Scout::may_ask() const {
  const std::optional<View>& view = context_.view;
  return context_.copy.loads_much() && view && view->shard == context_.copy.stream().shard &&
         std::ranges::count(view->in_sync, context_.node, &Member::node) == 0;
}

void Scout::turn(Instant now) {
  if (asked_in_ && (!may_ask() || context_.view->epoch != asked_in_)) {
    if (link_) context_.host.close(std::exchange(link_, {}));
    context_.copy.set_reach({});
    asked_in_ = {};
    answered_ = starts_over_ = false;
  }
  const bool settled = answered_ && (starts_over_ || !context_.copy.outgrown());
  if (link_ || settled || now < retry_at_ || !may_ask()) return;
  asked_in_ = context_.view->epoch;
  link_ = context_.host.connect(context_.view->primary_address);
  wire::send(context_.host, link_, wire::AskReach{asked_in_, context_.node});
}

void Scout::receive(const wire::Frame& frame) {
  const auto* reach = std::get_if<wire::Reach>(&frame);
  answered_ = reach != nullptr;
  if (!answered_) return;
  Copy& copy = context_.copy;
  // Files that do not fit in memory are of no use, however recent, once a full copy would fit.
  starts_over_ =
      copy.outgrown() && reach->snapshot_bytes.value_or(UINT64_MAX) < copy.stream().dataset.snapshot_bytes();
  copy.set_reach({reach->history, reach->end, starts_over_ ? Offset(UINT64_MAX) : reach->from});
}

void Scout::link_closed(Instant now) {
  link_ = {};
  retry_at_ = now + context_.timing().longest_redial / (context_.copy.outgrown() ? 1 : 4);
}

}  // namespace quorate::replication
