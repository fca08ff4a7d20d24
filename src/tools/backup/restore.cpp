#include <fmt/core.h>

#include "base/entry.h"
#include "client/retry.h"
#include "tools/backup/archive.h"
#include "tools/backup/shards.h"

namespace quorate::tools {
namespace {

constexpr std::size_t kImportBytes = 128 << 10;

// Sends entries to the primaries that own their slots, in order. An entry is not safe to apply twice, so only
// a refusal is retried. Each connection stays open to the end, which keeps its node from expiring
// half-restored keys.
class Importer {
 public:
  Importer(const std::vector<ShardSlots>& shards, const client::Access& access)
      : shards_(shards), access_(access), targets_(shards.size()), owner_(kSlotCount) {
    for (std::size_t index = 0; index < shards.size(); ++index) {
      shards[index].slots.for_each([&](Slot slot) { owner_[slot] = index; });
    }
  }

  void add(const Entry& entry) {
    if (entry.slot < kSlotCount) return add_to(owner_[entry.slot], entry);
    for (std::size_t index = 0; index < targets_.size(); ++index) add_to(index, entry);
  }

  void flush() {
    for (std::size_t index = 0; index < targets_.size(); ++index) send(index);
  }

 private:
  struct Target {
    std::optional<client::Client> client;
    std::string entries;
  };

  void add_to(std::size_t index, const Entry& entry) {
    if (targets_[index].entries.append(entry.whole).size() >= kImportBytes) send(index);
  }

  void send(std::size_t index) {
    Target& target = targets_[index];
    if (target.entries.empty()) return;
    if (!target.client) target.client.emplace(shards_[index].primary, access_, kBackupTimeout);
    const client::Command request{"QUORATE", "IMPORT", std::exchange(target.entries, {})};
    for (const Instant deadline = os::now() + kBackupTimeout;; std::this_thread::sleep_for(100ms)) {
      const resp::Reply reply = target.client->call(request);
      if (!reply.is_error()) return;
      const bool passing = reply.text.starts_with("TRYAGAIN") || reply.text.starts_with("NOREPLICAS");
      if (!passing || os::now() > deadline)
        throw client::RefusedError(shards_[index].primary.text() + ": " + reply.text);
    }
  }

  const std::vector<ShardSlots>& shards_;
  const client::Access& access_;
  std::vector<Target> targets_;
  std::vector<std::size_t> owner_;
};

void make_empty(const std::vector<ShardSlots>& shards, const client::Access& access, bool replace) {
  for (const ShardSlots& shard : shards) {
    client::Client client(shard.primary, access, kBackupTimeout);
    if (replace) {
      client.demand({"FLUSHALL"});
    } else if (const std::int64_t keys = client.demand({"DBSIZE"}).integer; keys != 0) {
      throw std::runtime_error(fmt::format(
          "{} holds {} keys: restore into an empty cluster, or give --replace", shard.primary.text(), keys));
    }
  }
}

}  // namespace

void restore(const BackupJob& job, bool replace, BackupProgress& progress) {
  const std::vector<ArchivePart> parts = read_manifest(job.folder);
  std::vector<Address> nodes{job.seed};
  const std::vector<ShardSlots> shards = fetch_shards(nodes, job.access);
  progress.shards = parts.size();
  run_in_parallel(parts.size(), job.parallel,
                  [&](std::size_t index) { read_part(job.folder, parts[index], [](std::string_view) {}); });
  make_empty(shards, job.access, replace);

  try {
    // Every shard gets every shard's scripts and functions, one source at a time.
    std::vector<std::string> libraries(parts.size());
    run_in_parallel(parts.size(), job.parallel, [&](std::size_t index) {
      Importer importer(shards, job.access);
      read_part(job.folder, parts[index], [&](std::string_view entries) {
        progress.bytes += entries.size();
        while (const std::optional<Entry> entry = take_entry(entries)) {
          entry->slot == kLibrarySlot ? void(libraries[index].append(entry->whole)) : importer.add(*entry);
        }
      });
      importer.flush();
      ++progress.shards_done;
    });
    Importer importer(shards, job.access);
    for (std::string_view entries : libraries) {
      while (const std::optional<Entry> entry = take_entry(entries)) importer.add(*entry);
    }
    importer.flush();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so run it again with --replace", error.what()));
  }
}

}  // namespace quorate::tools
