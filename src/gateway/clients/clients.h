// All of a gateway's clients. It reads their requests, hands each to its rule, and bounds what they hold.
#pragma once

#include <map>
#include <set>

#include "base/connection_quota.h"
#include "gateway/clients/caches.h"
#include "gateway/clients/call.h"
#include "gateway/clients/key_census.h"
#include "gateway/clients/turns.h"
#include "memory/client_room.h"

namespace quorate::gateway {

class Clients {
 public:
  using ById = std::map<std::uint64_t, std::unique_ptr<Client>>;

  explicit Clients(Parts parts);

  SocketUser& add(Socket& socket, Endpoints endpoints);
  // Each client gets the replies to all that it has sent whole, and is then closed.
  void drain();
  void close_subscribers();
  // Returns when it is next due.
  Instant turn(Instant now);

  bool has_work() const { return more_to_do_ || listening_.has_work(); }

  // Closed ones stay until their requests have ended.
  const ById& all() const { return clients_; }
  std::size_t open() const { return open_; }  // Not counting those on trial.
  std::size_t memory() const { return memory_; }
  KeyCensus& census() { return census_; }
  memory::ClientRoom& room() { return room_; }
  Parts& parts() { return parts_; }
  Turns& turns() { return turns_; }
  Caches& caches() { return caches_; }

  // For a client's callbacks and handlers.
  std::size_t read(Client& client, std::string_view input);
  bool has_room_for(const Client& client, Ticket ticket, std::size_t reply_bytes) const;
  // Counts bytes that the client is about to hold. False if it has been closed, for them or before.
  bool reserve(Client& client, std::size_t bytes) {
    count(client, bytes);
    return client.replies.is_attached();
  }
  // How much more than its counted bytes the client may hold.
  std::size_t room_for(const Client& client) const {
    return room_.allowance() - std::min(room_.allowance(), client.counted_bytes);
  }
  bool has_room_for_records() const { return parts_.forwarder.record_bytes() < options_.memory / 4; }
  void go_on(Client& client);  // Its wait is over.
  void look_again(Client& client);
  // `extra` is about to be added. `unfinished` is how much has come of a request that is not yet whole.
  void count(Client& client, std::size_t extra = 0, std::size_t unfinished = 0);
  // For one whose login was accepted. If it is on trial and cannot be admitted, it is closed after its next
  // reply.
  bool claim_share(Client& client, const Login& login);
  Listening& listening() { return listening_; }
  void shed(Client& client);
  void close(Client& client);
  void keep_after_hang_up(Client& client);

  // For a Handover.
  std::uint64_t last_id() const { return last_id_; }
  void skip_ids_through(std::uint64_t id) { last_id_ = std::max(last_id_, id); }
  // One that has just been added had this id at another gateway. It is admitted whatever the limit.
  void take_in(Client& client, std::uint64_t id);
  void stay(Client& client);

 private:
  void drain(Client& client);
  void admit_or_try(Client& client);
  void admit(Client& client);
  void close_one_that_hung_up();
  void uncount(Client& client);
  void end_trial(Client& client);
  Instant end_long_trials(Instant now);
  std::optional<ConnectionQuota::Use> use_of(std::uint64_t id) const;
  bool has_room(const Client& client) const;
  static bool is_slow_reader(const Client& client);
  bool must_wait(Client& client) const;
  bool is_stranger(const Client& client) const;
  bool run(Client& client, std::string_view encoded, Instant now);
  void dispatch(Call& call);
  void look_at(Client& client);
  bool wait_is_over(Client& client);
  bool has_a_seat() const { return open_ < std::min(options_.max_clients, room_.most_connections()); }
  bool has_memory_to_spare() const {
    return memory_ < options_.memory / 2 && memory_ + room_.in_sockets() < room_.allowance() / 2;
  }
  void shed_largest();
  void shed_for_budget();
  void close_strangers(Instant now);

  Parts parts_;
  const Options& options_;
  Turns turns_{parts_};
  Caches caches_{parts_};
  std::vector<Rule> rules_;  // By command id.
  Listening listening_{parts_.dialler, parts_.map, parts_.directory};
  ById clients_;
  std::uint64_t last_id_ = 0;
  std::size_t open_ = 0;
  std::vector<Client*> on_trial_;    // Oldest first.
  std::set<std::uint64_t> hung_up_;  // They are open only for the requests that they have left.
  ConnectionQuota quota_;
  std::size_t memory_ = 0;
  memory::ClientRoom room_;
  KeyCensus census_;
  std::vector<Client*> listed_;
  std::vector<Client*> looking_;
  const std::shared_ptr<Login> anonymous_;
  bool more_to_do_ = false;
  bool draining_ = false;
  Instant next_stranger_check_ = Instant::min();
  resp::Request request_;
  resp::Buffer own_reply_;
};

}  // namespace quorate::gateway
