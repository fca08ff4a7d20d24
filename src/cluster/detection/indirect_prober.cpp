#include "cluster/detection/indirect_prober.h"

#include "base/testing.h"
#include "cluster/detection/lag.h"

namespace quorate::cluster {

IndirectProber::Inquiry* IndirectProber::find(const NodeId& node, RunId run) {
  const auto found = inquiries_.find(key_of(node));
  return found != inquiries_.end() && found->second.run == run ? &found->second : nullptr;
}

void IndirectProber::on(const Sender& from, const Check& check) {
  const NodeEntry* entry = map_.node(check.node);
  if (!entry || check.node == map_.id) return;
  if (!entry->alive() || entry->run != check.run) {
    outbox_.reply(from, News{.nodes = {*entry}});
    // With two runs in play, this node may be the one that is behind.
    if (entry->run != check.run) outbox_.send(entry->id, timed_probe(map_, timers_.now()));
    return;
  }
  Inquiry& inquiry = open(*entry, check.rack);
  std::erase_if(inquiry.askers, [&](const Asker& asker) { return asker.sender.node == from.node; });
  inquiry.askers.push_back({from, check.prepare});
  if (from.relay && from.relay != map_.id) return;
  inquiry.owes_finding |= from.relay.has_value();
  go_first_hand(inquiry, check.refused);
}

IndirectProber::Inquiry& IndirectProber::open(const NodeEntry& entry, bool rack) {
  const Instant now = timers_.now();
  Inquiry& inquiry = inquiries_[key_of(entry.id)];
  if (inquiry.run != entry.run || inquiry.until <= now)
    inquiry = {.entry = &entry, .run = entry.run, .since = now, .next_probe = now + timing_.probe_window / 2};
  inquiry.until = now + timing_.inquiry_lasts;
  if (rack) racks_.poll(entry.rack);
  if (!rack || std::exchange(inquiry.rack, true)) return inquiry;
  inquiry.next_probe = std::min<Instant>(inquiry.next_probe, now + timing_.rack_silence / 2);
  // The wait runs from the first suspect of this poll, but a later one still gets half of it.
  Instant first = inquiry.since;
  for (const auto& [key, other] : inquiries_) {
    if (other.rack && other.entry->rack == entry.rack) first = std::min(first, other.since);
  }
  first = std::min(std::max(first, racks_.unanswered_since(entry.rack)), inquiry.since);
  inquiry.head_start = inquiry.since - first;
  return inquiry;
}

// A knock holds back the probe, whose refusal Linux would rate-limit anyway.
void IndirectProber::go_first_hand(Inquiry& inquiry, bool refused) {
  const Instant now = timers_.now();
  if (!std::exchange(inquiry.first_hand, true))
    inquiry.next_probe = refused && !inquiry.rack ? now + timing_.probe_every : now;
  if (refused && !inquiry.refused && now >= inquiry.next_knock) {
    outbox_.knock(inquiry.entry->address);
    inquiry.next_knock = now + timing_.probe_window;
  }
}

void IndirectProber::check(const NodeEntry& entry, const Accusation& accusation) {
  go_first_hand(open(entry, accusation.rack), accusation.refused);
}

std::optional<bool> IndirectProber::finding(const NodeEntry& entry) const {
  const auto found = inquiries_.find(key_of(entry.id));
  if (found == inquiries_.end() || found->second.run != entry.run) return false;
  return found->second.lost ? std::optional(true) : std::nullopt;
}

void IndirectProber::share_finding(Inquiry& inquiry, bool refused) {
  if (!std::exchange(inquiry.owes_finding, false)) return;
  QUORATE_PROBE("finding_shared");
  outbox_.tell_seated_neighbours(Finding{inquiry.entry->id, inquiry.run, refused});
}

Duration IndirectProber::slack() const {
  if (timers_.now() - slowest_at_ > timing_.slack_lasts) return {};
  return std::min(2 * slowest_answer_, timing_.slack_longest);
}

bool IndirectProber::clear(const NodeId& node, RunId run) {
  Inquiry* inquiry = find(node, run);
  if (!inquiry) return false;
  const bool awaited = !inquiry->askers.empty();
  // A run that answers long after the report was away, which says nothing of the network.
  const Duration took = timers_.now() - inquiry->since;
  if (2 * took >= slack() && took < timing_.slack_longest) {
    slowest_answer_ = took;
    slowest_at_ = timers_.now();
  }
  share_finding(*inquiry, false);
  inquiries_.erase(key_of(node));
  return awaited;
}

void IndirectProber::confirm_refusal(const NodeId& node, RunId run) {
  Inquiry* inquiry = find(node, run);
  if (!inquiry) return;
  if (QUORATE_BROKEN("E1_relay")) inquiry->refused = true;
  go_first_hand(*inquiry, true);
}

void IndirectProber::refused(const Address& address) {
  for (auto& [key, inquiry] : inquiries_) inquiry.refused |= inquiry.entry->address == address;
}

void IndirectProber::refused(std::uint64_t key) {
  if (const auto found = inquiries_.find(key); found != inquiries_.end()) found->second.refused = true;
}

void IndirectProber::report(Inquiry& inquiry) {
  const Unreachable report{inquiry.entry->id, inquiry.run};
  for (Asker& asker : std::exchange(inquiry.askers, {})) {
    if (asker.prepare) {
      due_reports_.push_back({std::move(asker.sender), report, std::move(*asker.prepare)});
    } else {
      outbox_.reply(asker.sender, report);
    }
  }
}

// Returns whether the inquiry is still open.
bool IndirectProber::tend(Inquiry& inquiry, Instant punctual_since) {
  const NodeEntry& entry = *inquiry.entry;
  if (inquiry.until <= timers_.now()) return false;
  if (!entry.alive() || entry.run != inquiry.run) {
    for (const Asker& asker : inquiry.askers) outbox_.reply(asker.sender, News{.nodes = {entry}});
    return false;
  }
  const Duration window = timing_.probe_window;
  if (inquiry.refused) share_finding(inquiry, true);
  const Duration wait = inquiry.rack && racks_.silent(entry.rack)
                            ? std::max(timing_.rack_silence - inquiry.head_start, timing_.rack_silence / 2)
                            : window;
  const Instant waited_at = std::max(inquiry.since, punctual_since) + wait + slack();
  const bool lost = inquiry.lost =
      inquiry.refused || timers_.reached(std::max(waited_at, inquiry.unanswered_at));
  if (lost) report(inquiry);
  // Once it has reported, it probes just often enough not to repeat a report that is out of date.
  if (inquiry.refused) inquiry.next_probe = std::max(inquiry.next_probe, inquiry.since + window);
  if (timers_.reached_or_wake(inquiry.next_probe)) {
    outbox_.send(entry.id, timed_probe(map_, timers_.now()));
    inquiry.next_probe = timers_.now() + (lost || !inquiry.first_hand ? window : timing_.probe_every);
    timers_.wake_by(inquiry.next_probe);
    inquiry.unanswered_at =
        std::min<Instant>(inquiry.unanswered_at, timers_.now() + timing_.rack_silence / 2);
  }
  if (!lost) timers_.wake_by(std::max(waited_at, inquiry.unanswered_at));
  return true;
}

void IndirectProber::turn(Instant punctual_since) {
  for (auto each = inquiries_.begin(); each != inquiries_.end();)
    each = tend(each->second, punctual_since) ? std::next(each) : inquiries_.erase(each);
}

}  // namespace quorate::cluster
