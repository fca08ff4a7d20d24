#include "resp/writer.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace quorate::resp {
namespace {

char* put(char* at, std::string_view text) { return std::copy(text.begin(), text.end(), at); }

// Lays out digits * 10^exponent, plainly unless that takes many zeros.
char* put_decimal(char* at, std::string_view digits, int exponent) {
  const int count = static_cast<int>(digits.size());
  const int leading = exponent + count - 1;
  if (exponent >= 0 && leading < count + 7) return std::fill_n(put(at, digits), exponent, '0');
  if (exponent < 0 && (exponent > -7 || std::abs(leading) < 4)) {
    if (leading < 0) return put(std::fill_n(put(at, "0."), -leading - 1, '0'), digits);
    return put(put(put(at, digits.substr(0, leading + 1)), "."), digits.substr(leading + 1));
  }
  *at++ = digits.front();
  if (count > 1) at = put(put(at, "."), digits.substr(1));
  return fmt::format_to(at, FMT_COMPILE("e{:+}"), leading);
}

char* put_double(char* at, double value) {
  if (std::isnan(value)) return put(at, "nan");
  if (std::signbit(value)) *at++ = '-';
  value = std::abs(value);
  if (std::isinf(value)) return put(at, "inf");
  if (value <= 0x1p62 && static_cast<double>(static_cast<std::int64_t>(value)) == value) {
    return std::to_chars(at, at + 20, static_cast<std::int64_t>(value)).ptr;
  }
  char text[32];  // "d.ddde+xx" or "de+xx"
  char* const end = std::to_chars(text, std::end(text), value, std::chars_format::scientific).ptr;
  char* const mark = std::find(text, end, 'e');
  int leading = 0;
  std::from_chars(mark + (mark[1] == '+' ? 2 : 1), end, leading);
  char* first = text;
  if (text[1] == '.') *++first = text[0];
  const std::string_view digits(first, mark);
  return put_decimal(at, digits, leading - static_cast<int>(digits.size()) + 1);
}

}  // namespace

DoubleText::DoubleText(double value) : size_(put_double(text_, value) - text_) {}

void Writer::bulk_integer(std::int64_t value) {
  const fmt::format_int text(value);
  bulk({text.data(), text.size()});
}

void Writer::real(double value) { real_text(DoubleText(value).view()); }

void Writer::real_text(std::string_view text) { resp3() ? line(',', text) : bulk(text); }

void Writer::boolean(bool value) { resp3() ? raw(value ? "#t\r\n" : "#f\r\n") : integer(value ? 1 : 0); }

void Writer::big_number(std::string_view digits) { resp3() ? line('(', digits) : bulk(digits); }

void Writer::verbatim(std::string_view text, std::string_view format) {
  if (!resp3()) return bulk(text);
  header('=', text.size() + 4);
  std::string label = "   :";
  format.copy(label.data(), 3);
  raw(label);
  raw(text);
  raw("\r\n");
}

void Writer::overflow() {
  overflowed_ = true;
  out_.truncate(start_);
}

char* Writer::make_room(std::size_t bytes) {
  if (out_.size() - start_ + bytes > limit_) overflow();
  // The limit is checked only here, so the buffer must not grow past it.
  return out_.room(bytes, start_ + std::min(limit_, SIZE_MAX - start_));
}

void Writer::line(char type, std::string_view text) {
  char* at = room(text.size() + 3);
  *at++ = type;
  for (const char c : text) *at++ = c == '\r' || c == '\n' ? ' ' : c;
  out_.commit(put_line_end(at));
}

void Writer::insert_header(std::size_t mark, char type, std::size_t count) {
  if (overflowed_) return;
  char text[kNumberRoom];
  out_.replace(mark, 0, {text, put_number(text, type, static_cast<std::int64_t>(count))});
}

}  // namespace quorate::resp
