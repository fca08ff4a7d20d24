#include "cluster/bus/courier.h"

#include "base/testing.h"
#include "cluster/bus/fragments.h"
#include "cluster/context.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kParcelRoom = kMaxBody - 4;
constexpr std::size_t kMostAddressees = 24;  // Of one letter.
constexpr std::size_t kLetterRoom = kParcelRoom - 8 - kMostAddressees * sizeof(NodeId);
// More couriers spread a host's bytes, and fewer put more letters in a datagram.
constexpr std::size_t kSeatsPerCourier = 4;
constexpr Duration kRoundEvery = 2ms;
// The first answer waits for the others half as long as it took itself, within these limits.
constexpr Duration kShortestWait = 2ms;
constexpr Duration kLongestWait = 10ms;

}  // namespace

bool Courier::neighbour(const NodeEntry& entry) const { return entry.host == context_.self().host; }

// Senders agree on a host's first few live seats, so that their letters meet.
const NodeEntry* Courier::choose(std::span<const NodeEntry* const> nodes) const {
  std::vector<const NodeEntry*> able;
  std::ranges::copy_if(nodes, std::back_inserter(able), &NodeEntry::staying);
  const auto avoid = [&](const auto& unwanted) {
    if (!std::ranges::all_of(able, unwanted)) std::erase_if(able, unwanted);
  };
  avoid([this](const NodeEntry* entry) { return doubted_.contains(entry->id); });
  avoid([this](const NodeEntry* entry) { return !context_.map.roll().seat_of(entry->id); });
  if (able.empty()) return nullptr;
  std::ranges::sort(able, {}, &NodeEntry::id);
  return able[(key_of(context_.id) >> 1) % ((able.size() - 1) / kSeatsPerCourier + 1)];
}

void Courier::send(std::span<const NodeId> to, const Message& message) {
  if (!context_.large_roll()) return context_.send(to, message);
  std::map<std::string_view, std::vector<const NodeEntry*>> hosts;
  for (const NodeId& node : to) {
    if (const NodeEntry* entry = context_.map.node(node)) hosts[entry->host].push_back(entry);
  }
  std::vector<NodeId> direct;
  const std::vector<std::string> bodies = datagram_bodies(message, kLetterRoom);
  for (const auto& [host, all] : hosts) {
    for (std::span nodes(all); !nodes.empty();) {
      const auto group = nodes.first(std::min(nodes.size(), kMostAddressees));
      nodes = nodes.subspan(group.size());
      const NodeEntry* courier = group.size() > 1 && !neighbour(*group.front()) ? choose(group) : nullptr;
      std::vector<NodeId> ids;
      for (const NodeEntry* entry : group) (courier ? ids : direct).push_back(entry->id);
      if (!courier) continue;
      for (const std::string& body : bodies) context_.send(courier->id, Parcel{{{.to = ids, .body = body}}});
    }
  }
  context_.send(direct, message);
}

std::vector<Courier::Delivery> Courier::open(const Sender& from, const Parcel& parcel) {
  const NodeEntry* bearer = context_.map.node(from.node);
  std::vector<Delivery> deliveries;
  Header writer = from;
  for (const Letter& letter : parcel.letters) {
    writer = letter.from.value_or(writer);
    const NodeEntry* known = context_.map.node(writer.node);
    if (writer.cluster != from.cluster || writer.run == context_.run) continue;
    Sender sender{writer, known ? known->address : Address()};
    if (bearer && bearer != known && neighbour(*bearer)) sender.courier = from.node;
    bool mine = letter.to.empty();
    if (letter.to.size() > 1) {
      errands_[writer.node] = {context_.now, letter.to.size()};
      sender.courier = context_.id;
    }
    for (const NodeId& node : letter.to) {
      const NodeEntry* addressee = context_.map.node(node);
      if (addressee == &context_.self()) {
        mine = true;
      } else if (addressee) {
        pass_on(*addressee, {.from = writer, .body = letter.body});
      }
    }
    std::optional<Message> message = mine ? decoded<Message>(letter.body) : std::nullopt;
    // A stranger cannot be answered, but it may be announcing itself.
    if (message && (known || std::holds_alternative<News>(*message)))
      deliveries.push_back({std::move(sender), std::move(*message)});
  }
  return deliveries;
}

bool Courier::send_back(const Sender& to, const Message& message, const Header& as) {
  const NodeEntry* asker = context_.map.node(to.node);
  Letter letter{.from = as, .to = {to.node}, .body = encoded(message)};
  if (!asker || encoded(letter).size() > kParcelRoom) return false;
  if (to.courier == context_.id) {
    letter.to.clear();
    pass_on(*asker, std::move(letter));
  } else {
    put(*to.courier, std::move(letter), context_.now);
  }
  return true;
}

void Courier::tell_seated_neighbours(const Message& message) {
  const Letter letter{.from = context_.header(), .body = encoded(message)};
  for (const Seat& seat : context_.map.roll().seats) {
    const NodeEntry* entry = context_.map.node(seat.node);
    if (entry && neighbour(*entry) && seat.node != context_.id) put(seat.node, letter, next_round_);
  }
}

void Courier::pass_on(const NodeEntry& to, Letter letter) {
  QUORATE_PROBE("letter_passed_on");
  if (neighbour(to)) return put(to.id, std::move(letter), next_round_);
  Errand& errand = errands_[to.id];
  errand.unanswered -= std::min<std::size_t>(errand.unanswered, 1);
  const Duration wait = std::clamp((context_.now - errand.begun) / 2, kShortestWait, kLongestWait);
  put(to.id, std::move(letter), errand.unanswered == 0 ? context_.now : context_.now + wait);
}

void Courier::put(const NodeId& to, Letter letter, Instant leave_by) {
  Bag& bag = bags_[to];
  bag.letters.push_back(std::move(letter));
  bag.leave_at = std::min(bag.leave_at, leave_by);
}

void Courier::dispatch(const NodeId& to, std::vector<Letter> letters) {
  Parcel parcel;
  std::size_t used = 0;
  Header last = context_.header();
  for (Letter& letter : letters) {
    if (used > 0 && used + encoded(letter).size() > kParcelRoom) {
      context_.send(to, std::exchange(parcel, {}));
      used = 0;
      last = context_.header();
    }
    if (std::exchange(last, *letter.from) == *letter.from) letter.from.reset();
    used += encoded(letter).size();
    parcel.letters.push_back(std::move(letter));
  }
  context_.send(to, std::move(parcel));
}

void Courier::turn() {
  if (errands_.size() > kMaxNodes) errands_.clear();
  if (doubted_.size() > kMaxNodes) doubted_.clear();
  const bool round = context_.now >= next_round_;
  for (auto bag = bags_.begin(); bag != bags_.end();) {
    if (!context_.due(bag->second.leave_at)) {
      ++bag;
      continue;
    }
    if (round) next_round_ = context_.now + kRoundEvery;
    dispatch(bag->first, std::move(bag->second.letters));
    bag = bags_.erase(bag);
  }
}

}  // namespace quorate::cluster
