#include "resp/request_parser.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "resp/reply.h"

namespace quorate::resp {
namespace {

using Status = RequestParser::Status;
using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

std::string error_of(std::string_view input, const RequestLimits& limits = {}) {
  Request request;
  EXPECT_EQ(RequestParser().parse(input, limits, request), Status::kMalformed) << input;
  return request.error.substr(request.error.find("error: ") + 7);
}

TEST(RequestParser, TakesOneRequestOfAPipeline) {
  Request request;
  const std::string_view input = "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n";
  ASSERT_EQ(RequestParser().parse(input, {}, request), Status::kComplete);
  EXPECT_THAT(request.args, ElementsAre("GET", ""));
  EXPECT_EQ(input.substr(request.size), "*1\r\n");
}

TEST(RequestParser, ResumesWhereverTheInputIsCutAndMoved) {
  Random random(1);
  RequestParser parser;
  Request request;
  for (int round = 0; round < 500; ++round) {
    std::vector<std::string> args(1 + random.below(12));
    for (std::string& arg : args) arg.assign(random.below(30), "\r\n$*x"[random.below(5)]);
    std::string whole;
    append_request(whole, args);
    for (std::size_t size = 0; size < whole.size(); size += 1 + random.below(9)) {
      ASSERT_EQ(parser.parse(whole.substr(0, size), {}, request), Status::kIncomplete);
      ASSERT_GT(parser.wanted(), size);
      ASSERT_LE(parser.wanted(), whole.size());
    }
    ASSERT_EQ(parser.parse(whole, {}, request), Status::kComplete);
    ASSERT_THAT(request.args, ElementsAreArray(args));
    ASSERT_EQ(request.size, whole.size());
  }
}

TEST(RequestParser, SplitsInlineRequests) {
  Request request;
  ASSERT_EQ(RequestParser().parse("  set \"a\\x41\\n\" 'it\\'s' \"\"\r\nnext", {}, request),
            Status::kComplete);
  EXPECT_THAT(request.args, ElementsAre("set", "aA\n", "it's", ""));
}

TEST(RequestParser, SkipsEmptyRequests) {
  for (const std::string_view input : {"\r\n", "*0\r\n", "*-10\r\n"}) {
    Request request;
    ASSERT_EQ(RequestParser().parse(input, {}, request), Status::kComplete);
    EXPECT_TRUE(request.args.empty());
    EXPECT_EQ(request.size, input.size());
  }
}

TEST(RequestParser, NamesWhatIsWrong) {
  EXPECT_EQ(error_of("*x\r\n"), "invalid multibulk length");
  EXPECT_EQ(error_of("*3000000000\r\n"), "invalid multibulk length");
  EXPECT_EQ(error_of("*1\r\nfoo"), "expected '$', got 'f'");
  EXPECT_EQ(error_of("*1\r\n$-1\r\n"), "invalid bulk length");
  EXPECT_EQ(error_of("*1\r\n$2000000000\r\n"), "invalid bulk length");
  EXPECT_EQ(error_of("*1\r\n$" + std::string(30, '0')), "invalid bulk length");
  EXPECT_EQ(error_of("*1\r\n$1\r\nabc"), "invalid CRLF in request");
  EXPECT_EQ(error_of("get \"a\r\n"), "unbalanced quotes in request");
  EXPECT_EQ(error_of(std::string(70000, 'a')), "too big inline request");
  EXPECT_EQ(error_of("*2\r\n$5\r\nhello\r\n$9\r\n", {.request_bytes = 20}), "too big request");
  EXPECT_EQ(error_of("*11\r\n", kStrangerLimits), "unauthenticated multibulk length");
  EXPECT_EQ(error_of("*1\r\n$20000\r\n", kStrangerLimits), "unauthenticated bulk length");
}

TEST(RequestParser, LeavesARequestInDoubtThatIsTooLargeAndMayBeAOnce) {
  const auto is_in_doubt = [](std::string_view input) {
    Request request;
    EXPECT_EQ(RequestParser().parse(input, kStrangerLimits, request), Status::kMalformed) << input;
    return request.error.starts_with("INDOUBT");
  };
  const std::string_view once = "*11\r\n$4\r\nOnce\r\n$1\r\n";
  for (std::size_t size = 5; size <= once.size(); ++size) EXPECT_TRUE(is_in_doubt(once.substr(0, size)));
  EXPECT_TRUE(is_in_doubt(" once " + std::string(20000, 'a')));
  EXPECT_FALSE(is_in_doubt("*11\r\n$4\r\nH"));
  EXPECT_FALSE(is_in_doubt("*2\r\n$4\r\nONCE\r\n$x\r\n"));
}

}  // namespace
}  // namespace quorate::resp
