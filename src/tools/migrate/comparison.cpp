#include "tools/migrate/comparison.h"

#include "rdb/payload.h"

namespace quorate::migrate {
namespace {

constexpr std::int64_t kAboutToExpireMs = 5000;

std::optional<std::uint64_t> digest_of(const Dump& dump, std::int64_t horizon, bool with_deliveries) {
  if (dump.deadline != Dump::kPermanent && dump.deadline <= horizon) return std::nullopt;
  if (!dump.error.empty()) throw rdb::Unsupported("cannot be read: " + dump.error);
  if (!rdb::version_of(dump.payload)) throw rdb::Malformed();
  rdb::Value value = rdb::read_payload(dump.payload);
  for (rdb::Stream::Group& group : value.stream.groups) {
    for (rdb::Stream::Pending& entry : group.pending) {
      if (!with_deliveries) entry = {entry.id, entry.consumer};
    }
  }
  return rdb::digest(value, horizon);
}

}  // namespace

std::string difference(const Dump& source, const Dump& target, std::int64_t now_ms,
                       bool with_deliveries) try {
  if (source.deadline == target.deadline && !source.payload.empty() && source.payload == target.payload)
    return {};
  const auto ours = digest_of(source, now_ms + kAboutToExpireMs, with_deliveries),
             theirs = digest_of(target, now_ms + kAboutToExpireMs, with_deliveries);
  if (!ours || !theirs) return ours ? "is missing from the target" : theirs ? "is only on the target" : "";
  return ours != theirs                       ? "has another value on the target"
         : source.deadline != target.deadline ? "has another expiry time on the target"
                                              : "";
} catch (const rdb::Unsupported& error) {
  return std::string("cannot be compared: its value ") + error.what();
} catch (const rdb::Malformed&) {
  return "cannot be compared: its payload is malformed";
}

}  // namespace quorate::migrate
