#include "sim/cores.h"

namespace quorate::sim {
namespace {

constexpr Duration kTimeSlice = 3ms;
constexpr std::ptrdiff_t kFavour = 9;

}  // namespace

void Cores::ask(Work work, bool favoured) {
  const auto place = static_cast<std::ptrdiff_t>(stage_.random.below(2 * queue_.size() + 1));
  const std::ptrdiff_t ahead =
      std::min(favoured ? (place + kFavour - 1) / kFavour : place, std::ssize(queue_));
  queue_.insert(queue_.begin() + ahead, std::move(work));
  hand_out();
}

Task Cores::add_busy_loops(unsigned count) {
  const auto ended = std::make_shared<bool>();
  for (unsigned i = 0; i < count; ++i) loop(ended);
  return [ended] { *ended = true; };
}

void Cores::loop(const std::shared_ptr<bool>& ended) {
  if (*ended) return;
  const auto spin = [this, ended] {
    const Duration slice = stage_.random.between(kTimeSlice / 2, kTimeSlice * 3 / 2);
    stage_.after(slice, [this, ended] { loop(ended); });
    return slice;
  };
  ask(spin, false);
}

void Cores::withhold(Duration length) {
  withheld_until_ = stage_.now() + length;
  stage_.after(length, [this] { hand_out(); });
}

void Cores::hand_out() {
  while (idle_ > 0 && !queue_.empty() && stage_.now() >= withheld_until_) {
    --idle_;
    const Work work = std::move(queue_.front());
    queue_.pop_front();
    const Duration cost = work();
    ++totals_.wake_ups;
    totals_.used += cost;
    stage_.after(cost, [this] {
      ++idle_;
      hand_out();
    });
  }
}

}  // namespace quorate::sim
