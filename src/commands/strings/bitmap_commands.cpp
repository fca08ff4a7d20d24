// Strings as rows of bits. Bit 0 is the highest of the first byte.
#include <algorithm>
#include <bit>
#include <vector>

#include "commands/families.h"
#include "commands/strings/string_key.h"

namespace quorate::commands {
namespace {

// A run of up to 64 bits. Those past the end of a string are zeros.
struct BitField {
  std::uint64_t offset = 0;
  unsigned width = 1;

  std::uint64_t read(std::string_view bytes) const {
    std::uint64_t value = 0;
    for (std::uint64_t at = offset; at < offset + width; ++at) {
      value = value << 1 | (at / 8 < bytes.size() && (bytes[at / 8] & 0x80 >> at % 8) != 0);
    }
    return value;
  }

  // Records nothing if nothing changes.
  void write(StringKey& key, std::uint64_t value) const {
    const std::string_view old =
        key.value().substr(std::min(offset / 8, key.value().size()), (offset % 8 + width + 7) / 8);
    std::string bytes(old);
    bytes.resize((offset % 8 + width + 7) / 8);
    for (std::size_t at = offset % 8 + width; at-- > offset % 8; value >>= 1) {
      const int mask = 0x80 >> at % 8;
      bytes[at / 8] = static_cast<char>((value & 1) != 0 ? bytes[at / 8] | mask : bytes[at / 8] & ~mask);
    }
    if (bytes != old) key.write(offset / 8, bytes);
  }
};

// With a `width`, "#3" means three fields of that width.
std::optional<std::uint64_t> read_offset(const Call& call, std::size_t index, unsigned width = 0) {
  constexpr std::int64_t kBits = keyspace::kMaxStringSize * 8;
  const bool scaled = width != 0 && call[index].starts_with('#');
  const std::int64_t number = parse_integer(call[index].substr(scaled)).value_or(-1);
  if (number >= 0 && number < kBits) {
    const std::int64_t offset = scaled ? number * width : number;
    if (offset + width <= kBits) return offset;
  }
  call.fail("ERR bit offset is not an integer or out of range");
  return std::nullopt;
}

void getbit(Call& call) {
  const auto offset = read_offset(call, 2);
  if (!offset) return;
  const StringKey key(call, 1);
  if (!key.refuse_other_type()) call.reply.integer(BitField{*offset}.read(key.value()) != 0);
}

void setbit(Call& call) {
  const auto offset = read_offset(call, 2);
  const auto bit =
      offset ? call.integer_between(3, 0, 1, "ERR bit is not an integer or out of range") : std::nullopt;
  if (!bit) return;
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  key.require_room_through(*offset / 8 + 1);
  call.reply.integer(BitField{*offset}.read(key.value()) != 0);
  BitField{*offset}.write(key, *bit);
}

// "[start [end [BYTE | BIT]]]"
struct BitRange {
  static std::optional<BitRange> read(const Call& call, std::size_t index) {
    if (call.size() > index + 3) return call.fail(kSyntaxError), std::nullopt;
    BitRange range;
    const auto first = index < call.size() ? call.integer(index) : 0;
    if (!first) return std::nullopt;
    if (index + 2 < call.size()) {
      if (!call.is(index + 2, "bit") && !call.is(index + 2, "byte"))
        return call.fail(kSyntaxError), std::nullopt;
      range.unit = call.is(index + 2, "bit") ? 1 : 8;
    }
    range.has_end = index + 1 < call.size();
    const auto last = range.has_end ? call.integer(index + 1) : -1;
    if (!last) return std::nullopt;
    range.first = *first;
    range.last = *last;
    return range;
  }

  // The first bit, and the one after the last.
  std::pair<std::size_t, std::size_t> within(std::string_view bytes) const {
    const auto [start, count] = clamp_range(first, last, bytes.size() * 8 / unit);
    return {start * unit, (start + count) * unit};
  }

  std::int64_t first = 0;
  std::int64_t last = -1;
  std::size_t unit = 8;
  bool has_end = false;
};

// The bits from `at` up to `end` or the next whole word, with the first of them highest.
std::pair<std::uint64_t, unsigned> next_bits(std::string_view bytes, std::size_t at, std::size_t end) {
  if (at % 8 == 0 && end - at >= 64)
    return {__builtin_bswap64(load<std::uint64_t>(bytes.data() + at / 8)), 64};
  return {BitField{at}.read(bytes) << 63, 1};
}

void bitcount(Call& call) {
  const auto range = BitRange::read(call, 2);
  if (!range) return;
  const StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  if (range->first < 0 && range->first > range->last) return call.reply.integer(0);
  const std::string_view bytes = key.value();
  std::int64_t count = 0;
  for (auto [at, end] = range->within(bytes); at < end;) {
    const auto [bits, width] = next_bits(bytes, at, end);
    count += std::popcount(bits);
    at += width;
  }
  call.reply.integer(count);
}

void bitpos(Call& call) {
  if (!call.integer(2)) return;
  const auto wanted = call.integer_between(2, 0, 1, "ERR The bit argument must be 1 or 0.");
  const auto range = wanted ? BitRange::read(call, 3) : std::nullopt;
  if (!range) return;
  const StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  if (!key.exists()) return call.reply.integer(*wanted == 1 ? -1 : 0);
  const std::string_view bytes = key.value();
  auto [at, end] = range->within(bytes);
  if (at == end) return call.reply.integer(-1);
  while (at < end) {
    const auto [bits, width] = next_bits(bytes, at, end);
    const unsigned skipped = *wanted == 1 ? std::countl_zero(bits) : std::countl_one(bits);
    if (skipped < width) return call.reply.integer(static_cast<std::int64_t>(at + skipped));
    at += width;
  }
  call.reply.integer(*wanted == 0 && !range->has_end ? static_cast<std::int64_t>(end) : -1);
}

template <typename Combine>
void combine_into(std::string& result, std::string_view operand, Combine combine) {
  std::size_t at = 0;
  for (; at + 8 <= operand.size(); at += 8) {
    store(&result[at], combine(load<std::uint64_t>(&result[at]), load<std::uint64_t>(&operand[at])));
  }
  for (; at < result.size(); ++at)
    result[at] = static_cast<char>(combine(result[at], at < operand.size() ? operand[at] : 0));
}

void bitop(Call& call) {
  const bool both = call.is(1, "and"), either = call.is(1, "or"), invert = call.is(1, "not");
  if (!both && !either && !invert && !call.is(1, "xor")) return call.fail(kSyntaxError);
  if (invert && call.size() != 4) return call.fail("ERR BITOP NOT must be called with a single source key.");
  std::vector<std::string_view> operands;
  for (std::size_t i = 3; i < call.size(); ++i) {
    const StringKey key(call, i);
    if (key.refuse_other_type()) return;
    operands.push_back(key.value());
  }
  constexpr std::size_t kBytesPerStep = 64;
  const std::size_t size = std::ranges::max(operands, {}, &std::string_view::size).size();
  call.require_room(size);
  std::string result(size, both || invert ? '\xff' : '\0');
  for (const std::string_view operand : operands) {
    call.spend(size / kBytesPerStep);
    both     ? combine_into(result, operand, std::bit_and())
    : either ? combine_into(result, operand, std::bit_or())
             : combine_into(result, operand, std::bit_xor());
  }
  result.empty() ? void(call.db.erase(call[2])) : set_string(call.db, call[2], result);
  call.reply.integer(std::ssize(result));
}

enum class Overflow { kWrap, kSaturate, kFail };

// One GET, SET or INCRBY of BITFIELD.
struct FieldOperation {
  enum class Kind { kGet, kSet, kAdd };

  std::int64_t extend(std::uint64_t bits) const {
    const unsigned spare = 64 - field.width;
    return is_signed ? static_cast<std::int64_t>(bits << spare) >> spare
                     : static_cast<std::int64_t>(bits << spare >> spare);
  }

  std::optional<std::int64_t> fit(__int128_t wanted) const {
    const __int128_t highest = (__int128_t{1} << (field.width - is_signed)) - 1;
    const __int128_t nearest = std::clamp<__int128_t>(wanted, is_signed ? -highest - 1 : 0, highest);
    if (nearest != wanted && overflow == Overflow::kFail) return std::nullopt;
    return extend(static_cast<std::uint64_t>(overflow == Overflow::kWrap ? wanted : nearest));
  }

  void run(const Call& call, StringKey& key) const {
    const std::int64_t old = extend(field.read(key.value()));
    if (kind == Kind::kGet) return call.reply.integer(old);
    const __int128_t assigned =
        is_signed ? __int128_t{operand} : __int128_t{static_cast<std::uint64_t>(operand)};
    const std::optional<std::int64_t> value = fit(kind == Kind::kAdd ? __int128_t{old} + operand : assigned);
    field.write(key, value.value_or(old));
    value ? call.reply.integer(kind == Kind::kAdd ? *value : old) : call.reply.null();
  }

  Kind kind;
  Overflow overflow;
  BitField field = {};
  bool is_signed = false;
  std::int64_t operand = 0;
};

// Reads "type offset [operand]" from `index`.
bool read_operands(const Call& call, std::size_t index, FieldOperation& operation) {
  const std::string_view type = call[index];
  operation.is_signed = type.starts_with('i');
  const std::int64_t width =
      operation.is_signed || type.starts_with('u') ? parse_integer(type.substr(1)).value_or(0) : 0;
  if (width < 1 || width > 63 + operation.is_signed) {
    call.fail(
        "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.");
    return false;
  }
  const auto offset = read_offset(call, index + 1, width);
  const auto operand = offset && operation.kind != FieldOperation::Kind::kGet ? call.integer(index + 2) : 0;
  if (!offset || !operand) return false;
  operation.field = {*offset, static_cast<unsigned>(width)};
  operation.operand = *operand;
  return true;
}

void bitfield(Call& call) {
  using enum FieldOperation::Kind;
  std::vector<FieldOperation> operations;
  Overflow overflow = Overflow::kWrap;
  bool writes = false;
  for (std::size_t i = 2; i < call.size();) {
    const std::size_t left = call.size() - i - 1;
    if (left >= 1 && call.is(i, "overflow")) {
      overflow = call.is(i + 1, "wrap")  ? Overflow::kWrap
                 : call.is(i + 1, "sat") ? Overflow::kSaturate
                                         : Overflow::kFail;
      if (overflow == Overflow::kFail && !call.is(i + 1, "fail"))
        return call.fail("ERR Invalid OVERFLOW type specified");
      i += 2;
      continue;
    }
    const bool reads = left >= 2 && call.is(i, "get");
    if (!reads && (left < 3 || !(call.is(i, "set") || call.is(i, "incrby")))) return call.fail(kSyntaxError);
    operations.push_back({reads ? kGet : call.is(i, "set") ? kSet : kAdd, overflow});
    if (!read_operands(call, i + 1, operations.back())) return;
    writes |= !reads;
    i += reads ? 3 : 4;
  }
  if (writes && !call.command.has(kWrite))
    return call.fail("ERR BITFIELD_RO only supports the GET subcommand");
  StringKey key(call, 1);
  if (key.refuse_other_type()) return;
  for (const FieldOperation& operation : operations) {
    if (operation.kind != kGet)
      key.require_room_through((operation.field.offset + operation.field.width + 7) / 8);
  }
  call.reply.array(operations.size());
  for (const FieldOperation& operation : operations) operation.run(call, key);
}

constexpr Group kBitmapGroup = Group::kBitmap;

constexpr Command kBitmapCommands[] = {
    {"getbit", 3, kRead | kFast, kBitmapGroup, kOneKey, getbit, "key offset", "Returns one bit of a string."},
    {"setbit", 4, kWrite | kGrows, kBitmapGroup, kOneKey, setbit, "key offset bit",
     "Sets one bit and returns the old one."},
    {"bitcount", -2, kRead, kBitmapGroup, kOneKey, bitcount, "key [start [end [BYTE | BIT]]]",
     "Counts the bits that are set."},
    {"bitpos", -3, kRead, kBitmapGroup, kOneKey, bitpos, "key bit [start [end [BYTE | BIT]]]",
     "Finds the first set or clear bit."},
    {"bitop",
     -4,
     kWrite | kGrows,
     kBitmapGroup,
     {2, -1},
     bitop,
     "AND | OR | XOR | NOT destination key [key ...]",
     "Combines strings bit by bit."},
    {"bitfield", -2, kWrite | kGrows, kBitmapGroup, kOneKey, bitfield,
     "key [GET type offset | SET type offset value | INCRBY type offset increment | "
     "OVERFLOW WRAP | SAT | FAIL] ...",
     "Reads and changes integers of any width."},
    {"bitfield_ro", -2, kRead | kFast, kBitmapGroup, kOneKey, bitfield, "key [GET type offset ...]",
     "Reads integers of any width."},
};

}  // namespace

Family bitmap_commands() { return kBitmapCommands; }

}  // namespace quorate::commands
