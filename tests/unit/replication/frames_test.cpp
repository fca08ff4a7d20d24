#include "replication/frames.h"

#include <gtest/gtest.h>

namespace quorate::replication::wire {
namespace {

std::string framed(const std::string& body) {
  std::string bytes;
  ByteWriter(bytes).fixed(static_cast<std::uint32_t>(body.size()));
  return bytes + body;
}

TEST(Reader, OnlyTheLastPartOfABatchHasItsRound) {
  std::string stream;
  for (int i = 0; i < 100; ++i) stream += std::to_string(i);
  const std::string sent = framed(encoded(Frame(Batch{Round(7), Offset{300}, true})) + stream) +
                           framed(encoded(Frame(Receipt{5})));
  for (std::size_t step = 1; step <= sent.size(); ++step) {
    Reader reader(16);
    std::string waiting;
    std::string taken;
    int rounds = 0;
    int receipts = 0;
    for (std::size_t at = 0; at < sent.size(); at += step) {
      std::string_view rest = waiting.append(sent, at, step);
      while (const std::optional<Frame> frame = reader.next(rest)) {
        receipts += std::holds_alternative<Receipt>(*frame);
        const auto* batch = std::get_if<Batch>(&*frame);
        if (batch == nullptr) continue;
        taken += batch->bytes;
        rounds += batch->round == Round(7);
        EXPECT_EQ(batch->round == Round(7), taken == stream);
        EXPECT_EQ(batch->sync, taken == stream);
      }
      ASSERT_FALSE(reader.malformed());
      EXPECT_LT(rest.size(), 16);
      waiting = std::string(rest);
    }
    EXPECT_EQ(taken, stream);
    EXPECT_EQ(rounds, 1);
    EXPECT_EQ(receipts, 1);
  }
}

TEST(Reader, SkipsTheFramesAndFieldsOfALaterRelease) {
  const std::string later_frame = framed(encoded(std::variant_size_v<Frame>) + "anything");
  const std::string later_batch =
      encoded(Frame(Batch{}).index()) + encoded(std::string("\7\1\1\1\1\1\1\1 a new field"));
  const std::string sent = later_frame + later_frame + framed(later_batch + "stream") + later_frame;
  Reader reader(16);
  std::string_view rest = sent;
  const auto batch = std::get<Batch>(reader.next(rest).value());
  EXPECT_EQ(batch.round, Round(7));
  EXPECT_EQ(batch.bytes, "stream");
  EXPECT_FALSE(reader.next(rest));
  EXPECT_FALSE(reader.malformed());
  EXPECT_TRUE(rest.empty());
}

TEST(Reader, ABatchWhoseSizesDisagreeYieldsNothing) {
  std::string sent = framed(encoded(Frame(Batch{})) + std::string(100, 'x'));
  sent[5] = 120;  // The length of its fields.
  Reader reader(16);
  std::string_view part = std::string_view(sent).substr(0, 50);
  EXPECT_FALSE(reader.next(part));
  std::string_view whole = sent;
  EXPECT_FALSE(reader.next(whole));
  EXPECT_TRUE(reader.malformed());
}

}  // namespace
}  // namespace quorate::replication::wire
