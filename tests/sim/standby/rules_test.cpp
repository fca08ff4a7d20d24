// Each rule has a story that ends well, unless the rule's switch is broken.
#include <gtest/gtest.h>

#include "keyspace/role_check.h"
#include "sim/seed_tests.h"
#include "sim/standby/pair.h"

namespace quorate::standby {
namespace {

using enum Step::Kind;

bool promote(Pair& pair, Step::Kind kind, std::uint64_t generation) {
  return pair.take({.kind = kStop, .generation = Generation(generation)}) &&
         pair.take({.kind = kind, .generation = Generation(generation)});
}

// Whether the old source, last promoted in that generation, follows without a copy once it meets the standby.
bool swaps(Pair& pair, std::uint64_t generation = 0) {
  Pairings pairings;
  pairings.set(SlotSet::all(),
               {.peer = kStandbySide, .role = Pairing::Role::kStopped, .generation = Generation(generation)});
  Cursors cursors;
  meet(pairings, cursors, SlotSet::all(), kSourceSide, pair.cursor.lineage(),
       {kStandbySide, SlotSet::all(), pair.standby.pairings(), keyspace::cursors_in(pair.standby.store())});
  return pairings.at(0).is_standby();
}

void recover_empty(Pair& pair) {
  pair.source.clear();
  ++pair.cursor.recoveries;
}

bool cursor_goes_with_its_changes(Pair& pair) {
  pair.deliver(pair.write("hold"));
  pair.restart();
  return pair.has("hold") && pair.mirror->places() == std::vector<feed::Part>{{SlotSet::all(), pair.cursor}};
}

bool promoted_slot_takes_no_batch(Pair& pair) {
  const bool promoted = promote(pair, kSeize, 100);
  pair.deliver(pair.write("late"));
  return promoted && !pair.has("late");
}

bool slot_stays_whole_during_a_copy(Pair& pair) {
  const auto hold = [](int number) { return "{rider}" + std::to_string(number); };
  for (int number = 0; number < 200; ++number) pair.deliver(pair.write(hold(number)));
  pair.write("missed");
  pair.mirror->lost(SlotSet::all());
  bool is_whole = true;
  const bool ended = pair.serve_copies([&] { is_whole &= pair.standby.count(key_slot(hold(0))) == 200; });
  return ended && is_whole && pair.has("missed");
}

bool receipt_waits_for_the_commit(Pair& pair) {
  const Offset before = pair.end;
  while (pair.mirror->next_receipt(before)) continue;
  pair.deliver(pair.write("hold"));
  return !pair.mirror->next_receipt(before) &&
         pair.mirror->next_receipt(pair.end).value().receipt.cursor == pair.cursor;
}

bool later_promotion_bars_an_earlier_one(Pair& pair) {
  return pair.take({.kind = kStop, .generation = Generation(100)}) &&
         pair.take({.kind = kStop, .generation = Generation(201)}) &&
         !pair.take({.kind = kTake, .generation = Generation(100)});
}

bool force_that_was_decided_before_a_promotion_is_refused(Pair& pair) {
  const Step force{.kind = kStop, .generation = Generation(1000), .after = Generation(101)};
  return pair.take({.kind = kStop, .generation = Generation(101)}) &&
         !pair.take({.kind = kStop, .generation = Generation(1000), .after = Generation()}) &&
         pair.take(force) && pair.take(force);
}

bool sides_share_no_generation(Pair&) {
  const std::uint64_t parity = generation_for(kStandbySide, kSourceSide, 100).value % 2;
  return generation_for(kSourceSide, kStandbySide, 100).value % 2 != parity &&
         generation_for(kSourceSide, kStandbySide, 101).value % 2 != parity;
}

bool forced_promotion_is_no_hand_over(Pair& pair) { return promote(pair, kSeize, 100) && !swaps(pair); }

bool hand_over_ends_with_the_next_promotion(Pair& pair) {
  return promote(pair, kTake, 100) && swaps(pair) && !swaps(pair, 201);
}

bool late_turn_drops_no_unsaved_write(Pair& pair) {
  return promote(pair, kSeize, 200) && pair.take({.kind = kStop, .generation = Generation(301)}) &&
         pair.take({.kind = kTurn, .generation = Generation(101)}) &&
         !pair.standby.pairings().at(0).is_standby();
}

bool recovered_source_replaces_nothing_unasked(Pair& pair) {
  pair.deliver(pair.write("hold"));
  pair.mirror->lost(SlotSet::all());
  // The operator's word covers no later recovery.
  for (int recovery = 0; recovery < 2; ++recovery) {
    recover_empty(pair);
    pair.serve_copies();
    pair.deliver(pair.write("later"));
    pair.restart();
    if (!pair.has("hold") || pair.has("later") || !pair.mirror->places().empty() ||
        pair.mirror->needs_copies())
      return false;
    pair.take({.kind = kResume, .peer_lineage = pair.cursor.lineage()});
    pair.restart();
    pair.mirror->lost(SlotSet::all());
  }
  return pair.serve_copies() && !pair.has("hold") && pair.has("later");
}

bool recovered_old_source_needs_a_copy(Pair& pair) {
  const bool promoted = promote(pair, kTake, 100);
  recover_empty(pair);
  return promoted && !swaps(pair);
}

constexpr feed::Lineage kRecovery{7};

// A new primary whose data is from before any promotion.
RoleCheck first_source(feed::Lineage recovery = {}, bool vouched_for = false) {
  Pairings stored;
  stored.set(SlotSet::all(), {.peer = kStandbySide});
  return {stored, SlotSet::all(), recovery, vouched_for};
}

RoleCheck after_asking(RoleCheck source, Pair& pair) {
  source.hear({kStandbySide, SlotSet::all(), pair.standby.pairings()}, kSourceSide, kRecovery);
  return source;
}

bool serves(const RoleCheck& roles) { return roles.unchecked().empty() && roles.ended().empty(); }

bool restarted_source_asks_first(Pair& pair) {
  return !serves(first_source()) && serves(after_asking(first_source(), pair)) &&
         serves(first_source({}, true));
}

bool only_its_standby_or_an_operator_ends_the_wait(Pair& pair) {
  RoleCheck roles = first_source();
  roles.hear({Side(kStandbySide.value + 2), SlotSet::all(), pair.standby.pairings()}, kSourceSide, kRecovery);
  return !serves(roles) && roles.take({Step::Kind::kRetire, kSourceSide, kStandbySide}, {}).empty() &&
         serves(roles);
}

bool slots_that_were_moving_at_a_restart_are_checked(Pair& pair) {
  const Pairings stored = first_source().stored();
  RoleCheck roles = after_asking({stored, {0, 99}, {}, false, {100, 199}}, pair);
  roles.follow(stored, {0, 199});
  return !serves(roles) && serves(after_asking(roles, pair));
}

bool restarted_source_stops_with_its_cluster(Pair&) {
  RoleCheck roles = first_source();
  roles.recall({.peer = kStandbySide, .role = Pairing::Role::kStopped, .promised = Generation(100)}, false);
  roles.second();
  return !serves(roles);
}

bool source_stops_before_it_can_write(Pair& pair) {
  return promote(pair, kSeize, 100) && !serves(after_asking(first_source({}, true), pair));
}

bool doubts_pass_to_the_heir(Pair& pair) {
  return !first_source().vouches() && after_asking(first_source(), pair).vouches() &&
         promote(pair, kSeize, 100) && !after_asking(first_source(), pair).vouches();
}

bool a_follower_vouches_for_no_recovered_source(Pair& pair) {
  RoleCheck recovered = first_source(kRecovery);
  RoleCheck restarted(after_asking(recovered, pair).known(), SlotSet::all(), kRecovery, false);
  recovered.second();
  restarted.second();
  return !serves(recovered) && serves(restarted);
}

bool recovered_source_keeps_its_promise(Pair& pair) {
  return pair.take({.kind = kStop, .generation = Generation(100)}) &&
         !serves(after_asking(first_source(kRecovery), pair));
}

bool recovered_old_source_follows(Pair& pair) {
  return promote(pair, kTake, 100) && after_asking(first_source(kRecovery), pair).known().at(0).is_standby();
}

bool recovered_new_source_leads_again(Pair& pair) {
  RoleCheck roles(pair.standby.pairings(), SlotSet::all(), kRecovery, false);
  Pairings theirs;
  theirs.set(SlotSet::all(), {.peer = kStandbySide,
                              .role = Pairing::Role::kStandby,
                              .promised = Generation(100),
                              .generation = Generation(100)});
  roles.hear({kSourceSide, SlotSet::all(), theirs}, kStandbySide, kRecovery);
  const Pairing slot = roles.known().at(0);
  return slot.is_source() && slot.token(Epoch(1), 1) > 100;
}

bool recovered_standby_catches_up_before_a_planned_promotion(Pair& pair) {
  std::string entries;
  keyspace::describe(RoleCheck(pair.standby.pairings(), SlotSet::all(), kRecovery, false).known(), entries);
  if (!pair.standby.apply(entries)) return false;
  pair.write("confirmed");
  pair.restart();
  return !promote(pair, kTake, 100) && pair.mirror->places().empty() && pair.serve_copies() &&
         pair.has("confirmed") && promote(pair, kTake, 200);
}

bool turning_round_leaves_a_trace(Pair& pair) {
  return promote(pair, kSeize, 200) && pair.take({.kind = kStop, .generation = Generation(301)}) &&
         pair.take({.kind = kTurn, .generation = Generation(301)}) &&
         pair.standby.pairings().at(0).replaced > Generation(200);
}

bool heir_with_a_new_standby_still_stops_its_rival(Pair& pair) {
  const bool promoted = promote(pair, kSeize, 100);
  RoleCheck heir(pair.standby.pairings(), SlotSet::all(), {}, true), rival = first_source({}, true);
  heir.take({kLead, kStandbySide, Side(5)}, {});
  rival.hear({kStandbySide, SlotSet::all(), heir.known()}, kSourceSide, {});
  return promoted && !serves(rival);
}

const std::map<std::string, bool (*)(Pair&)> kStories{
    {"B2_atomic", cursor_goes_with_its_changes},
    {"B2_role", promoted_slot_takes_no_batch},
    {"B3_staged", slot_stays_whole_during_a_copy},
    {"B4_committed", receipt_waits_for_the_commit},
    {"B6_promise", later_promotion_bars_an_earlier_one},
    {"B6_late", force_that_was_decided_before_a_promotion_is_refused},
    {"B6_parity", sides_share_no_generation},
    {"B8_handed", forced_promotion_is_no_hand_over},
    {"B8_later", hand_over_ends_with_the_next_promotion},
    {"B8_saved", late_turn_drops_no_unsaved_write},
    {"B9_halt", recovered_source_replaces_nothing_unasked},
    {"B9_swap", recovered_old_source_needs_a_copy},
    {"B11_start", restarted_source_asks_first},
    {"B11_stranger", only_its_standby_or_an_operator_ends_the_wait},
    {"B11_incoming", slots_that_were_moving_at_a_restart_are_checked},
    {"B11_siblings", restarted_source_stops_with_its_cluster},
    {"B11_unwritten", source_stops_before_it_can_write},
    {"B11_vouch", doubts_pass_to_the_heir},
    {"B11_patient", a_follower_vouches_for_no_recovered_source},
    {"B12_promise", recovered_source_keeps_its_promise},
    {"B12_follow", recovered_old_source_follows},
    {"B12_lead", recovered_new_source_leads_again},
    {"B12_behind", recovered_standby_catches_up_before_a_planned_promotion},
    {"B13_replaced", turning_round_leaves_a_trace},
    {"B14_heir", heir_with_a_new_standby_still_stops_its_rival},
};

class StandbyRule : public ::testing::TestWithParam<std::string> {
 protected:
  bool ends_well(bool broken) {
    Pair pair;
    sim::switches()[GetParam()] = broken;
    const bool well = kStories.at(GetParam())(pair);
    sim::switches()[GetParam()] = false;
    return well;
  }
};

TEST_P(StandbyRule, IsKept) { EXPECT_TRUE(ends_well(false)); }

TEST_P(StandbyRule, IsCaughtWhenBroken) { EXPECT_FALSE(ends_well(true)); }

INSTANTIATE_TEST_SUITE_P(Safety, StandbyRule, ::testing::ValuesIn(sim::switch_names()),
                         [](const auto& each) { return each.param; });

TEST(StagedCopy, OfAnOversizedSlotHoldsUpNoOther) {
  Pair pair({.most_bytes = 3000, .most_bytes_of_one_slot = 5000});
  for (int number = 0; number < 50; ++number) pair.write(std::to_string(number), "x");
  pair.write("large", std::string(10'000, 'x'));
  pair.mirror->lost(SlotSet::all());
  ASSERT_TRUE(pair.serve_copies());
  const Slot large = key_slot("large");
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    ASSERT_EQ(pair.standby.digest(slot) == pair.source.digest(slot), slot != large);
  pair.write("large", "small");
  pair.mirror->retry_oversized();
  ASSERT_TRUE(pair.serve_copies());
  EXPECT_EQ(pair.standby.digest(large), pair.source.digest(large));
}

TEST(StagedCopy, KeepsWithinTheRoomThatTheNodeHasNow) {
  Pair pair;
  for (int number = 0; number < 200; ++number) pair.write(std::to_string(number), std::string(1000, 'x'));
  ASSERT_EQ(pair.deliver(pair.write("large", "old")), Mirror::Taken::kWell);
  const Slot large = key_slot("large");
  const std::uint64_t old = pair.standby.digest(large);
  pair.write("large", std::string(10'000, 'x'));
  pair.mirror->set_room(3000);
  pair.mirror->lost(SlotSet::all());
  std::size_t keys = pair.standby.counts().keys;
  ASSERT_TRUE(pair.serve_copies([&] {
    const std::size_t before = std::exchange(keys, pair.standby.counts().keys);
    EXPECT_LE(keys, before + 3);
  }));
  EXPECT_EQ(pair.mirror->oversized(), SlotSet(large, large));
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    ASSERT_EQ(pair.standby.digest(slot), slot == large ? old : pair.source.digest(slot));

  pair.mirror->set_room(20'000);
  pair.mirror->retry_oversized();
  ASSERT_TRUE(pair.serve_copies());
  EXPECT_TRUE(pair.mirror->oversized().empty());
  EXPECT_EQ(pair.standby.digest(large), pair.source.digest(large));
}

TEST(StagedCopy, IsHalvedUntilItFits) {
  Pair pair({.most_bytes = 3000});
  for (int number = 0; number < 200; ++number) pair.write(std::to_string(number), std::string(1000, 'x'));
  pair.write("large", std::string(10'000, 'x'));
  pair.mirror->lost(SlotSet::all());
  ASSERT_TRUE(pair.serve_copies());
  for (Slot slot = 0; slot < kSlotCount; ++slot)
    ASSERT_EQ(pair.standby.digest(slot), pair.source.digest(slot));
}

}  // namespace
}  // namespace quorate::standby
