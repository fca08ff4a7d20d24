// Makes maps converge. Urgent news is broadcast once by whoever causes it; this repairs what that missed, and
// brings in nodes that are new, restarted or at a new address.
#pragma once

#include <optional>
#include <vector>

#include "cluster/context.h"

namespace quorate::cluster {

Probe make_probe(const Context& context, bool answer, bool hears_you);

class Gossip {
 public:
  Gossip(Context& context, std::vector<Address> seeds);

  void on_header(const Sender& from);  // For every message from another node of this cluster.
  void on(const Sender& from, const Probe& probe);
  void on(const Sender& from, const Who& who);
  void on(const Sender& from, const Pull& pull);
  void on(const Sender& from, const PullAgain&);
  void on(const Sender& from, const Roll& roll);
  void on(const Sender& from, const Renewal& renewal);
  void on(const Sender& from, const Reborn& reborn);
  void turn();

  void pull_records(const Sender& from);  // It is known to hold records or a roll that this node needs now.
  void introduce();  // Probes a few nodes, so that news of a new cluster spreads quickly.

 private:
  void pull(const Sender& from, bool entries);
  std::optional<Sender> any_voter();  // A live one, at random.
  void adopt(const Sender& from, Roll roll, std::optional<Renewal> renewal);

  Context& context_;
  std::vector<Address> seeds_;
  Backoff seed_timer_;
  Instant seek_until_;
  Instant next_pull_{};
  Instant next_urgent_pull_{};
  std::optional<Renewal> last_renewal_;  // The one that made the present roll.
};

}  // namespace quorate::cluster
