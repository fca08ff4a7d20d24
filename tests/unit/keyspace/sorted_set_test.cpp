#include "keyspace/sorted_set/sorted_set.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "unit/keyspace/scratch_recorder.h"

namespace quorate::keyspace {
namespace {

struct Workload {
  std::size_t names;
  std::size_t scores;
  std::size_t steps_between_reads;
};

class SortedSetModel : public ::testing::TestWithParam<Workload> {
 protected:
  using Member = std::pair<double, std::string>;

  void put(const std::string& name, double score) {
    const SortedSet::Lookup lookup = set_.look_up(name);
    ASSERT_EQ(lookup.score, scores_.contains(name) ? std::optional(scores_[name]) : std::nullopt);
    set_.put(lookup, score, out_);
    forget(name);
    order_.emplace(scores_[name] = score, name);
  }

  bool forget(const std::string& name) {
    const auto node = scores_.extract(name);
    return node && order_.erase({node.mapped(), name});
  }

  void erase_some_ranks() {
    const std::size_t first = random_.below(order_.size());
    const std::size_t count = random_.below(std::min<std::size_t>(order_.size() - first, 100));
    set_.erase_ranks(first, count, out_);
    auto member = std::next(order_.begin(), first);
    for (std::size_t i = 0; i < count; ++i) forget(std::string((member++)->second));
  }

  void check_order() {
    const std::vector<Member> expected(order_.begin(), order_.end());
    ASSERT_EQ(set_.size(), expected.size());
    std::vector<Member> seen;
    auto member = set_.at(0);
    for (; member; member.next()) seen.emplace_back(member.score(), member.name());
    ASSERT_EQ(seen, expected);
    for (member.previous(); member; member.previous(), seen.pop_back())
      ASSERT_EQ(member.name(), seen.back().second);
    ASSERT_TRUE(seen.empty());

    for (int probe = 0; probe < 20 && !expected.empty(); ++probe) {
      const std::size_t rank = random_.below(expected.size());
      const Member& wanted = expected[rank];
      ASSERT_EQ(set_.name_of(set_.at(rank).handle()), wanted.second);
      ASSERT_EQ(set_.count_before([&](double score, auto name) { return Member(score, name()) < wanted; }),
                rank);
      ASSERT_EQ(set_.first_from(wanted.first).name(), order_.lower_bound({wanted.first, ""})->second);
    }
  }

  SortedSet set_;
  std::map<std::string, double> scores_;
  std::set<Member> order_;
  ScratchRecorder out_;
  Random random_{7};
};

TEST_P(SortedSetModel, AgreesWhileItGrowsAndShrinks) {
  const auto [names, scores, steps_between_reads] = GetParam();
  const std::size_t steps = std::max<std::size_t>(4 * names, 4000);
  for (const double put_chance : {0.9, 0.1, 0.6}) {
    for (std::size_t step = 1; step <= steps; ++step) {
      const std::string name = "m" + std::to_string(random_.below(names));
      if (random_.chance(put_chance)) {
        const double rising = static_cast<double>(step);
        put(name, random_.chance(0.01) ? INFINITY : scores == 0 ? rising : random_.below(scores) - 2.0);
      } else {
        ASSERT_EQ(set_.erase(name, out_), forget(name));
      }
      if (step % steps_between_reads != 0) continue;
      if (!order_.empty() && random_.chance(0.2)) erase_some_ranks();
      ASSERT_NO_FATAL_FAILURE(check_order());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Workloads, SortedSetModel,
                         ::testing::Values(Workload{5, 3, 3}, Workload{120, 40, 20}, Workload{300, 1, 50},
                                           Workload{300, 1000, 1000}, Workload{3000, 0, 500},
                                           Workload{20000, 50, 8000}, Workload{20000, 1 << 30, 8000}));

TEST(SortedSet, KeepsNoOrderThatNobodyReads) {
  SortedSet set;
  ScratchRecorder out;
  const auto move_all = [&](double offset) {
    for (int i = 0; i < 1000; ++i) set.put(set.look_up(std::to_string(i)), offset + i, out);
  };
  move_all(0);
  const std::size_t unordered = allocated_bytes;
  EXPECT_EQ(set.at(0).name(), "0");
  EXPECT_GT(allocated_bytes, unordered);
  move_all(1);
  move_all(2);
  EXPECT_EQ(allocated_bytes, unordered);
}

}  // namespace
}  // namespace quorate::keyspace
