// Takes each connection's requests through the Checks and the executor, in order. dispatcher.cpp has the path
// of a request, turns.cpp the clients that wait for the thread's time, and waiting.cpp those that wait for
// anything else.
#pragma once

#include <array>
#include <vector>

#include "node/clients/checks.h"
#include "node/clients/clients.h"
#include "node/clients/clock.h"
#include "node/clients/first_write.h"
#include "node/clients/sender.h"
#include "node/clients/slow_log.h"
#include "resp/load_notice.h"
#include "serving/service.h"

namespace quorate::node {

class Dispatcher {
 public:
  Dispatcher(const Settings& settings, commands::Executor& executor, replication::ShardCopy& replica,
             serving::Service& service, Clients& clients, SlowLog& slow_log, Stats& stats,
             Clock& clock = Clock::of_machine());

  Clock& clock;

  // From connections.
  std::size_t on_input(Connection& client, std::string_view input);
  void on_preview(const Connection& client, std::string_view input);
  void on_end_of_input(Connection& client);
  void on_hidden_input(Connection& client) { clients_.count(client, 0); }
  void on_broken(Connection& client);
  std::uint64_t input_end(const Connection& client);
  // In place of a held reply or a late answer. A request with ONCE comes here only for an INDOUBT.
  void write_refusal(Connection& client, const serving::Refusal& refusal);
  void count_output(std::size_t bytes) { stats_.client_bytes_out += bytes; }
  // Takes the input of a connection that begins with an HTTP request, and returns how much it consumed.
  std::function<std::size_t(Connection&, std::string_view)> serve_http;
  // Called when clients have used up a turn's time, and others still wait for theirs.
  std::function<void(Instant)> on_backlog;
  // Takes the input of a READONLY client at a replica. Empty unless the primary is to answer its start.
  std::function<LateAnswer(Connection&, std::string_view, Instant)> forward_reads;
  // Takes one SCAN or KEYS, and its bytes. Empty if it is to run here now.
  std::function<LateAnswer(Connection&, const commands::Prepared&, std::string_view, Instant)> list_keys;
  // Takes a command for every shard at a primary. Empty if it is to run now.
  std::function<LateAnswer(Connection&, const commands::Prepared&, Instant)> ask_about_change;

  // Sends what the executor has published once the barrier is passed.
  void hold_messages(const replication::Barrier& barrier);
  FirstWrite& first_write() { return first_write_; }
  // The backlog that comes now is an outage's, and is not shed.
  void excuse_backlog(Instant now) { scheduler_.excuse(now); }
  Checks& checks() { return checks_; }

  // These are safe inside the executor.
  // Of the running command.
  Sender sender(const commands::Session& session) const;
  // Queues a message behind the client's replies.
  void push(Connection& client, std::string_view message);
  // The same for a caller that bounds the client's unsent output itself.
  void stream(Connection& client, std::string_view bytes);
  // Comes before the push of a classic message, which then waits if the login may have been revoked.
  void guard_message(Connection& subscriber);
  // Runs no more of its requests, and closes it once its replies have left.
  void finish(Connection& client);
  // The link's gateway has open loops among its clients, so it can pass refusals on.
  void note_shed_by_gateway(Connection& link, std::uint64_t count);
  void relay(Connection& client, std::unique_ptr<Relay> relay);
  // For a handler that has written no reply.
  void defer(Connection& client, LateAnswer answer);
  // Names the running command's reply, which then waits until that ticket has been settled so many more
  // times.
  messaging::Ticket ticket();
  void await_hubs(std::size_t waits, std::size_t message_bytes);
  void settle(messaging::Ticket ticket, bool succeeded);

  // Call it every turn. It goes on with the clients that can, and returns when it is next due.
  Instant resume(Instant now);
  // Grows with every command and late answer, either of which may leave replication something to do.
  std::uint64_t work_done() const { return work_done_; }
  bool has_waiting() const { return !waiting_.empty() || !withheld_.empty() || scheduler_.has_next(); }
  std::size_t deferred() const;

 private:
  using State = Connection::State;
  // How many requests of a pipeline are parsed, and their keys prefetched, before the first one runs.
  static constexpr std::size_t kBatch = 32;

  void read_clocks();
  void prepare(resp::Args args, commands::Prepared& request);
  std::size_t run_requests(Connection& client, std::string_view input);
  // `input` starts with the request, which has `size` bytes.
  bool forwards(Connection& client, const commands::Prepared& request, std::string_view input,
                std::size_t size);
  void note_answered_elsewhere(Connection& client);
  // False if the request must be offered again.
  bool run(Connection& client, const commands::Prepared& request);
  void execute(const Checks::Offer& offer);
  void run_woken();
  void refuse(const Checks::Offer& offer, Checks::Refuse verdict);
  replication::Barrier barrier_for_tokens(const commands::Outcome& outcome);
  void record_time(const Connection& client, const commands::Prepared& request, bool did_little);
  void apply_reply_mode(Connection& client, std::size_t mark);
  void fail(Connection& client, std::string_view error);

  // `next` is the request at which it stops.
  void enqueue(Connection& client, const commands::Prepared* next);
  bool writes(const Connection& client, const commands::Prepared& request);
  void join(Connection& client);
  void leave_queue(Connection& client);
  overload::Claim::Kind kind_of(const Connection& client) const;
  bool is_exempt(std::string_view user) const;
  void tell(Connection& link, const resp::LoadNotice& notice);
  void tell_of_wait(Connection& link);
  void tell_of_exemption(Connection& link);
  Instant writes_held_until();
  Instant run_queued();
  // Returns how far it has got, from `consumed` on.
  std::size_t refuse_plain_requests(Connection& client, std::string_view input, std::size_t consumed);
  void give_turn(Connection& client);

  Instant pass_over_waiting();
  Instant release_withheld(Instant now);
  void wait(Connection& client, State state);
  // Returns when the client is next due, or nothing if it has stopped waiting for this reason.
  std::optional<Instant> poll(Connection& client);
  std::optional<Instant> poll_parked(Connection& client);
  std::optional<Instant> poll_deferred(Connection& client);
  std::optional<Instant> poll_relay(Connection& client);
  std::optional<Instant> poll_closing(Connection& client);
  void go_on(Connection& client);
  void run_blocked(Connection& client);

  const Settings& settings_;
  commands::Executor& executor_;
  replication::ShardCopy& replica_;
  serving::Service& service_;
  serving::Replies& replies_ = service_.replies;
  Clients& clients_;
  SlowLog& slow_log_;
  Stats& stats_;

  Instant now_;
  Instant turn_ends_at_ = kNever;
  std::array<resp::Request, kBatch> requests_;
  std::array<commands::Prepared, kBatch> prepared_;
  bool timed_with_next_ = false;  // The running request may share a reading of the clock with the next.
  Connection* executing_ = nullptr;
  const commands::Prepared* executed_request_ = nullptr;  // Valid only while there is such a client.
  const Connection* reading_ = nullptr;                   // Whose input is being run,
  std::optional<std::uint64_t> read_end_;                 // and where that input ends, once that was asked.

  std::vector<Connection*> waiting_;
  std::vector<Connection*> polled_;
  overload::Scheduler scheduler_;
  overload::Resends resends_;
  Instant writes_held_since_ = kNever;
  std::vector<std::uint64_t> withheld_;  // The ids of subscribers whose output waits.
  const Connection* in_turn_ = nullptr;
  Instant next_pass_{};
  std::size_t hub_waits_ = 0;  // Of the running command.
  std::size_t hub_bytes_ = 0;
  std::uint64_t work_done_ = 0;
  FirstWrite first_write_;
  Checks checks_;
};

}  // namespace quorate::node
