#include "tools/local/supervisor.h"

#include <fcntl.h>

#include <optional>
#include <thread>

#include "client/client.h"
#include "os/clock.h"
#include "os/interrupt.h"
#include "os/log.h"
#include "tools/local/process.h"

namespace quorate::tools {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kPingEvery = 500ms;
constexpr Duration kFrozenAfter = 5s;
constexpr Duration kLongestBackoff = 10s;

os::Fd open_lock(const std::filesystem::path& dir) {
  const std::filesystem::path path = dir / "up.lock";
  return os::Fd(
      os::checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644), "opening " + path.string()));
}

// Notices a node that stops answering, without ever waiting for it.
class Pulse {
 public:
  bool frozen(const LocalNode& node, const client::Access& access, Instant now) {
    if (now < next_) return false;
    next_ = now + kPingEvery;
    try {
      if (client_) {
        client_->receive();
        misses_ = 0;
      } else {
        // NOAUTH is an answer too, and the password may have changed since the cluster started.
        client_
            .emplace(node.address, client::Access{.credentials = access.credentials.without_password()},
                     100ms)
            .set_timeout(0s);
        listening_ = true;
      }
      client_->queue({"PING"});
      client_->flush();
    } catch (const std::runtime_error&) {
      client_.reset();
      ++misses_;
    }
    // Misses are counted, not timed, so that a pause of the whole machine condemns no one.
    return listening_ && misses_ * 2 * kPingEvery >= kFrozenAfter;
  }

 private:
  std::optional<client::Client> client_;
  Instant next_;
  bool listening_ = false;  // A node that is still starting is not frozen.
  int misses_ = 0;
};

struct Ward {
  Pulse pulse;
  Instant started;
  Duration backoff = kTick;  // Grows while the node keeps ending soon after its start.
};

void keep_alive(LocalCluster& cluster, LocalNode& node, Ward& ward) {
  const Instant now = os::now();
  if (node.pid != 0) {
    if (!ward.pulse.frozen(node, cluster.access(), now)) return;
    os::log_warning("The node on port {} has stopped answering; killing it", node.address.port);
    cluster.kill(node);
  }
  if (now < ward.started + ward.backoff) return;
  const bool lasted = now > ward.started + 2 * kLongestBackoff;
  ward = {.started = now, .backoff = lasted ? kTick : std::min(2 * ward.backoff, kLongestBackoff)};
  node.pid = running_nodes()[node.dir];  // Someone may have started it by hand.
  if (node.pid == 0) cluster.start(node);
  os::log_info("The node on port {} runs again as process {}", node.address.port, node.pid);
  cluster.save();
}

}  // namespace

os::Fd take_charge(const std::filesystem::path& dir) {
  std::filesystem::create_directories(dir);
  os::Fd file = open_lock(dir);
  flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  throw std::runtime_error("another quorate up is looking after " + dir.string());
}

void dismiss(const std::filesystem::path& dir) {
  flock lock{.l_type = F_WRLCK};
  os::checked(::fcntl(open_lock(dir).get(), F_GETLK, &lock), "reading up.lock");
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return;
  ::kill(lock.l_pid, SIGINT);
  if (!wait_for_exit(lock.l_pid, 90s)) throw std::runtime_error("quorate up did not stop");
}

void watch(LocalCluster& cluster, bool restart) {
  std::vector<Ward> wards(cluster.nodes().size());
  for (; !os::interrupted(); std::this_thread::sleep_for(restart ? kTick : 4 * kTick)) {
    for (std::size_t index = 0; index < wards.size(); ++index) {
      LocalNode& node = cluster.nodes()[index];
      if (node.pid != 0 && !LocalCluster::running(node)) {
        os::log_warning("The node on port {} has ended; its log is {}", node.address.port,
                        node.log().string());
      }
      if (restart) keep_alive(cluster, node, wards[index]);
    }
  }
}

}  // namespace quorate::tools
