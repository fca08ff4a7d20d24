// PFADD, PFCOUNT and PFMERGE.
#include "commands/families.h"
#include "commands/parts.h"
#include "commands/strings/hyperloglog.h"
#include "commands/strings/string_key.h"

namespace quorate::commands {
namespace {

using namespace hyperloglog;  // NOLINT(google-build-using-namespace)

constexpr std::string_view kCorrupt = "INVALIDOBJ Corrupted HLL object detected";

// Replies with an error, and returns true, if the key holds something other than a sketch.
bool refuse_other_value(const Call& call, const StringKey& key) {
  if (key.refuse_other_type()) return true;
  if (!key.exists() || is_sketch(key.value())) return false;
  call.fail("WRONGTYPE Key is not a valid HyperLogLog string value.");
  return true;
}

void apply(const Edit& edit, StringKey& key) {
  if (edit.kind == Edit::Kind::kSplice) key.splice(edit.offset, edit.count, edit.bytes);
}

void pfadd(Call& call) {
  StringKey key(call, 1);
  if (refuse_other_value(call, key)) return;
  bool changed = !key.exists();
  if (changed) key.set(empty_sketch(), keyspace::kNoDeadline);
  for (const std::string_view element : call.args.subspan(2)) {
    const Observation observation(element);
    const Edit edit = observe(key.value(), observation);
    if (edit.kind == Edit::Kind::kNone) continue;
    if (edit.kind == Edit::Kind::kCorrupt) return call.fail(kCorrupt);
    if (edit.kind == Edit::Kind::kOutgrown) {
      Registers registers{};
      registers[observation.index] = observation.value;
      if (!merge_into(registers, key.value())) return call.fail(kCorrupt);
      key.set(encode(registers, false), key.deadline());
    }
    apply(edit, key);
    if (!std::exchange(changed, true)) apply(mark_stale(key.value()), key);
  }
  call.reply.integer(changed);
}

// Merges the sketches of all the keys. Returns whether all were sparse, or nothing after replying with an
// error.
std::optional<bool> merge_keys(const Call& call, Registers& registers) {
  bool sparse = true;
  for (std::size_t index = 1; index < call.size(); ++index) {
    const StringKey key(call, index);
    if (refuse_other_value(call, key)) return std::nullopt;
    if (!key.exists()) continue;
    if (!merge_into(registers, key.value())) return call.fail(kCorrupt), std::nullopt;
    sparse &= !is_dense(key.value());
  }
  return sparse;
}

// Redis keeps the count in the string. Here a read writes nothing, so recent counts are found by the string's
// hash.
std::optional<std::uint64_t> count_of(const Call& call, std::string_view sketch) {
  if (const auto cached = cached_count(sketch)) return cached;
  const std::uint64_t hash = keyspace::hash_key(sketch);
  auto& counts = call.executor.parts().sketch_counts;
  auto& [known_hash, known_count] = counts[hash % counts.size()];
  if (known_hash == hash) return known_count;
  const auto count = estimate(sketch);
  if (count) known_hash = hash, known_count = *count;
  return count;
}

void pfcount(Call& call) {
  if (call.size() > 2) {
    Registers registers{};
    if (merge_keys(call, registers)) call.reply.integer(static_cast<std::int64_t>(estimate(registers)));
    return;
  }
  const StringKey key(call, 1);
  if (refuse_other_value(call, key)) return;
  const std::optional<std::uint64_t> count = key.exists() ? count_of(call, key.value()) : 0;
  count ? call.reply.integer(static_cast<std::int64_t>(*count)) : call.fail(kCorrupt);
}

// A merge often changes few registers, and only those need to reach the replicas. The header always goes, so
// that the command counts as a write.
void write_differences(StringKey& key, std::string_view wanted) {
  constexpr std::size_t kBlock = 256;
  for (std::size_t offset = 0; offset < wanted.size(); offset += kBlock) {
    const std::string_view block = wanted.substr(offset, kBlock);
    if (offset == 0 || block != key.value().substr(offset, kBlock)) key.write(offset, block);
  }
}

void pfmerge(Call& call) {
  Registers registers{};
  const std::optional<bool> sparse = merge_keys(call, registers);
  if (!sparse) return;
  StringKey key(call, 1);
  const std::string merged = encode(registers, *sparse);
  merged.size() == key.value().size() ? write_differences(key, merged) : key.set(merged, key.deadline());
  call.reply.ok();
}

constexpr Group kHyperloglogGroup = Group::kHyperLogLog;
constexpr Command kHyperloglogCommands[] = {
    {"pfadd", -2, kWrite | kGrows | kFast, kHyperloglogGroup, kOneKey, pfadd, "key [element ...]",
     "Adds elements to a sketch that counts distinct ones."},
    {"pfcount", -2, kRead, kHyperloglogGroup, kAllKeys, pfcount, "key [key ...]",
     "Estimates how many distinct elements the sketches have seen, with a standard error of 0.81%."},
    {"pfmerge", -2, kWrite | kGrows, kHyperloglogGroup, kAllKeys, pfmerge, "destination [source ...]",
     "Adds the sources' elements to a sketch."},
};

}  // namespace

Family hyperloglog_commands() { return kHyperloglogCommands; }

}  // namespace quorate::commands
