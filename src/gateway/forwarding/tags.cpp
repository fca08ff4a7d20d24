#include "gateway/forwarding/tags.h"

#include "gateway/forwarding/link_pool.h"

namespace quorate::gateway {
namespace {

// New stamps start this far beyond a shard's horizon, so that it does not catch up with them at once.
constexpr sessions::Stamp kHorizonMargin = 120'000;

}  // namespace

Tags::Tags(Dialler& dialler, const ShardMap& map)
    : dialler_(dialler),
      map_(map),
      stamp_offset_(dialler.options.unix_millis - to_millis(dialler.host.now().time_since_epoch())) {}

// One stuck request holds back its session's floor, so the others move on to a new session in good time.
const std::shared_ptr<Session>& Tags::shared_session(Profile& profile, ShardIndex shard) {
  if (shard >= profile.sessions.size()) profile.sessions.resize(map_.size());
  std::shared_ptr<Session>& session = profile.sessions[shard];
  if (!session || session->window() >= dialler_.options.session_window)
    session = std::make_shared<Session>(dialler_.host.entropy() | 1);
  return session;
}

void Tags::number(Request& request, ShardIndex shard, Instant now) {
  Profile& profile = *request.origin->profile;
  if (request.command().carrier == Command::Carrier::kShared)
    return number_in(shared_session(profile, shard), request, now);
  if (profile.free_sessions.empty())
    return number_in(std::make_shared<Session>(dialler_.host.entropy() | 1), request, now);
  number_in(std::move(profile.free_sessions.back()), request, now);
  profile.free_sessions.pop_back();
}

void Tags::number_in(std::shared_ptr<Session> session, Request& request, Instant now) const {
  request.sequence = session->take_number();
  request.session = std::move(session);
  request.stamp = stamp(now);
}

void Tags::settle(Request& request) {
  if (!request.session) return;
  request.session->settle(std::exchange(request.sequence, 0));
  if (request.command().carrier != Command::Carrier::kShared)
    request.origin->profile->free_sessions.push_back(std::move(request.session));
  request.session.reset();
}

void Tags::pass_horizon(sessions::Stamp horizon, Instant now) {
  if (stamp(now) < horizon + kHorizonMargin) stamp_offset_ += horizon + kHorizonMargin - stamp(now);
}

}  // namespace quorate::gateway
