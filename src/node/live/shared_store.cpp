#include "node/live/shared_store.h"

#include "os/entropy.h"

namespace quorate::node {
namespace {

// A node that has just started compares at once and often, and then settles to the longest gap.
constexpr Duration kShortestGap = 100ms;
constexpr Duration kLongestGap = 5s;
constexpr std::size_t kPeersWhenBehind = 8;
constexpr Duration kTimeToCatchUp = 1s;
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

void SharedStore::merge(const SharedValue& value, bool late) {
  if (!values_.merge(value)) return;
  save_failure_.clear();
  save_again_at_ = {};
  on_news_(value, late);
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
  if (!saver_) saver_.emplace("shared");
  saver_->post([this, digest = values_.digest(), users = values_.users_digest(),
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
  if (!dropped && !stalled && !routing.isolated) return;
  behind_ = true;
  catch_up_by_.reset();
  asked_ = agreed_ = 0;
  for (const LinkId link : std::exchange(dialled_, {})) links_.close(link);
  compare_gap_ = kShortestGap;
  compare_at_ = now;
}

// An in-sync node has been in the cluster for a while, so it is the likeliest to know.
void SharedStore::compare(const cluster::Routing& routing, Instant now) {
  if (agreed_ > 0) behind_ = false;  // The others have had their time.
  for (const LinkId link : std::exchange(dialled_, {})) links_.close(link);
  compare_at_ = now + random_.between(compare_gap_ / 2, compare_gap_);
  compare_gap_ = std::min(2 * compare_gap_, kLongestGap);

  std::vector<const cluster::Routing::Node*> peers;
  for (const cluster::Routing::Node& node : routing.nodes) {
    if (&node == &routing.nodes[routing.self] || node.failed) continue;
    peers.push_back(&node);
    std::swap(peers.back(), peers[random_.below(peers.size())]);
  }
  if (!behind_ && !random_.chance(0.25)) std::ranges::partition(peers, &cluster::Routing::Node::in_sync);
  peers.resize(std::min(peers.size(), behind_ ? kPeersWhenBehind : 1));
  for (const cluster::Routing::Node* peer : peers)
    send(dialled_.emplace_back(links_.connect(peer->address, Purpose::kShared)), 0, false);
  asked_ = peers.size();
  agreed_ = 0;
  if (peers.empty()) behind_ = false;
}

void SharedStore::compare_with(std::span<const Address> nodes) {
  for (const LinkId link : std::exchange(extra_, {})) links_.close(link);
  for (const Address& node : nodes)
    send(extra_.emplace_back(links_.connect(node, Purpose::kShared)), 0, false);
}

// A majority has each change. So if all the others were asked, half of them include one that knows.
void SharedStore::end_comparison(LinkId link, bool agreed) {
  if (std::erase(dialled_, link) == 0) return;
  agreed_ += agreed ? 1 : 0;
  if (agreed_ > 0 && (2 * agreed_ >= asked_ || dialled_.empty())) behind_ = false;
}

Instant SharedStore::tick(const cluster::Routing& routing, Instant now) {
  note_absence(routing, now);
  if (routing.shards.empty() || routing.isolated) return save(now);
  if (!catch_up_by_) catch_up_by_ = now + kTimeToCatchUp;
  if (now >= compare_at_) compare(routing, now);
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
  for (const SharedValue& value : theirs.values) merge(value, /*late=*/true);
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
