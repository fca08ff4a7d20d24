// A depth-first search over (operations placed, state) that never visits a pair twice.
#include "check/linearizability.h"

#include <algorithm>
#include <unordered_set>

#include "base/random.h"

namespace quorate::check {
namespace {

class Search {
 public:
  Search(const Operations& operations, const SearchOptions& options) : options_(options) {
    Random random(1);
    for (const Operation* operation : operations) {
      if (operation->outcome == Outcome::kDone) done_.push_back({operation, random()});
      if (operation->outcome == Outcome::kUnknown && operation->writes)
        unknown_.push_back({operation, random()});
    }
    std::sort(done_.begin(), done_.end(), [](const Item& left, const Item& right) {
      return left.operation->sent < right.operation->sent;
    });
  }

  SearchResult run() {
    using Verdict = SearchResult::Verdict;
    if (done_.empty()) return {};
    enter(nullptr, {});
    for (std::uint64_t steps = 0; !path_.empty(); ++steps) {
      if (placed_done_ == done_.size()) return {};
      if (steps == options_.most_steps) return {Verdict::kGaveUp, furthest_state_, stuck_};
      Frame& frame = path_.back();
      if (!frame.outcomes.empty()) {
        State next = std::move(frame.outcomes.back());
        frame.outcomes.pop_back();
        const bool pointless = frame.trying->operation->outcome == Outcome::kUnknown && next == frame.state;
        if (!pointless && seen_.insert(placed_hash_ ^ frame.trying->hash ^ fingerprint(next)).second) {
          enter(frame.trying, std::move(next));
        }
      } else if (frame.tried < frame.candidates.size()) {
        frame.trying = frame.candidates[frame.tried++];
        frame.outcomes = successors(frame.state, *frame.trying->operation, options_.clock_error);
      } else {
        if (frame.placed) toggle(*frame.placed);
        path_.pop_back();
      }
    }
    return {Verdict::kNotLinearizable, furthest_state_, stuck_};
  }

 private:
  struct Item {
    const Operation* operation;
    std::uint64_t hash;
    bool placed = false;
  };

  struct Frame {
    Item* placed;
    State state;
    std::size_t first_open = 0;     // In done_.
    std::vector<Item*> candidates;  // What may come next: answered operations, then unknown ones.
    std::size_t tried = 0;
    Item* trying = nullptr;
    std::vector<State> outcomes;  // Of `trying`, still to explore.
  };

  void toggle(Item& item) {
    item.placed = !item.placed;
    placed_hash_ ^= item.hash;
    if (item.operation->outcome == Outcome::kDone) item.placed ? ++placed_done_ : --placed_done_;
  }

  void enter(Item* item, State state) {
    if (item) toggle(*item);
    Frame frame{item, std::move(state), path_.empty() ? 0 : path_.back().first_open};
    while (frame.first_open < done_.size() && done_[frame.first_open].placed) ++frame.first_open;

    // Nothing that was sent after an open operation's answer can come before that operation.
    const Operation* due = nullptr;
    for (std::size_t i = frame.first_open; i < done_.size(); ++i) {
      Item& open = done_[i];
      if (due && open.operation->sent > due->answered) break;
      if (open.placed) continue;
      frame.candidates.push_back(&open);
      if (!due || open.operation->answered < due->answered) due = open.operation;
    }
    for (Item& open : unknown_) {
      if (due && !open.placed && open.operation->sent <= due->answered) frame.candidates.push_back(&open);
    }
    // A read that fits here and leaves no trace may as well come first, so no other order need be tried.
    const auto idle = std::ranges::find_if(frame.candidates, [&](const Item* open) {
      return !open->operation->writes &&
             std::ranges::count(successors(frame.state, *open->operation, options_.clock_error),
                                frame.state) > 0;
    });
    if (idle != frame.candidates.end()) frame.candidates = {*idle};
    if (due && (!stuck_ || due->answered > stuck_->answered)) {
      stuck_ = due;
      furthest_state_ = frame.state;
    }
    path_.push_back(std::move(frame));
  }

  const SearchOptions& options_;
  std::vector<Item> done_;  // In the order sent.
  std::vector<Item> unknown_;
  std::vector<Frame> path_;
  std::size_t placed_done_ = 0;
  std::uint64_t placed_hash_ = 0;
  std::unordered_set<std::uint64_t> seen_;  // A collision can only reject a good history.
  const Operation* stuck_ = nullptr;
  State furthest_state_;
};

}  // namespace

SearchResult linearize(const Operations& operations, const SearchOptions& options) {
  return Search(operations, options).run();
}

}  // namespace quorate::check
