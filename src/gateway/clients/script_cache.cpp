#include "gateway/clients/script_cache.h"

#include "commands/arguments.h"
#include "commands/keys/digest.h"

namespace quorate::gateway {
namespace {

constexpr std::size_t kMaxBytes = 16 << 20;
constexpr std::size_t kLargestScript = 512 << 10;
constexpr std::size_t kOverhead = 256;

absl::string_view key_of(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

ScriptCache::Use* ScriptCache::add(std::string_view user, std::string_view body) {
  if (body.size() > kLargestScript) return nullptr;
  auto found = by_body_.find(key_of(body));
  if (found == by_body_.end()) {
    if (bytes_ > kMaxBytes) clear();
    bytes_ += body.size() + kOverhead;
    const auto kept = std::make_shared<const std::string>(body);
    found = by_body_.try_emplace(key_of(*kept), Script{kept, commands::sha1_hex(body)}).first;
    by_sha_[found->second.sha] = &found->second;
  }
  const auto [use, fresh] =
      found->second.by_user.try_emplace(key_of(user), Use{found->second.body, found->second.sha});
  if (fresh) {
    bytes_ += user.size() + kOverhead;
    use->second.publishes = may_publish(body);
  }
  return &use->second;
}

void ScriptCache::clear() {
  by_sha_.clear();
  by_body_.clear();
  bytes_ = 0;
}

void ScriptCache::visit_since(std::uint64_t& edition,
                              absl::FunctionRef<void(const std::string&, const std::string&)> visit) const {
  const std::uint64_t seen = std::exchange(edition, edition_);
  if (seen == edition_) return;
  for (const auto& [text, script] : by_body_) {
    for (const auto& [user, use] : script.by_user) {
      if (use.edition > seen && (use.evaluated || !use.missed.empty())) visit(user, *script.body);
    }
  }
}

ScriptCache::Use* ScriptCache::find(std::string_view user, std::string_view sha) {
  const auto script = by_sha_.find(commands::lower(sha));
  if (script == by_sha_.end()) return nullptr;
  const auto use = script->second->by_user.find(key_of(user));
  return use == script->second->by_user.end() ? nullptr : &use->second;
}

}  // namespace quorate::gateway
