// What a copy needs from its disk: a log of opaque records, and a snapshot that replaces the log's older
// part. Called on the data thread. Only loading may wait for the disk.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"

namespace quorate::replication {

// A count of bytes from the start of a folder's log. It has nothing to do with the stream's offsets.
using LogMark = Strong<struct LogMarkTag>;

// Reads back records that are synced, without blocking. It must not outlive its Disk.
class LogCursor {
 public:
  virtual ~LogCursor() = default;

  // Starts to read the records between two marks. The disk asks for a turn when it is ready().
  virtual void fetch(LogMark from, LogMark to) = 0;
  virtual bool ready() const = 0;
  // Once it is ready: the next of them. They end early if the rest is gone or cannot be read.
  virtual std::optional<std::string_view> next_record() = 0;
};

class Disk {
 public:
  struct Loaded {
    bool gapless = false;    // The log ended at its true end or at a tail that was never synced.
    bool complete = false;   // Every record that the last run kept was read: its ring survived.
    std::string damage;      // What could not be loaded. Its files are set aside before the log's next write.
    std::string torn_block;  // Where the log ends in a block that is not whole, if it does.
    bool frayed = false;  // Something unreadable follows its end: a torn or damaged write, or a spare's past.
  };
  enum class Ending {
    kAfterLastRecord,
    kBeforeMarkedRecord,
    kUnusable,  // The same as the first, but what was loaded has been thrown away.
  };
  struct Space {
    std::uint64_t available = 0;  // Free, or taken by spares and by the snapshot that is being written.
    std::uint64_t margin = 0;     // What to allow for writes that are under way, on a disk of this size.
    std::uint64_t reusable = 0;   // The part of `available` that files take.
  };
  // The log that the published snapshot has replaced, as far as it is kept.
  struct OldLog {
    LogMark start;  // A cursor can read from here on.
    std::uint64_t space = 0;
  };
  // How the log may save the disk some writing. The defaults save none.
  struct Thrift {
    bool physical_sectors = false;  // A write is padded to those, and not to a page.
    // Only zeros may follow the log's end, so that it loads as frayed only if it is. That rules out spares.
    bool blank_end = true;
    std::uint64_t spare_bytes = 0;  // How much replaced log may stay, for new log to be written over it.
  };
  enum class Snapshot { kNone, kWriting, kPublished, kFailed };

  virtual ~Disk() = default;

  // ---- Loading, before anything else. A result is valid until the same call is made again. ----

  // The snapshot's next piece. A young folder has none.
  virtual std::optional<std::string_view> load_piece() = 0;
  // The next record of the log after the snapshot's start.
  virtual std::optional<std::string_view> load_record() = 0;
  // Remembers where the record that it gave last begins.
  virtual void mark_record() = 0;
  // Where the record that it gave last ends, and the next begins.
  virtual LogMark loaded_mark() const = 0;
  // Roughly how much log has yet to be loaded, and rather too much than too little.
  virtual std::uint64_t unloaded_log_bytes() const = 0;
  // Whether the snapshot has turned out to be damaged or missing.
  virtual bool snapshot_damaged() const = 0;
  // The first call opens the log for appending.
  virtual Loaded finish_loading(Ending ending) = 0;
  // Makes ready to load once more, as far as the log is synced. Appending goes on where it was.
  virtual void rewind() = 0;

  // ---- The log ----

  // Call these first and last in every turn. One takes note of a write that has ended, for which the disk
  // asks for a turn. The other starts the next write if it is due, and returns when to call again.
  virtual void begin_turn() = 0;
  virtual Instant end_turn(Instant now) = 0;
  // Adds one record, made of `head` and `body`, and returns the log's new end. While it shares `owner`, the
  // body must stay as it is. That spares a copy of a record that has to wait for room.
  virtual LogMark append(std::string_view head, std::string_view body,
                         const std::shared_ptr<char[]>& owner) = 0;
  LogMark append(std::string_view head, std::string_view body) { return append(head, body, nullptr); }
  // Makes the records so far outlive the process, and returns how far they do. That trails the end while some
  // wait for room in the ring, or for the ring's key to be saved. Records that nobody keeps may be lost.
  virtual LogMark keep() = 0;
  // From now on, later records can be read from the ring only with the folder.
  virtual void encrypt_ring() = 0;
  // Says whether the synced log has every write that this copy will have acknowledged.
  virtual void set_ring_dispensable(bool dispensable) = 0;
  virtual void set_thrift(const Thrift& thrift) = 0;
  // Records up to here outlive the machine's power.
  virtual LogMark synced() const = 0;
  virtual void request_sync() = 0;
  // Why the log cannot be written now, or empty. Writing is retried.
  virtual std::string failure() const = 0;
  virtual bool failing() const = 0;
  // How much log follows the published snapshot's start.
  virtual std::uint64_t log_bytes() const = 0;
  // The same, with the headers and padding that its files have besides.
  virtual std::uint64_t log_space() const = 0;
  virtual std::uint64_t snapshot_bytes() const = 0;  // Of the published one.
  // None if the disk has no known size.
  virtual std::optional<Space> space() const = 0;
  // What its log and snapshot could take besides the disk's free space. The margin can make that negative.
  std::int64_t room_besides_free() const {
    const Space now = space().value_or(Space{});
    return static_cast<std::int64_t>(now.reusable + log_space() + snapshot_bytes() - now.margin);
  }
  virtual std::unique_ptr<LogCursor> open_cursor() = 0;
  // No earlier copy of this node is in sync any more, so rings that it left can go.
  virtual void forget_earlier_rings() = 0;

  // ---- Snapshots. Loading replays the log from where it ended at begin_snapshot. ----

  // Gives up any snapshot being written.
  virtual void begin_snapshot() = 0;
  virtual void add_piece(std::string piece, bool compress) = 0;
  // False while too many pieces wait for the disk.
  virtual bool snapshot_has_room() const = 0;
  // Once the pieces and the log so far are synced, replaces the last snapshot and the log before this one.
  virtual void publish_snapshot() = 0;
  virtual void cancel_snapshot() = 0;
  // While this is set, the log that a snapshot replaces stays. It is set once loading has ended.
  virtual void keep_old_log(bool keep) = 0;
  virtual void trim_old_log(LogMark /*start*/) {}  // What lies before that may go all the same.
  virtual OldLog old_log() const = 0;
  // The fate of the snapshot begun last.
  virtual Snapshot snapshot() const = 0;
};

}  // namespace quorate::replication
