#include "sim/loggers.h"

#include "base/testing.h"

namespace quorate::sim {

void check_logger_holds(World& world, const replication::View& view, Offset write_end) {
  Process* logger = world.process(world.number_of(view.logger->node));
  if (logger == nullptr || world.records.copy(view.logger->copy).damaged) return;
  const replication::Stats stats = logger->data().replica().stats();
  const std::optional<replication::TailSummary>& tail = stats.status.tail;
  if (!tail || tail->id != view.logger->copy) return;
  QUORATE_PROBE("sim: a write rests on a logger");
  const bool reaches_back = tail->start <= view.anchor || stats.counters.snapshots > 0 || tail->end;
  if (stats.tail_synced >= write_end && reaches_back) return;
  world.stage.violate(
      "a logger lacks an answered command",
      fmt::format("a write ends at offset {}, but n{} has synced from {} to {}", write_end.value,
                  logger->number(), tail->start.value, stats.tail_synced.value));
}

bool logger_keeps_every_write(const World& world, const cluster::Record& record) {
  if (!record.logger || world.records.copy(record.logger->copy).damaged) return false;
  if (world.process(world.number_of(record.logger->node)) == nullptr) return false;
  const Position anchor{world.records.last_tenure_with_replicas(record), *record.anchor};
  return std::ranges::any_of(world.all(), [&](NodeNumber node) {
    if (world.process(node) == nullptr) return false;
    const replication::Status status = world.process(node)->data().replica().stats().status;
    const Tenure tenure = status.position.tenure;
    return status.on_disk && (tenure == anchor.tenure || tenure == record.tenure) &&
           status.position.offset >= anchor.offset;
  });
}

bool logger_brings_back(const World& world, const cluster::Record& record) {
  return logger_keeps_every_write(world, record) && !world.records.copy(record.logger->copy).lost_power &&
         !world.records.is_in_doubt(record);
}

}  // namespace quorate::sim
