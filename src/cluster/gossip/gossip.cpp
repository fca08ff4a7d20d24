#include "cluster/gossip/gossip.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/wire/packer.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kMaxPullDatagrams = 48;  // Fits a socket's default buffer.
constexpr std::size_t kMaxBuckets = 384;
constexpr unsigned kIntroductions = 6;
constexpr unsigned kMostFruitlessPulls = 3;

std::size_t bucket_of(std::uint64_t key, std::size_t buckets) { return (key >> 1) % buckets; }

std::string bucket_sums(const Map& map, std::size_t buckets, unsigned shift) {
  std::string sums(2 * buckets, '\0');
  map.visit_fingerprints([&](const NodeEntry&, std::uint64_t key, std::uint64_t print) {
    char* sum = &sums[2 * bucket_of(key, buckets)];
    store(sum, static_cast<std::uint16_t>(load<std::uint16_t>(sum) + (print >> shift)));
  });
  return sums;
}

}  // namespace

Probe make_probe(const LocalMap& map, bool answer, bool hears_you) {
  return {answer,
          hears_you,
          static_cast<std::uint32_t>(map.digest()),
          map.home ? map.epoch(*map.home) : Epoch(),
          0,
          map.is_starved(map.self())};
}

bool Gossip::isolated() const {
  return map_.nodes().size() > 1 && timers_.now() - last_heard_ > timing_.isolated_after;
}

void Gossip::on_header(const Sender& from) {
  const NodeEntry* entry = map_.node(from.node);
  const bool known = entry && entry->run == from.run && entry->alive();
  if (known && from.version < entry->version) return;  // Merely late.
  // A sender that is addressing the whole roll has no time to tell each voter of a small change.
  const bool current = known && (entry->version == from.version || from.relay || outbox_.is_rationed());
  if (!current && map_.formed()) outbox_.reply(from, Who{entry ? std::optional(*entry) : std::nullopt});
  if (from.roll > map_.roll().number) pull_records(from);
}

void Gossip::on(const Sender& from, const Probe& probe) {
  if (!map_.formed() || from.roll == 0) return;
  if (probe.epoch && probe.epoch < map_.epoch(shard_of(probe.epoch))) {
    outbox_.reply(from, News{.records = {*map_.record(shard_of(probe.epoch))}});
  }
  if (probe.digest == static_cast<std::uint32_t>(map_.digest()) || timers_.now() < next_pull_) return;
  // Shard peers speak most often, and would otherwise be the only ones ever asked. A voter hears most news
  // first.
  const bool shard_peer = map_.home && probe.epoch && shard_of(probe.epoch) == *map_.home;
  if (shard_peer && !random_.chance(map_.roll().seat_of(from.node) ? 0.5 : 0.1)) return;
  next_pull_ = timers_.now() + jittered(random_, timing_.pull_every);
  pull(from, true);
}

void Gossip::on(const Sender& from, const Who& who) {
  if (!who.known || who.known->precedence() != map_.self().precedence())
    outbox_.reply(from, News{.nodes = {map_.self()}});
}

void Gossip::pull_records(const Sender& from) {
  if (timers_.now() < next_urgent_pull_) return;
  const bool joining = !map_.formed();
  next_urgent_pull_ = timers_.now() + (joining ? timing_.joining_pull_every : timing_.urgent_pull_every);
  pull(from, joining);
}

void Gossip::pull(const Sender& from, bool entries) {
  Pull pull{.goal = map_.goal().version, .shift = static_cast<std::uint8_t>(random_.below(49))};
  for (std::uint16_t shard = 0; shard < map_.shard_limit(); ++shard)
    pull.ballot_numbers.push_back(ballot_number_of(map_.epoch(ShardId(shard))));
  if (entries) pull.buckets = bucket_sums(map_, std::min(map_.entries().size(), kMaxBuckets), pull.shift);
  outbox_.reply(from, pull);
}

void Gossip::on(const Sender& from, const Pull& pull) {
  if (!map_.formed()) return;
  Packer<News> packer;
  const auto full = [&] { return packer.packs().size() > kMaxPullDatagrams; };
  for (const Record& record : map_.records()) {
    if (full()) break;
    const std::size_t shard = record.shard().value;
    if (shard >= pull.ballot_numbers.size() || pull.ballot_numbers[shard] < ballot_number_of(record.epoch))
      packer.add(&News::records, record);
  }
  if (const std::size_t buckets = pull.buckets.size() / 2) {
    // Whole buckets at a time, from a random one on, so that an answer that is cut short still makes
    // progress.
    const std::string sums = bucket_sums(map_, buckets, pull.shift);
    const std::size_t first = random_.below(buckets);
    std::vector<std::pair<std::size_t, const NodeEntry*>> differing;
    map_.visit_fingerprints([&](const NodeEntry& entry, std::uint64_t key, std::uint64_t) {
      const std::size_t bucket = bucket_of(key, buckets);
      if (sums.compare(2 * bucket, 2, pull.buckets, 2 * bucket, 2) != 0)
        differing.emplace_back((bucket + first) % buckets, &entry);
    });
    std::ranges::stable_sort(differing, {}, [](const auto& pair) { return pair.first; });
    for (const auto& [place, entry] : differing) {
      if (!full()) packer.add(&News::nodes, *entry);
    }
  }
  const bool cut_short = full();
  for (News& news : packer.packs()) outbox_.reply(from, std::move(news));
  if (pull.goal < map_.goal().version) outbox_.reply(from, map_.goal());
  if (cut_short && from.roll == 0) {
    QUORATE_PROBE("pull_cut_short");
    outbox_.reply(from, PullAgain{});
  } else if (last_renewal_ && last_renewal_->number == map_.roll().number &&
             from.roll + 1 == map_.roll().number) {
    outbox_.reply(from, *last_renewal_);
  } else if (from.roll < map_.roll().number) {
    outbox_.reply(from, map_.roll());
  }
}

// Buckets also differ where this node's entries are the newer ones, so the answers may never grow shorter.
// Once they bring no further node or shard, it asks for the roll alone.
void Gossip::on(const Sender& from, const PullAgain&) {
  if (map_.formed()) return;
  const std::size_t known = map_.entries().size() + std::ranges::distance(map_.records());
  fruitless_pulls_ = std::exchange(known_at_last_pull_, known) == known ? fruitless_pulls_ + 1 : 0;
  next_urgent_pull_ = timers_.now() + timing_.joining_pull_every;
  pull(from, fruitless_pulls_ < kMostFruitlessPulls || map_.nodes().size() == 1);
}

void Gossip::on(const Sender& from, const Roll& roll) { adopt(from, roll, std::nullopt); }

void Gossip::on(const Sender& from, const Renewal& renewal) {
  const Roll& roll = map_.roll();
  if (map_.formed() && renewal.number == roll.number + 1) adopt(from, roll.after(renewal), renewal);
}

std::optional<Sender> Gossip::any_voter() {
  const std::vector<Seat>& seats = map_.roll().seats;
  const std::size_t first = random_.below(seats.size());
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const NodeEntry* entry = map_.node(seats[(first + i) % seats.size()].node);
    if (entry && entry->alive() && entry->id != map_.id)
      return Sender{{.node = entry->id, .run = entry->run}, entry->address};
  }
  return std::nullopt;
}

void Gossip::adopt(const Sender& from, Roll roll, std::optional<Renewal> renewal) {
  const bool joining = !map_.formed();
  if (roll.number <= map_.roll().number) return;
  if (joining && !map_.holds(roll)) early_roll_ = {from, roll};
  if (!learner_.learn(std::move(roll))) {
    QUORATE_PROBE("roll_ahead_of_records");
    // Every new voter is told by the driver at once, and lacks the same records. The old voters have them
    // too.
    pull_records(renewal && outbox_.large_roll() ? any_voter().value_or(from) : from);
    return;
  }
  last_renewal_ = std::move(renewal);

  if (!joining) return;
  log_.add({.kind = EventKind::kJoin,
            .text = fmt::format("joined cluster {:016x}, which has {} nodes", map_.cluster.value,
                                map_.nodes().size()),
            .node = map_.id});
  seek_until_ = {};
  introduce();
}

void Gossip::on(const Sender&, const Reborn& reborn) {
  if (reborn.soon) return learner_.bar(kWhyLeftOut);
  if (!reborn.cluster || reborn.cluster == map_.cluster) return;
  log_.add({.kind = EventKind::kRecover,
            .text = fmt::format("an operator has replaced the lost roll; the cluster is now {:016x}",
                                reborn.cluster.value)});
  learner_.join(reborn.cluster);
}

void Gossip::introduce() {
  const auto& nodes = map_.nodes();
  std::vector<NodeId> chosen;
  for (unsigned i = 0; i < kIntroductions; ++i) chosen.push_back(nodes[random_.below(nodes.size())].id);
  if (nodes.size() <= 4 * kIntroductions) {
    chosen.clear();
    for (const NodeEntry& entry : nodes) chosen.push_back(entry.id);
  }
  std::erase(chosen, map_.id);
  outbox_.send(chosen, make_probe(map_, false, false));
}

void Gossip::turn() {
  if (early_roll_ && map_.holds(early_roll_->roll)) {
    EarlyRoll early = *std::exchange(early_roll_, std::nullopt);
    if (early.from.cluster == map_.cluster) adopt(early.from, std::move(early.roll), std::nullopt);
  }
  // One node keeps in touch with the seeds, since only their names may lead to one that has lost its map.
  const bool seeking =
      !map_.formed() || timers_.now() < seek_until_ || isolated() || map_.rebalancer() == &map_.self();
  if (seeds_.empty() || !seeking || !seed_timer_.fire(timers_)) return;
  for (const Address& seed : seeds_) outbox_.send_to_address(seed, make_probe(map_, false, false));
}

}  // namespace quorate::cluster
