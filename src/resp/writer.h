// Appends replies to a buffer, in whichever protocol the client speaks. Callers describe a reply in RESP3's
// terms; for RESP2 a map becomes a flat array, a double a bulk string, and so on.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

#include "resp/buffer.h"

namespace quorate::resp {

enum class Protocol : std::uint8_t { kResp2 = 2, kResp3 = 3 };

// The shortest text that reads back as `value`, laid out as Redis does: "3", "0.1", "1e+30", "inf".
class DoubleText {
 public:
  explicit DoubleText(double value);
  std::string_view view() const { return {text_, size_}; }

 private:
  char text_[40];
  std::size_t size_;
};

class Writer {
 public:
  // Once it has written about `limit` bytes, the writer starts discarding them, and overflowed() turns true.
  explicit Writer(Buffer& out, Protocol protocol = Protocol::kResp2, std::size_t limit = SIZE_MAX)
      : out_(out), start_(out.size()), limit_(limit), protocol_(protocol) {}

  Protocol protocol() const { return protocol_; }
  bool resp3() const { return protocol_ == Protocol::kResp3; }
  void set_protocol(Protocol protocol) { protocol_ = protocol; }

  void ok() { raw("+OK\r\n"); }
  void simple(std::string_view text) { line('+', text); }
  // `text` starts with its code: "ERR syntax error". Line breaks in it become spaces.
  void error(std::string_view text) { line('-', text); }
  void integer(std::int64_t value) { out_.commit(put_number(room(kNumberRoom), ':', value)); }
  void bulk(std::string_view bytes) {
    if (overflowed_ || bytes.size() > limit_) [[unlikely]]
      return overflow();
    char* at = put_number(room(kNumberRoom + bytes.size() + 2), '$', static_cast<std::int64_t>(bytes.size()));
    if (!bytes.empty()) std::memcpy(at, bytes.data(), bytes.size());
    out_.commit(put_line_end(at + bytes.size()));
  }
  void bulk_or_null(std::optional<std::string_view> bytes) { bytes ? bulk(*bytes) : null(); }
  void bulk_integer(std::int64_t value);
  void real(double value);                // RESP2: a bulk string.
  void real_text(std::string_view text);  // The same, already formatted.
  void boolean(bool value);               // RESP2: 1 or 0.
  void big_number(std::string_view digits);
  void verbatim(std::string_view text, std::string_view format = "txt");
  void null() { resp3() ? raw("_\r\n") : raw("$-1\r\n"); }
  void null_array() { resp3() ? raw("_\r\n") : raw("*-1\r\n"); }

  // Headers. The elements follow; a map's count is of pairs.
  void array(std::size_t count) { header('*', count); }
  void map(std::size_t pairs) { resp3() ? header('%', pairs) : header('*', 2 * pairs); }
  void set(std::size_t count) { header(resp3() ? '~' : '*', count); }
  void push(std::size_t count) { header(resp3() ? '>' : '*', count); }
  template <typename Strings>
  void bulks(const Strings& strings) {
    array(std::size(strings));
    for (const auto& string : strings) bulk(string);
  }

  // For a count that is known only afterwards: take mark(), write the elements, then insert the header.
  std::size_t mark() const { return out_.size(); }
  void array_at(std::size_t mark, std::size_t count) { insert_header(mark, '*', count); }
  void map_at(std::size_t mark, std::size_t pairs) {
    resp3() ? insert_header(mark, '%', pairs) : insert_header(mark, '*', 2 * pairs);
  }
  void set_at(std::size_t mark, std::size_t count) { insert_header(mark, resp3() ? '~' : '*', count); }
  void raw_at(std::size_t mark, std::string_view bytes) {
    if (!overflowed_) out_.replace(mark, 0, bytes);
  }
  // Takes back, or shows, all that was written since `mark`.
  void rewind(std::size_t mark) {
    if (!overflowed_) out_.truncate(mark);
  }
  std::string_view since(std::size_t mark) const { return overflowed_ ? "" : out_.view().substr(mark); }

  // Bytes that are already encoded.
  void raw(std::string_view bytes) {
    if (bytes.size() > limit_) [[unlikely]]
      return overflow();
    char* at = room(bytes.size() + 1);
    if (!bytes.empty()) std::memcpy(at, bytes.data(), bytes.size());
    out_.commit(at + bytes.size());
  }

  // A loop whose length the client chooses must stop when this is true. What was written is then garbage,
  // which the writer's owner replaces with an error.
  bool overflowed() const { return overflowed_; }
  std::size_t limit() const { return limit_; }
  void set_limit(std::size_t limit) { limit_ = limit; }

 private:
  static constexpr std::size_t kNumberRoom = 24;

  static char* put_line_end(char* at) {
    std::memcpy(at, "\r\n", 2);
    return at + 2;
  }
  static char* put_number(char* at, char type, std::int64_t value) {
    *at++ = type;
    const auto small = static_cast<std::uint64_t>(value);
    if (small >= 100) return put_line_end(std::to_chars(at, at + 20, value).ptr);
    if (small >= 10) *at++ = static_cast<char>('0' + small / 10);
    *at++ = static_cast<char>('0' + small % 10);
    return put_line_end(at);
  }
  char* room(std::size_t bytes) { return out_.spare() >= bytes ? out_.end() : make_room(bytes); }
  void header(char type, std::size_t count) {
    out_.commit(put_number(room(kNumberRoom), type, static_cast<std::int64_t>(count)));
  }
  void overflow();
  char* make_room(std::size_t bytes);
  void line(char type, std::string_view text);
  void insert_header(std::size_t mark, char type, std::size_t count);

  Buffer& out_;
  std::size_t start_;
  std::size_t limit_;
  Protocol protocol_;
  bool overflowed_ = false;
};

}  // namespace quorate::resp
