// Geo: GEOSEARCH and the older GEORADIUS forms.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "commands/collections/geo.h"
#include "commands/collections/sorted_sets.h"
#include "commands/families.h"
#include "keyspace/geo/search.h"

namespace quorate::commands {
namespace {

namespace geo = keyspace::geo;
using Order = geo::Query::Order;
using Kind = geo::Shape::Kind;

enum class Form { kSearch, kSearchStore, kRadius, kRadiusByMember };

// Each step of reading the arguments returns false once it has replied with an error.
class Search {
 public:
  Search(Call& call, Form form)
      : call_(call), form_(form), set_(call, call[form == Form::kSearchStore ? 2 : 1]) {}

  void run() {
    if (set_.refused() || !read_arguments() || !check_options()) return;
    if (query_.count != 0 && query_.order == Order::kAsFound && !query_.any)
      query_.order = Order::kNearestFirst;
    query_.wants_distances = with_distance_ || store_distance_;

    thread_local std::vector<geo::Match> matches;
    matches.clear();
    const absl::Cleanup shrink = [] {
      if (matches.capacity() > kKeptMatches) matches = std::vector<geo::Match>();
    };
    query_.allowance = call_.allowance();
    if (set_) geo::search(*set_, query_, matches);
    destination_ ? store(matches) : reply(matches);
  }

 private:
  static constexpr std::size_t kKeptMatches = 4096;

  bool by_options() const { return form_ == Form::kSearch || form_ == Form::kSearchStore; }
  bool fail(std::string_view error) const { return call_.fail(error), false; }
  // Moves past the option if it is next, and has that many arguments after it.
  bool take(std::string_view option, std::size_t arguments = 0) {
    return next_ + arguments < call_.size() && call_.is(next_, option) && ++next_;
  }

  bool read_arguments() {
    if (form_ == Form::kSearchStore) {
      destination_ = call_[1];
      ++next_;
    } else if (form_ == Form::kRadius) {
      if (!read_centre() || !read_radius()) return false;
    } else if (form_ == Form::kRadiusByMember && !set_) {
      next_ += 3;
    } else if (form_ == Form::kRadiusByMember) {
      if (!read_member() || !read_radius()) return false;
    }
    while (next_ < call_.size()) {
      if (!read_option()) return false;
    }
    return true;
  }

  bool read_option() {
    if (by_options()) {
      const auto may_be = [&](Kind kind) { return !has_shape_ || query_.shape.kind == kind; };
      const bool polygon = has_shape_ && query_.shape.kind == Kind::kPolygon;
      if (!from_member_ && !polygon && take("fromlonlat", 2)) return read_centre();
      if (may_be(Kind::kCircle) && take("byradius", 2)) return read_radius();
      if (!from_point_ && !polygon && take("frommember", 1)) return read_member();
      if (may_be(Kind::kBox) && take("bybox", 3)) return read_box();
      if (may_be(Kind::kPolygon) && !from_point_ && !from_member_ && take("bypolygon", 2))
        return read_polygon();
      if (destination_ && take("storedist")) return store_distance_ = true;
    } else if (call_.command.has(kWrite) && (take("store", 1) || take("storedist", 1))) {
      store_distance_ = call_.is(next_ - 1, "storedist");
      destination_ = call_[next_++];
      return true;
    }
    if (take("asc")) return query_.order = Order::kNearestFirst, true;
    if (take("count", 1)) return read_count();
    if (take("desc")) return query_.order = Order::kFarthestFirst, true;
    if (take("any")) return query_.any = true;
    if (take("withdist")) return with_distance_ = true;
    if (take("withcoord")) return with_point_ = true;
    if (take("withhash")) return with_hash_ = true;
    return fail(kSyntaxError);
  }

  bool read_count() {
    const auto count = call_.integer(next_++);
    if (!count) return false;
    query_.count = *count;
    return *count > 0 || fail("ERR COUNT must be > 0");
  }

  bool read_centre() {
    const auto centre = read_point(call_, next_);
    if (!centre) return false;
    query_.shape.centre = *centre;
    next_ += 2;
    return from_point_ = true;
  }

  bool read_member() {
    const std::string_view name = call_[next_++];
    if (set_) {
      const auto score = set_->score(name);
      if (!score) return fail(fmt::format("ERR member {} does not exist", name));
      query_.shape.centre = geo::point_of(*score);
    }
    return from_member_ = true;
  }

  bool read_radius() {
    const auto radius = call_.real(next_++, "ERR need numeric radius");
    if (!radius) return false;
    if (*radius < 0) return fail("ERR radius cannot be negative");
    query_.shape.radius = *radius;
    return read_unit_of(Kind::kCircle);
  }

  bool read_box() {
    const auto width = call_.real(next_++, "ERR need numeric width");
    const auto height = width ? call_.real(next_++, "ERR need numeric height") : std::nullopt;
    if (!height) return false;
    if (*width < 0 || *height < 0) return fail("ERR height or width cannot be negative");
    query_.shape.width = *width;
    query_.shape.height = *height;
    return read_unit_of(Kind::kBox);
  }

  bool read_unit_of(Kind kind) {
    const auto unit = read_unit(call_, next_++);
    if (!unit) return false;
    query_.shape.kind = kind;
    query_.shape.metres_per_unit = *unit;
    return has_shape_ = true;
  }

  bool read_polygon() {
    const auto count = call_.integer_between(next_++, INT32_MIN, INT32_MAX, "ERR invalid number of vertices");
    if (!count) return false;
    if (*count < 3 || static_cast<std::size_t>(*count) > (call_.size() - next_) / 2) {
      return fail("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices");
    }
    std::vector<geo::Point> corners;
    for (; std::ssize(corners) < *count; next_ += 2) {
      const auto corner = read_point(call_, next_);
      if (!corner) return false;
      corners.push_back(*corner);
    }
    query_.shape = geo::Shape::polygon(std::move(corners));
    return has_shape_ = true;
  }

  bool check_options() const {
    if (destination_ && (with_distance_ || with_hash_ || with_point_)) {
      return fail(fmt::format("ERR {} is not compatible with WITHDIST, WITHHASH and WITHCOORD options",
                              by_options() ? "GEOSEARCHSTORE" : "STORE option in GEORADIUS"));
    }
    if (by_options() && !from_member_ && !from_point_ && query_.shape.kind != Kind::kPolygon) {
      return fail(
          fmt::format("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for {}", call_[0]));
    }
    if (by_options() && !has_shape_) {
      return fail(
          fmt::format("ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for {}", call_[0]));
    }
    return !query_.any || query_.count != 0 || fail("ERR the ANY argument requires COUNT argument");
  }

  void store(const std::vector<geo::Match>& matches) const {
    call_.allowance().take(matches.size() * (sizeof(geo::Match) + sizeof(Scored)));
    std::vector<Scored> members;
    members.reserve(matches.size());
    for (const auto& [name, score, metres] : matches) {
      members.push_back({name, store_distance_ ? metres / query_.shape.metres_per_unit : score});
    }
    store_members(call_, *destination_, std::move(members));
  }

  void reply(const std::vector<geo::Match>& matches) const {
    resp::Writer& reply = call_.reply;
    const int extras = with_distance_ + with_hash_ + with_point_;
    reply.array(matches.size());
    for (const auto& [name, score, metres] : matches) {
      if (extras > 0) reply.array(1 + extras);
      reply.bulk(name);
      if (with_distance_) write_distance(reply, metres / query_.shape.metres_per_unit);
      if (with_hash_) reply.integer(static_cast<std::int64_t>(score));
      if (with_point_) write_point(reply, geo::point_of(score));
    }
  }

  Call& call_;
  const Form form_;
  const Collection<SortedSet> set_;
  std::size_t next_ = 2;
  geo::Query query_;
  std::optional<std::string_view> destination_;
  bool from_point_ = false;
  bool from_member_ = false;
  bool has_shape_ = false;
  bool with_distance_ = false;
  bool with_hash_ = false;
  bool with_point_ = false;
  bool store_distance_ = false;
};

template <Form kForm>
void search(Call& call) {
  Search(call, kForm).run();
}

// The key after the last STORE or STOREDIST.
void find_destination(Args args, std::vector<int>& indexes) {
  std::size_t found = 0;
  for (std::size_t i = 5; i + 1 < args.size(); ++i) {
    if (is_word(args[i], "store") || is_word(args[i], "storedist")) found = ++i;
  }
  if (found != 0) indexes.push_back(static_cast<int>(found));
}

constexpr Keys kKeyAndDestination = {.first = 1, .last = 1, .find = find_destination};
constexpr Command kGeoSearchCommands[] = {
    {"geosearch", -7, kRead, Group::kGeo, kOneKey, search<Form::kSearch>,
     "key [FROMMEMBER member | FROMLONLAT longitude latitude] BYRADIUS radius unit | BYBOX width height unit "
     "| "
     "BYPOLYGON count longitude latitude ... [ASC | DESC] [COUNT count [ANY]] [WITHCOORD] [WITHDIST] "
     "[WITHHASH]",
     "Returns the members in a circle, box or polygon."},
    {"geosearchstore", -8, kWrite | kGrows | kUndoable, Group::kGeo, kTwoKeys, search<Form::kSearchStore>,
     "destination source [FROMMEMBER member | FROMLONLAT longitude latitude] BYRADIUS radius unit | BYBOX "
     "width "
     "height unit | BYPOLYGON count longitude latitude ... [ASC | DESC] [COUNT count [ANY]] [STOREDIST]",
     "Stores the members in a circle, box or polygon."},
    {"georadius", -6, kWrite | kGrows | kUndoable, Group::kGeo, kKeyAndDestination, search<Form::kRadius>,
     "key longitude latitude radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] "
     "[STORE key | STOREDIST key]",
     "Returns or stores the members near a point."},
    {"georadius_ro", -6, kRead, Group::kGeo, kOneKey, search<Form::kRadius>,
     "key longitude latitude radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]",
     "Returns the members near a point."},
    {"georadiusbymember", -5, kWrite | kGrows | kUndoable, Group::kGeo, kKeyAndDestination,
     search<Form::kRadiusByMember>,
     "key member radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] "
     "[STORE key | STOREDIST key]",
     "Returns or stores the members near another."},
    {"georadiusbymember_ro", -5, kRead, Group::kGeo, kOneKey, search<Form::kRadiusByMember>,
     "key member radius unit [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]",
     "Returns the members near another."},
};

}  // namespace

Family geo_search_commands() { return kGeoSearchCommands; }

}  // namespace quorate::commands
