// Both ends of the links that carry READONLY clients' reads, and scans of slots that have moved. A node may
// be either, and both around a failover.
#pragma once

#include "node/reads/answerer.h"
#include "node/reads/forwarder.h"
#include "node/reads/lister.h"
#include "node/reads/repeated_changes.h"
#include "os/clock.h"

namespace quorate::node::reads {

class ReplicaReads final : LinkUser {
 public:
  ReplicaReads(net::Loop& loop, Links& links, replication::ShardCopy& replica, commands::Executor& executor,
               serving::Service& service, Dispatcher& dispatcher, const LiveConfig& live,
               const Settings& settings, Stats& stats)
      : forwarder_(links, replica, executor, service.router, dispatcher.checks().lost_slots(), live, stats),
        lines_(links),
        lister_(lines_, replica, executor, service.router, dispatcher.checks().lost_slots(), live, settings,
                stats),
        repeated_changes_(lines_, executor, service.router),
        answerer_(loop, links, replica, executor, service, dispatcher) {
    links.set_user(Purpose::kReads, *this);
    dispatcher.forward_reads = std::bind_front(&Forwarder::forward, &forwarder_);
    dispatcher.list_keys = std::bind_front(&Lister::list, &lister_);
    dispatcher.ask_about_change = std::bind_front(&RepeatedChanges::ask, &repeated_changes_);
  }

  void follow_view() { forwarder_.follow_view(); }

 private:
  Line* line_of(LinkId link) { return forwarder_.line().owns(link) ? &forwarder_.line() : lines_.find(link); }
  std::size_t on_link_input(LinkId link, std::string_view bytes) override {
    Line* const line = line_of(link);
    return line != nullptr ? line->receive(bytes) : answerer_.receive(link, bytes, os::now());
  }
  void on_link_closed(LinkId link) override {
    Line* const line = line_of(link);
    line != nullptr ? line->close() : answerer_.link_closed(link);
  }

  Forwarder forwarder_;
  Lines lines_;
  Lister lister_;
  RepeatedChanges repeated_changes_;
  Answerer answerer_;
};

}  // namespace quorate::node::reads
