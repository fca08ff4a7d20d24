#include "overload/pressure.h"

#include <algorithm>
#include <utility>

namespace quorate::overload {
namespace {

constexpr Duration kPause = 1ms;  // Input that comes closer together is one send.
constexpr int kPushesOfSuspect = 2;
constexpr int kPushesOfOpenLoop = 4;
constexpr int kMostPushes = 8;
// A closed loop has by then sent all that its last replies allow.
constexpr Duration kTimeToReact = 200ms;
// A closed loop that has only just begun has by then filled its window.
constexpr Duration kTimeToFillWindow = 750ms;
constexpr Duration kSuspectFor = 250ms;
constexpr Duration kOpenLoopFor = 3s;
constexpr Duration kForgetPushesAfter = 1s;
constexpr Duration kHiddenAfter = 400ms;
constexpr Duration kLongestWaitInDoubt = 2s;
constexpr std::uint64_t kStreamBlock = 4096;

// A guess that needs no parsing. A stream may be cut after any line.
bool ends_with_request(std::string_view input) {
  constexpr std::size_t kLongestHeader = 14;
  if (!input.ends_with("\r\n")) return false;
  input = input.substr(input.size() - std::min(input.size(), kLongestHeader));
  const std::size_t mark = input.find_last_not_of("0123456789", input.size() - 3);
  return mark == std::string_view::npos || (input[mark] != '$' && input[mark] != '*');
}

}  // namespace

void Pressure::note_input(const Input& input, Instant now) {
  if (now > heard_at_ + kForgetPushesAfter) longest_backlog_ = pushes_ = 0;
  if (cut_ && now >= heard_at_ + kPause) pushes_ = std::max(pushes_ - 2, -kMostPushes);
  heard_at_ = now;
  const std::uint64_t added = input.received - std::exchange(received_, input.received);
  cut_ = added % kStreamBlock == 0 ||
         !ends_with_request(input.unread);  // A stream's blocks may fit its requests.
  backlog_ = input.unread.size() + input.under_way;
  const bool grew = !cut_ && backlog_ > std::exchange(longest_backlog_, std::max(longest_backlog_, backlog_));
  if (grew) grew_at_ = now;
  if (grew && now >= std::max(pushed_at_, served_at_) + kPause) {
    pushed_at_ = now;
    pushes_ = std::min(pushes_ + 1, kMostPushes);
    ++pushes_unserved_;
  }
  const bool overflows = input.unread.size() > kReadAhead;
  if (overflows) overflows_since_ = std::min(overflows_since_, now);
  const bool fills_read_ahead = overflows && pushes_unserved_ >= kPushesOfOpenLoop;
  if (pushes_ >= kPushesOfOpenLoop && (pushed_at_ >= served_at_ + kTimeToReact || fills_read_ahead))
    open_until_ = kNever;
  judge();
}

void Pressure::note_repeated_read() {
  is_asked_again_ = true;
  judge();
}

void Pressure::judge() {
  if (is_asked_again_ && served_at_ < open_until_ &&
      (overflows() || pushed_at_ >= behind_since_ + kTimeToFillWindow))
    flood_until_ = kNever;
}

void Pressure::note_caught_up(Instant now) {
  behind_since_ = now;
  overflows_since_ = kNever;
  is_asked_again_ = false;
}

void Pressure::note_served(Instant now) {
  served_at_ = now;
  pushes_unserved_ = 0;
  open_until_ = std::min(open_until_, now + kOpenLoopFor);
  flood_until_ = std::min(flood_until_, now + kOpenLoopFor);
}

void Pressure::note_shed(Instant now) {
  if (std::exchange(pushes_, 0) > 0) renew(now);
  longest_backlog_ = 0;
}

void Pressure::renew(Instant now) { flood_until_ = now + kOpenLoopFor; }

bool Pressure::is_hidden(Instant now) const {
  return now - kHiddenAfter > overflows_since_ && now < served_at_ + kLongestWaitInDoubt;
}

bool Pressure::is_suspect(Instant now) const {
  const bool goes_on = served_at_ < open_until_ && (overflows() || now < pushed_at_ + kForgetPushesAfter);
  const bool pushes = goes_on || (pushes_ >= kPushesOfSuspect && now < pushed_at_ + kSuspectFor);
  return is_flood() || (pushes && now < served_at_ + kLongestWaitInDoubt);
}

}  // namespace quorate::overload
