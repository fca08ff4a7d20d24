// The core's sockets, on the streams of an event loop.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "gateway/core/host.h"
#include "gateway/server/slow_log.h"
#include "memory/receive_pool.h"
#include "net/http.h"
#include "net/resolver.h"
#include "net/stream.h"
#include "net/tls.h"
#include "os/entropy.h"

namespace quorate::gateway {

class Sockets final : public Host {
 public:
  // It is called each turn until it gives the response.
  using HttpAnswer = std::function<std::optional<net::http::Response>()>;
  // For a connection whose first bytes are an HTTP request.
  using ServeHttp = std::function<HttpAnswer(const net::http::Request& request)>;
  using Adopt = std::function<SocketUser&(Socket&)>;

  // A client's connection on its way to another gateway.
  struct Passed {
    os::Fd socket;
    std::string input;  // That has been read, and not consumed.
  };

  // `tls` is for links to nodes, and may be null. `patience` is with a client that does not read its last
  // replies.
  Sockets(net::Loop& loop, const net::TlsContext* tls, Duration patience, ServeHttp serve_http);
  ~Sockets();

  void accept(Passed client, std::unique_ptr<net::TlsSession> tls, const Adopt& adopt);
  static Passed pass(Socket& socket);
  // Call it every turn. It returns when it is next due.
  Instant tick(Instant now);
  // Some have replies that are still on their way out.
  bool finishing() const;

  Instant now() override;
  Socket& dial(const Address& node, SocketUser& user) override;
  std::uint64_t entropy() override { return os::entropy(); }
  void warn(std::string_view line) override;
  void note_slow(const SlowRequest& request) override { slow_log.add(request); }

  SlowLog slow_log;
  memory::ReceivePool receive_pool;

 private:
  class Connection;

  Connection& add(bool to_node);
  bool connect(Connection& connection, Instant now);
  bool finish(Connection& connection, Instant now);

  net::Loop& loop_;
  const net::TlsContext* tls_;
  const Duration patience_;
  ServeHttp serve_http_;
  net::Resolver resolver_;
  std::map<Address, std::size_t> turns_;  // Among a name's addresses. It moves on when one does not answer.
  // A connection moves from list to list, and is freed in the turn after it closes.
  std::list<Connection> open_;
  std::list<Connection> undialled_;
  std::list<Connection> awaiting_http_;
  std::list<Connection> finishing_;
  std::list<Connection> closed_;
};

}  // namespace quorate::gateway
