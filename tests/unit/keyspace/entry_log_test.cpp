#include "keyspace/stream/entry_log.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace quorate::keyspace {
namespace {

using Listing = std::vector<std::pair<StreamId, std::string>>;

TEST(EntryLog, AgreesWithAMapWhenEntriesArriveInAnyOrder) {
  Random random(11);
  EntryLog log;
  std::map<StreamId, std::string> model;
  for (std::uint64_t step = 1; step < 20000; ++step) {
    const auto some_id = [&] {
      return StreamId{step / 4 - random.below(std::min<std::uint64_t>(step / 4, 500)), random.below(4)};
    };
    if (random.chance(0.7)) {
      const StreamId id = random.chance(0.8) ? StreamId{step / 4, step % 4} : some_id();
      const std::string names = encoded(std::string(random.chance(0.9) ? "usual" : "other"));
      const std::string values = encoded(std::string(random.below(random.chance(0.01) ? 6000 : 30), 'v'));
      log.add({id, 1, names, values});
      model.emplace(id, names + values);
    } else if (const StreamId id = some_id(); random.chance(0.99)) {
      ASSERT_EQ(log.find(id).has_value(), model.contains(id));
      ASSERT_EQ(log.erase(id), model.erase(id) == 1);
    } else {
      const TrimRule rule = random.chance(0.5) ? TrimRule{.min_id = id} : TrimRule{random.below(1000)};
      if (const auto last = log.trim_point(rule)) log.erase_through(*last);
      while (!model.empty() && (model.size() > rule.max_length || model.begin()->first < rule.min_id)) {
        model.erase(model.begin());
      }
    }
    ASSERT_EQ(log.size(), model.size());
    ASSERT_EQ(log.last_id(), model.empty() ? StreamId{} : model.rbegin()->first);
    if (step % 20 != 0) continue;

    const auto [low, high] = std::minmax({some_id(), some_id()});
    const Listing expected(model.lower_bound(low), model.upper_bound(high));
    Listing seen;
    const auto note = [&](const StreamEntry& entry) {
      return seen.emplace_back(entry.id, std::string(entry.names).append(entry.values)), true;
    };
    log.walk(low, high, note);
    ASSERT_EQ(std::exchange(seen, {}), expected);
    log.walk_back(low, high, note);
    ASSERT_EQ(Listing(seen.rbegin(), seen.rend()), expected);
  }
}

}  // namespace
}  // namespace quorate::keyspace
