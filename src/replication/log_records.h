// What a copy writes to its disk. This is a stored format: see docs/dev/file-formats.md before changing it.
#pragma once

#include <variant>

#include "replication/control.h"
#include "replication/feed/marks.h"
#include "replication/history.h"
#include "replication/log_index.h"

namespace quorate::replication::log {

// Which copy is writing the log.
struct Identity {
  CopyId copy;
  bool syncs = false;  // No write is acknowledged before this log has synced it.
  std::vector<PauseId> alone;
  std::vector<LogProof> log_proofs;  // Earlier copies that this log still stands for.

  // A claim may be lost after its mark is made, which leaves a record that names an earlier mark.
  void mark_alone(PauseId id) {
    constexpr std::size_t kMaxMarks = 4;
    std::erase(alone, id);
    if (alone.size() >= kMaxMarks) alone.erase(alone.begin());
    alone.push_back(id);
  }

  QUORATE_FIELDS(copy, syncs, alone, log_proofs)
  static constexpr std::size_t kFormat1Fields = 4;
};

// A run has loaded the log and continues it as a new copy.
struct Began {
  Identity identity;

  QUORATE_FIELDS(identity)
  static constexpr std::size_t kFormat1Fields = 1;
};

// The copy follows or leads a tenure: its stream is cut to `end` and has this history.
struct Adopted {
  ShardId shard;
  History history;
  Offset end;

  QUORATE_FIELDS(shard, history, end)
  static constexpr std::size_t kFormat1Fields = 3;
};

// More of the stream, which may end inside an entry, and the commit mark.
struct Appended {
  Offset commit;
  std::string_view bytes;

  QUORATE_FIXED_FIELDS(commit, bytes)
};

// The copy has stopped acknowledging, to claim a record that leaves it alone.
struct Alone {
  PauseId id;

  QUORATE_FIELDS(id)
  static constexpr std::size_t kFormat1Fields = 1;
};

// The copy shut down cleanly.
struct Stopped {};

// The copy ended and its data was dropped. What follows makes sense only with a later snapshot, or from
// Resumed on.
struct Discarded {};

// From here on, Identity::syncs is this (N2).
struct Syncs {
  bool syncs = false;

  QUORATE_FIELDS(syncs)
};

// The snapshot holds the stream up to `end`, so loading applies that much though it may not be committed.
struct Applied {
  Offset end;

  QUORATE_FIELDS(end)
};

// The copy has gone back to the data that it had before it was discarded. The records since then do not
// count.
struct Resumed {};

// From here on, the node's tail is this (L1). Discarded and Resumed do not bear on a tail.
struct TailMarked {
  CopyId id;  // None if it has dropped its tail.
  ShardId shard;
  Epoch epoch;
  History history;
  Offset start;
  Offset end;  // Earlier records hold the stream between these two.
  Offset commit;
  std::optional<TailProof> proof;     // None while it may still grow.
  std::optional<Offset> images_from;  // The anchor, if the stream has images from there on (L8).

  bool has_images() const { return images_from >= start; }

  QUORATE_FIELDS(id, shard, epoch, history, start, end, commit, proof, images_from)
  bool valid() const { return start <= end && proof <= TailProof::kComplete; }
};

// More of the tail, and the primary's commit mark.
struct TailGrew {
  Offset commit;
  std::string_view bytes;

  QUORATE_FIELDS(commit, bytes)
};

using Record = std::variant<Began, Adopted, Appended, Alone, Stopped, Discarded, Syncs, Applied, Resumed,
                            TailMarked, TailGrew>;

// Sets `head` to the stored form of the record. An Appended is given with no bytes and the `size` that it
// will have, so that they can follow with no copy. It has the same form in every format, and so needs no
// mark.
inline void encode_head(std::string& head, const Record& record, std::size_t size) {
  if (!std::holds_alternative<Appended>(record)) {
    head = stored(record);
    return;
  }
  head.clear();
  ByteWriter writer(head);
  encode(writer, record);
  head.pop_back();
  writer.varint(size);
}

// A snapshot's first piece. Each later one is an eight-byte stamp and then entries.
struct SnapshotStart {
  Identity identity;
  std::optional<ShardId> shard;
  History history;
  Offset applied;
  Offset commit;
  std::string_view buffered;  // The stream after `applied`.
  std::vector<LogIndex::Span>
      old_log;                     // Where the log before this snapshot has the stream, should that be kept.
  bool followed = false;           // As the last feed::TimeMark before `applied` says.
  std::optional<feed::Owed> owed;  // As in feed::MarkIndex, at `applied`.

  QUORATE_FIELDS(identity, shard, history, applied, commit, buffered, old_log, followed, owed)
  static constexpr std::size_t kFormat1Fields = 6;
};

}  // namespace quorate::replication::log
