// QUORATE EXPORT, IMPORT and HOLD, on which quorate backup, restore and migrate are built.
#include "node/commands/backup_commands.h"

#include <fmt/core.h>

#include <bitset>

#include "base/check.h"
#include "base/entry.h"
#include "base/numbers.h"
#include "base/protocol.h"
#include "commands/arguments.h"
#include "commands/once.h"
#include "commands/parts.h"
#include "keyspace/apply.h"
#include "keyspace/keyspace.h"
#include "keyspace/library.h"
#include "keyspace/message_effects.h"
#include "keyspace/slot_size.h"
#include "node/clients/paced_export.h"
#include "node/commands/families.h"
#include "node/commands/feed_command.h"
#include "resp/refusals.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)
using keyspace::Hold;
using Step = replication::Export::Step;

const FamilyParts::Backup& backup_parts(const Call& call) { return families_of(call).backup; }

constexpr std::size_t kLongestToken = 64;
constexpr std::size_t kLargestImport = 600 << 20;
constexpr std::size_t kLargestInParts = 1100 << 20;  // An entry may be as long as the longest request.
constexpr std::string_view kRestoring = text_of(resp::Reason::kExportWhileRestoring);
constexpr std::string_view kNotServed = "ERR An entry is for a slot that this node does not serve";
constexpr std::string_view kRecoveredSince = "ERR This shard has been recovered since the restore began";
constexpr std::string_view kMalformed = "ERR The entries are malformed";
constexpr std::string_view kOutOfMemory = text_of(resp::Reason::kOutOfMemory);
// A full node takes entries that hold only this, which empties a slot.
constexpr std::string_view kDropEffect("\x01\0", 2);

const SlotSet& owned_slots(const Call& call) { return backup_parts(call).replica.view()->slots; }

bool refuse_if_withheld(Call& call) {
  // Halted slots are exported as they are, since they have to be set aside.
  if (const replication::Withheld* const all = call.db.withheld();
      all && !((all->uncopied & owned_slots(call)) -
               call.db.pairings().where(std::mem_fn(&keyspace::Pairing::halted)))
                  .empty())
    return call.fail(text_of(resp::Reason::kUncopied)), true;
  const SlotSet restoring = call.db.holds().withheld().restoring & owned_slots(call);
  const SlotSet& migrating = call.db.holds().withheld().migrating;
  if (restoring.empty() && (migrating & owned_slots(call)).empty()) return false;
  call.fail(restoring.empty() ? text_of(resp::Reason::kMigrating) : kRestoring);
  return true;
}

// Any node can tell a feed's reader whom to ask.
void export_needs(Executor&, const Session&, Args args, Need& need) {
  need.access = args.size() > 2 && is_word(args[2], "feed") ? Access::kNone : Access::kRead;
}

void import_needs(Executor&, const Session&, Args, Need& need) { need.access = Access::kWrite; }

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
  if (call.size() > 2 && call.is(2, "feed")) return export_feed(call, call.size() == 4 ? call[3] : "");
  // A side of a pair whose data is about to be replaced can finish no restore, so it is saved as it is.
  const bool as_is = call.size() == 3 && call.is(2, "asis");
  if (!as_is && refuse_if_withheld(call)) return;
  const bool starts_changes = call.size() > 2 && !as_is;
  replication::ShardCopy& replica = backup_parts(call).replica;
  Connection& client = client_of(call);
  std::shared_ptr<PacedExport>& exporting = client.extras().exporting;
  if (starts_changes) {
    const std::optional<Position> from = read_start(call, replica.stats().status.position);
    if (!from) return;
    exporting = std::make_shared<PacedExport>(replica.export_changes(*from));
  }
  if (!exporting) exporting = std::make_shared<PacedExport>(replica.begin_export());
  replication::Export* const source = &exporting->source();
  const std::size_t mark = client.out().size();
  std::string entries;
  const Step step = !source->needs() ? Step::kLost : starts_changes ? Step::kMore : source->next(entries);
  if (step == Step::kLost) {
    return call.fail("ERR The export was cut off by a failover, a slot move or its own slowness");
  }
  call.reply.array(source->has_snapshot() ? 3 : 5);
  call.reply.integer(step == Step::kDone ? 1 : 0);
  call.reply.bulk(replica.view()->slots.text());
  call.reply.bulk(source->has_snapshot() ? keyspace::without_messages(std::move(entries))
                                         : keyspace::with_blanks_for_messages(std::move(entries)));
  if (source->has_snapshot()) {
    exporting->replied(client.out().size() - mark);
    if (!call.may_block || step == Step::kDone) return;
    // The reply is whole, so only the next request waits.
    return answer_when(call, [&](resp::Writer&, Instant now) { return exporting->waits_until(client, now); });
  }
  call.reply.integer(static_cast<std::int64_t>(source->position().tenure.value));
  call.reply.integer(static_cast<std::int64_t>(source->position().offset.value));
}

// Entries cannot be taken back, so they are read through first.
bool well_formed(std::string_view entries) {
  return keyspace::visit_effects(entries, [](Slot, std::string_view, keyspace::EffectCode) {});
}

std::string_view claims_value(const Call& call) {
  return keyspace::library_value(call.db.store(), keyspace::kClaimsKey);
}

void replicate(Call& call, std::string_view applied) {
  backup_parts(call).replica.executed(applied);
  call.executor.parts().current.wrote = true;
}

void execute(Call& call, std::string imported) {
  std::string entries = keyspace::without_messages(std::move(imported));
  const keyspace::Pairings pairings = call.db.pairings();
  const keyspace::Cursors cursors = keyspace::cursors_in(call.db.store());
  const std::string claims(claims_value(call));
  const std::string arrivals(keyspace::library_value(call.db.store(), keyspace::kArrivalsKey));
  const keyspace::FlushMark flushes = keyspace::flushes_in(call.db.store());
  QUORATE_CHECK(call.db.apply(entries));
  // An import may replace the library slot, but the slots keep their roles (B1) and their claims (M2),
  // and the shard keeps its flushes (K2).
  std::string tables;
  keyspace::describe_flushes(call.db.store(), flushes, tables);
  if (call.db.pairings() != pairings) {
    keyspace::describe(pairings, tables);
    keyspace::describe(cursors, tables);
  }
  if (claims_value(call) != claims) keyspace::describe_library_value(keyspace::kClaimsKey, claims, tables);
  if (keyspace::library_value(call.db.store(), keyspace::kArrivalsKey) != arrivals)
    keyspace::describe_library_value(keyspace::kArrivalsKey, arrivals, tables);
  if (!tables.empty()) {
    QUORATE_CHECK(call.db.apply(tables));
    entries = fmt::format("{}{}{}{}", kGroupOpening, entries, tables, kGroupClosing);
  }
  replicate(call, entries);
}

RunNumber latest_run(const Call& call) {
  const replication::View& view = *backup_parts(call).replica.view();
  return {families_of(call).cluster.service.router.routing().cluster, view.shard, view.tenure,
          backup_parts(call).imports.last_ticket()};
}

RunNumber issue_run(const Call& call) {
  backup_parts(call).imports.issue_ticket();
  return latest_run(call);
}

SlotClaims claims_of(const Call& call) { return {claims_value(call), latest_run(call)}; }

void write_table(Call& call, std::string_view key, std::string_view value) {
  std::string entry;
  keyspace::describe_library_value(key, value, entry);
  QUORATE_CHECK(call.db.apply(entry));
  replicate(call, entry);
}

// From now on, no earlier run may touch those slots.
void grant(Call& call, const SlotClaim& claim) {
  const std::string value = claims_of(call).with(claim);
  if (value != claims_value(call)) write_table(call, keyspace::kClaimsKey, value);
}

// Slots that have moved here are only for the runs that begin from now on.
void admit_arrivals(Call& call) {
  const SlotSet arrivals = keyspace::arrivals_in(call.db.store());
  if (arrivals.empty()) return;
  grant(call, {issue_run(call), arrivals});
  write_table(call, keyspace::kArrivalsKey, "");
}

std::optional<SlotSet> read_slots(std::string_view text) try {
  return parse_slots(text);
} catch (const std::invalid_argument&) {
  return std::nullopt;
}

// A recovery may have kept a run's claim, and only some of what the run had written.
bool refuse_claim(Call& call, const SlotClaim& claim) {
  const RunNumber latest = latest_run(call);
  if (claim.run.shard != latest.shard) return call.fail("ERR Those slots have moved to another shard"), true;
  if (claim.run.cluster != latest.cluster || claim.run.tenure < backup_parts(call).replica.view()->recovery)
    return call.fail(kRecoveredSince), true;
  if (!claims_of(call).allow(claim) || !(keyspace::arrivals_in(call.db.store()) & claim.slots).empty())
    return call.fail(text_of(resp::Reason::kNoRestore)), true;
  return false;
}

// CLAIM run slots [pattern] begins each connection of a restore.
void claim_slots(Call& call) {
  const std::optional<RunNumber> run = decoded<RunNumber>(call[3]);
  const std::optional<SlotSet> slots = read_slots(call[4]);
  if (!run || !slots) return call.fail(kSyntaxError);
  if (call.session.gateway) return call.fail("ERR A gateway's link cannot claim slots");
  const SlotClaim claim{*run, *slots};
  if (refuse_claim(call, claim)) return;
  grant(call, claim);
  client_of(call).extras().importing.claim = claim;
  client_of(call).extras().importing.pattern = call.size() == 6 ? std::optional(call[5]) : std::nullopt;
  call.reply.ok();
}

// One entry, which has those effects of the library slot and then gives the restore its slots.
std::string entry_for_restore(const Call& call, std::string_view effects, const SlotSet& slots) {
  std::string mark, entry;
  call.db.holds().with_restore(call[3], slots, owned_slots(call)).describe(mark);
  begin_entry(entry, kLibrarySlot);
  entry.append(effects).append(mark, kEntryHeaderSize);
  end_entry(entry, 0);
  return entry;
}

// A token is the tenure and a ticket, so no two of a shard are alike.
std::string token_prefix(const Call& call) {
  return fmt::format("{}-", backup_parts(call).replica.view()->tenure.value);
}

// A recovery may have kept the restore's mark, and only some of what it had loaded.
bool refuse_after_recovery(Call& call) {
  const std::optional<Tenure> recovery = call.executor.host().latest_recovery();
  const auto began = parse_decimal<std::uint64_t>(call[3].substr(0, call[3].find('-')));
  if (recovery && (!began || Tenure(*began) >= *recovery)) return false;
  call.fail(recovery ? kRecoveredSince : "TRYAGAIN This node has only just taken over");
  return true;
}

bool use_token(const Call& call) {
  const std::string prefix = token_prefix(call);
  const auto ticket = call[3].starts_with(prefix)
                          ? parse_decimal<std::uint64_t>(call[3].substr(prefix.size()))
                          : std::nullopt;
  return ticket && backup_parts(call).imports.use_ticket(*ticket);
}

void begin_restore(Call& call) {
  const bool replace = call.size() == 6 && call.is(5, "replace");
  if (call.size() != (replace ? 6 : 5)) return call.fail(kSyntaxError);
  const std::optional<SlotSet> named = read_slots(call[4]);
  if (!named) return call.fail(kSyntaxError);
  const SlotSet& slots = *named;
  const replication::View& view = *backup_parts(call).replica.view();
  const SlotSet& restoring = call.db.holds().withheld().restoring;
  const SlotSet& migrating = call.db.holds().withheld().migrating;
  const SlotSet served = slots - restoring;
  if (slots.empty() || !(slots - view.slots).empty())
    return call.fail("ERR This node does not serve those slots");
  // A move that has a withheld slot has not started, and waits for a restore to end.
  const bool held_up = view.outgoing && !(view.outgoing->slots & restoring).empty();
  if (view.outgoing && !held_up && !(view.outgoing->slots & slots).empty())
    return call.fail("ERR Those slots are moving");
  if (!(slots & migrating).empty() && !replace)
    return call.fail("ERR A migration holds those slots. With --replace, a restore takes them from it");
  std::size_t keys = 0;
  served.for_each([&](Slot slot) { keys += call.db.count(slot); });
  if (keys != 0 && !replace) return call.fail(fmt::format("ERR Those slots hold {} keys", keys));
  if (!use_token(call)) return call.fail("TRYAGAIN That token is out of date");

  if (!client_of(call).extras().importing.claim) grant(call, {issue_run(call), slots});
  execute(call, entry_for_restore(call, {}, slots));
  slots.for_each([&](Slot slot) { call.db.flush_slot(slot); });
  recorder_of(call).record(
      cluster::EventKind::kRestore,
      fmt::format("began to restore slots {:.200}, and deleted their {} keys", slots.text(), keys));
  call.reply.ok();
}

// HOLD ticket token [REPLACE] gives a migration all of the shard's slots, and names them. No client has seen
// the keys that an earlier migration has left, so REPLACE may delete those, and no others.
void begin_migration(Call& call) {
  const bool replace = call.size() == 6 && call.is(5, "replace");
  if (call.size() != (replace ? 6 : 5) || call[4].empty() || call[4].size() > kLongestToken)
    return call.fail(kSyntaxError);
  const keyspace::Holds& holds = call.db.holds();
  if (const SlotSet restoring = holds.withheld().restoring & owned_slots(call); !restoring.empty())
    return call.fail(fmt::format("ERR A restore of slots {:.100} has not ended", restoring.text()));
  const SlotSet* const own = holds.slots_of(Hold::Kind::kMigration, call[4]);
  const SlotSet taken = own != nullptr ? owned_slots(call) - *own : owned_slots(call);
  std::optional<Slot> occupied;
  (replace ? taken - holds.withheld().migrating : taken).for_each([&](Slot slot) {
    if (!occupied && call.db.count(slot) != 0) occupied = slot;
  });
  if (occupied)
    return call.fail(fmt::format("ERR Slot {} holds {} keys", *occupied, call.db.count(*occupied)));
  if (!use_token(call)) return call.fail("TRYAGAIN That token is out of date");

  grant(call, {issue_run(call), owned_slots(call)});
  // The next primary may have only the first of these entries, so the hold comes last.
  std::string entries;
  keyspace::EntryWriter drops(entries);
  taken.for_each([&](Slot slot) {
    if (call.db.count(slot) != 0) drops.add(slot, {}, keyspace::kDropSlot);
  });
  drops.close();
  holds.with_migration(call[4], taken).describe(entries);
  execute(call, entries);
  if (!taken.empty())
    recorder_of(call).record(cluster::EventKind::kRestore,
                             fmt::format("began a migration into slots {:.200}", taken.text()));
  call.reply.bulk(owned_slots(call).text());
}

void list_migrations(Call& call) {
  std::vector<Hold> holds = call.db.holds().all();
  std::erase_if(holds, [](const Hold& hold) { return hold.kind != Hold::Kind::kMigration; });
  call.reply.array(1 + holds.size());
  call.reply.bulk(owned_slots(call).text());
  for (const Hold& hold : holds) {
    call.reply.array(2);
    call.reply.bulk(hold.token);
    call.reply.bulk((hold.slots & owned_slots(call)).text());
  }
}

// LIST and RELEASE name the slots for which they speak, since others may be on their way to this shard.
void hold(Call& call) {
  if (call.is(2, "list") && call.size() == 3) return list_migrations(call);
  if (call.size() != 4 || call[3].empty() || call[3].size() > kLongestToken) return call.fail(kSyntaxError);
  if (call.is(2, "release")) {
    std::string entry;
    call.db.holds().without_migration(call[3]).describe(entry);
    execute(call, entry);
    return call.reply.bulk(owned_slots(call).text());
  }
  if (!call.is(2, "join")) return call.fail(kSyntaxError);
  if (call.session.gateway) return call.fail("ERR A gateway's link cannot join a migration");
  client_of(call).extras().migration = call[3];
  call.reply.ok();
}

void hold_needs(Executor&, const Session&, Args args, Need& need) {
  need.access = is_word(args[2], "join")   ? Access::kNone
                : is_word(args[2], "list") ? Access::kRead
                                           : Access::kWrite;
}

void open_restore(Call& call) {
  admit_arrivals(call);
  const RunNumber run = issue_run(call);
  call.reply.array(3);
  call.reply.bulk(token_prefix(call) + std::to_string(run.ticket));
  call.reply.integer(static_cast<std::int64_t>(families_of(call).size.settings.largest_request()));
  call.reply.bulk(encoded(run));
}

void take_part(Call& call) {
  std::string& begun = client_of(call).extras().importing.begun;
  if (begun.size() + call[3].size() > kLargestInParts) {
    std::string().swap(begun);
    return call.fail("ERR Too many entries at once");
  }
  begun.append(call[3]);
  call.reply.ok();
}

std::string take_entries(Call& call) {
  std::string entries = std::exchange(client_of(call).extras().importing.begun, {});
  entries += call[4];
  return entries;
}

// KEYS token entries changes keys of slots that are being served, as one request.
void put_keys(Call& call) {
  std::string entries = take_entries(call);
  if (refuse_if_withheld(call)) return;
  std::bitset<kLibrarySlot + 1> touched;
  bool served = true, puts = false;
  std::uint64_t freed = 0;
  const bool sound =
      keyspace::visit_effects(entries, [&](Slot slot, std::string_view key, keyspace::EffectCode code) {
        touched.set(slot);
        puts |= code != keyspace::kDeleteKey;
        const bool replaces =
            code == keyspace::kDeleteKey || code == keyspace::kPutString || code == keyspace::kPutObject;
        if (const keyspace::Item* const old = replaces ? call.db.peek(slot, key) : nullptr)
          freed += keyspace::estimate_bytes(*old);
      });
  for (std::string_view rest = entries; const std::optional<Entry> entry = take_entry(rest);)
    served &= owned_slots(call).contains(entry->slot);
  if (!sound) return call.fail(kMalformed);
  if (!served) return call.fail(kNotServed);
  if (puts && entries.size() > freed && call.executor.host().out_of_memory()) return call.fail(kOutOfMemory);
  if (const auto shortage = call.executor.host().shortage(); puts && shortage)
    return call.fail(text_of(*shortage));
  if (!use_token(call)) return call.fail("TRYAGAIN That token is out of date");

  if (const std::optional<std::string>& pattern = client_of(call).extras().importing.pattern) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (touched[slot]) describe_doubted_tokens(call.db, slot, *pattern, entries);
    }
  }
  entries.insert(0, kGroupOpening).append(kGroupClosing);
  execute(call, std::move(entries));
  call.executor.parts().slots_rewritten([&](Slot slot) { return touched[slot]; });
  if (!std::exchange(client_of(call).extras().importing.recorded, true))
    recorder_of(call).record(cluster::EventKind::kRestore, "began to restore the keys that match a pattern");
  call.reply.ok();
}

// LOAD takes entries of the restore's slots, and END those of the library.
void go_on_with_restore(Call& call, bool end) {
  std::string entries = take_entries(call);
  if (refuse_after_recovery(call)) return;
  const SlotSet* const own = call.db.holds().slots_of(Hold::Kind::kRestore, call[3]);
  if (own == nullptr) return call.fail(text_of(resp::Reason::kNoRestore));
  if (!well_formed(entries)) return call.fail(kMalformed);
  std::string effects;
  for (std::string_view rest = entries; const std::optional<Entry> entry = take_entry(rest);) {
    if (end ? entry->slot != kLibrarySlot : !own->contains(entry->slot)) return call.fail(kNotServed);
    if (end) effects += entry->effects;
  }
  if (end) {
    const SlotSet slots = *own;
    execute(call, entry_for_restore(call, effects, {}));
    call.executor.parts().slots_rewritten([&](Slot slot) { return slots.contains(slot); });
    recorder_of(call).record(cluster::EventKind::kRestore,
                             fmt::format("restored slots {:.200}", slots.text()));
  } else if (call.executor.host().out_of_memory()) {
    return call.fail(kOutOfMemory);
  } else {
    // Short disks do not stop it. Its slots are empty already, and its plan has made sure that the log fits.
    execute(call, std::move(entries));
  }
  call.reply.ok();
}

void import_entries(Call& call) {
  const auto& parts = backup_parts(call);
  if (refuse_if_withheld(call)) return;
  const std::string_view entries = call[2];
  if (entries.size() > kLargestImport) return call.fail("ERR Too many entries at once");
  // Another primary knew of no import, and may have expired keys that were half restored.
  std::optional<Imports::Guard>& guard = client_of(call).extras().importing.guard;
  const Tenure tenure = parts.replica.view()->tenure;
  if (guard && guard->tenure != tenure)
    return call.fail("READONLY The shard has changed its primary since this import began");
  std::string_view rest = entries;
  std::vector<Slot> dropped;
  std::bitset<kLibrarySlot + 1> touched;
  bool only_drops = true;
  while (const std::optional<Entry> entry = take_entry(rest)) {
    if (entry->slot != kLibrarySlot && !parts.replica.view()->slots.contains(entry->slot)) {
      return call.fail(kNotServed);
    }
    touched.set(entry->slot);
    only_drops &= entry->effects == kDropEffect && entry->slot != kLibrarySlot;
    if (only_drops) dropped.push_back(entry->slot);
  }
  if (only_drops && rest.empty()) {
    for (const Slot slot : dropped) call.db.flush_slot(slot);
    if (!dropped.empty())
      recorder_of(call).record(cluster::EventKind::kFlush,
                               fmt::format("emptied {} slots for an import", dropped.size()));
    return call.reply.ok();
  }
  if (call.executor.host().out_of_memory()) return call.fail(kOutOfMemory);
  if (const auto shortage = call.executor.host().shortage()) return call.fail(text_of(*shortage));
  if (!well_formed(entries)) return call.fail(kMalformed);

  execute(call, std::string(entries));
  call.executor.parts().slots_rewritten([&](Slot slot) { return touched[slot]; });
  guard.emplace(parts.imports, tenure);
  call.reply.ok();
}

void import(Call& call) {
  if (families_of(call).size.settings.read_only)
    return call.fail("ERR This cluster is set to read-only, and imports nothing; see quorate unfence");
  // M2: every step passes this check, so a run that a later one has overtaken changes nothing more.
  if (const auto& claim = client_of(call).extras().importing.claim; claim && refuse_claim(call, *claim))
    return;
  if (call.size() == 3 && !call.is(2, "open")) return import_entries(call);
  if (call.size() == 3) return open_restore(call);
  if (call.is(2, "claim") && (call.size() == 5 || call.size() == 6)) return claim_slots(call);
  if (call.is(2, "hold")) return begin_migration(call);
  if (call.is(2, "begin")) return begin_restore(call);
  if (call.is(2, "more") && call.size() == 4) return take_part(call);
  if (call.is(2, "keys") && call.size() == 5) return put_keys(call);
  if ((call.is(2, "load") || call.is(2, "end")) && call.size() == 5)
    return go_on_with_restore(call, call.is(2, "end"));
  call.fail(kSyntaxError);
}

constexpr Flags kFlags = kNoMulti | kAdmin;
constexpr Command kBackupCommands[] = {
    {"quorate|export", -2, kFlags, Group::kCluster, kNoKeys, export_entries,
     "[ASIS | CHANGES [tenure offset] | FEED request]",
     "Returns the next part of a backup of this primary's slots, or of its stream of changes.", export_needs},
    {"quorate|hold", -3, kFlags, Group::kCluster, kNoKeys, hold, "LIST | JOIN token | RELEASE token",
     "Lists the migrations that withhold this primary's slots, lets this connection read those slots, or "
     "serves them.",
     hold_needs},
    {"quorate|import", -3, kFlags, Group::kCluster, kNoKeys, import, "[step ...] entries",
     "Applies part of a backup.", import_needs},
};

}  // namespace

void overtake_restores(Call& call, const SlotSet& slots) { grant(call, {issue_run(call), slots}); }

Family backup_commands() { return kBackupCommands; }

}  // namespace quorate::node
