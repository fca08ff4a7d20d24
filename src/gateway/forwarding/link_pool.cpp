#include "gateway/forwarding/link_pool.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/testing.h"
#include "commands/tracking.h"
#include "gateway/forwarding/loads.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLongestBackoff = 250ms;
constexpr Duration kKeepUnused = 60s;  // A profile with no client, and an idle private link.
constexpr Duration kKeepUnwanted = 1s;
constexpr Duration kWriteIsHeldAfter = 20ms;
// A node that begins to slow its writes can take a quarter of a second over this many.
constexpr std::size_t kMostBytesBeforeRead = 256 << 10;
constexpr Duration kKeepBypass = 10s;
constexpr std::size_t kPrivateShares = 16;
constexpr std::size_t kSharesPastLimit = 4;

}  // namespace

DataLink::DataLink(LinkPool& pool, Profile& profile, NodeLinks& links, const Address& node, bool shared)
    : Link(pool.dialler_, node, profile.login, profile.protocol, false, nullptr, profile.stale_reads),
      links(links),
      shared(shared),
      pool_(pool),
      profile_(profile) {}

// With many clients, waiting for their memory one by one costs more than all the work on their replies.
void DataLink::on_preview() const {
  constexpr std::ptrdiff_t kLikelyReplies = 12;
  const auto first = in_flight.begin();
  const auto last = first + std::min(std::ssize(in_flight), kLikelyReplies);
  std::for_each(first, last, [](const Request* request) { prefetch_bytes(request, sizeof *request); });
  std::for_each(first, last,
                [](const Request* request) { prefetch_bytes(request->origin, Origin::kHotBytes); });
  std::for_each(first, last, [](const Request* request) { request->origin->expect_answer(); });
}

void DataLink::note_sender(Request& request) {
  constexpr std::int64_t kSample = 64;
  tracks |= request.command().tracked;
  senders_.count(request.origin->eager);
  if (shared && level() < pool_.dialler_.level) [[unlikely]] {
    request.sent()->follows_setting = true;
    return raise_level();
  }
  if (senders_.arrivals < kSample) return;
  const bool patient = std::exchange(senders_, {}).is_rare();
  if (!shared || std::exchange(said_patient_, patient) == patient) return;
  QUORATE_PROBE("a gateway tells a node of its clients' pace");
  request.sent()->follows_setting = true;
  send({"GATEWAY", "PACE", patient ? "1" : "0"});
}

void DataLink::on_ready() {
  greeted = true;
  looks_unacknowledged = 0;
  links.backoff = {};
  links.denied = false;
  links.greeted_at = heard_at();
  ++links.dials_ended;
  if (!shared) {
    --links.dialling;
    return pool_.give_back(*this, heard_at());
  }
  send({"GATEWAY", "LIMIT", std::to_string(pool_.dialler_.options.large_reply)});
  limiting_ = true;
  pool_.user_.on_link_ready();
}

void DataLink::on_reply(std::string_view reply) {
  looks_unacknowledged = 0;
  if (exempt) profile_.exempt_at = heard_at();
  if (tracks && commands::is_invalidation(reply)) return pool_.dialler_.invalidate(*profile_.login, reply);
  if (reply.starts_with('>') && shared) [[unlikely]] {
    if (const auto notice = resp::LoadNotice::parse(reply)) return pool_.user_.on_notice(*this, *notice);
  }
  if (std::exchange(limiting_, false)) return;
  if (!in_flight.empty() && std::exchange(in_flight.front()->sent()->follows_setting, false)) return;
  if (!in_flight.empty()) return pool_.user_.on_reply(*this, reply);
  pool_.drop(*this, "an unexpected reply");
}

std::uint64_t DataLink::recipient(std::string_view beginning) const {
  return in_flight.empty() || beginning.starts_with('>') ? 0 : in_flight.front()->origin->id;
}

void DataLink::on_lost(std::string_view why, bool denied) {
  broken = true;
  if (denied) profile_.login->judged_at = Instant::min();
  if (!greeted) pool_.fail_dial(*this, why, denied);
  pool_.drop(*this, why);
}

bool NodeLinks::has_long_queue() const {
  return shared != nullptr && shared->request_bytes > kMostBytesBeforeRead;
}

bool NodeLinks::uses_bypass(Instant now) const {
  return bypass != nullptr && bypass->greeted && now <= writes_held_at + kKeepBypass;
}

Profile& LinkPool::join(const std::shared_ptr<Login>& login, resp::Protocol protocol, bool stale_reads) {
  auto profile = std::ranges::find_if(profiles_, [&](const Profile& each) {
    return each.login == login && each.protocol == protocol && each.stale_reads == stale_reads;
  });
  if (profile == profiles_.end()) profile = profiles_.insert(profile, {login, protocol, stale_reads});
  ++profile->clients;
  profile->used_at = dialler_.host.now();
  return *profile;
}

NodeLinks& LinkPool::find_route(Profile& profile, ShardIndex shard) {
  profile.routes.resize(map_.size());
  const Instant now = dialler_.host.now();
  for (const Address& candidate : map_[shard].replicas)
    shared_link(profile, want(profile, candidate, now), now);
  NodeLinks& primary = want(profile, map_[shard].primary, now);
  // A node that has just been made primary is alive, whatever it was before.
  if (profile.routes[shard].primary != &primary && !primary.denied) primary.backoff = {};
  profile.routes[shard] = {&primary, map_.version_of(shard), true};
  return primary;
}

NodeLinks& LinkPool::want(Profile& profile, const Address& node, Instant now) {
  NodeLinks& links = profile.nodes.try_emplace(node, NodeLinks{node}).first->second;
  links.wanted_at = now;
  return links;
}

DataLink* LinkPool::shared_link(Profile& profile, NodeLinks& links, Instant now) {
  if (links.shared != nullptr) return links.shared->greeted ? links.shared : nullptr;
  if (links.backoff.allows(now)) links.shared = &dial(profile, links, true);
  return nullptr;
}

DataLink* LinkPool::quickest_link(Profile& profile, NodeLinks& links, bool plain_read, Instant now) {
  look_for_held_writes(profile, links, now);
  if (plain_read && links.uses_bypass(now)) [[unlikely]] {
    QUORATE_PROBE("a read passes a gateway's held writes");
    return links.bypass;
  }
  const bool bypass_is_sooner =
      plain_read && links.bypass != nullptr && !links.backoff.failing() && links.has_long_queue();
  return bypass_is_sooner ? nullptr : shared_link(profile, links, now);
}

void LinkPool::look_for_held_writes(Profile& profile, NodeLinks& links, Instant now) {
  if (links.shared == nullptr || links.shared->in_flight.empty()) return;
  const Request& oldest = *links.shared->in_flight.front();
  const bool held = now >= oldest.last_send.at + kWriteIsHeldAfter && oldest.goes_as_write();
  if (!held && !links.has_long_queue()) return;
  links.writes_held_at = now;
  if (links.bypass == nullptr && links.backoff.allows(now)) links.bypass = &dial(profile, links, true);
}

DataLink* LinkPool::borrow(Profile& profile, NodeLinks& links, std::uint64_t& dialled, Instant now) {
  // A node makes no offers on a link from before the protocol level rose.
  while (!links.idle.empty() && links.idle.back()->level() < dialler_.level) remove(*links.idle.back());
  if (!links.idle.empty()) {
    DataLink* const link = links.idle.back();
    links.idle.pop_back();
    dialled = 0;
    return link;
  }
  // A node that fails is probed with one link at a time.
  const bool needed = links.dialling == 0 || (dialled != links.dials_ended && !links.backoff.failing() &&
                                              !dialler_.is_crowded(links.node));
  if (!needed || !links.backoff.allows(now)) return nullptr;
  if (!make_room() && !may_pass_limit(profile)) return nullptr;
  dialled = links.dials_ended;
  dial(profile, links, false);
  return nullptr;
}

// It closes idle links only if that brings the private ones below their limit.
bool LinkPool::make_room() {
  const std::size_t limit = dialler_.options.max_private_links;
  if (private_links_ < limit) return true;
  std::vector<DataLink*> idle;
  const auto suffice = [&] { return private_links_ - idle.size() < limit; };
  for (auto next = links_.begin(); next != links_.end() && !suffice(); ++next) {
    if (std::ranges::count((*next)->links.idle, next->get()) != 0) idle.push_back(next->get());
  }
  if (!suffice()) return false;
  for (DataLink* const link : idle) remove(*link);
  return true;
}

// So that one user's blocked clients cannot hold up all the others.
bool LinkPool::may_pass_limit(const Profile& profile) const {
  const std::size_t limit = dialler_.options.max_private_links;
  const std::size_t share = limit / kPrivateShares;
  if (private_links_ >= limit + kSharesPastLimit * share) return false;
  std::size_t held = 0;
  for (const Profile& each : profiles_) {
    if (each.login->name() != profile.login->name()) continue;
    for (const auto& [node, links] : each.nodes)
      held += links.count - (links.shared != nullptr ? 1 : 0) - (links.bypass != nullptr ? 1 : 0);
  }
  return held < share;
}

void LinkPool::give_back(DataLink& link, Instant now) {
  link.borrower = nullptr;
  link.busy_since = now;
  link.links.idle.push_back(&link);
  user_.on_link_ready();
}

DataLink& LinkPool::dial(Profile& profile, NodeLinks& links, bool shared) {
  DataLink& link =
      *links_.emplace_back(std::make_unique<DataLink>(*this, profile, links, links.node, shared));
  link.place = std::prev(links_.end());
  ++links.count;
  if (!shared) {
    ++links.dialling;
    ++private_links_;
  }
  return link;
}

void LinkPool::fail_dial(DataLink& link, std::string_view why, bool denied) {
  NodeLinks& links = link.links;
  links.backoff.fail(dialler_.host.now(), kLongestBackoff);
  links.denied = denied;
  ++links.dials_ended;
  links.failure = denied ? resp::Refusal::worded(resp::reason_of(why), why)
                         : try_again(fmt::format("The gateway cannot reach {}: {}", links.node.text(), why));
}

void LinkPool::drop(DataLink& link, std::string_view why) {
  remove(link);
  user_.on_link_lost(link, why);
}

void LinkPool::remove(DataLink& link) {
  dialler_.missed_invalidations |= link.tracks && !QUORATE_BROKEN("tracking_lost_link");
  NodeLinks& links = link.links;
  --links.count;
  if (link.shared) {
    (&link == links.bypass ? links.bypass : links.shared) = nullptr;
  } else {
    --private_links_;
    link.greeted ? void(std::erase(links.idle, &link)) : void(--links.dialling);
  }
  dialler_.retire(std::move(*link.place));
  links_.erase(link.place);
}

std::vector<DataLink*> LinkPool::busy_links() const {
  std::vector<DataLink*> busy;
  for (const auto& link : links_) {
    if (!link->in_flight.empty()) busy.push_back(link.get());
  }
  return busy;
}

void LinkPool::feel_tracking_links(Instant now) {
  std::vector<DataLink*> cut;
  for (const std::unique_ptr<DataLink>& link : links_) {
    if (link->tracks && link->in_flight.empty() && !link->feel_while_idle(now)) cut.push_back(link.get());
  }
  for (DataLink* const link : cut) {
    if (link->ready()) drop(*link, "its packets do not get through");
  }
}

void LinkPool::tend(Instant now) {
  feel_tracking_links(now);
  for (Profile& profile : profiles_) {
    if (profile.clients > 0) profile.used_at = now;
    if (now > profile.used_at + kKeepUnused) profile.routes.clear();
    // Its links are how it would hear that it has been thrown out.
    if (profile.clients > 0 && !profile.login->passwords.empty() && map_.home() != kNoShard)
      find_route(profile, map_.home());
    for (const ShardIndex shard : map_.active()) {
      if (shard < profile.routes.size() && profile.routes[shard].used)
        shared_link(profile, find_route(profile, shard), now);
    }
  }
  for (auto next = links_.begin(); next != links_.end();) {
    DataLink& link = **next++;
    if (link.exempt && !link.in_flight.empty()) link.profile().exempt_at = now;
    if (link.slow_to_greet(now)) {
      fail_dial(link, "it does not answer", false);
      remove(link);
    } else if (link.greeted && link.in_flight.empty() && link.borrower == nullptr) {
      const bool unused = &link == link.links.bypass ? now > link.links.writes_held_at + kKeepBypass
                                                     : !link.shared && now > link.busy_since + kKeepUnused;
      // The end of a link that tracks would empty every client's cache.
      if ((unused && !link.tracks) || now > link.links.wanted_at + kKeepUnwanted) remove(link);
    }
  }
  for (Profile& profile : profiles_) {
    for (auto& [node, links] : profile.nodes) look_for_held_writes(profile, links, now);
    std::erase_if(profile.nodes, [&](const auto& entry) {
      const NodeLinks& links = entry.second;
      const auto is_its = [&](const Load* load) { return load != nullptr && &load->links == &links; };
      if (links.count > 0 || std::ranges::any_of(profile.loads, is_its) ||
          now <= links.wanted_at + kKeepUnwanted)
        return false;
      for (Profile::Route& route : profile.routes) {
        if (route.primary == &links) route = {.used = route.used};
      }
      return true;
    });
  }
  profiles_.remove_if(
      [&](const Profile& profile) { return profile.nodes.empty() && now > profile.used_at + kKeepUnused; });
}

}  // namespace quorate::gateway
