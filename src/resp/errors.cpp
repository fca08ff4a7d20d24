#include "resp/errors.h"

#include <fmt/core.h>

#include "base/numbers.h"
#include "resp/writer.h"

namespace quorate::resp {
namespace {

std::string_view bare_text(std::string_view error) {
  if (error.starts_with('-')) error.remove_prefix(1);
  return error.substr(0, error.find('\r'));
}

// The detail, if the text has the words with which the row's begins and ends.
std::optional<std::string_view> detail_for(const RefusalRow& row, std::string_view text) {
  const std::size_t first_gap = row.text.find("{}");
  if (first_gap == std::string_view::npos)
    return text == row.text ? std::optional(text.substr(0, 0)) : std::nullopt;
  const std::string_view ending = row.text.substr(row.text.rfind("{}") + 2);
  if (!text.starts_with(row.text.substr(0, first_gap))) return std::nullopt;
  text.remove_prefix(first_gap);
  if (!text.ends_with(ending)) return std::nullopt;
  return text.substr(0, text.size() - ending.size());
}

}  // namespace

std::string_view error_code(std::string_view error) {
  error = bare_text(error);
  return error.substr(0, error.find(' '));
}

// The first row with the word stands for its kind. Of the rows that fit, the one that explains most wins.
Error parse_error(std::string_view error) {
  const std::string_view text = bare_text(error);
  const std::string_view word = error_code(text);
  Error found{Reason::kOther, text.substr(std::min(word.size() + 1, text.size()))};
  for (const RefusalRow& row : kRefusals) {
    if (!row.text.starts_with(word) || word_of(row.reason) != word) continue;
    if (found.reason == Reason::kOther) found.reason = row.reason;
    if (const auto detail = detail_for(row, text); detail && detail->size() < found.detail.size())
      found = {row.reason, *detail};
  }
  return found;
}

std::optional<Redirect> parse_redirect(std::string_view error) {
  const auto [reason, detail] = parse_error(error);
  const std::size_t space = detail.find(' ');
  if (reason != Reason::kMoved || space == std::string_view::npos) return std::nullopt;
  const auto slot = parse_decimal<Slot>(detail.substr(0, space));
  const auto owner = Address::parse(detail.substr(space + 1));
  if (!slot || *slot >= kSlotCount || !owner) return std::nullopt;
  return Redirect{*slot, *owner};
}

void write_refusal(Buffer& out, const Refusal& refusal, bool coded) {
  if (coded) {
    const std::string code = std::to_string(static_cast<unsigned>(refusal.reason));
    out.append(fmt::format("!{}\r\n{}", code.size() + 1 + refusal.text.size(), code));
  }
  Writer(out).error(refusal.text);
}

std::optional<Reason> take_code(std::string_view& reply) {
  if (!reply.starts_with('!')) return std::nullopt;
  const std::string_view body = reply.substr(reply.find('\n') + 1);
  const std::size_t plain = body.find('-');
  if (plain == std::string_view::npos) return std::nullopt;
  reply = body.substr(plain);
  const auto code = parse_decimal<std::size_t>(body.substr(0, plain));
  return code && *code < std::size(kRefusals) ? std::optional(kRefusals[*code].reason) : std::nullopt;
}

}  // namespace quorate::resp
