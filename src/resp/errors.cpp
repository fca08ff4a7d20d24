#include "resp/errors.h"

#include <algorithm>

#include "base/numbers.h"

namespace quorate::resp {
namespace {

bool code_among(std::string_view error, std::initializer_list<std::string_view> codes) {
  return std::ranges::count(codes, error_code(error)) != 0;
}

}  // namespace

std::string_view error_code(std::string_view error) {
  if (error.starts_with('-')) error.remove_prefix(1);
  return error.substr(0, error.find_first_of(" \r"));
}

bool worth_retrying(std::string_view error) {
  return code_among(
      error, {"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "LOADING", "READONLY", "MASTERDOWN"});
}

bool did_not_happen(std::string_view error) {
  return worth_retrying(error) || code_among(error, {"OOM", "NOSCRIPT"});
}

bool access_denied(std::string_view error) { return code_among(error, {"NOAUTH", "WRONGPASS", "NOPERM"}); }

bool eval_denied(std::string_view error) {
  const auto names = [&](std::string_view words) { return error.find(words) != std::string_view::npos; };
  return error_code(error) == "NOPERM" && (names("'eval' command") || names("'eval_ro' command"));
}

std::optional<Redirect> parse_redirect(std::string_view error) {
  if (error_code(error) != "MOVED") return std::nullopt;
  error = error.substr(0, error.find('\r'));
  const std::size_t first = error.find(' ');
  const std::size_t last = error.rfind(' ');
  if (first == last) return std::nullopt;
  const auto slot = parse_decimal<Slot>(error.substr(first + 1, last - first - 1));
  const auto owner = Address::parse(error.substr(last + 1));
  if (!slot || *slot >= kSlotCount || !owner) return std::nullopt;
  return Redirect{*slot, *owner};
}

}  // namespace quorate::resp
