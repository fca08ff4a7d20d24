#include "gateway/forwarding/link_pool.h"

#include <gtest/gtest.h>

#include "gateway/forwarding/request.h"

namespace quorate::gateway {
namespace {

struct MuteSocket final : Socket {
  resp::Buffer& output() override { return buffer; }
  void flush() override {}
  std::size_t unsent_bytes() const override { return 0; }
  bool is_unacknowledged() const override { return false; }
  os::PeerEnd peer_end() const override { return os::PeerEnd::kOpen; }
  void turn_when_written() override {}
  std::size_t backlog_bytes() const override { return 0; }
  std::uint64_t position_after(std::size_t) override { return 0; }
  std::uint64_t arrived() const override { return 0; }
  void offer_input() override {}
  void pause_input(bool) override {}
  bool can_be_passed() const override { return false; }
  bool is_still() const override { return false; }
  void finish() override {}
  void drop() override {}

  resp::Buffer buffer;
};

// A shared link on which a write has only just left.
struct LinkWithAWrite : testing::Test, Host, LinkPool::User {
  LinkWithAWrite() {
    pool.shared_link(profile, links, now());
    links.shared->greeted = true;
    write.sent_as = Command::Kind::kWrite;
    write.last_send.at = now();
    links.shared->in_flight.push_back(&write);
  }
  DataLink* link_for_read() { return pool.quickest_link(profile, links, true, now()); }

  Instant now() override { return Instant(1h); }
  Socket& dial(const Address&, SocketUser&) override { return sockets.emplace_back(); }
  std::uint64_t entropy() override { return 1; }
  void warn(std::string_view) override {}
  void on_link_ready() override {}
  void on_reply(DataLink&, std::string_view) override {}
  void on_notice(DataLink&, const resp::LoadNotice&) override {}
  void on_link_lost(DataLink&, std::string_view) override {}

  std::list<MuteSocket> sockets;
  Options options;
  Stats stats;
  ShardMap map{1};
  Request write;
  Dialler dialler{*this, options, stats, "gateway"};
  LinkPool pool{dialler, map, *this};
  Profile& profile = pool.join(std::make_shared<Login>(), resp::Protocol::kResp2);
  NodeLinks& links = pool.want(profile, *Address::parse("127.0.0.1:7000"), now());
};

TEST_F(LinkWithAWrite, AReadGoesBehindASmallOne) {
  links.shared->request_bytes = 100;
  EXPECT_EQ(link_for_read(), links.shared);
  EXPECT_EQ(sockets.size(), 1U);
}

TEST_F(LinkWithAWrite, AReadWaitsForASecondLinkRatherThanBehindMegabytes) {
  links.shared->request_bytes = 4 << 20;
  ASSERT_EQ(link_for_read(), nullptr);
  EXPECT_EQ(pool.quickest_link(profile, links, false, now()), links.shared);
  links.bypass->greeted = true;
  EXPECT_EQ(link_for_read(), links.bypass);
}

}  // namespace
}  // namespace quorate::gateway
