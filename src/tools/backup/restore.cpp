#include "tools/backup/restore.h"

#include <fmt/core.h>

#include <deque>
#include <functional>

#include "base/protocol.h"
#include "client/fan_out.h"
#include "keyspace/effects.h"
#include "os/clock.h"
#include "tools/admin/session.h"
#include "tools/admin/sizes.h"

namespace quorate::tools {
namespace {

constexpr int kMaxLoads = 4;
constexpr std::uint64_t kCountEvery = 64 << 10;  // The threads share their counters.
constexpr std::size_t kUsualPut = 128 << 10;
// A node looks for tokens among all the keys of the slots that one request changes.
constexpr std::uint64_t kUsualKeysBesideAPut = 20'000;
// Of memory, for the matching keys of one slot. A node takes up to about a second to build the first.
constexpr std::uint64_t kLargestBriefPut = 64 << 20;
constexpr std::uint64_t kLargestPut = 1 << 30;
constexpr std::uint64_t kBytesLikeADeletion = 64;
// A node holds several copies of a request for a moment, so a small node takes only this share of maxmemory.
constexpr std::uint64_t kPutsInMaxmemory = 16;
constexpr std::uint64_t kHarmlessPut = 2 << 20;

// Whether restores that have stopped are all that holds a resharding up, so that no slot moves.
bool waits_for_restores(const Json& status) {
  bool waits = false;
  for (const Json& shard : status.at("shards")) {
    if (shard.at("move").is_null()) continue;
    waits = std::ranges::any_of(status.at("problems"), [&](const Json& problem) {
      return problem.at("kind") == "restore" && problem.at("node") == shard.at("primary");
    });
    if (!waits) break;
  }
  return waits;
}

}  // namespace

std::vector<Claim> number_a_run(const BackupJob& job, const SlotSet& slots) {
  std::vector<Address> nodes = fetch_nodes(job);
  std::vector<ShardSlots> shards = fetch_shards(nodes, job.access, {});
  std::erase_if(shards, [&](const ShardSlots& shard) { return (shard.slots & slots).empty(); });
  std::vector<Claim> numbers(shards.size());
  client::fan_out(shards.size(), [&](std::size_t index) {
    try {
      client::Client primary(shards[index].primary, job.access, 3s);
      numbers[index] = {run_in(primary.demand({"QUORATE", "IMPORT", "OPEN"})), shards[index].slots};
    } catch (const client::Error&) {
      // The restore may not need this shard. If it does, its check refuses to go on.
    }
  });
  return numbers;
}

// One clock that runs ahead must not expire keys, so the tool takes the earlier of the cluster's and its own.
// If its user may not ask, it leaves all expiry to the nodes.
Restore::Restore(BackupJob job, Selection selection, bool replace, const std::vector<Claim>& numbers)
    : job_(bound_to_its_cluster(std::move(job))),
      replace_(replace),
      contents_(job_, std::move(selection),
                std::min(cluster_time(job_).value_or(0), os::unix_micros() / 1000)) {
  for (const ShardSlots& shard : fetch_shards(nodes_, job_.access, slots())) {
    const SlotSet restored = shard.slots & slots();
    if (restored.empty()) continue;
    const Slot first = restored.ranges().front().first;
    targets_.push_back(
        {shard, restored, std::make_unique<KnownPrimary>(nodes_, job_.access, shard.primary, first)});
    if (const auto number = std::ranges::find(numbers, shard.slots, &Claim::slots); number != numbers.end())
      targets_.back().run = number->run;
  }
  const Session session(job_.seed, job_.access);
  client::fan_out(targets_.size(), [&](std::size_t index) {
    Target& target = targets_[index];
    const Sizes sizes = Sizes::of_shard(target.shard.primary, session);
    const std::uint64_t saved = contents_.bytes_in(target.restored);
    target.bytes_now = sizes.bytes();
    if (contents_.pattern()) {
      target.keys = matching_.survey(*target.primary, job_.access, target.restored);
      std::uint64_t replaced = 0;
      target.restored.for_each([&](Slot slot) { replaced += matching_.live_bytes(slot); });
      target.bytes_after = sizes.bytes() - std::min(replaced, sizes.bytes()) + saved;
      for (const Sizes::OfSlot& size : sizes.slots) {
        if (target.restored.contains(size.slot)) live_keys_[size.slot] = size.keys;
      }
    } else {
      target.keys.deleted = sizes.keys_in(target.restored);
      target.bytes_after = sizes.bytes() - sizes.bytes_in(target.restored) + saved;
    }
    target.maxmemory = sizes.maxmemory;
    target.disk = sizes.disk;
    if (saved > 0 && !sizes.unmeasured.empty()) throw std::runtime_error(sizes.unmeasured);
  });
}

void Restore::check() const {
  const Json status = Session(job_.seed, job_.access).status();
  client::fan_out(targets_.size(), [&](std::size_t index) {
    const Target& target = targets_[index];
    check(target);
    const std::string run = Importer(*target.primary, job_.access).probe();
    // M2: a number that was taken only now would outrank a restore that began while the backup was read.
    if (target.run.empty() && !run.empty()) {
      throw std::runtime_error(fmt::format(
          "the shard of {} has changed or come back since the restore began, so nothing was changed. Run the "
          "command again",
          target.primary->address().text()));
    }
  });
  if (!status.at("reshard").is_null() && !waits_for_restores(status))
    throw std::runtime_error("a resharding is under way, so nothing was changed. Restore once it has ended");
  std::vector<Address> nodes = nodes_;
  const std::vector<ShardSlots> shards = fetch_shards(nodes, job_.access, {});
  for (const Target& target : targets_) {
    if (std::ranges::count(shards, target.shard.slots, &ShardSlots::slots) == 0)
      throw std::runtime_error("the shards have changed since that plan, so nothing was changed");
  }
}

void Restore::check_slot_sizes(const Target& target) const {
  const std::uint64_t limit = contents_.forced()      ? kLargestPut
                              : target.maxmemory == 0 ? kLargestBriefPut
                                                      : std::clamp(target.maxmemory / kPutsInMaxmemory,
                                                                   kHarmlessPut, kLargestBriefPut);
  target.restored.for_each([&](Slot slot) {
    const std::uint64_t weight = saved_bytes(slot) + kBytesLikeADeletion * matching_.deletions(slot);
    if (weight <= limit) return;
    throw std::runtime_error(fmt::format(
        "slot {0} would get {1} and lose {2} keys at once, which could pause its shard or overfill its "
        "memory. "
        "Nothing was changed. Narrow the pattern, or restore all of that slot with --slots {0}{3}",
        slot, shown_bytes(saved_bytes(slot)), matching_.deletions(slot),
        weight <= kLargestPut ? ", or give --force" : ""));
  });
}

void Restore::check(const Target& target) const {
  const std::string name = target.shard.primary.text();
  if (const std::uint64_t keys = target.keys.deleted + target.keys.overwritten; keys != 0 && !replace_) {
    throw std::runtime_error(
        fmt::format("{} holds {} keys {}: restore into an empty cluster, or give --replace", name, keys,
                    contents_.pattern() ? "that match" : "in those slots"));
  }
  if (!fits(target.bytes_after, target.maxmemory)) {
    throw std::runtime_error(
        fmt::format("the backup does not fit: {} would hold {}, over {}% of its maxmemory of {}. Nothing was "
                    "changed. Raise maxmemory, or add shards",
                    name, shown_bytes(target.bytes_after), kPlannedPercent, shown_bytes(target.maxmemory)));
  }
  if (target.bytes_after > target.disk) {
    throw std::runtime_error(
        fmt::format("the backup does not fit: {} would hold {}, and its shard's smallest disk has room for "
                    "{}. Nothing was changed",
                    name, shown_bytes(target.bytes_after), shown_bytes(target.disk)));
  }
  if (contents_.pattern()) return check_slot_sizes(target);
  if (replace_ || target.restored != target.shard.slots || !contents_.has_functions()) return;
  client::Client primary(target.primary->address(), job_.access, kBackupTimeout);
  if (!primary.demand({"FUNCTION", "LIST"}).elements.empty())
    throw std::runtime_error(name + " holds functions, and so does the backup: give --replace");
}

Importer Restore::importer_for(const Target& target) const {
  return {*target.primary, job_.access, {target.run, target.restored, contents_.pattern()}};
}

void Restore::claim_shards() const {
  client::fan_out(targets_.size(), [&](std::size_t index) { importer_for(targets_[index]).claim(); });
}

void Restore::begin(Target& target) const {
  target.token = importer_for(target).begin(target.restored, replace_);
}

// A shard's scripts and functions serve all of its slots, so they stay if any slot does.
void Restore::end(const Target& target) const {
  std::string library;
  if (target.restored == target.shard.slots)
    library = std::string(replace_ ? kDropLibrary : "") + contents_.library_for(target.restored);
  importer_for(target).end(target.token, library);
}

void Restore::run(BackupProgress& progress) {
  check();  // The operator may have taken a while to agree.
  progress.shards = contents_.parts().size();
  try {
    claim_shards();
    contents_.pattern() ? put_matching_keys(progress) : replace_slots(progress);
  } catch (const Overtaken&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so run it again with --replace{}", error.what(),
                    contents_.pattern() ? "" : ". Until then, the slots that it has emptied refuse clients"));
  }
}

void Restore::replace_slots(BackupProgress& progress) {
  std::vector<Target*> left;
  for (Target& target : targets_) left.push_back(&target);
  for (int loads = 1; !left.empty(); ++loads) {
    client::fan_out(left.size(), [&](std::size_t index) { begin(*left[index]); });
    left = load(left, progress);
    for (const Target* target : left) {
      const std::string news = "a request for slots " + target->restored.text() + " is in doubt";
      if (loads == kMaxLoads) throw std::runtime_error(news);
      importer_for(*target).claim();
      fmt::print(stderr, "Since {}, their shard is restored again from its start\n", news);
    }
  }
  client::fan_out(targets_.size(), [&](std::size_t index) { end(targets_[index]); });
}

void Restore::put_matching_keys(BackupProgress& progress) {
  client::fan_out(targets_.size(), [&](std::size_t index) {
    Target& target = targets_[index];
    target.keys = matching_.survey(*target.primary, job_.access, target.restored);
    check(target);
  });
  const auto is_tight = [&](const Target& target) {
    return !fits(target.bytes_now + contents_.bytes_in(target.restored), target.maxmemory);
  };
  // Where room is short, the slots that shrink make it for the others. That takes a second reading.
  const bool tight = std::ranges::any_of(targets_, is_tight);
  const auto goes_first = [&](Slot slot) { return tight && matching_.live_bytes(slot) > saved_bytes(slot); };
  if (tight) put_slots(progress, goes_first);
  put_slots(progress, std::not_fn(goes_first));
  claim_shards();  // One that was done early may have been recovered since.
}

// A request ends with a slot, so that keys which share a hash tag change together.
void Restore::put_slots(BackupProgress& progress, absl::FunctionRef<bool(Slot)> wanted) {
  std::vector<std::size_t> by_slot(kSlotCount);
  std::deque<Importer> importers;
  std::vector<std::mutex> turns(targets_.size());
  for (const Target& target : targets_) {
    target.restored.for_each([&](Slot slot) { by_slot[slot] = importers.size(); });
    importers.push_back(importer_for(target));
  }
  for_each_share(progress, [&](const BackupContents::Part& part, const SlotSet& share) {
    std::string request;
    std::optional<Slot> open;
    std::uint64_t keys_beside = 0;
    const auto send = [&] {
      keys_beside = 0;
      if (request.empty()) return;
      const std::lock_guard turn(turns[by_slot[*open]]);
      importers[by_slot[*open]].put(request);
      progress.bytes += std::exchange(request, {}).size();
    };
    const auto add = [&](Slot slot, std::string_view entries, bool /*ends_key*/) {
      if (!wanted(slot)) return;
      if (open != slot) {
        if (open && (by_slot[*open] != by_slot[slot] || request.size() > kUsualPut ||
                     keys_beside > kUsualKeysBesideAPut))
          send();
        open = slot;
        keys_beside += live_keys_[slot];
        matching_.take_deletions(slot, [&](std::string_view entry) { request += entry; });
      }
      request += entries;
    };
    contents_.describe(part, share, add);
    share.for_each([&](Slot slot) { add(slot, {}, true); });  // The backup has nothing of some.
    send();
  });
}

void Restore::for_each_share(BackupProgress& progress, ShareTask task) const {
  const auto do_part = [&](std::size_t index) {
    const BackupContents::Part& part = contents_.parts()[index];
    client::fan_out(part.shares.size(), [&](std::size_t share) { task(part, part.shares[share]); });
    ++progress.shards_done;
  };
  progress.shards_done = 0;
  client::fan_out(contents_.parts().size(), do_part, job_.parallel);
}

std::vector<Restore::Target*> Restore::load(const std::vector<Target*>& targets,
                                            BackupProgress& progress) const {
  struct Outcome {
    std::atomic<bool> in_doubt = false;
    std::atomic<std::uint64_t> bytes = 0;
  };
  std::vector<Outcome> outcomes(targets.size());
  std::vector<std::size_t> by_slot(kSlotCount);
  SlotSet slots;
  for (std::size_t target = 0; target < targets.size(); ++target) {
    targets[target]->restored.for_each([&](Slot slot) { by_slot[slot] = target; });
    slots = slots | targets[target]->restored;
  }
  const auto unless_in_doubt = [&](std::size_t target, const auto& step) {
    try {
      if (!outcomes[target].in_doubt) step();
    } catch (const InDoubt&) {
      outcomes[target].in_doubt = true;
    }
  };
  const auto load_share = [&](const BackupContents::Part& part, const SlotSet& share) {
    std::deque<Importer> importers;
    for (const Target* target : targets) importers.push_back(importer_for(*target));
    std::vector<std::uint64_t> uncounted(targets.size());
    const auto count = [&](std::size_t target) {
      outcomes[target].bytes += uncounted[target];
      progress.bytes += std::exchange(uncounted[target], 0);
    };
    const auto add = [&](Slot slot, std::string_view entries, bool ends_key) {
      const std::size_t target = by_slot[slot];
      unless_in_doubt(target, [&] { importers[target].add(targets[target]->token, entries, ends_key); });
      if ((uncounted[target] += entries.size()) >= kCountEvery) count(target);
    };
    contents_.describe(part, share, add);
    for (std::size_t target = 0; target < targets.size(); ++target) {
      unless_in_doubt(target, [&] { importers[target].flush(targets[target]->token); });
      count(target);
    }
  };
  for_each_share(progress, [&](const BackupContents::Part& part, const SlotSet& share) {
    if (const SlotSet own = share & slots; !own.empty()) load_share(part, own);
  });

  std::vector<Target*> unfinished;
  for (std::size_t target = 0; target < targets.size(); ++target) {
    if (!outcomes[target].in_doubt) continue;
    unfinished.push_back(targets[target]);
    progress.bytes -= outcomes[target].bytes;
  }
  return unfinished;
}

}  // namespace quorate::tools
