#include "check/promises.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

namespace quorate::check {
namespace {

constexpr std::ptrdiff_t kEvidenceLines = 12;

// Each group is in the order sent.
template <typename Key>
void group(std::map<Key, Operations>& groups, const std::deque<Operation>& operations, Key Operation::*key) {
  for (const Operation& operation : operations) groups[operation.*key].push_back(&operation);
  for (auto& [name, members] : groups) std::ranges::stable_sort(members, {}, &Operation::sent);
}

// What came just before the stuck operation, and the earlier writes that may or may not have happened.
std::vector<std::string> lead_up(const Operations& operations, const SearchResult& result, Instant origin) {
  Operations relevant;
  std::ranges::copy_if(operations, std::back_inserter(relevant), [&](const Operation* operation) {
    return operation->sent <= result.stuck->answered &&
           (operation->writes || operation->outcome == Outcome::kDone);
  });
  std::vector<std::string> lines;
  for (auto at = relevant.begin(); at != relevant.end(); ++at) {
    const bool stuck = *at == result.stuck;
    if (stuck || relevant.end() - at <= kEvidenceLines || (*at)->outcome == Outcome::kUnknown) {
      lines.push_back((stuck ? "> " : "  ") + describe(**at, origin));
    }
  }
  lines.push_back("expected to find: " + describe(result.state));
  return lines;
}

std::set<std::string> words_of(std::string reply) {
  std::ranges::replace_if(
      reply, [](char c) { return c == '[' || c == ']' || c == '"' || c == ','; }, ' ');
  std::istringstream words(reply);
  return {std::istream_iterator<std::string>(words), {}};
}

void check_ledger(const std::string& name, const Operations& operations, Instant origin, Violations& found) {
  const Operation& closing = *operations.back();
  if (closing.writes || closing.outcome != Outcome::kDone) {
    found.push_back({"acknowledged writes", fmt::format("{} could not be read at the end", name)});
    return;
  }
  std::set<std::string> entries = words_of(closing.replies.at(0));
  Operations lost;
  Operations applied;
  for (const Operation* operation : operations) {
    if (!operation->writes) continue;
    const bool present = entries.erase(operation->commands.at(0).at(2)) > 0;
    if (operation->outcome == Outcome::kDone && !present) lost.push_back(operation);
    if (operation->outcome == Outcome::kRefused && present) applied.push_back(operation);
  }
  const auto report = [&](const char* promise, const char* what, const Operations& wrong) {
    if (wrong.empty()) return;
    found.push_back({promise, fmt::format("{} {} {}", wrong.size(), what, name)});
    for (std::ptrdiff_t i = 0; i < std::min(std::ssize(wrong), kEvidenceLines); ++i) {
      found.back().evidence.push_back(describe(*wrong[i], origin));
    }
  };
  report("acknowledged writes", "acknowledged writes are missing from", lost);
  report("refused writes", "refused writes were applied to", applied);
  if (!entries.empty()) {
    found.push_back(
        {"refused writes", fmt::format("{} holds {}, which no one wrote", name, *entries.begin())});
  }
}

std::optional<Violation> check_slot(Slot slot, Operations fenced, Instant origin) {
  std::erase_if(fenced, [](const Operation* operation) { return !operation->fence; });
  Operations by_answer = fenced;
  std::ranges::sort(by_answer, {}, &Operation::answered);
  const auto clash = [&](const char* what, const Operation* first, const Operation* second) {
    return Violation{"one node an epoch",
                     fmt::format("slot {} was served {}", slot, what),
                     {describe(*first, origin), describe(*second, origin)}};
  };

  std::map<std::int64_t, const Operation*> first_in_epoch;
  const Operation* newest = nullptr;
  auto finished = by_answer.begin();
  for (const Operation* operation : fenced) {
    const Operation* first = first_in_epoch.try_emplace(operation->fence->epoch, operation).first->second;
    if (first->fence->node != operation->fence->node)
      return clash("by two nodes in one epoch", first, operation);
    for (; finished != by_answer.end() && (*finished)->answered < operation->sent; ++finished) {
      if (!newest || (*finished)->fence->epoch > newest->fence->epoch) newest = *finished;
    }
    if (newest && newest->fence->epoch > operation->fence->epoch) {
      return clash("in an old epoch after a newer one", newest, operation);
    }
  }
  return std::nullopt;
}

}  // namespace

Violations check_linearizable(const History& history, const SearchOptions& options) {
  std::map<std::string, Operations> objects;
  group(objects, history.operations, &Operation::object);
  Violations found;
  for (const auto& [name, operations] : objects) {
    const SearchResult result = linearize(operations, options);
    if (result.verdict == SearchResult::Verdict::kLinearizable) continue;
    const char* what = result.verdict == SearchResult::Verdict::kGaveUp
                           ? "the search gave up before it could explain the reply"
                           : "no order of its operations explains the reply";
    found.push_back(
        {"linearizable keys",
         fmt::format("{}: {} at {:.3f} s", name, what, seconds(result.stuck->answered - history.origin)),
         lead_up(operations, result, history.origin)});
  }
  return found;
}

Violations check_ledgers(const History& history) {
  std::map<std::string, Operations> ledgers;
  group(ledgers, history.ledger, &Operation::object);
  Violations found;
  for (const auto& [name, operations] : ledgers) check_ledger(name, operations, history.origin, found);
  return found;
}

Violations check_pipelines(const History& history) {
  Violations found;
  for (const auto* part : {&history.operations, &history.ledger}) {
    for (const Operation& operation : *part) {
      if (!operation.behind_refusal || operation.outcome != Outcome::kDone) continue;
      found.push_back({"pipeline order",
                       "a request ran although one before it in its pipeline was refused",
                       {describe(operation, history.origin)}});
    }
  }
  return found;
}

Violations check_fences(const History& history) {
  std::map<Slot, Operations> slots;
  group(slots, history.operations, &Operation::slot);
  group(slots, history.ledger, &Operation::slot);
  Violations found;
  for (const auto& [slot, operations] : slots) {
    if (auto violation = check_slot(slot, operations, history.origin)) found.push_back(std::move(*violation));
  }
  return found;
}

Outage longest_outage(const std::vector<Instant>& acknowledged, Instant from, Instant until) {
  Outage longest{from, from};
  for (auto next = std::ranges::upper_bound(acknowledged, from); from < until; ++next) {
    const Outage gap{from, next == acknowledged.end() ? until : std::min(*next, until)};
    if (gap.length() > longest.length()) longest = gap;
    if (next == acknowledged.end()) break;
    from = gap.until;
  }
  return longest;
}

}  // namespace quorate::check
