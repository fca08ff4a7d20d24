#include "cluster/gossip/gossip.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/wire/fragments.h"

namespace quorate::cluster {
namespace {

constexpr Duration kPullEvery = 700ms;
constexpr Duration kUrgentPullEvery = 50ms;
constexpr Duration kSeekSeedsFor = 30s;        // After the start; and whenever the node hears no one.
constexpr std::size_t kMaxPullDatagrams = 48;  // Fits a socket's default buffer.
constexpr std::size_t kMaxBuckets = 384;
constexpr unsigned kIntroductions = 6;

std::size_t bucket_of(const NodeId& id, std::size_t buckets) { return (key_of(id) >> 1) % buckets; }

std::string bucket_sums(const Map& map, std::size_t buckets, unsigned shift) {
  std::string sums(2 * buckets, '\0');
  for (const NodeEntry& entry : map.entries()) {
    char* sum = &sums[2 * bucket_of(entry.id, buckets)];
    store(sum, static_cast<std::uint16_t>(load<std::uint16_t>(sum) + (fingerprint(entry) >> shift)));
  }
  return sums;
}

// Packs entries and records into News that each fill a datagram, so that a loss costs only that one.
class NewsPacker {
 public:
  template <typename Item>
  void add(std::vector<Item> News::*list, const Item& item) {
    if (full()) return;
    const std::size_t size = encoded(item).size();
    if (packs_.empty() || used_ + size > kMaxBody - 8) {
      packs_.emplace_back();
      used_ = 0;
    }
    (packs_.back().*list).push_back(item);
    used_ += size;
  }
  bool full() const { return packs_.size() > kMaxPullDatagrams; }
  std::vector<News>& packs() { return packs_; }

 private:
  std::vector<News> packs_;
  std::size_t used_ = 0;
};

}  // namespace

Probe make_probe(const Context& context, bool answer, bool hears_you) {
  return {answer, hears_you, static_cast<std::uint32_t>(context.map.digest()),
          context.home ? context.map.epoch(*context.home) : Epoch()};
}

Gossip::Gossip(Context& context, std::vector<Address> seeds)
    : context_(context), seeds_(std::move(seeds)), seek_until_(context.now + kSeekSeedsFor) {
  seed_timer_.start(context.now, 100ms, 1s);
}

void Gossip::on_header(const Sender& from) {
  const NodeEntry* entry = context_.map.node(from.node);
  const bool known = entry && entry->run == from.run && entry->alive();
  if (known && from.version < entry->version) return;  // Merely late.
  // A sender that is addressing the whole roll has no time to tell each voter of a small change.
  const bool current = known && (entry->version == from.version || from.relay);
  if (!current && context_.map.formed())
    context_.reply(from, Who{entry ? std::optional(*entry) : std::nullopt});
  if (from.roll > context_.map.roll().number) pull_records(from);
}

void Gossip::on(const Sender& from, const Probe& probe) {
  const Map& map = context_.map;
  if (!map.formed() || from.roll == 0) return;
  if (probe.epoch && probe.epoch < map.epoch(shard_of(probe.epoch))) {
    context_.reply(from, News{.records = {*map.record(shard_of(probe.epoch))}});
  }
  if (probe.digest == static_cast<std::uint32_t>(map.digest()) || context_.now < next_pull_) return;
  // Shard-mates speak most often, and would otherwise be the only ones ever asked. A voter hears most news
  // first.
  const bool shard_peer = context_.home && probe.epoch && shard_of(probe.epoch) == *context_.home;
  if (shard_peer && !context_.random.chance(map.roll().seat_of(from.node) ? 0.5 : 0.1)) return;
  next_pull_ = context_.now + context_.jittered(kPullEvery);
  pull(from, true);
}

void Gossip::on(const Sender& from, const Who& who) {
  if (!who.known || who.known->precedence() != context_.self().precedence())
    context_.reply(from, News{.nodes = {context_.self()}});
}

void Gossip::pull_records(const Sender& from) {
  if (context_.now < next_urgent_pull_) return;
  const bool joining = !context_.map.formed();
  next_urgent_pull_ = context_.now + (joining ? 5 * kUrgentPullEvery : kUrgentPullEvery);
  pull(from, joining);
}

void Gossip::pull(const Sender& from, bool entries) {
  const Map& map = context_.map;
  Pull pull{.goal = map.goal().version, .shift = static_cast<std::uint8_t>(context_.random.below(49))};
  for (std::uint16_t shard = 0; shard < map.shard_limit(); ++shard)
    pull.ballot_numbers.push_back(ballot_number_of(map.epoch(ShardId(shard))));
  if (entries) pull.buckets = bucket_sums(map, std::min(map.entries().size(), kMaxBuckets), pull.shift);
  context_.reply(from, pull);
}

void Gossip::on(const Sender& from, const Pull& pull) {
  const Map& map = context_.map;
  if (!map.formed()) return;
  NewsPacker packer;
  for (const Record& record : map.records()) {
    const std::size_t shard = record.shard().value;
    if (shard >= pull.ballot_numbers.size() || pull.ballot_numbers[shard] < ballot_number_of(record.epoch))
      packer.add(&News::records, record);
  }
  if (const std::size_t buckets = pull.buckets.size() / 2) {
    // Whole buckets at a time, from a random one on, so that an answer that is cut short still makes
    // progress.
    const std::string sums = bucket_sums(map, buckets, pull.shift);
    const std::size_t first = context_.random.below(buckets);
    std::vector<std::pair<std::size_t, const NodeEntry*>> differing;
    for (const NodeEntry& entry : map.entries()) {
      const std::size_t bucket = bucket_of(entry.id, buckets);
      if (sums.compare(2 * bucket, 2, pull.buckets, 2 * bucket, 2) != 0)
        differing.emplace_back((bucket + first) % buckets, &entry);
    }
    std::ranges::stable_sort(differing, {}, [](const auto& pair) { return pair.first; });
    for (const auto& [place, entry] : differing) packer.add(&News::nodes, *entry);
  }
  const bool cut_short = packer.full();
  for (News& news : packer.packs()) context_.reply(from, std::move(news));
  if (pull.goal < map.goal().version) context_.reply(from, map.goal());
  if (cut_short && from.roll == 0) {
    QUORATE_PROBE("pull_cut_short");
    context_.reply(from, PullAgain{});
  } else if (last_renewal_ && last_renewal_->number == map.roll().number &&
             from.roll + 1 == map.roll().number) {
    context_.reply(from, *last_renewal_);
  } else if (from.roll < map.roll().number) {
    context_.reply(from, map.roll());
  }
}

void Gossip::on(const Sender& from, const PullAgain&) {
  if (context_.map.formed()) return;
  next_urgent_pull_ = {};
  pull_records(from);
}

void Gossip::on(const Sender& from, const Roll& roll) { adopt(from, roll, std::nullopt); }

void Gossip::on(const Sender& from, const Renewal& renewal) {
  const Roll& roll = context_.map.roll();
  if (context_.map.formed() && renewal.number == roll.number + 1) adopt(from, roll.after(renewal), renewal);
}

std::optional<Sender> Gossip::any_voter() {
  const std::vector<Seat>& seats = context_.map.roll().seats;
  const std::size_t first = context_.random.below(seats.size());
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const NodeEntry* entry = context_.map.node(seats[(first + i) % seats.size()].node);
    if (entry && entry->alive() && entry->id != context_.id)
      return Sender{{.node = entry->id, .run = entry->run}, entry->address};
  }
  return std::nullopt;
}

void Gossip::adopt(const Sender& from, Roll roll, std::optional<Renewal> renewal) {
  Map& map = context_.map;
  const bool joining = !map.formed();
  if (roll.number <= map.roll().number) return;
  if (!map.merge(std::move(roll))) {
    QUORATE_PROBE("roll_ahead_of_records");
    // Every new voter is told by the driver at once, and lacks the same records. The old voters have them
    // too.
    pull_records(renewal && context_.large_roll() ? any_voter().value_or(from) : from);
    return;
  }
  last_renewal_ = std::move(renewal);
  context_.map_unsaved = true;
  if (!joining) return;
  context_.log({.kind = "join",
                .text = fmt::format("joined cluster {:016x}, which has {} nodes", map.cluster.value,
                                    map.nodes().size()),
                .node = context_.id});
  seek_until_ = {};
  introduce();
}

void Gossip::on(const Sender&, const Reborn& reborn) {
  if (!reborn.cluster || reborn.cluster == context_.map.cluster) return;
  context_.log({.kind = "recover",
                .text = fmt::format("an operator has replaced the lost roll; the cluster is now {:016x}",
                                    reborn.cluster.value)});
  context_.map.cluster = reborn.cluster;
  context_.map.drop_roll();
}

void Gossip::introduce() {
  const auto& nodes = context_.map.nodes();
  std::vector<NodeId> chosen;
  for (unsigned i = 0; i < kIntroductions; ++i)
    chosen.push_back(nodes[context_.random.below(nodes.size())].id);
  if (nodes.size() <= 4 * kIntroductions) {
    chosen.clear();
    for (const NodeEntry& entry : nodes) chosen.push_back(entry.id);
  }
  std::erase(chosen, context_.id);
  context_.send(chosen, make_probe(context_, false, false));
}

void Gossip::turn() {
  const bool seeking = !context_.map.formed() || context_.now < seek_until_ || context_.isolated();
  if (seeds_.empty() || !seeking || !seed_timer_.fire(context_)) return;
  for (const Address& seed : seeds_) context_.send_to_address(seed, make_probe(context_, false, false));
}

}  // namespace quorate::cluster
