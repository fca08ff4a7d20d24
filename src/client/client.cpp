#include "client/client.h"

#include <fmt/core.h>
#include <poll.h>

#include <filesystem>

#include "net/operator_proof.h"
#include "os/clock.h"
#include "os/socket.h"
#include "os/text_file.h"
#include "resp/errors.h"

namespace quorate::client {
namespace {

constexpr std::size_t kTlsBytesPerWrite = 256 << 10;

}  // namespace

os::Fd connect(const Address& address, Duration timeout) try {
  return os::connect_tcp(address, timeout);
} catch (const std::runtime_error& error) {
  throw ConnectionError(error.what());
}

unsigned append_login(std::string& out, const Access& access) {
  const std::string password = access.credentials.password();
  if (password.empty()) return 0;
  resp::append_request(out, {"AUTH", access.user.empty() ? "default" : access.user.c_str(), password});
  return 1;
}

Client::Client(const Address& address, const Access& access, Duration timeout)
    : address_(address),
      variable_prefix_(access.variable_prefix),
      cluster_secret_(access.cluster_secret),
      timeout_(timeout),
      socket_(connect(address, timeout)),
      tls_(access.secure(address)) {
  // Otherwise the kernel would go on sending a request that was given up on, and it could run after later
  // ones.
  constexpr linger kDiscardAtClose{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &kDiscardAtClose, sizeof kDiscardAtClose);
  if (!access.credentials.password().empty()) log_in(access);
  if (access.vet) access.vet(*this);
  if (!access.greeting.empty()) demand(access.greeting);
}

void Client::log_in(const Access& access) {
  // A server that wants TLS hangs up on this, and so the password is never sent to it in the clear.
  if (!tls_) call({"HELLO"});
  append_login(output_, access);
  if (const resp::Reply reply = receive(); reply.is_error()) refuse(reply.text);
}

resp::Reply Client::call(const Command& command) {
  queue(command);
  return receive();
}

resp::Reply Client::demand(const Command& command) {
  resp::Reply reply = call(command);
  if (reply.is_error() && resp::reason_of(reply.text) == resp::Reason::kOperatorUnproven) {
    prove_operator();
    reply = call(command);
  }
  if (reply.is_error()) refuse(reply.text);
  return reply;
}

void Client::prove_operator() {
  std::string failures;
  // `key_for` is given the node's folder. A gateway gives no challenge.
  const auto proven_by = [&](std::string_view what, const auto& key_for) {
    const resp::Reply challenge = call({"QUORATE", "PROVE"});
    if (challenge.elements.size() != 2) {
      failures = " A gateway cannot pass that on, so give a node's address.";
      return false;
    }
    std::string key;
    try {
      key = key_for(std::filesystem::path(challenge.elements[1].text));
    } catch (const std::runtime_error& error) {
      failures += fmt::format(" {} could not be read ({}).", what, error.what());
    }
    if (key.empty()) return false;
    if (!call({"QUORATE", "PROVE", net::operator_proof(key, challenge.elements[0].text)}).is_error())
      return true;
    failures += fmt::format(" {} is not that node's.", what);
    return false;
  };
  const auto secret = [this](const std::filesystem::path&) {
    return cluster_secret_.file.empty() ? cluster_secret_.text : os::read_secret_file(cluster_secret_.file);
  };
  const auto folders_key = [](const std::filesystem::path& folder) {
    return os::read_secret_file(folder / net::kOperatorKeyFile);
  };
  if (proven_by("The cluster secret", secret) || proven_by("The folder's key", folders_key)) return;
  constexpr resp::Reason kReason = resp::Reason::kOperatorUnproven;
  throw RefusedError(kReason, fmt::format("{}: {}.{}", address_.text(), resp::text_of(kReason), failures),
                     false);
}

void Client::flush() {
  if (output_.empty()) return;
  const Instant deadline = os::now() + timeout_;
  if (!tls_) write(output_, deadline);
  for (std::string_view left = output_; tls_ && !left.empty();) {
    const std::size_t taken = tls_->encrypt(left.substr(0, kTlsBytesPerWrite));
    left.remove_prefix(taken);
    write(tls_->output(), deadline);
    tls_->discard_output(tls_->output().size());
    if (taken == 0) read_some(deadline);  // The handshake's next step.
  }
  output_.clear();
}

resp::Reply Client::receive() {
  flush();
  for (Instant deadline = kNever;; read_some(deadline)) {
    std::string_view left = unread();
    resp::Reply reply;
    const resp::ReadStatus status = resp::read_reply(left, reply);
    if (status == resp::ReadStatus::kMalformed) fail("the answer is not RESP");
    if (status == resp::ReadStatus::kComplete) {
      consumed_ = input_.size() - left.size();
      return reply;
    }
    if (consumed_ > 0) input_.erase_front(std::exchange(consumed_, 0));
    if (deadline == kNever) deadline = os::now() + timeout_;  // Most replies of a pipeline need no clock.
  }
}

bool Client::has_input(Duration wait) const { return os::wait_for(socket_.get(), POLLIN, wait); }

void Client::read_more() {
  flush();
  if (consumed_ > 0) input_.erase_front(std::exchange(consumed_, 0));
  read_some(os::now() + timeout_);
}

// It reads meanwhile, because a node whose replies pile up stops reading.
void Client::write(std::string_view bytes, Instant deadline) {
  while (!bytes.empty()) {
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) fail(std::generic_category().message(errno));
    bytes.remove_prefix(std::max<ssize_t>(size, 0));
    if (size > 0) continue;
    await(POLLIN | POLLOUT, deadline);
    if (os::wait_for(socket_.get(), POLLIN, 0s)) read_some(deadline);
  }
}

void Client::read_some(Instant deadline) {
  char buffer[64 << 10];
  ssize_t size = 0;
  while ((size = ::recv(socket_.get(), buffer, sizeof buffer, 0)) < 0 && errno == EAGAIN)
    await(POLLIN, deadline);
  if (size <= 0) {
    const std::string cause =
        size == 0 ? "the connection was closed" : std::generic_category().message(errno);
    fail(tls_ || heard_ ? cause
                        : fmt::format("{} (if it wants TLS, set {}TLS_CA_FILE)", cause, variable_prefix_));
  }
  heard_ = true;
  const std::string_view bytes(buffer, size);
  if (!tls_) return input_.append(bytes);
  if (!tls_->decrypt(bytes, input_)) fail(fmt::format("TLS: {}", tls_->failure()), true);
}

void Client::await(short events, Instant deadline) const {
  if (!os::wait_for(socket_.get(), events, deadline - os::now()))
    fail(fmt::format("no answer within {} ms", to_millis(timeout_)));
}

void Client::fail(std::string_view cause, bool lasting) const {
  throw ConnectionError(fmt::format("{}: {}", address_.text(), cause), lasting);
}

void Client::refuse(const std::string& error) const {
  const resp::Reason reason = resp::reason_of(error);
  const std::string hint = reason == resp::Reason::kNoAuth
                               ? fmt::format(" (set {}PASSWORD, or give a password file)", variable_prefix_)
                               : "";
  throw RefusedError(reason, address_.text() + ": " + error + hint,
                     access_denied(reason) || reason == resp::Reason::kStandbyRead);
}

Address parse_address(const std::string& text) {
  if (const std::optional<Address> address = Address::parse(text)) return *address;
  throw std::invalid_argument("expected HOST:PORT, not '" + text + "'");
}

}  // namespace quorate::client
