#include "tools/backup/matching_keys.h"

namespace quorate::tools {

KeyCounts MatchingKeys::survey(KnownPrimary& primary, const client::Access& access, const SlotSet& slots) {
  const auto scan = [&] {
    slots.for_each([&](Slot slot) { unsaved_[slot].clear(); });
    try {
      client::Client client(primary.address(), access, kBackupTimeout);
      std::string cursor = "0";
      do {
        resp::Reply reply = client.demand({"SCAN", cursor, "MATCH", *contents_.pattern(), "COUNT", "2000"});
        cursor = reply.elements.at(0).text;
        for (resp::Reply& key : reply.elements.at(1).elements) {
          if (const Slot slot = key_slot(key.text); slots.contains(slot))
            unsaved_[slot].push_back(std::move(key.text));
        }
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
