// Splits a client's bytes into requests: arrays of bulk strings, or inline lines as typed into a terminal.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::resp {

// A command's name and arguments.
using Args = std::span<const std::string_view>;

inline constexpr std::size_t kMaxArguments = 1 << 20;

struct RequestLimits {
  std::size_t arguments = kMaxArguments;
  std::size_t argument_bytes = 512 << 20;
  std::size_t request_bytes = 1 << 30;
  std::size_t inline_bytes = 64 << 10;
};

// For a client that has yet to authenticate.
inline constexpr RequestLimits kStrangerLimits{10, 16 << 10, 64 << 10, 16 << 10};

// One parsed request. Reuse it, so that parsing allocates nothing; do not move it while `args` is in use.
struct Request {
  std::vector<std::string_view> args;  // Into the input, or into `unquoted`. Empty for a blank line.
  std::size_t size = 0;                // How much of the input it took.
  std::string unquoted;
  std::string error;  // After kMalformed: the error to send before closing the connection.
};

// One for each connection. It never changes the input, so a request that had to wait can be parsed again.
class RequestParser {
 public:
  enum class Status { kComplete, kIncomplete, kMalformed };

  // `input` starts at a request's first byte. After kIncomplete the parser remembers how far it got, so the
  // next input must start with that same request, at any address, unless reset() is called.
  Status parse(std::string_view input, const RequestLimits& limits, Request& request);
  void reset() { *this = {}; }

  // After kIncomplete: the request is at least this long.
  std::size_t wanted() const { return wanted_; }

 private:
  Status parse_array(std::string_view input, const RequestLimits& limits, Request& request);

  std::uint32_t checked_ = 0;  // The bytes of an incomplete request that hold whole arguments.
  std::uint32_t missing_ = 0;  // The arguments after those.
  std::size_t wanted_ = 0;
};

// Splits a line into words, honouring quotes and backslash escapes. The words point into `storage`.
// Returns false if a quote is unbalanced.
bool split_words(std::string_view line, std::string& storage, std::vector<std::string_view>& words);

}  // namespace quorate::resp
