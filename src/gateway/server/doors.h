// A gateway's listening sockets. A gateway that replaces another gets the very same ones, so no connection is
// refused. The two meet at an abstract Unix socket, which is named after where they listen.
#pragma once

#include <functional>
#include <list>
#include <vector>

#include "gateway/server/server.h"
#include "net/listener.h"

namespace quorate::gateway {

class Doors {
 public:
  using Accept = std::function<void(os::Fd)>;

  Doors(net::Loop& loop, const Settings& settings) : loop_(loop), settings_(settings) {}

  // A connection to the gateway that listens where this one is to, if there is one. Throws std::runtime_error
  // if that is another user's.
  os::Fd meet_predecessor() const;
  // `inherited` are a predecessor's copies(), or none. Throws std::runtime_error if it cannot listen.
  void open(std::vector<os::Fd> inherited, const Accept& on_client, const Accept& on_http,
            const Accept& on_successor);
  std::vector<os::Fd> copies() const;
  bool is_open() const { return !listeners_.empty(); }
  // With `for_good`, no other gateway has the sockets, and the Unix socket's file is removed.
  void close(bool for_good);

  // Call it every turn. It returns when it is next due.
  Instant tick(Instant now);

 private:
  std::string meeting_name() const;

  net::Loop& loop_;
  const Settings& settings_;
  os::Fd meeting_place_;
  os::Fd tcp_;
  os::Fd unix_;
  os::Fd http_;
  std::list<net::Listener> listeners_;
};

}  // namespace quorate::gateway
