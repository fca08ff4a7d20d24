#include "cluster/admin/admin_api.h"

#include <fmt/format.h>

#include <cctype>

#include "cluster/admin/status.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kMaxOpen = 1024;
constexpr std::size_t kMaxRequestBytes = 4 << 20;
constexpr int kMaxDepth = 8;

Json parse_request(const std::string& text) {
  if (text.empty()) return Json::object();
  Json request = Json::parse(text, [](int depth, Json::parse_event_t, const Json&) {
    if (depth > kMaxDepth) throw Refused("the argument is nested too deeply");
    return true;
  });
  if (!request.is_object()) throw Refused("the argument must be a JSON object");
  return request;
}

// All that it knows is then what it had saved.
bool has_heard_no_one(const Map& map) {
  return map.nodes().size() > 1 &&
         std::ranges::none_of(map.nodes() | std::views::drop(1),
                              [&](const NodeEntry& node) { return map.has_heard(node); });
}

auto answer(const Json& json) {
  return [text = text_of(json)] { return std::optional(text); };
}

}  // namespace

void AdminApi::request(RequestId id, std::string_view verb, std::string_view json) {
  if (open_.size() >= kMaxOpen) return answers_.push_back({id, false, "too many requests are waiting"});
  if (json.size() > kMaxRequestBytes)
    return answers_.push_back({id, false, "the argument is larger than 4 MB"});
  std::string name(verb.substr(0, 32));
  for (char& letter : name)
    letter = std::isalnum(static_cast<unsigned char>(letter)) ? static_cast<char>(std::toupper(letter)) : '?';
  open_.push_back({id, std::move(name), std::string(json)});
}

void AdminApi::on(const Sender& from, const PreVoteReply& present) {
  recovery_.on(from, present);
  voters_.on(from, present);
  for (const std::weak_ptr<DrainRequest>& each : drains_) {
    if (const auto drain = each.lock()) drain->on(from, present);
  }
}

bool AdminApi::isolated() const { return map_.barred() || gossip_.isolated() || has_heard_no_one(map_); }

AdminApi::Work AdminApi::start_create(const Json& request) {
  Json created = fleet_.create(request);
  founding_.begin();
  return [this, created = std::move(created)]() mutable -> std::optional<std::string> {
    if (!founding_.turn() || !(store_.knows_cluster() || store_.failing())) return std::nullopt;
    if (!store_.knows_cluster()) created["warnings"].push_back(map_.self().name() + " cannot save the map");
    for (const NodeId& late : founding_.awaited())
      created["warnings"].push_back(map_.name(late) + " has not yet said that it has saved the map");
    return text_of(created);
  };
}

// With no majority of the voters nothing is declared FAIL, so a map that shows no trouble proves nothing.
AdminApi::Work AdminApi::start_status() {
  if (!map_.formed() || isolated()) return answer(describe_cluster(map_, isolated()));
  voters_.begin();
  return [this]() -> std::optional<std::string> {
    if (voters_.calling()) return std::nullopt;
    const bool failed = !voters_.overtaken() && !voters_.tally().majority();
    return text_of(describe_cluster(map_, gossip_.isolated(), failed ? &voters_ : nullptr));
  };
}

// A goal that was set out of the voters' reach would lie in wait, and could outrank a later one.
AdminApi::Work AdminApi::start_reshard(const Json& request) {
  if (!request.value("confirm", false)) return answer(fleet_.reshard(request));
  voters_.begin();
  return [this, request]() -> std::optional<std::string> {
    if (voters_.calling()) return std::nullopt;
    if (!voters_.overtaken() && voters_.most_absent())
      throw Refused("this node cannot reach a majority of the voters, so nothing was started; ask another");
    const Json plan = fleet_.reshard(request);
    store_.save_map();
    return text_of(plan);
  };
}

AdminApi::Work AdminApi::start_drain(const Json& request) {
  auto drain =
      std::make_shared<DrainRequest>(map_, timing_, timers_, outbox_, learner_, random_.nonzero(), request);
  drains_.push_back(drain);
  return [this, drain = std::move(drain)]() -> std::optional<std::string> {
    const std::optional<Json> progress = drain->turn(isolated());
    return progress ? std::optional(text_of(*progress)) : std::nullopt;
  };
}

AdminApi::Work AdminApi::start_failover() {
  const Record* record = map_.home_record();
  const NodeEntry& self = map_.self();
  if (map_.led_record()) throw Refused("this node is the primary already; send it to a replica");
  if (!record || !record->find(self.copy)) throw Refused("this node is not an in-sync replica");
  if (!self.staying() || self.disk_failing)
    throw Refused("this node is draining or its disk is failing, so it cannot lead");
  outbox_.send(map_.id, Succeed{record->tenure, true});
  return [this, record, tenure = record->tenure,
          limit = timers_.now() + timing_.failover_limit]() -> std::optional<std::string> {
    if (record->led_by(map_.self().copy)) return text_of({{"epoch", record->epoch.value}});
    if (record->tenure != tenure) throw Refused("another node took over first");
    if (timers_.reached_or_wake(limit))
      throw Refused("no hand-over was chosen in time; it needs the primary and a majority of the voters");
    return std::nullopt;
  };
}

AdminApi::Work AdminApi::start(const std::string& verb, const std::string& json) {
  const Json request = parse_request(json);
  if (verb == "NODE") return answer(describe_node(map_, *assignment_.status(), readiness_.obstacle()));
  if (verb == "STATUS") return start_status();
  if (verb == "EVENTS") return answer(describe_events(log_, request));
  if (verb == "CREATE") return start_create(request);
  if (verb == "LEAVE") {
    departure_.begin(isolated());
    return [this]() -> std::optional<std::string> {
      const std::optional<bool> clean = departure_.turn();
      return clean ? std::optional(text_of({{"clean", *clean}})) : std::nullopt;
    };
  }

  constexpr std::array kClusterVerbs = {"FAILOVER", "DRAIN", "FORGET", "RESHARD", "RECOVER", "TRUSTCLOCK"};
  if (std::ranges::find(kClusterVerbs, verb) == kClusterVerbs.end())
    throw Refused(fmt::format("unknown verb '{}'", verb));
  if (!map_.formed()) throw Refused("this node is in no cluster yet");
  if (verb == "FAILOVER") return start_failover();
  if (verb == "DRAIN") return start_drain(request);
  if (verb == "FORGET") return answer(fleet_.forget(request));
  if (verb == "TRUSTCLOCK") return answer(recovery_.trust_clock(request));
  if (verb == "RESHARD") return start_reshard(request);
  const std::string token = request.value("confirm", "");
  recovery_.begin_call();
  return [this, token, scope = RecoveryScope::parse(request)] {
    return recovery_.calling() ? std::nullopt : std::optional(recovery_.conclude(scope, token));
  };
}

bool AdminApi::finish(Open& open) {
  try {
    if (!open.work) open.work = start(open.verb, open.json);
    std::optional<std::string> text = open.work();
    if (text) answers_.push_back({open.id, true, std::move(*text)});
    return text.has_value();
  } catch (const Refused& refused) {
    answers_.push_back({open.id, false, refused.what()});
  } catch (const Json::exception& error) {
    answers_.push_back({open.id, false, fmt::format("bad argument: {:.300}", error.what())});
  }
  return true;
}

void AdminApi::turn() {
  recovery_.turn();
  voters_.turn();
  std::vector<Open> still_open;
  for (Open& open : open_) {
    if (!finish(open)) still_open.push_back(std::move(open));
  }
  open_ = std::move(still_open);
  std::erase_if(drains_, [](const auto& drain) { return drain.expired(); });
}

}  // namespace quorate::cluster
