// The commands that each kind of operation sends.
#include <fmt/compile.h>
#include <cmath>
#include <numbers>

#include "tools/bench/traffic.h"

namespace quorate::tools::bench {
namespace {

using resp::append_request;

// A short formatted argument that needs no allocation.
class Word {
 public:
  template <typename Format, typename... Values>
  explicit Word(const Format& format, Values... values)
      : size_(fmt::format_to(text_, format, values...) - text_) {}
  operator std::string_view() const { return {text_, size_}; }  // NOLINT

 private:
  char text_[24];
  std::size_t size_;
};

Word number(std::uint64_t value) { return Word(FMT_COMPILE("{}"), value); }
Word driver_name(std::uint32_t driver) { return Word(FMT_COMPILE("d{}"), driver); }
Word field_name(std::uint32_t field) { return Word(FMT_COMPILE("f{}"), field); }

// A cell is 0.08 degrees square, about 8 km.
std::pair<Word, Word> place_in(std::uint32_t cell, Random& random) {
  constexpr std::uint32_t kSide = 80000;
  const auto degrees = [&](std::uint32_t origin, std::uint32_t cells) {
    const std::uint32_t millionths = origin * 1000000 + cells * kSide + random.below(kSide);
    return Word(FMT_COMPILE("{}.{:06}"), millionths / 1000000, millionths % 1000000);
  };
  return {degrees(10, cell % 500), degrees(30, cell / 500 % 250)};
}

void append_bulk(std::string& out, std::string_view text) {
  resp::append_header(out, '$', text.size());
  out.append(text).append("\r\n");
}

}  // namespace

std::string_view Traffic::value(const Operation& operation, std::size_t size) {
  if (options_.varied_values) population_.filler(size, operation.tag).copy(value_.data(), size);
  write_hex(value_.data(), operation.version);
  write_hex(value_.data() + 8, operation.tag);
  return {value_.data(), size};
}

// Each doubling of the size has as many keys, among the hot ones too.
std::size_t Traffic::position_size(const Operation& operation) const {
  if (options_.largest_value_size <= options_.value_size) return options_.value_size;
  const double spread = std::fmod(operation.index * std::numbers::phi, 1.0);
  const double ratio = static_cast<double>(options_.largest_value_size) / options_.value_size;
  return static_cast<std::size_t>(options_.value_size * std::pow(ratio, spread));
}

std::uint32_t Traffic::load_end(std::uint32_t first_driver) const {
  return std::min(first_driver + kLoadBatch, population_.cell_of(first_driver).end_driver);
}

// A trip has the fields f0, f1, ... and `state`. Its first HINCRBY adds `fare`.
void Traffic::write_load(const Operation& operation, std::string& out) {
  const auto begin = [&](std::string_view name, std::size_t further) {
    resp::append_header(out, '*', 2 + further);
    append_bulk(out, name);
    append_bulk(out, population_.key(operation.table, operation.tag));
  };
  if (operation.kind == Kind::kLoadTrip) {
    const unsigned plain_fields = population_.trip_fields(operation.tag) - 1;
    begin("HSET", 2 * plain_fields + 2);
    append_bulk(out, "state");
    append_bulk(out, number(operation.version));
    for (unsigned field = 0; field < plain_fields; ++field) {
      append_bulk(out, field_name(field));
      append_bulk(out, population_.filler(12, operation.tag * 31 + field));
    }
    return;
  }
  const bool geo = operation.kind == Kind::kLoadCell;
  const std::uint32_t cell = population_.cell_of(operation.index).number;
  const std::uint32_t end = load_end(operation.index);
  begin(geo ? "GEOADD" : "ZADD", (geo ? 3 : 2) * (end - operation.index));
  for (std::uint32_t driver = operation.index; driver < end; ++driver) {
    if (geo) {
      const auto [longitude, latitude] = place_in(cell, random_);
      append_bulk(out, longitude);
      append_bulk(out, latitude);
    } else {
      append_bulk(out, number(random_.below(1000000)));
    }
    append_bulk(out, driver_name(driver));
  }
}

unsigned Traffic::write_commands(const Operation& operation, Instant now, std::string& out) {
  const Key key = population_.key(operation.table, operation.tag);
  const auto change_trip = [&] {
    const Word field = field_name(random_.below(population_.trip_fields(operation.tag) - 1));
    append_request(out, {"HSET", key, "state", number(operation.version), field, value(operation, 12)});
  };
  const auto place = [&] { return place_in(population_.cell_of(operation.index).number, random_); };

  switch (operation.kind) {
    case Kind::kSet:
      append_request(out, {"SET", key, value(operation, position_size(operation)), "EX", lifetime_});
      return 1;
    case Kind::kGet:
    case Kind::kReadHold:
    case Kind::kReadLimit:
      append_request(out, {"GET", key});
      return 1;
    case Kind::kGeoAdd: {
      const auto [longitude, latitude] = place();
      append_request(out, {"GEOADD", key, longitude, latitude, driver_name(operation.index)});
      return 1;
    }
    case Kind::kGeoSearch: {
      const auto [longitude, latitude] = place();
      append_request(out, {"GEOSEARCH", key, "FROMLONLAT", longitude, latitude, "BYRADIUS", "1", "km", "ASC",
                           "COUNT", number(kNearest)});
      return 1;
    }
    case Kind::kHashSet:
      change_trip();
      return 1;
    case Kind::kHashIncrement:
      append_request(out, {"HINCRBY", key, "fare", "1"});
      return 1;
    case Kind::kMulti:
      append_request(out, {"MULTI"});
      change_trip();
      append_request(out, {"HINCRBY", key, "fare", "1"});
      append_request(out, {"EXEC"});
      return 4;
    case Kind::kHashGetAll:
      append_request(out, {"HGETALL", key});
      return 1;
    case Kind::kHold:
      append_request(out, {"SET", key, value(operation, kHoldSize), "NX", "GET", "PX", number(kHoldMillis)});
      return 1;
    case Kind::kIncrement:
      append_request(out, {"INCR", key});
      return 1;
    case Kind::kZAdd:
      append_request(out,
                     {"ZADD", key, number(now.time_since_epoch().count()), driver_name(operation.index)});
      return 1;
    case Kind::kXAdd: {
      const Population::Cell cell = population_.cell_of(operation.index);
      append_request(out,
                     {"XADD", key, "MAXLEN", "~", number(cell.end_driver - cell.first_driver), "*", "driver",
                      driver_name(operation.index), "event", value(operation, options_.value_size)});
      return 1;
    }
    case Kind::kScript:
      append_request(out, {"EVALSHA", script_hash_, "1", key, lifetime_});
      return 1;
    case Kind::kWatch:
      append_request(out, {"WATCH", key});
      append_request(out, {"GET", key});
      append_request(out, {"MULTI"});
      append_request(out, {"INCR", key});
      append_request(out, {"EXEC"});
      return 5;
    case Kind::kLoadTrip:
    case Kind::kLoadCell:
    case Kind::kLoadSeen:
      write_load(operation, out);
      return 1;
    case Kind::kDelete:
      append_request(out, {"UNLINK", key});
      return 1;
  }
  return 0;
}

}  // namespace quorate::tools::bench
