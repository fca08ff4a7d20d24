#include "cluster/state/labels.h"

#include <absl/strings/ascii.h>

namespace quorate::cluster {
namespace {

// The bytes of the space, dash, quote or invisible mark with which UTF-8 text begins, or zero.
std::size_t punctuation_at(std::string_view text) {
  if (absl::ascii_isascii(text.front())) return absl::ascii_isalnum(text.front()) ? 0 : 1;
  if (text.starts_with('\xC2')) return 2;
  for (const std::string_view start : {"\xE2\x80", "\xE2\x81", "\u2212", "\u3000", "\uFEFF"}) {
    if (text.starts_with(start)) return 3;
  }
  return 0;
}

}  // namespace

std::string label_key(std::string_view label) {
  enum class Run { kNone, kWord, kNumber };
  std::string key;
  for (Run run = Run::kNone; !label.empty();) {
    if (const std::size_t size = punctuation_at(label)) {
      label.remove_prefix(std::min(size, label.size()));
      run = Run::kNone;
      continue;
    }
    const char c = label.front();
    label.remove_prefix(1);
    const Run kind = absl::ascii_isdigit(c) ? Run::kNumber : Run::kWord;
    if (std::exchange(run, kind) != kind) key += kind == Run::kNumber ? '#' : ' ';
    const bool accented_capital = key.back() == '\xC3' && static_cast<unsigned char>(c) < 0x9f;
    if (c != '0' || key.back() != '#')
      key += accented_capital ? static_cast<char>(c | 0x20) : absl::ascii_tolower(c);
  }
  return key;
}

const std::string& Spellings::learn(const std::string& label) {
  return by_key_.try_emplace(label_key(label), label).first->second;
}

std::string Spellings::of(std::string_view label) const {
  const auto found = by_key_.find(label_key(label));
  return found == by_key_.end() ? std::string(label) : found->second;
}

}  // namespace quorate::cluster
