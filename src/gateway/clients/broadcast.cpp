#include "gateway/clients/broadcast.h"

#include <set>

#include "base/testing.h"
#include "commands/tracking.h"
#include "gateway/clients/call.h"

namespace quorate::gateway {
namespace {

constexpr Duration kTendBroadcastEvery = 100ms;
constexpr Duration kLongestBroadcastBackoff = 1s;
// A primary that takes no new link may still answer reads on the old ones.
constexpr Duration kDropWhileUnlinkedEvery = 1s;

}  // namespace

class Broadcast::NodeLink final : public Link {
 public:
  NodeLink(Broadcast& owner, const Address& node)
      : Link(owner.dialler_, node, owner.login, resp::Protocol::kResp3), owner_(owner) {}

  bool listens = false;

 private:
  void on_ready() override {
    std::vector<std::string_view> words{"CLIENT", "TRACKING", "ON", "BCAST"};
    for (const std::string& prefix : owner_.prefixes) words.insert(words.end(), {"PREFIX", prefix});
    resp::Writer(output()).bulks(words);
    flush();
  }

  void on_reply(std::string_view reply) override {
    if (commands::is_invalidation(reply)) return owner_.take(reply);
    if (reply.starts_with('-'))
      return fail(error_text(reply), reason_of(reply) == resp::Reason::kCommandDenied);
    if (!reply.starts_with('+')) return;
    listens = true;
    owner_.sources_.at(node()).backoff = {};
    if (!QUORATE_BROKEN("tracking_new_link")) owner_.note_gap();
  }

  void on_lost(std::string_view why, bool denied) override {
    if (denied) owner_.refusal_ = why;
    if (denied || listens) owner_.note_gap();
    Source& source = owner_.sources_.at(node());
    source.backoff.fail(owner_.dialler_.host.now(), kLongestBroadcastBackoff);
    owner_.dialler_.retire(std::move(source.link));
  }

  Broadcast& owner_;
};

Broadcast::Broadcast(Dialler& dialler, const ShardMap& map, std::shared_ptr<Login> login,
                     std::vector<std::string> prefixes)
    : login(std::move(login)),
      prefixes(std::move(prefixes)),
      dialler_(dialler),
      map_(map),
      next_drop_(dialler.host.now() + kDropWhileUnlinkedEvery) {}

Broadcast::~Broadcast() = default;

void Broadcast::note_gap() {
  has_gap_ = true;
  next_tending_ = {};
}

void Broadcast::take(std::string_view push) const {
  const commands::HeardInvalidation heard = commands::read_invalidation(push);
  const std::string passed_on = commands::encode_invalidation(resp::Protocol::kResp3, heard.keys);
  for (const auto& [id, client] : members) {
    if (!client->is_writer(heard.writer)) client->on_invalidation(passed_on);
  }
}

void Broadcast::follow_map() {
  std::set<Address> primaries;
  for (const ShardIndex shard : map_.active()) primaries.insert(map_[shard].primary);
  has_gap_ |= std::erase_if(sources_, [&](const auto& each) { return !primaries.contains(each.first); }) != 0;
  for (const Address& node : primaries) sources_.try_emplace(node);
}

bool Broadcast::tend(const Address& node, Source& source, Instant now) {
  if (source.link && (source.link->slow_to_greet(now) || !source.link->feel_while_idle(now)))
    source.link->fail("it does not answer");
  if (!source.link && source.backoff.allows(now)) source.link = std::make_unique<NodeLink>(*this, node);
  return source.link && source.link->listens;
}

Instant Broadcast::turn(Instant now) {
  if (!refusal_.empty()) {
    settled_ = true;
    sources_.clear();
    for (const auto& [id, client] : members) client->on_subscription_broken();
    return kNever;
  }
  const bool map_changed = std::exchange(map_version_, map_.version()) != map_.version();
  if (!map_changed && now < next_tending_) return next_tending_;
  if (map_changed) follow_map();
  bool whole = true;
  for (auto& [node, source] : sources_) whole &= tend(node, source, now);
  if (whole || now >= next_drop_) {
    next_drop_ = now + kDropWhileUnlinkedEvery;
    has_gap_ |= !whole;
    settled_ = true;
  }
  if (std::exchange(has_gap_, false)) {
    for (const auto& [id, client] : members) client->drop_cache();
  }
  return next_tending_ = now + kTendBroadcastEvery;
}

}  // namespace quorate::gateway
