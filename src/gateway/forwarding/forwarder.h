// Takes each request to its shard and brings back its one true reply, however often it must be sent.
//
// A write bears a tag, under which the shard stores its reply, so sending it again is safe (N5). A client's
// requests for one slot form a chain, and take effect in that order (N7). A write is refused only if no send
// of it has run or still can (N8). docs/dev/gateway-protocol.md has the rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "gateway/core/directory.h"
#include "gateway/forwarding/paths.h"

namespace quorate::gateway {

class Forwarder final : LinkPool::User {
 public:
  Forwarder(Dialler& dialler, const ShardMap& map, Directory& directory);

  // Gives the origin the links of this login and protocol, or with null takes them away. Its watch is lost.
  void assign(Origin& origin, const std::shared_ptr<Login>& login, resp::Protocol protocol);

  // Fill in the blank request, and then submit it. Call send_submitted() after each batch of a client's.
  Request& blank();
  void submit(Request& request);
  void send_submitted(Instant now);

  // These must not be called from inside on_answer().
  void end_watch(Origin& origin);
  // The client has closed its end, so it may have given up: what must wait for a shard is soon refused.
  void hurry(Origin& origin);
  // Ends its blocking commands as if they had timed out.
  void unblock(Origin& origin);
  // Sends nothing more for it. Each of its requests is still answered, soon.
  void abandon(Origin& origin);

  // Its own records of the requests under way.
  std::size_t record_bytes() const { return (requests_.size() - free_requests_.size()) * sizeof(Request); }
  std::size_t waiting() const { return waiting_.size(); }
  // Returns when it is next due.
  Instant turn(Instant now);

 private:
  // How long a shard has been failing reads, or writes, with no success between.
  struct Outage {
    Instant since = kNever;
    Instant seen_at;
    std::string error;
  };
  struct Internal : Origin {
    virtual ~Internal() = default;
    Internal() { is_internal = true; }
    void on_answer(std::uint64_t /*ticket*/, std::uint32_t /*part*/, std::string_view /*reply*/) override {}
  };
  struct Receipt final : Internal {
    std::shared_ptr<Session> session;
  };
  struct Former final : Internal {};  // Keeps the fences that a client had under an earlier login.
  struct ShardState {
    std::array<Outage, 2> outages;
    std::int64_t epoch = 0;
    Address primary;
    SlotSet slots;
    Instant down_since = kNever;  // When the gateway heard of it.
    bool loading = false;
    Instant holds_up_since = kNever;  // When its loading first kept back another shard's reply.
    Instant loaded_at = Instant::min();
    Instant publish_from = Instant::min();
  };

  // In forwarder.cpp: sending.
  void advance(Request* request);
  bool try_send(Request& request);
  bool try_to_follow(Request& request, ShardIndex shard);
  Instant publish_from(ShardIndex shard);
  ShardIndex shard_for(const Request& request) const;
  bool lost_its_slots(const Request& request) const;
  DataLink* link_for(Request& request, NodeLinks& links);
  const std::shared_ptr<Session>& shared_session(Profile& profile, ShardIndex shard);
  void number(Request& request, ShardIndex shard);
  void send(Request& request, ShardIndex shard, DataLink& link);
  sessions::Tag tag_of(const Request& request) const;
  Slot target_of(const Request& request) const;  // As its tag gives it.
  void encode(const Request& request, resp::Buffer& out) const;
  void unnumber(Request& request);
  void settle(Request& request, std::string_view reply);
  ShardState& state_of(ShardIndex shard);
  sessions::Stamp stamp() const { return stamp_offset_ + to_millis(now_.time_since_epoch()); }

  // In answers.cpp: what comes back.
  void on_link_ready() override { next_retry_ = Instant::min(); }
  void on_reply(DataLink& link, std::string_view reply) override;
  void on_link_lost(DataLink& link, std::string_view why) override;
  void start_afresh(Request& request);
  void take_offer(Request& request, DataLink& link);
  void release_link(Request& request, DataLink& link, bool final, bool failed);
  void take_final(Request& request, std::string_view reply, bool after_messages);
  void take_refusal(Request& request, const DataLink& link, std::string_view error);
  void poll_again(Request& request, std::string_view number);
  void blame_first(DataLink& link);
  void count_death(Request& request) const;
  static bool ends_nodes(const Request& request);
  void take_back(Request& request);
  void settle_as_not_run(Request& request);

  // In large_replies.cpp.
  void put_off_large(Request& request, std::string_view error);
  bool is_too_far_ahead(const Request& request) const;
  bool may_fetch_large(Request& request, const DataLink& link);

  // In fences.cpp.
  std::vector<std::string_view> fences_of(const Origin& origin, Slot slot, ShardIndex shard) const;
  std::vector<std::string_view> fences_for(const Request& request) const;
  void leave_fences(Origin& origin, const Profile& old);
  bool awaits_former(Request& request, ShardIndex shard);
  void cancel_fences();

  // In receipts.cpp.
  Request& empty_write(Origin& origin, ShardIndex shard);
  void note_delivery(const Request& request, std::size_t bytes);
  void send_receipts();

  // In patience.cpp: waiting, and giving up.
  void date_trouble(Request& request, const DataLink& link, Instant began);
  bool wait_or_give_up(Request& request, bool shard_failed);
  bool worth_waiting(const Request& request, bool shard_failed);
  Instant end_of_hold(ShardIndex shard, Instant since);
  Instant end_of_doubt(const Request& request);
  Instant end_of_holding_up(ShardIndex shard, Instant since);
  bool holds_up_others(const Request& request) const;
  void leave_failing_home(std::size_t kind);
  bool past_hope(Request& request, ShardIndex shard);
  Instant end_of_patience(ShardIndex shard, Instant since, bool holds_up_others = false);
  bool overdue(const DataLink& link) const;
  bool must_queue(const Request& request, const DataLink& link) const;
  bool queue(Request& request);
  void give_up(Request& request);
  void retry_waiting();
  void follow_map();
  void find_silent_links();
  void answer_hasty_requests(DataLink& link);
  void end_wait(DataLink& link);

  Dialler& dialler_;
  const Options& options_;
  const ShardMap& map_;
  Directory& directory_;
  LinkPool pool_;
  Paths paths_{dialler_, map_, pool_};
  Instant now_;
  sessions::Stamp stamp_offset_;

  std::deque<Request> requests_;
  std::vector<Request*> free_requests_;
  absl::flat_hash_map<std::uint64_t, Request*> chain_ends_;  // By client and slot.
  std::map<std::pair<sessions::SessionId, ShardIndex>, Receipt> receipts_;
  std::multimap<std::uint64_t, Former> formers_;  // By client.
  Internal nobody_;  // It takes over requests that are sent, and no longer awaited.
  std::vector<ShardState> shards_;
  std::vector<Request*> submitted_;
  std::vector<Request*> waiting_;
  std::uint64_t followed_version_ = 0;
  Instant next_retry_ = kNever;
  Instant next_tending_ = Instant::min();
};

}  // namespace quorate::gateway
