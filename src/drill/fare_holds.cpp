#include "drill/fare_holds.h"

#include <algorithm>
#include <ranges>

#include "client/retry.h"
#include "resp/fate.h"

namespace quorate::drill {
namespace {

constexpr std::size_t kRiders = 24;
constexpr std::size_t kHoldersInRegion = 24;
constexpr std::size_t kMostHoldsInOneWait = 4;
constexpr std::size_t kWrongHoldsShown = 5;
constexpr Duration kHolderPatience = 3s;
constexpr Duration kHolderRest = 50ms;
constexpr Duration kLongestCheck = 60s;
constexpr const char* kStandbyWaitMillis = "500";
constexpr const char* kHoldTokenMillis = "3600000";

constexpr const char* kHoldScript =
    "redis.call('HSET',KEYS[2],ARGV[1],1) redis.call('RPUSH',KEYS[3],ARGV[1]) return "
    "redis.call('INCR',KEYS[1])";
constexpr const char* kReadHoldsScript =
    "return {tonumber(redis.call('GET',KEYS[1]) or 0), redis.call('HLEN',KEYS[2]), "
    "redis.call('LRANGE',KEYS[3],0,-1)}";

std::string rider_named(std::size_t number) { return fmt::format("{{rider:{}}}", number); }
std::string hold_token(const std::string& rider, const std::string& trip) { return rider + ":" + trip; }

check::Command rider_script(const char* script, const std::string& rider) {
  return {"EVAL", script, "3", rider + ":debits", rider + ":holds", rider + ":outbox"};
}

check::Operation hold_request(const std::string& rider, const std::string& trip) {
  check::Command command = rider_script(kHoldScript, rider);
  command.insert(command.begin(), {"ONCE", hold_token(rider, trip), kHoldTokenMillis});
  command.push_back(trip);
  return {.object = rider, .slot = key_slot(rider), .writes = true, .commands = {command}};
}

bool was_answered(const check::Operation& attempt) { return attempt.outcome == check::Outcome::kDone; }

// No standby can tell a first send from a repeat, but its client can. So the refusal inside such an INDOUBT
// is judged like any other, and nothing may have run.
void judge_as_first_send(check::Operation& attempt) {
  if (attempt.outcome != check::Outcome::kUnknown) return;
  const std::string& error = attempt.replies.at(0);
  if (const auto cause = resp::cause_of_doubt(resp::Refusal::worded(resp::reason_of(error), error))) {
    attempt.outcome = check::Outcome::kRefused;
    attempt.replies = {cause->text};
  }
}

bool was_refused_by_role(const check::Operation& attempt) {
  return attempt.outcome == check::Outcome::kRefused &&
         is_kind_of(resp::reason_of(attempt.replies.at(0)), resp::Reason::kStandbyWrite);
}

}  // namespace

void FareHolds::start_clients(std::size_t region, Random& seeds) {
  const std::optional<Address>& gateway = regions_[region]->gateway();
  for (std::size_t i = 0; i < kHoldersInRegion; ++i) {
    const auto servers = gateway && i % 2 == 0 ? std::vector{*gateway} : regions_[region]->addresses();
    clients_.emplace_back(
        [=, this, seed = seeds()](const std::stop_token& stop) { run_client(stop, region, servers, seed); });
  }
}

// Each turn makes a few holds on one connection, and then asks about them all.
void FareHolds::run_client(const std::stop_token& stop, std::size_t region,
                           const std::vector<Address>& servers, std::uint64_t seed) {
  Random random(seed);
  Session session(regions_[region]->access(), kHolderPatience, servers.size());
  std::map<std::string, Address> primaries;
  const auto any_rider = [&] { return rider_named(random.below(kRiders)); };
  const auto any_server = [&] { return servers[random.below(servers.size())]; };
  while (!stop.stop_requested()) {
    const std::string rider = any_rider();
    Address& server = primaries.try_emplace(rider, any_server()).first->second;
    std::vector<Hold> holds;
    check::Operation attempt;
    do {
      Hold& hold = holds.emplace_back(Hold{region, fmt::format("{:016x}", random()), os::now()});
      const check::Operation request = hold_request(servers.size() == 1 ? any_rider() : rider, hold.trip);
      session.perform(server, attempt = request, true);
      judge_as_first_send(attempt);
      hold.attempt = attempt;
      if (holds.size() > 1 || attempt.outcome == check::Outcome::kRefused || !random.chance(0.2)) continue;
      // A client that has lost its connection sends the hold again, and gets the stored reply.
      session.disconnect(server);
      session.perform(server, attempt = request, true);
      if (was_answered(attempt)) hold.attempt = attempt;
    } while (was_answered(attempt) && holds.size() <= random.below(kMostHoldsInOneWait));

    if (was_answered(attempt)) {
      check::Operation wait{.commands = {{"WAITSTANDBY", kStandbyWaitMillis}}};
      session.perform(server, wait, false);
      for (Hold& hold : holds) hold.confirmed = wait.replies.at(0) == check::notation::integer(1);
      if (!holds[0].confirmed) session.disconnect(server);
    } else if (const std::optional<Address> primary = redirection(attempt)) {
      server = *primary;
    } else {
      if (!was_refused_by_role(attempt)) server = any_server();
      std::this_thread::sleep_for(kHolderRest);
    }
    record(holds);
  }
}

void FareHolds::record(const std::vector<Hold>& holds) {
  const std::lock_guard lock(mutex_);
  for (const Hold& hold : holds) {
    const auto note = [&](Answer answer) {
      Instant& latest = latest_[{answer, hold.region, hold.attempt.object}];
      latest = std::max(latest, hold.began);
    };
    if (was_answered(hold.attempt)) note(kAcknowledged);
    if (hold.confirmed) note(kConfirmed);
    if (was_refused_by_role(hold.attempt)) note(kRefusedByRole);
    holds_.push_back(hold);
  }
}

std::optional<std::string> FareHolds::rider_without(Answer answer, std::size_t region, Instant from) const {
  const std::lock_guard lock(mutex_);
  for (std::size_t number = 0; number < kRiders; ++number) {
    const auto latest = latest_.find({answer, region, rider_named(number)});
    if (latest == latest_.end() || latest->second < from) return rider_named(number);
  }
  return std::nullopt;
}

void FareHolds::note_forcing(std::size_t region, Instant led_from) {
  losses_.push_back({region, led_from, os::now()});
}

FareHolds::Places FareHolds::read_places(client::ClusterClient& source) {
  Places places;
  for (std::size_t number = 0; number < kRiders; ++number) {
    const std::string rider = rider_named(number);
    const resp::Reply reply = source.call(key_slot(rider), rider_script(kReadHoldsScript, rider));
    if (reply.is_error()) throw client::Error(reply.text);
    const std::int64_t debits = reply.elements.at(0).integer, holds = reply.elements.at(1).integer;
    std::int64_t place = 0;
    for (const resp::Reply& trip : reply.elements.at(2).elements)
      places.emplace(trip.text, check::notation::integer(++place));
    if (debits == holds && holds == place) continue;
    timeline_.add({"whole holds",
                   fmt::format("{} has {} debits, {} holds and {} messages", rider, debits, holds, place)});
  }
  return places;
}

// A hold and its token are both there, or neither is.
void FareHolds::check_tokens(client::ClusterClient& source, std::span<const Hold> holds,
                             const Places& places) {
  auto answered = holds | std::views::filter([](const Hold& hold) { return was_answered(hold.attempt); });
  std::vector<client::Routed> questions;
  for (const Hold& hold : answered) {
    const check::Command exists = {"EXISTS", hold_token(hold.attempt.object, hold.trip)};
    questions.push_back({hold.attempt.slot, places.contains(hold.trip) ? hold.attempt.commands[0] : exists});
  }
  const std::vector<resp::Reply> replies = source.pipeline(questions);
  check::Operations wrong;
  for (auto reply = replies.begin(); const Hold& hold : answered) {
    if (reply->is_error()) throw client::Error(reply->text);
    if ((reply++)->describe() != (places.contains(hold.trip) ? hold.attempt.replies[0] : "0"))
      wrong.push_back(&hold.attempt);
  }
  report("ONCE", "holds and their tokens do not agree", wrong);
}

void FareHolds::check(std::size_t source) {
  std::unique_lock lock(mutex_);
  const std::vector<Hold> holds = holds_;
  lock.unlock();
  Places places;
  client::retry_until(os::now() + kLongestCheck, [&] {
    client::ClusterClient client(regions_[source]->addresses(), regions_[source]->access(), kLongestCheck);
    places = read_places(client);
    check_tokens(client, std::span(holds).subspan(tokens_checked_), places);
  });
  tokens_checked_ = holds.size();

  check::Operations lost_confirmed, lost, late, misplaced, applied;
  std::size_t confirmed = 0, given_up = 0;
  for (const Hold& hold : holds) {
    const check::Operation& attempt = hold.attempt;
    const auto place = places.find(hold.trip);
    if (attempt.outcome == check::Outcome::kRefused && place != places.end()) applied.push_back(&attempt);
    if (!was_answered(attempt)) continue;
    const auto loss = std::ranges::find_if(losses_, [&](const Loss& each) { return each.concerns(hold); });
    confirmed += hold.confirmed ? 1 : 0;
    if (hold.confirmed && loss != losses_.end() && hold.began > loss->forced) late.push_back(&attempt);
    if (place != places.end()) {
      if (place->second != attempt.replies[0]) misplaced.push_back(&attempt);
    } else if (hold.confirmed || loss == losses_.end()) {
      (hold.confirmed ? lost_confirmed : lost).push_back(&attempt);
    } else {
      ++given_up;
    }
  }
  timeline_.note("the source has {} holds; WAITSTANDBY confirmed {}, and forced promotions gave up {} others",
                 places.size(), confirmed, given_up);
  report("confirmed writes", "holds that WAITSTANDBY confirmed are missing", lost_confirmed);
  report("old source", "holds were confirmed by the old source after the promotion", late);
  report("acknowledged writes", "holds are missing, with no forced promotion to blame", lost);
  report("whole holds", "holds are not in the place that their replies gave", misplaced);
  report("refused writes", "refused holds were applied", applied);
}

void FareHolds::report(const char* promise, const char* what, const check::Operations& wrong) {
  if (wrong.empty()) return;
  check::Violation violation{promise, fmt::format("{} {}", wrong.size(), what)};
  for (const check::Operation* attempt : wrong | std::views::take(kWrongHoldsShown))
    violation.evidence.push_back(describe(*attempt, timeline_.origin()));
  timeline_.add(std::move(violation));
}

void FareHolds::finish(const std::filesystem::path& file) {
  for (std::jthread& client : clients_) client.request_stop();
  clients_.clear();
  std::ofstream lines(file);
  check::History history{timeline_.origin()};
  for (const Hold& hold : holds_) {
    lines << describe(hold.attempt, history.origin) << (hold.confirmed ? " (confirmed)\n" : "\n");
    check::Operation& attempt = history.operations.emplace_back(hold.attempt);
    // Every epoch of a lost source must be below the new source's, as if it had come before the promotion.
    for (const Loss& loss : losses_) {
      if (!loss.concerns(hold)) continue;
      attempt.sent = std::min(attempt.sent, loss.forcing);
      attempt.answered = std::min(attempt.answered, loss.forcing);
    }
  }
  for (const check::Violation& violation : check::check_fences(history)) timeline_.add(violation);
}

}  // namespace quorate::drill
