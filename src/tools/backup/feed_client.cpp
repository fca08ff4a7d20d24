#include "tools/backup/feed_client.h"

#include <functional>

#include "os/clock.h"

namespace quorate::tools {
namespace {

constexpr Duration kTimeToOpenFeed = 3s;

}  // namespace

// A cursor of no cluster gets the greeting, and then only a loss.
ClusterId probe_feed(const Address& node, const client::Access& access) {
  const feed::Request request{.parts = {{SlotSet(0, 0), feed::Cursor()}}};
  const std::optional<feed::Frame> frame =
      decoded<feed::Frame>(client::Client(node, access, kTimeToOpenFeed)
                               .demand({"QUORATE", "EXPORT", "FEED", encoded(request)})
                               .text);
  if (!frame || !std::holds_alternative<feed::Greeting>(*frame))
    throw client::RefusedError(node.text() + " gave a malformed answer");
  return std::get<feed::Greeting>(*frame).cluster;
}

FeedClient::FeedClient(feed::Reader::Options options, const client::Access& access,
                       const std::vector<feed::Part>& parts, Handlers handlers)
    : access_(access), handlers_(std::move(handlers)), reader_(std::move(options), *this) {
  for (const feed::Part& part : parts)
    part.cursor ? reader_.resume(part.slots, *part.cursor) : reader_.copy(part.slots);
  timer_ = std::jthread(std::bind_front(&FeedClient::keep_time, this));
}

FeedClient::~FeedClient() {
  timer_ = {};
  {
    const std::lock_guard lock(mutex_);
    open_.clear();
  }
  listeners_.clear();
}

void FeedClient::keep_time(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
    const Instant due = wake_at_ = std::min(reader_.tick(os::now()), os::now() + 1s);
    wake_.wait_for(lock, stop, due - os::now(), [&] { return wake_at_ < due; });
  }
}

void FeedClient::tick() {
  if (const Instant due = reader_.tick(os::now()); due < wake_at_) {
    wake_at_ = due;
    wake_.notify_one();
  }
}

void FeedClient::open(feed::LinkId link, const Address& node, const std::string& request) {
  listeners_.remove_if(
      [](const std::future<void>& each) { return each.wait_for(0s) == std::future_status::ready; });
  open_.push_back(link);
  listeners_.push_back(std::async(std::launch::async, &FeedClient::listen, this, link, node, request));
}

void FeedClient::listen(feed::LinkId link, const Address& node, const std::string& request) try {
  client::Client client(node, access_, kTimeToOpenFeed);
  const resp::Reply greeting = client.demand({"QUORATE", "EXPORT", "FEED", request});
  {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(open_, link) != 0) reader_.received(link, greeting.text, os::now());
  }
  while (pass_on(link, client)) {
    while (!client.has_input(feed::kKeepAlive)) {
      const std::lock_guard lock(mutex_);
      if (std::ranges::count(open_, link) == 0) return;
    }
    client.read_more();
  }
} catch (const std::runtime_error& error) {
  const std::lock_guard lock(mutex_);
  if (std::erase(open_, link) == 0) return;
  handlers_.link_failed(error.what());
  reader_.link_closed(link, os::now());
  tick();
}

// Takes the whole frames that have come. False once the link is closed.
bool FeedClient::pass_on(feed::LinkId link, client::Client& client) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(open_, link) == 0) return false;
  std::string_view input = client.unread();
  resp::Token token;
  for (resp::ReadStatus status{};
       (status = resp::read_token(input, token)) != resp::ReadStatus::kIncomplete;) {
    if (std::ranges::count(open_, link) == 0) break;
    if (status == resp::ReadStatus::kMalformed || token.type != resp::Type::kBulk)
      throw client::RefusedError(client.address().text() + ": " + std::string(token.text));
    reader_.received(link, token.text, os::now());
  }
  client.consume(client.unread().size() - input.size());
  reader_.heard(link, os::now());
  tick();
  return std::ranges::count(open_, link) != 0;
}

}  // namespace quorate::tools
