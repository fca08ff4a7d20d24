#include "cluster/admin/founding.h"

namespace quorate::cluster {
namespace {

// Each pulls the whole map from this node. The rest of a larger cluster has it from them.
constexpr std::size_t kMaxAwaited = 24;

}  // namespace

void Founding::begin() {
  const auto others = map_.nodes() | std::views::drop(1);
  const std::size_t count = std::min(others.size(), kMaxAwaited);
  for (std::size_t i = 0; i < count; ++i) awaited_.push_back(others[i * others.size() / count].id);
  until_ = timers_.now() + timing_.create_limit;
  timer_.start(timers_.now(), timing_.repeat_first, timing_.repeat_longest);
}

void Founding::on(const Sender& from, const MapSaved& saved) {
  if (saved.answer) {
    std::erase(awaited_, from.node);
  } else if (store_.knows_cluster()) {
    outbox_.reply(from, MapSaved{true});
  }
}

bool Founding::turn() {
  if (awaited_.empty() || timers_.reached_or_wake(until_)) return true;
  if (timer_.fire(timers_)) outbox_.send(awaited_, MapSaved{});
  return false;
}

}  // namespace quorate::cluster
