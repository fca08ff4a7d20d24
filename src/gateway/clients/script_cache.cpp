#include "gateway/clients/script_cache.h"

#include "commands/keys/digest.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMaxBytes = 16 << 20;
constexpr std::size_t kLargestScript = 512 << 10;
constexpr std::size_t kOverhead = 256;

absl::string_view key_of(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

void ScriptCache::Sent::mark(ShardIndex shard) {
  if (shard == kNoShard) return;
  if (shard >= to.size()) to.resize(shard + 1);
  to[shard] = true;
}

void ScriptCache::note_eval(std::string_view user, std::string_view body, ShardIndex shard) {
  if (body.size() > kLargestScript) return;
  auto found = by_body_.find(key_of(body));
  if (found == by_body_.end()) {
    if (bytes_ > kMaxBytes) clear();
    bytes_ += body.size() + kOverhead;
    found = by_body_.try_emplace(std::string(body)).first;
    by_sha_[commands::sha1_hex(body)] = &*found;
  }
  const auto [sent, fresh] = found->second.try_emplace(key_of(user));
  if (fresh) bytes_ += user.size() + kOverhead;
  sent->second.mark(shard);
}

const std::string* ScriptCache::missing_on(std::string_view user, std::string_view sha, ShardIndex shard,
                                           bool stores) {
  const auto found = by_sha_.find(key_of(sha));
  if (found == by_sha_.end()) return nullptr;
  auto& [body, script] = *found->second;
  const auto sent = script.find(key_of(user));
  if (sent == script.end() || sent->second.has(shard)) return nullptr;
  if (stores) sent->second.mark(shard);
  return &body;
}

}  // namespace quorate::gateway
