// What the world does with each step that a process tells it of.
#include "base/testing.h"
#include "sim/loggers.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {

void World::reach(std::string_view moment, NodeNumber node) {
  if (on_moment) on_moment(moment, node);
}

void World::logged(NodeNumber node, const cluster::Event& event) {
  const std::string kind(name_of(event.kind));
  const bool hearsay = event.kind == cluster::EventKind::kNodeFailed ||
                       event.kind == cluster::EventKind::kNodeBack ||
                       event.kind == cluster::EventKind::kNewPrimary;
  if (event.kind != cluster::EventKind::kNote) {
    stage.trace(hearsay ? Detail::kCommands : Detail::kSteps, node, "{}: {}", kind, event.text);
  }
  ++events_[kind];
  last_event_ = {stage.now(), kind};
  records.check_majority(node, event);
  reach(kind, node);
}

void World::chosen(NodeNumber node, const cluster::Record& record) {
  if (const cluster::Record* base = records.unnoticed_base(record)) {
    QUORATE_PROBE("sim: a record was chosen unnoticed");
    chosen(node, *base);
  }
  if (stage.tracing(Detail::kSteps)) stage.trace(Detail::kSteps, node, "CHOSEN {}", words(*this, record));
  records.chosen(record);
  // A claim that was in flight can drop the one copy whose folder was spared. No promise covers that.
  if (record.in_sync.size() > 1 && records.all_damaged(record)) history.accept_loss(record.slots, false);
  check_copies_hold(record.shard());
}

void World::holds_roll(NodeNumber node, const cluster::Map& map) {
  const cluster::Roll& roll = map.roll();
  Machine& machine = machines_[node];
  machine.seated_since_backup = machine.seated_since_backup || roll.seat_of(machine.folder.id);
  if (!records.check_roll(node, map)) return;
  if (!roll.seats.empty() && roll.margin < due_margin(roll.seats)) {
    stage.violate("a roll's margin is too small",
                  fmt::format("roll {} has {}, not {}", roll.number, roll.margin, due_margin(roll.seats)));
  }
  check_nothing_is_forgotten(roll);
  // A cold renewal lets shards wait for an operator, so it needs a cause. A running copy that cannot be heard
  // is one, and so is a driver that died amid a renewal (R1).
  const auto has_receipt = [&](const cluster::Seat& seat) {
    return machines_[number_of(seat.node)].has_receipt_of(seat.run);
  };
  const cluster::Roll* before = records.before_cold_renewal(map);
  if (before != nullptr && before->number != driver_died_in_ && !was_hiding_since_restart(*before) &&
      std::ranges::all_of(before->seats, has_receipt) && each_shard_runs())
    stage.violate("a renewal is cold though every seat has its receipt", fmt::format("roll {}", roll.number));
}

// The restart begins when the first of the roll's voters ends.
bool World::was_hiding_since_restart(const cluster::Roll& roll) const {
  return hiding_faults_ > 0 || std::ranges::any_of(roll.seats, [&](const cluster::Seat& seat) {
           const auto ended = ended_at_.find(seat.run);
           return ended != ended_at_.end() && ended->second < hiding_ended_;
         });
}

bool World::each_shard_runs() const {
  return std::ranges::all_of(records.newest() | std::views::values, [&](const cluster::Record& record) {
    return record.retired() ||
           std::ranges::any_of(record.in_sync, [&](const auto& member) { return holder(member) != nullptr; });
  });
}

// F3: sound voters hand on every chosen record, unless an earlier renewal has forgotten it.
void World::check_nothing_is_forgotten(const cluster::Roll& roll) {
  if (roll.remembers_from) QUORATE_PROBE("sim: a roll rests on sound folders");
  for (const auto& [shard, record] : records.newest()) {
    const cluster::Record* pending = roll.pending_for(shard);
    if (std::max(roll.floor(shard), pending ? pending->epoch : Epoch()) >= record.epoch) continue;
    const bool first = forgotten_.insert(record.epoch).second;
    if (first && roll.remembers_from && plan.folders != Folders::kImages)
      stage.violate("sound voters forget a record",
                    fmt::format("roll {} lacks {}", roll.number, words(*this, record)));
  }
}

void World::reported(NodeNumber node, const replication::Report& report) {
  if (stage.tracing(Detail::kSteps)) stage.trace(Detail::kSteps, node, "  report: {}", words(*this, report));
  if (const auto* status = std::get_if<replication::Status>(&report)) {
    records.saw(node, *status, machines_[node].disk_troubled_this_run);
    if (status->phase == replication::Status::Phase::kRebuilding) reach("rebuilding", node);
    if (!status->log_proofs.empty()) reach("remnants", node);
  }
  const auto* note = std::get_if<replication::Note>(&report);
  if (note != nullptr && note->text.starts_with("found damage") && !machines_[node].ever_corrupted) {
    const bool says_older =
        note->text.find("older copy") != std::string::npos && note->text.find("None of") == std::string::npos;
    if (!says_older || machines_[node].spoiled_runs == 0)
      stage.violate("a sound folder does not load", fmt::format("n{}: {}", node, note->text));
  }
  if (const auto* admit = std::get_if<replication::Admit>(&report)) {
    Process* joiner = holder({admit->member.node, admit->member.copy});
    if (joiner != nullptr &&
        joiner->data().replica().stats().status.phase == replication::Status::Phase::kRebuilding)
      stage.violate("a copy with partial data is admitted", fmt::format("n{}", joiner->number()));
    reach("caught-up", node);
  }
  if (std::holds_alternative<replication::Paused>(report)) reach("held", node);
  if (std::holds_alternative<replication::TransferEnded>(report)) reach("transferred", node);
}

void World::answered(Tenure tenure, Offset end) {
  if (end <= answered_[tenure]) return;
  answered_[tenure] = end;
  check_copies_hold(cluster::shard_of(Epoch(tenure.value)));
}

void World::received(NodeNumber node, const replication::Status& status) {
  if (status.tail) {
    Position& furthest = received_[status.tail->shard][node];
    furthest = std::max(furthest, process(node)->data().replica().stats().tail_end);
  }
  if (!status.shard) return;
  Position& furthest = received_[*status.shard][node];
  furthest = std::max(furthest, status.position);
}

// N10.
void World::check_copies_had(WriteId write, const replication::View& view) {
  if (!view.lacks_full_copies()) return;
  const Origin& origin = origins_.at(write);
  if (view.logger && origin.shard == view.shard) check_logger_holds(*this, view, origin.position.offset);
  const auto had_it = [&](const auto& other) {
    return other.first != origin.node && other.second >= origin.position;
  };
  if (origin.min_copies > 1 && std::ranges::none_of(received_[origin.shard], had_it))
    stage.violate("a reply rests on one copy", fmt::format("only n{} has had w{}", origin.node, write));
}

// S1 to S3: each copy in the newest record holds the stream as far as that tenure's replies have shown it.
void World::check_copies_hold(ShardId shard) {
  const auto found = records.newest().find(shard);
  if (found == records.newest().end()) return;
  const Offset end = answered_[found->second.tenure];
  for (const cluster::Member& member : found->second.in_sync | std::views::drop(1)) {
    Process* follower = process(number_of(member.node));
    if (follower == nullptr) continue;
    const replication::Status status = follower->data().replica().stats().status;
    if (status.copy == member.copy && status.position.offset < end) {
      stage.violate(
          "an in-sync copy lacks an answered command",
          fmt::format("replies reach offset {}, but n{}'s {}", end.value, follower->number(), words(status)));
    }
  }
}

}  // namespace quorate::sim
