#include "tools/bench/traffic.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <openssl/sha.h>

#include <set>
#include <stdexcept>

#include "base/prefetch.h"
#include "os/clock.h"
#include "os/entropy.h"

namespace quorate::tools::bench {
namespace {

// A fixed-window rate limiter, as client libraries write it.
constexpr std::string_view kScript =
    "local count = redis.call('INCR', KEYS[1]) "
    "if count == 1 then redis.call('EXPIRE', KEYS[1], ARGV[1]) end return count";

std::string sha1_hex(std::string_view text) {
  unsigned char digest[SHA_DIGEST_LENGTH];
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest);
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest), sizeof digest});
}

}  // namespace

Traffic::Traffic(const Options& options, const Population& population, unsigned thread)
    : options_(options),
      population_(population),
      thread_(thread),
      share_(options.keys, options.skew, thread, options.threads),
      random_(os::entropy()),
      born_(os::now()),
      lifetime_(std::to_string(to_millis(options.warmup + options.duration + 24h) / 1000)),
      script_hash_(sha1_hex(kScript)),
      value_(population.filler(
          std::max<std::size_t>({options.value_size, options.largest_value_size, kHoldSize}))) {
  for (std::size_t kind = 0; kind < kMixableKinds; ++kind) {
    deck_.insert(deck_.end(), options.mix.weights[kind], static_cast<Kind>(kind));
  }
  if (options.mix.uses(Table::kPosition)) positions_.resize(share_.size());
  if (options.mix.uses(Table::kTrip)) trips_.resize(share_.size());
  if (options.mix.uses(Table::kLimit)) limits_.resize(share_.size());
  if (options.mix.uses(Table::kHold)) held_until_.resize(share_.size());
}

std::optional<Operation> Traffic::make(Kind kind, Table table, std::uint32_t index) const {
  const std::uint32_t tag =
      population_.tag(table, by_cell(table) ? population_.cell_of(index).number : share_.rank(index));
  const Slot slot = tag_slot(tag);
  if (slot < options_.slots.first || slot > options_.slots.last) return std::nullopt;
  return Operation{.kind = kind, .table = table, .slot = slot, .tag = tag, .index = index};
}

std::optional<Operation> Traffic::draw() {
  const Kind kind = deck_[random_.below(deck_.size())];
  const Table table = info(kind).table;
  const std::uint32_t index = share_.draw(random_);
  if (table == Table::kPosition) prefetch(&positions_[index]);
  if (table == Table::kTrip) prefetch(&trips_[index]);
  return make(kind, table, by_cell(table) ? population_.driver(share_.rank(index)) : index);
}

std::vector<Operation> Traffic::probes(const Shards& shards) const {
  std::set<std::size_t> wanted;
  for (std::size_t shard = thread_; shard < shards.slots.size(); shard += options_.threads) {
    if (!(shards.slots[shard] & SlotSet(options_.slots.first, options_.slots.last)).empty())
      wanted.insert(shard);
  }
  std::vector<Operation> probes;
  for (std::uint32_t index = 0; !wanted.empty(); ++index) {
    if (index == share_.size()) throw std::runtime_error("some shard has none of the keys; give more --keys");
    const std::optional<Operation> operation = make(Kind::kIncrement, Table::kLimit, index);
    if (operation && wanted.erase(shards.of_slot[operation->slot]) > 0) probes.push_back(*operation);
  }
  return probes;
}

// Offers `pick` each of this thread's keys in the tables in use, and for a cell each batch of its drivers.
Source Traffic::walk(Pick pick) const {
  return [this, pick, tables_done = 0U, index = 0U]() mutable -> std::optional<Operation> {
    for (; tables_done < kTables; ++tables_done, index = 0) {
      const auto table = static_cast<Table>(tables_done);
      while (options_.mix.uses(table) && index < (by_cell(table) ? options_.keys : share_.size())) {
        const std::uint32_t at = std::exchange(index, by_cell(table) ? load_end(index) : index + 1);
        if (by_cell(table) && population_.cell_of(at).number % options_.threads != thread_) continue;
        if (const std::optional<Operation> operation = pick(table, at)) return operation;
      }
    }
    return std::nullopt;
  };
}

Source Traffic::preload() {
  return walk([this](Table table, std::uint32_t index) -> std::optional<Operation> {
    switch (table) {
      case Table::kPosition:
        return make(Kind::kSet, table, index);
      case Table::kTrip:
        return make(Kind::kLoadTrip, table, index);
      case Table::kCell:
        return make(Kind::kLoadCell, table, index);
      case Table::kSeen:
        return make(Kind::kLoadSeen, table, index);
      default:
        return std::nullopt;
    }
  });
}

Source Traffic::read_back() {
  return walk([this](Table table, std::uint32_t index) -> std::optional<Operation> {
    if (table == Table::kPosition && positions_[index].issued() > 1) return make(Kind::kGet, table, index);
    if (table == Table::kTrip && (trips_[index].state.issued() > 1 || trips_[index].fare.most > 0)) {
      return make(Kind::kHashGetAll, table, index);
    }
    if (table == Table::kLimit && limits_[index].most > 0) return make(Kind::kReadLimit, table, index);
    if (table == Table::kHold && held_until_[index] != 0) return make(Kind::kReadHold, table, index);
    return std::nullopt;
  });
}

Source Traffic::clean_up() {
  return walk([this](Table table, std::uint32_t index) -> std::optional<Operation> {
    if (table == Table::kHold || (table == Table::kLimit && limits_[index].most == 0)) return std::nullopt;
    if (by_cell(table) && population_.cell_of(index).first_driver != index) return std::nullopt;
    return make(Kind::kDelete, table, index);
  });
}

unsigned Traffic::greet(std::string& out) const {
  if (options_.mix.weights[static_cast<std::size_t>(Kind::kScript)] != 0) {
    resp::append_request(out, {"SCRIPT", "LOAD", kScript});
  } else {
    resp::append_request(out, {"PING"});
  }
  return 1;
}

Register* Traffic::register_of(const Operation& operation) {
  switch (operation.kind) {
    case Kind::kSet:
    case Kind::kGet:
      return &positions_[operation.index];
    case Kind::kLoadTrip:
    case Kind::kHashSet:
    case Kind::kMulti:
    case Kind::kHashGetAll:
      return &trips_[operation.index].state;
    default:
      return nullptr;
  }
}

Counter* Traffic::counter_of(const Operation& operation) {
  switch (operation.kind) {
    case Kind::kHashIncrement:
    case Kind::kMulti:
    case Kind::kHashGetAll:
      return &trips_[operation.index].fare;
    case Kind::kIncrement:
    case Kind::kScript:
    case Kind::kWatch:
    case Kind::kReadLimit:
      return &limits_[operation.index];
    default:
      return nullptr;
  }
}

void Traffic::send(Operation& operation, Instant now, std::string& out) {
  if (Register* state = register_of(operation); state != nullptr && operation.write()) {
    const Register::Write write = state->begin_write();
    operation.version = write.version;
    operation.least_version = write.supersedes_below;
  } else if (state != nullptr) {
    operation.least_version = state->least();
  }
  if (Counter* counter = counter_of(operation)) {
    operation.least_count = counter->least;
    if (operation.write()) ++counter->most;
  }
  if (operation.table == Table::kHold) {
    operation.version = clock(now);
    operation.least_version = held_until_[operation.index];
  }
  operation.replies = write_commands(operation, now, out);
}

Verdict Traffic::answered(const Operation& operation, std::span<const resp::Token> reply, Instant now) {
  if (operation.kind == Kind::kWatch && reply.front().type == resp::Type::kNull) {
    refused(operation);  // Another connection touched the key first.
    return Verdict::kRight;
  }
  if (Register* state = register_of(operation); state != nullptr && operation.write()) {
    state->acknowledged({operation.version, operation.least_version});
    state->end_write();
  }
  return judge(operation, reply, now);
}

void Traffic::refused(const Operation& operation) {
  if (!operation.write()) return;
  if (Register* state = register_of(operation)) state->end_write();
  if (Counter* counter = counter_of(operation)) --counter->most;
}

void Traffic::in_doubt(const Operation& operation) {
  Register* state = register_of(operation);
  if (state == nullptr || !operation.write()) return;
  state->end_write();
  doubtful_.emplace(operation.table, operation.index, operation.version);
}

std::string Traffic::describe(const Operation& operation) const {
  return fmt::format("{} {} (slot {}; acknowledged before it: version {}, count {})",
                     info(operation.kind).name,
                     std::string_view(population_.key(operation.table, operation.tag)), operation.slot,
                     operation.least_version, operation.least_count);
}

}  // namespace quorate::tools::bench
