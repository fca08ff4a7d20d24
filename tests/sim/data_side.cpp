#include "base/check.h"
#include "base/testing.h"
#include "sim/process.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {
namespace {

using replication::Gate;
using replication::LinkId;

constexpr Duration kClientPatience = 3s;

void reply(const Command& command, Outcome outcome) {
  if (command.reply) command.reply(outcome);
}

}  // namespace

DataSide::DataSide(World& world, Process& process, replication::Disk& disk)
    : world_(world),
      process_(process),
      replica_(process.machine_.folder.id, world.plan.replication, lists_, disk, *this,
               world.stage.random()) {}

void DataSide::submit(Command command) {
  waiting_.push_back({std::move(command), world_.stage.now() + kClientPatience});
}

void DataSide::order(replication::Order order) {
  if (world_.stage.tracing(Detail::kSteps)) {
    world_.stage.trace(Detail::kSteps, process_.number(), "  order: {}", words(world_, order));
  }
  if (std::holds_alternative<replication::Pause>(order)) world_.reach("hold", process_.number());
  replica_.order(std::move(order), process_.clock_.now());
}

Instant DataSide::turn() {
  serve_waiting();
  Instant next = replica_.turn(process_.clock_.now());
  if (serve_waiting()) next = process_.clock_.now();
  watch_syncs();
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

// Returns whether any command ran.
bool DataSide::serve_waiting() {
  const std::size_t first_new = held_.size();
  std::string entries;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    Command& command = waiting.command;
    const Gate gate = replica_.gate(command.slot, command.write, process_.clock_.now());
    if (gate == Gate::kOpen) {
      execute(std::move(command), entries);
    } else if (gate == Gate::kWait && world_.stage.now() < waiting.give_up_at) {
      waiting_.push_back(std::move(waiting));
    } else {
      world_.stage.trace(Detail::kCommands, process_.number(), "    refuses a {} of slot {}: {}",
                         command.write ? "write" : "read", command.slot, words(gate));
      reply(command, Outcome::kRefused);
    }
  }
  if (held_.size() == first_new) return false;
  const replication::Round round = replica_.executed(entries);
  const Offset end = replica_.stats().status.position.offset;
  for (std::size_t i = first_new; i < held_.size(); ++i) {
    held_[i].round = round;
    held_[i].end = end;
    if (held_[i].command.wait_for_disk) QUORATE_CHECK(replica_.request_sync() >= end);
  }
  return true;
}

void DataSide::execute(Command command, std::string& entries) {
  const replication::View* view = replica_.view();
  QUORATE_CHECK(view != nullptr && replica_.leading());
  world_.records.check_server(process_.number(), *view, command.slot);
  const Execution execution = world_.history.execute(process_.number(), view->epoch, command.slot,
                                                     command.write, lists_.read(command.slot));
  if (command.write) lists_.append(command.slot, execution.value.last, command.padding, entries);
  world_.stage.trace(Detail::kCommands, process_.number(), "    runs {}", execution_words(execution));
  held_.push_back({std::move(command), execution, {}, {}, view->tenure});
}

void DataSide::release(replication::Round round) {
  while (!held_.empty() && held_.front().round <= round) {
    Held held = std::move(held_.front());
    held_.pop_front();
    world_.stage.trace(Detail::kCommands, process_.number(), "    answers {}",
                       execution_words(held.execution));
    world_.history.answer(held.execution);
    if (held_.empty() || held_.front().round > round) {
      world_.answered(held.tenure, held.end);
    }
    reply(held.command, Outcome::kDone);
    if (held.command.wait_for_disk) awaiting_disk_.push_back(std::move(held));
  }
}

void DataSide::abandon() {
  for (const Held& held : std::exchange(held_, {})) {
    world_.stage.trace(Detail::kCommands, process_.number(), "    abandons {}",
                       execution_words(held.execution));
    world_.history.abandon(held.execution);
    reply(held.command, held.command.write ? Outcome::kInDoubt : Outcome::kRefused);
  }
  awaiting_disk_.clear();
}

void DataSide::watch_syncs() {
  for (; !awaiting_disk_.empty(); awaiting_disk_.pop_front()) {
    const Held& held = awaiting_disk_.front();
    if (!replica_.leading() || replica_.view()->tenure != held.tenure) continue;
    if (replica_.synced() < held.end) return;
    world_.stage.trace(Detail::kCommands, process_.number(), "    has synced {}",
                       execution_words(held.execution));
    world_.history.make_durable(held.execution);
  }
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
  world_.reported(process_.number(), report);
  process_.bus_thread_.post([process = &process_, report = std::move(report)] {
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
  if (!links_.contains(id)) return;
  links_[id].received = std::move(bytes);
  if (open) return;
  world_.stage.trace(Detail::kSteps, process_.number(), "  loses link {}", id.value);
  links_.extract(id).mapped().socket->close();
  replica_.link_closed(id, process_.clock_.now());
  process_.bus_thread_.post([process = &process_] { process->agent_->link_broke(process->clock_.now()); });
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
