#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "rdb/packed.h"
#include "rdb/stream_reader.h"

namespace quorate::rdb {
namespace {

using Kind = Value::Kind;

void read_strings(Input& in, unsigned per_element) {
  for (std::uint64_t left = in.count() * per_element; left > 0; --left) in.add(in.string());
}

void read_packed(Input& in, Packing packing) {
  for (PackedReader elements(in, packing); !elements.done();) in.add(elements.string());
}

void read_list_of_listpacks(Input& in) {
  constexpr std::uint64_t kPlain = 1, kPacked = 2;
  for (std::uint64_t nodes = in.count(); nodes > 0; --nodes) {
    const std::uint64_t form = in.length();
    require(form == kPlain || form == kPacked);
    form == kPlain ? in.add(in.string()) : read_packed(in, Packing::kListpack);
  }
}

void read_intset(Input& in) {
  Cursor numbers(in.string());
  const auto width = numbers.little_endian<std::uint32_t>();
  const std::uint64_t count = numbers.little_endian<std::uint32_t>();
  require((width == 2 || width == 4 || width == 8) && count * width == numbers.left());
  while (numbers.left() > 0) in.add(in.value.keep(numbers.signed_little_endian(width)));
}

// A byte of length and then digits, unless the byte stands for an infinity.
double read_text_score(Input& in) {
  const std::uint8_t size = in.byte();
  require(size != 253);
  return size == 254 ? HUGE_VAL : size == 255 ? -HUGE_VAL : parse_score(in.raw(size));
}

void read_sorted_set(Input& in, bool text_scores) {
  for (std::uint64_t left = in.count(); left > 0; --left) {
    in.add(in.string());
    require(!std::isnan(
        in.value.scores.emplace_back(text_scores ? read_text_score(in) : in.little_endian<double>())));
  }
}

void read_packed_sorted_set(Input& in, Packing packing) {
  for (PackedReader elements(in, packing); !elements.done();) {
    in.add(elements.string());
    in.value.scores.push_back(elements.score());
  }
}

void add_deadline(Input& in, std::uint64_t deadline) {
  require(deadline <= INT64_MAX);
  in.value.deadlines.push_back(static_cast<std::int64_t>(deadline));
}

// Each field comes after its deadline, which is counted from one before the earliest.
void read_hash_with_deadlines(Input& in) {
  const auto earliest = in.little_endian<std::uint64_t>();
  for (std::uint64_t left = in.count(); left > 0; --left) {
    const std::uint64_t later = in.length();
    add_deadline(in, later == 0 ? 0 : earliest + later - 1);
    in.add(in.string());
    in.add(in.string());
  }
}

void read_packed_hash_with_deadlines(Input& in) {
  in.raw(8);  // The earliest deadline.
  for (PackedReader elements(in, Packing::kListpack); !elements.done();) {
    in.add(elements.string());
    in.add(elements.string());
    add_deadline(in, elements.integer());
  }
}

void read_valkey_hash_with_deadlines(Input& in) {
  for (std::uint64_t left = in.count(); left > 0; --left) {
    in.add(in.string());
    in.add(in.string());
    const auto deadline = in.little_endian<std::int64_t>();
    add_deadline(in, deadline == -1 ? 0 : std::max<std::int64_t>(deadline, 1));
  }
}

Kind read_body(Input& in, Type type, bool valkey) {
  using enum Type;
  if (valkey ? type <= kValkeyHashWithDeadlines : type != kValkeyHashWithDeadlines) {
    switch (type) {
      case kString:
        return in.add(in.string()), Kind::kString;
      case kList:
        return read_strings(in, 1), Kind::kList;
      case kListZiplist:
        return read_packed(in, Packing::kZiplist), Kind::kList;
      case kListOfZiplists:
        for (std::uint64_t nodes = in.count(); nodes > 0; --nodes) read_packed(in, Packing::kZiplist);
        return Kind::kList;
      case kListOfListpacks:
        return read_list_of_listpacks(in), Kind::kList;
      case kSet:
        return read_strings(in, 1), Kind::kSet;
      case kSetIntset:
        return read_intset(in), Kind::kSet;
      case kSetListpack:
        return read_packed(in, Packing::kListpack), Kind::kSet;
      case kSortedSet:
      case kSortedSetWithTextScores:
        return read_sorted_set(in, type != kSortedSet), Kind::kSortedSet;
      case kSortedSetZiplist:
        return read_packed_sorted_set(in, Packing::kZiplist), Kind::kSortedSet;
      case kSortedSetListpack:
        return read_packed_sorted_set(in, Packing::kListpack), Kind::kSortedSet;
      case kHash:
        return read_strings(in, 2), Kind::kHash;
      case kHashZiplist:
        return read_packed(in, Packing::kZiplist), Kind::kHash;
      case kHashListpack:
        return read_packed(in, Packing::kListpack), Kind::kHash;
      case kHashWithDeadlines:
        return read_hash_with_deadlines(in), Kind::kHash;
      case kHashListpackWithDeadlines:
        return read_packed_hash_with_deadlines(in), Kind::kHash;
      case kValkeyHashWithDeadlines:
        return read_valkey_hash_with_deadlines(in), Kind::kHash;
      case kStream:
      case kStreamWithCounts:
      case kStreamWithActiveTimes:
      case kStreamWithProducers:
      case kStreamWithNacks:
        return read_stream(in, type), Kind::kStream;
      case kModule:
        throw Unsupported("belongs to a module");
      case kArray:
        throw Unsupported("is an array");
    }
  }
  throw Unsupported(fmt::format("has the unknown RDB type {}", static_cast<unsigned>(type)));
}

}  // namespace

Value read_libraries(std::string_view payload) {
  constexpr std::uint8_t kLibrary = 0xf5;
  Value value;
  value.kind = Kind::kList;
  for (Input in(payload.substr(0, payload.size() - kFooterBytes), value); in.left() > 0; in.add(in.string()))
    require(in.byte() == kLibrary);
  return value;
}

bool holds_string(std::string_view payload) { return payload.starts_with(static_cast<char>(Type::kString)); }

bool holds_stream(std::string_view payload) {
  if (payload.empty()) return false;
  const auto type = static_cast<Type>(payload.front());
  return type == Type::kStream || type == Type::kStreamWithCounts || type == Type::kStreamWithActiveTimes ||
         type == Type::kStreamWithProducers || type == Type::kStreamWithNacks;
}

bool holds_hash(std::string_view payload) {
  if (payload.empty()) return false;
  const auto type = static_cast<Type>(payload.front());
  return type == Type::kHash || type == Type::kHashZiplist || type == Type::kHashListpack ||
         holds_expiring_fields(payload);
}

bool holds_expiring_fields(std::string_view payload) {
  if (payload.empty()) return false;
  const auto type = static_cast<Type>(payload.front());
  return type >= Type::kValkeyHashWithDeadlines && type <= Type::kHashListpackWithDeadlines;
}

Value read_payload(std::string_view payload, Allowance allowance) {
  Value value;
  Input in(payload.substr(0, payload.size() - kFooterBytes), value, allowance);
  const bool valkey = load<std::uint16_t>(payload.end() - kFooterBytes) >= kValkey90;
  value.kind = read_body(in, static_cast<Type>(in.byte()), valkey);
  require(in.left() == 0 && (value.kind == Kind::kStream || !value.strings.empty()));
  require(value.kind != Kind::kHash || value.strings.size() % 2 == 0);
  if (std::ranges::count(value.deadlines, 0) == std::ssize(value.deadlines)) value.deadlines.clear();
  return value;
}

}  // namespace quorate::rdb
