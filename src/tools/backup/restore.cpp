#include "tools/backup/restore.h"

#include <fmt/core.h>

#include <deque>

#include "base/entry.h"
#include "client/fan_out.h"
#include "client/retry.h"
#include "keyspace/effects.h"
#include "tools/admin/sizes.h"

namespace quorate::tools {
namespace {

constexpr std::size_t kImportBytes = 128 << 10;
constexpr int kMaxLoads = 4;

// The request did not take effect, because the shard has had another primary.
struct HandedOver : client::RefusedError {
  using RefusedError::RefusedError;
};

[[noreturn]] void throw_refusal(const Address& primary, const std::string& error) {
  if (error.starts_with("READONLY")) throw HandedOver(primary.text() + " has handed its shard over");
  throw client::RefusedError(primary.text() + ": " + error);
}

// Sends entries to one primary, in order. An entry is not safe to apply twice, so only a refusal is retried.
// The connection stays open to the end, which keeps the node from expiring half-restored keys.
class Importer {
 public:
  Importer(const Address& primary, const client::Access& access) : primary_(primary), access_(access) {}

  void add(std::string_view entry) {
    if (entries_.append(entry).size() >= kImportBytes) send();
  }
  void flush() {
    if (!entries_.empty()) send();
  }

 private:
  void send() {
    if (!client_) client_.emplace(primary_, access_, kBackupTimeout);
    const client::Command request{"QUORATE", "IMPORT", std::exchange(entries_, {})};
    for (const Instant deadline = os::now() + kBackupTimeout;; std::this_thread::sleep_for(100ms)) {
      const resp::Reply reply = client_->call(request);
      if (!reply.is_error()) return;
      // The keys that were replaced hold their memory until they have been freed.
      const bool passing = reply.text.starts_with("TRYAGAIN") || reply.text.starts_with("NOREPLICAS") ||
                           reply.text.starts_with("OOM");
      if (!passing || os::now() > deadline) throw_refusal(primary_, reply.text);
    }
  }

  const Address& primary_;
  const client::Access& access_;
  std::optional<client::Client> client_;
  std::string entries_;
};

std::string entries_that_drop(const SlotSet& slots) {
  std::string entries;
  keyspace::EntryWriter writer(entries);
  slots.for_each([&](Slot slot) { writer.add(slot, {}, keyspace::kDropSlot); });
  writer.close();
  return entries;
}

}  // namespace

Restore::Restore(BackupJob job, const std::optional<SlotSet>& slots, bool replace)
    : job_(std::move(job)), replace_(replace), contents_(job_, slots) {
  for (const ShardSlots& shard : fetch_shards(nodes_, job_.access, this->slots())) {
    if (SlotSet restored = shard.slots & this->slots(); !restored.empty())
      targets_.push_back({shard, std::move(restored)});
  }
  client::fan_out(targets_.size(), [&](std::size_t index) {
    Target& target = targets_[index];
    const Sizes sizes = Sizes::fetch(target.shard.primary, job_.access);
    target.keys_deleted = sizes.keys_in(target.restored);
    target.bytes_now = sizes.bytes();
    target.bytes_after =
        sizes.bytes() - sizes.bytes_in(target.restored) + contents_.bytes_in(target.restored);
    target.maxmemory = sizes.maxmemory;
  });
}

void Restore::at_primary(Target& target, absl::FunctionRef<void()> step) {
  for (const Instant deadline = os::now() + kBackupTimeout;; std::this_thread::sleep_for(20ms)) {
    try {
      return step();
    } catch (const HandedOver&) {
      if (os::now() > deadline) throw;
    }
    std::vector<Address> nodes = nodes_;
    for (const ShardSlots& shard : fetch_shards(nodes, job_.access, {})) {
      if (shard.slots == target.shard.slots) target.shard.primary = shard.primary;
    }
  }
}

void Restore::check() {
  client::fan_out(targets_.size(),
                  [&](std::size_t index) { at_primary(targets_[index], [&] { check(targets_[index]); }); });
}

void Restore::check(const Target& target) const {
  const std::string name = target.shard.primary.text();
  if (target.keys_deleted != 0 && !replace_) {
    throw std::runtime_error(
        fmt::format("{} holds {} keys in those slots: restore into an empty cluster, or give --replace", name,
                    target.keys_deleted));
  }
  if (!fits(target.bytes_after, target.maxmemory)) {
    throw std::runtime_error(
        fmt::format("the backup does not fit: {} would hold {}, over {}% of its maxmemory of {}. Nothing was "
                    "changed. Raise maxmemory, or add shards",
                    name, shown_bytes(target.bytes_after), kPlannedPercent, shown_bytes(target.maxmemory)));
  }
  client::Client primary(target.shard.primary, job_.access, kBackupTimeout);
  if (const resp::Reply reply = primary.call({"QUORATE", "IMPORT", ""}); reply.is_error())
    throw_refusal(target.shard.primary, reply.text);
  const bool brings_functions = target.restored == target.shard.slots && contents_.has_functions();
  if (!replace_ && brings_functions && !primary.demand({"FUNCTION", "LIST"}).elements.empty())
    throw std::runtime_error(name + " holds functions, and so does the backup: give --replace");
}

void Restore::run(BackupProgress& progress) {
  check();  // The operator may have taken a while to agree.
  progress.shards = contents_.parts().size();
  const auto import_at_once = [&](Target& target, const std::string& entries) {
    at_primary(target, [&] {
      Importer importer(target.shard.primary, job_.access);
      importer.add(entries);
      importer.flush();
    });
  };
  try {
    std::vector<Target*> left;
    for (Target& target : targets_) left.push_back(&target);
    // A new primary may expire a key that is half restored, so its shard cannot go on from where it was.
    for (int loads = 1; !left.empty(); ++loads) {
      client::fan_out(left.size(), [&](std::size_t index) {
        if (replace_) import_at_once(*left[index], entries_that_drop(left[index]->restored));
      });
      left = load(left, progress);
      for (const Target* target : left) {
        const std::string news = target->shard.primary.text() + " has handed its shard over";
        if (!replace_ || loads == kMaxLoads) throw std::runtime_error(news);
        fmt::print(stderr, "{}, so that shard is restored again from its start\n", news);
      }
    }
    client::fan_out(targets_.size(), [&](std::size_t index) {
      Target& target = targets_[index];
      // A shard's scripts and functions serve all of its slots, so they stay if any slot does.
      if (target.restored != target.shard.slots) return;
      import_at_once(target, entries_that_drop(replace_ ? SlotSet(kLibrarySlot, kLibrarySlot) : SlotSet()) +
                                 contents_.library_for(target.restored));
    });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so run it again with --replace", error.what()));
  }
}

std::vector<Restore::Target*> Restore::load(const std::vector<Target*>& targets,
                                            BackupProgress& progress) const {
  struct Outcome {
    std::atomic<bool> handed_over = false;
    std::atomic<std::uint64_t> bytes = 0;
  };
  std::vector<Outcome> outcomes(targets.size());
  const auto unless_handed_over = [&](std::size_t target, const auto& step) {
    try {
      if (!outcomes[target].handed_over) step();
    } catch (const HandedOver&) {
      outcomes[target].handed_over = true;
    }
  };
  const auto load_part = [&](std::size_t index) {
    const storage::ArchivePart& part = contents_.parts()[index].stored;
    std::deque<Importer> importers;
    std::vector<std::optional<std::size_t>> by_slot(kLibrarySlot + 1);
    bool wanted = false;
    for (const Target* target : targets) {
      const SlotSet slots = target->restored & part.slots;
      slots.for_each([&](Slot slot) { by_slot[slot] = importers.size(); });
      wanted |= !slots.empty();
      importers.emplace_back(target->shard.primary, job_.access);
    }
    const auto add = [&](std::string_view entries) {
      while (const std::optional<Entry> entry = take_entry(entries)) {
        const std::optional<std::size_t> target = by_slot.at(entry->slot);
        if (!target) continue;
        unless_handed_over(*target, [&] { importers[*target].add(entry->whole); });
        outcomes[*target].bytes += entry->whole.size();
        progress.bytes += entry->whole.size();
      }
    };
    if (wanted) storage::read_part(job_.folder, part, add);
    for (std::size_t target = 0; target < targets.size(); ++target)
      unless_handed_over(target, [&] { importers[target].flush(); });
    ++progress.shards_done;
  };
  progress.shards_done = 0;
  client::fan_out(contents_.parts().size(), load_part, job_.parallel);

  std::vector<Target*> unfinished;
  for (std::size_t target = 0; target < targets.size(); ++target) {
    if (!outcomes[target].handed_over) continue;
    unfinished.push_back(targets[target]);
    progress.bytes -= outcomes[target].bytes;
  }
  return unfinished;
}

}  // namespace quorate::tools
