// A standby primary's reading of its source. It is soft state: a new one goes on from the stored cursors. It
// must end with its tenure, and whenever its slots or their role change (B2).
#pragma once

#include "keyspace/keyspace.h"
#include "node/standby/peer_link.h"
#include "replication/feed/reader.h"
#include "replication/shard_copy.h"

namespace quorate::standby {

class Follower final : feed::Reader::Host {
 public:
  Follower(Dialling& dialling, keyspace::Keyspace& data, replication::ShardCopy& replica, Side own,
           SlotSet slots);

  // Applies what has come. Unless it may write, it leaves the source's connections unread.
  Instant tick(bool may_write, Instant now);
  void send_receipts(Instant now);

  const SlotSet& slots() const { return slots_; }
  const Cursors& cursors() const { return cursors_; }
  bool has_failed() const { return failed_; }

 private:
  // A new copy of slots that keep their old state until it is whole (B3).
  struct Staged {
    SlotSet slots;
    std::string entries;
  };
  struct Owed {
    Offset after;  // It may leave once this shard has committed that far.
    Address node;
    Receipt receipt;
  };

  void open(feed::LinkId link, const Address& node, const std::string& request) override;
  void close(feed::LinkId link) override { links_.erase(link); }
  void take(const feed::Batch& batch) override;
  void lost(const feed::Loss& loss) override;

  void read(feed::LinkId id, bool may_write);
  Instant ask_for_copies();
  SlotSet next_to_stage() const;
  void write_group();
  void fail(std::string why);

  Dialling& dialling_;
  keyspace::Keyspace& data_;
  replication::ShardCopy& replica_;
  const Side own_;
  const SlotSet slots_;
  feed::Reader reader_;
  std::map<feed::LinkId, PeerLink> links_;
  Instant now_;
  Address sender_;  // Of the frame that is being read.

  Cursors cursors_;
  SlotSet unasked_;    // They need a copy.
  SlotSet unemptied_;  // Their first copy has been asked for, and none of it has come.
  Instant ask_at_{};
  Staged staged_;

  std::string group_;  // Applied in this tick, and not yet in the stream.
  bool advanced_ = false;
  bool failed_ = false;
  std::deque<Owed> owed_;
  std::map<Address, PeerLink> receipt_links_;
};

}  // namespace quorate::standby
