#include "cluster/state/condition.h"

#include <fmt/format.h>

#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

Condition condition_under_primary(const Map& map, const Record& record) {
  using enum Condition::State;
  if (record.laying) {
    const NodeEntry* logger = map.node(record.laying->node);
    const std::string task = fmt::format("shard {} is being recovered from the log that {} has kept",
                                         record.shard().value, map.name(record.laying->node));
    if (logger && logger->alive() && logger->tail && logger->tail->id == record.laying->copy)
      return {kElecting, task};
    return {kDown, task + "; start that node, or stop and forget it to do without the rest of its log"};
  }
  const std::size_t live = map.live_copies(record);
  if (live >= map.copies()) return {kOk};
  const std::string count =
      fmt::format("shard {} has {} of {} copies in sync", record.shard().value, live, map.copies());
  if (live >= map.min_copies()) return {kShort, count};
  if (has_live_logger(map, record)) {
    return {kShort, fmt::format("{}, and {} logs its writes until it has {}", count,
                                map.name(record.logger->node), map.min_copies())};
  }
  return {kReadOnly, fmt::format("{}, and refuses writes until it has {}", count, map.min_copies())};
}

std::string lacks_proof(std::string_view advice) {
  return fmt::format(
      "no restarted copy can prove that its disk holds every acknowledged write; {}see quorate recover",
      advice);
}

std::string advice_on_silent(const Map& map, const Record& record, const NodeId& node) {
  if (const NodeEntry* entry = map.node(node); entry && entry->left_out()) {
    return fmt::format("a recovery left {} out, so start the node that took its place, {}or ", entry->name(),
                       record.names(node) ? "" : "or forget it if none did, ");
  }
  const char* otherwise = record.find(node)    ? "or an empty node at its address, "
                          : record.names(node) ? ""
                                               : "or forget it if it is gone for good, ";
  return fmt::format("start {}, whose log may be later, {}or ", map.name(node), otherwise);
}

std::string advice_without_proof(const Map& map, const Record& record) {
  if (record.logger) {
    return fmt::format(
        "it needs its primary's own folder or a copy that was last in sync, beside the log that "
        "{} has kept; start those, or ",
        map.name(record.logger->node));
  }
  return record.in_sync.size() == 1
             ? "after a loss of power, a single log looks the same as an older folder; "
             : "";
}

bool has_one_frayed_log(const Map& map, const Record& record) {
  const NodeEntry* only = record.in_sync.size() == 1 ? map.node(record.primary().node) : nullptr;
  return only && only->idle_data &&
         std::ranges::any_of(only->idle_data->log_proofs, &replication::LogProof::frayed);
}

std::string why_down(const Map& map, const Record& record, const NeedsOperator& need) {
  using enum NeedsOperator::Reason;
  switch (need.reason) {
    case kExposed:
      return "it went on from older folders, and a node that has since returned shows that those lack "
             "acknowledged writes; see quorate recover";
    case kFailingDisks:
      return "it has lost its primary, and its replicas' disks are failing";
    case kAllFailed:
      return "every in-sync copy has failed; restart one, or see quorate recover";
    case kRivalForSlots:
      return fmt::format(
          "shard {} has its slots too, so one of them has come back from older folders; put the "
          "latest folders back, or see quorate recover",
          rival_for_slots(map, record)->shard().value);
    case kOlderFolders:
      if (has_one_frayed_log(map, record)) {
        return "the end of its only log is damaged, and had acknowledged writes; check that disk, and see "
               "quorate recover, which loses them";
      }
      return "it has come back from older folders, so no copy can prove that it holds every acknowledged "
             "write; "
             "start a node that has the latest folder, or see quorate recover, which loses the later writes";
    case kDoubtedFolders:
      return "its folders have been copied, moved or put back, so none can prove that it holds every "
             "acknowledged write; start a node that has the original, or see quorate recover, which loses "
             "nothing if these are the latest";
    case kUnwritableLog:
      return fmt::format(
          "{} has its latest log, but cannot write to its disk; make room there, or stop that "
          "node and see quorate recover",
          map.name(need.nodes.front()));
    case kSilentLogs:
      return lacks_proof(advice_on_silent(map, record, need.nodes.front()));
    case kNoProof:
      break;
  }
  return lacks_proof(advice_without_proof(map, record));
}

Condition condition_while(const Map& map, const Record& record, const Await& await) {
  using enum Await::For;
  using enum Condition::State;
  const unsigned shard = record.shard().value;
  switch (await.what) {
    case kCandidates:
    case kFolderCheck:
      return {kElecting, fmt::format("shard {} is electing a new primary", shard)};
    case kSplice:
      return {kElecting,
              fmt::format("shard {} has lost its primary, and {} is copying the log that {} has kept", shard,
                          map.name(await.nodes[0]), map.name(await.nodes[1]))};
    case kLoading:
      return {kDown, fmt::format("shard {} is loading its data from disk", shard)};
    case kRestartWait:
      return {kDown,
              fmt::format("shard {} is down: {}", shard,
                          lacks_proof("it goes on by itself once restart-wait has passed; to be quicker, " +
                                      advice_on_silent(map, record, await.nodes.front())))};
    case kPrimary:
      break;
  }
  return condition_under_primary(map, record);
}

}  // namespace

Condition condition_of(const Map& map, const Record& record) {
  const Succession succession = judge_succession(map, record, nullptr);
  if (const auto* await = std::get_if<Await>(&succession)) return condition_while(map, record, *await);
  return {Condition::State::kDown, fmt::format("shard {} is down: {}", record.shard().value,
                                               why_down(map, record, std::get<NeedsOperator>(succession)))};
}

std::string_view in_words(Proof proof) {
  switch (proof) {
    case Proof::kEligible:
      return "its log reaches the last write that the shard has acknowledged";
    case Proof::kSplicedTail:
      return "it has sealed the shard's logger, and has all of its log";
    case Proof::kCompleteLog:
      return "its log is complete";
    case Proof::kMark:
      return "its log reaches the mark from when it was left alone";
    case Proof::kLatestLog:
      return "its log is the latest of the shard's logs";
    case Proof::kTrustedLogs:
      return "trusted folders show that its log lacks nothing";
    case Proof::kInSync:
      break;
  }
  return "it is in sync";
}

}  // namespace quorate::cluster
