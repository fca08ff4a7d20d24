#include "sim/stage.h"

#include <algorithm>
#include <bit>

namespace quorate::sim {

void Stage::after(Duration delay, Task task) {
  if (free_tasks_.empty()) {
    free_tasks_.push_back(static_cast<std::uint32_t>(tasks_.size()));
    tasks_.emplace_back();
  }
  const std::uint32_t place = free_tasks_.back();
  free_tasks_.pop_back();
  tasks_[place] = std::move(task);
  heap_.push_back({now_ + delay, ++scheduled_, place});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void Stage::run_to(Instant limit) {
  while (!violation_ && !heap_.empty() && heap_.front().at <= limit) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
    const Entry next = heap_.back();
    heap_.pop_back();
    const Task task = std::move(tasks_[next.task]);
    free_tasks_.push_back(next.task);
    now_ = next.at;
    fingerprint_ = fingerprint_ * 0x100000001b3 + now_.time_since_epoch().count() + next.order;
    task();
  }
  if (violation_) throw Violation(*violation_);
  now_ = limit;
}

void Stage::violate(std::string kind, std::string detail) {
  if (!awaited.empty() && !awaited.contains(kind)) return;
  if (!violation_ && !overlooks_) violation_ = Violation{std::move(kind), std::move(detail), true};
}

// In integers, because libm's results differ between machines and a seed must not.
Duration Stage::any_scale(Random& random, Duration low, Duration high) {
  const auto doublings = std::bit_width(static_cast<std::uint64_t>((high - 1us) / low));
  const Duration from = low * (1LL << random.below(doublings));
  return random.between(from, std::min(high, from * 2));
}

void Stage::print(NodeNumber node, const std::string& text) const {
  const std::string who = node == kNobody ? "" : fmt::format("n{}", node);
  fmt::print("{:10.6f} {:5} {}\n", seconds(now_.time_since_epoch()), who, text);
}

}  // namespace quorate::sim
