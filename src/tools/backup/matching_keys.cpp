#include "tools/backup/matching_keys.h"

namespace quorate::tools {

KeyCounts MatchingKeys::survey(KnownPrimary& primary, const client::Access& access, const SlotSet& slots) {
  const auto scan = [&] {
    slots.for_each([&](Slot slot) {
      unsaved_[slot].clear();
      live_bytes_[slot] = 0;
    });
    try {
      client::Client client(primary.address(), access, kBackupTimeout);
      std::string cursor = "0";
      do {
        resp::Reply reply = client.demand({"SCAN", cursor, "MATCH", *contents_.pattern(), "COUNT", "2000"});
        cursor = reply.elements.at(0).text;
        std::vector<Slot> weighed;
        for (resp::Reply& key : reply.elements.at(1).elements) {
          const Slot slot = key_slot(key.text);
          if (!slots.contains(slot)) continue;
          client.queue({"MEMORY", "USAGE", key.text});
          weighed.push_back(slot);
          unsaved_[slot].push_back(std::move(key.text));
        }
        // A key that may not be weighed counts as freeing nothing.
        for (const Slot slot : weighed)
          live_bytes_[slot] += std::max<std::int64_t>(client.receive().integer, 0);
      } while (cursor != "0");
    } catch (const client::Error&) {
      primary.ask_again();
      throw;
    }
  };
  persist(scan);

  KeyCounts counts;
  slots.for_each([&](Slot slot) {
    const std::vector<std::string>& saved = contents_.keys_in(slot);
    std::vector<std::string>& live = unsaved_[slot];
    std::ranges::sort(live);
    live.erase(std::unique(live.begin(), live.end()), live.end());
    const std::size_t both =
        std::erase_if(live, [&](const std::string& key) { return std::ranges::binary_search(saved, key); });
    counts.overwritten += both;
    counts.added += saved.size() - both;
    counts.deleted += live.size();
  });
  return counts;
}

void MatchingKeys::take_deletions(Slot slot, absl::FunctionRef<void(std::string_view)> visit) {
  for (const std::string& key : std::exchange(unsaved_[slot], {})) {
    std::string entry;
    keyspace::EntryWriter writer(entry);
    writer.add(slot, key, keyspace::kDeleteKey);
    writer.close();
    visit(entry);
  }
}

}  // namespace quorate::tools
