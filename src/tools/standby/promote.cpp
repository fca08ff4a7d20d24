#include "tools/standby/promote.h"

#include <fmt/core.h>

#include <thread>

#include "base/testing.h"
#include "os/clock.h"

namespace quorate::standby {
namespace {

constexpr Duration kMostLagToBegin = 1s;
constexpr Duration kPatienceWithGoneSource = 1s;
constexpr Duration kPatienceBeforeForce = 2 * kMostLagToBegin;  // With a hand-over that has begun.
constexpr Duration kPatienceWithFunctions = 3 * kMostLagToBegin;
constexpr Duration kSurveyAgainAfter = 5ms;

// The slots for which the target may lack a write of the other side's (B7).
SlotSet lacking(const Survey& target, const Survey& other, const SlotSet& drained) {
  SlotSet slots;
  for (const auto& row : target.pairings.of(target.slots)) {
    const Pairing& own = row.value;
    const auto is_later = [&](const Pairing& theirs) { return theirs.generation > own.generation; };
    slots = slots | (own.data != Pairing::Data::kPlaced || own.behind ? row.slots
                     : own.is_standby()                               ? row.slots - drained
                                        : other.pairings.where(is_later, row.slots));
  }
  return slots;
}

// A shard has one library, so it cannot run different code for the slots of two of its source's shards.
std::optional<std::string> function_that_would_change(const Survey& target, const Survey& other) {
  for (const auto& own : target.functions.of(target.pairings.where(std::mem_fn(&Pairing::is_standby)))) {
    for (const auto& theirs : other.functions.of(own.slots)) {
      if (!own.value || !theirs.value) continue;
      for (const std::string& function : *theirs.value) {
        if (!std::ranges::binary_search(*own.value, function)) return function.substr(0, function.find(' '));
      }
    }
  }
  return std::nullopt;
}

// Whether it has stopped for a promotion, and has yet to follow the other side.
bool resumes(const Survey& target) {
  return !target.any(&Pairing::is_standby) && !target.all(&Pairing::is_source);
}

class PlannedPromotion {
 public:
  PlannedPromotion(Region& target, Region& other) : target_(target), other_(other) {}

  // Waits until the writes would stop only briefly. It changes nothing.
  void prepare(Duration patience) {
    Instant ready_since = kNever;
    for (const Instant deadline = os::now() + patience;; std::this_thread::sleep_for(kSurveyAgainAfter)) {
      own_ = target_.survey();
      if (own_.any(&Pairing::halted))
        throw client::Error("it was recovered, so each cluster may have writes that the other lacks");
      other_answered_ = false;
      theirs_ = other_.survey(patience);
      if (!theirs_.all([&](const Pairing& slot) { return slot.peer == own_.side && !slot.peer_retired; }))
        throw client::Error(fmt::format("{} is not paired with this cluster", other_.address().text()));
      other_answered_ = true;
      // The slots that were left out would be stopped on both sides. Force is no help while the source serves
      // them all.
      if (target_.omission() && (!resumes(own_) || theirs_.any(&Pairing::is_source))) {
        const bool serves =
            own_.all(&Pairing::is_standby) && theirs_.all(&Pairing::is_source) && theirs_.unchecked.empty();
        if (serves) require_writes(std::max(patience, kPatienceBeforeForce));
        throw client::Error(fmt::format("in this cluster, {}", target_.omission()->what()), serves);
      }
      const bool is_close = !own_.any(&Pairing::is_standby) || own_.lags_under(kMostLagToBegin) ||
                            !theirs_.any(&Pairing::is_source);
      const bool is_ready =
          is_close && own_.unchecked.empty() && lacking(own_, theirs_, SlotSet::all()).empty();
      const std::optional<std::string> function = function_that_would_change(own_, theirs_);
      if (is_ready && !function) return;
      // A load may only be on its way.
      ready_since = is_ready ? std::min(ready_since, os::now()) : kNever;
      if (os::now() - kPatienceWithFunctions > ready_since) {
        throw client::Error(
            fmt::format("its shards differ in the code of the function {}, so some slots would run other "
                        "code here. Load one version at every shard first",
                        *function),
            true);
      }
      if (is_ready || os::now() <= deadline) continue;
      throw client::Error(own_.unchecked.empty()
                              ? "this cluster has not caught up; see quorate standby, and quorate status at "
                                "the source, which sends nothing while its clock cannot be checked"
                              : "this cluster's nodes get no answer from it; see quorate standby");
    }
  }

  bool is_done() const { return own_.all(&Pairing::is_source) && !theirs_.any(&Pairing::is_source); }

  // Whether the other side answered prepare(), and is paired with the target.
  bool other_answered() const { return other_answered_; }

  // A shard that cannot write could neither finish a promotion nor undo it. No slot turns round for the
  // generation zero, so this step changes nothing in a pair, but it must be let in as a write.
  void require_writes(Duration patience) {
    other_.take({Step::Kind::kTurn, theirs_.side, own_.side}, patience);
  }

  void stop_and_drain(Duration patience) {
    // B7: a side that only takes its own slots back needs all of the other side's promises, but not all of
    // its own.
    target_.set_lenient(resumes(own_) && !theirs_.any(&Pairing::is_source));
    do {
      generation_ = planned_generation(own_, theirs_);
      own_ = target_.take({Step::Kind::kStop, own_.side, theirs_.side, generation_});
      stopped_at_ = std::min(stopped_at_, os::now());
      theirs_ = other_.take({Step::Kind::kStop, theirs_.side, own_.side, generation_}, patience);
    } while (theirs_.token >= generation_.value);
    for (const Instant deadline = os::now() + patience;
         !lacking(own_, theirs_, theirs_.drained).empty() && !QUORATE_BROKEN("B7_drained");
         std::this_thread::sleep_for(kSurveyAgainAfter)) {
      if (os::now() > deadline) throw client::Error("the last changes have not arrived");
      // A slot that was stopped may have begun to follow since.
      if (!own_.all(&Pairing::is_standby)) own_ = target_.survey();
      theirs_ = other_.survey(patience);
    }
  }

  Duration take() {
    own_ = target_.take({Step::Kind::kTake, own_.side, theirs_.side, generation_});
    return os::now() - stopped_at_;
  }

  Generation generation() const { return generation_; }  // Zero until it has begun to stop the slots.

  bool other_will_follow() const { return diverged(theirs_, own_).empty(); }

 private:
  Region& target_;
  Region& other_;
  Survey own_, theirs_;
  Generation generation_;
  Instant stopped_at_ = kNever;
  bool other_answered_ = false;
};

void describe_loss(const Survey& own, const client::Error& error) {
  fmt::print("The source cannot hand over: {}\n", error.what());
  if (own.lag_ms && own.any(&Pairing::is_standby))
    fmt::print("This cluster has every write from before {} ms ago.\n", *own.lag_ms);
  const SlotSet emptied =
      own.pairings.where([](const Pairing& slot) { return slot.data == Pairing::Data::kEmptied; });
  if (!emptied.empty())
    fmt::print("A recovery emptied slots {} here, so they lack even their confirmed writes.\n",
               emptied.text());
  if (const SlotSet behind = own.pairings.where(std::mem_fn(&Pairing::behind)) - emptied; !behind.empty())
    fmt::print(
        "Slots {} were recovered here and have not caught up, so they may lack even confirmed writes.\n",
        behind.text());
}

std::string question_before_force(const Survey& own) {
  if (!own.unchecked.empty())
    return "If the other cluster was promoted, every write that it has taken since will be lost.";
  if (own.any([](const Pairing& slot) { return slot.behind || slot.data == Pairing::Data::kEmptied; }))
    return "Even writes that WAITSTANDBY confirmed may be lost.";
  return "Writes that WAITSTANDBY did not confirm may be lost.";
}

void require_all_slots(const Region& target) { target.require_all_slots("take writes here"); }

// `other` is null unless this tool reaches the other side. The tool then tells it what the target would. The
// nodes refuse if they have promised more than `after`, since the reason to force may then be long gone.
void force(Region& target, Region* other, Generation after) {
  // A shard that is down, or cannot write, must not keep the others from serving.
  target.set_lenient(true);
  const Survey own = target.survey();
  const Side peer = own.highest(&Pairing::peer);
  // The nodes check each other's clocks, and nothing checks this machine's.
  const Generation generation =
      forced_generation(own.side, peer, highest_known(own), own.micros != 0 ? own.micros : os::unix_micros());
  // Only the source can serve the slots that are left out here. Any other may take the next step unseen.
  const Survey promised = target.take(
      {.kind = Step::Kind::kStop, .own = own.side, .peer = peer, .generation = generation, .after = after});
  try {
    target.take({Step::Kind::kSeize, own.side, peer, generation});
  } catch (const client::Error& error) {
    throw std::runtime_error(
        fmt::format("only some slots may have been promoted, so run this again: {}", error.what()));
  }
  std::string_view fate = "stops as soon as it reaches this one";
  if (other != nullptr) {
    Step stop{Step::Kind::kStop, peer, own.side, generation};
    stop.spared = SlotSet::all() - promised.slots;
    try {
      other->take(stop, kPatienceWithGoneSource);
      fate = "has stopped. Wait until it reaches this one";
    } catch (const client::Error& error) {
      fmt::print("The old source could not be told: {}\n", error.what());
    }
  }
  require_all_slots(target);
  fmt::print(
      "{0} is now the source. The old source {1}.\n"
      "Then turn it round with: quorate standby OLD:PORT --of {0}\n",
      target.address().text(), fate);
}

// `after` is set on a second try, to the highest promise that the first one knew of.
void try_to_promote(Region& target, const client::Access& other_access,
                    const std::function<void(const std::string&)>& confirm_force,
                    std::optional<Generation> after) {
  target.set_lenient(true);
  const Survey own = target.survey();
  target.set_lenient(false);
  if (own.all(&Pairing::is_source) && own.unchecked.empty()) require_all_slots(target);
  if (after && own.highest(&Pairing::promised) > *after)
    throw std::runtime_error("another promotion has overtaken this one");
  const std::string name = target.address().text();
  if (own.any([](const Pairing& slot) { return !slot.peer; }))
    throw std::runtime_error(fmt::format("{} is no standby; see quorate standby", name));
  if (own.any([](const Pairing& slot) { return slot.data == Pairing::Data::kPartial; }))
    throw std::runtime_error(fmt::format("{} has not finished its first copy, so nothing was changed", name));

  std::optional<Region> other;
  std::optional<PlannedPromotion> planned;
  const auto force_after = [&](const client::Error& error, bool tries_again = false) {
    const Instant failed_at = os::now();
    const Generation seen =
        std::max(own.highest(&Pairing::promised), planned ? planned->generation() : Generation());
    const Survey latest = target.survey();
    describe_loss(latest, error);
    confirm_force(question_before_force(latest));
    // The source may have come back while the question was open.
    if (!after && (tries_again || os::now() > failed_at + kPatienceBeforeForce))
      return try_to_promote(
          target, other_access, [](const std::string&) {}, seen);
    force(target, planned && planned->other_answered() ? &other.value() : nullptr, seen);
  };
  try {
    planned.emplace(target, other.emplace(own.peer_nodes, other_access))
        .prepare(confirm_force ? kPatienceWithGoneSource : Region::kPatience);
  } catch (const client::Error& error) {
    if (own.all(&Pairing::is_source) && own.unchecked.empty())
      return fmt::print("{} is a source already. As for the other side: {}\n", name, error.what());
    if (!confirm_force || error.lasting) {
      throw std::runtime_error(fmt::format("the source cannot hand over, so nothing was changed: {}{}",
                                           error.what(),
                                           error.lasting ? "" : ". If it is gone, add --source-gone"));
    }
    return force_after(error);
  }
  if (planned->is_done()) return fmt::print("{} is the source already.\n", name);
  try {
    if (!after) planned->require_writes(confirm_force ? kPatienceBeforeForce : Region::kPatience);
  } catch (const client::Error& error) {
    // The source's healthy shards stop only after a yes.
    if (confirm_force && !error.lasting) return force_after(error, true);
    throw std::runtime_error(
        fmt::format("the source cannot hand over, so nothing was changed: {}", error.what()));
  }
  try {
    try {
      planned->stop_and_drain(confirm_force ? kPatienceBeforeForce : Region::kPatience);
    } catch (const client::Error& error) {
      if (!confirm_force || error.lasting) throw;
      fmt::print("The source's writes may have stopped. To resume them instead, run: quorate promote {}\n",
                 other->address().text());
      return force_after(error);
    }
    const Duration stop = planned->take();
    require_all_slots(target);
    if (!planned->other_will_follow()) {
      return fmt::print(
          "{0} is now the source. Writes stopped for {2} ms. {1} has stopped, and may have writes of its "
          "own.\n"
          "Turn it round with: quorate standby {1} --of {0}\n",
          name, other->address().text(), to_millis(stop));
    }
    fmt::print("{} is now the source, and {} its standby. Writes stopped for {} ms.\n", name,
               other->address().text(), to_millis(stop));
  } catch (const client::Error& error) {
    throw std::runtime_error(fmt::format(
        "{}. Nothing is lost, but writes may have stopped. Run quorate promote again, for {} or for {}",
        error.what(), name, other->address().text()));
  }
}

}  // namespace

void promote(Region& target, const client::Access& other_access,
             const std::function<void(const std::string&)>& confirm_force) {
  try_to_promote(target, other_access, confirm_force, std::nullopt);
}

}  // namespace quorate::standby
