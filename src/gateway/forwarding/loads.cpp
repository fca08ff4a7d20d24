#include "gateway/forwarding/loads.h"

#include "base/testing.h"
#include "overload/input_claim.h"

namespace quorate::gateway {
namespace {

constexpr Duration kKeepIdleLoad = 1s;
constexpr Duration kReportSheddingEvery = 250ms;
constexpr std::size_t kCongestedLink = 2 << 20;  // More than one round adds.
constexpr Duration kCheapestRequest = 2us;

const DataLink* carrier_of(const NodeLinks& links, bool writes, Instant now) {
  return !writes && links.uses_bypass(now) ? links.bypass : links.shared;
}

void pass_on_excuse(Load& load, Instant last_excuse) {
  if (std::exchange(load.excused_at, last_excuse) != last_excuse && !QUORATE_BROKEN("shed_backlog"))
    load.queue.excuse(last_excuse);
}

}  // namespace

// The window does not count requests that the forwarder keeps off the link, so none is accepted meanwhile.
bool Load::has_room(bool writes, Instant now) const {
  const DataLink* const link = over ? nullptr : carrier_of(links, writes, now);
  if (link == nullptr) return true;
  const bool is_backlogged = !link->in_flight.empty() && link->is_served(now) &&
                             now > link->in_flight.front()->last_send.at + kLongestQueue;
  return window.has_room(link->in_flight.size()) && !is_backlogged && now >= refused_at + kRetryEvery;
}

bool Load::is_overfull(bool writes, Instant now) const {
  const DataLink* const link = over ? nullptr : carrier_of(links, writes, now);
  return link != nullptr && window.is_overfull(link->in_flight.size());
}

bool Load::is_far_behind(Instant now) const {
  if (over || links.shared == nullptr || links.shared->in_flight.empty()) return false;
  return now - kLongestQueue >
         std::min(links.shared->in_flight.front()->last_send.at, queue.oldest_request());
}

Load* Loads::find(const Profile* profile, ShardIndex shard) {
  return profile != nullptr && shard < profile->loads.size() ? profile->loads[shard] : nullptr;
}

void Loads::take_notice(DataLink& link, const resp::LoadNotice& notice) {
  using enum resp::LoadNotice::Kind;
  const Instant now = link.heard_at();
  Profile& profile = link.profile();
  if (notice.kind == kExempt && (link.exempt = notice.value != 0)) profile.exempt_at = now;
  if (notice.kind == kTook && link.last_cost) link.last_cost->add_to_last(Duration(notice.value));
  if (notice.kind != kWaited || link.in_flight.empty()) return;
  Load& load = limit(link, now);
  const Request& request = *link.in_flight.front();
  load.window.note_wait(request.sent()->ahead, Duration(notice.value), now - request.last_send.at);
}

Load& Loads::limit(DataLink& link, Instant now) {
  Profile& profile = link.profile();
  profile.loads.resize(map_.size());
  Load*& load = profile.loads[link.shard];
  if (load == nullptr) {
    QUORATE_PROBE("a gateway limits what it sends to a shard");
    load = &loads_.emplace_back(link);
    pass_on_excuse(*load, last_excuse_);
  }
  load->needed_at = now;
  return *load;
}

void Loads::note_reply(DataLink& link, const Request& request, std::size_t reply_bytes) {
  Load* const load = find(&link.profile(), link.shard);
  if (load == nullptr) return link.last_cost.reset();
  std::shared_ptr<overload::RequestCost>& cost = request.origin->cost;
  if (!cost) cost = std::make_shared<overload::RequestCost>();
  cost->add(kCheapestRequest + overload::time_to_move(request.command().size() + reply_bytes));
  if (link.last_cost != cost) link.last_cost = cost;
  if (link.unsent_bytes() > kCongestedLink) {
    load->window.narrow(link.in_flight.size());
  } else if (!load->queue.empty() && request.last_send.at <= load->needed_at &&
             !load->window.is_overfull(link.in_flight.size())) {
    load->window.widen();
  }
}

void Loads::end(Load& load) {
  if (!std::exchange(load.over, true)) load.profile.loads[load.shard] = nullptr;
}

// The clients of a shard in trouble must go on into the forwarder, which bounds their wait.
void Loads::turn(Instant now) {
  for (Load& load : loads_) {
    DataLink* const link = load.over ? nullptr : load.links.shared;
    if (link == nullptr || link->node() != map_[load.shard].primary || !link->ready()) {
      end(load);
      continue;
    }
    if (!load.queue.empty() && !(load.has_room(true, now) && load.has_room(false, now))) load.needed_at = now;
    load.heard_at = std::max(load.links.heard_at(), dialler_.said_busy_at(link->node()));
    if (QUORATE_BROKEN("shed_in_silence")) load.heard_at = now;
    pass_on_excuse(load, last_excuse_);
    const bool ends = now > load.needed_at + kKeepIdleLoad || now > load.heard_at + kSilenceOfSickShard;
    if (load.shed > 0 && (now >= load.next_report || ends)) {
      link->send({"GATEWAY", "SHED", std::to_string(std::exchange(load.shed, 0))});
      load.next_report = now + kReportSheddingEvery;
    }
    if (ends) end(load);
  }
  loads_.remove_if([](const Load& load) { return load.over && load.queue.empty(); });
}

}  // namespace quorate::gateway
