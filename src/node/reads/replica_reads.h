// Both ends of the links that carry READONLY clients' reads. A node may be either, and both around a
// failover.
#pragma once

#include "node/reads/answerer.h"
#include "node/reads/forwarder.h"
#include "os/clock.h"

namespace quorate::node::reads {

class ReplicaReads final : LinkUser {
 public:
  ReplicaReads(net::Loop& loop, Links& links, replication::ShardCopy& replica, commands::Executor& executor,
               serving::Service& service, Dispatcher& dispatcher, const LiveConfig& live, Stats& stats)
      : forwarder_(links, replica, executor, service.router, dispatcher.checks().lost_slots(), live, stats),
        answerer_(loop, links, replica, executor, service, dispatcher) {
    links.set_user(Purpose::kReads, *this);
    dispatcher.forward_reads = std::bind_front(&Forwarder::forward, &forwarder_);
  }

  void follow_view() { forwarder_.follow_view(); }

 private:
  std::size_t on_link_input(LinkId link, std::string_view bytes) override {
    return forwarder_.owns(link) ? forwarder_.receive(bytes) : answerer_.receive(link, bytes, os::now());
  }
  void on_link_closed(LinkId link) override {
    forwarder_.owns(link) ? forwarder_.close() : answerer_.link_closed(link);
  }

  Forwarder forwarder_;
  Answerer answerer_;
};

}  // namespace quorate::node::reads
