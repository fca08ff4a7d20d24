#include "drill/lane.h"

#include <fmt/core.h>

#include <algorithm>

#include "drill/session.h"

namespace quorate::drill {
namespace {

using check::Operation;
using check::Outcome;

// The search for an order grows factorially with an object's open writes, so these bound it. An object that
// reaches a limit is replaced, and from then on only read.
constexpr unsigned kMaxOpenWrites = 5;
constexpr unsigned kMaxUnknownWrites = 3;
constexpr unsigned kMaxAnswers = 150;
constexpr std::size_t kLedgerSize = 500;

std::string tag_for(Slot slot) {
  unsigned tag = 0;
  while (key_slot(std::to_string(tag)) != slot) ++tag;
  return std::to_string(tag);
}

bool is_ledger(const Operation& operation) { return operation.object.ends_with(":ledger"); }

}  // namespace

Lane::Lane(Slot slot, Address primary, const std::string& run, std::vector<const Workload*> workloads)
    : slot_(slot),
      prefix_(fmt::format("drill:{}:{{{}}}", run, tag_for(slot))),
      primaries_{std::move(primary)} {
  for (const Workload* workload : workloads) active_.push_back(add_object(workload));
}

std::size_t Lane::add_object(const Workload* workload) {
  objects_.push_back({workload});
  return objects_.size() - 1;
}

Operation Lane::instantiate(std::size_t object, std::string_view pattern, bool writes, Random& random) {
  Operation operation{fmt::format("{}{}:{}", prefix_, object, objects_[object].workload->name), slot_,
                      writes};
  operation.commands = fill_in(pattern, operation.object, objects_[object].serial++, random);
  objects_[object].writing += writes;
  return operation;
}

Operation Lane::next_operation(std::uint64_t turn, Random& random) {
  const std::lock_guard lock(mutex_);
  if (random.chance(0.05)) {
    const std::size_t reach =
        random.chance(0.2) ? objects_.size() : std::min(objects_.size(), 3 * active_.size());
    const std::size_t old = objects_.size() - 1 - random.below(reach);
    return instantiate(old, objects_[old].workload->reads[0], false, random);
  }
  std::size_t& active = active_[turn % active_.size()];
  if (objects_[active].unknown >= kMaxUnknownWrites || objects_[active].answered >= kMaxAnswers) {
    active = add_object(objects_[active].workload);
  }
  const Object& object = objects_[active];
  const bool writes = object.writing + object.unknown < kMaxOpenWrites && random.chance(0.6);
  const auto& patterns = writes ? object.workload->writes : object.workload->reads;
  return instantiate(active, patterns[random.below(patterns.size())], writes, random);
}

std::optional<Operation> Lane::next_prying_read(Random& random) {
  const std::lock_guard lock(mutex_);
  const std::size_t first = random.below(active_.size());
  for (std::size_t i = 0; i < active_.size(); ++i) {
    const std::size_t object = active_[(first + i) % active_.size()];
    if (objects_[object].writing > 0)
      return instantiate(object, objects_[object].workload->reads[0], false, random);
  }
  return std::nullopt;
}

std::string Lane::ledger_name(std::size_t entry) const {
  return fmt::format("{}{}:ledger", prefix_, entry / kLedgerSize);
}

Operation Lane::next_ledger_entry() {
  const std::lock_guard lock(mutex_);
  Operation operation{ledger_name(entries_), slot_, true};
  operation.commands = {{"HSET", operation.object, std::to_string(entries_++), "1"}};
  return operation;
}

void Lane::record_through_gateway(Operation operation) {
  if (const std::lock_guard lock(mutex_);
      operation.outcome == Outcome::kDone || operation.replies.at(0) == "nil") {
    ++through_gateway_.answered;
    through_gateway_.longest_wait =
        std::max(through_gateway_.longest_wait, operation.answered - operation.sent);
  } else {
    through_gateway_.failed.push_back(operation);
  }
  record(std::move(operation), std::nullopt);
}

void Lane::record(Operation operation, const std::optional<Address>& server) {
  const std::lock_guard lock(mutex_);
  const bool done = operation.outcome == Outcome::kDone;
  if (!is_ledger(operation)) {
    Object& object = objects_.at(std::stoul(operation.object.substr(prefix_.size())));
    object.writing -= operation.writes;
    object.unknown += operation.writes && operation.outcome == Outcome::kUnknown;
    object.answered += done;
  }
  if (done && server && operation.sent > last_success_) {
    last_success_ = operation.sent;
    std::erase(primaries_, *server);
    primaries_.push_back(*server);
  }
  // Other writes may turn out to change nothing, which even a shard that refuses writes can confirm.
  if (done && server && operation.writes && is_ledger(operation)) {
    last_write_ = std::max(last_write_, operation.sent);
    acknowledged_.insert(std::ranges::upper_bound(acknowledged_, operation.answered), operation.answered);
  }
  if (server && found_no_room(operation)) lacked_room_.insert(operation.answered);
  if (done || operation.writes) operations_.push_back(std::move(operation));
}

std::vector<Operation> Lane::closing_reads() {
  const std::lock_guard lock(mutex_);
  Random unused(0);
  std::vector<Operation> reads;
  for (std::size_t object = 0; object < objects_.size(); ++object) {
    reads.push_back(instantiate(object, objects_[object].workload->reads[0], false, unused));
  }
  for (std::size_t entry = 0; entry < entries_; entry += kLedgerSize) {
    reads.push_back(
        {.object = ledger_name(entry), .slot = slot_, .commands = {{"HKEYS", ledger_name(entry)}}});
  }
  return reads;
}

Address Lane::primary() const {
  const std::lock_guard lock(mutex_);
  return primaries_.back();
}

std::vector<Address> Lane::former_primaries() const {
  const std::lock_guard lock(mutex_);
  return {primaries_.begin(), primaries_.end() - 1};
}

Instant Lane::last_write() const {
  const std::lock_guard lock(mutex_);
  return last_write_;
}

Instant Lane::first_write() const {
  const std::lock_guard lock(mutex_);
  return acknowledged_.empty() ? Instant() : acknowledged_.front();
}

Instant Lane::last_success() const {
  const std::lock_guard lock(mutex_);
  return last_success_;
}

check::Outage Lane::longest_outage(Instant from, Instant until) const {
  const std::lock_guard lock(mutex_);
  return check::longest_outage(acknowledged_, from, until);
}

bool Lane::lacked_room(Instant from, Instant until) const {
  const std::lock_guard lock(mutex_);
  return lacked_room_.lower_bound(from) != lacked_room_.upper_bound(until);
}

std::vector<Operation> Lane::find(Instant from, bool (*wanted)(const Operation&)) const {
  const std::lock_guard lock(mutex_);
  std::vector<Operation> found;
  std::ranges::copy_if(operations_, std::back_inserter(found), [&](const Operation& operation) {
    return operation.sent >= from && wanted(operation);
  });
  return found;
}

void Lane::move_into(check::History& history) {
  const std::lock_guard lock(mutex_);
  for (; !operations_.empty(); operations_.pop_front()) {
    (is_ledger(operations_.front()) ? history.ledger : history.operations)
        .push_back(std::move(operations_.front()));
  }
}

}  // namespace quorate::drill
