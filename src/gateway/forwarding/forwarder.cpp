// The forwarder's sending: which request may go now, on which link, and under which tag.
#include "gateway/forwarding/forwarder.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/testing.h"
#include "commands/message.h"

namespace quorate::gateway {
namespace {

using Carrier = Request::Carrier;
using Kind = Request::Kind;
using State = Request::State;

// A larger request would delay the others on a shared link, and the node may close a link over it.
constexpr std::size_t kLargestShared = 1 << 20;
constexpr std::size_t kLargestStoredRead = 16 << 10;
constexpr Duration kLinksKeepComing = 1s;
constexpr Duration kLookAtCrowdEvery = 10ms;
constexpr Duration kLongestWaitForCrowd = 2s;
constexpr std::size_t kLargestKeptBuffer = 4 << 10;

std::uint64_t chain_of(const Request& request) { return request.origin->id << 16 | request.slot; }

void empty_out(std::string& text) {
  text.capacity() > kLargestKeptBuffer ? std::string().swap(text) : text.clear();
}

// For its GATEWAY EXPECT.
std::vector<std::string_view> switches_of(const Request& request) {
  std::vector<std::string_view> words;
  if (request.carrier == Carrier::kWatched && !QUORATE_BROKEN("N7_watch")) words.emplace_back("WATCHED");
  if (request.route == Request::kByKeys) words.emplace_back("MESSAGES");
  if (request.progress.large_reply > 0) words.emplace_back("LARGE");
  if (const commands::Turn& turn = request.origin->turn; request.route != Request::kNoRoute)
    words.insert(words.end(), {"TURN", {reinterpret_cast<const char*>(&turn), sizeof turn}});
  return words;
}

void take_turn(const Request& request, const Link& link, const std::string& gateway_id) {
  Origin& origin = *request.origin;
  if (origin.turn.publisher == 0) {
    origin.turn.publisher = (std::hash<std::string>()(gateway_id) + 2 * origin.id) | 1;
    origin.publishes_on = link.number();
  }
  origin.turn.number =
      2 * request.ticket + (origin.turn.may_overtake() || link.number() != origin.publishes_on ? 1 : 0);
}

void write_as_eval(std::string_view arguments, const Request::Script& script, resp::Writer& writer) {
  QUORATE_PROBE("a gateway brings a script to another shard");
  std::string_view rest = arguments;
  for (int i = 0; i < script.name_at; ++i) resp::skip_reply(rest);
  writer.raw(arguments.substr(0, arguments.size() - rest.size()));
  for (const std::string_view word : {script.eval_name, std::string_view(*script.body)}) {
    resp::skip_reply(rest);
    writer.bulk(word);
  }
  writer.raw(rest);
}

// A write waits for the reads before it in its chain. Those that have not left yet can go as writes instead,
// whose replies are stored, so that a pipeline that mixes the two need not wait.
void store_reads_before(const Request& write) {
  for (Request* read = write.progress.earlier; read != nullptr; read = read->progress.earlier) {
    if (read->kind == Kind::kWrite || read->progress.ever_sent || read->carrier != Carrier::kShared ||
        read->route != Request::kNoRoute)
      return;
    QUORATE_PROBE("a gateway has a read's reply stored");
    read->kind = Kind::kWrite;
    read->progress.stored_read = true;
  }
}

}  // namespace

Forwarder::Forwarder(Dialler& dialler, const ShardMap& map, Directory& directory)
    : dialler_(dialler),
      options_(dialler.options),
      map_(map),
      directory_(directory),
      pool_(dialler, map, *this),
      now_(dialler.host.now()),
      stamp_offset_(options_.unix_millis - to_millis(now_.time_since_epoch())) {
  nobody_.gone_ = true;
}

void Forwarder::assign(Origin& origin, const std::shared_ptr<Login>& login, resp::Protocol protocol) {
  QUORATE_CHECK(origin.requests_ == 0);
  Profile* const old = std::exchange(origin.profile, login ? &pool_.join(login, protocol) : nullptr);
  if (old != nullptr) leave_fences(origin, *old);
  if (old != nullptr) LinkPool::leave(*old);
  if (old == origin.profile || origin.watch_link_ == nullptr) return;
  end_watch(origin);
  origin.watch_lost_ = true;
}

Request& Forwarder::blank() {
  if (free_requests_.empty()) return requests_.emplace_back();
  Request& request = *free_requests_.back();
  free_requests_.pop_back();
  return request;
}

void Forwarder::submit(Request& request) {
  ++request.origin->requests_;
  request.origin->request_bytes_ += request.size();
  if (request.carrier == Carrier::kShared && request.size() > kLargestShared)
    request.carrier = Carrier::kPrivate;
  request.progress.ordered = request.pinned_shard == kNoShard;
  if (request.progress.ordered) {
    Request* earlier = request.progress.earlier = std::exchange(chain_ends_[chain_of(request)], &request);
    if (earlier != nullptr) earlier->progress.later = &request;
    if (request.kind == Kind::kWrite && request.origin->reply_size_ <= kLargestStoredRead)
      store_reads_before(request);
  }
  submitted_.push_back(&request);
}

void Forwarder::send_submitted(Instant now) {
  now_ = now;
  for (Request* const request : submitted_) try_send(*request);
  submitted_.clear();
}

// Sends as much of a chain as may go.
void Forwarder::advance(Request* request) {
  while (request != nullptr && request->progress.state == State::kBehind) {
    Request* const later = request->progress.later;
    if (!try_send(*request)) return;
    request = later;
  }
}

// Returns true if it has been sent or settled.
bool Forwarder::try_send(Request& request) {
  Request::Progress& progress = request.progress;
  Origin& origin = *request.origin;
  const ShardIndex shard = shard_for(request);
  if (progress.earlier != nullptr) return try_to_follow(request, shard);
  if (origin.gone_ || progress.hopeless) return give_up(request), true;
  count_death(request);

  const bool watched = request.carrier == Carrier::kWatched;
  if (watched && origin.watch_link_ != nullptr &&
      (shard == kNoShard || origin.watch_link_->node() != map_[shard].primary))
    pool_.drop(*origin.watch_link_, "it no longer serves the slot");
  // A gateway that was stalled may read a node's answer before it reads of its client's end (N11).
  const bool has_waited = request.carrier == Carrier::kBlocking && (progress.ever_sent || request.place != 0);
  if (has_waited && request.kind == Kind::kWrite && !QUORATE_BROKEN("N11_poll") && origin.has_hung_up())
    origin.unblocked_ = true;
  const bool watch_lost = watched && (origin.watch_lost_ || origin.watch_link_ == nullptr);
  if ((watch_lost && !QUORATE_BROKEN("N7_watch")) ||
      (request.carrier == Carrier::kBlocking && origin.unblocked_ && (origin.wait_ended_ || has_waited)) ||
      lost_its_slots(request) || ends_nodes(request) || !progress.last_word.empty()) {
    if (!progress.in_doubt || QUORATE_BROKEN("N8_cancel")) return settle_as_not_run(request), true;
    QUORATE_PROBE("a gateway cancels a request that may have run");
    progress.cancelling = true;
  }

  if (shard == kNoShard) {
    request.trouble = map_.known() ? "TRYAGAIN No shard serves this slot at present"
                                   : "TRYAGAIN The gateway has no map of the cluster yet";
    directory_.refresh();
    return wait_or_give_up(request, false);
  }
  if (past_hope(request, shard)) return give_up(request), true;
  if (request.publishes && now_ < publish_from(shard)) {
    progress.retry_at = publish_from(shard);
    return wait_or_give_up(request, false);
  }
  if (request.kind == Kind::kWrite && !formers_.empty() && awaits_former(request, shard)) {
    progress.shard = shard;
    return origin.denied ? (give_up(request), true) : wait_or_give_up(request, false);
  }
  NodeLinks& links = request.pinned_node ? pool_.want(*origin.profile, *request.pinned_node, now_)
                                         : pool_.primary_of(*origin.profile, shard);
  if (DataLink* const link = link_for(request, links)) {
    if (must_queue(request, *link)) return queue(request);
    if (progress.large_reply > 0 && !may_fetch_large(request, *link)) return false;
    return send(request, shard, *link), true;
  }
  progress.shard = shard;
  if (dialler_.is_busy(links.node) && !links.denied && !progress.in_doubt) return queue(request);
  if (dialler_.is_crowded(links.node) && now_ < links.greeted_at + kLinksKeepComing) return queue(request);
  if (!links.backoff.failing()) return wait_or_give_up(request, false);
  request.trouble = links.failure;
  // A blocked command is in doubt whenever its link ends, and its client would take the silence for the wait.
  if (links.denied && (!progress.in_doubt || request.carrier == Carrier::kBlocking)) {
    origin.denied |= !request.pinned_node && request.worth == Request::Worth::kFull;
    return give_up(request), true;
  }
  directory_.refresh();
  return wait_or_give_up(request, !links.denied && !request.pinned_node);
}

// A request may leave before the one ahead of it is answered only if it travels right behind it. A read's
// reply is then dropped if that one must go again, and the node runs a write only if that one has run.
bool Forwarder::try_to_follow(Request& request, ShardIndex shard) {
  count_death(request);
  const Request& earlier = *request.progress.earlier;
  const Request::Progress& ahead = earlier.progress;
  if (ahead.state != State::kSent || ahead.overtaken || !ahead.link->shared || ahead.shard != shard ||
      request.carrier != Carrier::kShared || request.origin->gone_ || request.progress.hopeless ||
      !request.progress.last_word.empty() || request.progress.large_reply > 0 || ends_nodes(request) ||
      must_queue(request, *ahead.link) || is_too_far_ahead(request)) {
    return false;
  }
  if (request.publishes && now_ < publish_from(shard)) return false;
  if (request.kind == Kind::kWrite) {
    if (earlier.kind != Kind::kWrite && !QUORATE_BROKEN("N7_write_waits")) return false;
    const bool same_session =
        earlier.session ==
        (request.session ? request.session : shared_session(*request.origin->profile, shard));
    if (earlier.kind == Kind::kWrite && !same_session) return false;
  }
  send(request, shard, *ahead.link);
  return true;
}

// After a shard has moved, its messages wait for its subscribers, and for longer if they are a crowd.
Instant Forwarder::publish_from(ShardIndex shard) {
  if (followed_version_ != map_.version()) return now_ + 1us;  // The next turn looks at what has moved.
  const Instant usual = state_of(shard).publish_from;
  // One that comes any later is closed.
  if (dialler_.moving_feeds.contains(map_[shard].primary) && now_ < usual + commands::kTimeToFollow)
    return std::max(usual, now_ + kLookAtCrowdEvery);
  const auto crowd = dialler_.subscribers_move_until.find(map_[shard].primary);
  if (crowd == dialler_.subscribers_move_until.end()) return usual;
  return std::clamp(std::min(crowd->second, now_ + kLookAtCrowdEvery), usual, usual + kLongestWaitForCrowd);
}

ShardIndex Forwarder::shard_for(const Request& request) const {
  if (request.slot != kNoSlot) return map_.owner(request.slot);
  if (request.pinned_shard != kNoShard) return request.pinned_shard;
  // Only the shard that may have run it can say so.
  return request.progress.in_doubt ? request.progress.shard : map_.home();
}

bool Forwarder::lost_its_slots(const Request& request) const {
  if (request.pinned_shard == kNoShard || request.pinned_node) return false;
  if (request.recovery && request.recovery != map_[request.pinned_shard].recovery) return true;
  return map_.retired(request.pinned_shard) || !(request.slots - map_.slots_of(request.pinned_shard)).empty();
}

DataLink* Forwarder::link_for(Request& request, NodeLinks& links) {
  Origin& origin = *request.origin;
  if (request.carrier == Carrier::kShared || request.progress.cancelling)
    return pool_.shared_link(*origin.profile, links, now_);
  const bool on_watch = request.carrier == Carrier::kWatch || request.carrier == Carrier::kWatched;
  if (on_watch && origin.watch_link_ != nullptr) {
    if (&origin.watch_link_->links == &links) return origin.watch_link_;
    pool_.drop(*origin.watch_link_, "it no longer serves the slot");
  }
  return pool_.borrow(*origin.profile, links, request.progress.dialled, now_);
}

Forwarder::ShardState& Forwarder::state_of(ShardIndex shard) {
  if (shard >= shards_.size()) shards_.resize(map_.size());
  return shards_[shard];
}

// One stuck request holds back its session's floor, so the others move on to a new session in good time.
const std::shared_ptr<Session>& Forwarder::shared_session(Profile& profile, ShardIndex shard) {
  if (shard >= profile.sessions.size()) profile.sessions.resize(map_.size());
  std::shared_ptr<Session>& session = profile.sessions[shard];
  if (!session || session->window() >= options_.session_window)
    session = std::make_shared<Session>(dialler_.host.entropy() | 1);
  return session;
}

void Forwarder::number(Request& request, ShardIndex shard) {
  Profile& profile = *request.origin->profile;
  if (request.carrier == Carrier::kShared) {
    request.session = shared_session(profile, shard);
  } else if (profile.free_sessions.empty()) {
    request.session = std::make_shared<Session>(dialler_.host.entropy() | 1);
  } else {
    request.session = std::move(profile.free_sessions.back());
    profile.free_sessions.pop_back();
  }
  request.progress.sequence = request.session->take_number();
  request.progress.stamp = stamp();
}

void Forwarder::unnumber(Request& request) {
  if (!request.session) return;
  request.session->settle(std::exchange(request.progress.sequence, 0));
  if (request.carrier != Carrier::kShared)
    request.origin->profile->free_sessions.push_back(std::move(request.session));
  request.session.reset();
}

void Forwarder::send(Request& request, ShardIndex shard, DataLink& link) {
  Request::Progress& progress = request.progress;
  if (QUORATE_BROKEN("N5_same_tag")) unnumber(request);
  if (request.kind == Kind::kWrite && !request.session) number(request, shard);
  if (std::exchange(progress.ever_sent, true)) ++dialler_.stats.resends;
  progress.state = State::kSent;
  progress.overtaken = false;
  progress.shard = link.shard = shard;
  progress.link = &link;
  progress.era = map_.era();
  // A blocked client that follows its slot from one owner to the next is in no trouble.
  if (std::exchange(progress.epoch, map_[shard].epoch) != map_[shard].epoch && request.keeps_place() &&
      map_[shard].state == Shard::State::kServing)
    progress.troubled_since = kNever;
  progress.broken_by.reset();
  progress.floor = request.session ? request.session->floor() : 0;
  progress.fences = request.session && !QUORATE_BROKEN("N7_fence") ? fences_for(request).size() : 0;
  progress.expects = !request.expectation.empty() || progress.fences > 0 || !switches_of(request).empty();
  progress.sent_at = now_;
  if (request.route != Request::kNoRoute) take_turn(request, link, dialler_.gateway_id);
  if (request.carrier == Carrier::kBlocking && !link.shared) {
    link.borrower = request.origin;
    request.origin->blocked_links_.push_back(&link);
  }
  if (link.in_flight.empty()) link.busy_since = now_;
  link.in_flight.push_back(&request);
  link.large_bytes += progress.large_reply;
  encode(request, link.output());
  link.flush();
}

// A read's stamp only sets its tag apart from those of reads that have no expectation.
sessions::Tag Forwarder::tag_of(const Request& request) const {
  const Request::Progress& progress = request.progress;
  if (!request.session) return {.session = 1, .stamp = progress.expects ? 1U : 0U, .slot = request.slot};
  return {request.session->id(),    progress.sequence,
          request.session->floor(), progress.earlier != nullptr ? progress.earlier->progress.sequence : 0,
          progress.stamp,           target_of(request)};
}

Slot Forwarder::target_of(const Request& request) const {
  return request.slot == kNoSlot ? sessions::Tag::for_shard(map_[request.progress.shard].id) : request.slot;
}

void Forwarder::encode(const Request& request, resp::Buffer& out) const {
  const Request::Progress& progress = request.progress;
  resp::Writer writer(out);
  std::array<char, sessions::Tag::kSize> bytes;
  const std::string_view tag(bytes.data(), bytes.size());
  if (request.kind != Kind::kRead) tag_of(request).encode(bytes.data());
  if (!progress.cancelling && progress.expects) {
    const std::vector<std::string_view> switches = switches_of(request);
    writer.array(request.expectation.size() + 2 * progress.fences + switches.size() + 3);
    writer.raw("$7\r\nGATEWAY\r\n$6\r\nEXPECT\r\n");
    writer.bulk(tag);
    const std::vector<std::string_view> fences = fences_for(request);
    for (std::size_t i = 0; i < progress.fences; ++i) {
      writer.bulk("FENCE");
      writer.bulk(fences[i]);
    }
    for (const std::string_view word : switches) writer.bulk(word);
    for (const std::string& word : request.expectation) writer.bulk(word);
  }
  if (!progress.cancelling && request.keeps_place())
    writer.bulks(std::array<std::string_view, 3>{"GATEWAY", "PLACE", std::to_string(request.place)});
  if (!progress.cancelling) out.append(request.preamble);
  const std::size_t count = progress.cancelling ? 2 : request.argument_count;
  if (request.kind == Kind::kRead) {
    writer.array(count);
  } else {
    writer.array(count + 2);
    writer.raw("$6\r\nTAGGED\r\n");
    writer.bulk(tag);
  }
  if (progress.cancelling) return writer.raw("$7\r\nGATEWAY\r\n$6\r\nCANCEL\r\n");
  const std::string_view arguments = request.arguments;
  if (request.script.body && request.script.known_at != progress.shard)
    return write_as_eval(arguments, request.script, writer);
  if (request.timeout.offset == 0) return writer.raw(arguments);

  const Duration left = std::min(request.timeout.at, now_ + options_.longest_block) - now_;
  const long long millis = std::max(to_millis(left + 999us), 1LL);
  writer.raw(arguments.substr(0, request.timeout.offset));
  writer.bulk(request.timeout.in_millis ? std::to_string(millis)
                                        : fmt::format("{}.{:03}", millis / 1000, millis % 1000));
  writer.raw(arguments.substr(request.timeout.offset));
}

void Forwarder::settle(Request& request, std::string_view reply) {
  const Request::Progress& progress = request.progress;
  if (progress.earlier != nullptr) progress.earlier->progress.later = progress.later;
  if (progress.later != nullptr) {
    progress.later->progress.earlier = progress.earlier;
  } else if (progress.earlier != nullptr) {
    chain_ends_[chain_of(request)] = progress.earlier;
  } else if (progress.ordered) {
    chain_ends_.erase(chain_of(request));
  }
  unnumber(request);
  Origin& origin = *request.origin;
  if (request.carrier == Carrier::kWatched) end_watch(origin);
  origin.reply_size_ = std::max(reply.size(), origin.reply_size_ - origin.reply_size_ / 8);
  origin.answered_at_ = now_;
  --origin.requests_;
  origin.request_bytes_ -= request.size();
  origin.on_answer(request.ticket, request.part, reply);

  request.kind = Kind::kRead;
  request.carrier = Carrier::kShared;
  request.worth = Request::Worth::kFull;
  request.route = Request::kNoRoute;
  request.slot = kNoSlot;
  request.pinned_shard = kNoShard;
  request.pinned_node.reset();
  request.slots = {};
  request.recovery.reset();
  request.expectation.clear();
  request.part = request.preamble_commands = 0;
  request.polls = request.publishes = request.runs_others = request.may_only_read = false;
  request.timeout = {};
  request.script = {};
  request.place = 0;
  request.progress = {};
  empty_out(request.preamble);
  empty_out(request.arguments);
  request.trouble.clear();
  free_requests_.push_back(&request);
}

void Forwarder::end_watch(Origin& origin) {
  origin.watch_lost_ = false;
  DataLink* const link = std::exchange(origin.watch_link_, nullptr);
  if (link == nullptr) return;
  QUORATE_CHECK(link->in_flight.empty());
  pool_.give_back(*link, true, dialler_.host.now());
}

}  // namespace quorate::gateway
