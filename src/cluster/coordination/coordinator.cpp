#include "cluster/coordination/coordinator.h"

#include <algorithm>

#include "base/testing.h"
#include "cluster/wire/packer.h"

namespace quorate::cluster {

// The petitioners begin again, once the header has told them of the new roll.
void Coordinator::follow_roll() {
  if (std::exchange(roll_, map_.roll().number) == map_.roll().number) return;
  for (const auto& [serial, open] : cases_) outbox_.reply(open.petitioner, Ruling{open.nonce});
  cases_.clear();
  memos_.clear();
}

// Nothing if this map knows something that the petitioner does not. It learns that when it asks the voters.
std::optional<Question> Coordinator::question_for(const Sender& from, const Petition::Request& request) {
  Question question;
  const Prepare* prepare = std::get_if<Prepare>(&request);
  if (const auto* check = std::get_if<Check>(&request)) {
    const NodeEntry* suspect = map_.node(check->node);
    if (!suspect || !suspect->alive() || suspect->run != check->run) {
      if (suspect) outbox_.reply(from, News{.nodes = {*suspect}});
      return std::nullopt;
    }
    question.accusation = {check->run, check->refused, check->rack};
    if (check->prepare) prepare = &*check->prepare;
  }
  if (prepare && prepare->evidence) learner_.learn(prepare->evidence->entry);
  if (prepare) {
    const News facts = acceptor_.missing_facts(from, *prepare);
    if (facts.nodes.empty() && facts.records.empty()) {
      question.prepare = {prepare->epoch, prepare->known, from.run};
    } else {
      outbox_.reply(from, facts);
    }
  }
  if (const auto* claim = std::get_if<Accept>(&request))
    question.claim = motion_between(map_.record(claim->record.shard()), claim->record);
  return question.accusation || question.prepare || question.claim ? std::optional(question) : std::nullopt;
}

void Coordinator::on(const Sender& from, const Petition& petition) {
  follow_roll();
  const News* news = std::get_if<News>(&petition.request);
  if (from.roll < roll_ && !news) return outbox_.reply(from, Ruling{petition.nonce});
  if ((from.roll != roll_ && !news) || memos_.size() >= kMaxCases) return;
  const auto [memo, fresh] = memos_.try_emplace(
      {from.run, petition.nonce}, Memo{{petition.nonce}, timers_.now() + timing_.petition_lasts});
  if (fresh) {
    Case opened{from, petition.nonce, petition.urgent};
    if (news) {
      bulletins_.add(*news, petition.urgent);
      return rule(opened, Outcome::kCarried);
    }
    std::optional<Question> question = question_for(from, petition.request);
    if (!question) return rule(opened, Outcome::kGivenUp);
    if (cases_.empty() && QUORATE_BROKEN("S22_serial")) last_serial_ = 0;
    opened.question = std::move(*question);
    opened.gained_at = timers_.now();
    opened.question.serial = ++last_serial_;
    cases_.emplace(last_serial_, std::move(opened));
  }
  if (petition.repeat) outbox_.reply(from, memo->second.ruling);
}

void Coordinator::rule(const Case& ended, Outcome outcome) {
  const auto& [serial, accusation, prepare, claim] = ended.question;
  Ruling ruling{.nonce = ended.nonce,
                .outcome = outcome,
                .reported = ended.reported,
                .epoch = prepare ? prepare->epoch
                         : claim ? claim->epoch()
                                 : Epoch(),
                .proposer = ended.petitioner.run};
  (prepare ? ruling.promised : ruling.accepted) = ended.voted;
  outbox_.reply(ended.petitioner, ruling);
  memos_[{ended.petitioner.run, ended.nonce}] = {std::move(ruling), timers_.now() + timing_.petition_lasts};
}

void Coordinator::on(const Sender& from, const Count& count) {
  follow_roll();
  if (count.round.coordinator != map_.run) return;
  pacer_.answered(count.round.number, from.node, timers_.now());
  if (from.roll != roll_) return;
  const auto on_roll = [this](std::uint16_t seat) { return seat < map_.seats(); };
  for (const auto& [seats, answers] : count.blocs) {
    if (!std::ranges::all_of(seats, on_roll)) continue;
    // Votes first, so that a ruling on reports has the promises that came with them.
    for (const auto& [serials, set] :
         {std::pair(&answers.voted, &Case::voted), std::pair(&answers.reported, &Case::reported),
          std::pair(&answers.refused, &Case::refused)}) {
      for (const std::uint64_t serial : *serials) {
        const auto found = cases_.find(serial);
        if (found == cases_.end()) continue;
        Case& open = found->second;
        const std::size_t before = open.yes().size();
        for (const std::uint16_t seat : seats) (open.*set).insert(seat);
        const std::size_t after = open.yes().size();
        if (after > before) open.gained_at = std::max(open.gained_at, timers_.now());
        if (after < map_.roll().majority()) continue;
        QUORATE_PROBE("round_carried");
        rule(open, Outcome::kCarried);
        cases_.erase(found);
      }
    }
  }
}

// Dead voters say nothing, so a split is given up once the answers have stopped. So is a case that unanswered
// rounds have held back for as long.
bool Coordinator::is_hopeless(const Case& open) {
  const NodeEntry* suspect = open.question.accusation ? map_.node_of(open.question.accusation->run) : nullptr;
  if (suspect && !suspect->alive()) {
    outbox_.reply(open.petitioner, News{.nodes = {*suspect}});
    return true;
  }
  // On a full network most silent nodes are healthy, and a sample finds that out for far less.
  if (suspect && !open.question.accusation->refused && !open.question.accusation->rack &&
      outbox_.is_rationed() && open.reported.size() <= open.refused.size())
    return true;
  if (open.tries == 0 && !open.urgent) return false;
  const std::size_t refusals = open.refused.size();
  const Duration patience =
      refusals > 0 ? timing_.first_repeat(map_.seats()) : timing_.longest_repeat(map_.seats());
  return refusals > map_.seats() - map_.roll().majority() ||
         timers_.reached_or_wake(open.gained_at + patience + 4 * pacer_.round_trip());
}

Duration Coordinator::time_to_check(const Question& question) const {
  if (!question.accusation || question.accusation->refused) return {};
  return question.accusation->rack ? timing_.rack_silence : timing_.probe_window;
}

// Each try triples the wait, so a slow network gets fewer and larger rounds.
Instant Coordinator::due(const Case& open) const {
  if (open.tries == 0)
    return open.urgent ? timers_.now()
                       : Instant(lazy_round_at_ + timing_.lazy_gap_per_node * map_.nodes().size());
  // If answers have come and then stopped, some tellers are probably dead.
  Duration wait =
      (open.yes().size() > 0 ? 5 * timing_.gather : timing_.repeat_first) + 2 * pacer_.round_trip();
  for (unsigned tries = 1; tries < open.tries && wait < timing_.repeat_longest; ++tries) wait *= 3;
  return std::max(open.asked_at, open.gained_at) + wait;
}

Suspects Coordinator::suspects() const {
  Suspects all;
  for (const auto& [serial, open] : cases_) {
    if (open.question.accusation) all.insert(map_.node_of(open.question.accusation->run));
  }
  return all;
}

void Coordinator::put(const std::vector<Case*>& cases) {
  const Suspects avoided = suspects();
  std::vector<std::size_t> sizes;
  for (const Case* open : cases) sizes.push_back(encoded(open->question).size());
  std::vector<Precinct> all = precincts(map_, avoided);
  // A captain that is dead loses many votes, so only first tries go that way.
  const bool by_captains = all.size() > kMostHostsAddressed &&
                           std::ranges::none_of(cases, [](const Case* open) { return open->tries > 0; });
  if (by_captains) all = captaincies(all, map_.self().rack);
  // Every voter's knock meets at the dead hosts, and a second try soon follows if too few were asked.
  const std::vector<std::size_t> likely = likely_answers(map_, avoided, all);
  std::vector<std::vector<bool>> asked;
  for (const Case* open : cases) {
    const std::optional<Accusation>& accusation = open->question.accusation;
    asked.push_back(accusation && accusation->refused && open->tries == 0 && avoided.size() > 1
                        ? just_enough(map_.roll(), likely, accusation->run.value % kMaxNodes)
                        : std::vector(all.size(), true));
  }
  std::size_t addressees = 0;
  for (std::size_t number = 0; number < all.size(); ++number) {
    const Precinct& precinct = all[number];
    Packer<Agenda> packer({{map_.run, pacer_.next_number()},
                           Tier::kCoordinator,
                           by_captains ? Tier::kCaptain : Tier::kTeller,
                           precinct.seats});
    unsigned tries = 0;
    for (std::size_t i = 0; i < cases.size(); ++i) {
      const Case& open = *cases[i];
      if (!asked[i][number] ||
          std::ranges::all_of(precinct.seats, [&](std::uint16_t seat) { return open.yes().contains(seat); }))
        continue;
      packer.add(&Agenda::questions, open.question, sizes[i]);
      tries = std::max(tries, open.tries);
    }
    // A first try spares itself the tellers that are FAIL. Later ones go round the precinct.
    const NodeEntry& teller = *precinct.tellers[tries % precinct.tellers.size()];
    if (packer.packs().empty() || (tries == 0 && !teller.alive())) continue;
    for (Agenda& agenda : packer.packs()) outbox_.send(teller.id, std::move(agenda));
    addressees += teller.alive() && !avoided.contains(&teller);
  }
  for (Case* open : cases) {
    open->asked_at = timers_.now();
    if (open->tries++ == 0) open->gained_at = timers_.now() + time_to_check(open->question);
    if (!open->urgent) lazy_round_at_ = timers_.now();
  }
  pacer_.sent(addressees, 2 * outbox_.round_trip(), timers_.now());
}

void Coordinator::turn() {
  follow_roll();
  if (timers_.reached(forget_at_)) {
    std::erase_if(memos_, [this](const auto& pair) { return timers_.reached(pair.second.until); });
    forget_at_ = timers_.now() + timing_.round_gap_longest;
  }
  std::erase_if(cases_, [this](const auto& pair) {
    if (!is_hopeless(pair.second)) return false;
    QUORATE_PROBE("round_given_up");
    rule(pair.second, Outcome::kGivenUp);
    return true;
  });
  if (!cases_.empty() && timers_.reached(pacer_.next_round_at(map_.seats()))) {
    std::vector<Case*> cases;
    for (auto& [serial, open] : cases_) {
      if (timers_.reached(due(open))) cases.push_back(&open);
    }
    if (!cases.empty()) put(cases);
  }
  for (const auto& [serial, open] : cases_)
    timers_.wake_by(std::max(due(open), pacer_.next_round_at(map_.seats())));
  if (timers_.reached_or_wake(bulletins_.due(pacer_.round_trip()))) bulletins_.send(suspects());
}

}  // namespace quorate::cluster
