// Runs commands against a keyspace as a server would, with a clock that the test moves. Every entry is
// applied to a follower too, which must end up identical.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "commands/executor.h"
#include "keyspace/keyspace.h"
#include "resp/reply.h"

namespace quorate::commands {

class CommandTest : public ::testing::Test, public Host {
 public:
  // Replies are shown as resp::Reply::describe does. Several are joined by " | ", and none is "".
  class Client : public Session {
   public:
    explicit Client(CommandTest& test) : test_(test) {}

    // `line` is split as an inline command is, so it may quote: set key 'two words'.
    std::string run(std::string_view line);
    std::string run_args(const std::vector<std::string>& args);
    resp::Reply reply_to(const std::vector<std::string>& args);
    // What has arrived since the last reply, for a client that is blocked or subscribed.
    std::string take_reply();

    resp::Buffer output;
    bool disconnected = false;

   private:
    void send(const std::vector<std::string>& args);

    CommandTest& test_;
  };

  static constexpr std::int64_t kStartMillis = 1'800'000'000'000;

  CommandTest();
  ~CommandTest() override;

  Client& client();  // A new connection.
  std::string run(std::string_view line) { return first().run(line); }
  std::string run_args(const std::vector<std::string>& args) { return first().run_args(args); }
  resp::Reply reply_to(const std::vector<std::string>& args) { return first().reply_to(args); }
  void advance(std::int64_t millis);
  std::int64_t now_ms() const { return kStartMillis + elapsed_ms_; }
  // Requests for other slots get "-MOVED".
  void serve(Tenure tenure, const SlotSet& slots);

  Instant clock() override { return Instant(1ms * elapsed_ms_) + (clock_drift_ += clock_step); }
  bool out_of_memory() override { return memory_full || db.used_bytes() > memory_limit; }
  std::optional<resp::Reason> shortage() override {
    return disk_full ? std::optional(resp::Reason::kOutOfDisk) : std::nullopt;
  }
  bool is_open(std::optional<Slot> slot, bool /*write*/) override {
    return slot ? db.served().contains(*slot) && !stopped.contains(*slot) : stopped.empty();
  }
  void push(Session& session, std::string_view message) override;
  bool pass_to_hub(const Message& message, bool may_leave) override;
  void disconnect(Session& session) override { static_cast<Client&>(session).disconnected = true; }
  void log(std::string_view line) override { logged.emplace_back(line); }

  keyspace::Keyspace db;
  keyspace::Keyspace follower;
  Executor executor{db, *this, {}};

  bool memory_full = false;
  bool disk_full = false;
  std::size_t memory_limit = SIZE_MAX;  // For this keyspace and the follower together.
  SlotSet stopped;
  Duration clock_step{};  // Added by each reading of clock().
  std::vector<std::string> broadcasts;
  std::vector<std::string> logged;
  // Of the last request that ran.
  Need last_need;
  std::string last_entries;
  std::optional<std::vector<std::uint64_t>> last_footprint;
  bool last_wrote = false;

 private:
  Client& first() { return first_ != nullptr ? *first_ : *(first_ = &client()); }
  void dispatch(Client& client, const Prepared& request);
  void run_woken();

  std::deque<Client> clients_;
  Client* first_ = nullptr;
  std::int64_t elapsed_ms_ = 0;
  Duration clock_drift_{};
};

}  // namespace quorate::commands
