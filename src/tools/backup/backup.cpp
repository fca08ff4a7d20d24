#include "tools/backup/backup.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/fan_out.h"
#include "client/retry.h"
#include "storage/archive.h"
#include "tools/backup/shards.h"

namespace quorate::tools {
namespace {

using storage::ArchivePart;
using storage::PartWriter;

constexpr int kRequestsInFlight = 64;  // The node sets the pace.
// A shard that fails over is saved again from its start, a few times at most.
constexpr int kMaxTries = 4;
constexpr Duration kFailoverPatience = 15s;

// Saves the reply's entries, and returns whether they were the last.
bool save(const resp::Reply& reply, const ShardSlots& shard, PartWriter& writer, BackupProgress& progress) {
  if (reply.elements.size() != 3 || reply.elements[1].text != shard.slots.text()) {
    throw client::RefusedError(
        fmt::format("{} does not serve exactly slots {}: a shard is down, or slots are moving",
                    shard.primary.text(), shard.slots.text()));
  }
  writer.add(reply.elements[2].text);
  progress.bytes += reply.elements[2].text.size();
  return reply.elements[0].integer != 0;
}

ArchivePart save_shard(const BackupJob& job, const std::vector<Address>& nodes, ShardSlots shard,
                       const std::string& name, BackupProgress& progress) {
  PartWriter writer(job.folder, name);
  std::optional<client::Client> client;
  std::size_t attempts = 0;
  client::Command next{"QUORATE", "EXPORT"};
  if (job.as_is) next.emplace_back("ASIS");
  const auto begin = [&] {
    shard.primary = fetch_primary(nodes, job.access, shard.slots.ranges().front().first, attempts++);
    try {
      return save(client.emplace(shard.primary, job.access, kBackupTimeout).demand(next), shard, writer,
                  progress);
    } catch (client::RefusedError& error) {
      error.lasting |= error.reason == resp::Reason::kMigrating;  // That may last for days.
      throw;
    }
  };
  bool done = client::retry_until(os::now() + kFailoverPatience, begin, 200ms);
  for (int i = 1; i < kRequestsInFlight; ++i) client->queue(next);
  while (!done) done = save(client->demand(next), shard, writer, progress);
  return writer.finish(shard.slots);
}

}  // namespace

void back_up(const BackupJob& asked, BackupProgress& progress) {
  const BackupJob job = bound_to_its_cluster(asked);
  std::vector<Address> nodes = fetch_nodes(job);
  const std::vector<ShardSlots> shards = client::retry_until(
      os::now() + kFailoverPatience, [&] { return fetch_shards(nodes, job.access, SlotSet::all()); }, 200ms);
  std::filesystem::create_directories(job.folder);
  for (const auto& entry : std::filesystem::directory_iterator(job.folder)) {
    if (entry.path().filename() == "lost+found") continue;  // A new ext4 volume has it.
    throw std::runtime_error(fmt::format("{} is not empty: give a new folder", job.folder.string()));
  }
  progress.shards = shards.size();
  std::vector<ArchivePart> parts(shards.size());
  const auto save_part = [&](std::size_t index) {
    for (int tries = 1; parts[index].file.empty(); ++tries) {
      try {
        parts[index] =
            save_shard(job, nodes, shards[index], fmt::format("shard-{}.entries", index), progress);
      } catch (const std::system_error&) {
        throw;
      } catch (const client::Error& error) {
        if (error.lasting || tries == kMaxTries) throw;
      } catch (const std::runtime_error&) {
        if (tries == kMaxTries) throw;
      }
    }
    ++progress.shards_done;
  };
  client::fan_out(shards.size(), save_part, job.parallel);
  storage::write_manifest(job.folder, parts);
}

}  // namespace quorate::tools
