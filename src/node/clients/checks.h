// Decides whether a connection's next request runs, waits or is refused. judge() lists the checks in their
// order, and the first that objects decides. The Dispatcher carries the verdict out.
//
// To add a check, write a member that returns a Verdict and put it in that list. A request that waits is
// judged again from the start, so a check must bear repeating. A new kind of wait needs a Connection::State,
// and a case in Dispatcher::poll that says when the wait is over.
#pragma once

#include <functional>
#include <variant>

#include "node/clients/clients.h"
#include "node/clients/lost_slots.h"
#include "node/standby/node_role.h"
#include "serving/service.h"

namespace quorate::node {

class Checks {
 public:
  struct Run {};
  struct Wait {
    Connection::State state;
  };
  struct Refuse {
    resp::Reason reason;
    bool hangs_up = false;
  };
  using Verdict = std::variant<Run, Wait, Refuse>;

  // A request that is offered to the checks.
  struct Offer {
    Connection& client;
    const commands::Prepared& request;
    commands::Need need;
    Instant now;
    commands::Flags flags = request.command != nullptr ? request.command->flags : 0;

    bool has(commands::Flags any_of) const { return (flags & any_of) != 0; }
    bool is_in(commands::Group group) const {
      return request.command != nullptr && request.command->group == group;
    }
    bool is_gated() const { return need.access != commands::Access::kNone; }
    bool writes() const { return need.access == commands::Access::kWrite; }
  };

  Checks(commands::Executor& executor, const replication::ShardCopy& replica, serving::Service& service,
         Clients& clients, Stats& stats)
      : executor_(executor), replica_(replica), service_(service), clients_(clients), stats_(stats) {}

  // What becomes of a request, given that the node may have missed changes to users.
  std::function<LoginVerdict(LoginStake, Instant)> judge_login;
  std::function<Instant()> logins_trusted_until;

  // Unless the request is to wait, the caller must do as it is told.
  Verdict judge(const Offer& offer);
  // Keeps later requests from overtaking a refused one. judge() calls it for each of its refusals, so it is
  // public only for those of the executor.
  void note_refused(const Offer& offer, resp::Reason reason);

  bool is_congested(const Connection& client) const {
    return client.unsent() > (client.authenticated ? kMaxUnsent : kMaxUnsentToStranger) ||
           (service_.replies.message_bytes() > kMaxHeldMessages && client.has_held_replies()) ||
           (client.hub_waits() != nullptr && client.hub_waits()->is_full());
  }
  // For the client's next request, whose stake is known.
  LoginVerdict login_verdict(const Connection& client, Instant now) const;
  // Whether a request that is about to run may show a write that only this copy has had (N10).
  // An operator's command may, since a backup makes a second copy.
  bool reads_lone_write(const commands::Prepared& request, const commands::Need& need) const {
    return need.access == commands::Access::kRead && replica_.has_lone_writes() &&
           !request.command->has(commands::kAdmin) &&
           replica_.has_lone_writes(executor_.keys_to_read(request, need.repeats));
  }
  // Whether a recovery has left this node out, so that no message will come. True if that is news.
  bool set_barred(bool barred) { return !std::exchange(barred_, barred) && barred; }
  // True if the cluster has just stopped being the source.
  bool set_role(standby::NodeRole role) {
    return std::exchange(role_, role) != role && role == standby::NodeRole::kPassive;
  }
  LostSlots& lost_slots() { return lost_slots_; }

 private:
  // A client with this much output unsent runs nothing more until some has left.
  static constexpr std::size_t kMaxUnsent = 1 << 20;
  static constexpr std::size_t kMaxUnsentToStranger = 4 << 10;
  // With this much of all clients' messages held, so does a client that has replies held.
  static constexpr std::size_t kMaxHeldMessages = 32 << 20;

  template <auto... kChecks>
  Verdict first_objection(const Offer& offer);
  Verdict run_checks(const Offer& offer);

  Verdict check_output(const Offer& offer);
  Verdict check_protocol(const Offer& offer);
  Verdict check_quota(const Offer& offer);
  Verdict check_consumer(const Offer& offer);
  Verdict check_overload(const Offer& offer);
  Verdict check_withheld_messages(const Offer& offer);
  Verdict check_held_messages(const Offer& offer);
  Verdict check_publishing_order(const Offer& offer);
  Verdict check_earlier_messages(const Offer& offer);
  Verdict check_membership(const Offer& offer);
  Verdict check_role(const Offer& offer);
  Verdict check_login(const Offer& offer);
  Verdict check_coverage(const Offer& offer);
  Verdict check_gate(const Offer& offer);
  Verdict check_migration(const Offer& offer);

  void hold_back_followers(const Offer& offer, resp::Reason reason);
  static void note_lost_transaction(const Offer& offer, const Verdict& verdict);
  bool may_overtake(const Offer& offer) const;

  commands::Executor& executor_;
  const replication::ShardCopy& replica_;
  serving::Service& service_;
  Clients& clients_;
  Stats& stats_;
  LostSlots lost_slots_;
  bool barred_ = false;
  standby::NodeRole role_ = standby::NodeRole::kSource;
};

}  // namespace quorate::node
