// Sorted sets: unions, intersections and differences, whose inputs may be plain sets too.
#include <cmath>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "commands/collections/sorted_sets.h"
#include "commands/families.h"
#include "commands/string_map.h"
#include "keyspace/set/set.h"

namespace quorate::commands {
namespace {

enum class Output { kReply, kStore, kCount };
enum class Aggregate { kSum, kMin, kMax };

double or_zero(double score) { return std::isnan(score) ? 0 : score; }

// A sorted set, a set whose scores are all 1, or neither for a missing key.
struct Input {
  const SortedSet* sorted = nullptr;
  const keyspace::Set* plain = nullptr;
  double weight = 1;

  std::size_t size() const { return sorted ? sorted->size() : plain ? plain->size() : 0; }
  std::optional<double> score(std::string_view name) const {
    if (sorted) return sorted->score(name);
    return plain && plain->contains(name) ? std::optional(1.0) : std::nullopt;
  }
  // Stops soon after `enough()` turns true.
  void for_each(auto visit, auto enough) const {
    const auto visit_plain = [&](std::string_view name) { visit(name, 1.0); };
    for (std::uint64_t cursor = 0; size() > 0 && !enough();) {
      cursor = sorted ? sorted->scan(cursor, visit) : plain->scan(cursor, visit_plain);
      if (cursor == 0) break;
    }
  }
};

struct Combination {
  SetOperation operation;
  Output output;
  std::vector<Input> inputs;
  Aggregate aggregate = Aggregate::kSum;
  bool with_scores = false;
  std::size_t limit = SIZE_MAX;

  bool parse(const Call& call) {
    std::size_t next = output == Output::kStore ? 2 : 1;
    const auto key_count = call.integer(next++);
    if (!key_count) return false;
    if (*key_count < 1) {
      return call.fail(fmt::format("ERR at least 1 input key is needed for '{}' command", call.command.name)),
             false;
    }
    if (static_cast<std::size_t>(*key_count) > call.size() - next) return call.fail(kSyntaxError), false;
    inputs.resize(*key_count);
    for (Input& input : inputs) {
      const keyspace::Item* item = call.db.find(call[next++]);
      if (item == nullptr) continue;
      input = {item->as<SortedSet>(), item->as<keyspace::Set>()};
      if (!input.sorted && !input.plain) return call.fail(kWrongType), false;
    }
    while (next < call.size()) {
      if (!parse_option(call, next)) return false;
    }
    return true;
  }

  bool parse_option(const Call& call, std::size_t& next) {
    const bool scored = operation != SetOperation::kDifference && output != Output::kCount;
    const std::string_view option = call[next++];
    const std::size_t left = call.size() - next;
    if (scored && left >= inputs.size() && is_word(option, "weights")) {
      for (Input& input : inputs) {
        const auto weight = call.real(next++, "ERR weight value is not a float");
        if (!weight) return false;
        input.weight = *weight;
      }
    } else if (scored && left > 0 && is_word(option, "aggregate") &&
               (call.is(next, "sum") || call.is(next, "min") || call.is(next, "max"))) {
      aggregate = call.is(next, "sum")   ? Aggregate::kSum
                  : call.is(next, "min") ? Aggregate::kMin
                                         : Aggregate::kMax;
      ++next;
    } else if (output == Output::kReply && is_word(option, "withscores")) {
      with_scores = true;
    } else if (output == Output::kCount && left > 0 && is_word(option, "limit")) {
      const auto most = call.non_negative(next++, "ERR LIMIT can't be negative");
      if (!most) return false;
      limit = *most == 0 ? SIZE_MAX : *most;
    } else {
      return call.fail(kSyntaxError), false;
    }
    return true;
  }

  double merged(double total, double score) const {
    if (aggregate == Aggregate::kSum) return or_zero(total + score);
    return aggregate == Aggregate::kMin ? std::min(total, score) : std::max(total, score);
  }

  std::vector<Scored> unite(const Call& call) const {
    std::vector<Scored> members;
    absl::flat_hash_map<std::string_view, std::size_t, StringHash> places;
    // Either container may be twice as large as it needs to be.
    constexpr std::size_t kBytesPerMember = 2 * (sizeof(Scored) + sizeof(decltype(places)::value_type));
    call.allowance().require(inputs.back().size() * kBytesPerMember);
    places.reserve(inputs.back().size());
    members.reserve(inputs.back().size());
    for (const Input& input : inputs) {
      const auto add = [&](std::string_view name, double score) {
        call.spend();
        score = or_zero(score * input.weight);
        const auto [place, added] = places.try_emplace(name, members.size());
        if (added) return call.allowance().take(kBytesPerMember), members.push_back({name, score});
        members[place->second].score = merged(members[place->second].score, score);
      };
      input.for_each(add, [] { return false; });
    }
    return members;
  }

  // The members of the first input that are in all the others, or in none.
  std::vector<Scored> filter(const Call& call) const {
    std::vector<Scored> members;
    const auto test = [&](std::string_view name, double score) {
      call.spend(inputs.size());
      score = or_zero(score * inputs[0].weight);
      for (const Input& other : std::span(inputs).subspan(1)) {
        const auto found = other.score(name);
        if (found.has_value() != (operation == SetOperation::kIntersection)) return;
        if (found) score = merged(score, *found * other.weight);
      }
      call.allowance().take_element_of(members);
      members.push_back({name, score});
    };
    inputs[0].for_each(test, [&] { return members.size() >= limit; });
    return members;
  }

  void run(Call& call) {
    if (!parse(call)) return;
    // Smallest first, which also fixes the order in which sums are rounded.
    if (operation != SetOperation::kDifference) std::ranges::stable_sort(inputs, {}, &Input::size);
    std::vector<Scored> members = operation == SetOperation::kUnion ? unite(call) : filter(call);
    if (output == Output::kCount) return call.reply.integer(std::min(members.size(), limit));
    // A set that will not keep its order gains nothing from getting its members in order.
    const bool ordered = output == Output::kReply || members.size() > SortedSet::kMaxUnordered;
    if (ordered)
      std::ranges::sort(members, call.less(),
                        [](const Scored& member) { return std::tie(member.score, member.name); });
    if (output == Output::kStore) return store_members(call, call[1], std::move(members));
    const MemberReply reply(call.reply, members.size(), with_scores);
    for (const auto& [name, score] : members) reply.add(name, score);
  }
};

template <SetOperation kOperation, Output kOutput>
void combine(Call& call) {
  Combination{kOperation, kOutput}.run(call);
}

using enum SetOperation;
using enum Output;
constexpr Group kSortedSetAlgebraGroup = Group::kSortedSet;
constexpr Keys kInputs = {.count_at = 1};
constexpr Keys kDestinationAndInputs = {.first = 1, .last = 1, .count_at = 2};
constexpr std::string_view kUsage =
    "numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM | MIN | MAX] [WITHSCORES]";
constexpr std::string_view kWeightedStoreUsage =
    "destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM | MIN | MAX]";

constexpr Command kSortedSetAlgebraCommands[] = {
    {"zunion", -3, kRead, kSortedSetAlgebraGroup, kInputs, combine<kUnion, kReply>, kUsage,
     "Returns the members of any input."},
    {"zinter", -3, kRead, kSortedSetAlgebraGroup, kInputs, combine<kIntersection, kReply>, kUsage,
     "Returns the members of every input."},
    {"zdiff", -3, kRead, kSortedSetAlgebraGroup, kInputs, combine<kDifference, kReply>,
     "numkeys key [key ...] [WITHSCORES]", "Returns the members of only the first input."},
    {"zunionstore", -4, kWrite | kGrows | kUndoable, kSortedSetAlgebraGroup, kDestinationAndInputs,
     combine<kUnion, kStore>, kWeightedStoreUsage, "Stores the members of any input."},
    {"zinterstore", -4, kWrite | kGrows | kUndoable, kSortedSetAlgebraGroup, kDestinationAndInputs,
     combine<kIntersection, kStore>, kWeightedStoreUsage, "Stores the members of every input."},
    {"zdiffstore", -4, kWrite | kGrows | kUndoable, kSortedSetAlgebraGroup, kDestinationAndInputs,
     combine<kDifference, kStore>, "destination numkeys key [key ...]",
     "Stores the members of only the first input."},
    {"zintercard", -3, kRead, kSortedSetAlgebraGroup, kInputs, combine<kIntersection, kCount>,
     "numkeys key [key ...] [LIMIT limit]", "Counts the members of every input."},
};

}  // namespace

Family sorted_set_algebra_commands() { return kSortedSetAlgebraCommands; }

}  // namespace quorate::commands
