#include "cluster/coordination/teller.h"

#include <algorithm>
#include <iterator>

#include "base/testing.h"
#include "cluster/coordination/precincts.h"
#include "cluster/wire/packer.h"

namespace quorate::cluster {

// Null if this node's map knows better than the accuser's.
const NodeEntry* Teller::suspect_in(const Question& question) const {
  const NodeEntry* entry = question.accusation ? map_.node_of(question.accusation->run) : nullptr;
  return entry && entry->alive() && entry != &map_.self() ? entry : nullptr;
}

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
  errand.seats = agenda.seats;
  errand.until = timers_.now() + timing_.petition_lasts;
  if (agenda.to == Tier::kCaptain) return pass_on(errand, agenda);
  // The coordinator paces its rounds by the answers, and silence is slow to find.
  const auto of_silence = [](const Question& question) {
    return question.accusation && !question.accusation->refused;
  };
  if (std::ranges::all_of(agenda.questions, of_silence)) errand.count_at = timers_.now();
  for (const Question& question : agenda.questions) {
    errand.waiting.emplace(question.serial, question);
    if (const NodeEntry* suspect = suspect_in(question)) prober_.check(*suspect, *question.accusation);
  }
}

void Teller::pass_on(Errand& errand, Agenda agenda) {
  QUORATE_PROBE("agenda_by_captains");
  Suspects suspects;
  for (const Question& question : agenda.questions) suspects.insert(suspect_in(question));
  agenda.from = Tier::kCaptain;
  agenda.to = Tier::kTeller;
  for (const Precinct& precinct : precincts(map_, suspects, errand.seats)) {
    const NodeEntry* teller = precinct.tellers.front();
    agenda.seats = precinct.seats;
    if (teller->alive()) outbox_.send(teller->id, agenda);
    if (teller->alive() && !suspects.contains(teller)) await(errand, 1);
  }
}

// Those that are still owed after so long will not come.
void Teller::await(Errand& errand, std::size_t answers) {
  if (timers_.reached(errand.polled_at + timing_.repeat_first)) errand.unanswered = 0;
  errand.unanswered += answers;
  errand.polled_at = timers_.now();
}

void Teller::sift(Errand& errand) {
  const Instant now = timers_.now();
  std::erase_if(errand.waiting, [&](const auto& pair) {
    const auto& [serial, question] = pair;
    const NodeEntry* suspect = suspect_in(question);
    const std::optional<bool> found = suspect ? prober_.finding(*suspect) : !question.accusation;
    if (found == true) errand.ready.push_back(question);
    if (found == false) {
      for (const std::uint16_t seat : errand.seats) errand.answers[seat].refused.push_back(serial);
      errand.count_at = std::min(errand.count_at, now + timing_.gather);
    }
    return found.has_value();
  });
  if (!errand.ready.empty())
    errand.poll_at = std::min(errand.poll_at, errand.waiting.empty() ? now : now + timing_.gather);
}

void Teller::poll(Errand& errand) {
  std::vector<NodeId> voters;
  for (const std::uint16_t seat : errand.seats) voters.push_back(map_.roll().seats[seat].node);
  Packer<Agenda> packer({errand.round, Tier::kTeller, Tier::kVoter});
  for (const Question& question : std::exchange(errand.ready, {})) packer.add(&Agenda::questions, question);
  for (const Agenda& agenda : packer.packs()) outbox_.send(voters, agenda);
  await(errand, voters.size() * packer.packs().size());
  errand.poll_at = kNever;
}

// The first answer waits for the others half as long as it took itself.
void Teller::on(const Sender& from, const Count& count) {
  const auto found = errands_.find({count.round.coordinator, count.to});
  if (found == errands_.end() || found->second.asker.roll != from.roll) return;
  Errand& errand = found->second;
  for (const Count::Bloc& bloc : count.blocs) {
    for (const std::uint16_t seat : bloc.seats) {
      for (const auto list : {&Answers::reported, &Answers::voted, &Answers::refused})
        std::ranges::copy(bloc.answers.*list, std::back_inserter(errand.answers[seat].*list));
    }
  }
  errand.unanswered -= std::min<std::size_t>(errand.unanswered, 1);
  const Duration wait =
      std::clamp((timers_.now() - errand.polled_at) / 2, timing_.gather, 5 * timing_.gather);
  errand.count_at = std::min(errand.count_at, timers_.now() + (errand.unanswered == 0 ? 0us : wait));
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
    return pair.second.asker.roll != map_.roll().number || timers_.reached(pair.second.until);
  });
  for (auto& [key, errand] : errands_) {
    sift(errand);
    if (timers_.reached_or_wake(errand.poll_at)) poll(errand);
    if (timers_.reached_or_wake(errand.count_at)) send_count(errand);
  }
}

}  // namespace quorate::cluster
