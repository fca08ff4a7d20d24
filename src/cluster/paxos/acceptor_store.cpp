#include "cluster/paxos/acceptor_store.h"

#include <xxhash.h>

#include <stdexcept>

#include "base/check.h"
#include "base/testing.h"

namespace quorate::cluster {
namespace {

// A renewal that was cut short may seat any run since the last roll, and one that is not listed looks rolled
// back.
constexpr std::size_t kRunsKept = 1024;
constexpr std::size_t kMaxWaiting = 4096;  // Further answers are dropped, and asked for again.

std::uint64_t hash_of_table(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()) | 1; }

}  // namespace

std::optional<NodeEntry> AcceptorStore::load(const Files& files) {
  runs_ = {map_.run};
  receipt_ = {map_.run.value, map_.run};
  const auto saved = files.map ? from_stored<MapFile>(*files.map) : std::nullopt;
  if (!saved || saved->nodes.front().id != map_.id) return std::nullopt;

  if (saved->roll.level > map_.self().highest_level)
    throw std::runtime_error("this node cannot start: " +
                             why_too_old(map_.self().highest_level, saved->roll.level));
  NodeEntry own = saved->nodes.front();
  generation_ = saved->generation;
  if (saved->roll.number != 0) {
    saved_cluster_ = written_cluster_ = saved->cluster;
    learner_.restore(saved->cluster, saved->records, std::span(saved->nodes).subspan(1), saved->goal,
                     saved->roll);
    learner_.note_sure_number(saved->sure_number);
    if (saved->left_out && !QUORATE_BROKEN("D2_remember")) learner_.bar(kWhyLeftOut);
  } else {
    own.shard.reset();
  }

  const auto votes = files.table ? from_stored<TableFile>(*files.table) : std::nullopt;
  const bool complete = votes && votes->generation <= generation_;
  if (complete) table_ = votes->table;
  if (complete && check_receipt(files, *votes)) {
    runs_.insert(runs_.end(), saved->runs.begin(), saved->runs.end());
    // The oldest go, but never the one that holds the seat.
    while (runs_.size() > kRunsKept)
      runs_.erase(runs_.end() - (map_.roll().seats_run(map_.id, runs_.back()) ? 2 : 1));
  } else {
    QUORATE_PROBE("table_lost");  // With no earlier run in `runs_`, this folder vouches for no seat.
  }
  return own;
}

// False if the receipt shows that the folder is an older one. A run may end between a save and its receipt.
bool AcceptorStore::check_receipt(const Files& files, const TableFile& votes) {
  if (!files.receipt || votes.previous == 0) return true;
  const std::uint64_t last = files.receipt->table;
  if (last != hash_of_table(*files.table) && last != votes.previous && !QUORATE_BROKEN("R1_receipt")) {
    log_.add({.kind = EventKind::kDisk,
              .text = "this folder is older than the one that this node last used",
              .node = map_.id});
    return false;
  }
  receipt_ = *files.receipt;
  return true;
}

void AcceptorStore::disown_earlier_runs() {
  runs_ = {map_.run};
  receipt_.since = map_.run;
  map_owed_ = true;
}

const AcceptorState& AcceptorStore::table() const {
  static const AcceptorState kUnused;
  return table_.roll == map_.roll().number ? table_ : kUnused;
}

void AcceptorStore::follow_roll() {
  const Roll& roll = map_.roll();
  if (table_.roll == roll.number) return;
  // The old roll's map beside an empty table would pass for a seat that has answered nothing.
  const bool had_answers = !table_.rows.empty() || table_.sealed();
  table_ = {.roll = roll.number};
  if (roll.seat_of(map_.id) || had_answers) map_owed_ = true;
}

AcceptorState& AcceptorStore::edit() {
  follow_roll();
  table_owed_ = true;
  return table_;
}

void AcceptorStore::answer_once_saved(const Sender& to, Message message) {
  if (idle() || QUORATE_BROKEN("S10_sync")) return outbox_.reply(to, message);
  std::vector<Held>& queue = map_owed_ || table_owed_ ? waiting_ : flight_->answers;
  if (queue.size() < kMaxWaiting) queue.push_back({to, outbox_.header(), std::move(message)});
}

Duration AcceptorStore::latency() const {
  return flight_ ? std::max(last_latency_, timers_.now() - flight_->began) : last_latency_;
}

std::string AcceptorStore::encode_map() {
  std::erase_if(table_.rows,
                [&](const AcceptorState::Row& row) { return row.voted <= map_.epoch(shard_of(row.voted)); });
  MapFile file{.generation = ++generation_,
               .runs = runs_,
               .cluster = map_.cluster,
               .roll = map_.roll(),
               .goal = map_.goal(),
               .left_out = map_.left_out(),
               .sure_number = map_.sure_number};
  std::ranges::copy(map_.entries(), std::back_inserter(file.nodes));
  std::ranges::copy(map_.records(), std::back_inserter(file.records));
  if (map_.formed()) written_cluster_ = map_.cluster;
  learner_.mark_saved();
  lazy_save_at_ = kNever;
  return stored(file);
}

void AcceptorStore::begin_save() {
  Files files;
  if (map_owed_) files.map = encode_map();
  TableFile file{.generation = generation_, .table = std::move(table_), .previous = receipt_.table};
  files.table = stored(file);
  table_ = std::move(file.table);
  files.receipt = {hash_of_table(*files.table), receipt_.since};
  flight_ = Flight{timers_.now(), std::exchange(waiting_, {}), *files.receipt};
  save_ = std::move(files);
  map_owed_ = table_owed_ = false;
}

void AcceptorStore::saved(bool ok) {
  QUORATE_CHECK(flight_.has_value());
  const Flight flight = *std::exchange(flight_, std::nullopt);
  last_latency_ = std::min(timers_.now() - flight.began, timing_.save_hung_after);
  set_failing(!ok);
  if (ok) {
    ++saves_;
    run_saved_ = true;
    saved_cluster_ = written_cluster_;
    receipt_ = flight.receipt;
    for (const Held& held : flight.answers) outbox_.reply(held.to, held.message, held.header);
  } else {
    QUORATE_PROBE("save_failed");
    map_owed_ = true;
    retry_at_ = timers_.now() + timing_.save_retry_after;
  }
}

void AcceptorStore::set_failing(bool failing) {
  if (std::exchange(failing_, failing) == failing) return;
  log_.add({.kind = EventKind::kDisk,
            .text = failing ? "cannot save the vote table, so this node does not vote"
                            : "the vote table is saved again",
            .node = map_.id});
}

void AcceptorStore::turn() {
  follow_roll();
  map_owed_ |= sure_time_.turn();
  if (map_.formed() && written_cluster_ != map_.cluster) map_owed_ = true;
  if (learner_.unsaved().useful && map_.formed() && lazy_save_at_ == kNever)
    lazy_save_at_ = timers_.now() + jittered(random_, timing_.lazy_save_after);
  if (learner_.unsaved().needed || timers_.reached_or_wake(lazy_save_at_)) map_owed_ = true;
  if (!flight_ && (map_owed_ || table_owed_) && timers_.reached_or_wake(retry_at_)) begin_save();
  if (flight_ && !failing_ && timers_.reached_or_wake(flight_->began + timing_.save_hung_after))
    set_failing(true);
}

}  // namespace quorate::cluster
