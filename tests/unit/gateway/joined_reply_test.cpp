#include "gateway/core/joined_reply.h"

#include <gtest/gtest.h>

#include "gateway/server/outbox.h"

namespace quorate::gateway {
namespace {

JoinedReply quoting_both(const std::string& first, const std::string& second) {
  JoinedReply reply({first, second});
  Joiner joiner(reply, resp::Protocol::kResp2, SIZE_MAX);
  joiner.quote(reply.parts()[1]);
  joiner.quote(reply.parts()[0]);
  joiner.integer(7);
  joiner.quote(reply.parts()[1]);
  return reply;
}

TEST(JoinedReply, GivesTheSameBytesInPortionsOfAnySize) {
  const std::string first(40, 'a'), second = "a part that is long enough to be quoted";
  const std::string whole = second + first + ":7\r\n" + second;
  for (std::size_t portion = 1; portion <= whole.size(); ++portion) {
    JoinedReply reply = quoting_both(first, second);
    resp::Buffer out;
    for (std::size_t taken = 0; taken < whole.size(); taken += portion) {
      ASSERT_EQ(reply.size(), whole.size() - taken);
      reply.take(out, portion);
    }
    ASSERT_EQ(out.view(), whole);
  }
}

TEST(Outbox, KeepsLaterOutputBehindAReplyAndFreesThatOnceItHasGone) {
  const std::string large(Outbox::kPortion, 'a');
  Outbox outbox;
  outbox.add(quoting_both(large, ""));
  EXPECT_LT(outbox.memory(), large.size() + 100);
  outbox.tail().append(large);
  resp::Buffer out;
  outbox.take_portion(out);
  outbox.take_portion(out);
  EXPECT_EQ(outbox.memory(), large.size());
  outbox.tail().append("end");
  outbox.take_portion(out);
  EXPECT_TRUE(outbox.empty());
  EXPECT_TRUE(out.view() == large + ":7\r\n" + large + "end");
}

}  // namespace
}  // namespace quorate::gateway
