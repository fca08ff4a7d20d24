#include "overload/resends.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "overload/input_claim.h"

namespace quorate::overload {
namespace {

constexpr commands::Flags kChanges = commands::kWrite | commands::kPublishes;
constexpr Duration kShortestTimeout = kShedAfter;
constexpr Duration kLongestTimeout = 6s;
constexpr Duration kSampleEvery = 20ms;
constexpr int kRequestsPerScan = 32;  // A client that sends more at once has twins enough among these.
constexpr int kSamplesAtOnce = 32;
constexpr std::size_t kManySamples = 2048;  // With each so many, they are taken less often.
constexpr std::size_t kMostSamples = 32768;
constexpr Duration kSweepEvery = 50ms;
// By chance, so many twins in a row agree less than once in a million times.
constexpr int kTwinsOfTimeout = 12;
constexpr int kCyclesRemembered = 3;
constexpr std::size_t kSharedReadsOfWriter = 3;

std::uint64_t fingerprint_of(std::string_view bytes, std::uint64_t seed) {
  return absl::HashOf(seed, absl::string_view(bytes.data(), bytes.size()));
}

}  // namespace

void Resends::Cursor::advance(std::size_t consumed, Instant now) {
  consumed_ += consumed;
  if (consumed > scanned_) parser_.reset();
  scanned_ -= std::min(scanned_, consumed);
  for (; !unserved_.empty(); unserved_.pop_front()) {
    const std::shared_ptr<Sample> sample = unserved_.front().lock();
    if (sample && sample->end > consumed_) break;
    if (sample) sample->served_at = now;
  }
}

void Resends::scan(InputClaim& claim, std::string_view user, std::string_view unread, Instant now) {
  if (claim.kind == Claim::Kind::kGateway) return;
  if (!pushed_.empty() && now >= next_sweep_) sweep(now);
  const bool is_judged = claim.pressure.is_flood();
  const bool is_last_look =
      unread.size() > kReadAhead && claim.is_waiting() && claim.pressure.is_suspect(now);
  const bool falls_behind = claim.pressure.grew_at() == now && now >= claim.since + kSetAsideAfter;
  const bool pushed = !is_judged && (is_last_look || falls_behind);
  if (!pushed && pushed_.empty()) return;
  Cursor& cursor = claim.cursor;
  // It is read no further, so it gives no more samples.
  if (pushed && is_last_look && now - 1s > std::exchange(cursor.overflowed_at_, now))
    cursor.next_sample_at_ = Instant::min();
  cursor.next_sample_at_ = std::max(cursor.next_sample_at_, now - kSampleEvery * (kSamplesAtOnce - 1));
  if (!cursor.sender_) cursor.sender_ = std::make_shared<Sender>(Sender{claim});
  const std::uint64_t hash_of_user = fingerprint_of(user, 0);
  int left = kRequestsPerScan;
  for (unread.remove_prefix(std::min(cursor.scanned_, unread.size()));
       !unread.empty() && left-- > 0 &&
       cursor.parser_.parse(unread, {}, request_) == resp::RequestParser::Status::kComplete;
       unread.remove_prefix(request_.size)) {
    cursor.scanned_ += request_.size;
    const commands::Command* const command = request_.args.empty() ? nullptr : table_.find(request_.args);
    if (command == nullptr || !command->has(commands::kRead | kChanges)) continue;
    if (command->has(kChanges)) cursor.sender_->writes_until = now + kLongestTimeout;
    const bool is_read = !command->has(kChanges);
    const std::uint64_t fingerprint = fingerprint_of(unread.substr(0, request_.size), hash_of_user);
    if (const auto found = sightings_.find(fingerprint); found != sightings_.end()) {
      found->second.last_from = &claim;
      note_twin(found->second, hash_of_user, now);
    }
    if (!is_judged && now >= cursor.next_sample_at_ && size() < kMostSamples)
      sample(claim, fingerprint, is_read, pushed, now);
  }
  // It goes on at what looks like the last request. A wrong guess ends when the client is served that far.
  if (const std::size_t last = left < 0 ? unread.rfind("\r\n*") : unread.npos; last != unread.npos)
    cursor.scanned_ += last + 2;
}

void Resends::sample(InputClaim& claim, std::uint64_t fingerprint, bool is_read, bool pushed, Instant now) {
  Cursor& cursor = claim.cursor;
  cursor.next_sample_at_ += kSampleEvery * static_cast<int>(1 + size() / kManySamples);
  const auto sample = std::make_shared<Sample>(
      Sample{cursor.sender_, fingerprint, cursor.consumed_ + cursor.scanned_, now, is_read});
  cursor.unserved_.push_back(sample);
  sightings_.try_emplace(fingerprint, Sighting{sample, now, &claim});
  if (pushed) pushed_.push_back(sample);
}

// A timeout sends unanswered requests again, all after the same time. Data that repeats itself has no such
// time, or else has it for answered requests too.
void Resends::note_twin(Sighting& sighting, std::uint64_t user, Instant now) {
  const Duration lag = now - std::exchange(sighting.last_at, now);
  if (sighting.is_common) return;
  sighting.is_common = lag < kShortestTimeout;
  const Sample& sample = *sighting.first;
  const std::shared_ptr<Sender> sender = sample.sender.lock();
  if (!sender || sender->claim.pressure.is_flood()) return;
  Run& own = sender->runs[sample.is_read ? 1 : 0];
  Run& users = runs_[user][sample.is_read ? 1 : 0];
  if (!sighting.is_common && sample.served_at < sample.came_at + lag / 2) {
    own.cycles_until = std::max(own.cycles_until, now + kCyclesRemembered * lag);
    // A sender that has had no answers cannot show that it cycles, but the user's others can.
    if (sender->claim.is_heavy()) users.cycles_until = std::max(users.cycles_until, own.cycles_until);
  }
  if (sighting.is_common || now < own.cycles_until) return void(own.count = users.count = 0);
  if (const bool agrees = users.add(lag); own.add(lag) && agrees && now >= users.cycles_until)
    sender->claim.pressure.note_timeout();
}

bool Resends::Run::add(Duration lag) {
  shortest = std::min(shortest, lag);
  longest = std::max(longest, lag);
  if (count == 0 || longest > shortest * 3 / 2) shortest = longest = lag, count = 0;
  return ++count >= kTwinsOfTimeout;
}

// A load may check its progress with the same read again and again. So a client that writes must be one of
// several that ask for the same few things.
void Resends::judge_read(const Sample& sample, Sender& sender, Instant now) const {
  const Sighting& sighting = sightings_.at(sample.fingerprint);
  if (sighting.last_at < sample.came_at + kShortestTimeout) return;
  if (sighting.last_from != &sender.claim) sender.shared_reads.insert(sample.fingerprint);
  if (now >= sender.writes_until || sender.shared_reads.size() >= kSharedReadsOfWriter)
    sender.claim.pressure.note_repeated_read();
}

void Resends::sweep(Instant now) {
  next_sweep_ = now + kSweepEvery;
  std::erase_if(pushed_, [&](const std::shared_ptr<Sample>& sample) {
    const std::shared_ptr<Sender> sender = sample->sender.lock();
    if (!sender || sample->served_at != kNever || now > sample->came_at + kLongestTimeout) return true;
    if (sample->is_read) judge_read(*sample, *sender, now);
    return sender->claim.pressure.is_flood();
  });
  for (const std::shared_ptr<Sample>& sample : pushed_) sample->sender.lock()->shared_reads.clear();
  if (pushed_.empty()) sightings_.clear(), runs_.clear();
  absl::erase_if(sightings_, [&](const auto& entry) { return now > entry.second.last_at + kLongestTimeout; });
}

}  // namespace quorate::overload
