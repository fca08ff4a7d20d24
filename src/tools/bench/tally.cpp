#include "tools/bench/tally.h"

namespace quorate::tools::bench {

Sample& Sample::operator+=(const Sample& other) {
  reads += other.reads;
  writes += other.writes;
  errors += other.errors;
  return *this;
}

void Timeline::submit(std::size_t interval, const Sample& sample) {
  const std::lock_guard lock(mutex_);
  auto& [given, merged] = open_[interval];
  merged += sample;
  if (++given == threads_) close_first();
}

Sample Timeline::take_recent() {
  const std::lock_guard lock(mutex_);
  return std::exchange(recent_, {});
}

void Timeline::finish() {
  while (!open_.empty()) close_first();
}

void Timeline::close_first() {
  const Sample& sample = open_.begin()->second.second;
  rows_.push_back({sample.reads.count() + sample.writes.count(), sample.errors, sample.reads.percentile(99),
                   sample.writes.percentile(50), sample.writes.percentile(99),
                   std::max(sample.reads.max(), sample.writes.max())});
  recent_ += sample;
  total_ += sample;
  open_.erase(open_.begin());
}

void ShardTally::write_wanted(Instant due) {
  ++unanswered_;
  last_wanted_ = std::max(last_wanted_, due);
  waiting_since_ = std::min(waiting_since_, due);
  any_waiting_since_ = std::min(any_waiting_since_, due);
}

// A write that later ones have overtaken, as when it is stranded on a frozen primary, does not show that the
// shard is out. If it counted, every pause in the traffic until its timeout would pass for an outage.
void ShardTally::write_acknowledged(Instant due, Instant now) {
  close(now);
  last_acknowledged_ = std::max(last_acknowledged_, due);
  if (--unanswered_ <= 0) return;
  any_waiting_since_ = now;
  if (last_wanted_ > last_acknowledged_) waiting_since_ = now;
}

void ShardTally::probe_acknowledged(Instant now) {
  close(now);
  waiting_since_ = any_waiting_since_ = now;
}

void ShardTally::close(Instant now) {
  if (any_waiting_since_ != kNever)
    longest_with_overtaken =
        std::max(longest_with_overtaken, now - std::exchange(any_waiting_since_, kNever));
  if (waiting_since_ == kNever) return;
  const Outage outage{waiting_since_, now - waiting_since_};
  if (outage.length > longest.length) longest = outage;
  if (outage.length >= 20ms) outages.push_back(outage);
  waiting_since_ = kNever;
  if (outages.size() < 2 * kOutagesKept) return;
  std::ranges::nth_element(outages, outages.begin() + kOutagesKept, std::greater(), &Outage::length);
  outages.resize(kOutagesKept);
}

ShardTally& ShardTally::operator+=(const ShardTally& other) {
  operations += other.operations;
  errors += other.errors;
  failing.insert(other.failing.begin(), other.failing.end());
  if (other.longest.length > longest.length) longest = other.longest;
  longest_with_overtaken = std::max(longest_with_overtaken, other.longest_with_overtaken);

  // Threads see the same outage; of those that overlap, keep the longest.
  std::vector<Outage> all = std::exchange(outages, {});
  all.insert(all.end(), other.outages.begin(), other.outages.end());
  std::ranges::sort(all, {}, &Outage::start);
  for (const Outage& outage : all) {
    if (outages.empty() || outages.back().start + outages.back().length <= outage.start) {
      outages.push_back(outage);
    } else if (outage.length > outages.back().length) {
      outages.back() = outage;
    }
  }
  return *this;
}

Tally& Tally::operator+=(const Tally& other) {
  shards.resize(other.shards.size());
  for (std::size_t shard = 0; shard < shards.size(); ++shard) shards[shard] += other.shards[shard];
  for (const auto& [cause, count] : other.errors) errors[cause] += count;
  for (const auto& [cause, count] : other.retries) retries[cause] += count;
  for (std::size_t verdict = 0; verdict < verdicts.size(); ++verdict)
    verdicts[verdict] += other.verdicts[verdict];
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kExamples));
  sent += other.sent;
  sent_alone += other.sent_alone;
  read_back += other.read_back;
  unreachable += other.unreachable;
  return *this;
}

}  // namespace quorate::tools::bench
