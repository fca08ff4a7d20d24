// Computes the TLS handshakes of accepted connections on other threads. Each takes about a millisecond, so a
// storm of them would otherwise hold up the connections that are open.
#pragma once

#include <deque>
#include <list>
#include <memory>

#include "net/mailbox.h"
#include "net/tls.h"
#include "os/worker.h"

namespace quorate::net {

// One flight of a client's handshake.
struct HandshakeStep {
  // Only the loop's thread uses these.
  Stream* stream;     // Null once it has closed.
  bool first;         // It has the client's hello, so the client can have sent no request yet.
  std::string later;  // What has arrived since.
  bool input_ended = false;

  // These belong to another thread until the stream gets the step back.
  std::unique_ptr<TlsSession> session;
  std::string input;
  resp::Buffer plain;
  bool succeeded = false;
};

class Handshakes {
 public:
  explicit Handshakes(const Loop& loop);

  // A step that its stream lets go before it has begun is never computed.
  void add(const std::shared_ptr<HandshakeStep>& step) {
    step->first ? waiting_.push_back(step) : waiting_.push_front(step);
  }
  bool has_room() const { return waiting_.empty(); }
  // Call it in every turn of the loop. It gives finished steps back to their streams, and begins others.
  void turn();

 private:
  struct Thread {
    os::TaskQueue queue{"handshakes"};
    std::size_t steps = 0;
  };

  std::deque<std::weak_ptr<HandshakeStep>> waiting_;
  Mailbox<std::pair<Thread*, std::shared_ptr<HandshakeStep>>> finished_;
  std::list<Thread> threads_;
};

}  // namespace quorate::net
