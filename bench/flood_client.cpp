// The clients of bench/flood. They send at a set rate however the server answers, give a request up after a
// second, and try it again. It prints what happened in each tenth of a second, as JSON.
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/random.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "os/socket.h"
#include "resp/buffer.h"
#include "resp/reply.h"
#include "tools/bench/histogram.h"

namespace quorate {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kBackoff = 100ms;  // After a refusal.
constexpr Duration kPrompt = 100ms;
constexpr Duration kTenth = 100ms;
constexpr Duration kTick = 200us;
constexpr std::size_t kReadBytes = 256 << 10;
constexpr std::size_t kMostUnsent = 2 << 20;

struct Options {
  std::string script;  // An array that has each request, followed by the start of its right reply.
  std::vector<std::uint16_t> ports;
  std::string user;
  std::string password;
  std::int64_t start = 0;                         // On the monotonic clock, in microseconds.
  std::vector<std::pair<double, double>> phases;  // Requests a second, and seconds.
  std::size_t connections = 1;
  std::size_t burst = 1;
  std::size_t depth = 0;  // If set, each connection keeps so many requests in flight, whatever the rate.
  int retries = 2;
  bool pool = false;  // A connection carries one burst at a time, and is closed after a timeout.
};

struct Burst {
  Instant at;
  int tries = 0;
  std::size_t count = 0;
};

struct Connection {
  os::Fd socket;
  resp::Buffer input;
  resp::ReplyScanner scanner;
  std::string output;
  bool full = false;
  bool logged_in = false;
  std::deque<Burst> awaited;
  std::size_t given_up = 0;  // Replies that precede those.
  std::size_t next_request = 0;
  std::size_t next_reply = 0;
};

struct Tally {
  std::size_t offered = 0, in_time = 0, prompt = 0, late = 0, refused = 0, timed_out = 0, unsent = 0,
              wrong = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, offered, in_time, prompt, late, refused, timed_out, unsent, wrong)

class Flood {
 public:
  explicit Flood(Options options)
      : options_(std::move(options)), start_(Duration(options_.start)), connections_(options_.connections) {
    std::ifstream file(options_.script);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    std::string_view left = bytes;
    resp::Reply script;
    resp::read_reply(left, script);
    for (std::size_t i = 0; i + 1 < script.elements.size(); i += 2)
      script_.emplace_back(script.elements[i].text, script.elements[i + 1].text);
    for (Connection& connection : connections_)
      options_.pool ? idle_.push_back(&connection) : dial(connection);
    Instant end = start_;
    for (const auto& [rate, seconds] : options_.phases)
      phases_.push_back({rate, end += from_seconds(seconds)});
    tenths_.resize((end - start_ + 2 * kTimeout) / kTenth);
  }

  nlohmann::json run() {
    while (now_ < start_) turn();
    for (Connection& connection : connections_) put(connection, {now_, 0, options_.depth});
    double due = 0;
    for (const Phase& phase : phases_) {
      std::exponential_distribution<> gap(phase.rate / static_cast<double>(options_.burst));
      for (; now_ < phase.end; turn()) {
        for (; options_.depth == 0 && start_ + from_seconds(due) <= now_; due += gap(random_)) {
          tally().offered += options_.burst;
          issue({start_ + from_seconds(due), 0, options_.burst});
        }
      }
    }
    const auto awaits = [](const Connection& connection) { return !connection.awaited.empty(); };
    while (std::ranges::any_of(connections_, awaits)) turn();
    nlohmann::json report{{"tenths", tenths_}, {"first_wrong", first_wrong_}};
    for (const Phase& phase : phases_) report["p99_us"].push_back(phase.latencies.percentile(99).count());
    return report;
  }

 private:
  struct Phase {
    double rate;
    Instant end;
    tools::bench::Histogram latencies;
  };

  static Duration from_seconds(double seconds) { return Duration(static_cast<std::int64_t>(seconds * 1e6)); }
  Tally& tally() {
    return tenths_[std::clamp<std::int64_t>((now_ - start_) / kTenth, 0, std::ssize(tenths_) - 1)];
  }
  bool is_over() const { return now_ >= phases_.back().end; }
  std::size_t step(std::size_t& place) const {
    return std::exchange(place, place + 1 == script_.size() ? 0 : place + 1);
  }

  void note_latency(Instant sent_at) {
    const auto phase = std::ranges::upper_bound(phases_, sent_at, {}, &Phase::end);
    if (phase != phases_.end()) phase->latencies.add(now_ - sent_at);
  }

  void dial(Connection& connection) {
    const std::uint16_t port = options_.ports[(&connection - connections_.data()) % options_.ports.size()];
    connection.socket = os::start_connect(os::Endpoint::resolve({"127.0.0.1", port}));
    connection.next_request = connection.next_reply = random_.below(script_.size());
    resp::append_request(connection.output, {"AUTH", options_.user, options_.password});
    epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = &connection}};
    os::checked(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection.socket.get(), &event), "connecting");
  }

  void put(Connection& connection, const Burst& burst) {
    if (burst.count == 0) return;
    if (connection.output.empty()) with_output_.push_back(&connection);
    if (!connection.socket) dial(connection);
    for (std::size_t i = 0; i < burst.count; ++i)
      connection.output += script_[step(connection.next_request)].first;
    connection.awaited.push_back(burst);
  }

  // A client queues nothing itself: with a full socket or an empty pool, the request fails at once.
  void issue(const Burst& burst) {
    Connection* const connection = !options_.pool  ? &connections_[turns_++ % connections_.size()]
                                   : idle_.empty() ? nullptr
                                                   : idle_.back();
    if (connection == nullptr || connection->full || connection->output.size() > kMostUnsent)
      return void(tally().unsent += burst.count);
    if (options_.pool) idle_.pop_back();
    put(*connection, burst);
  }

  static void write(Connection& connection) {
    std::string& output = connection.output;
    if (output.empty()) return;
    output.erase(
        0, std::max<ssize_t>(::send(connection.socket.get(), output.data(), output.size(), MSG_NOSIGNAL), 0));
    connection.full = !output.empty();
  }

  void read(Connection& connection) {
    resp::Buffer& input = connection.input;
    for (ssize_t size = kReadBytes; size == kReadBytes;) {
      size = ::recv(connection.socket.get(), chunk_.data(), kReadBytes, 0);
      if (size < 0 && errno == EAGAIN) return;
      if (size <= 0) return close(connection);
      input.append({chunk_.data(), static_cast<std::size_t>(size)});
      std::string_view left = input.view();
      std::size_t count = 0;
      for (std::string_view reply; connection.scanner.next(left, reply) == resp::ReadStatus::kComplete;) {
        if (std::exchange(connection.logged_in, true)) take(connection, reply), ++count;
      }
      input.erase_front(input.size() - left.size());
      if (options_.depth != 0 && !is_over()) put(connection, {now_, 0, count});
    }
  }

  void take(Connection& connection, std::string_view reply) {
    const bool right = reply.starts_with(script_[step(connection.next_reply)].second);
    if (!right && !reply.starts_with("-TRYAGAIN") && tally().wrong++ == 0 && first_wrong_.empty())
      first_wrong_ = fmt::format("{:?}", reply.substr(0, 100));
    if (connection.given_up > 0) {
      --connection.given_up;
      tally().late += right ? 1 : 0;
      return;
    }
    Burst& burst = connection.awaited.front();
    if (right) {
      ++tally().in_time;
      tally().prompt += now_ < burst.at + kPrompt ? 1 : 0;
      note_latency(burst.at);
    } else {
      ++tally().refused;
      if (burst.tries < options_.retries) retries_.push_back({now_ + kBackoff, burst.tries + 1, 1});
    }
    if (--burst.count > 0) return;
    connection.awaited.pop_front();
    if (options_.pool) idle_.push_back(&connection);
  }

  void give_up_oldest(Connection& connection) {
    const Burst burst = connection.awaited.front();
    connection.awaited.pop_front();
    connection.given_up += burst.count;
    tally().timed_out += burst.count;
    note_latency(burst.at);
    if (burst.tries < options_.retries) retries_.push_front({now_, burst.tries + 1, burst.count});
  }

  void close(Connection& connection) {
    if (options_.pool && !connection.awaited.empty()) idle_.push_back(&connection);
    while (!connection.awaited.empty()) give_up_oldest(connection);
    connection = {};
  }

  void turn() {
    for (Connection* const connection : std::exchange(with_output_, {})) write(*connection);
    std::array<epoll_event, 512> events;
    const timespec tick{0, std::chrono::nanoseconds(kTick).count()};
    const int count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(), &tick, nullptr);
    now_ = os::now();
    for (int i = 0; i < count; ++i) {
      Connection& connection = *static_cast<Connection*>(events[i].data.ptr);
      if ((events[i].events & EPOLLIN) != 0) read(connection);
      if ((events[i].events & EPOLLOUT) != 0) write(connection);
    }
    if (now_ < next_scan_) return;
    next_scan_ = now_ + 2ms;
    for (Connection& connection : connections_) {
      while (!connection.awaited.empty() && now_ > connection.awaited.front().at + kTimeout)
        options_.pool ? close(connection) : give_up_oldest(connection);
    }
    for (; !retries_.empty() && retries_.front().at <= now_ && !is_over(); retries_.pop_front())
      issue({now_, retries_.front().tries, retries_.front().count});
  }

  const Options options_;
  const Instant start_;
  Instant now_ = os::now();
  Instant next_scan_;
  Random random_{os::entropy()};
  os::Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<std::pair<std::string, std::string>> script_;
  std::vector<Phase> phases_;
  std::vector<Connection> connections_;
  std::vector<Connection*> idle_;
  std::vector<Connection*> with_output_;
  std::vector<char> chunk_ = std::vector<char>(kReadBytes);
  std::deque<Burst> retries_;
  std::size_t turns_ = 0;
  std::vector<Tally> tenths_;
  std::string first_wrong_;
};

}  // namespace
}  // namespace quorate

int main(int argc, char** argv) {
  quorate::Options options;
  CLI::App app("The clients of bench/flood");
  app.add_option("--script", options.script)->required()->check(CLI::ExistingFile);
  app.add_option("--ports", options.ports)->required()->delimiter(',');
  app.add_option("--user", options.user)->required();
  app.add_option("--password", options.password)->required();
  app.add_option("--start", options.start)->required();
  app.add_option("--phases", options.phases)->required()->delimiter(',');
  app.add_option("--connections", options.connections)->check(CLI::PositiveNumber);
  app.add_option("--burst", options.burst)->check(CLI::PositiveNumber);
  app.add_option("--depth", options.depth);
  app.add_option("--retries", options.retries);
  app.add_flag("--pool", options.pool);
  CLI11_PARSE(app, argc, argv);
  quorate::os::raise_descriptor_limit();
  ::prctl(PR_SET_TIMERSLACK, 1000);
  fmt::print("{}\n", quorate::Flood(std::move(options)).run().dump());
}
