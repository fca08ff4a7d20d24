#include "cluster/coordination/teller.h"

#include <algorithm>
#include <iterator>

#include "base/testing.h"
#include "cluster/coordination/precincts.h"
#include "cluster/wire/packer.h"

namespace quorate::cluster {

void Teller::on(const Sender& asker, const Agenda& agenda) {
  const Roll& roll = map_.roll();
  if (asker.roll < roll.number)
    outbox_.reply(asker, Count{agenda.round, agenda.from});  // Its header says so.
  const auto on_roll = [&](std::uint16_t seat) { return seat < roll.seats.size(); };
  if (asker.roll != roll.number || !std::ranges::all_of(agenda.seats, on_roll)) return;
  Errand& errand = errands_[{agenda.round.coordinator, agenda.to}];
  if (errand.asker.roll != asker.roll) errand = {};
  errand.asker = asker;
  errand.askers_tier = agenda.from;
  errand.round = {agenda.round.coordinator, std::max(errand.round.number, agenda.round.number)};
  errand.polled_at = timers_.now();
  Suspects suspects;
  for (const Question& question : agenda.questions) {
    if (question.accusation) suspects.insert(map_.node_of(question.accusation->run));
  }
  errand.expected.clear();
  std::ranges::copy_if(agenda.seats, std::back_inserter(errand.expected), [&](std::uint16_t seat) {
    const NodeEntry* voter = map_.node(roll.seats[seat].node);
    return voter && voter->alive() && !suspects.contains(voter);
  });
  errand.awaited = errand.expected;
  // The coordinator paces its rounds by the answers, and silence is slow to find.
  const auto of_silence = [](const Question& question) {
    return question.accusation && !question.accusation->refused;
  };
  if (std::ranges::all_of(agenda.questions, of_silence)) errand.count_at = timers_.now();
  agenda.to == Tier::kCaptain ? pass_on(agenda, suspects) : poll(agenda);
}

void Teller::pass_on(Agenda agenda, const Suspects& suspects) {
  QUORATE_PROBE("agenda_by_captains");
  agenda.from = Tier::kCaptain;
  agenda.to = Tier::kTeller;
  for (const Precinct& precinct : precincts(map_, suspects, agenda.seats)) {
    agenda.seats = precinct.seats;
    if (const NodeEntry* teller = precinct.tellers.front(); teller->alive()) outbox_.send(teller->id, agenda);
  }
}

void Teller::poll(Agenda agenda) {
  std::vector<NodeId> voters;
  for (const std::uint16_t seat : std::exchange(agenda.seats, {}))
    voters.push_back(map_.roll().seats[seat].node);
  agenda.from = Tier::kTeller;
  agenda.to = Tier::kVoter;
  outbox_.send(voters, std::move(agenda));
}

// The first answer waits for the others half as long as it took itself.
void Teller::on(const Sender& from, const Count& count) {
  const auto found = errands_.find({count.round.coordinator, count.to});
  if (found == errands_.end() || found->second.asker.roll != from.roll || count.blocs.empty()) return;
  Errand& errand = found->second;
  if (errand.awaited.empty()) errand.awaited = errand.expected;
  for (const Count::Bloc& bloc : count.blocs) {
    for (const std::uint16_t seat : bloc.seats) {
      std::erase(errand.awaited, seat);
      for (const auto list : {&Answers::reported, &Answers::voted, &Answers::refused})
        std::ranges::copy(bloc.answers.*list, std::back_inserter(errand.answers[seat].*list));
    }
  }
  const Duration wait =
      std::clamp((timers_.now() - errand.polled_at) / 2, timing_.gather, 5 * timing_.gather);
  errand.count_at = std::min(errand.count_at, timers_.now() + (errand.awaited.empty() ? 0us : wait));
}

void Teller::send_count(Errand& errand) {
  std::map<Answers, std::vector<std::uint16_t>> alike;
  for (auto& [seat, answers] : std::exchange(errand.answers, {})) alike[std::move(answers)].push_back(seat);
  const Count blank{errand.round, errand.askers_tier};
  Packer<Count> packer(blank);
  for (const auto& [answers, seats] : alike) {
    if (answers != Answers()) packer.add(&Count::blocs, {seats, answers});
  }
  if (packer.packs().empty()) outbox_.reply(errand.asker, blank);
  for (const Count& count : packer.packs()) outbox_.reply(errand.asker, count);
  errand.count_at = kNever;
}

void Teller::turn() {
  std::erase_if(errands_, [this](const auto& pair) {
    return pair.second.asker.roll != map_.roll().number ||
           timers_.reached(pair.second.polled_at + timing_.petition_lasts);
  });
  for (auto& [key, errand] : errands_) {
    if (timers_.reached_or_wake(errand.count_at)) send_count(errand);
  }
}

}  // namespace quorate::cluster
