// A server that stores nothing, to show what the sockets alone cost. It gives `quorate bench --workload get`
// the answers that it expects by echoing the last value set, with the requested key's tag in it.
#include <fmt/core.h>
#include <sys/epoll.h>

#include <unordered_map>

#include "os/socket.h"
#include "resp/request_parser.h"

namespace quorate {
namespace {

struct Client {
  os::Fd socket;
  std::string input;
};

class Floor {
 public:
  explicit Floor(const Address& address)
      : address_(address), listener_(os::listen_tcp(os::Endpoint::resolve(address))) {
    watch(listener_.get());
  }

  [[noreturn]] void run() {
    for (epoll_event events[256];;) {
      const int count = ::epoll_wait(epoll_.get(), events, std::size(events), -1);
      for (int event = 0; event < count; ++event) {
        if (const int fd = events[event].data.fd; fd != listener_.get()) {
          if (!serve(clients_[fd])) clients_.erase(fd);
        } else if (os::Fd socket = os::accept_tcp(fd)) {
          watch(socket.get());
          Client& client = clients_[socket.get()];
          client.socket = std::move(socket);
        }
      }
    }
  }

 private:
  void watch(int fd) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
    os::checked(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watching a socket");
  }

  bool serve(Client& client) {
    char buffer[64 << 10];
    const ssize_t size = ::recv(client.socket.get(), buffer, sizeof buffer, 0);
    if (size <= 0) return false;
    std::string_view left = client.input.append(buffer, size);
    output_.clear();
    while (resp::RequestParser().parse(left, {}, request_) == resp::RequestParser::Status::kComplete) {
      if (!request_.args.empty()) answer(request_.args);
      left.remove_prefix(request_.size);
    }
    client.input.erase(0, client.input.size() - left.size());
    return ::send(client.socket.get(), output_.data(), output_.size(), MSG_NOSIGNAL) == std::ssize(output_);
  }

  void answer(resp::Args args) {
    if (args[0] == "GET" && args.size() == 2 && args[1].size() == 20 && !value_.empty()) {
      output_ += value_;
      args[1].copy(&output_[output_.size() - value_.size() + tag_at_], 8, 5);
    } else if (args[0] == "CLUSTER") {
      output_ +=
          fmt::format("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+{}\r\n:{}\r\n", address_.host, address_.port);
    } else {
      if (args[0] == "SET" && args.size() > 2 && args[2].size() >= 16) {
        value_ = fmt::format("${}\r\n{}\r\n", args[2].size(), args[2]);
        tag_at_ = value_.find('\n') + 1 + 8;
      }
      output_ += "+OK\r\n";
    }
  }

  Address address_;
  os::Fd listener_;
  os::Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::unordered_map<int, Client> clients_;
  resp::Request request_;
  std::string output_;
  std::string value_;  // As a reply.
  std::size_t tag_at_ = 0;
};

}  // namespace
}  // namespace quorate

int main(int argc, char** argv) {
  const auto address =
      argc == 2 ? quorate::Address::parse(fmt::format("127.0.0.1:{}", argv[1])) : std::nullopt;
  if (address) quorate::Floor(*address).run();
  fmt::print("floor PORT\n");
  return 2;
}
