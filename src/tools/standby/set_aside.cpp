#include "tools/standby/set_aside.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <fstream>
#include <set>

#include "keyspace/apply.h"
#include "keyspace/message_effects.h"
#include "storage/archive.h"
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

}  // namespace

// What an unfinished backup has left stays, since another run may still be writing it.
std::filesystem::path unused_folder(const std::filesystem::path& wanted) {
  const auto is_unfinished = [](const std::filesystem::path& folder) {
    return std::filesystem::is_directory(folder) &&
           !std::filesystem::exists(folder / storage::kManifestName) &&
           std::ranges::any_of(std::filesystem::directory_iterator(folder), [](const auto& entry) {
             return entry.path().filename().string().starts_with("shard-");
           });
  };
  std::filesystem::path folder = wanted;
  for (int number = 2; is_unfinished(folder); ++number) folder = wanted / fmt::format("try-{}", number);
  return folder;
}

void set_aside(const Region& former, const Survey& stopped, const Cursors& parted,
               const std::filesystem::path& folder) {
  const std::optional<std::set<std::string>> keys = keys_changed_since(former, stopped, parted);
  tools::BackupProgress progress;
  tools::back_up({former.address(), former.access(), folder}, progress);
  fmt::print("The former source's data is saved as a backup in {}.\n", folder.string());
  if (!keys) return fmt::print("Its logs do not tell which keys only it had changed.\n");
  const std::string list = folder / "changed-keys.txt";
  std::ofstream file(list);
  for (const std::string& key : *keys) file << absl::CHexEscape(key) << '\n';
  if (!file.flush()) throw std::runtime_error("cannot write " + list);
  fmt::print("{} lists the {} keys that only it had changed.\n", list, keys->size());
}

void set_aside_standby(const Region& standby, const std::filesystem::path& folder) {
  tools::BackupProgress progress;
  tools::back_up({standby.address(), standby.access(), folder}, progress);
  fmt::print("The standby's data is saved as a backup in {}.\n", folder.string());
}

}  // namespace quorate::standby
