#include "overload/resends.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "overload/input_claim.h"

namespace quorate::overload {
namespace {

constexpr Duration kShortestTimeout = kShedAfter;
constexpr Duration kLongestTimeout = 6s;
constexpr Duration kSampleEvery = 20ms;
constexpr int kSamplesAtOnce = 16;
constexpr std::size_t kManySamples = 2048;  // With each so many, they are taken less often.
constexpr std::size_t kMostSamples = 32768;
constexpr Duration kSweepEvery = 50ms;
// By chance, so many twins in a row agree less than once in a million times.
constexpr int kTwinsOfTimeout = 12;
constexpr int kSamplesForEachQuestion =
    8;  // With fewer questions, it may be a load that checks its progress.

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
  const bool pushed = !is_judged && claim.is_heavy() && claim.pressure.has_grown_at(now) &&
                      (now >= claim.since + kSetAsideAfter || unread.size() > kReadAhead / 4);
  if (!pushed && pushed_.empty()) return;
  Cursor& cursor = claim.cursor;
  // One that has only just fallen behind may soon be read no further.
  if (pushed && now - 1s > std::exchange(cursor.pushed_at_, now)) cursor.next_sample_at_ = Instant::min();
  cursor.next_sample_at_ = std::max(cursor.next_sample_at_, now - kSampleEvery * (kSamplesAtOnce - 1));
  const std::uint64_t hash_of_user = fingerprint_of(user, 0);
  for (unread.remove_prefix(std::min(cursor.scanned_, unread.size()));
       !unread.empty() &&
       cursor.parser_.parse(unread, {}, request_) == resp::RequestParser::Status::kComplete;
       unread.remove_prefix(request_.size)) {
    cursor.scanned_ += request_.size;
    const std::uint64_t fingerprint = fingerprint_of(unread.substr(0, request_.size), hash_of_user);
    if (const auto found = sightings_.find(fingerprint); found != sightings_.end())
      note_twin(found->second, hash_of_user, now);
    if (!is_judged && now >= cursor.next_sample_at_ && size() < kMostSamples)
      sample(claim, fingerprint, pushed, now);
  }
}

void Resends::sample(InputClaim& claim, std::uint64_t fingerprint, bool pushed, Instant now) {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  const Command* const command = request_.args.empty() ? nullptr : table_.find(request_.args);
  if (command == nullptr || !command->has(kRead | kWrite | kPublishes)) return;
  const bool is_question = !command->has(kWrite | kPublishes) || command->keys.inner_at != 0;
  Cursor& cursor = claim.cursor;
  cursor.next_sample_at_ += kSampleEvery * static_cast<int>(1 + size() / kManySamples);
  if (!cursor.sender_) cursor.sender_ = std::make_shared<Sender>(Sender{claim});
  ++cursor.sender_->samples;
  cursor.sender_->questions += is_question ? 1 : 0;
  const auto sample = std::make_shared<Sample>(
      Sample{cursor.sender_, fingerprint, cursor.consumed_ + cursor.scanned_, now, is_question});
  cursor.unserved_.push_back(sample);
  sightings_.try_emplace(fingerprint, Sighting{sample, now});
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
  if (!sighting.is_common && sample.served_at < sample.came_at + lag / 2)
    sender->cycles_until = now + kLongestTimeout;
  Run& own = sender->runs[sample.is_question ? 1 : 0];
  Run& users = runs_[user][sample.is_question ? 1 : 0];
  if (sighting.is_common || now < sender->cycles_until) return void(own = users = {});
  // A sender that has had no answers cannot show that it cycles, but the user's others can.
  if (const bool agrees = users.add(lag); own.add(lag) && agrees) sender->claim.pressure.note_timeout();
}

bool Resends::Run::add(Duration lag) {
  *this = {std::min(shortest, lag), std::max(longest, lag), count + 1};
  if (longest > shortest * 3 / 2) *this = {lag, lag, 1};
  return count >= kTwinsOfTimeout;
}

void Resends::sweep(Instant now) {
  next_sweep_ = now + kSweepEvery;
  std::erase_if(pushed_, [&](const std::shared_ptr<Sample>& sample) {
    const std::shared_ptr<Sender> sender = sample->sender.lock();
    if (!sender || sample->served_at != kNever || now > sample->came_at + kLongestTimeout) return true;
    if (sample->is_question && sender->questions * kSamplesForEachQuestion >= sender->samples &&
        sightings_.at(sample->fingerprint).last_at >= sample->came_at + kShortestTimeout)
      sender->claim.pressure.note_repeated_question();
    return sender->claim.pressure.is_flood();
  });
  if (pushed_.empty()) sightings_.clear(), runs_.clear();
  absl::erase_if(sightings_, [&](const auto& entry) { return now > entry.second.last_at + kLongestTimeout; });
}

}  // namespace quorate::overload
