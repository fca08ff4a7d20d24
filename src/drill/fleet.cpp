#include "drill/fleet.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "base/log_words.h"
#include "drill/folders.h"
#include "drill/machine.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "storage/posix_file_system.h"
#include "tools/local/process.h"

namespace quorate::drill {
namespace fs = std::filesystem;
namespace {

constexpr Duration kStopLimit = 30s;
constexpr Duration kGracePeriod = 11s;
constexpr Duration kLongestFade = 3ms;
constexpr std::size_t kLogLinesShown = 8;
constexpr std::size_t kNamesShown = 9;

// Nodes on any address but loopback insist on these.
void add_secrets(tools::LocalPlan& plan) {
  for (const char* setting : {"password-file", "cluster-secret-file"}) {
    const fs::path path = fs::absolute(plan.dir) / setting;
    std::ofstream(path) << fmt::format("{:016x}{:016x}\n", os::entropy(), os::entropy());
    fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
    plan.settings.insert(plan.settings.begin(), fmt::format("{}={}", setting, path.string()));
  }
}

std::vector<std::string> last_lines(const fs::path& path) {
  std::deque<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kLogLinesShown) lines.pop_front();
  }
  return {lines.begin(), lines.end()};
}

std::string describe(const Damage& damage) {
  std::string what = damage.datagrams_only ? "datagrams" : damage.streams_only ? "TCP packets" : "packets";
  if (damage.larger_than > 0) what += fmt::format(" of over {} bytes", damage.larger_than);
  if (damage.flap > 0ms) what += fmt::format(", for every other {} ms,", to_millis(damage.flap));
  if (damage.bytes_per_second > 0) return fmt::format("allow {} bytes a second", damage.bytes_per_second);
  if (damage.loss == 1) return fmt::format("drop all {}", what);
  if (damage.loss == 0 && damage.duplication == 0 && damage.jitter == 0ms)
    return fmt::format("delay {} by {} ms", what, to_millis(damage.delay));
  return fmt::format("lose {:.0f}% of {}, repeat {:.0f}%, and delay them {}-{} ms", damage.loss * 100, what,
                     damage.duplication * 100, to_millis(damage.delay),
                     to_millis(damage.delay + damage.jitter));
}

}  // namespace

Fleet::Fleet(FleetOptions options, std::uint64_t seed, Timeline& timeline, const Fleet* first_region)
    : timeline_(timeline), random_(seed) {
  tools::LocalPlan& plan = options.plan;
  if (first_region != nullptr) {
    network_ = first_region->network_;
    first_host_ = first_region->all().size();
  } else if (options.network) {
    network_ = std::make_shared<Network>(plan.nodes() * (options.second_region ? 2 : 1), random_());
    add_secrets(plan);
  } else {
    plan.port = ports_.emplace(plan.nodes() + 1).first();
  }
  cluster_ = std::make_unique<tools::LocalCluster>(plan);
  const os::Fd outside = options.disks ? keep_mounts_private() : os::Fd();
  for (const std::size_t index : all()) {
    if (options.disks) disks_.push_back(std::make_unique<TestDisk>(node(index).dir, outside));
    if (options.clocks) machines_.push_back(rig_machine(node(index)));
    if (!network_) continue;
    node(index).address.host = Network::address(first_host_ + index);
    node(index).settings = {"bind=" + node(index).address.host};
  }
  for (const std::size_t index : all()) launch(index);
  cluster_->up();
  back_up(all());
  timeline_.note(
      "{} shards with {} replicas each and {} spares serve from {} racks; nodes go by their ports, {}-{}",
      plan.shards, plan.replicas, plan.spares, plan.racks, plan.port, plan.port + plan.nodes() - 1);
  if (!options.gateway) return;
  gateway_address_ = {"127.0.0.1", static_cast<std::uint16_t>(plan.port + plan.nodes())};
  gateway_.emplace(*cluster_, *gateway_address_);
}

Fleet::~Fleet() {
  stutters_.clear();
  unhang();
  for (const auto& disk : disks_) disk->drive().set_flush_time(0ms);
  cluster_->down();
  for (const std::size_t index : all()) remove_rings(node(index));
}

std::unique_ptr<Fleet> Fleet::make_second_region() {
  FleetOptions options{.plan = plan(), .gateway = gateway_.has_value()};
  options.plan.dir /= "second-region";
  options.plan.port += plan().nodes() + 1;
  if (plan().shards > 1) --options.plan.shards, options.plan.spares += plan().replicas + 1;
  return std::unique_ptr<Fleet>(new Fleet(options, random_(), timeline_, this));
}

pid_t Fleet::start_tool(std::vector<std::string> arguments, const fs::path& log) const {
  arguments.insert(arguments.begin(), plan().program);
  pid_t tool = 0;
  network_->on_host(first_host_, [&] { tool = tools::spawn(arguments, log, true); });
  return tool;
}

std::vector<Address> Fleet::addresses() const {
  std::vector<Address> addresses;
  for (const tools::LocalNode& each : cluster_->nodes()) addresses.push_back(each.address);
  return addresses;
}

std::string Fleet::names(const Nodes& nodes) const {
  if (nodes == all()) return "every node";
  if (nodes.size() > kNamesShown) return fmt::format("{} nodes", nodes.size());
  std::vector<std::uint16_t> ports;
  for (const std::size_t index : nodes) ports.push_back(node(index).address.port);
  return fmt::format("{}", fmt::join(ports, ", "));
}

Nodes Fleet::rack_of(std::size_t index) const {
  Nodes nodes = all();
  std::erase_if(nodes, [&](std::size_t other) { return node(other).rack != node(index).rack; });
  return nodes;
}

void Fleet::launch(std::size_t index) {
  const auto start = [&] { cluster_->start(node(index)); };
  network_ ? network_->on_host(first_host_ + index, start) : start();
}

void Fleet::send(const Nodes& nodes, int signal) {
  check_alive();
  touch(nodes);
  for (const std::size_t index : nodes - down_) ::kill(node(index).pid, signal);
}

void Fleet::kill(const Nodes& nodes) { stop(nodes, SIGKILL); }

void Fleet::stop(const Nodes& nodes, int signal) {
  tell_to_end(nodes, signal);
  if (signal == SIGTERM) interrupt_needed(nodes);
  await_end(nodes);
}

// Amid other faults, a node may rightly outlast SIGTERM. Its service manager then sends SIGINT.
void Fleet::interrupt_needed(const Nodes& nodes) {
  const Instant deadline = os::now() + kGracePeriod;
  for (const std::size_t index : nodes - down_) {
    if (tools::wait_for_exit(node(index).pid, std::max<Duration>(deadline - os::now(), 0ms))) continue;
    bool needed = false;
    std::ifstream log(node(index).log());
    for (std::string line; std::getline(log, line);)
      needed = line.find(log_words::kIsListening) == line.npos &&
               (needed || line.find(log_words::kIsNeeded) != line.npos);
    if (needed) tell_to_end({index}, SIGINT);
  }
}

void Fleet::tell_to_end(const Nodes& nodes, int signal) {
  if (signal != SIGKILL) resume(nodes);
  timeline_.note("{} {}", signal == SIGKILL ? "kill -9" : fmt::format("send SIG{} to", sigabbrev_np(signal)),
                 names(nodes));
  send(nodes, signal);
}

void Fleet::await_end(const Nodes& nodes) {
  for (const std::size_t index : nodes - down_) {
    if (!tools::wait_for_exit(node(index).pid, kStopLimit)) {
      timeline_.add({"recovery", fmt::format("{} did not stop when told to", names({index}))});
    }
    cluster_->kill(node(index));
  }
  down_ = down_ | nodes;
  paused_ = paused_ - nodes;
}

void Fleet::start(const Nodes& nodes, Folder folder) {
  const Nodes starting = nodes & down_;
  if (starting.empty()) return;
  std::vector<std::string> harm;
  for (const std::size_t index : starting) {
    if (folder != Folder::kSame && !disks_.empty()) disks_[index]->set_full(false);
    if (folder == Folder::kOlder) restore_backup(node(index).dir);
    if (folder == Folder::kCorrupt) harm.push_back(": " + corrupt(node(index).dir, random_));
    if (folder == Folder::kEmpty) empty_out(node(index).dir);
    if (folder != Folder::kSame && !disks_.empty()) disks_[index]->sync();
    launch(index);
  }
  down_ = down_ - starting;
  if (folder == Folder::kOlder || folder == Folder::kCorrupt)
    spoilings_.insert(starting.begin(), starting.end());
  static constexpr const char* kFolders[] = {"the same", "an older", "a corrupt", "an empty"};
  timeline_.note("start {} with {} folder{}", names(starting), kFolders[static_cast<int>(folder)],
                 fmt::join(harm, ""));
}

void Fleet::back_up(const Nodes& nodes) {
  for (const std::size_t index : nodes) drill::back_up(node(index).dir);
}

void Fleet::pause(const Nodes& nodes) {
  timeline_.note("pause {}", names(nodes));
  send(nodes, SIGSTOP);
  paused_ = paused_ | (nodes - down_);
}

void Fleet::resume(const Nodes& nodes) {
  const Nodes waking = nodes & paused_;
  if (waking.empty()) return;
  timeline_.note("resume {}", names(waking));
  send(waking, SIGCONT);
  paused_ = paused_ - waking;
}

void Fleet::stutter(std::size_t index, Duration stopped, Duration running) {
  timeline_.note("stop {} for {} ms in every {}", names({index}), to_millis(stopped),
                 to_millis(stopped + running));
  touch({index});
  stutters_.emplace_back([=, pid = node(index).pid](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ::kill(pid, SIGSTOP);
      std::this_thread::sleep_for(stopped);
      ::kill(pid, SIGCONT);
      std::this_thread::sleep_for(running);
    }
  });
}

// A node serves clients on its main thread, and a tracer can stop one thread alone.
void Fleet::hang(std::size_t index) {
  timeline_.note("hang the data thread of {}", names({index}));
  const pid_t thread = node(index).pid;
  os::checked(::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr), "tracing a node");
  os::checked(::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr), "stopping a node's thread");
  ::waitpid(thread, nullptr, __WALL);
  touch({index});
  hung_.insert(index);
}

void Fleet::unhang() {
  for (const std::size_t index : std::exchange(hung_, {})) {
    timeline_.note("release the data thread of {}", names({index}));
    ::ptrace(PTRACE_DETACH, node(index).pid, nullptr, nullptr);
  }
}

void Fleet::damage(const Damage& damage, const Nodes& victims) {
  timeline_.note("{} from {} to {}", describe(damage), names(damage.from), names(damage.to));
  network_->add(damage);
  network_damaged_ = true;
  touch(victims);
}

void Fleet::cut(const Nodes& victims, const Nodes& others, bool datagrams_only) {
  const Damage outward{victims, others, datagrams_only, 1};
  timeline_.note("{} between {} and {}", describe(outward), names(victims),
                 (victims | others) == all() ? "the rest" : names(others));
  network_->add(outward);
  network_->add({others, victims, datagrams_only, 1});
  network_damaged_ = true;
  touch(victims);
}

void Fleet::damage_between_regions(Damage damage) {
  timeline_.note("{} between the regions", describe(damage));
  damage.from = all();
  damage.to = first_nodes(2 * all().size()) - all();
  network_->add(damage);
  std::swap(damage.from, damage.to);
  network_->add(damage);
  network_damaged_ = true;
}

void Fleet::repair_network() {
  if (!std::exchange(network_damaged_, false)) return;
  timeline_.note("repair the network");
  network_->repair();
}

// The drives go first, so that the cut meets writes that are under way.
void Fleet::cut_power(const Nodes& nodes, bool rings_survive) {
  for (const std::size_t index : nodes) disks_.at(index)->drive().set_power(Drive::Power::kFading);
  std::this_thread::sleep_for(random_.between(0ms, kLongestFade));
  tell_to_end(nodes, SIGKILL);
  for (const std::size_t index : nodes) disks_[index]->drive().set_power(Drive::Power::kOff);
  await_end(nodes);
  std::size_t lost = 0;
  for (const std::size_t index : nodes) {
    lost += disks_[index]->restart(random_());
    if (!rings_survive) remove_rings(node(index));
  }
  timeline_.note("cut their disks' power, which loses {} sectors{}", lost,
                 rings_survive ? "" : ", and remove the rings");
}

void Fleet::slow_disks(const Nodes& nodes, Duration flush_time) {
  timeline_.note("make each flush take {} ms on {}", to_millis(flush_time), names(nodes));
  for (const std::size_t index : nodes) disks_.at(index)->drive().set_flush_time(flush_time);
  machines_damaged_ = true;
}

void Fleet::fill_disks(const Nodes& nodes) {
  timeline_.note("fill the disk of {}", names(nodes));
  for (const std::size_t index : nodes) disks_.at(index)->set_full(true);
  machines_damaged_ = true;
  touch(nodes);
}

void Fleet::break_disks(const Nodes& nodes) {
  timeline_.note("make every write fail on the disk of {}", names(nodes));
  for (const std::size_t index : nodes) disks_.at(index)->drive().set_failing(true);
  touch(nodes);
}

void Fleet::step_clocks(const Nodes& nodes, Duration offset) {
  timeline_.note("set the clock of {} off by {:+.3f} s", names(nodes), check::seconds(offset));
  for (const std::size_t index : nodes) machines_.at(index)->clock_offset_ms = to_millis(offset);
  machines_damaged_ = true;
  largest_clock_step_ = std::max(largest_clock_step_, std::chrono::abs(offset));
}

void Fleet::repair() {
  repair_network();
  if (std::exchange(machines_damaged_, false)) timeline_.note("put every disk and clock right");
  for (const auto& machine : machines_) machine->clock_offset_ms = 0;
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    disks_[index]->drive().set_flush_time(0ms);
    if (disks_[index]->drive().failing()) cut_power({index});
    disks_[index]->set_full(false);
  }
  if (!std::exchange(stutters_, {}).empty()) timeline_.note("let every process run");
  unhang();
  resume(paused_);
  start(down_);
}

void Fleet::remove_damaged_files() {
  for (const std::size_t index : Nodes(spoilings_.begin(), spoilings_.end())) {
    const std::optional<storage::DamagedFiles> files = storage::latest_damaged_files(node(index).dir);
    if (!files) continue;
    timeline_.note("remove the files that {} has set aside: {}", names({index}), files->report);
    fs::remove_all(files->folder);
    spoilings_.erase(spoilings_.find(index));
  }
}

bool Fleet::check_alive() {
  const Nodes was_down = down_;
  for (const std::size_t index : all() - was_down) {
    if (tools::LocalCluster::running(node(index))) continue;
    timeline_.add(
        {"no crashes", fmt::format("{} ended by itself", names({index})), last_lines(node(index).log())});
    down_.insert(index);
    touch({index});
  }
  return down_ == was_down;
}

}  // namespace quorate::drill
