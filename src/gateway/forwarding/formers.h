// Only the user who sent a write may cancel it. So when a client with pending cancels logs in as another
// user, a former self of the client sends them under the old login, and the client's writes wait for that.
#pragma once

#include "gateway/forwarding/empty_writes.h"
#include "gateway/forwarding/link_pool.h"

namespace quorate::gateway {

// Its ClientOrder has the cancels. It has a profile only while some forwarder's Formers run it.
struct Former final : InternalOrigin {
  std::shared_ptr<Login> login;
  resp::Protocol protocol{};
};

class Formers {
 public:
  Formers(LinkPool& pool, const ShardMap& map) : pool_(pool), map_(map) {}

  // The client has another profile than `old` now, or none.
  void note_new_login(Origin& client, const Profile& old);
  // The former self for which a write must wait, if any. If that one is denied, nothing can cancel its
  // writes.
  const Former* awaited_by(const Origin& client, Slot slot, ShardIndex shard) const;
  void tend(SubmitEmptyWrite submit);

  // Starts, or stops, running the client's former selves. Stopping needs them to have no request.
  void adopt(Origin& client);
  void release(Origin& client);
  // The client may be freed after this.
  void abandon(Origin& client);

 private:
  void submit_cancels(Former& former, SubmitEmptyWrite submit) const;

  LinkPool& pool_;
  const ShardMap& map_;
  std::map<std::uint64_t, Origin*> clients_;      // That have former selves, by id.
  std::vector<std::unique_ptr<Former>> orphans_;  // Until their requests have ended.
};

}  // namespace quorate::gateway
