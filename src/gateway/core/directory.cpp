#include "gateway/core/directory.h"

#include <algorithm>
#include <set>

namespace quorate::gateway {
namespace {

constexpr Duration kFetchEvery = 2s;
// Pushes bring the news. These fetches only cover for a lost one, and must not flood a cluster in trouble.
constexpr Duration kFetchWhenSuspicious = 200ms;
constexpr Duration kFetchPatience = 2s;
constexpr Duration kLongerThanFailover = 1s;
constexpr Duration kTendEvery = 100ms;
constexpr Duration kLongestBackoff = 1s;

}  // namespace

class Directory::Watch final : public Link {
 public:
  Watch(Directory& directory, const Address& node)
      : Link(directory.dialler_, node, directory.login_, resp::Protocol::kResp2, true),
        directory_(directory) {}

  Instant asked_at = kNever;  // For the map, which has not come yet.

 private:
  void on_ready() override {
    directory_.denied_ = false;
    if (std::exchange(directory_.was_adrift_, false)) ++directory_.dialler_.users_edition;
    // The node may have changed its shard while it had no link to push on.
    const bool was_failing = std::exchange(directory_.nodes_.at(node()).backoff, {}).failing();
    if (was_failing || !directory_.map_.known()) directory_.refresh();
  }
  void on_reply(std::string_view reply) override { directory_.take(*this, reply); }
  void on_lost(std::string_view why, bool denied) override { directory_.lose(*this, why, denied); }

  Directory& directory_;
};

Directory::Directory(Dialler& dialler, ShardMap& map, std::uint64_t seed)
    : dialler_(dialler),
      map_(map),
      random_(seed),
      login_(std::make_shared<Login>(Login{dialler.options.user, dialler.options.password})) {}

Directory::~Directory() = default;

void Directory::offer(std::shared_ptr<Login> login) {
  if (login != login_) spare_login_ = std::move(login);
}

void Directory::use_password(std::string password) {
  if (std::exchange(dialler_.own_password, password) != password)
    untried_own_login_ = std::make_shared<Login>(Login{dialler_.options.user, std::move(password)});
}

void Directory::change_login() {
  login_ = std::move(untried_own_login_ ? untried_own_login_ : spare_login_);
  denied_ = false;
  for (auto& [address, node] : nodes_) {
    if (node.link && !node.link->ready()) dialler_.retire(std::move(node.link));
    node.backoff = {};
  }
  next_tending_ = Instant::min();
}

std::vector<Directory::Watch*> Directory::answering() const {
  std::vector<Watch*> links;
  for (const auto& [address, node] : nodes_) {
    if (node.link && node.link->ready() && node.link->asked_at == kNever) links.push_back(node.link.get());
  }
  return links;
}

bool Directory::in_touch() const {
  return std::ranges::any_of(
      nodes_, [](const auto& entry) { return entry.second.link && entry.second.link->ready(); });
}

bool Directory::is_in_touch_with(const Address& node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.link && found->second.link->ready();
}

Address Directory::some_node() {
  if (const std::vector<Watch*> links = answering(); !links.empty())
    return links[random_.below(links.size())]->node();
  std::vector<Address> nodes = map_.nodes();
  nodes.insert(nodes.end(), dialler_.options.seeds.begin(), dialler_.options.seeds.end());
  return nodes[random_.below(nodes.size())];
}

Instant Directory::turn(Instant now) {
  if (denied_ && (spare_login_ || untried_own_login_)) change_login();
  // Not at every change, since a rack's loss brings hundreds.
  if (now >= next_tending_ || std::exchange(had_map_, map_.known()) != map_.known()) tend_links(now);
  if (now >= fetched_at_ + (suspicious_ || !map_.known() ? kFetchWhenSuspicious : kFetchEvery)) fetch(now);
  return next_tending_;
}

void Directory::tend_links(Instant now) {
  next_tending_ = now + kTendEvery;
  const bool adrift = !in_touch();
  was_adrift_ |= adrift;
  if (std::exchange(followed_version_, map_.version()) != map_.version() || adrift) {
    const std::vector<Address> listed = map_.nodes();
    std::set<Address> wanted(listed.begin(), listed.end());
    if (adrift || !map_.known()) wanted.insert(dialler_.options.seeds.begin(), dialler_.options.seeds.end());
    std::erase_if(nodes_, [&](const auto& entry) { return !wanted.contains(entry.first); });
    for (const Address& address : wanted) nodes_.try_emplace(address);
  }
  for (auto& [address, node] : nodes_) {
    if (node.link && (node.link->slow_to_greet(now) || now - kFetchPatience > node.link->asked_at) &&
        !dialler_.is_busy(address))
      lose(*node.link, "it does not answer", false);
    if (!node.link && node.backoff.allows(now)) node.link = std::make_unique<Watch>(*this, address);
  }
  std::erase_if(dialler_.busy_until, [&](const auto& entry) { return now >= entry.second; });
  // Without a majority, or behind a blocked path, no map says that the home has failed.
  const auto home = map_.home() == kNoShard ? nodes_.end() : nodes_.find(map_[map_.home()].primary);
  const bool failing = home != nodes_.end() && home->second.backoff.failing();
  home_failing_since_ = failing ? std::min(home_failing_since_, now) : kNever;
  if (now - kLongerThanFailover < home_failing_since_) return;
  for (const ShardIndex shard : map_.active()) {
    if (move_home(shard)) break;
  }
}

bool Directory::move_home(ShardIndex shard) {
  const auto node = nodes_.find(map_[shard].primary);
  if (map_[shard].state != Shard::State::kServing || node == nodes_.end() || !node->second.link ||
      !node->second.link->ready())
    return false;
  map_.move_home(shard);
  return true;
}

void Directory::fetch(Instant now) {
  const std::vector<Watch*> links = answering();
  if (links.empty()) return;
  Watch& link = *links[random_.below(links.size())];
  link.send({"GATEWAY", "MAP"});
  link.asked_at = fetched_at_ = now;
  suspicious_ = false;
  ++dialler_.stats.map_fetches;
}

void Directory::take(Watch& link, std::string_view bytes) {
  resp::Reply reply;
  resp::read_reply(bytes, reply);
  const std::vector<resp::Reply>& fields = reply.elements;
  if (reply.type == resp::Type::kPush) {
    if (fields.empty()) return;
    if (fields[0].text == "busy") dialler_.busy_until[link.node()] = link.heard_at() + Dialler::kBusyFor;
    if (fields[0].text == "nodes") refresh();
    if (fields[0].text == "users") ++dialler_.users_edition;
    if (fields.size() > 1 && fields[0].text == "replaced") map_.learn_replaced(fields[1].integer);
    if (fields.size() < 2 || fields[0].text != "shard") return;
    ++dialler_.stats.map_pushes;
    if (const auto shard = Shard::parse(fields[1])) map_.learn(*shard);
    return;
  }
  std::optional<FetchedMap> fetched = FetchedMap::parse(reply);
  if (!fetched) return lose(link, "its map is malformed", false);
  if (const std::string_view fault = dialler_.check_cluster(*fetched); !fault.empty()) {
    dialler_.complain(link.node(), fault);
    return lose(link, fault, false);
  }
  link.asked_at = kNever;
  map_.learn_replaced(fetched->replaced);
  if (!fetched->shards.empty()) map_.learn_all(fetched->shards, std::move(fetched->spares));
}

void Directory::lose(Watch& link, std::string_view why, bool denied) {
  denied_ |= denied;
  if (denied && !login_->user.empty()) dialler_.complain(link.node(), why);
  if (link.asked_at != kNever) refresh();
  Node& node = nodes_.at(link.node());
  node.backoff.fail(dialler_.host.now(), kLongestBackoff);
  dialler_.retire(std::move(node.link));
  was_adrift_ |= !in_touch();
}

}  // namespace quorate::gateway
