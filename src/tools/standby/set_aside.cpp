#include "tools/standby/set_aside.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <set>

#include "keyspace/apply.h"
#include "keyspace/message_effects.h"
#include "storage/posix_file_system.h"
#include "tools/backup/backup.h"
#include "tools/backup/feed_client.h"

namespace quorate::standby {
namespace {

constexpr Duration kLongestReading = 5min;

std::optional<std::set<std::string>> keys_changed_since(const Region& former, const Survey& stopped,
                                                        const Cursors& parted) {
  std::vector<feed::Part> parts;
  for (const auto& [slots, cursor] : parted.of(SlotSet::all())) {
    if (!cursor) return std::nullopt;
    parts.push_back({slots, cursor});
  }
  std::set<std::string> keys;
  SlotSet left = SlotSet::all();
  std::promise<bool> outcome;
  const auto end = [&, ended = std::make_shared<bool>()](bool is_whole) {
    if (!std::exchange(*ended, true)) outcome.set_value(is_whole);
  };
  const auto note = [&](Slot slot, std::string_view key, keyspace::EffectCode code) {
    if (slot == kLibrarySlot) return;
    if (code == keyspace::kDropSlot) return end(false);
    if (keyspace::concerns_a_key(code)) keys.emplace(key);
  };
  const auto take = [&](const feed::Batch& batch) {
    for (const feed::Run& run : batch.runs) {
      if (!keyspace::visit_effects(run.entries, note)) end(false);
    }
    const auto is_reached = [&](const feed::Place& last) {
      return batch.cursor && last.shard == batch.cursor->place.shard &&
             last.position <= batch.cursor->place.position;
    };
    if ((left = left - stopped.ends.where(is_reached, batch.slots)).empty()) end(true);
  };
  {
    std::future<bool> is_whole = outcome.get_future();
    const tools::FeedClient feed({.seeds = former.nodes()}, former.access(), parts,
                                 {take, [&](const feed::Loss&) { end(false); }, [](const std::string&) {}});
    if (is_whole.wait_for(kLongestReading) != std::future_status::ready || !is_whole.get())
      return std::nullopt;
  }
  return keys;
}

void save(const Region& region, const Survey& survey, const std::filesystem::path& folder) {
  tools::BackupJob job{region.address(), region.access(), folder};
  job.as_is = !survey.half_done.empty() || !survey.oversized.empty();
  tools::BackupProgress progress;
  tools::back_up(job, progress);
  if (!survey.half_done.empty()) {
    fmt::print(
        "A restore or migration of slots {:.200} had not ended, so give --slots to restore the others.\n",
        survey.half_done.text());
  }
}

}  // namespace

// What an earlier run has saved stays. It may be the only copy, or that run may still be writing it.
std::filesystem::path unused_folder(const std::filesystem::path& wanted) {
  const auto is_used = [](const std::filesystem::path& folder) {
    return std::filesystem::is_directory(folder) &&
           std::ranges::any_of(std::filesystem::directory_iterator(folder), [](const auto& entry) {
             return entry.path().filename().string().starts_with("shard-");
           });
  };
  std::filesystem::path folder = wanted;
  for (int number = 2; is_used(folder); ++number) folder = wanted / fmt::format("try-{}", number);
  return folder;
}

void set_aside(const Region& former, const Survey& stopped, const Cursors& parted,
               const std::filesystem::path& folder) {
  const std::optional<std::set<std::string>> keys = keys_changed_since(former, stopped, parted);
  save(former, stopped, folder);
  fmt::print("The former source's data is saved as a backup in {}.\n", folder.string());
  if (!keys) return fmt::print("Its logs do not tell which keys only it had changed.\n");
  const std::string name = "changed-keys.txt", list = folder / name;
  std::string text;
  for (const std::string& key : *keys) text += absl::CHexEscape(key) + '\n';
  storage::PosixFileSystem files(folder);
  const std::unique_ptr<storage::File> file = files.create(name);
  file->write(0, text);
  file->sync();
  files.sync_names();
  fmt::print("{} lists the {} keys that only it had changed.\n", list, keys->size());
}

void set_aside_standby(const Region& standby, const Survey& survey, const std::filesystem::path& folder) {
  save(standby, survey, folder);
  fmt::print("The standby's data is saved as a backup in {}.\n", folder.string());
}

}  // namespace quorate::standby
