#include "gateway/core/script_cache.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "commands/arguments.h"
#include "commands/keys/digest.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMostScriptBytes = 32 << 20;
constexpr std::size_t kLargestScript = 512 << 10;
constexpr std::size_t kScriptOverhead = 512;

absl::string_view key_of(std::string_view text) { return {text.data(), text.size()}; }

std::size_t bytes_of(const Script& script) {
  return script.body.size() + script.user.size() + kScriptOverhead;
}

}  // namespace

std::shared_ptr<Script> ScriptCache::add(std::string_view user, std::string_view body) {
  if (body.size() > kLargestScript) return nullptr;
  if (const auto found = by_body_.find(key_of(body)); found != by_body_.end()) {
    found->second->used_at = ++time_;
    return found->second;
  }
  if (bytes_ > kMostScriptBytes) make_room();
  auto script = std::make_shared<Script>(
      Script{commands::sha1_hex(body), std::string(body), std::string(user), may_publish(body)});
  script->used_at = ++time_;
  if (!by_sha_.try_emplace(key_of(script->sha), script).second) return nullptr;  // Two bodies share a hash.
  bytes_ += bytes_of(*script);
  return by_body_[key_of(script->body)] = script;
}

std::shared_ptr<Script> ScriptCache::find(std::string_view sha) {
  const auto found = by_sha_.find(commands::lower(sha));
  if (found == by_sha_.end()) return nullptr;
  found->second->used_at = ++time_;
  return found->second;
}

// Those that were used longest ago go first.
void ScriptCache::make_room() {
  std::vector<std::shared_ptr<Script>> oldest_first;
  for (const auto& [sha, script] : by_sha_) oldest_first.push_back(script);
  std::ranges::sort(oldest_first, {}, &Script::used_at);
  for (const std::shared_ptr<Script>& script : oldest_first) {
    if (bytes_ <= kMostScriptBytes / 4 * 3) break;
    bytes_ -= bytes_of(*script);
    by_sha_.erase(key_of(script->sha));
    by_body_.erase(key_of(script->body));
  }
}

void ScriptCache::note_given(Script& script, const keyspace::ScriptStamp& stamp) {
  if (stamp.for_script() == keyspace::FlushMark()) return;
  if (!script.mark || !script.mark->covers(stamp.flushes)) script.edition = ++edition_;
  script.mark = script.mark.value_or(keyspace::FlushMark()) | stamp.for_script();
}

void ScriptCache::visit_since(std::uint64_t& edition, absl::FunctionRef<void(const Script&)> visit) const {
  const std::uint64_t seen = std::exchange(edition, edition_);
  if (seen == edition_) return;
  for (const auto& [sha, script] : by_sha_) {
    if (script->edition > seen) visit(*script);
  }
}

}  // namespace quorate::gateway
