// Connects a node's copy to its links, its clients and the bus.
#pragma once

#include "node/bus/bus.h"
#include "node/clients/dispatcher.h"
#include "node/links/links.h"
#include "node/overruled.h"
#include "os/clock.h"
#include "os/tcp_info.h"
#include "os/wait_meter.h"

namespace quorate::node {

class ReplicationHost final : public replication::Host, public LinkUser {
 public:
  struct Parts {
    replication::ShardCopy& replica;
    serving::Service& service;
    Dispatcher& dispatcher;
    Links& links;
    Bus& bus;
    OverruledStore& overruled;
  };

  // The parts need not exist until the copy's first event.
  explicit ReplicationHost(Parts parts) : parts_(parts) {}

 private:
  const os::WaitMeter waits_;
  LinkId connect(const Address& node) override { return parts_.links.connect(node, Purpose::kReplication); }
  void send(LinkId link, std::string_view head, std::string_view body) override {
    parts_.links.send(link, head, body);
  }
  std::size_t unsent(LinkId link) const override { return parts_.links.unsent(link); }
  replication::Delivery delivery(LinkId link) const override { return parts_.links.delivery(link); }
  ProcessorWaits processor_waits() const override { return waits_.read(); }
  Duration processor_time() const override { return os::thread_processor_time(); }
  replication::PacketCounts packets(LinkId link) const override {
    const os::SegmentCounts counts = os::segment_counts(parts_.links.fd(link));
    return {counts.sent, counts.lost};
  }
  void close(LinkId link) override { parts_.links.close(link); }
  void report(replication::Report report) override { parts_.bus.report(std::move(report)); }
  bool set_aside(const replication::Overruled& copy) override {
    return parts_.overruled.step(copy, os::now());
  }
  bool set_tail_aside(const replication::OverruledTail& tail) override {
    return parts_.overruled.step(tail, os::now());
  }
  void release(const replication::Progress& progress) override {
    parts_.service.replies.release(progress, os::now());
    if (!parts_.dispatcher.first_write().is_released_by(progress)) return;
    parts_.dispatcher.first_write().noted();
    report(replication::Note{"acknowledged its first write as primary", true});
  }
  void abandon() override { parts_.service.abandon(); }

  std::size_t on_link_input(LinkId link, std::string_view bytes) override {
    return parts_.replica.received(link, bytes, os::now());
  }
  void on_link_closed(LinkId link) override {
    parts_.replica.link_closed(link, os::now());
    parts_.bus.link_broke();
  }

  const Parts parts_;
};

}  // namespace quorate::node
