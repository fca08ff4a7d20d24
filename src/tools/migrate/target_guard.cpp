#include "tools/migrate/target_guard.h"

#include <fmt/format.h>

#include "client/fan_out.h"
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

// Each primary's count of writes must grow by exactly as many as the migration has made there.
class RedisGuard final : public TargetGuard {
 public:
  explicit RedisGuard(Job& job) : job_(job), counts_(count()) {}

  Obstacles inspect() override {
    const std::vector<Count> earlier = std::exchange(counts_, count());
    Obstacles found;
    for (const Count& now : counts_) {
      const auto before = std::ranges::find_if(earlier, [&](const Count& each) {
        return each.shard == now.shard && each.history == now.history && each.own.breaks == now.own.breaks;
      });
      if (before != earlier.end() && now.unexplained() == before->unexplained()) continue;
      if (before != earlier.end() && now.unexplained() > before->unexplained())
        strays_.try_emplace(now.shard.primary, describe_strays(*before, now));
      // The counts start afresh from here, and a comparison that begins later sees what they have missed.
      job_.comparisons.request(now.shard.slots);
      found.push_back(fmt::format("slots {:.80} of the target are compared again", now.shard.slots.text()));
    }
    for (const auto& [primary, text] : strays_) found.push_back(text);
    return found;
  }
  void release() override {}

 private:
  struct Count {
    std::int64_t unexplained() const { return static_cast<std::int64_t>(total(writes) - own.writes); }

    Shard shard;
    std::string history;  // It changes if the server restarts, or is a replica for a while.
    WriteCounts writes;
    OwnWrites::Count own;
  };

  std::vector<Count> count() const {
    const std::vector<Shard> shards = job_.to.shards();
    std::vector<Count> counts(shards.size());
    std::vector<std::optional<client::Client>> primaries(shards.size());
    client::fan_out(shards.size(), [&](std::size_t index) {
      primaries[index].emplace(shards[index].primary, job_.to.access(), kInspectionTimeout);
    });
    job_.own_writes.with_none_in_flight([&] {
      client::fan_out(shards.size(), [&](std::size_t index) {
        const Shard& shard = shards[index];
        WriteCounts writes = writes_run(*primaries[index]);
        // A replica counts the writes of its primary too.
        auto replication = info(*primaries[index], "replication");
        if (replication["role"] != "master")
          throw client::RefusedError(shard.primary.text() + " is no longer a primary");
        counts[index] = {shard, info(*primaries[index], "server")["run_id"] + replication["master_replid"],
                         std::move(writes), job_.own_writes.count(shard.slots)};
      });
    });
    return counts;
  }

  static std::string describe_strays(const Count& before, const Count& now) {
    std::vector<std::string> names;
    for (const auto& [name, calls] : now.writes) {
      const auto earlier = before.writes.find(name);
      if (calls != (earlier != before.writes.end() ? earlier->second : 0)) names.push_back(name);
    }
    return fmt::format(
        "another client has written to slots {:.80} of the target, at {}, with {:.200}. Stop it, empty the "
        "target, and run the migration again",
        now.shard.slots.text(), now.shard.primary.text(), fmt::to_string(fmt::join(names, " or ")));
  }

  Job& job_;
  std::vector<Count> counts_;
  std::map<Address, std::string> strays_;  // They stand for good, since that client was told that it wrote.
};

}  // namespace

std::unique_ptr<TargetGuard> TargetGuard::take(Job& job) {
  if (job.to.is_quorate()) return std::make_unique<QuorateGuard>(job);
  return std::make_unique<RedisGuard>(job);
}

}  // namespace quorate::migrate
