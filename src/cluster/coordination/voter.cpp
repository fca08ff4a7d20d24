#include "cluster/coordination/voter.h"

#include <utility>

namespace quorate::cluster {

void Voter::on(const Sender& teller, const Agenda& agenda) {
  const std::optional<std::size_t> seat = map_.roll().seat_of(map_.id);
  if (teller.roll != map_.roll().number || !seat) return;
  Answers answers;
  for (const auto& [serial, accusation, prepare, claim] : agenda.questions) {
    if (accusation && accusation->run == map_.run) {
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
  }
  const auto count_of = [&](Answers given) {
    return Count{agenda.round, agenda.from, {{{static_cast<std::uint16_t>(*seat)}, std::move(given)}}};
  };
  if (answers.voted.empty() || !acceptor_.saves_promptly()) {
    outbox_.reply(teller, count_of({.reported = std::exchange(answers.reported, {}),
                                    .refused = std::exchange(answers.refused, {})}));
  }
  if (!answers.voted.empty()) store_.answer_once_saved(teller, count_of(std::move(answers)));
}

}  // namespace quorate::cluster
