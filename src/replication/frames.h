// What travels on a link: frames, each a u32 size and then one of these messages. A message's `bytes` are not
// among its fields: they are the rest of the frame.
#pragma once

#include <variant>

#include "replication/compaction_turns.h"
#include "replication/dataset.h"
#include "replication/feed/marks.h"
#include "replication/history.h"
#include "replication/host.h"
#include "replication/room.h"

namespace quorate::replication::wire {

inline constexpr std::size_t kMaxFrameBytes = 1 << 20;

// ---- Following: the follower connects and says Hello ----

struct Hello {
  ShardId shard;
  Tenure tenure;  // The highest that it knows.
  NodeId node;
  CopyId copy;
  CopyId next_copy;  // Its id if it is told to rebuild; none if it may not now.
  History history;
  Offset applied;
  Offset end;
  CopyId repaired_copy;  // Its id if it is told to repair itself; none if it cannot.
  Offset commit;         // It can take back only what it has applied after this.
  bool vouches = false;  // It has run on, and is sure of its slots' role in a pair of clusters (B11).

  QUORATE_FIELDS(shard, tenure, node, copy, next_copy, history, applied, end, repaired_copy, commit, vouches)
};

// The stream goes on at `from`: the follower cuts its own there or, with `rebuild`, starts empty and takes
// pieces.
struct Welcome {
  History history;
  Offset from;
  bool rebuild = false;
  bool repair = false;  // It has applied more than that, and will ask for the keys that this touched (N4).

  QUORATE_FIELDS(history, from, rebuild, repair)
};

// Only a rebuild would do, and the Hello did not allow one.
// With the primary's stream, against which the follower holds its own before it gives that up (R4).
struct NeedsRebuild {
  History history;
  Offset end;

  QUORATE_FIELDS(history, end)
};

struct Batch {
  Round round;  // The round that these bytes complete, if any.
  Offset commit;
  bool sync = false;  // Sync everything so far, and say when that is done.
  // These four go with a round.
  AckAfter ack_after = AckAfter::kDisk;
  bool urgent = false;     // Acknowledge it at once, and not along with a sync that is under way.
  bool leisurely = false;  // Another will come soon, and the end of a sync may wait for that.
  bool may_compact = true;
  bool doubts_role = false;  // The primary does not vouch for its slots' role in a pair of clusters (B11).
  std::string_view bytes;

  QUORATE_FIELDS(round, commit, sync, ack_after, urgent, leisurely, may_compact, doubts_role)
};

// Part of a piece of a snapshot, stamped with the end of the stream sent so far.
struct Piece {
  enum class Ends : std::uint8_t { kNothing, kPiece, kSnapshot };
  Ends ends = Ends::kNothing;
  std::string_view bytes;

  QUORATE_FIELDS(ends)
};

// Part of the names of a repairing follower's dirty keys. The last is answered with pieces.
struct Wanted {
  static constexpr std::size_t kMaxBytes = 8 << 20;  // Of all the parts.
  bool last = false;
  std::string_view bytes;

  QUORATE_FIELDS(last)
};

struct Ack {
  Round round;  // The latest whose batches will outlive the process. They need not be synced.
  Offset end;
  Offset synced;
  std::uint64_t piece_frames = 0;  // How many it has passed on to its disk.
  bool whole = false;              // Its data is complete and on disk, so it may be admitted.
  std::uint64_t users = 0;         // As ShardCopy::users.
  Room room = Room::kEnough;
  bool short_of_memory = false;
  Compaction compaction = Compaction::kNone;

  QUORATE_FIELDS(round, end, synced, piece_frames, whole, users, room, short_of_memory, compaction)
};

// ---- Moving slots: the source's primary connects and makes an Offer ----

struct Offer {
  MoveId id;
  std::uint64_t users = 0;  // As ShardCopy::users.
  // So that no range is copied in vain (K1). Releases before 0.4.0 give none, and so does a source with many.
  std::optional<Libraries> libraries;

  QUORATE_FIELDS(id, users, libraries)
};

// From level 4, a target that gets no Offer connects to the source, and asks for it on that link.
struct AskOffer {
  MoveId id;

  QUORATE_FIELDS(id)
};

// The next bytes of an Export.
struct MoveChunk {
  bool last = false;
  std::string_view bytes;
  std::optional<feed::Place> source;  // With the last: where the source's stream had come to.
  bool followed =
      false;  // As in feed::TimeMark. The slots' reader may be away, and come to the target later.

  QUORATE_FIELDS(last, source, followed)
};

// How many MoveChunk frames the target's in-sync copies have confirmed. The first, for none, accepts the
// Offer.
struct Receipt {
  std::uint64_t frames = 0;
  bool declines = false;  // It turns the Offer down instead, because of its libraries.

  QUORATE_FIELDS(frames, declines)
};

// ---- Logging: the logger connects, and is sent a Welcome and the stream (L1) ----

struct LoggerHello {
  Epoch epoch;  // Of the record that it knows.
  NodeId node;
  CopyId id;
  // These three describe the tail that it has already, which it may be told to go on with.
  History history;
  Offset start;
  Offset end;

  QUORATE_FIELDS(epoch, node, id, history, start, end)
};

// ---- Splicing: a full copy connects to a logger (L4) ----

struct Seal {
  CopyId logger;
  std::uint64_t users = 0;  // As ShardCopy::users.

  QUORATE_FIELDS(logger, users)
};

// The logger will acknowledge nothing more. It answers each Ack with Batches from that one's `end`, the last
// of which has `sync` set.
struct Sealed {
  History history;
  Offset start;
  Offset end;
  Offset commit;
  TailProof proof = TailProof::kNone;
  std::optional<Offset> images_from;  // As in log::TailMarked.

  QUORATE_FIELDS(history, start, end, commit, proof, images_from)
  bool valid() const { return start <= end && proof <= TailProof::kComplete; }
};

// ---- Scouting: a node that is reading its disk connects and asks ----

struct AskReach {
  Epoch epoch;  // Only a primary with this very record answers.
  NodeId node;

  QUORATE_FIELDS(epoch, node)
};

// The primary's stream. It has no use for the asker's copy if that ends before `from`.
struct Reach {
  History history;
  Offset end;
  Offset from;
  std::optional<std::uint64_t> snapshot_bytes;  // As the Dataset's. Releases before 0.3.1 give none.

  QUORATE_FIELDS(history, end, from, snapshot_bytes)
};

// The order is the wire format: add at the end. A reader skips the kinds that it does not know.
using Frame = std::variant<Hello, Welcome, NeedsRebuild, Batch, Piece, Ack, Offer, MoveChunk, Receipt, Wanted,
                           LoggerHello, Seal, Sealed, AskReach, Reach, AskOffer>;

// Cuts one link's bytes into frames. A large Batch that has come in part is handed on as several, the last of
// which has its round, so that nobody has to gather it first.
class Reader {
 public:
  explicit Reader(std::size_t large_bytes) : large_bytes_(large_bytes) {}

  // Removes the next frame from the front of `bytes`, into which it points. None if more must come first, or
  // if they are malformed.
  std::optional<Frame> next(std::string_view& bytes);
  bool malformed() const { return malformed_; }
  // Unless it is, a new Reader can take the link over.
  bool inside_frame() const { return missing_ > 0; }

 private:
  std::optional<Frame> begin_batch(std::string_view& bytes, std::size_t size);
  Batch continue_batch(std::string_view& bytes);

  std::size_t large_bytes_;
  bool malformed_ = false;
  Batch batch_;
  std::size_t missing_ = 0;  // Of its bytes.
};

// `bytes` stands for the frame's own, which are not read.
void send(Host& host, LinkId link, const Frame& frame, std::string_view bytes = {});

}  // namespace quorate::replication::wire
