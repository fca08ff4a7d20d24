#include "keyspace/list/chunk_list.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace quorate::keyspace {
namespace {

using Model = std::deque<std::string>;

void expect_same(const ChunkList& list, const Model& model) {
  ASSERT_EQ(list.size(), model.size());
  if (model.empty()) return;
  auto forward = list.at(End::kFront);
  auto backward = list.at(End::kBack);
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < model.size(); ++i) {
    ASSERT_EQ(*forward, model[i]);
    ASSERT_EQ(*backward, model[model.size() - 1 - i]);
    forward.step_towards(End::kBack);
    backward.step_towards(End::kFront);
    bytes += Chunk::framed_size(model[i].size());
  }
  ASSERT_EQ(list.bytes(), bytes);
}

std::size_t remove_from(Model& model, const std::string& element, End from, std::size_t limit) {
  if (from == End::kBack) std::ranges::reverse(model);
  std::size_t matches = 0;
  std::erase_if(model, [&](const std::string& other) { return other == element && matches++ < limit; });
  if (from == End::kBack) std::ranges::reverse(model);
  return std::min(matches, limit);
}

void change(ChunkList& list, Model& model, Random& random, double push_chance) {
  constexpr std::size_t kSizes[] = {0, 1, 30, 30, 254, 255, 256, 9000};
  const std::string element(kSizes[random.below(random.chance(0.1) ? 8 : 6)], 'a' + random.below(3));
  const End end = random.chance(0.5) ? End::kFront : End::kBack;
  const std::size_t index = random.below(model.size());
  if (model.empty() || random.chance(push_chance)) {
    list.push(end, element);
    model.insert(end == End::kFront ? model.begin() : model.end(), element);
  } else if (const auto kind = random.below(4); kind == 0) {
    const std::size_t count = random.chance(0.002) ? index + 1 : index % 4;
    list.pop(end, count);
    const auto first = end == End::kFront ? model.begin() : model.end() - count;
    model.erase(first, first + count);
  } else if (kind == 1) {
    list.insert(index, element);
    model.insert(model.begin() + index, element);
  } else if (kind == 2) {
    ASSERT_EQ(*list.at(index), model[index]);
    list.replace(index, model[index] = element);
  } else {
    const std::size_t limit = random.chance(0.02) ? SIZE_MAX : 2;
    ASSERT_EQ(list.remove(element, end, limit), remove_from(model, element, end, limit));
  }
}

TEST(ChunkList, AgreesWithADequeAndItsCopiesStayFrozen) {
  const std::size_t before = allocated_bytes;
  {
    Random random(3);
    ChunkList list;
    Model model;
    for (int round = 0; round < 200; ++round) {
      const ChunkList frozen = list;
      const Model frozen_model = model;
      for (int step = 0; step < 150; ++step) change(list, model, random, round % 40 < 12 ? 0.7 : 0);
      ASSERT_NO_FATAL_FAILURE(expect_same(list, model));
      ASSERT_NO_FATAL_FAILURE(expect_same(frozen, frozen_model));
    }
  }
  EXPECT_EQ(allocated_bytes, before);
}

TEST(ChunkList, AQueueDoesNotCreep) {
  for (const auto& [in, out] : {std::pair(End::kFront, End::kBack), std::pair(End::kBack, End::kFront)}) {
    const std::size_t before = allocated_bytes;
    ChunkList list;
    for (int i = 0; i < 20000; ++i) {
      list.push(in, std::string(1000, 'x'));
      if (list.size() > 50) list.pop(out, 1);
    }
    EXPECT_LT(allocated_bytes - before, 80000u);
  }
}

}  // namespace
}  // namespace quorate::keyspace
