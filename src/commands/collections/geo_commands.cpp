// Geo: the commands that work on members by name.
#include "commands/collections/geo.h"

#include <charconv>
#include <cmath>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "commands/collections/sorted_sets.h"
#include "commands/families.h"

namespace quorate::commands {
namespace {

namespace geo = keyspace::geo;

void geoadd(Call& call) {
  AddOptions options;
  std::size_t next = 2;
  for (; next < call.size(); ++next) {
    bool* option = call.is(next, "nx")   ? &options.only_new
                   : call.is(next, "xx") ? &options.only_existing
                   : call.is(next, "ch") ? &options.count_changed
                                         : nullptr;
    if (option == nullptr) break;
    *option = true;
  }
  if (next == call.size() || (call.size() - next) % 3 != 0 || (options.only_new && options.only_existing)) {
    return call.fail(kSyntaxError);
  }
  absl::InlinedVector<Scored, 8> members;
  for (; next < call.size(); next += 3) {
    const auto point = read_point(call, next);
    if (!point) return;
    members.push_back({call[next + 2], geo::score_of(*point)});
  }
  add_members(call, members, options);
}

std::optional<geo::Point> position_of(const Collection<SortedSet>& set, std::string_view name) {
  const auto score = set ? set->score(name) : std::nullopt;
  return score ? std::optional(geo::point_of(*score)) : std::nullopt;
}

template <bool kAsText>
void positions(Call& call) {
  const Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  call.reply.array(call.size() - 2);
  for (const std::string_view name : call.args.subspan(2)) {
    if (const auto point = position_of(set, name)) {
      kAsText ? call.reply.bulk(geo::standard_geohash(*point)) : write_point(call.reply, *point);
    } else {
      kAsText ? call.reply.null() : call.reply.null_array();
    }
  }
}

void geodist(Call& call) {
  if (call.size() > 5) return call.fail(kSyntaxError);
  const auto unit = call.size() == 5 ? read_unit(call, 4) : 1;
  if (!unit) return;
  const Collection<SortedSet> set(call, call[1]);
  if (set.refused()) return;
  const auto from = position_of(set, call[2]);
  const auto to = position_of(set, call[3]);
  from&& to ? write_distance(call.reply, geo::distance(*from, *to) / *unit) : call.reply.null();
}

constexpr Command kGeoCommands[] = {
    {"geoadd", -5, kWrite | kGrows, Group::kGeo, kOneKey, geoadd,
     "key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]",
     "Adds or moves members."},
    {"geopos", -2, kRead, Group::kGeo, kOneKey, positions<false>, "key [member ...]",
     "Returns members' longitudes and latitudes."},
    {"geohash", -2, kRead, Group::kGeo, kOneKey, positions<true>, "key [member ...]",
     "Returns members' positions as geohash strings."},
    {"geodist", -4, kRead, Group::kGeo, kOneKey, geodist, "key member member [M | KM | FT | MI]",
     "Returns the distance between two members."},
};

}  // namespace

std::optional<geo::Point> read_point(const Call& call, std::size_t index) {
  const auto longitude = call.real(index);
  const auto latitude = longitude ? call.real(index + 1) : std::nullopt;
  if (!latitude) return std::nullopt;
  if (const geo::Point point = {*longitude, *latitude}; point.valid()) return point;
  call.fail(fmt::format("ERR invalid longitude,latitude pair {:f},{:f}", *longitude, *latitude));
  return std::nullopt;
}

std::optional<double> read_unit(const Call& call, std::size_t index) {
  if (call.is(index, "m")) return 1;
  if (call.is(index, "km")) return 1000;
  if (call.is(index, "ft")) return 0.3048;
  if (call.is(index, "mi")) return 1609.34;
  call.fail("ERR unsupported unit provided. please use M, KM, FT, MI");
  return std::nullopt;
}

void write_point(resp::Writer& reply, geo::Point point) {
  reply.array(2);
  for (const double degrees : {point.longitude, point.latitude}) {
    char buffer[32];
    std::string_view text(buffer,
                          std::to_chars(buffer, std::end(buffer), degrees, std::chars_format::fixed, 17).ptr);
    text = text.substr(0, text.find_last_not_of('0') + 1);
    reply.real_text(text.substr(0, text.size() - text.ends_with('.')));
  }
}

void write_distance(resp::Writer& reply, double distance) {
  const long long scaled = std::llrint(distance * 10000);
  char buffer[32];
  char* point = std::to_chars(buffer, buffer + 20, scaled / 10000).ptr;
  char* end = std::to_chars(point, point + 5, 10000 + scaled % 10000).ptr;
  *point = '.';  // In place of the 1 that kept the decimals' leading zeros.
  reply.bulk({buffer, end});
}

Family geo_commands() { return kGeoCommands; }

}  // namespace quorate::commands
