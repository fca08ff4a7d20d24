// QUORATE EXPORT and QUORATE IMPORT, on which quorate backup, restore and migrate are built.
#include <bitset>

#include "base/check.h"
#include "base/entry.h"
#include "base/numbers.h"
#include "commands/parts.h"
#include "keyspace/keyspace.h"
#include "node/commands/families.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)
using Step = replication::Export::Step;

const FamilyParts::Backup& parts_of(const Call& call) { return families_of(call).backup; }

constexpr std::size_t kLargestImport = 600 << 20;
// A full node takes entries that hold only this, which empties a slot.
constexpr std::string_view kDropEffect("\x01\0", 2);

template <Access kAccess>
void needs(Executor&, const Session&, Args, Need& need) {
  need.access = kAccess;
}

std::optional<Position> read_start(Call& call, Position end) {
  if (call.is(2, "changes") && call.size() == 3) return end;
  if (call.is(2, "changes") && call.size() == 5) {
    const auto tenure = parse_decimal<std::uint64_t>(call[3]), offset = parse_decimal<std::uint64_t>(call[4]);
    if (tenure && offset) return Position{Tenure(*tenure), Offset(*offset)};
  }
  return call.fail(kSyntaxError), std::nullopt;
}

// The reply waits for its round like any read, so what it carries is confirmed.
void export_entries(Call& call) {
  replication::ShardCopy& replica = parts_of(call).replica;
  std::shared_ptr<replication::Export>& source = client_of(call).extras().export_source;
  if (call.size() > 2) {
    const std::optional<Position> from = read_start(call, replica.stats().status.position);
    if (!from) return;
    source = replica.export_changes(*from);
  }
  if (!source) source = replica.begin_export();
  std::string entries;
  const Step step = !source->needs() ? Step::kLost : call.size() > 2 ? Step::kMore : source->next(entries);
  if (step == Step::kLost) {
    return call.fail("ERR The export was cut off by a failover, a slot move or its own slowness");
  }
  call.reply.array(source->has_snapshot() ? 3 : 5);
  call.reply.integer(step == Step::kDone ? 1 : 0);
  call.reply.bulk(replica.view()->slots.text());
  call.reply.bulk(entries);
  if (source->has_snapshot()) return;
  call.reply.integer(static_cast<std::int64_t>(source->position().tenure.value));
  call.reply.integer(static_cast<std::int64_t>(source->position().offset.value));
}

void import_entries(Call& call) {
  const auto& parts = parts_of(call);
  const std::string_view entries = call[2];
  if (entries.size() > kLargestImport) return call.fail("ERR Too many entries at once");
  // Another primary knew of no import, and may have expired keys that were half restored.
  auto& extras = client_of(call).extras();
  const Tenure tenure = parts.replica.view()->tenure;
  if (extras.importing && extras.importing->tenure != tenure)
    return call.fail("READONLY The shard has changed its primary since this import began");
  std::string_view rest = entries;
  std::vector<Slot> dropped;
  std::bitset<kLibrarySlot + 1> touched;
  bool only_drops = true;
  while (const std::optional<Entry> entry = take_entry(rest)) {
    if (entry->slot != kLibrarySlot && !parts.replica.view()->slots.contains(entry->slot)) {
      return call.fail("ERR An entry is for a slot that this node does not serve");
    }
    touched.set(entry->slot);
    only_drops &= entry->effects == kDropEffect && entry->slot != kLibrarySlot;
    if (only_drops) dropped.push_back(entry->slot);
  }
  if (only_drops && rest.empty()) {
    for (const Slot slot : dropped) call.db.flush_slot(slot);
    return call.reply.ok();
  }
  if (call.executor.host().out_of_memory())
    return call.fail("OOM command not allowed when used memory > 'maxmemory'.");
  // A trial on an empty keyspace first, since entries cannot be taken back.
  if (!rest.empty() || !keyspace::Keyspace().apply(entries))
    return call.fail("ERR The entries are malformed");

  QUORATE_CHECK(call.db.apply(entries));
  parts.replica.executed(entries);
  call.executor.parts().slots_rewritten([&](Slot slot) { return touched[slot]; });
  call.executor.parts().current.wrote = true;
  extras.importing.emplace(parts.imports, tenure);
  call.reply.ok();
}

constexpr std::uint32_t kFlags = kNoMulti | kAdmin;
constexpr Command kCommands[] = {
    {"quorate|export", -2, kFlags, Group::kCluster, kNoKeys, export_entries, "[CHANGES [tenure offset]]",
     "Returns the next part of a backup of this primary's slots, or of its stream of changes.",
     needs<Access::kRead>},
    {"quorate|import", 3, kFlags, Group::kCluster, kNoKeys, import_entries, "entries",
     "Applies part of a backup.", needs<Access::kWrite>},
};

}  // namespace

Family backup_commands() { return kCommands; }

}  // namespace quorate::node
