#include "node/live/shared_store.h"

#include "os/entropy.h"

namespace quorate::node {
namespace {

// A node that has just started compares at once and often, and then settles to the longest gap.
constexpr Duration kShortestGap = 100ms;
constexpr Duration kLongestGap = 5s;
constexpr Duration kSaveAgainAfter = 1s;
constexpr std::size_t kMaxFrameBytes = 64 << 20;

// On a link each is a u32 size and this. The dialler opens with its digest alone. While the digests differ,
// each side answers once with all that it has. Whoever has nothing to answer closes the link.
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
  links.set_user(Purpose::kShared, *this);
}

void SharedStore::merge(const SharedValue& value) {
  if (!values_.merge(value)) return;
  save_failure_.clear();
  save_again_at_ = {};
  on_news_(value);
}

Instant SharedStore::save(Instant now) {
  for (Outcome& outcome : outcomes_.collect()) {
    saving_ = false;
    save_failure_ = std::move(outcome.failure);
    if (save_failure_.empty()) {
      saved_digest_ = outcome.digest;
    } else {
      save_again_at_ = now + kSaveAgainAfter;
    }
  }
  if (saving_ || saved()) return kNever;
  if (now < save_again_at_) return save_again_at_;
  saving_ = true;
  if (!saver_) saver_.emplace("shared");
  saver_->post([this, digest = values_.digest(), bytes = stored(SharedFile{values_.all()})] {
    try {
      file_.save(bytes);
      outcomes_.post({digest});
    } catch (const std::system_error& error) {
      outcomes_.post({digest, error.what()});
    }
  });
  return kNever;
}

// An in-sync node has been in the cluster for a while, so it is the likeliest to know.
void SharedStore::compare_with_someone(const cluster::Routing& routing, Instant now) {
  links_.close(std::exchange(dialled_, {}));
  compare_at_ = now + random_.between(compare_gap_ / 2, compare_gap_);
  compare_gap_ = std::min(2 * compare_gap_, kLongestGap);
  const bool any = random_.chance(0.25);
  const std::size_t first = random_.below(routing.nodes.size());
  for (std::size_t i = 0; i < routing.nodes.size() && !dialled_; ++i) {
    const std::size_t index = (first + i) % routing.nodes.size();
    const cluster::Routing::Node& node = routing.nodes[index];
    if (index != routing.self && !node.failed && (any || node.in_sync))
      dialled_ = links_.connect(node.address, Purpose::kShared);
  }
  if (dialled_) send(dialled_, 0);
}

Instant SharedStore::tick(const cluster::Routing& routing, Instant now) {
  if (routing.shards.empty()) return save(now);
  if (now >= compare_at_) compare_with_someone(routing, now);
  return std::min(save(now), compare_at_);
}

void SharedStore::send(LinkId link, unsigned step) {
  const std::string body =
      encoded(Exchange{step, values_.digest(), step == 0 ? std::vector<SharedValue>() : values_.all()});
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
  if (theirs.step < Exchange::kLastStep && theirs.digest != values_.digest()) {
    send(link, theirs.step + 1);
  } else {
    links_.close(link);
  }
  return bytes.size();
}

}  // namespace quorate::node
