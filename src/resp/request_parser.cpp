#include "resp/request_parser.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/bytes.h"
#include "resp/errors.h"

namespace quorate::resp {
namespace {

using Status = RequestParser::Status;

constexpr std::uint16_t kLineEnd = '\r' | '\n' << 8;
constexpr std::ptrdiff_t kMaxLengthDigits = 18;

Status malformed(Request& request, std::string_view why) {
  request.error = fmt::format("ERR Protocol error: {}", why);
  return Status::kMalformed;
}

// True also if the command's name has yet to arrive.
bool may_be_once(std::string_view input) {
  for (int lines = input.starts_with('*') ? 2 : 0; lines > 0 && !input.empty(); --lines)
    input.remove_prefix(std::min(input.find('\n'), input.size() - 1) + 1);
  input.remove_prefix(std::min(input.find_first_not_of(" \t\"'"), input.size()));
  const auto lower = [](unsigned char letter) { return std::tolower(letter); };
  return std::ranges::equal(input.substr(0, 4), std::string_view("once").substr(0, input.size()), {}, lower);
}

// Limits differ between servers and logins, so an earlier attempt with the same words may have run (S23).
Status too_large(Request& request, std::string_view input, std::string_view why) {
  malformed(request, why);
  if (may_be_once(input)) request.error = refused_repeat(request.error).text;
  return Status::kMalformed;
}

// Reads the digits and line end at `at`, and moves past them if they are all there.
inline Status read_length(const char*& at, const char* end, std::size_t& length) {
  const char* next = at;
  length = 0;
  for (; next != end && static_cast<unsigned char>(*next - '0') < 10; ++next) {
    length = length * 10 + (*next - '0');
  }
  if (next - at > kMaxLengthDigits) return Status::kMalformed;
  if (end - next < 2) return next == end || *next == '\r' ? Status::kIncomplete : Status::kMalformed;
  if (next == at || load<std::uint16_t>(next) != kLineEnd) return Status::kMalformed;
  at = next + 2;
  return Status::kComplete;
}

Status parse_inline(std::string_view input, const RequestLimits& limits, Request& request) {
  const std::size_t end = input.substr(0, limits.inline_bytes).find('\n');
  if (end == std::string_view::npos) {
    return input.size() < limits.inline_bytes ? Status::kIncomplete
                                              : too_large(request, input, "too big inline request");
  }
  if (!split_words(input.substr(0, end), request.unquoted, request.args)) {
    return malformed(request, "unbalanced quotes in request");
  }
  request.size = end + 1;
  return Status::kComplete;
}

// Consumes the escape whose backslash has just been read from a double-quoted word.
char take_escape(std::string_view& line) {
  unsigned char byte = 0;
  if (line.size() >= 3 && line[0] == 'x' &&
      std::from_chars(line.data() + 1, line.data() + 3, byte, 16).ptr == line.data() + 3) {
    line.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char letter = line.front();
  line.remove_prefix(1);
  const std::size_t known = std::string_view("nrtba").find(letter);
  return known == std::string_view::npos ? letter : "\n\r\t\b\a"[known];
}

bool is_space(char c) { return std::isspace(static_cast<unsigned char>(c)) != 0; }

bool take_word(std::string_view& line, std::string& word) {
  char quote = 0;
  while (!line.empty() && (quote != 0 || !is_space(line.front()))) {
    const char c = line.front();
    line.remove_prefix(1);
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      quote = 0;
    } else if (c == '\\' && !line.empty() && (quote == '"' || (quote == '\'' && line.front() == '\''))) {
      word.push_back(take_escape(line));
    } else {
      word.push_back(c);
    }
  }
  return quote == 0;
}

}  // namespace

bool split_words(std::string_view line, std::string& storage, std::vector<std::string_view>& words) {
  storage.clear();
  storage.reserve(line.size());  // Words are never longer than their source, so they stay in place.
  while (!line.empty()) {
    if (is_space(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const std::size_t start = storage.size();
    if (!take_word(line, storage)) return false;
    words.push_back(std::string_view(storage).substr(start));
  }
  return true;
}

Status RequestParser::parse(std::string_view input, const RequestLimits& limits, Request& request) {
  request.args.clear();
  wanted_ = input.size() + 1;
  if (input.empty()) return Status::kIncomplete;
  if (input.front() != '*') [[unlikely]] {
    return parse_inline(input, limits, request);
  }
  const bool resumed = checked_ != 0;
  const Status status = parse_array(input, limits, request);
  if (!resumed || status != Status::kComplete) return status;
  // The input may have moved since the first arguments were checked, so collect them all in one more pass.
  request.args.clear();
  return parse_array(input, limits, request);
}

Status RequestParser::parse_array(std::string_view input, const RequestLimits& limits, Request& request) {
  const char* const begin = input.data();
  const char* const end = begin + input.size();
  const char* at = begin + checked_;
  std::size_t missing = missing_;
  if (checked_ == 0) {
    const bool null = input.size() > 1 && input[1] == '-';
    at += null ? 2 : 1;
    const Status status = read_length(at, end, missing);
    if (status == Status::kIncomplete) return status;
    if (null) missing = 0;
    if (status == Status::kMalformed) return malformed(request, "invalid multibulk length");
    if (missing > limits.arguments) {
      const bool stranger = limits.arguments == kStrangerLimits.arguments;
      return too_large(request, input,
                       stranger ? "unauthenticated multibulk length" : "invalid multibulk length");
    }
  }
  for (; missing > 0 && at != end; --missing) {
    if (*at != '$') return malformed(request, fmt::format("expected '$', got '{}'", *at));
    const char* text = at + 1;
    std::size_t length = 0;
    const Status status = read_length(text, end, length);
    if (status == Status::kIncomplete) break;
    if (status == Status::kMalformed) return malformed(request, "invalid bulk length");
    if (length > limits.argument_bytes) {
      const bool stranger = limits.arguments == kStrangerLimits.arguments;
      return too_large(request, input, stranger ? "unauthenticated bulk length" : "invalid bulk length");
    }
    const std::size_t through = (text - begin) + length + 2;
    if (through > limits.request_bytes) return too_large(request, input, "too big request");
    if (through > input.size()) {
      wanted_ = through;
      break;
    }
    if (load<std::uint16_t>(text + length) != kLineEnd) return malformed(request, "invalid CRLF in request");
    request.args.emplace_back(text, length);
    at = begin + through;
  }
  missing_ = static_cast<std::uint32_t>(missing);
  checked_ = missing == 0 ? 0 : static_cast<std::uint32_t>(at - begin);
  request.size = at - begin;
  return missing == 0 ? Status::kComplete : Status::kIncomplete;
}

}  // namespace quorate::resp
