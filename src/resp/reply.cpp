#include "resp/reply.h"

#include "base/numbers.h"

namespace quorate::resp {
namespace {

constexpr std::int64_t kMaxCount = std::int64_t{1} << 40;

bool read_number(std::string_view text, std::int64_t& number) {
  // Nearly all are short counts, which cannot overflow.
  constexpr std::size_t kShort = 9;
  if (!text.empty() && text.size() <= kShort) {
    bool digits = true;
    number = 0;
    for (const char c : text) {
      digits &= c >= '0' && c <= '9';
      number = number * 10 + (c - '0');
    }
    if (digits) return true;
  }
  const auto parsed = parse_decimal<std::int64_t>(text);
  number = parsed.value_or(0);
  return parsed.has_value();
}

// Reads what follows the first line of a string or an aggregate.
ReadStatus read_counted(std::string_view& rest, Token& token) {
  if (!read_number(token.text, token.integer) || token.integer < -1 || token.integer > kMaxCount) {
    return ReadStatus::kMalformed;
  }
  token.text = {};
  if (token.integer == -1) {
    token = {};
  } else if (token.type == Type::kMap) {
    token.integer *= 2;
  } else if (!token.aggregate()) {
    const auto length = static_cast<std::size_t>(token.integer);
    if (rest.size() < length + 2) return ReadStatus::kIncomplete;
    if (rest[length] != '\r' || rest[length + 1] != '\n') return ReadStatus::kMalformed;
    token.text = rest.substr(0, length);
    token.integer = 0;
    rest.remove_prefix(length + 2);
  }
  return ReadStatus::kComplete;
}

// `input` is known to hold a whole reply.
bool build(std::string_view& input, Reply& reply, int depth) {
  Token token;
  read_token(input, token);
  reply = {token.type, std::string(token.text), token.integer, {}};
  if (!token.aggregate()) return true;
  if (depth == kMaxReplyDepth) return false;
  reply.elements.resize(token.integer);
  for (Reply& element : reply.elements) {
    if (!build(input, element, depth + 1)) return false;
  }
  return true;
}

}  // namespace

void append_header(std::string& out, char type, std::size_t count) {
  char text[24] = {type};
  char* end = std::to_chars(text + 1, text + 21, count).ptr;
  *end++ = '\r';
  *end++ = '\n';
  out.append(text, end - text);
}

ReadStatus read_token(std::string_view& input, Token& token) {
  const std::size_t end = input.find('\r');
  if (end == std::string_view::npos || end + 1 == input.size()) return ReadStatus::kIncomplete;
  if (end == 0 || input[end + 1] != '\n') return ReadStatus::kMalformed;
  token = {static_cast<Type>(input.front()), input.substr(1, end - 1), 0};
  std::string_view rest = input.substr(end + 2);
  switch (token.type) {
    case Type::kSimple:
    case Type::kError:
    case Type::kNull:
    case Type::kDouble:
    case Type::kBigNumber:
      break;
    case Type::kBoolean:
      token.integer = token.text == "t" ? 1 : 0;
      break;
    case Type::kInteger:
      if (!read_number(token.text, token.integer)) return ReadStatus::kMalformed;
      break;
    case Type::kBulk:
    case Type::kBlobError:
    case Type::kVerbatim:
    case Type::kArray:
    case Type::kMap:
    case Type::kSet:
    case Type::kPush:
      if (const ReadStatus status = read_counted(rest, token); status != ReadStatus::kComplete) return status;
      break;
    default:
      return ReadStatus::kMalformed;
  }
  input = rest;
  return ReadStatus::kComplete;
}

ReadStatus ReplyScanner::next(std::string_view& input, std::string_view& reply) {
  std::string_view rest = input.substr(scanned_);
  for (Token token; missing_ > 0; --missing_) {
    scanned_ = input.size() - rest.size();
    if (const ReadStatus status = read_token(rest, token); status != ReadStatus::kComplete) return status;
    if (token.aggregate()) missing_ += token.integer;
    if (missing_ > kMaxCount) return ReadStatus::kMalformed;
  }
  reply = input.substr(0, input.size() - rest.size());
  input = rest;
  *this = {};
  return ReadStatus::kComplete;
}

ReadStatus skip_reply(std::string_view& input) {
  std::string_view reply;
  return ReplyScanner().next(input, reply);
}

ReadStatus read_reply(std::string_view& input, Reply& reply) {
  std::string_view rest = input;
  if (const ReadStatus status = skip_reply(rest); status != ReadStatus::kComplete) return status;
  rest = input;
  if (!build(rest, reply, 0)) return ReadStatus::kMalformed;
  input = rest;
  return ReadStatus::kComplete;
}

std::string Reply::describe() const {
  switch (type) {
    case Type::kSimple:
    case Type::kDouble:
    case Type::kBigNumber:
      return text;
    case Type::kError:
    case Type::kBlobError:
      return "-" + text;
    case Type::kInteger:
      return std::to_string(integer);
    case Type::kBulk:
    case Type::kVerbatim:
      return '"' + text + '"';
    case Type::kNull:
      return "nil";
    case Type::kBoolean:
      return integer != 0 ? "true" : "false";
    default:
      break;
  }
  const bool map = type == Type::kMap;
  std::string line = map ? "{" : "[";
  for (std::size_t i = 0; i < elements.size(); ++i) {
    if (i > 0) line += map && i % 2 == 1 ? ": " : ", ";
    line += elements[i].describe();
  }
  return line + (map ? "}" : "]");
}

}  // namespace quorate::resp
