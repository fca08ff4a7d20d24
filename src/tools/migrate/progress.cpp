#include "tools/migrate/progress.h"

#include <absl/strings/escaping.h>

#include <ranges>
#include <stdexcept>
#include <utility>

namespace quorate::migrate {
namespace {

constexpr std::size_t kMaxKept = 100'000;
constexpr std::size_t kShown = 20;
constexpr std::size_t kShownBytes = 100;

}  // namespace

void Findings::add(const std::string& subject, std::string text) {
  const std::lock_guard lock(mutex_);
  if (texts_.size() == kMaxKept)
    throw std::runtime_error("over 100,000 keys differ or cannot be carried. For one, " + text);
  texts_[subject] = std::move(text);
  size_ = texts_.size();
}

void Findings::clear(const std::string& subject) {
  if (size_ == 0) return;
  const std::lock_guard lock(mutex_);
  texts_.erase(subject);
  size_ = texts_.size();
}

bool Findings::contains(const std::string& subject) const {
  const std::lock_guard lock(mutex_);
  return texts_.contains(subject);
}

std::vector<std::string> Findings::some() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> texts;
  for (const auto& [subject, text] : texts_ | std::views::take(kShown)) texts.push_back(text);
  return texts;
}

std::vector<std::string> Findings::subjects() const {
  const std::lock_guard lock(mutex_);
  const auto subjects = std::views::keys(texts_);
  return {subjects.begin(), subjects.end()};
}

void Comparisons::request(const SlotSet& slots) {
  const std::lock_guard lock(mutex_);
  due_ = due_ | slots;
  ++requests_;
}

bool Comparisons::take(const SlotSet& slots) {
  const std::lock_guard lock(mutex_);
  const SlotSet before = std::exchange(due_, due_ - slots);
  return before != due_;
}

std::string shown_name(std::string_view name) {
  return '"' + absl::CHexEscape(std::string(name.substr(0, kShownBytes))) +
         (name.size() > kShownBytes ? "...\"" : "\"");
}

std::string shown_key(std::string_view key) {
  return "the key " + shown_name(key) + " of slot " + std::to_string(key_slot(key));
}

}  // namespace quorate::migrate
