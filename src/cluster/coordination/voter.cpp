#include "cluster/coordination/voter.h"

#include <algorithm>
#include <utility>

#include "base/testing.h"

namespace quorate::cluster {

// Null if this node's map knows better than the accuser's.
const NodeEntry* Voter::suspect_in(const Question& question) const {
  const NodeEntry* entry = question.accusation ? map_.node_of(question.accusation->run) : nullptr;
  return entry && entry->alive() && entry != &map_.self() ? entry : nullptr;
}

void Voter::on(const Sender& teller, const Agenda& agenda) {
  if (teller.roll != map_.roll().number || !map_.roll().seat_of(map_.id)) return;
  Hearing& hearing = hearings_[agenda.round.coordinator];
  if (hearing.teller.roll != teller.roll) hearing = {};
  hearing.teller = teller;
  hearing.round = agenda.round;
  for (const Question& question : agenda.questions) {
    hearing.waiting.emplace(question.serial, question);
    if (const NodeEntry* suspect = suspect_in(question))
      detector_.prober().check(*suspect, *question.accusation);
  }
}

// Whether the question's accusation holds, if it has one. Nothing means that the check goes on.
std::optional<bool> Voter::finding(const Hearing& hearing, const Question& question) const {
  if (!question.accusation || (QUORATE_BROKEN("E1_teller") && hearing.teller.node != map_.id)) return true;
  const NodeEntry* suspect = suspect_in(question);
  return suspect ? detector_.prober().finding(*suspect) : false;
}

void Voter::answer(Hearing& hearing) {
  const Sender& teller = hearing.teller;
  Answers answers;
  std::erase_if(hearing.waiting, [&](const auto& pair) {
    const auto& [serial, accusation, prepare, claim] = pair.second;
    const std::optional<bool> holds = finding(hearing, pair.second);
    if (!holds) return false;
    if (!*holds) {
      answers.refused.push_back(serial);
    } else if (accusation) {
      detector_.reported_in_a_round();
      answers.reported.push_back(serial);
      if (prepare && acceptor_.saves_promptly() && acceptor_.vote(teller, *prepare) == true)
        answers.voted.push_back(serial);
    } else if (prepare || claim) {
      const std::optional<bool> yes =
          prepare ? acceptor_.vote(teller, *prepare) : acceptor_.vote(teller, *claim);
      if (yes) (*yes ? answers.voted : answers.refused).push_back(serial);
    }
    return true;
  });
  hearing.answer_at = kNever;
  const auto seat = static_cast<std::uint16_t>(*map_.roll().seat_of(map_.id));
  const auto count_of = [&](Answers given) {
    return Count{hearing.round, Tier::kTeller, {{{seat}, std::move(given)}}};
  };
  if (answers.voted.empty() || !acceptor_.saves_promptly()) {
    outbox_.reply(teller, count_of({.reported = std::exchange(answers.reported, {}),
                                    .refused = std::exchange(answers.refused, {})}));
  }
  if (!answers.voted.empty()) store_.answer_once_saved(teller, count_of(std::move(answers)));
}

void Voter::turn() {
  std::erase_if(hearings_, [this](const auto& pair) {
    return pair.second.waiting.empty() || pair.second.teller.roll != map_.roll().number ||
           !map_.roll().seat_of(map_.id);
  });
  for (auto& [coordinator, hearing] : hearings_) {
    const std::size_t ready = std::ranges::count_if(
        hearing.waiting, [&](const auto& pair) { return finding(hearing, pair.second).has_value(); });
    if (ready == 0) continue;
    const Duration wait = ready == hearing.waiting.size() ? Duration() : timing_.gather;
    hearing.answer_at = std::min(hearing.answer_at, timers_.now() + wait);
    if (timers_.reached_or_wake(hearing.answer_at)) answer(hearing);
  }
}

}  // namespace quorate::cluster
