#include "cluster/timing.h"

namespace quorate::cluster {

Timing Timing::stretched(unsigned factor) const {
  Timing slow = *this;
  const auto stretch = [&](auto... timers) { ((slow.*timers *= factor), ...); };
  // Probes are as many to a wait as before, so that lost ones count for no more.
  stretch(&Timing::probe_every, &Timing::answer_wait, &Timing::stranger_patience, &Timing::watch_lasts,
          &Timing::probe_window, &Timing::check_repeat_longest, &Timing::reports_last, &Timing::inquiry_lasts,
          &Timing::doubt_after, &Timing::rack_silence, &Timing::rack_poll_gap);
  // An operator is waiting.
  slow.roll_call_lasts = std::max(roll_call_lasts, std::min<Duration>(roll_call_lasts * factor, 8s));
  stretch(&Timing::repeat_first, &Timing::repeat_first_per_seat, &Timing::repeat_longest,
          &Timing::repeat_longest_per_seat, &Timing::petition_lasts, &Timing::ask_again, &Timing::pull_every,
          &Timing::urgent_pull_every, &Timing::examine_repeat, &Timing::gather);
  // A rival needs longer too.
  stretch(&Timing::stand_stagger, &Timing::settle_after, &Timing::favour_for, &Timing::renewal_stagger,
          &Timing::pre_vote_for, &Timing::wait_for_elections);
  return slow;
}

}  // namespace quorate::cluster
