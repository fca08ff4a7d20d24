// What a ShardCopy needs from whoever drives it. No call here may call back into the ShardCopy.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "base/processor_waits.h"
#include "base/time.h"
#include "replication/bulk_pace.h"
#include "replication/control.h"
#include "replication/losses.h"
#include "replication/progress.h"

namespace quorate::replication {

// An ordered, reliable, authenticated byte stream to another node of this cluster. Ids are never reused.
using LinkId = Strong<struct LinkTag>;

struct Stream;

// A whole copy of `slots`, some of whose writes a recovery has overruled.
struct Overruled {
  const Stream& stream;
  Position position;
  const SlotSet& slots;
};

// Each call appends whole entries, or none while it waits for the disk. It returns true after the last.
using EntrySource = std::function<bool(std::string& entries)>;

// A logger's tail, some of whose writes a recovery has overruled.
struct OverruledTail {
  ShardId shard;
  Position position;
  SlotSet slots;
  bool whole_keys = false;            // Otherwise it has only their changes, as at protocol level 4.
  std::function<EntrySource()> open;  // Each source begins at the tail's start.
};

// Before `until`, a copy needs no turn but for input from the link that it awaits, if there is one.
struct Rest {
  Instant until{};
  LinkId awaited;
};

class Host {
 public:
  virtual ~Host() = default;

  // Opens a link to the bus port of the node with this client address. Sends may follow at once.
  // Failure arrives later, as ShardCopy::link_closed.
  virtual LinkId connect(const Address& node) = 0;
  // Queues `head` then `body`, to be written when ShardCopy::turn returns.
  virtual void send(LinkId link, std::string_view head, std::string_view body) = 0;
  // Bytes queued on the link that the kernel has not taken yet.
  virtual std::size_t unsent(LinkId link) const = 0;
  // As of this moment, which may be later than the turn's.
  virtual Delivery delivery(LinkId link) const = 0;
  // What the kernel has sent on the link, and had to send again.
  virtual PacketCounts packets(LinkId) const { return {}; }
  // Drops the link and whatever is queued on it. No event follows for it.
  virtual void close(LinkId link) = 0;

  virtual ProcessorWaits processor_waits() const { return {}; }  // Of the calling thread.
  virtual Duration processor_time() const { return {}; }         // How long that thread has run.

  virtual void report(Report report) = 0;
  // Saves the data for an operator, step by step. It is called each turn until it returns true, and the
  // stream and the dataset do not change meanwhile.
  virtual bool set_aside(const Overruled&) { return true; }
  // Likewise, but the copy goes on meanwhile.
  virtual bool set_tail_aside(const OverruledTail&) { return true; }

  // The replies whose barriers this passes may leave.
  virtual void release(const Progress& progress) = 0;
  // No reply held now will ever be released: writes get INDOUBT, reads are refused or redirected (S6).
  virtual void abandon() = 0;
};

}  // namespace quorate::replication
