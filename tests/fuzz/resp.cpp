// The client protocol, in both directions.
#include "base/check.h"
#include "fuzz/target.h"
#include "resp/reply.h"
#include "resp/request_parser.h"

namespace quorate::fuzz {
namespace {

using Status = resp::RequestParser::Status;

// The requests in `input` when it arrives `step` bytes at a time, and then the error, if any.
std::vector<std::vector<std::string>> requests_in(std::string_view input, std::size_t step) {
  std::vector<std::vector<std::string>> found;
  resp::RequestParser parser;
  resp::Request request;
  for (std::size_t arrived = step; !input.empty();) {
    const std::string exact(input.substr(0, arrived));  // So that a sanitizer sees any read past the end.
    const Status status = parser.parse(exact, {}, request);
    if (status == Status::kComplete) {
      QUORATE_CHECK(request.size > 0 && request.size <= exact.size());
      found.emplace_back(request.args.begin(), request.args.end());
      input.remove_prefix(request.size);
      arrived = step;
    } else if (status == Status::kMalformed) {
      found.push_back({"malformed"});
      break;
    } else if (arrived >= input.size()) {
      break;
    } else {
      arrived += step;
    }
  }
  return found;
}

void parse_requests(std::string_view input) {
  QUORATE_CHECK(requests_in(input, input.size()) == requests_in(input, 1 + input.size() % 7));
}

std::vector<std::string> request_seeds() {
  std::string pipeline;
  resp::append_request(pipeline, {"SET", "{trip:7}:fare", "12.50", "PX", "30000"});
  resp::append_request(pipeline, {"GET", ""});
  return {pipeline, "set key \"two\\x20words\" 'it\\'s'\r\nping\n\r\n", "*0\r\n*-1\r\n"};
}

void parse_replies(std::string_view input) {
  for (resp::Reply reply;; reply = {}) {
    std::string_view skipped = input;
    const resp::ReadStatus skip = resp::skip_reply(skipped);
    if (resp::read_reply(input, reply) != resp::ReadStatus::kComplete) return;
    QUORATE_CHECK(skip == resp::ReadStatus::kComplete && skipped.size() == input.size());
    reply.describe();
  }
}

std::vector<std::string> reply_seeds() {
  return {"+OK\r\n-MOVED 7 a:1\r\n:-12\r\n$3\r\nabc\r\n$-1\r\n*-1\r\n",
          "%1\r\n+key\r\n~2\r\n,1.5\r\n#t\r\n>2\r\n_\r\n(12345678901234567890\r\n=7\r\ntxt:abc\r\n"};
}

}  // namespace

const Target kRequests{parse_requests, request_seeds};
const Target kReplies{parse_replies, reply_seeds};

}  // namespace quorate::fuzz
