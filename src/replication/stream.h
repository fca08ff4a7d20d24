// A copy's stream and how far its dataset has come along it. Running and replaying a log change it alike.
#pragma once

#include <bitset>
#include <optional>

#include "replication/backlog.h"
#include "replication/dataset.h"
#include "replication/feed/marks.h"
#include "replication/history.h"
#include "replication/holding.h"
#include "replication/options.h"

namespace quorate::replication {

struct Stream {
  Stream(const Options& options, Dataset& data);

  Offset end() const { return backlog.end(); }
  Position position() const { return history.position(end()); }
  // At rest, as it will be once all is applied. It takes time in proportion to the slots and to what is not.
  Holding holding() const;
  // Entries that empty all but the `kept` slots. An empty entry then marks each slot that had keys or is
  // `lost`, which tells it from one whose keys clients have deleted.
  std::string describe_purge(const SlotSet& kept, const SlotSet& lost) const;
  // Applies the whole entries that end by `limit`. False if one was malformed, which spoils the dataset.
  bool apply_through(Offset limit);
  // Forgets the part that no reader needs, keeping from `needed` on and a little for copies that come back.
  void trim(Offset needed);
  // Empties the dataset and the stream, which then goes on from `at`.
  void clear(Offset at);

  Dataset& dataset;
  std::optional<ShardId> shard;
  History history;
  Backlog backlog;
  Offset applied;  // Ahead of `commit` only on a primary, a former one, or a copy that took a snapshot.
  Offset commit;   // Every in-sync copy holds the stream up to here.
  feed::MarkIndex marks;

 private:
  using GivenUp = std::bitset<kSlotCount>;
  static void note_given_up(const Entry& entry, GivenUp& given_up);

  GivenUp given_up_;  // By the entries that apply_through has seen.
  std::size_t spare_bytes_;
};

}  // namespace quorate::replication
