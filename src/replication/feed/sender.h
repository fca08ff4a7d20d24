// A primary's side of one feed. It does nothing unless it is asked for frames, and never holds up a write.
#pragma once

#include <map>

#include "replication/feed/messages.h"
#include "replication/feed/stream_tap.h"

namespace quorate::replication {
struct Context;
}

namespace quorate::feed {

// Every change of `slots` from before `time` lies before `end`, and all before `end` is committed.
struct Watermark {
  Offset end;
  Millis time = 0;
  SlotSet slots;
};

class Sender {
 public:
  // The request is valid, and its cursors are of this cluster. The Referrals that follow name no node.
  // The watermark is empty until a round that began after the request has been committed (C4).
  Sender(replication::Context& context, std::function<Watermark()> watermark, ClusterId cluster,
         const Request& request);

  // Takes a short step, and adds any frames that are ready. False if it has to wait for a commit, the disk,
  // or due().
  bool step(std::vector<Frame>& frames, Instant now);
  // What its cursors are to say of recoveries from now on (C6). It begins only once it has been told.
  void set_recoveries(std::uint64_t recoveries) { known_recoveries_ = recoveries; }
  Instant due() const;
  bool in_bulk() const;  // It copies, or is far behind.
  bool ended() const { return asked_.empty() && !tap_ && ready_.empty(); }

  std::optional<Offset> needs() const;  // The oldest part of the stream that it has yet to read.
  // The tenure is over. After this, the context may go.
  void stop();

 private:
  struct Start {
    SlotSet slots;
    Cursor cursor;
    bool arrives = false;  // At an Arrival.
  };

  void begin(const SlotSet& owned);
  void locate(const Part& part, const SlotSet& owned);
  void start_at(Offset offset, Start start);
  bool read_stream(Offset limit);
  void take(std::string_view entries, Offset at);
  void date_by(const TimeMark& mark);
  void add(std::string_view entries);
  void join_starts(Offset at, const Arrival* arrival, Offset next);
  void depart(const SlotSet& slots, Offset at);
  bool copy_step();
  bool follow_step(bool is_due);
  void flush(Offset at);
  void lose_all(const char* why);
  Cursor cursor_at(Offset at) const;

  replication::Context& context_;
  const std::function<Watermark()> watermark_;
  const ClusterId cluster_;
  const Duration gather_;
  std::vector<Part> asked_;       // Until the first watermark,
  std::optional<StreamTap> tap_;  // and from then until it ends.
  std::multimap<Offset, Start> starts_;

  SlotSet slots_;  // Those whose changes it is passing on.
  Millis time_ = 0;
  std::optional<Doubt> doubt_;  // Of that time.
  Millis through_ = 0;
  std::optional<Watermark> goal_;
  std::optional<std::uint64_t> known_recoveries_;
  std::uint64_t goal_recoveries_ = 0;
  std::uint64_t recoveries_ = 0;

  bool copying_ = false;
  std::unique_ptr<replication::SnapshotCursor> snapshot_;
  bool pinned_ = false;

  std::vector<Run> runs_;
  std::size_t run_bytes_ = 0;
  std::optional<Doubt> doubt_of_runs_;
  std::vector<Frame> ready_;
  Instant sent_at_{};
};

}  // namespace quorate::feed
