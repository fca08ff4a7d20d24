// The client's side of the protocol: encoding requests and reading RESP2 or RESP3 replies.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::resp {

// Appends a request made of any range of strings.
void append_header(std::string& out, char type, std::size_t count);
template <typename Strings = std::initializer_list<std::string_view>>
void append_request(std::string& out, const Strings& args) {
  append_header(out, '*', std::size(args));
  for (const std::string_view arg : args) {
    append_header(out, '$', arg.size());
    out.append(arg).append("\r\n");
  }
}

enum class Type : char {
  kSimple = '+',
  kError = '-',
  kBlobError = '!',  // Only gateways get it: see write_refusal().
  kInteger = ':',
  kBulk = '$',
  kNull = '_',  // RESP2's null string and null array too.
  kDouble = ',',
  kBoolean = '#',
  kBigNumber = '(',
  kVerbatim = '=',  // Its text starts with a format, such as "txt:".
  kArray = '*',
  kMap = '%',
  kSet = '~',
  kPush = '>',
};

enum class ReadStatus { kComplete, kIncomplete, kMalformed };

// A scalar, or the header of an aggregate.
struct Token {
  Type type = Type::kNull;
  std::string_view text;     // Of a string, error, double or big number. Points into the input.
  std::int64_t integer = 0;  // An integer, a boolean, or how many values follow (two for each pair of a map).

  bool aggregate() const {
    return type == Type::kArray || type == Type::kMap || type == Type::kSet || type == Type::kPush;
  }
};

// A whole reply that owns its contents.
struct Reply {
  Type type = Type::kNull;
  std::string text;
  std::int64_t integer = 0;
  std::vector<Reply> elements;  // A map's keys and values alternate.

  bool is_error() const { return type == Type::kError; }
  bool is_null() const { return type == Type::kNull; }
  // One line for people and tests: OK, "bulk", 7, nil, -ERR why, 1.5, true, [a, b], {key: value}.
  std::string describe() const;
  friend bool operator==(const Reply&, const Reply&) = default;
};

inline constexpr int kMaxReplyDepth = 128;

// Each removes what it read from `input`, and leaves `input` alone unless it returns kComplete.
// Only read_reply allocates.
ReadStatus read_token(std::string_view& input, Token& token);
ReadStatus skip_reply(std::string_view& input);
ReadStatus read_reply(std::string_view& input, Reply& reply);

// Cuts a stream into whole replies, and reads each byte once however many pieces a reply comes in.
class ReplyScanner {
 public:
  // Moves one reply from `input` to `reply`. After kIncomplete, the next input must start with the same
  // reply.
  ReadStatus next(std::string_view& input, std::string_view& reply);

 private:
  std::size_t scanned_ = 0;
  std::int64_t missing_ = 1;
};

}  // namespace quorate::resp
