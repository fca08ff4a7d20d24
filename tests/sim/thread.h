// A simulated thread, and the clock that the threads of one process read.
#pragma once

#include <vector>

#include "base/processor_waits.h"
#include "sim/cores.h"
#include "sim/stage.h"

namespace quorate::sim {

// Monotonic, but with an origin and a rate of its own.
class Clock {
 public:
  explicit Clock(Stage& stage);

  Instant now() const { return shown_ + (stage_.now() - set_at_) * percent_ / 100; }
  // How much true time passes until it shows `when`.
  Duration until(Instant when) const { return ((when - now()) * 100 + Duration(percent_ - 1)) / percent_; }
  void set_rate(int percent);
  void jump(Duration ahead) { shown_ += ahead; }

 private:
  Stage& stage_;
  Instant set_at_;
  Instant shown_;
  int percent_ = 100;
};

// Each time it wakes it runs its queued tasks in order, and then one turn. It must outlive the simulation.
class Thread {
 public:
  // `turn` returns when it next wants to run, by `clock`.
  Thread(Stage& stage, const Clock& clock, std::string name, std::function<Instant()> turn);

  void post(Task task);
  void wake();
  std::size_t backlog() const { return inbox_.size(); }

  // Waking takes between half of this and all of it.
  void set_lag(Duration lag) { lag_ = lag; }
  // From now on each wake-up waits for one of these, and costs time there.
  void run_on(Cores& cores, bool favoured);
  void charge(std::size_t messages) { messages_ += messages; }  // For those that the present turn sends.
  ProcessorWaits waits() const { return waits_; }
  // Pauses nest.
  void pause() { ++pauses_; }
  void resume();
  void stop();

 private:
  void queue_for_a_core();
  void run();
  void arm();
  void check_for_spinning();

  Stage& stage_;
  const Clock& clock_;
  std::string name_;
  std::function<Instant()> turn_;
  std::vector<Task> inbox_;
  std::vector<Task> running_;
  Duration lag_{};
  Cores* cores_ = nullptr;
  bool favoured_ = false;
  std::size_t messages_ = 0;
  Instant busy_until_{};
  ProcessorWaits waits_;
  Instant wanted_ = kNever;  // By `clock_`.
  Instant armed_ = kNever;   // By the stage's time.
  Instant counting_since_;
  unsigned turns_ = 0;
  unsigned pauses_ = 0;
  bool waking_ = false;
  bool stopped_ = false;
};

// Carries tasks from one thread to another, in order. Each has a delay of its own, so the receiver may take a
// turn between two that were sent together.
class Channel {
 public:
  // Three tasks in ten are delayed by up to `stall`, and the others hardly at all.
  Channel(Stage& stage, Thread& receiver, Duration stall)
      : stage_(stage), receiver_(receiver), stall_(stall) {}

  void post(Task task);

 private:
  Stage& stage_;
  Thread& receiver_;
  const Duration stall_;
  Instant last_arrival_{};
};

}  // namespace quorate::sim
