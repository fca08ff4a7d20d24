#include "tools/standby/attach.h"

#include <fmt/core.h>

#include <thread>

#include "os/clock.h"
#include "os/entropy.h"
#include "tools/admin/live_changes.h"
#include "tools/standby/set_aside.h"

namespace quorate::standby {
namespace {

constexpr Duration kCaughtUpWithin = 1s;
constexpr Duration kLookAtCopyEvery = 100ms;
constexpr Duration kShowCopyEvery = 5s;
constexpr Duration kLongestStandstill = 60s;

// Gives the visitor's nodes a login at the host's. The password is new, so no earlier standby has it.
void introduce(Region& visitor, Region& host, const std::vector<Address>& host_nodes) {
  const Contact contact{host_nodes, fmt::format("{:016x}{:016x}", os::entropy(), os::entropy())};
  tools::EveryNode hosts(tools::Session(host.address(), host.access()));
  tools::share_user(
      hosts,
      {.name = std::string(kPeerUser), .rules = {"reset", "on", ">" + contact.password, "+quorate|peer"}},
      host.access());
  tools::EveryNode visitors(tools::Session(visitor.address(), visitor.access()));
  if (visitors.ask({"QUORATE", "STANDBY", "CONTACT", std::to_string(os::unix_micros()), encoded(contact)}) ==
      0)
    throw std::runtime_error("no node has taken the other side's addresses:" + visitors.troubles());
}

void await_catch_up(Region& standby, Region& source) {
  std::tuple<std::size_t, std::uint64_t> progress;
  Instant moved_at = os::now(), shown_at = moved_at;
  for (;; std::this_thread::sleep_for(kLookAtCopyEvery)) {
    const Survey survey = standby.survey();
    if (survey.any(&Pairing::is_source)) throw std::runtime_error("the standby has been promoted meanwhile");
    if (survey.any(&Pairing::halted))
      throw std::runtime_error(
          "the standby has halted, since the source was recovered; run this command again");
    const auto is_placed = [](const Pairing& slot) {
      return slot.is_standby() && slot.data == Pairing::Data::kPlaced;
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

// Those that do not follow, and will not begin to by themselves.
SlotSet diverged(const Survey& standby, const Survey& source) {
  SlotSet slots = standby.pairings.where(
      [&](const Pairing& own) { return own.peer == source.side && !own.is_standby(); });
  for (const auto& row : source.pairings.of(unrecovered(source.cursors, standby.lineage))) {
    const auto has_handed_over = [&](const Pairing& own) { return row.value.handed > own.generation; };
    slots = slots - standby.pairings.where(has_handed_over, row.slots);
  }
  return slots;
}

}  // namespace

void attach(Region& standby, Region& source, const std::filesystem::path& folder,
            const std::function<void(const std::string&)>& confirm) {
  const Survey own = standby.survey(), theirs = source.survey();
  const std::string name = standby.address().text(), source_name = source.address().text();
  const Generation generation = theirs.highest(&Pairing::generation);
  const bool turns = !diverged(own, theirs).empty();
  if (own.side == theirs.side) throw std::runtime_error("both addresses are of the same cluster");
  if (!theirs.all(&Pairing::is_source))
    throw std::runtime_error(fmt::format("{} is not a source; see quorate promote", source_name));
  if (own.keys != 0 && !own.any([&](const Pairing& slot) { return slot.peer == theirs.side; }))
    throw std::runtime_error(fmt::format("a new standby must be empty, and {} has {} keys", name, own.keys));
  if (turns &&
      own.any([&](const Pairing& slot) { return !slot.is_standby() && slot.generation >= generation; }))
    throw std::runtime_error(
        fmt::format("{} was promoted after {}, so swap the two addresses", name, source_name));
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

  introduce(standby, source, theirs.own_nodes);
  introduce(source, standby, own.own_nodes);
  if (turns) {
    const Generation promise = std::max(generation, own.highest(&Pairing::promised));
    set_aside(standby, standby.take({Step::Kind::kStop, own.side, theirs.side, promise}), theirs.cursors,
              folder);
    standby.take({Step::Kind::kTurn, own.side, theirs.side, generation, theirs.token, theirs.lineage});
  }
  if (resumes) {
    if (!turns) set_aside_standby(standby, folder);
    standby.take({Step::Kind::kResume, own.side, theirs.side, generation, theirs.token, theirs.lineage});
  }
  standby.take({Step::Kind::kJoin, own.side, theirs.side, generation, theirs.token});
  source.take({Step::Kind::kLead, theirs.side, own.side});
  await_catch_up(standby, source);
}

}  // namespace quorate::standby
