#include "node/net/resolver.h"

#include <map>
#include <mutex>
#include <thread>

#include "os/clock.h"
#include "os/log.h"

namespace quorate::node {
namespace {

constexpr Duration kAnswerLife = 1s;
constexpr unsigned kMostLookUps = 16;

}  // namespace

struct Resolver::Shared {
  struct Name {
    std::optional<os::Endpoint> endpoint;
    Instant renew_at{};
    bool failing = false;
  };

  void look_up(const Address& address) {
    std::optional<os::Endpoint> endpoint;
    std::string problem;
    try {
      endpoint = os::Endpoint::resolve(address);
    } catch (const std::runtime_error& error) {
      problem = error.what();
    }
    const std::lock_guard lock(mutex);
    --look_ups;
    if (!on_answer) return;
    Name& name = names[address];
    name.renew_at = os::now() + kAnswerLife;
    if (!std::exchange(name.failing, !endpoint) && !endpoint) os::log_warning("{}", problem);
    // An outage of the name service must not look like the death of every peer, so an old answer stays.
    if (endpoint && !std::exchange(name.endpoint, endpoint)) on_answer();
  }

  std::mutex mutex;
  std::map<Address, Name> names;
  unsigned look_ups = 0;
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
  Shared::Name& name = shared_->names[address];
  if (now >= name.renew_at && shared_->look_ups < kMostLookUps) {
    name.renew_at = kNever;
    ++shared_->look_ups;
    std::thread([shared = shared_, address] { shared->look_up(address); }).detach();
  }
  return name.endpoint;
}

}  // namespace quorate::node
