#include "sim/thread.h"

namespace quorate::sim {
namespace {

// Far more than any workload here needs in two seconds.
constexpr unsigned kSpinningTurns = 30000;
constexpr Duration kLongestHandOver = 100us;

}  // namespace

Clock::Clock(Stage& stage)
    : stage_(stage), set_at_(stage.now()), shown_(stage.any_scale(1s, std::chrono::hours(1000))) {}

void Clock::set_rate(int percent) {
  shown_ = now();
  set_at_ = stage_.now();
  percent_ = percent;
}

Thread::Thread(Stage& stage, const Clock& clock, std::string name, std::function<Instant()> turn)
    : stage_(stage), clock_(clock), name_(std::move(name)), turn_(std::move(turn)) {}

void Thread::post(Task task) {
  if (stopped_) return;
  inbox_.push_back(std::move(task));
  wake();
}

void Thread::wake() {
  if (waking_ || stopped_ || pauses_ > 0) return;
  waking_ = true;
  stage_.after(stage_.random.between(lag_ / 2, lag_), [this] { cores_ ? queue_for_a_core() : run(); });
}

void Thread::run_on(Cores& cores, bool favoured) {
  cores_ = &cores;
  favoured_ = favoured;
}

void Thread::queue_for_a_core() {
  if (stage_.now() < busy_until_)
    return stage_.after(busy_until_ - stage_.now(), [this] { queue_for_a_core(); });
  const auto work = [this, since = stage_.now()] {
    waits_ = {waits_.total + (stage_.now() - since), waits_.count + 1};
    messages_ = pauses_ > 0 ? 0 : inbox_.size();
    run();
    busy_until_ = stage_.now() + kCostOfWaking + kCostOfMessage * static_cast<std::int64_t>(messages_);
    return busy_until_ - stage_.now();
  };
  cores_->ask(work, favoured_);
}

void Thread::resume() {
  if (pauses_ > 0) --pauses_;
  wake();
}

void Thread::stop() {
  stopped_ = true;
  inbox_.clear();
}

void Thread::run() {
  waking_ = false;
  if (stopped_ || pauses_ > 0) return;
  running_.swap(inbox_);
  for (const Task& task : running_) {
    if (!stopped_) task();
  }
  running_.clear();
  if (stopped_) return;
  wanted_ = turn_();
  check_for_spinning();
  arm();
}

void Thread::arm() {
  if (wanted_ == kNever || stopped_) return;
  if (wanted_ <= clock_.now()) return wake();
  const Duration delay = clock_.until(wanted_);
  if (stage_.now() + delay >= armed_) return;
  armed_ = stage_.now() + delay;
  stage_.after(delay, [this] {
    if (stage_.now() != armed_) return;
    armed_ = kNever;
    arm();
  });
}

void Thread::check_for_spinning() {
  if (++turns_ < kSpinningTurns) return;
  if (stage_.now() - counting_since_ < 2s) throw Violation{"a thread spins", name_};
  turns_ = 0;
  counting_since_ = stage_.now();
}

void Channel::post(Task task) {
  Random& random = stage_.random;
  const Instant sent = stage_.now() + (random.chance(0.3) ? random.between(0us, stall_) : 0us);
  last_arrival_ = std::max(last_arrival_, sent) + random.between(0us, kLongestHandOver);
  stage_.after(last_arrival_ - stage_.now(), [this, task = std::move(task)] { receiver_.post(task); });
}

}  // namespace quorate::sim
