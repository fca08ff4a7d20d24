// One of the load generator's connections. It sends a batch of operations, and takes the next batch only when
// all of those are answered, as a client's pipeline does.
#pragma once

#include <span>
#include <vector>

#include "client/stream.h"
#include "resp/reply.h"
#include "tools/bench/operation.h"

namespace quorate::tools::bench {

// The replies to one operation's commands. It points into the connection's input.
struct Answer {
  std::span<const resp::Token> reply;  // The last command's, flattened.
  std::string_view error;              // The first among them all, if the last is an error.
  std::int64_t confirmed = 0;          // WAIT's answer.
};

class Connection {
 public:
  // Space that all of a thread's connections share.
  struct Scratch {
    std::vector<char> input = std::vector<char>(256 << 10);
    std::vector<resp::Token> tokens;
  };

  struct Listener {
    virtual void answered(Connection& connection, Operation& operation, const Answer& answer) = 0;

   protected:
    ~Listener() = default;
  };

  // The first thing sent is `greeting`, which must earn that many replies and no error.
  Connection(client::Stream stream, std::string greeting, unsigned greeting_replies, Instant now);

  // For a new batch: append each operation's commands to output(), add() it, and then flush().
  std::string& output() { return output_; }
  void add(const Operation& operation, bool waits, Instant now);

  // Both throw ConnectionError. Call them whenever the socket's readiness changes.
  void flush();
  void receive(Scratch& scratch, Listener& listener);

  bool greeted() const { return greeting_replies_ == 0; }
  bool idle() const { return greeted() && batch_.empty(); }
  Instant busy_since() const { return busy_since_; }
  std::span<Operation> unanswered() { return std::span(batch_).subspan(answered_); }
  int fd() const { return stream_.fd(); }

 private:
  void consume(std::string_view& input, Scratch& scratch, Listener& listener);

  client::Stream stream_;
  std::string output_;
  std::size_t written_ = 0;
  std::string partial_;  // Input that is not yet a whole answer.
  unsigned greeting_replies_;
  std::vector<Operation> batch_;
  std::size_t answered_ = 0;
  bool waits_ = false;  // Each write in the batch is followed by a WAIT.
  Instant busy_since_;
};

}  // namespace quorate::tools::bench
