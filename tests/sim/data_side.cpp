#include "base/check.h"
#include "base/testing.h"
#include "replication/stream.h"
#include "serving/feed_service.h"
#include "sim/process.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {

using replication::LinkId;

DataSide::DataSide(World& world, Process& process, replication::Disk& disk)
    : world_(world),
      process_(process),
      tenant_(world.plan.make_tenant ? world.plan.make_tenant({world.stage, process.number(), process.clock_,
                                                               process.data_thread_})
                                     : nullptr),
      replica_(process.machine_.folder.id, world.plan.replication, tenant_ ? tenant_->dataset() : lists_,
               disk, *this, world.stage.random()),
      front_(world, process.number(), replica_, lists_, process.clock_.now()) {
  if (tenant_) tenant_->attach(replica_);
  cluster::RoutingUpdate first = process.agent_->first_routing();
  process.check_routing(first);
  update(std::move(first));
  replica_.ask_for(process.machine_.ack_after.value_or(world.plan.replication.ack_after));
}

void DataSide::update(cluster::RoutingUpdate update) {
  if (tenant_) return tenant_->update(std::move(update));
  front_.service().router.update(std::move(update), process_.clock_.now());
}

void DataSide::order(replication::Order order) {
  if (world_.stage.tracing(Detail::kSteps)) {
    world_.stage.trace(Detail::kSteps, process_.number(), "  order: {}", words(world_, order));
  }
  if (std::holds_alternative<replication::Pause>(order)) world_.reach("hold", process_.number());
  replica_.order(std::move(order), process_.clock_.now());
}

void DataSide::read_time() {
  if (world_.plan.followed) front_.service().set_time(feed_time(world_.stage.now()), true);
}

void DataSide::submit(Command command) {
  read_time();
  front_.submit(std::move(command));
}

std::weak_ptr<serving::FeedService> DataSide::open_feed(const feed::Request& request) {
  const serving::Router& router = front_.service().router;
  if (serving::FeedService::refusal(router.routing(), request)) return {};
  return feeds_.emplace_back(std::make_shared<serving::FeedService>(router, replica_, request));
}

Instant DataSide::serve_front() {
  read_time();
  const Instant now = process_.clock_.now();
  front_.serve(now);
  Instant next = replica_.turn(now);
  front_.service().turn(now);
  next = std::min(next, front_.serve(now));
  front_.watch_syncs();
  return next;
}

Instant DataSide::turn() {
  Instant next = tenant_ ? tenant_->turn() : serve_front();
  if (export_) read_export();
  for (auto& [id, link] : links_) {
    const std::size_t unsent = link.socket->unsent();
    link.socket->flush();
    // The server turns again when a socket that was full has taken more.
    if (link.socket->unsent() < unsent && unsent > world_.plan.replication.frame_bytes / 2) {
      next = process_.clock_.now();
    }
  }
  if (process_.stopping_ && replica_.stopped()) {
    process_.store_->close();
    world_.exited(process_.number());
  }
  return next;
}

void DataSide::release(const replication::Progress& progress) {
  if (tenant_) return tenant_->release(progress);
  front_.service().replies.release(progress, process_.clock_.now());
}

bool DataSide::set_aside(const replication::Overruled& data) {
  for (const Slot slot : lists_.slots()) {
    if (data.slots.contains(slot)) process_.machine_.set_aside[slot] = lists_.read(slot);
  }
  if (!world_.history.has_accepted_loss() &&
      !world_.records.has_been_bare_since(data.stream.position().tenure))
    world_.stage.violate("committed data is overruled", fmt::format("n{}", process_.number()));
  world_.reach("set-aside", process_.number());
  return true;
}

bool DataSide::set_tail_aside(const replication::OverruledTail& tail) {
  if (!tail_source_) tail_source_ = tail.open();
  if (!tail_source_(tail_entries_)) return false;
  tail_source_ = nullptr;
  process_.machine_.tail_set_aside = std::exchange(tail_entries_, {});
  return true;
}

void DataSide::begin_export() {
  export_ = replica_.begin_export();
  exported_.clear();
}

void DataSide::read_export() {
  using Step = replication::Export::Step;
  std::string entries;
  const Step step = export_->next(entries);
  exported_.apply(entries);
  if (step != Step::kMore) export_.reset();
  if (step != Step::kDone) return;
  QUORATE_PROBE("sim: an export was compared");
  for (const Slot slot : lists_.slots()) {
    if (replica_.view()->slots.contains(slot) && exported_.read(slot) != lists_.read(slot)) {
      world_.stage.violate("an export differs from its source", fmt::format("slot {}", slot));
    }
  }
}

void DataSide::report(replication::Report report) {
  if (world_.plan.folders == Folders::kUnsealed && std::holds_alternative<replication::Logged>(report))
    return;
  world_.reported(process_.number(), report);
  process_.reports_.post([process = &process_, report = std::move(report)] {
    process->agent_->report(report, process->clock_.now());
  });
}

LinkId DataSide::add_link() {
  const LinkId id = last_link_ = last_link_.next();
  Socket& socket = world_.new_socket(process_.number());
  links_[id].socket = &socket;
  Thread* thread = &process_.data_thread_;
  socket.listen(
      {[this, thread, id] { thread->post([this, id] { read_link(id); }); }, [thread] { thread->wake(); }});
  return id;
}

Socket& DataSide::accept() { return *links_[add_link()].socket; }

LinkId DataSide::connect(const Address& node) {
  const LinkId id = add_link();
  world_.stage.trace(Detail::kSteps, process_.number(), "  opens link {} to {}", id.value, node.host);
  world_.dial(*links_[id].socket, node);
  return id;
}

void DataSide::read_link(LinkId id) {
  if (!links_.contains(id)) return;
  // Taken out, because the copy may close the link while it reads.
  std::string bytes = std::move(links_[id].received);
  const bool open = links_[id].socket->read(bytes);
  if (!bytes.empty()) bytes.erase(0, replica_.received(id, bytes, process_.clock_.now()));
  if (!replica_.leading()) process_.world_.received(process_.number(), replica_.stats().status);
  if (!links_.contains(id)) return;
  links_[id].received = std::move(bytes);
  if (open) return;
  world_.stage.trace(Detail::kSteps, process_.number(), "  loses link {}", id.value);
  links_.extract(id).mapped().socket->close();
  replica_.link_closed(id, process_.clock_.now());
  process_.reports_.post([process = &process_] { process->agent_->link_broke(process->clock_.now()); });
}

void DataSide::send(LinkId link, std::string_view head, std::string_view body) {
  QUORATE_CHECK(links_.contains(link));
  world_.stage.trace(Detail::kPackets, process_.number(), "      link {} gets {} + {} bytes", link.value,
                     head.size(), body.size());
  links_[link].socket->queue(head);
  links_[link].socket->queue(body);
}

std::size_t DataSide::unsent(LinkId link) const {
  QUORATE_CHECK(links_.contains(link));
  return links_.at(link).socket->unsent();
}

replication::Delivery DataSide::delivery(LinkId link) const {
  const Socket& socket = *links_.at(link).socket;
  return {process_.clock_.now(), socket.queued(), socket.queued() - socket.undelivered()};
}

replication::PacketCounts DataSide::packets(LinkId link) const { return links_.at(link).socket->packets(); }

ProcessorWaits DataSide::processor_waits() const { return process_.data_thread_.waits(); }

void DataSide::close(LinkId link) {
  auto closed = links_.extract(link);
  if (closed.empty()) return;
  world_.stage.trace(Detail::kSteps, process_.number(), "  closes link {}", link.value);
  closed.mapped().socket->close();
}

std::vector<Socket*> DataSide::sockets() const {
  std::vector<Socket*> sockets;
  for (const auto& [id, link] : links_) sockets.push_back(link.socket);
  return sockets;
}

}  // namespace quorate::sim
