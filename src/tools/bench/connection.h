// One of the load generator's connections. It sends a batch of operations, and takes the next batch only when
// all of those are answered, as a client's pipeline does.
#pragma once

#include <span>
#include <vector>

#include "net/stream.h"
#include "resp/reply.h"
#include "tools/bench/operation.h"

namespace quorate::tools::bench {

// The replies to one operation's commands. It points into the connection's input.
struct Answer {
  std::span<const resp::Token> reply;  // The last command's, flattened.
  std::string_view error;              // The first among them all, if the last is an error.
  std::int64_t confirmed = 0;          // WAIT's answer.
};

class Connection : public net::Stream {
 public:
  struct Listener {
    virtual void heard(Connection& connection) = 0;  // Answers may follow.
    virtual void answered(Connection& connection, Operation& operation, const Answer& answer) = 0;
    virtual void became_idle(Connection& connection) = 0;
    virtual void broke(Connection& connection, std::string_view cause) = 0;  // It is closed.

    std::vector<resp::Token> tokens;  // Space that all of its connections share.

   protected:
    ~Listener() = default;
  };

  // The first thing to send() must be a greeting that earns that many replies and no error.
  Connection(net::Loop& loop, Listener& listener, unsigned greeting_replies, Instant now);

  // For a new batch: add() each operation, and send() their commands.
  void add(const Operation& operation, bool waits, Instant now);

  bool greeted() const { return greeting_replies_ == 0; }
  bool idle() const { return greeted() && batch_.empty(); }
  Instant busy_since() const { return busy_since_; }
  std::span<Operation> unanswered() { return std::span(batch_).subspan(answered_); }

 private:
  std::size_t on_input(std::string_view bytes) override;
  void on_tls_failure(std::string_view reason) override { give_up("TLS: " + std::string(reason)); }
  void on_broken() override;
  void consume(std::string_view& input);
  void give_up(std::string_view cause);

  Listener& listener_;
  unsigned greeting_replies_;
  std::vector<Operation> batch_;
  std::size_t answered_ = 0;
  bool waits_ = false;  // Each write in the batch is followed by a WAIT.
  Instant busy_since_;
};

}  // namespace quorate::tools::bench
