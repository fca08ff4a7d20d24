#include "net/http_port.h"

#include "net/stream.h"
#include "net/tls.h"
#include "os/clock.h"

namespace quorate::net {

// One request and its response. The peer closes first, since a reset could cost it the response.
class HttpPort::Visit final : public Stream, public std::enable_shared_from_this<Visit> {
 public:
  Visit(Loop& loop, const Pages& pages) : Stream(loop, false), pages_(pages) { turn_after_writes(); }

  Instant deadline() const { return deadline_; }

  void tick(Instant now) {
    if (is_open() && stage_ == Stage::kSending && unsent() == 0) {
      end_output();
      stage_ = Stage::kSent;
    }
    const bool over = input_ended() && (stage_ == Stage::kReading || stage_ == Stage::kSent);
    if (over || now >= deadline_) close();
  }

 private:
  enum class Stage { kReading, kAnswering, kSending, kSent };

  std::size_t on_input(std::string_view bytes) override {
    if (stage_ != Stage::kReading) return bytes.size();
    const auto request = http::Request::parse(bytes);
    if (request.status == http::Request::Status::kIncomplete) return 0;
    stage_ = Stage::kAnswering;
    route(request, [weak = weak_from_this(), head = request.head](const http::Response& response) {
      const std::shared_ptr<Visit> visit = weak.lock();
      if (!visit || !visit->is_open()) return;
      visit->send(response.encoded(head));
      visit->stage_ = Stage::kSending;
    });
    return bytes.size();
  }
  void on_end_of_input() override {}
  void on_broken() override {}

  void route(const http::Request& request, const http::Respond& respond) const {
    if (request.status == http::Request::Status::kMalformed)
      return respond({HTTP_STATUS_BAD_REQUEST, "This port takes only short requests in plain HTTP\n"});
    if (request.path == "/live") return respond({HTTP_STATUS_OK, "live\n"});
    if (request.path == "/ready") return pages_.readiness(respond);
    if (request.path == "/metrics") return respond(pages_.metrics());
    respond({HTTP_STATUS_NOT_FOUND, "Not found. This port has only /live, /ready and /metrics\n"});
  }

  const Pages& pages_;
  const Instant deadline_ = os::now() + kLongestConnection;
  Stage stage_ = Stage::kReading;
};

void HttpPort::accept(os::Fd socket) {
  visits_.emplace_back(std::make_shared<Visit>(loop_, pages_))->open(std::move(socket), nullptr);
}

Instant HttpPort::tick(Instant now) {
  for (const auto& visit : visits_) visit->tick(now);
  visits_.remove_if([](const auto& visit) { return !visit->is_open(); });
  while (visits_.size() > kMaxConnections) visits_.pop_front();
  return visits_.empty() ? kNever : visits_.front()->deadline();
}

}  // namespace quorate::net
