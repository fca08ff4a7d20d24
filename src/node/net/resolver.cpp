#include "node/net/resolver.h"

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "os/clock.h"
#include "os/log.h"

namespace quorate::node {
namespace {

constexpr Duration kAnswerLife = 1s;
constexpr unsigned kMostThreads = 8;

}  // namespace

struct Resolver::Shared : std::enable_shared_from_this<Shared> {
  struct Name {
    std::string number;  // Empty until the first answer.
    Instant renew_at{};
    bool failing = false;
  };

  // With the mutex held.
  void ask(const std::string& host) {
    names[host].renew_at = kNever;
    queue.push_back(host);
    if (threads == kMostThreads) return;
    try {
      std::thread([self = shared_from_this()] { self->work(); }).detach();
      ++threads;
    } catch (const std::system_error&) {
      queue.pop_back();
      names[host].renew_at = os::now() + kAnswerLife;
    }
  }

  void work() {
    std::unique_lock lock(mutex);
    while (on_answer && !queue.empty()) {
      const std::string host = std::move(queue.front());
      queue.pop_front();
      Name& name = names[host];
      const bool failed_before = name.failing;
      lock.unlock();
      const std::string number = look_up(host, failed_before);
      lock.lock();
      name.renew_at = os::now() + kAnswerLife;
      name.failing = number.empty();
      // An outage of the name service must not look like the death of every peer, so an old answer stays.
      if (!name.failing && std::exchange(name.number, number).empty() && on_answer) on_answer();
    }
    --threads;
  }

  static std::string look_up(const std::string& host, bool quietly) {
    try {
      return os::Endpoint::resolve({host}).address().host;
    } catch (const std::runtime_error& error) {
      if (!quietly) os::log_warning("{}", error.what());
      return {};
    }
  }

  std::mutex mutex;
  std::map<std::string, Name> names;
  std::deque<std::string> queue;
  unsigned threads = 0;
  std::function<void()> on_answer;  // Empty once the resolver is gone.
};

Resolver::Resolver(std::function<void()> on_answer) : shared_(std::make_shared<Shared>()) {
  shared_->on_answer = std::move(on_answer);
}

Resolver::~Resolver() {
  const std::lock_guard lock(shared_->mutex);
  shared_->on_answer = nullptr;
}

std::optional<os::Endpoint> Resolver::find(const Address& address, Instant now) {
  if (const auto endpoint = os::Endpoint::numeric(address)) return endpoint;
  const std::lock_guard lock(shared_->mutex);
  const Shared::Name& name = shared_->names[address.host];
  if (now >= name.renew_at) shared_->ask(address.host);
  return os::Endpoint::numeric({name.number, address.port});
}

void Resolver::learn(const Address& address) {
  if (os::Endpoint::numeric(address)) return;
  const std::lock_guard lock(shared_->mutex);
  if (!shared_->names.contains(address.host)) shared_->ask(address.host);
}

}  // namespace quorate::node
