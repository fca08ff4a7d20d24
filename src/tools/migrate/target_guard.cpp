#include "tools/migrate/target_guard.h"

#include <fmt/format.h>

#include "tools/migrate/holds.h"
#include "tools/migrate/survey.h"

namespace quorate::migrate {
namespace {

class QuorateGuard final : public TargetGuard {
 public:
  explicit QuorateGuard(const Job& job) : job_(job) { take_hold(job.to, job.replaces, job.patience); }

  Obstacles inspect() override {
    const SlotSet lost = SlotSet::all() - list_holds(job_.to, kInspectionTimeout)[job_.to.token()];
    if (lost.empty()) return {};
    return {
        fmt::format("slots {:.80} of the target no longer belong to this migration, as after quorate accept, "
                    "a restore or "
                    "another migration. Run it again",
                    lost.text())};
  }
  void release() override { release_hold(job_.to, job_.to.token(), job_.patience); }

 private:
  const Job& job_;
};

class RedisGuard final : public TargetGuard {
 public:
  explicit RedisGuard(Job& job) : job_(job) {}
  // Redis cannot say that its data is unfinished, so a failed migration leaves it as open as it was.
  ~RedisGuard() override {
    try {
      job_.audit.end();
    } catch (const std::runtime_error& error) {
      fmt::print("The target may still refuse writes: {}. To end that, run: quorate accept {}\n",
                 error.what(), job_.to.seed().text());
    }
  }

  void begin() {
    job_.audit.begin();
    // The counts say nothing of the time since the target was found empty.
    if (Survey(job_.to, job_.to.shards(), kRequestTimeout).keys != 0)
      throw std::runtime_error("another client has written to the target");
  }

  Obstacles inspect() override {
    auto [found, unexplained] = job_.audit.inspect();
    for (std::string& stray : found) stray += ". Stop it, empty the target, and run the migration again";
    if (unexplained.empty()) return found;
    // A comparison that begins later sees what the counts have missed.
    job_.comparisons.request(unexplained);
    found.push_back(fmt::format("slots {:.80} of the target are compared again", unexplained.text()));
    return found;
  }
  void release() override { job_.audit.end(); }

 private:
  Job& job_;
};

}  // namespace

std::unique_ptr<TargetGuard> TargetGuard::take(Job& job) {
  if (job.to.is_quorate()) return std::make_unique<QuorateGuard>(job);
  auto guard = std::make_unique<RedisGuard>(job);
  guard->begin();
  return guard;
}

}  // namespace quorate::migrate
