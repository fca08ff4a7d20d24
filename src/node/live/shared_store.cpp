#include "node/live/shared_store.h"

#include <absl/container/flat_hash_set.h>

#include "os/entropy.h"
#include "os/socket.h"

namespace quorate::node {
namespace {

// A node that has just started compares at once and often, and then settles to the longest gap.
constexpr Duration kShortestGap = 100ms;
constexpr Duration kLongestGap = 5s;
constexpr std::size_t kPeersWhenBehind = 8;
constexpr Duration kTimeToConfirm = 1s;
// A caller whose `since` moves with the clock finds the next confirmation ready.
constexpr Duration kConfirmAheadBy = 500ms;
constexpr Duration kJudgeEvery = 5ms;
constexpr Duration kSaveAgainAfter = 1s;
constexpr std::size_t kMaxFrameBytes = 64 << 20;

// On a link each is a u32 size and this. The dialler opens with its digest alone, and is always answered.
// While the digests differ, each side answers once with all that it has. Whoever has no answer closes the
// link.
struct Exchange {
  static constexpr unsigned kLastStep = 2;

  unsigned step = 0;
  std::uint64_t digest = 0;
  std::vector<SharedValue> values;

  QUORATE_FIELDS(step, digest, values)
};

struct SharedFile {
  std::vector<SharedValue> values;

  QUORATE_FIELDS(values)
};

using Peer = cluster::Routing::Node;

// Whether these nodes must, between them, have every complete change of users. A majority of all nodes has
// it, and so has every shard's primary. That may by now be any node that could lead the shard. No sample of
// the nodes would do, as all of it may be cut off.
bool must_know(const cluster::Routing& routing, const std::vector<NodeId>& witnesses) {
  if (2 * witnesses.size() >= routing.nodes.size()) return true;
  std::vector<bool> heard(routing.shards.size()), missed(routing.shards.size());
  for (const Peer& node : routing.nodes) {
    if (node.may_lead) (std::ranges::count(witnesses, node.id) > 0 ? heard : missed)[*node.may_lead] = true;
  }
  for (std::size_t shard = 0; shard < heard.size(); ++shard) {
    if (heard[shard] && !missed[shard]) return true;
  }
  return false;
}

}  // namespace

SharedStore::SharedStore(const net::Loop& loop, const Folder& folder, Links& links, OnNews on_news)
    : links_(links),
      on_news_(std::move(on_news)),
      file_(folder, "shared"),
      random_(os::entropy()),
      compare_gap_(kShortestGap),
      outcomes_(loop) {
  const SharedFile saved = from_stored<SharedFile>(file_.load().value_or("")).value_or(SharedFile());
  for (const SharedValue& value : saved.values) values_.merge(value);
  saved_digest_ = values_.digest();
  saved_users_ = values_.users_digest();
  links.set_user(Purpose::kShared, *this);
}

void SharedStore::merge(const SharedValue& value) {
  // A version that it has missed may have been a user's deletion.
  const SharedValue* const known = values_.find(value.kind, value.name);
  const bool skipped = value.version > (known == nullptr ? 0 : known->version) + 1;
  if (!values_.merge(value)) return;
  save_failure_.clear();
  save_again_at_ = {};
  on_news_(value, skipped || doubts_logins());
}

Instant SharedStore::save(Instant now) {
  for (Outcome& outcome : outcomes_.collect()) {
    saving_ = false;
    save_failure_ = std::move(outcome.failure);
    if (save_failure_.empty()) {
      saved_digest_ = outcome.digest;
      saved_users_ = outcome.users;
    } else {
      save_again_at_ = now + kSaveAgainAfter;
    }
  }
  if (saving_ || saved()) return kNever;
  if (now < save_again_at_) return save_again_at_;
  saving_ = true;
  saver_.post([this, digest = values_.digest(), users = values_.users_digest(),
               bytes = stored(SharedFile{values_.all()})] {
    try {
      file_.save(bytes);
      outcomes_.post({digest, users});
    } catch (const std::system_error& error) {
      outcomes_.post({digest, users, error.what()});
    }
  });
  return kNever;
}

void SharedStore::note_absence(const cluster::Routing& routing, Instant now) {
  const cluster::Routing::Node& self = routing.nodes[routing.self];
  const bool dropped = std::exchange(in_sync_, self.in_sync) && !self.in_sync;
  const bool stalled = now > std::exchange(ticked_at_, now) + kLongestTickGap;
  const bool moved = std::exchange(isolated_, routing.isolated) != routing.isolated;
  if (!dropped && !stalled && !moved) return;
  behind_ = true;
  wide_round_.reset();
  asked_ = agreed_ = 0;
  for (const auto& [link, peer] : std::exchange(dialled_, {})) links_.close(link);
  compare_gap_ = kShortestGap;
  compare_at_ = now;
}

// An in-sync node has been in the cluster for a while, so it is the likeliest to know.
void SharedStore::compare(const cluster::Routing& routing, Instant now) {
  if (agreed_ > 0) behind_ = false;  // The others have had their time.
  const bool wide = behind_ || wants_confirmation(now);
  // A peer that is only slow has a handshake to work through, and dialling again would give it another.
  const bool may_go_on = wide && wide_round_ && now < *wide_round_ + kLongestGap;
  absl::erase_if(dialled_, [&](const auto& entry) {
    const auto peer = std::ranges::find(routing.nodes, entry.second, &Peer::id);
    const bool hopeful = may_go_on && peer != routing.nodes.end() && !peer->failed &&
                         os::Endpoint::peer_of(links_.fd(entry.first)).family() != AF_UNSPEC;
    if (!hopeful) links_.close(entry.first);
    return !hopeful;
  });
  const Peer& self = routing.nodes[routing.self];
  if (dialled_.empty()) {
    agreed_ = 0;
    witnesses_ = {self.id};
    witnesses_judged_ = 0;
    wide_round_ = wide ? std::optional(now) : std::nullopt;
  }
  compare_at_ = now + (behind_ || !wide ? random_.between(compare_gap_ / 2, compare_gap_) : kTimeToConfirm);
  compare_gap_ = std::min(2 * compare_gap_, kLongestGap);

  absl::flat_hash_set<NodeId> asked(witnesses_.begin(), witnesses_.end());
  for (const auto& [link, peer] : dialled_) asked.insert(peer);
  std::vector<const Peer*> peers;
  for (const Peer& node : routing.nodes) {
    if (node.failed || asked.contains(node.id)) continue;
    peers.push_back(&node);
    std::swap(peers.back(), peers[random_.below(peers.size())]);
  }
  if (wide) {
    // Whole shards, and its own first.
    const std::size_t count = routing.shards.size(), shift = random_.below(count);
    std::ranges::stable_sort(peers, {}, [&](const Peer* peer) {
      if (!peer->may_lead) return count + 1;
      return peer->may_lead == self.shard ? 0 : 1 + (*peer->may_lead + shift) % count;
    });
  } else if (!random_.chance(0.25)) {
    std::ranges::partition(peers, &Peer::in_sync);
  }
  peers.resize(std::min(peers.size(), wide ? kPeersWhenBehind - dialled_.size() : 1));
  for (const Peer* peer : peers) {
    const LinkId link = links_.connect(peer->address, Purpose::kShared);
    dialled_.emplace(link, peer->id);
    send(link, 0, false);
  }
  asked_ = agreed_ + dialled_.size();
  if (asked_ == 0) behind_ = false;
}

bool SharedStore::confirm(Instant since, Instant now) {
  if (indispensable_) return true;
  const bool confirmed = confirmed_at_ >= since;
  if (confirmed || now > wanted_until_) unconfirmed_since_ = kNever;
  if (!confirmed) unconfirmed_since_ = std::min(unconfirmed_since_, now);
  wanted_since_ = std::max(wanted_since_, std::min(now, since + kConfirmAheadBy));
  wanted_until_ = now + kTimeToConfirm;
  return confirmed;
}

bool SharedStore::wants_confirmation(Instant now) const {
  return doubts_logins() || (confirmed_at_ < wanted_since_ && now < wanted_until_);
}

// A shard's dead copy may leave its in-sync set after the others have answered, so this is asked again.
void SharedStore::note_confirmation(const cluster::Routing& routing, Instant now) {
  if (!wide_round_ || (witnesses_.size() == witnesses_judged_ && now < judge_again_at_)) return;
  witnesses_judged_ = witnesses_.size();
  judge_again_at_ = now + kJudgeEvery;
  if (!must_know(routing, witnesses_)) return;
  confirmed_at_ = *std::exchange(wide_round_, std::nullopt);
  unconfirmed_since_ = kNever;
}

void SharedStore::compare_with(std::span<const Address> nodes) {
  for (const LinkId link : std::exchange(extra_, {})) links_.close(link);
  for (const Address& node : nodes)
    send(extra_.emplace_back(links_.connect(node, Purpose::kShared)), 0, false);
}

// A majority has each change. So if all the others were asked, half of them include one that knows.
void SharedStore::end_comparison(LinkId link, bool agreed) {
  const auto ended = dialled_.extract(link);
  if (ended.empty()) return;
  agreed_ += agreed ? 1 : 0;
  if (agreed) witnesses_.push_back(ended.mapped());
  if (agreed_ > 0 && (2 * agreed_ >= asked_ || dialled_.empty())) behind_ = false;
}

Instant SharedStore::tick(const cluster::Routing& routing, Instant now) {
  note_absence(routing, now);
  indispensable_ = routing.shards.empty() || routing.nodes.size() <= 2;
  note_confirmation(routing, now);
  const bool wanted = wants_confirmation(now);
  if (routing.shards.empty() || (isolated_ && !wanted)) return save(now);
  if (wanted && (!wide_round_ || dialled_.empty()))
    compare_at_ = std::min(compare_at_, wide_round_ ? *wide_round_ + kShortestGap : now);
  if (now >= compare_at_) compare(routing, now);
  note_confirmation(routing, now);
  return std::min(save(now), compare_at_);
}

void SharedStore::send(LinkId link, unsigned step, bool with_values) {
  const std::string body =
      encoded(Exchange{step, values_.digest(), with_values ? values_.all() : std::vector<SharedValue>()});
  std::string size;
  ByteWriter(size).fixed(static_cast<std::uint32_t>(body.size()));
  links_.send(link, size, body);
}

std::size_t SharedStore::on_link_input(LinkId link, std::string_view bytes) {
  ByteReader in(bytes);
  const std::size_t size = in.fixed<std::uint32_t>();
  const std::string_view body = in.raw(size);
  if (!in.ok() && size <= kMaxFrameBytes) return 0;
  const Exchange theirs = decoded<Exchange>(body).value_or(Exchange{Exchange::kLastStep});
  for (const SharedValue& value : theirs.values) merge(value);
  const bool differ = theirs.digest != values_.digest();
  end_comparison(link, theirs.step == 1);
  if (theirs.step == 0 || (theirs.step < Exchange::kLastStep && differ)) {
    send(link, theirs.step + 1, differ);
  } else {
    links_.close(link);
  }
  return bytes.size();
}

}  // namespace quorate::node
