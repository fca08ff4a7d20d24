// The checks on each kind of operation's answer.
#include <charconv>

#include "tools/bench/traffic.h"

namespace quorate::tools::bench {
namespace {

using resp::Token;
using resp::Type;

// How far a server's clock may run ahead of ours during a hold.
constexpr std::uint32_t kClockSlackMillis = 2000;

Verdict possible_if(bool condition) { return condition ? Verdict::kRight : Verdict::kImpossible; }

// Text that is no number gives one that no check accepts.
std::uint32_t to_number(std::string_view text, int base = 10) {
  std::uint32_t number = UINT32_MAX;
  const char* end = text.data() + text.size();
  return std::from_chars(text.data(), end, number, base).ptr == end ? number : UINT32_MAX;
}

// The fields or members were all preloaded, so a write that reports adding one shows that it was lost.
Verdict none_added(const Token& reply) {
  if (reply.type != Type::kInteger) return Verdict::kImpossible;
  return reply.integer == 0 ? Verdict::kRight : Verdict::kLost;
}

Verdict worse(Verdict first, Verdict second) { return std::max(first, second); }

}  // namespace

Verdict Traffic::judge(const Operation& operation, std::span<const Token> reply, Instant now) {
  const Token& first = reply.front();
  const auto incremented = [&](const Token& count) {
    return count.type == Type::kInteger ? judge_count(operation, count.integer) : Verdict::kImpossible;
  };
  switch (operation.kind) {
    case Kind::kSet:
      return possible_if(first.text == "OK");
    case Kind::kGet:
      return judge_position(operation, first);
    case Kind::kGeoAdd:
    case Kind::kZAdd:
    case Kind::kHashSet:
      return none_added(first);
    case Kind::kGeoSearch:
      return judge_search(operation, reply);
    case Kind::kHashIncrement:
    case Kind::kIncrement:
    case Kind::kScript:
      return incremented(first);
    case Kind::kMulti:
      return reply.size() == 3 ? worse(none_added(reply[1]), incremented(reply[2])) : Verdict::kImpossible;
    case Kind::kWatch:
      return reply.size() == 2 ? incremented(reply[1]) : Verdict::kImpossible;
    case Kind::kHashGetAll:
      return judge_trip(operation, reply);
    case Kind::kHold:
    case Kind::kReadHold:
      return judge_hold(operation, first, now);
    case Kind::kReadLimit:
      return judge_count(operation, first.type == Type::kNull ? 0 : to_number(first.text));
    case Kind::kXAdd:
      return possible_if(first.type == Type::kBulk && first.text.find('-') != std::string_view::npos);
    case Kind::kLoadTrip:
    case Kind::kLoadCell:
    case Kind::kLoadSeen:
    case Kind::kDelete:
      return possible_if(first.type == Type::kInteger);
  }
  return Verdict::kImpossible;
}

Verdict Traffic::judge_version(const Operation& operation, std::uint32_t version) {
  if (version > register_of(operation)->issued()) return Verdict::kImpossible;
  if (version >= operation.least_version) return Verdict::kRight;
  return doubtful_.contains(std::tuple(operation.table, operation.index, version)) ? Verdict::kRight
                                                                                   : Verdict::kStale;
}

Verdict Traffic::judge_count(const Operation& operation, std::int64_t count) {
  Counter& counter = *counter_of(operation);
  if (count > counter.most) return Verdict::kImpossible;
  if (operation.write() && count <= operation.least_count) return Verdict::kLost;
  if (count < operation.least_count) return Verdict::kStale;
  counter.least = std::max<std::uint32_t>(counter.least, count);
  return Verdict::kRight;
}

bool Traffic::well_formed(const Operation& operation, const Token& reply, std::size_t size) const {
  return reply.type == Type::kBulk && reply.text.size() == size &&
         reply.text.substr(8, 8) == population_.key(operation.table, operation.tag).tag() &&
         reply.text.substr(kStampSize) == population_.filler(size, operation.tag).substr(kStampSize);
}

Verdict Traffic::judge_position(const Operation& operation, const Token& reply) {
  if (reply.type == Type::kNull) return Verdict::kLost;
  if (!well_formed(operation, reply, position_size(operation))) return Verdict::kImpossible;
  return judge_version(operation, to_number(reply.text.substr(0, 8), 16));
}

Verdict Traffic::judge_trip(const Operation& operation, std::span<const Token> reply) {
  if (reply.front().type != Type::kArray || reply.size() % 2 == 0) return Verdict::kImpossible;
  std::uint32_t version = 0;
  std::uint32_t fare = 0;
  for (std::size_t field = 1; field < reply.size(); field += 2) {
    if (reply[field].text == "state") version = to_number(reply[field + 1].text);
    if (reply[field].text == "fare") fare = to_number(reply[field + 1].text);
  }
  const std::size_t fields = reply.size() / 2;
  const std::size_t expected = population_.trip_fields(operation.tag) + (fare != 0 ? 1 : 0);
  if (fields != expected) return fields < expected ? Verdict::kLost : Verdict::kImpossible;
  return worse(judge_version(operation, version), judge_count(operation, fare));
}

// A hold's version is the time it was sent, and its least_version the end of the hold that was known by then.
Verdict Traffic::judge_hold(const Operation& operation, const Token& reply, Instant now) {
  const bool free = reply.type == Type::kNull;
  if (!free && !well_formed(operation, reply, kHoldSize)) return Verdict::kImpossible;
  if (free && operation.write()) held_until_[operation.index] = operation.version + kHoldMillis;
  if (clock(now) + kClockSlackMillis >= operation.least_version) return Verdict::kRight;
  const bool same = !free && to_number(reply.text.substr(0, 8), 16) + kHoldMillis == operation.least_version;
  return same ? Verdict::kRight : Verdict::kLost;
}

Verdict Traffic::judge_search(const Operation& operation, std::span<const Token> reply) const {
  const Population::Cell cell = population_.cell_of(operation.index);
  const auto in_cell = [&](const Token& member) {
    if (!member.text.starts_with('d')) return false;
    const std::uint32_t driver = to_number(member.text.substr(1));
    return cell.first_driver <= driver && driver < cell.end_driver;
  };
  return possible_if(reply.front().type == Type::kArray && reply.front().integer <= kNearest &&
                     std::ranges::all_of(reply.subspan(1), in_cell));
}

}  // namespace quorate::tools::bench
