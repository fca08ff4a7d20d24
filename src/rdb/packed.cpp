#include "rdb/packed.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>

#include "base/numbers.h"

namespace quorate::rdb {
namespace {

constexpr std::uint8_t kEnd = 0xff;

// Both begin with their size, and end in a marker.
Cursor elements_of(std::string_view whole, Packing packing) {
  Cursor bytes(whole);
  require(bytes.little_endian<std::uint32_t>() == whole.size());
  bytes.raw(packing == Packing::kListpack ? 2 : 6);  // The count, and a ziplist's place of its last element.
  const Cursor elements(bytes.raw(bytes.left() - 1));
  require(bytes.byte() == kEnd);
  return elements;
}

// A listpack's element ends in its own size, at seven bits a byte.
unsigned trailer_bytes(std::size_t size) { return (std::bit_width(size) + 6) / 7; }

// Older servers give a size that exactly fills two, three or four bytes another, which is zero and comes
// first.
bool is_disputed(std::size_t size) { return size > 127 && trailer_bytes(size + 1) > trailer_bytes(size); }

}  // namespace

PackedReader::PackedReader(Input& in, Packing packing)
    : value_(in.value), packing_(packing), elements_(elements_of(in.string(), packing)) {}

std::string_view PackedReader::string() {
  const Element element = next();
  return element.text ? *element.text : value_.keep(element.number);
}

std::int64_t PackedReader::integer() {
  const Element element = next();
  const auto number = element.text ? parse_decimal<std::int64_t>(*element.text) : element.number;
  require(number.has_value());
  return *number;
}

double PackedReader::score() {
  const Element element = next();
  return element.text ? parse_score(*element.text) : static_cast<double>(element.number);
}

PackedReader::Element PackedReader::next() {
  if (packing_ == Packing::kZiplist) return next_of_ziplist();
  const std::size_t before = elements_.left();
  const Element element = next_of_listpack();
  const std::size_t size = before - elements_.left();
  elements_.raw(trailer_bytes(size) + (is_disputed(size) && elements_.peek() == 0));
  return element;
}

PackedReader::Element PackedReader::next_of_listpack() {
  const std::uint8_t first = elements_.byte();
  if (first < 0x80) return {.number = first};
  if (first < 0xc0) return {elements_.raw(first & 0x3f)};
  if (first < 0xe0) return {.number = (((first & 0x1f) << 8 | elements_.byte()) ^ 0x1000) - 0x1000};
  if (first < 0xf0) return {elements_.raw((first & 0x0f) << 8 | elements_.byte())};
  if (first == 0xf0) return {elements_.raw(elements_.little_endian<std::uint32_t>())};
  require(first <= 0xf4);
  return {.number = elements_.signed_little_endian(first == 0xf4 ? 8 : first - 0xf0 + 1)};
}

PackedReader::Element PackedReader::next_of_ziplist() {
  if (elements_.byte() == 0xfe) elements_.raw(4);  // The size of the element before.
  const std::uint8_t first = elements_.byte();
  if (first < 0x40) return {elements_.raw(first)};
  if (first < 0x80) return {elements_.raw((first & 0x3f) << 8 | elements_.byte())};
  if (first < 0xc0) return {elements_.raw(elements_.big_endian(4))};
  if (first > 0xf0 && first < 0xfe) return {.number = first - 0xf1};
  constexpr std::pair<std::uint8_t, unsigned> kWidths[] = {
      {0xfe, 1}, {0xc0, 2}, {0xf0, 3}, {0xd0, 4}, {0xe0, 8}};
  for (const auto& [code, bytes] : kWidths) {
    if (first == code) return {.number = elements_.signed_little_endian(bytes)};
  }
  throw Malformed();
}

void ListpackWriter::add(std::string_view text) {
  const std::size_t start = bytes_.size();
  if (text.size() < 64) {
    bytes_ += static_cast<char>(0x80 | text.size());
  } else {
    bytes_ += '\xf0';
    ByteWriter(bytes_).fixed(static_cast<std::uint32_t>(text.size()));
  }
  bytes_ += text;
  end_element(start);
}

void ListpackWriter::add(std::int64_t number) {
  const std::size_t start = bytes_.size();
  if (number >= 0 && number < 0x80) {
    bytes_ += static_cast<char>(number);
  } else if (number == static_cast<std::int16_t>(number)) {
    ByteWriter(bytes_ += '\xf1').fixed(static_cast<std::int16_t>(number));
  } else {
    ByteWriter(bytes_ += '\xf4').fixed(number);
  }
  end_element(start);
}

// The size is read backwards, so each byte but the first says that another comes before it.
void ListpackWriter::end_element(std::size_t start) {
  const std::size_t size = bytes_.size() - start;
  if (is_disputed(size) && listpacks_ == Listpacks::kUnknown)
    throw Unsupported("holds a string of a size that servers pack in two ways; give OLD or NEW");
  const unsigned bytes = trailer_bytes(size) + (is_disputed(size) && listpacks_ == Listpacks::kOld);
  for (unsigned i = 0; i < bytes; ++i)
    bytes_ += static_cast<char>((size >> 7 * (bytes - 1 - i) & 0x7f) | (i > 0 ? 0x80 : 0));
  ++count_;
}

std::string ListpackWriter::finish() {
  bytes_ += static_cast<char>(kEnd);
  store(bytes_.data(), static_cast<std::uint32_t>(bytes_.size()));
  store(bytes_.data() + 4, static_cast<std::uint16_t>(std::min<std::size_t>(count_, UINT16_MAX)));
  return std::move(bytes_);
}

double parse_score(std::string_view text) {
  double score = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), score);
  require(error == std::errc() && end == text.end() && !std::isnan(score));
  return score;
}

}  // namespace quorate::rdb
