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
      if (!passing || os::now() > deadline) throw client::RefusedError(primary_.text() + ": " + reply.text);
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

void Restore::check() const {
  client::fan_out(targets_.size(), [&](std::size_t index) {
    const Target& target = targets_[index];
    const std::string name = target.shard.primary.text();
    if (target.keys_deleted != 0 && !replace_) {
      throw std::runtime_error(
          fmt::format("{} holds {} keys in those slots: restore into an empty cluster, or give --replace",
                      name, target.keys_deleted));
    }
    if (!fits(target.bytes_after, target.maxmemory)) {
      throw std::runtime_error(fmt::format(
          "the backup does not fit: {} would hold {}, over {}% of its maxmemory of {}. Nothing was "
          "changed. Raise maxmemory, or add shards",
          name, shown_bytes(target.bytes_after), kPlannedPercent, shown_bytes(target.maxmemory)));
    }
    client::Client primary(target.shard.primary, job_.access, kBackupTimeout);
    primary.demand({"QUORATE", "IMPORT", ""});
    const bool brings_functions = target.restored == target.shard.slots && contents_.has_functions();
    if (!replace_ && brings_functions && !primary.demand({"FUNCTION", "LIST"}).elements.empty())
      throw std::runtime_error(name + " holds functions, and so does the backup: give --replace");
  });
}

void Restore::run(BackupProgress& progress) const {
  check();  // The operator may have taken a while to agree.
  progress.shards = contents_.parts().size();
  try {
    client::fan_out(targets_.size(), [&](std::size_t index) {
      const Target& target = targets_[index];
      Importer importer(target.shard.primary, job_.access);
      if (replace_) importer.add(entries_that_drop(target.restored));
      importer.flush();
    });
    load(progress);
    client::fan_out(targets_.size(), [&](std::size_t index) {
      const Target& target = targets_[index];
      // A shard's scripts and functions serve all of its slots, so they stay if any slot does.
      if (target.restored != target.shard.slots) return;
      Importer importer(target.shard.primary, job_.access);
      importer.add(entries_that_drop(replace_ ? SlotSet(kLibrarySlot, kLibrarySlot) : SlotSet()) +
                   contents_.library_for(target.restored));
      importer.flush();
    });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so run it again with --replace", error.what()));
  }
}

void Restore::load(BackupProgress& progress) const {
  const auto load_part = [&](std::size_t index) {
    const storage::ArchivePart& part = contents_.parts()[index].stored;
    std::deque<Importer> importers;
    std::vector<Importer*> by_slot(kLibrarySlot + 1);
    for (const Target& target : targets_) {
      Importer& importer = importers.emplace_back(target.shard.primary, job_.access);
      (target.restored & part.slots).for_each([&](Slot slot) { by_slot[slot] = &importer; });
    }
    storage::read_part(job_.folder, part, [&](std::string_view entries) {
      while (const std::optional<Entry> entry = take_entry(entries)) {
        if (by_slot.at(entry->slot) == nullptr) continue;
        by_slot[entry->slot]->add(entry->whole);
        progress.bytes += entry->whole.size();
      }
    });
    for (Importer& importer : importers) importer.flush();
    ++progress.shards_done;
  };
  client::fan_out(contents_.parts().size(), load_part, job_.parallel);
}

}  // namespace quorate::tools
