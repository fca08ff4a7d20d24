#include "tools/standby/attach.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "os/clock.h"
#include "tools/standby/logins.h"
#include "tools/standby/set_aside.h"

namespace quorate::standby {
namespace {

constexpr Duration kCaughtUpWithin = 1s;
constexpr Duration kLookAtCopyEvery = 100ms;
constexpr Duration kShowCopyEvery = 5s;
constexpr Duration kLongestStandstill = 60s;

void await_catch_up(Region& standby, Region& source, const std::function<void(const Survey&)>& recopy) {
  std::tuple<std::size_t, std::uint64_t> progress;
  Instant moved_at = os::now(), shown_at = moved_at;
  for (;; std::this_thread::sleep_for(kLookAtCopyEvery)) {
    const Survey survey = standby.survey();
    if (survey.any(&Pairing::is_source)) throw std::runtime_error("the standby has been promoted meanwhile");
    if (survey.any(&Pairing::halted))
      throw std::runtime_error(
          "the standby has halted, since the source was recovered; run this command again");
    if (!survey.oversized.empty()) {
      recopy(survey);
      moved_at = os::now();
      continue;
    }
    const auto is_placed = [](const Pairing& slot) {
      return slot.is_standby() && slot.data == Pairing::Data::kPlaced && !slot.behind;
    };
    // Slots that had halted keep their old cursors until they are copied.
    const feed::Lineage accepted = survey.highest(&Pairing::accepted);
    const SlotSet renewed =
        survey.cursors.where([&](const auto& cursor) { return cursor && cursor->lineage() == accepted; });
    const std::size_t copied = survey.pairings.where(is_placed).size();
    if (copied == kSlotCount && survey.lags_under(kCaughtUpWithin) &&
        source.survey().lags_under(kCaughtUpWithin)) {
      return fmt::print("{} is a standby of {}. It has {} keys, and is {} ms behind.\n",
                        standby.address().text(), source.address().text(), survey.keys, *survey.lag_ms);
    }
    const Instant now = os::now();
    if (const std::tuple latest(copied + renewed.size(), survey.keys);
        std::exchange(progress, latest) != latest)
      moved_at = now;
    if (now > moved_at + kLongestStandstill)
      throw std::runtime_error("the standby is not catching up, though its nodes go on trying. " +
                               survey.trouble);
    if (now < shown_at + kShowCopyEvery) continue;
    fmt::print("{} keys; {} of {} slots are copied. {}\n", survey.keys, copied, kSlotCount,
               moved_at < shown_at + kLookAtCopyEvery ? survey.trouble : "");
    std::fflush(stdout);
    shown_at = now;
  }
}

// An interrupted run, or a shard of 0.3.0, leaves a source's slots in different generations. A slot would
// take a later one at its standby for a promotion.
Generation lowest_generation(const Survey& source) {
  Generation lowest = source.highest(&Pairing::generation);
  for (const auto& row : source.pairings.of(source.slots)) lowest = std::min(lowest, row.value.generation);
  return lowest;
}

// Zero, unless a cluster that joins has promises from an earlier life, which a recovery would take for the
// pair's.
Generation first_generation(const Survey& standby, const Survey& source) {
  const bool has_past = standby.any([&](const Pairing& slot) {
    return (slot.peer != source.side || slot.peer_retired || slot.is_partial()) &&
           slot.promised > source.highest(&Pairing::generation);
  });
  const bool is_half_raised = lowest_generation(source) != source.highest(&Pairing::generation);
  return has_past || is_half_raised ? planned_generation(source, standby) : Generation();
}

std::vector<Side> peers_in(const Survey& survey) {
  std::set<Side> peers;
  for (const auto& row : survey.pairings.of(survey.slots)) peers.insert(row.value.peer);
  return {peers.begin(), peers.end()};
}

bool is_paired_with(const Survey& source, Side standby) {
  return source.all([&](const Pairing& slot) { return slot.peer == standby && !slot.peer_retired; });
}

// Only the standby that the source's slots name may get its logins, or the source would watch another
// cluster.
void introduce(Region& standby, const Survey& own, Region& source, const Survey& theirs) {
  const std::vector<Side> known = peers_in(own);
  const auto has_left = [&](const Pairing& slot) {
    return slot.peer != theirs.side && std::ranges::count(known, slot.peer) == 0;
  };
  exchange_logins({source, theirs.own_nodes}, {standby, own.own_nodes}, [&] {
    if (!is_paired_with(source.survey(), own.side) || standby.survey().any(has_left))
      throw std::runtime_error("one of the clusters has been paired or unpaired meanwhile");
  });
}

}  // namespace

void attach(Region& standby, Region& source, const std::filesystem::path& wanted_folder,
            const std::function<void(const std::string&)>& confirm) {
  const std::filesystem::path folder = unused_folder(wanted_folder);
  const Survey own = standby.survey(), theirs = source.survey();
  const std::string name = standby.address().text(), source_name = source.address().text();
  const Generation generation = lowest_generation(theirs);
  // An interrupted run may have joined some of its shards.
  const bool is_on_its_own = own.any(&Pairing::peer_retired) && own.all([&](const Pairing& slot) {
    return slot.peer == theirs.side && (slot.peer_retired || slot.is_standby());
  });
  const bool turns = !diverged(own, theirs).empty() && !(is_on_its_own && own.keys == own.copied_keys);
  if (own.side == theirs.side) throw std::runtime_error("both addresses are of the same cluster");
  if (!theirs.all(&Pairing::is_source))
    throw std::runtime_error(fmt::format("{} is not a source; see quorate promote", source_name));
  if (own.keys != 0 && !own.any([&](const Pairing& slot) { return slot.peer == theirs.side; }))
    throw std::runtime_error(fmt::format("a new standby must be empty, and {} has {} keys", name, own.keys));
  if (turns &&
      own.any([&](const Pairing& slot) { return !slot.is_standby() && slot.generation >= generation; }))
    throw std::runtime_error(fmt::format(
        "{0} was promoted after {1}, so nothing was changed. To give up the data of {0}, unpair it, empty it "
        "and run this again. To give up the data of {1} instead, swap the two addresses",
        name, source_name));
  if (turns && is_on_its_own)
    confirm(fmt::format(
        "{} is a source of its own. This stops it, saves its data in {}, and then replaces that data.", name,
        folder.string()));
  if (theirs.any(
          [&](const Pairing& slot) { return slot.peer && slot.peer != own.side && !slot.peer_retired; }))
    confirm(fmt::format("{} has another standby, which must never be promoted after this.", source_name));
  const bool resumes = own.any(&Pairing::halted);
  if (resumes) {
    confirm(
        fmt::format("{1} was recovered, and may lack confirmed writes that {0} has. This saves the data of "
                    "{0} in {2}, and "
                    "then replaces it. To serve that data instead, run: quorate promote {0} --source-gone",
                    name, source_name, folder.string()));
  }

  // A question may have been open for long. The nodes would refuse the steps, but only after the logins
  // change.
  if (peers_in(standby.survey()) != peers_in(own) || peers_in(source.survey()) != peers_in(theirs))
    throw std::runtime_error("one of the clusters has been paired meanwhile, so nothing was changed");
  require_rights(source);
  require_rights(standby);
  keep_deposed_login(standby, own, theirs.side);
  keep_deposed_login(source, theirs, own.side);
  const bool was_paired = is_paired_with(theirs, own.side);
  if (was_paired) introduce(standby, own, source, theirs);
  if (turns) {
    const Generation promise = std::max(generation, own.highest(&Pairing::promised));
    set_aside(standby, standby.take({Step::Kind::kStop, own.side, theirs.side, promise}), theirs.cursors,
              folder);
    standby.take({Step::Kind::kTurn, own.side, theirs.side, generation, theirs.token, theirs.lineage});
  }
  if (resumes) {
    if (!turns) set_aside_standby(standby, own, folder);
    standby.take({Step::Kind::kResume, own.side, theirs.side, generation, theirs.token, theirs.lineage});
  }
  Step join{Step::Kind::kJoin, own.side, theirs.side, generation, theirs.token};
  join.known_peers = peers_in(own);
  // The source would stop on seeing the promotion by which that cluster went its own way.
  if (is_on_its_own) standby.take(join);
  // The source must look out for a promotion before it has a standby to promote.
  Step lead{Step::Kind::kLead, theirs.side, own.side, first_generation(own, theirs)};
  lead.known_peers = peers_in(theirs);
  const Survey led = source.take(lead);
  if (!was_paired) introduce(standby, own, source, theirs);
  join.generation = lowest_generation(led);
  standby.take(join);
  drop_needless_deposed_login(source);
  bool is_saved = turns || resumes;
  await_catch_up(standby, source, [&](const Survey& stuck) {
    if (!stuck.functions.where(std::logical_not()).empty())
      throw std::runtime_error(fmt::format("upgrade the nodes of {} to copy so large a slot again", name));
    if (!std::exchange(is_saved, true)) {
      confirm(fmt::format(
          "Slots {0:.200} are so large that {1} cannot keep their old state while it copies them. This "
          "saves its data in {2}. It then cannot be promoted until those slots are copied.",
          stuck.oversized.text(), name, folder.string()));
      set_aside_standby(standby, stuck, folder);
    }
    // The standby must stay promotable if its source has been lost meanwhile.
    if (source.survey().lineage != theirs.lineage)
      throw std::runtime_error("the source has been recovered meanwhile; run this command again");
    Step recopy{Step::Kind::kRecopy, own.side, theirs.side, stuck.highest(&Pairing::promised)};
    recopy.spared = SlotSet::all() - stuck.oversized;
    standby.take(recopy);
  });
}

}  // namespace quorate::standby
