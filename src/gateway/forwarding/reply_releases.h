// A shard keeps a write's reply until a later request of its session shows that it was delivered. A session
// may stay idle or go on at another shard, so the gateway then sends such a request by itself.
#pragma once

#include "gateway/forwarding/empty_writes.h"
#include "gateway/forwarding/link_pool.h"

namespace quorate::gateway {

class ReplyReleases {
 public:
  // A session's replies at one shard are released once they have `worth_bytes`.
  ReplyReleases(LinkPool& pool, std::size_t worth_bytes) : pool_(pool), worth_bytes_(worth_bytes) {}

  // For a request that has a tag.
  void note_delivery(const Request& request, std::size_t bytes);
  // Later requests of a busy session do the same job, so call it only now and then.
  void tend(SubmitEmptyWrite submit);

 private:
  struct ReplyRelease final : InternalOrigin {
    std::shared_ptr<Session> session;
  };

  LinkPool& pool_;
  const std::size_t worth_bytes_;
  std::map<std::pair<sessions::SessionId, ShardIndex>, ReplyRelease> releases_;
};

}  // namespace quorate::gateway
