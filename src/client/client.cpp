#include "client/client.h"

#include <fmt/core.h>

#include "os/clock.h"
#include "os/socket.h"

namespace quorate::client {
namespace {

os::Fd connect(const Address& address, Duration timeout) {
  try {
    return os::connect_tcp(address, timeout);
  } catch (const std::runtime_error& error) {
    throw ConnectionError(error.what());
  }
}

}  // namespace

unsigned append_login(std::string& out, const Access& access) {
  if (access.password.empty()) return 0;
  resp::append_request(out, {"AUTH", access.user.empty() ? "default" : access.user.c_str(), access.password});
  return 1;
}

Client::Client(const Address& address, const Access& access, Duration timeout)
    : address_(address), timeout_(timeout), stream_(connect(address, timeout), address.host, access) {
  if (append_login(output_, access) == 0) return;
  const resp::Reply reply = receive();
  if (reply.is_error()) throw RefusedError(address_.text() + ": " + reply.text);
}

resp::Reply Client::call(const Command& command) {
  queue(command);
  return receive();
}

resp::Reply Client::demand(const Command& command) {
  resp::Reply reply = call(command);
  if (!reply.is_error()) return reply;
  const char* hint =
      reply.text.starts_with("NOAUTH") ? " (set QUORATE_PASSWORD or give --password-file)" : "";
  throw RefusedError(address_.text() + ": " + reply.text + hint);
}

void Client::flush() try {
  const Instant deadline = os::now() + timeout_;
  for (std::string_view left = output_; !left.empty();) {
    const std::size_t written = stream_.write(left);
    left.remove_prefix(written);
    if (written == 0) await(deadline);
  }
  output_.clear();
} catch (const ConnectionError& error) {
  fail(error);
}

resp::Reply Client::receive() {
  flush();
  const Instant deadline = os::now() + timeout_;
  try {
    for (;;) {
      std::string_view left = std::string_view(input_).substr(consumed_);
      resp::Reply reply;
      const resp::ReadStatus status = resp::read_reply(left, reply);
      if (status == resp::ReadStatus::kMalformed) throw ConnectionError("the answer is not RESP");
      if (status == resp::ReadStatus::kComplete) {
        consumed_ = input_.size() - left.size();
        return reply;
      }
      input_.erase(0, std::exchange(consumed_, 0));
      char buffer[64 << 10];
      std::size_t size = 0;
      while ((size = stream_.read(buffer, sizeof buffer)) == 0) await(deadline);
      input_.append(buffer, size);
    }
  } catch (const ConnectionError& error) {
    fail(error);
  }
}

void Client::await(Instant deadline) {
  if (!os::wait_for(stream_.fd(), stream_.awaited(), std::max(deadline - os::now(), Duration::zero()))) {
    throw ConnectionError(fmt::format("no answer within {} ms", to_millis(timeout_)));
  }
}

void Client::fail(const std::exception& cause) const {
  throw ConnectionError(address_.text() + ": " + cause.what());
}

Address parse_address(const std::string& text) {
  if (const std::optional<Address> address = Address::parse(text)) return *address;
  throw std::invalid_argument("expected HOST:PORT, not '" + text + "'");
}

}  // namespace quorate::client
