// Takes each client's requests through the gate and the executor, in order, and queues their replies.
// dispatcher.cpp has the path of a request, refusals.cpp those that do not run, and waiting.cpp the clients
// that cannot go on.
#pragma once

#include <array>
#include <vector>

#include "node/clients/clients.h"
#include "node/clients/held_replies.h"
#include "node/clients/router.h"
#include "node/clients/slow_log.h"
#include "replication/shard_copy.h"

namespace quorate::node {

class Dispatcher {
 public:
  Dispatcher(const Settings& settings, commands::Executor& executor, replication::ShardCopy& replica,
             Router& router, Clients& clients, SlowLog& slow_log, Stats& stats);

  // From connections.
  std::size_t on_input(Connection& client, std::string_view input);
  void on_preview(const Connection& client, std::string_view input);
  void on_end_of_input(Connection& client);
  void on_broken(Connection& client);
  // Takes the input of a connection that begins with an HTTP request, and returns how much it consumed.
  std::function<std::size_t(Connection&, std::string_view)> serve_http;

  // From replication.
  void release(replication::Round round, Instant now) { held_.release(round, now); }
  void abandon();
  // The second is true once after each call of the first: when a write is first among what is released.
  void await_first_write() { first_write_ = kNoWriteYet; }
  bool is_first_write(replication::Round released) {
    return first_write_ && first_write_ <= released && std::exchange(first_write_, {});
  }

  // These four are safe inside the executor.
  // Queues a message behind the client's replies.
  void push(Connection& client, std::string_view message);
  // Runs no more of its requests, and closes it once its replies have left.
  void finish(Connection& client);
  // For a handler that has written no reply.
  void defer(Connection& client, LateAnswer answer);
  // Keeps back the running command's reply until `ready`, which writes nothing, is done.
  void delay_reply(LateAnswer ready);

  // Call it every turn. It goes on with the clients that can, and returns when it is next due.
  Instant resume(Instant now);
  // Grows with every command and late answer, either of which may leave replication something to do.
  std::uint64_t work_done() const { return work_done_; }
  bool has_waiting() const { return !waiting_.empty(); }
  std::size_t deferred() const;

  // From now on, refuses every request that touches data.
  void stop_serving() { stopped_ = true; }
  bool replies_held() const { return !held_.empty(); }
  Instant last_redirect() const { return last_redirect_; }

 private:
  using State = Connection::State;
  // How many requests of a pipeline are parsed, and their keys prefetched, before the first one runs.
  static constexpr std::size_t kBatch = 32;
  // A client with this much output unsent runs nothing more until some has left.
  static constexpr std::size_t kMaxUnsent = 1 << 20;
  // A client that has closed its end may still be reading, but more likely it has given up.
  static constexpr Duration kHoldAfterEndOfInput = 100ms;
  static constexpr replication::Round kNoWriteYet{UINT64_MAX};

  void read_clocks();
  void prepare(resp::Args args, commands::Prepared& request);
  std::size_t run_requests(Connection& client, std::string_view input);
  // False if the request must be offered again.
  bool run(Connection& client, const commands::Prepared& request);
  void execute(Connection& client, const commands::Prepared& request, const commands::Need& need);
  void run_woken();
  replication::Gate ask_gate(const commands::Need& need);
  void record_time(const Connection& client, const commands::Prepared& request, bool did_little);
  void apply_reply_mode(Connection& client, std::size_t mark);
  void withhold_reply(Connection& client, std::size_t size, LateAnswer ready);
  void fail(Connection& client, std::string_view error);

  bool turn_away(Connection& client, const commands::Prepared& request, const commands::Need& need,
                 replication::Gate gate);
  bool follows_refusal(Connection& client, const commands::Prepared& request, Slot slot);
  void refuse(Connection& client, const commands::Prepared& request, std::string_view error);
  void remember_refusal(Connection& client, Slot slot, std::string_view error);
  std::uint64_t input_end(const Connection& client);

  Instant pass_over_waiting();
  void wait(Connection& client, State state);
  Instant hold_deadline(const Connection& client, replication::Gate gate, const commands::Need& need);
  // Returns when the client is next due, or nothing if it has stopped waiting for this reason.
  std::optional<Instant> poll(Connection& client);
  std::optional<Instant> poll_deferred(Connection& client);
  std::optional<Instant> poll_closing(Connection& client);
  void go_on(Connection& client);
  void run_blocked(Connection& client);

  const Settings& settings_;
  commands::Executor& executor_;
  replication::ShardCopy& replica_;
  Router& router_;
  Clients& clients_;
  SlowLog& slow_log_;
  Stats& stats_;
  HeldReplies held_;

  Instant now_;
  Instant turn_ends_at_ = kNever;
  std::array<resp::Request, kBatch> requests_;
  std::array<commands::Prepared, kBatch> prepared_;
  bool timed_with_next_ = false;  // The running request may share a reading of the clock with the next.
  const Connection* executing_ = nullptr;
  const Connection* reading_ = nullptr;  // Whose input is being run,
  std::uint64_t read_end_ = 0;           // where that input ends,
  bool unread_counted_ = false;          // and whether that includes what the kernel holds.

  std::vector<Connection*> waiting_;
  std::vector<Connection*> polled_;
  Instant next_pass_{};
  Instant last_redirect_{};
  LateAnswer reply_delay_;
  std::uint64_t work_done_ = 0;
  replication::Round first_write_ = kNoWriteYet;
  bool stopped_ = false;
};

}  // namespace quorate::node
