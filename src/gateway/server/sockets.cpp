#include "gateway/server/sockets.h"

#include <cstring>

#include "gateway/server/outbox.h"
#include "net/linger.h"
#include "os/clock.h"
#include "os/log.h"

namespace quorate::gateway {
namespace {

// So that a link to a machine that has vanished does not pass for a quiet one.
constexpr auto kLinkKeepAlive = 6s;
constexpr auto kLongSilence = 200ms;
constexpr std::size_t kLargestPassedInput = 4 << 20;

}  // namespace

class Sockets::Connection final : public Socket, public net::Stream {
 public:
  Connection(Sockets& sockets, bool to_node)
      : Stream(sockets.loop_, false), fresh_client(!to_node), sockets_(sockets) {}

  resp::Buffer& output() override { return outbox_.empty() ? out() : outbox_.tail(); }
  void flush() override { release(unreleased()); }
  void send_joined(JoinedReply reply) override {
    if (reply.size() <= Outbox::kPortion) return Socket::send_joined(std::move(reply));
    outbox_.add(std::move(reply));
    on_written();
  }
  std::size_t unsent_bytes() const override { return unsent() + outbox_.size(); }
  bool is_unacknowledged() const override { return os::is_unacknowledged(fd(), kLongSilence); }
  // TLS can end the input while the socket stays open.
  os::PeerEnd peer_end() const override {
    return std::max(os::peer_end(fd()), input_ended() ? os::PeerEnd::kOnlyReads : os::PeerEnd::kOpen);
  }
  void turn_when_written() override { turn_after_writes(); }
  std::size_t backlog_bytes() const override { return backlog(); }
  std::size_t hidden_bytes() const override {
    return tls_bytes() + outbox_.memory() - std::min(outbox_.memory(), outbox_.size());
  }
  std::uint64_t position_after(std::size_t consumed) override { return Stream::position_after(consumed); }
  std::uint64_t arrived() const override { return Stream::arrived(); }
  void offer_input() override { offer_backlog(); }
  void pause_input(bool paused) override { pause_reading(paused); }
  bool can_be_passed() const override { return !secure && backlog() <= kLargestPassedInput; }
  bool is_still() const override { return Stream::is_still(); }
  int descriptor() const override { return fd(); }
  void limit_input_buffer(int bytes) override { narrow_input(bytes); }
  void finish() override {
    user = nullptr;
    turn_after_writes();
    pause_reading(false);
    move_to(sockets_.finishing_);
  }
  void drop() override {
    if (turn && !answered) sockets_.turns_[node] = *turn + 1;
    user = nullptr;
    close();
    outbox_ = {};
    move_to(sockets_.closed_);
  }

  using Stream::received;
  void move_to(std::list<Connection>& other) {
    other.splice(other.end(), *std::exchange(list, &other), place);
  }
  void break_off(std::string_view why) {
    SocketUser* const told = user;
    drop();
    if (told != nullptr) told->on_broken(why);
  }

  // Returns whether the answer was ready.
  bool answer_http() {
    const std::optional<net::http::Response> response = http_answer_();
    if (!response) return false;
    send(response->encoded(http_head_));
    SocketUser* const told = user;
    finish();
    told->on_broken("it spoke HTTP");
    return true;
  }

  SocketUser* user = nullptr;
  bool answered = false;
  bool fresh_client;  // Nothing of its input has been consumed.
  std::list<Connection>* list = nullptr;
  std::list<Connection>::iterator place;
  Address node;
  std::optional<std::size_t> turn;  // Which of its name's addresses was dialled, if there are several.
  net::Linger linger;
  bool output_ended = false;
  bool secure = false;  // It is a client with TLS.

 private:
  void on_written() override {
    if (outbox_.empty() || unsent() >= Outbox::kPortion) return;
    outbox_.take_portion(out());
    flush();
  }
  void on_hidden_input() override {
    if (user != nullptr) user->on_hidden_input();
  }
  std::size_t on_input(std::string_view bytes) override {
    answered = true;
    if (user == nullptr || http_answer_) return bytes.size();
    if (fresh_client && net::http::is_request(bytes)) return serve_http(bytes);
    const std::size_t consumed = user->on_input(bytes);
    fresh_client &= consumed == 0;
    return consumed;
  }
  void on_preview(std::string_view /*bytes*/) override {
    if (user != nullptr) user->on_preview();
  }
  std::size_t serve_http(std::string_view bytes) {
    const auto request = net::http::Request::parse(bytes);
    if (request.status == net::http::Request::Status::kIncomplete) return 0;
    http_answer_ = sockets_.serve_http_(request);
    http_head_ = request.head;
    if (!answer_http()) move_to(sockets_.awaiting_http_);
    return bytes.size();
  }
  void on_end_of_input() override {
    if (user != nullptr && !http_answer_) user->on_end_of_input();
  }
  bool on_reset() override { return user != nullptr && user->on_reset(); }
  void on_tls_failure(std::string_view reason) override { tls_failure_ = reason; }
  void on_broken() override {
    break_off(!tls_failure_.empty() ? "TLS: " + std::string(tls_failure_)
              : error() != 0        ? std::strerror(error())
                                    : "the connection was closed");
  }

  Sockets& sockets_;
  std::string_view tls_failure_;
  Outbox outbox_;  // While it has any output, the stream has some unsent too.
  HttpAnswer http_answer_;
  bool http_head_ = false;
};

Sockets::Sockets(net::Loop& loop, const net::TlsContext* tls, Duration patience, ServeHttp serve_http)
    : loop_(loop), tls_(tls), patience_(patience), serve_http_(std::move(serve_http)), resolver_([&loop] {
        loop.wake();
      }) {}

Sockets::~Sockets() = default;

Instant Sockets::now() { return os::now(); }

void Sockets::warn(std::string_view line) { os::log_warning("{}", line); }

Sockets::Connection& Sockets::add(bool to_node) {
  std::list<Connection>& list = to_node ? undialled_ : open_;
  Connection& connection = list.emplace_back(*this, to_node);
  connection.list = &list;
  connection.place = std::prev(list.end());
  return connection;
}

void Sockets::accept(Passed client, std::unique_ptr<net::TlsSession> tls, const Adopt& adopt) {
  Connection& connection = add(false);
  connection.secure = tls != nullptr;
  connection.open(std::move(client.socket), std::move(tls));
  connection.pay_for_input(receive_pool);
  connection.user = &adopt(connection);
  if (!client.input.empty()) connection.received(client.input);
}

Sockets::Passed Sockets::pass(Socket& socket) {
  auto& connection = static_cast<Connection&>(socket);
  Passed passed;
  passed.socket = connection.detach(passed.input);
  connection.drop();
  return passed;
}

Socket& Sockets::dial(const Address& node, SocketUser& user) {
  Connection& connection = add(true);
  connection.user = &user;
  connection.node = node;
  return connection;
}

// Returns true if it has told the user of a failure.
bool Sockets::connect(Connection& connection, Instant now) {
  std::optional<os::Endpoint> endpoint = resolver_.find_fresh(connection.node, now);
  if (!endpoint) return false;
  // A name may stand for several nodes, some of them dead.
  if (const auto others = resolver_.others(connection.node); !others.empty()) {
    const std::size_t turn = turns_[connection.node];
    if (turn % (others.size() + 1) != 0) endpoint = others[turn % (others.size() + 1) - 1];
    connection.turn = turn;
  }
  os::Fd socket = os::start_connect(*endpoint);
  if (!socket) return connection.break_off(std::strerror(errno)), true;
  os::keep_alive(socket.get(), kLinkKeepAlive);
  os::retransmit_soon(socket.get());  // One lost packet holds up every client of a shared link.
  connection.open(std::move(socket), tls_ != nullptr ? tls_->connect(connection.node.host) : nullptr);
  connection.move_to(open_);
  return false;
}

// Returns true once it may close.
bool Sockets::finish(Connection& connection, Instant now) {
  if (connection.unsent() == 0 && !std::exchange(connection.output_ended, true)) connection.end_output();
  return connection.linger.over(connection, patience_, now);
}

bool Sockets::finishing() const { return !finishing_.empty(); }

Instant Sockets::tick(Instant now) {
  closed_.clear();
  Instant due = kNever;
  // A user that hears of a failure may drop other connections, so each step starts from the list's head.
  for (std::size_t left = undialled_.size(); left > 0 && !undialled_.empty(); --left) {
    Connection& connection = undialled_.front();
    connection.move_to(undialled_);
    if (connect(connection, now)) due = now;
  }
  if (!undialled_.empty()) due = std::min(due, now + net::Resolver::kWaitForRenewal);
  for (std::size_t left = awaiting_http_.size(); left > 0 && !awaiting_http_.empty(); --left) {
    Connection& connection = awaiting_http_.front();
    connection.move_to(awaiting_http_);
    if (connection.answer_http()) due = now;
  }
  for (auto next = finishing_.begin(); next != finishing_.end();) {
    Connection& connection = *next++;
    finish(connection, now) ? connection.drop() : void(due = std::min(due, now + net::Linger::kAskEvery));
  }
  return due;
}

}  // namespace quorate::gateway
