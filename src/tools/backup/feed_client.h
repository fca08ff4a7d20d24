// Drives a feed's Reader with blocking connections, each on a thread of its own.
#pragma once

#include <condition_variable>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "replication/feed/reader.h"

namespace quorate::tools {

// The id of that node's cluster. Throws client::Error unless it gives this user a feed.
ClusterId probe_feed(const Address& node, const client::Access& access);

class FeedClient final : feed::Reader::Host {
 public:
  // They are called one at a time, on any thread, and must not throw.
  struct Handlers {
    std::function<void(const feed::Batch&)> take;
    std::function<void(const feed::Loss&)> lost;
    std::function<void(const std::string&)> link_failed;
  };

  FeedClient(feed::Reader::Options options, const client::Access& access,
             const std::vector<feed::Part>& parts, Handlers handlers);
  ~FeedClient() override;  // It may wait a few seconds for a silent node.

 private:
  void open(feed::LinkId link, const Address& node, const std::string& request) override;
  void close(feed::LinkId link) override { std::erase(open_, link); }
  void take(const feed::Batch& batch) override { handlers_.take(batch); }
  void lost(const feed::Loss& loss) override { handlers_.lost(loss); }

  void listen(feed::LinkId link, const Address& node, const std::string& request);
  bool pass_on(feed::LinkId link, client::Client& client);
  void tick();
  void keep_time(const std::stop_token& stop);

  const client::Access& access_;
  const Handlers handlers_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  feed::Reader reader_;
  Instant wake_at_{};
  std::vector<feed::LinkId> open_;
  std::list<std::future<void>> listeners_;
  std::jthread timer_;
};

}  // namespace quorate::tools
