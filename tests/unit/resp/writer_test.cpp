#include "resp/writer.h"

#include <gtest/gtest.h>

#include <cmath>

#include "resp/reply.h"

namespace quorate::resp {
namespace {

std::string sample(Protocol protocol) {
  Buffer out;
  Writer writer(out, protocol);
  const std::size_t mark = writer.mark();
  writer.map(1);
  writer.bulk("k");
  writer.real(1.5);
  writer.null();
  writer.boolean(true);
  writer.error("ERR two\r\nlines");
  writer.integer(INT64_MIN);
  writer.verbatim("text");
  writer.array_at(mark, 6);
  return std::string(out.view());
}

std::string described(std::string_view bytes) {
  Reply reply;
  EXPECT_EQ(read_reply(bytes, reply), ReadStatus::kComplete);
  EXPECT_EQ(bytes, "");
  return reply.describe();
}

TEST(Writer, SpeaksBothProtocols) {
  EXPECT_EQ(described(sample(Protocol::kResp2)),
            R"([["k", "1.5"], nil, 1, -ERR two  lines, -9223372036854775808, "text"])");
  EXPECT_EQ(described(sample(Protocol::kResp3)),
            R"([{"k": 1.5}, nil, true, -ERR two  lines, -9223372036854775808, "txt:text"])");
}

TEST(Writer, LaysOutDoublesAsRedisDoes) {
  const std::pair<double, std::string_view> cases[] = {{0, "0"},
                                                       {-0.0, "-0"},
                                                       {3, "3"},
                                                       {0.1, "0.1"},
                                                       {-12.25, "-12.25"},
                                                       {1e30, "1e+30"},
                                                       {1e-7, "1e-7"},
                                                       {0.001, "0.001"},
                                                       {-INFINITY, "-inf"},
                                                       {1.5e300, "1.5e+300"},
                                                       {1e17, "100000000000000000"}};
  for (const auto& [value, text] : cases) EXPECT_EQ(DoubleText(value).view(), text);
}

TEST(Writer, StaysNearItsLimitAndKeepsEarlierReplies) {
  Buffer out;
  out.append("+OK\r\n");
  Writer writer(out, Protocol::kResp2, 1000);
  for (int i = 0; i < 10000; ++i) writer.bulk("some bytes");
  EXPECT_TRUE(writer.overflowed());
  EXPECT_LE(out.capacity(), 2100);
  EXPECT_TRUE(out.view().starts_with("+OK\r\n"));
}

TEST(Reply, EveryPrefixIsIncomplete) {
  const std::string whole = sample(Protocol::kResp3);
  for (std::size_t size = 0; size < whole.size(); ++size) {
    std::string_view input(whole.data(), size);
    EXPECT_EQ(skip_reply(input), ReadStatus::kIncomplete);
    EXPECT_EQ(input.size(), size);
  }
}

TEST(Reply, RefusesNonsenseAndDeepNesting) {
  std::string deep;
  for (int i = 0; i <= kMaxReplyDepth; ++i) deep += "*1\r\n";
  for (const std::string& bytes : {deep + ":1\r\n", std::string("?\r\n"), std::string("$1\r\nabc\r\n")}) {
    std::string_view input = bytes;
    Reply reply;
    EXPECT_EQ(read_reply(input, reply), ReadStatus::kMalformed);
  }
}

}  // namespace
}  // namespace quorate::resp
