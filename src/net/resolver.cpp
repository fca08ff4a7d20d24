#include "net/resolver.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/random.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "os/log.h"

namespace quorate::net {
namespace {

constexpr Duration kAnswerLife = 1s;
constexpr unsigned kMaxThreads = 8;
constexpr std::size_t kMaxOthers = 4;

}  // namespace

struct Resolver::Shared : std::enable_shared_from_this<Shared> {
  struct Name {
    std::string number;  // Empty until the first answer.
    std::vector<std::string> others;
    Instant renew_at{};
    Instant awaited_until{};
    bool failing = false;
  };

  // With the mutex held.
  void ask(const std::string& host) {
    names[host].renew_at = kNever;
    queue.push_back(host);
    if (threads == kMaxThreads) return;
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
      const std::vector<std::string> numbers = look_up(host, failed_before);
      lock.lock();
      name.renew_at = os::now() + kAnswerLife;
      name.failing = numbers.empty();
      // An outage of the name service must not look like the death of every peer, so an old answer stays.
      if (name.failing) continue;
      name.others.clear();
      std::sample(numbers.begin() + 1, numbers.end(), std::back_inserter(name.others), kMaxOthers,
                  Random(os::entropy()));
      const bool awaited = std::exchange(name.awaited_until, {}) != Instant();
      if ((std::exchange(name.number, numbers.front()).empty() || awaited) && on_answer) on_answer();
    }
    --threads;
  }

  static std::vector<std::string> look_up(const std::string& host, bool quietly) {
    try {
      std::vector<std::string> numbers;
      for (const os::Endpoint& found : os::Endpoint::resolve_all({host}))
        numbers.push_back(found.address().host);
      return numbers;
    } catch (const std::runtime_error& error) {
      if (!quietly) os::log_warning("{}", error.what());
      return {};
    }
  }

  std::mutex mutex;
  std::map<std::string, Name> names;
  std::deque<std::string> queue;
  unsigned threads = 0;
  Instant next_renewal{};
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
  const bool known = !name.number.empty();
  if (now >= name.renew_at && (!known || now >= shared_->next_renewal)) {
    if (known) shared_->next_renewal = now + kRenewalsApart;
    shared_->ask(address.host);
  }
  return os::Endpoint::numeric({name.number, address.port});
}

std::optional<os::Endpoint> Resolver::find_fresh(const Address& address, Instant now) {
  if (const auto endpoint = os::Endpoint::numeric(address)) return endpoint;
  const std::lock_guard lock(shared_->mutex);
  Shared::Name& name = shared_->names[address.host];
  if (now >= name.renew_at) {
    if (!name.failing) name.awaited_until = now + kWaitForRenewal;
    shared_->ask(address.host);
  }
  return now < name.awaited_until ? std::nullopt : os::Endpoint::numeric({name.number, address.port});
}

void Resolver::renew(const Address& address) {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->names[address.host].renew_at != kNever) shared_->ask(address.host);
}

std::vector<os::Endpoint> Resolver::others(const Address& address) {
  std::vector<os::Endpoint> endpoints;
  const std::lock_guard lock(shared_->mutex);
  if (const auto name = shared_->names.find(address.host); name != shared_->names.end()) {
    for (const std::string& number : name->second.others)
      endpoints.push_back(os::Endpoint::resolve({number, address.port}));
  }
  return endpoints;
}

void Resolver::learn(const Address& address) {
  if (address.host.empty() || os::Endpoint::numeric(address)) return;
  const std::lock_guard lock(shared_->mutex);
  if (!shared_->names.contains(address.host)) shared_->ask(address.host);
}

}  // namespace quorate::net
