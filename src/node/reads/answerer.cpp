#include "node/reads/answerer.h"

#include "commands/listing.h"
#include "commands/parts.h"
#include "node/reads/forwarder.h"
#include "os/clock.h"
#include "os/cluster_time.h"

namespace quorate::node::reads {
namespace {

using Next = Answer::Next;

// A replica that is owed this much gets only empty answers, until it has read some.
constexpr std::size_t kMaxOwedBytes = 32 << 20;
constexpr Duration kTimePerFrame = 1ms;
// The frames that come later in one delivery are put off, so that slow reads cannot add up to a stall.
constexpr Duration kTimePerDelivery = 10ms;

}  // namespace

Answerer::Answerer(net::Loop& loop, Links& links, replication::ShardCopy& replica,
                   commands::Executor& executor, serving::Service& service, Dispatcher& dispatcher)
    : links_(links),
      copy_(replica),
      executor_(executor),
      service_(service),
      dispatcher_(dispatcher),
      stand_in_(loop, dispatcher) {}

std::size_t Answerer::receive(LinkId link, std::string_view bytes, Instant now) {
  Replica& replica = replicas_.try_emplace(link, links_, link).first->second;
  const bool known = os::knows_cluster_time();
  executor_.set_time(now, os::cluster_micros(), known);
  std::string_view rest = bytes;
  while (const auto frame = take_frame<Request>(rest)) {
    if (!frame->head) {
      links_.close(link);
      link_closed(link);
      return bytes.size();
    }
    answer(replica, *frame->head, frame->body, now);
  }
  return bytes.size() - rest.size();
}

void Answerer::answer(Replica& replica, const Request& request, std::string_view input, Instant now) {
  const Instant began = os::now();
  const bool busy =
      began > now + kTimePerDelivery || replica.held_bytes + links_.unsent(replica.link) >
                                            std::min(kMaxOwedBytes, executor_.options().room_for_request / 2);
  stand_in_.map_fetched_at = now;  // The replica knows its client, but may hear of a loss later.
  stand_in_.map_shown_at = began;
  stand_in_.protocol = request.resp3 ? resp::Protocol::kResp3 : resp::Protocol::kResp2;
  Next next = busy || request.users != copy_.users()      ? Next::kWait
              : executor_.act_as(stand_in_, request.user) ? Next::kSend
                                                          : Next::kRedirect;
  replication::Barrier barrier;
  std::string_view rest = input;
  while (next == Next::kSend && !rest.empty()) {
    next = run_one(request, rest, barrier, now);
    if (replies_.size() >= kMaxBodyBytes || (!rest.empty() && os::now() > began + kTimePerFrame)) break;
  }
  const commands::FunctionChange& refused = dispatcher_.checks().lost_slots().refused_change();
  const bool awaits_change =
      refused.is_recent(request.change, now) && executor_.parts().last_function_change.at < refused.at;
  replica.held.push_back({{input.size() - rest.size(), next, std::exchange(listed_, {}), awaits_change},
                          std::string(replies_.view())});
  replica.held_bytes += replies_.size();
  replies_.size() > kMaxBodyBytes ? replies_.release() : replies_.truncate(0);
  service_.replies.hold(replica, 1, barrier, {}, now);
}

Next Answerer::run_one(const Request& head, std::string_view& input, replication::Barrier& barrier,
                       Instant now) {
  const auto status = resp::RequestParser().parse(input, {}, request_);
  if (status != resp::RequestParser::Status::kComplete || request_.args.empty()) return Next::kRedirect;
  const commands::Prepared request = executor_.prepare(request_.args);
  const commands::Need need = executor_.need(stand_in_, request);
  if (!is_forwardable(request, need)) return Next::kRedirect;
  if (!head.listed && dispatcher_.checks().lost_slots().could_mislead(stand_in_, request))
    return Next::kRedirect;
  const serving::Need asked{.slot = need.slot,
                            .write = need.access == commands::Access::kWrite,
                            .reads_lone_write = dispatcher_.checks().reads_lone_write(request, need)};
  const replication::Gate gate = service_.gate(asked, now);
  if (gate == replication::Gate::kStandby || gate == replication::Gate::kUncopied) return Next::kRedirect;
  if (gate != replication::Gate::kOpen) return Next::kWait;
  if (head.listed && !take_listing(head, request)) return Next::kWait;

  const commands::Outcome outcome = executor_.execute(stand_in_, request, replies_);
  barrier = barrier.joined(copy_.executed(outcome.entries, executor_.footprint(request, outcome)));
  if (executor_.has_messages()) dispatcher_.hold_messages(barrier);
  if (outcome.blocked) {
    executor_.refused(stand_in_, request);
    return Next::kRedirect;
  }
  input.remove_prefix(request_.size);
  return Next::kSend;
}

bool Answerer::take_listing(const Request& head, const commands::Prepared& request) {
  const commands::Command& command = *request.command;
  if (!command.has(commands::kListsKeys)) return false;
  if (head.covered &&
      !(LostSlots::of_shard(*copy_.view(), service_.router.routing()) - *head.covered).empty())
    return false;
  const SlotSet& served = executor_.parts().db.served();
  if (command.has(commands::kPaged)) {
    const std::optional<Slot> next = next_slot_to_list(command, request.args, *head.listed);
    if (next && !served.contains(*next)) return false;
    stand_in_.listing = std::make_unique<commands::Listing>(*head.listed);
    return true;
  }
  listed_ = *head.listed & served;
  if (listed_.empty() && !head.listed->empty()) return false;
  stand_in_.listing = std::make_unique<commands::Listing>(listed_);
  return true;
}

void Answerer::link_closed(LinkId link) {
  if (const auto found = replicas_.find(link); found != replicas_.end()) found->second.closed = true;
  std::erase_if(replicas_,
                [](const auto& entry) { return entry.second.closed && entry.second.held.empty(); });
}

void Answerer::Replica::let_go(std::size_t size) {
  for (; size > 0; --size, held.pop_front()) {
    held_bytes -= held.front().replies.size();
    send(links, link, held.front().answer, held.front().replies);
  }
}

void Answerer::Replica::take_back(std::span<const serving::Verdict> verdicts) {
  for (const serving::Verdict& verdict : verdicts) {
    if (verdict.instead) held_bytes -= std::exchange(held.front(), {}).replies.size();
    let_go(verdict.size);
  }
}

}  // namespace quorate::node::reads
