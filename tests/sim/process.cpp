#include "sim/process.h"

#include "base/check.h"
#include "sim/plain_routing.h"
#include "sim/words.h"
#include "sim/world.h"

namespace quorate::sim {
namespace {

constexpr std::size_t kReceiveBuffer = 4000;  // Datagrams.

}  // namespace

Process::Process(World& world, Machine& machine)
    : world_(world),
      machine_(machine),
      clock_(world.stage),
      data_thread_(world.stage, clock_, "data", [this] { return guarded([this] { return data_->turn(); }); }),
      bus_thread_(world.stage, clock_, "bus", [this] { return bus_turn(); }),
      table_thread_(world.stage, clock_, "table", [] { return kNever; }),
      log_thread_(world.stage, clock_, "log",
                  [this] {
                    return guarded([this] {
                      if (mount_->finish_durable_write()) data_thread_.wake();
                      store_->write_log();
                      return kNever;
                    });
                  }),
      snapshot_thread_(world.stage, clock_, "snapshot",
                       [this] {
                         return guarded([this] {
                           store_->write_snapshot();
                           return kNever;
                         });
                       }),
      orders_(world.stage, data_thread_, world.plan.queue_stall),
      reports_(world.stage, bus_thread_, world.plan.queue_stall) {
  Random& random = world.stage.random;
  set_lag(world.plan.thread_lag);
  disk_speed_changed();
  cores_changed();
  mount_ = std::make_unique<Mount>(machine.folder.volume, machine.rings, machine.disk_trouble, random);
  // One machine in four has no io_uring.
  if (random.chance(0.75)) mount_->on_durable_write = [this] { log_thread_.wake(); };
  storage::Signals signals{[this] { data_thread_.wake(); }, [this] { log_thread_.wake(); },
                           [this] { snapshot_thread_.wake(); }};
  store_ = std::make_unique<storage::Store>(*mount_, mount_->memory(), world.plan.storage, std::move(signals),
                                            storage::RingId(random.nonzero()));
  cluster::Boot boot{
      .id = machine.folder.id,
      .address = machine.address,
      .host = fmt::format("h{}", machine.host),
      .rack = fmt::format("r{}", machine.rack / std::max(world.plan.zones, 1U)),
      .seeds = world.seeds_of(machine.number),
      .files = machine.folder.agent_files,
      .seed = random(),
      .unix_us = (world.plan.began + machine.wall_error + world.stage.now().time_since_epoch()).count(),
      .new_id = machine.starts == 1,
      .highest_level = machine.highest_level,
      .seal = machine.folder.seal,
      .zone = machine.zone};
  boot.files.receipt = machine.receipt;
  agent_ = std::make_unique<cluster::Agent>(std::move(boot), world.plan.cluster, clock_.now());
  if (const std::optional<std::string> state = agent_->first_seal();
      state && world.plan.folders != Folders::kUnsealed && machine.disk_trouble == DiskTrouble::kNone)
    machine.folder.seal = {cluster::FoundSeal::Match::kYes, state};
  data_ = std::make_unique<DataSide>(world, *this, store_->disk());
  for (Thread* thread : threads(Part::kAll)) thread->wake();
}

void Process::end(bool powered) {
  Random& random = world_.stage.random;
  alive_ = false;
  mount_->detach();
  for (Thread* thread : threads(Part::kAll)) thread->stop();
  for (Socket* socket : data_->sockets()) {
    if (powered) {
      socket->close();
    } else {
      socket->vanish([&machine = machine_] { return machine.powered; });
    }
  }
  if (saving_ && random.chance(0.5)) {
    cluster::Files& files = machine_.folder.agent_files;
    if (saving_->map) files.map = saving_->map;
    if (saving_->table && random.chance(0.5)) files.table = saving_->table;
  }
  if (sealing_ && random.chance(0.5)) machine_.folder.seal = {cluster::FoundSeal::Match::kYes, sealing_};
  // Later, because this may be called from inside any of them.
  world_.stage.after(0us, [this] {
    data_.reset();
    agent_.reset();
    routing_.reset();
    store_.reset();
    mount_.reset();
  });
}

void Process::stop(bool leave_first) {
  stopping_ = true;
  const auto shut_down = [this] { data_thread_.post([this] { data_->shut_down(); }); };
  if (!leave_first) return shut_down();
  request("LEAVE", "", [shut_down](const cluster::Answer&) { shut_down(); });
}

void Process::interrupt_disk_work(unsigned changes, Task end_it) {
  mount_->interrupt_after(changes);
  on_interrupt_ = std::move(end_it);
}

void Process::spare_disk_work() {
  if (alive_) mount_->disarm();
}

Instant Process::guarded(const std::function<Instant()>& step) {
  try {
    return step();
  } catch (const Interrupted&) {
    on_interrupt_();
    return kNever;
  }
}

std::vector<Thread*> Process::threads(Part part) {
  if (part == Part::kData) return {&data_thread_};
  if (part == Part::kBus) return {&bus_thread_};
  if (part == Part::kLog) return {&log_thread_};
  if (part == Part::kDisk) return {&table_thread_, &log_thread_, &snapshot_thread_};
  return {&data_thread_, &bus_thread_, &table_thread_, &log_thread_, &snapshot_thread_};
}

void Process::pause(Part part) {
  for (Thread* thread : threads(part)) thread->pause();
  if (part != Part::kData) return;
  world_.stage.after(world_.plan.stall_timeout, [this, stall = data_stalls_ |= 1] {
    if (stall == data_stalls_) set_stuck(true);
  });
}

void Process::resume(Part part) {
  for (Thread* thread : threads(part)) thread->resume();
  if (part != Part::kData) return;
  data_stalls_ = (data_stalls_ | 1) + 1;
  set_stuck(false);
}

void Process::set_stuck(bool stuck) {
  bus_thread_.post([this, stuck] { agent_->set_stuck(stuck, clock_.now()); });
}

void Process::set_lag(Duration lag) {
  data_thread_.set_lag(lag);
  bus_thread_.set_lag(lag);
}

void Process::disk_speed_changed() {
  for (Thread* thread : threads(Part::kDisk)) thread->set_lag(machine_.sync_time);
}

void Process::cores_changed() {
  if (machine_.cores == nullptr) return;
  for (Thread* thread : threads(Part::kAll))
    thread->run_on(*machine_.cores, thread == &bus_thread_ || thread == &table_thread_);
}

void Process::set_clock_rate(int percent) {
  clock_.set_rate(percent);
  for (Thread* thread : threads(Part::kAll)) thread->wake();
}

void Process::jump_clock(Duration ahead) {
  clock_.jump(ahead);
  for (Thread* thread : threads(Part::kAll)) thread->wake();
}

void Process::ask_for(replication::AckAfter rule) {
  data_thread_.post([this, rule] { data_->ask_for(rule); });
}

void Process::submit(Command command) {
  if (!alive_) return;
  data_->submit(std::move(command));
  data_thread_.wake();
}

void Process::receive(const Address& from, std::string bytes) {
  if (bus_thread_.backlog() >= kReceiveBuffer) return;
  bus_thread_.post([this, from, bytes = std::move(bytes)] { agent_->receive(from, bytes, clock_.now()); });
}

void Process::refused(const Address& to) {
  bus_thread_.post([this, to] { agent_->refused(to, clock_.now()); });
}

void Process::request(std::string verb, std::string json, Answered answered) {
  world_.stage.trace(Detail::kSteps, number(), "is asked {} {:.200}", verb, json);
  requests_[++last_request_] = std::move(answered);
  bus_thread_.post([this, id = last_request_, verb = std::move(verb), json = std::move(json)] {
    agent_->request(id, verb, json, clock_.now());
  });
}

Instant Process::bus_turn() {
  agent_->set_waits(data_thread_.waits(), bus_thread_.waits(), clock_.now());
  cluster::Output output = agent_->turn(clock_.now());
  bus_thread_.charge(output.datagrams.size() + output.knocks.size());
  for (cluster::Datagram& datagram : output.datagrams) world_.send(*this, std::move(datagram));
  for (const Address& to : output.knocks) world_.knock(*this, to);
  if (output.save) save(std::move(*output.save));
  if (output.seal && world_.plan.folders != Folders::kUnsealed) seal(std::move(*output.seal));
  for (const cluster::Proposal& claim : output.claimed) world_.records.claimed(claim);
  for (const cluster::Record& record : output.chosen) world_.chosen(number(), record);
  const cluster::Map& map = agent_->map();
  if (std::exchange(roll_, map.roll().number) != map.roll().number) world_.holds_roll(number(), map);
  for (const cluster::Event& event : output.events) world_.logged(number(), event);
  if (output.routing) {
    check_routing(*output.routing);
    data_thread_.post(
        [this, update = std::move(*output.routing)]() mutable { data_->update(std::move(update)); });
  }
  for (replication::Order& order : output.orders) {
    orders_.post([this, order = std::move(order)] { data_->order(order); });
  }
  for (cluster::Answer& answer : output.answers) {
    world_.stage.trace(Detail::kSteps, number(), "answers {:.300}", answer.text);
    auto request = requests_.extract(answer.id);
    QUORATE_CHECK(!request.empty());
    if (!request.mapped()) continue;
    world_.stage.after(0us, [answered = std::move(request.mapped()), answer] { answered(answer); });
  }
  return output.wake_at;
}

// In a large cluster only some nodes are checked, or that would take most of a run.
void Process::check_routing(const cluster::RoutingUpdate& update) {
  if (number() >= 64 && number() % 64 != 0) return;
  if (!routing_) routing_ = std::make_unique<cluster::Routing>();
  routing_->apply(update);
  routing_->updated.reset();
  if (*routing_ != cluster::plain_routing(agent_->map(), update.head))
    world_.stage.violate("updates of the routing miss a change", fmt::format("at n{}", number()));
}

void Process::save(cluster::Files files) {
  QUORATE_CHECK(!saving_);
  saving_ = std::move(files);
  table_thread_.post([this] { finish_save(); });
  world_.reach("save", number());
}

void Process::seal(std::string state) {
  QUORATE_CHECK(!sealing_);
  sealing_ = std::move(state);
  table_thread_.post([this] { finish_seal(); });
}

// The seal's space is reserved, so a full disk stops only the first.
void Process::finish_seal() {
  cluster::FoundSeal& stored = machine_.folder.seal;
  const bool ok = machine_.disk_trouble == DiskTrouble::kNone ||
                  (machine_.disk_trouble == DiskTrouble::kFull && stored.state);
  if (ok || (stored.state && world_.stage.random.chance(0.3)))
    stored = {cluster::FoundSeal::Match::kYes, sealing_};
  sealing_.reset();
  bus_thread_.post([this, ok] { agent_->sealed(ok, clock_.now()); });
}

void Process::finish_save() {
  const cluster::Files files = *std::exchange(saving_, std::nullopt);
  const bool ok = machine_.disk_trouble == DiskTrouble::kNone;
  cluster::Files& stored = machine_.folder.agent_files;
  if (files.map && (ok || world_.stage.random.chance(0.3))) stored.map = files.map;
  if (files.table && ok) stored.table = files.table;
  if (ok) machine_.receipt = files.receipt;
  bus_thread_.post([this, ok] { agent_->saved(ok, clock_.now()); });
}

}  // namespace quorate::sim
