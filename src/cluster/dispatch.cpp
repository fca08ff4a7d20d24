// From a datagram to the parts that its message is for.
#include <fmt/format.h>

#include "base/overloaded.h"
#include "base/testing.h"
#include "cluster/parts.h"

namespace quorate::cluster {
namespace {

template <typename Kind, typename... Kinds>
concept OneOf = (std::same_as<Kind, Kinds> || ...);

}  // namespace

bool Agent::Parts::accepts(const Sender& from, std::uint64_t addressee, const Message& message) {
  const bool for_me = addressee == key_of(map.id);
  const Probe* probe = std::get_if<Probe>(&message);
  if (from.run == map.run) return false;  // This node is among its own seeds.
  if (for_me && std::holds_alternative<NotHere>(message)) {
    // A newcomer has taken a lost node's address. Its seeds may be lost too, so it is invited from here.
    if (!from.cluster && map.formed()) outbox.reply(from, make_probe(map, true, true));
    return true;
  }
  if (for_me && !map.cluster && from.roll != 0) learner.join(from.cluster);
  if (map.cluster && (for_me || addressee == 0) && from.cluster == map.cluster) return true;

  const bool foreign = map.cluster && from.cluster && from.cluster != map.cluster;
  if (foreign) ++traffic.datagrams_refused;
  if (foreign && timers.now() >= next_refusal_log) {
    QUORATE_PROBE("other_cluster_refused");
    next_refusal_log = timers.now() + timing.log_refusals_every;
    log.add(
        {.kind = EventKind::kRefused,
         .text = fmt::format("refused {} at {}: it is in cluster {:016x}, and this is {:016x}",
                             from.node.brief(), from.address.text(), from.cluster.value, map.cluster.value),
         .node = from.node});
  }
  if (!probe || probe->answer) return false;
  if (!from.cluster && map.formed()) {
    if (map.nodes().size() < kMaxNodes)
      outbox.reply(from, make_probe(map, true, true));  // Its header invites the newcomer.
  } else if (foreign || (addressee != 0 && !for_me)) {
    outbox.reply(from, NotHere{addressee});
  }
  return false;
}

void Agent::Parts::receive(const Address& address, std::string_view bytes) {
  ByteReader in(bytes);
  const auto addressee = in.fixed<std::uint64_t>();
  Sender from{{}, address};
  decode(in, static_cast<Header&>(from));
  std::optional<Message> message = in.ok() ? decoded<Message>(in.rest()) : std::nullopt;
  if (!message) ++traffic.datagrams_refused;
  if (!message || !accepts(from, addressee, *message)) return;
  if (const auto* batch = std::get_if<RelayBatch>(&*message); batch && map.formed()) {
    for (const auto& [writer, relayed] : relay.open(from, *batch)) take(writer, relayed);
  } else {
    take(from, *message);
  }
}

void Agent::Parts::take(const Sender& from, const Message& message) {
  if (const auto* fragment = std::get_if<Fragment>(&message)) {
    const std::optional<std::string> bytes = reassembler.add(from.node, *fragment);
    const std::optional<Message> whole = bytes ? decoded<Message>(*bytes) : std::nullopt;
    if (whole && !std::holds_alternative<Fragment>(*whole)) take(from, *whole);
    return;
  }
  dispatch(from, message);
  if (from.cluster != map.cluster) return;
  gossip.reset_silence();
  relay.heard_from(from.node);
  learner.heard_from(from);
  // These two are the questions and answers that on_header starts.
  if (!std::holds_alternative<Who>(message) && !std::holds_alternative<News>(message)) gossip.on_header(from);
  if (std::holds_alternative<Who>(message) && from.roll > map.roll().number) gossip.pull_records(from);
}

void Agent::Parts::absorb(const News& news) {
  const auto precedence = map.self().precedence();
  learner.learn(news);
  const NodeEntry& self = map.self();
  if (self.precedence() == precedence) return;
  if (self.run == map.run && self.version % 2 == 1) assignment.placed(self.shard);
  refresh_entry();
}

// There is no default case, so a message that no part takes does not compile.
void Agent::Parts::dispatch(const Sender& from, const Message& message) {
  const auto to = [&](const auto& kind, auto&... parts) { (parts.on(from, kind), ...); };
  const auto once_formed_to = [&](const auto& kind, auto&... parts) {
    if (map.formed()) to(kind, parts...);
  };
  std::visit(
      Overloaded{
          [&](const News& news) { absorb(news); },
          [&](const Goal& goal) {
            if (learner.learn(goal)) store.save_map();
          },
          [&](const Who& who) {
            if (who.known) absorb({.nodes = {*who.known}});
            to(who, gossip);
          },
          [&](const OneOf<Fragment, RelayBatch> auto&) {},  // Opened already, unless one was inside another.
          [&](const Probe& kind) { to(kind, gossip, detector); },
          [&](const OneOf<Pull, PullAgain, Roll, Renewal, Reborn> auto& kind) { to(kind, gossip); },
          [&](const OneOf<NotHere, Check, Finding, Unreachable> auto& kind) { to(kind, detector); },
          [&](const OneOf<Prepare, Accept, PreVote, RenewalPrepare, RenewalAccept, RenewalChosen> auto&
                  kind) { once_formed_to(kind, acceptor); },
          [&](const OneOf<Promise, Accepted, Reject> auto& kind) {
            once_formed_to(kind, resolver_proposer, proposer);
          },
          [&](const PreVoteReply& kind) { once_formed_to(kind, renewer, admin); },
          [&](const OneOf<RenewalPromise, RenewalAccepted, RenewalReject, RenewalHeartbeat> auto& kind) {
            once_formed_to(kind, renewer);
          },
          [&](const OneOf<Assign, MayRebuild, Released> auto& kind) { once_formed_to(kind, assignment); },
          [&](const Revive& kind) { once_formed_to(kind, assignment, controller); },
          [&](const OneOf<Succeed, YieldRequest, Yielded, Candidacy> auto& kind) {
            once_formed_to(kind, controller);
          },
          [&](const OneOf<BeginMove, Retire, Quit> auto& kind) { once_formed_to(kind, pending); },
          [&](const OneOf<Examine, Echo, StepDown> auto& kind) { once_formed_to(kind, examiner); },
          [&](const Drain& kind) { once_formed_to(kind, departure); },
      },
      message);
  if (!map.self().alive() || map.self().run != map.run) refresh_entry();
}

}  // namespace quorate::cluster
