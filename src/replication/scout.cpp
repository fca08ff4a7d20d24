#include "replication/scout.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {

// A shard with one copy may yet need an old one, however old.
wire::Reach Scout::answer(const Context& context, bool counts_on_the_asker) {
  const View& view = *context.view;
  const Copy& copy = context.copy;
  if (counts_on_the_asker || view.in_sync.size() < 2) return {};
  return {copy.stream().history, copy.end(), view.wants_no_copy ? copy.end() : copy.reach()};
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
    answered_ = false;
  }
  if (link_ || answered_ || now < retry_at_ || !may_ask()) return;
  asked_in_ = context_.view->epoch;
  link_ = context_.host.connect(context_.view->primary_address);
  wire::send(context_.host, link_, wire::AskReach{asked_in_, context_.node});
}

void Scout::receive(const wire::Frame& frame) {
  const auto* reach = std::get_if<wire::Reach>(&frame);
  answered_ = reach != nullptr;
  if (answered_) context_.copy.set_reach(*reach);
}

void Scout::link_closed(Instant now) {
  link_ = {};
  retry_at_ = now + context_.timing().longest_redial / 4;
}

}  // namespace quorate::replication
