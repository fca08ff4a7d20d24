#include "replication/feed/reader.h"

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"

namespace quorate::feed {
namespace {

// A copy that is cut off starts again, so it waits out a long command or pause of its source.
constexpr Duration kPatienceInCopy = 15s;
constexpr unsigned kMostDoublings = 5;
constexpr Duration kPausePerTry = 5ms;
constexpr unsigned kTriesToLongestPause = 20;
constexpr std::size_t kMostLearntContacts = 16;

void remove_slots(std::vector<Part>& parts, const SlotSet& slots) {
  for (Part& part : parts) part.slots = part.slots - slots;
  std::erase_if(parts, [](const Part& part) { return part.slots.empty(); });
}

SlotSet slots_in(const Frame& frame) {
  return std::visit(Overloaded{[](const Greeting&) { return SlotSet(); },
                               [](const Referral& referral) { return referral.part.slots; },
                               [](const auto& other) { return other.slots; }},
                    frame);
}

}  // namespace

Reader::Reader(Options options, Host& host)
    : options_(std::move(options)), host_(host), contacts_(options_.seeds.begin(), options_.seeds.end()) {}

SlotSet Reader::drop_unanswered_copies(const SlotSet& among) {
  constexpr unsigned kTriesForCopy = 6;
  SlotSet dropped;
  std::erase_if(waiting_, [&](const Waiting& each) {
    if (each.part.cursor || each.tries < kTriesForCopy || !(each.part.slots - among).empty()) return false;
    dropped = dropped | each.part.slots;
    return true;
  });
  return dropped;
}

void Reader::received(LinkId id, std::string_view bytes, Instant now) {
  const auto found = links_.find(id);
  if (found == links_.end() || is_later_kind<Frame>(bytes)) return;
  Link& link = found->second;
  const std::optional<Frame> frame = decoded<Frame>(bytes);
  SlotSet unasked = frame ? slots_in(*frame) : SlotSet();
  for (const Part& part : link.parts) unasked = unasked - part.slots;
  if (!frame || !unasked.empty()) {
    host_.close(id);
    return link_closed(id, now);
  }
  std::visit(Overloaded{[&](const Greeting& greeting) {
                          options_.cluster = greeting.cluster;
                          for (const Address& peer : std::views::reverse(greeting.peers)) learn(peer);
                        },
                        [&](const Batch& batch) { take(link, batch); },
                        [&](const Referral& referral) {
                          remove_slots(link.parts, referral.part.slots);
                          wait(referral.part, referral.node, link, now);
                        },
                        [&](const Loss& loss) {
                          remove_slots(link.parts, loss.slots);
                          host_.lost(loss);
                        }},
             *frame);
  heard(id, now);
  link.has_spoken = true;
  if (link.parts.empty()) {
    host_.close(id);
    links_.erase(found);
  } else if (link.current) {
    merge_with_twin(id);
  }
}

void Reader::take(Link& link, const Batch& batch) {
  if (batch.slots.empty()) return;
  const std::optional<Cursor>& before = link.parts.front().cursor;
  link.current = link.parts.size() == 1 && link.parts.front().slots == batch.slots && before &&
                 batch.cursor && (link.current || batch.cursor->through > before->through);
  link.copying = !batch.cursor;
  link.tries = 0;
  if (link.current) link.stalls = 0;
  remove_slots(link.parts, batch.slots);
  link.parts.push_back({batch.slots, batch.cursor});
  host_.take(batch);
}

// Each step of a resharding would otherwise leave one more link to the same node.
void Reader::merge_with_twin(LinkId id) {
  const Address node = links_.at(id).node;
  const auto twin = std::ranges::find_if(links_, [&](const auto& other) {
    return other.first != id && other.second.current && other.second.node.text() == node.text();
  });
  if (twin == links_.end()) return;
  for (const LinkId each : {id, twin->first}) {
    for (Part& part : links_.at(each).parts) waiting_.push_back({std::move(part), node});
    host_.close(each);
    links_.erase(each);
  }
}

void Reader::heard(LinkId id, Instant now) {
  if (const auto link = links_.find(id); link != links_.end())
    link->second.give_up_at = now + patience_with(link->second);
}

// A node says nothing while it prepares a huge entry, and begins that work anew for each link. So each stall
// doubles the patience.
Duration Reader::patience_with(const Link& link) const {
  return std::max(options_.patience * (1 << std::min(link.stalls, kMostDoublings)),
                  link.copying ? kPatienceInCopy : Duration());
}

void Reader::link_closed(LinkId id, Instant now) {
  auto gone = links_.extract(id);
  if (!gone) return;
  Link& link = gone.mapped();
  std::ranges::stable_partition(contacts_,
                                [&](const Address& node) { return node.text() != link.node.text(); });
  for (Part& part : link.parts) {
    link.copying ? host_.lost({part.slots, "their copy was cut off"})
                 : wait(std::move(part), std::nullopt, link, now);
  }
}

void Reader::wait(Part part, std::optional<Address> node, const Link& last, Instant now) {
  waiting_.push_back({std::move(part), std::move(node),
                      now + std::min(last.tries, kTriesToLongestPause) * kPausePerTry, last.tries + 1,
                      last.stalls});
}

// The seeds stay, since they may be names that outlast every address.
void Reader::learn(const Address& node) {
  std::erase(contacts_, node);
  contacts_.push_front(node);
  if (contacts_.size() <= options_.seeds.size() + kMostLearntContacts) return;
  const auto oldest = std::find_if(contacts_.rbegin(), contacts_.rend(), [&](const Address& each) {
    return std::ranges::count(options_.seeds, each) == 0;
  });
  contacts_.erase(std::prev(oldest.base()));
}

Instant Reader::tick(Instant now) {
  for (auto link = links_.begin(); link != links_.end();) {
    const LinkId id = link->first;
    Link& each = (link++)->second;
    if (now < each.give_up_at) continue;
    if (each.has_spoken) ++each.stalls;
    host_.close(id);
    link_closed(id, now);
  }

  const auto is_due = [&](const Waiting& each) { return each.until <= now; };
  for (auto due = waiting_.begin(); (due = std::ranges::find_if(waiting_, is_due)) != waiting_.end();) {
    const Waiting first = std::move(*due);
    waiting_.erase(due);
    Link link{first.node.value_or(contacts_.front()), {first.part}, first.tries, now + 3 * options_.patience};
    link.stalls = first.stalls;
    if (!first.node) std::ranges::rotate(contacts_, contacts_.begin() + 1);
    std::erase_if(waiting_, [&](const Waiting& other) {
      const bool shares = first.part.cursor && other.part.cursor && is_due(other) && other.node == first.node;
      if (shares) link.parts.push_back(other.part);
      return shares;
    });
    const auto gather = std::chrono::ceil<std::chrono::milliseconds>(std::min(options_.gather, kKeepAlive));
    last_link_ = last_link_.next();
    host_.open(last_link_, link.node,
               encoded(Request{options_.cluster, link.parts, static_cast<std::uint16_t>(gather.count())}));
    links_.emplace(last_link_, std::move(link));
  }

  Instant next = kNever;
  for (const auto& [id, link] : links_) next = std::min(next, link.give_up_at);
  for (const Waiting& each : waiting_) next = std::min(next, each.until);
  return next;
}

std::vector<Part> Reader::parts() const {
  std::vector<Part> parts;
  for (const auto& [id, link] : links_) parts.insert(parts.end(), link.parts.begin(), link.parts.end());
  for (const Waiting& each : waiting_) parts.push_back(each.part);
  return parts;
}

}  // namespace quorate::feed
