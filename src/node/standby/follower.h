// A standby primary's connections to its source, which feed a Mirror. It is soft state: a new one goes on
// from the stored cursors. It must end with its tenure, and whenever its slots change their role or halt (B2,
// B9).
#pragma once

#include "commands/executor.h"
#include "keyspace/mirror.h"
#include "node/standby/peer_link.h"
#include "replication/feed/reader.h"
#include "replication/shard_copy.h"

namespace quorate::standby {

class Follower final : feed::Reader::Host {
 public:
  Follower(Dialling& dialling, commands::Executor& executor, replication::ShardCopy& replica, Mirror mirror);

  // Applies what has come. Unless it may write, it leaves the source's connections unread.
  Instant tick(bool may_write, Instant now);
  void send_receipts(Instant now);

  const Mirror& mirror() const { return mirror_; }
  bool has_failed() const { return failed_; }

 private:
  void open(feed::LinkId link, const Address& node, const std::string& request) override;
  void close(feed::LinkId link) override { links_.erase(link); }
  void take(const feed::Batch& batch) override;
  void lost(const feed::Loss& loss) override;

  void read(feed::LinkId id, bool may_write);
  Instant ask_for_copies();
  void write_group();
  void fail(std::string why);

  Dialling& dialling_;
  commands::Executor& executor_;
  replication::ShardCopy& replica_;
  Mirror mirror_;
  feed::Reader reader_;
  std::map<feed::LinkId, PeerLink> links_;
  std::map<Address, PeerLink> receipt_links_;
  Instant now_;
  Instant retry_oversized_at_ = kNever;
  Instant ask_at_{};
  Address sender_;          // Of the link that is being read,
  bool ends_link_ = false;  // and whether to give that link up.
  bool failed_ = false;
};

}  // namespace quorate::standby
