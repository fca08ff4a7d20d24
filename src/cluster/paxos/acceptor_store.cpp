#include "cluster/paxos/acceptor_store.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::cluster {
namespace {

// A renewal that was cut short may seat any run since the last roll, and one that is not listed looks rolled
// back.
constexpr std::size_t kRunsKept = 1024;
constexpr std::size_t kMaxWaiting = 4096;  // Further answers are dropped, and asked for again.
constexpr Duration kLazySaveAfter = 4s;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kHungAfter = 5s;

}  // namespace

std::uint64_t AcceptorStore::load(const Files& files) {
  runs_ = {context_.run};
  const auto saved = files.map ? from_stored<MapFile>(*files.map) : std::nullopt;
  if (!saved || saved->nodes.front().id != context_.id) return 0;

  Map& map = context_.map;
  generation_ = saved->generation;
  if (saved->roll.number != 0) {
    map.cluster = saved_cluster_ = written_cluster_ = saved->cluster;
    for (const Record& record : saved->records) map.merge(record);
    for (const NodeEntry& entry : saved->nodes | std::views::drop(1)) map.merge(entry);
    map.merge(saved->goal);
    map.merge(saved->roll);
    context_.local.wanted_shard = saved->nodes.front().shard;
  }

  const auto votes = files.table ? from_stored<TableFile>(*files.table) : std::nullopt;
  if (votes && votes->generation <= generation_) {
    table_ = votes->table;
    runs_.insert(runs_.end(), saved->runs.begin(), saved->runs.end());
    // The oldest go, but never the one that holds the seat.
    while (runs_.size() > kRunsKept)
      runs_.erase(runs_.end() - (map.roll().seats_run(context_.id, runs_.back()) ? 2 : 1));
  } else {
    QUORATE_PROBE("table_lost");  // With no earlier run in `runs_`, this folder vouches for no seat.
  }
  return saved->nodes.front().version;
}

const AcceptorState& AcceptorStore::table() {
  const Roll& roll = context_.map.roll();
  if (table_.roll != roll.number) {
    table_ = {.roll = roll.number};
    if (roll.seat_of(context_.id)) map_owed_ = true;
  }
  return table_;
}

AcceptorState& AcceptorStore::edit() {
  table();
  table_owed_ = true;
  return table_;
}

void AcceptorStore::answer_once_saved(const Sender& to, Message message) {
  if (idle() || QUORATE_BROKEN("S10_sync")) return context_.reply(to, message);
  std::vector<Held>& queue = map_owed_ || table_owed_ ? waiting_ : flight_->answers;
  if (queue.size() < kMaxWaiting) queue.push_back({to, context_.header(), std::move(message)});
}

Duration AcceptorStore::latency() const {
  return flight_ ? std::max(last_latency_, context_.now - flight_->began) : last_latency_;
}

std::string AcceptorStore::encode_map() {
  const Map& map = context_.map;
  std::erase_if(table_.rows,
                [&](const AcceptorState::Row& row) { return row.voted <= map.epoch(shard_of(row.voted)); });
  MapFile file{.generation = ++generation_,
               .runs = runs_,
               .cluster = map.cluster,
               .roll = map.roll(),
               .goal = map.goal()};
  std::ranges::copy(map.entries(), std::back_inserter(file.nodes));
  std::ranges::copy(map.records(), std::back_inserter(file.records));
  if (map.formed()) written_cluster_ = map.cluster;
  context_.map_unsaved = context_.shard_peer_unsaved = false;
  lazy_save_at_ = kNever;
  return stored(file);
}

void AcceptorStore::begin_save() {
  Files files;
  if (map_owed_) files.map = encode_map();
  files.table = stored(TableFile{.generation = generation_, .table = table_});
  context_.out.save = std::move(files);
  flight_ = Flight{context_.now, std::exchange(waiting_, {})};
  map_owed_ = table_owed_ = false;
}

void AcceptorStore::saved(bool ok) {
  QUORATE_CHECK(flight_.has_value());
  const Flight flight = *std::exchange(flight_, std::nullopt);
  last_latency_ = std::min(context_.now - flight.began, kHungAfter);
  set_failing(!ok);
  if (ok) {
    saved_cluster_ = written_cluster_;
    for (const Held& held : flight.answers) context_.reply(held.to, held.message, held.header);
  } else {
    QUORATE_PROBE("save_failed");
    map_owed_ = true;
    retry_at_ = context_.now + kRetryAfter;
  }
}

void AcceptorStore::set_failing(bool failing) {
  context_.local.can_vote = !failing;
  if (std::exchange(failing_, failing) == failing) return;
  context_.log({.kind = "disk",
                .text = failing ? "cannot save the vote table, so this node does not vote"
                                : "the vote table is saved again",
                .node = context_.id});
}

void AcceptorStore::turn() {
  const Map& map = context_.map;
  table();
  if (map.formed() && written_cluster_ != map.cluster) map_owed_ = true;
  if (context_.map_unsaved && map.formed() && lazy_save_at_ == kNever)
    lazy_save_at_ = context_.now + context_.jittered(kLazySaveAfter);
  if (context_.shard_peer_unsaved || context_.due(lazy_save_at_)) map_owed_ = true;
  if (!flight_ && (map_owed_ || table_owed_) && context_.due(retry_at_)) begin_save();
  if (flight_ && !failing_ && context_.due(flight_->began + kHungAfter)) set_failing(true);
}

}  // namespace quorate::cluster
