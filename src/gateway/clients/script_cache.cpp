#include "gateway/clients/script_cache.h"

#include <vector>

#include "commands/arguments.h"
#include "commands/keys/digest.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMaxBodyBytes = 16 << 20;
constexpr std::size_t kMaxUseBytes = 16 << 20;
constexpr std::size_t kLargestScript = 512 << 10;
constexpr std::size_t kOverhead = 512;

absl::string_view key_of(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

ScriptCache::Use* ScriptCache::add(std::string_view user, std::string_view body) {
  if (body.size() > kLargestScript) return nullptr;
  if (body_bytes_ > kMaxBodyBytes || use_bytes_ > kMaxUseBytes) make_room();
  auto found = by_body_.find(key_of(body));
  if (found == by_body_.end()) {
    auto& [sha, script] = *by_sha_.try_emplace(commands::sha1_hex(body)).first;
    script.sha = sha;
    script.body = std::make_unique<const std::string>(body);
    body_bytes_ += body.size();
    found = by_body_.try_emplace(key_of(*script.body), &script).first;
  }
  Script& script = *found->second;
  script.used_at = ++time_;
  const auto [use, fresh] = script.by_user.try_emplace(key_of(user), Use{&script, script.sha});
  if (fresh) {
    use_bytes_ += user.size() + kOverhead;
    use->second.publishes = may_publish(body);
  }
  return &use->second;
}

// Those that were used longest ago go first. A shard can give a body back, but not who has sent it.
void ScriptCache::make_room() {
  std::vector<Script*> oldest_first;
  for (auto& [sha, script] : by_sha_) oldest_first.push_back(&script);
  std::ranges::sort(oldest_first, {}, &Script::used_at);
  for (Script* const script : oldest_first) {
    const bool forgets = use_bytes_ > kMaxUseBytes / 2;
    if (forgets || body_bytes_ > kMaxBodyBytes / 2) drop_body(*script);
    if (!forgets) continue;
    for (const auto& [user, use] : script->by_user) use_bytes_ -= user.size() + kOverhead;
    by_sha_.erase(std::string(script->sha));
  }
}

void ScriptCache::drop_body(Script& script) {
  if (!script.body) return;
  body_bytes_ -= script.body->size();
  by_body_.erase(key_of(*script.body));
  script.body.reset();
}

void ScriptCache::visit_since(std::uint64_t& edition,
                              absl::FunctionRef<void(const std::string&, const std::string&)> visit) const {
  const std::uint64_t seen = std::exchange(edition, edition_);
  if (seen == edition_) return;
  for (const auto& [text, script] : by_body_) {
    for (const auto& [user, use] : script->by_user) {
      if (use.edition > seen && use.is_brought) visit(user, *script->body);
    }
  }
}

ScriptCache::Use* ScriptCache::find(std::string_view user, std::string_view sha) {
  const auto script = by_sha_.find(commands::lower(sha));
  if (script == by_sha_.end()) return nullptr;
  script->second.used_at = ++time_;
  const auto use = script->second.by_user.find(key_of(user));
  return use == script->second.by_user.end() ? nullptr : &use->second;
}

}  // namespace quorate::gateway
