// Puts all the requests that other nodes have for the voters into a few rounds, and their news into a few
// bulletins. So a lost rack costs about as many datagrams as one lost node does.
//
// Any node does this for whoever petitions it. It decides nothing: it tells each petitioner which seats have
// said yes, and the petitioner counts them as it would have counted their own answers.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/coordination/bulletins.h"
#include "cluster/coordination/round_pacer.h"
#include "cluster/paxos/acceptor.h"

namespace quorate::cluster {

class Coordinator {
 public:
  Coordinator(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
              const Acceptor& acceptor, Bulletins& bulletins)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        acceptor_(acceptor),
        bulletins_(bulletins) {}

  void on(const Sender& from, const Petition& petition);
  void on(const Sender& from, const Count& count);
  void turn();

 private:
  using Outcome = Ruling::Outcome;

  // Further petitions are dropped, and repeated by their senders.
  static constexpr std::size_t kMaxCases = 4 * kMaxNodes;

  // A petition that awaits the voters' answers, under the present roll.
  struct Case {
    Sender petitioner;
    std::uint64_t nonce = 0;
    bool urgent = false;
    Question question;
    SeatSet reported;
    SeatSet voted;
    SeatSet refused;
    unsigned tries = 0;
    Instant asked_at;
    Instant gained_at;  // When it last gained a yes, or when the first could have come.

    const SeatSet& yes() const { return question.accusation ? reported : voted; }
  };
  // What a repeat of a petition is told.
  struct Memo {
    Ruling ruling;
    Instant until;
  };

  void follow_roll();
  std::optional<Question> question_for(const Sender& from, const Petition::Request& request);
  void rule(const Case& ended, Outcome outcome);
  bool is_hopeless(const Case& open);
  Instant due(const Case& open) const;
  Duration time_to_check(const Question& question) const;
  Suspects suspects() const;
  void put(const std::vector<Case*>& cases);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  const Acceptor& acceptor_;
  Bulletins& bulletins_;
  std::uint64_t roll_ = 0;
  std::uint64_t last_serial_ = 0;
  std::map<std::uint64_t, Case> cases_;                    // By serial.
  std::map<std::pair<RunId, std::uint64_t>, Memo> memos_;  // By petitioner and nonce.
  Instant forget_at_{};
  RoundPacer pacer_{timing_};
  Instant lazy_round_at_{};  // The last that took whatever could wait.
};

}  // namespace quorate::cluster
