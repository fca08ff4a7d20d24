#include "cluster/detection/processor_share.h"

#include <algorithm>
#include <cstdint>

namespace quorate::cluster {
namespace {

constexpr Duration kPeriod = 500ms;  // At least. So one stall, however long, spoils only one.
constexpr Duration kStarvingWait = 20ms;
constexpr Duration kAmpleWait = 4ms;
// The parts of a period that late turns may take.
constexpr int kStarvingOneIn = 3;
constexpr int kAmpleOneIn = 15;

}  // namespace

void ProcessorShare::note_turn(Duration late) {
  if (late >= kStarvingWait) lost_ += late;
  if (timers_.reached(began_ + kPeriod)) end_period();
}

void ProcessorShare::end_period() {
  const Duration length = timers_.now() - began_;
  const auto count = static_cast<std::int64_t>(waits_.count - waits_before_.count);
  const Duration wait = (waits_.total - waits_before_.total) / std::max<std::int64_t>(count, 1);
  if (wait >= kStarvingWait || kStarvingOneIn * lost_ >= length) {
    score_ = std::min(score_ + 1, 2 * kPeriods);
  } else if (score_ > 0 && wait < kStarvingWait / 2 && kAmpleOneIn * lost_ < length) {
    --score_;
  }
  starved_ = score_ >= kPeriods || (starved_ && score_ > 0);
  const bool ample = wait < kAmpleWait && kAmpleOneIn * lost_ < length && score_ == 0;
  ample_periods_ = ample ? std::min(ample_periods_ + 1, kPeriods) : 0;
  began_ = timers_.now();
  lost_ = {};
  waits_before_ = waits_;
}

}  // namespace quorate::cluster
