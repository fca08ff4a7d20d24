#include "commands/strings/lcs.h"

#include <algorithm>
#include <vector>

#include "keyspace/strings.h"

namespace quorate::commands {
namespace {

// The product of the two lengths at most. It bounds the time to a few tenths of a second.
constexpr std::size_t kMaxCells = std::size_t{1} << 27;

// A stretch of the subsequence that is unbroken in both strings.
struct Match {
  std::size_t in_first;
  std::size_t in_second;
  std::size_t size;
};

// The matches, last first.
std::vector<Match> find_matches(std::string_view first, std::string_view second) {
  // Two rows of lengths, and a bit for each cell: whether dropping a byte of `first` is the better way back.
  std::vector<std::uint32_t> above(second.size() + 1), row(second.size() + 1);
  std::vector<bool> drop_first(first.size() * second.size());
  auto cell = drop_first.begin();
  for (const char byte : first) {
    above.swap(row);
    for (std::size_t j = 0; j < second.size(); ++j, ++cell) {
      row[j + 1] = byte == second[j] ? above[j] + 1 : std::max(above[j + 1], row[j]);
      *cell = above[j + 1] > row[j];
    }
  }
  std::vector<Match> matches;
  for (std::size_t i = first.size(), j = second.size(); i != 0 && j != 0;) {
    if (first[i - 1] != second[j - 1]) {
      drop_first[(i - 1) * second.size() + j - 1] ? --i : --j;
      continue;
    }
    if (matches.empty() || matches.back().in_first != i || matches.back().in_second != j)
      matches.push_back({});
    matches.back() = {--i, --j, matches.back().size + 1};
  }
  return matches;
}

void reply_match(resp::Writer& reply, const Match& match, bool with_size) {
  reply.array(with_size ? 3 : 2);
  for (const std::size_t start : {match.in_first, match.in_second}) {
    reply.array(2);
    reply.integer(static_cast<std::int64_t>(start));
    reply.integer(static_cast<std::int64_t>(start + match.size - 1));
  }
  if (with_size) reply.integer(static_cast<std::int64_t>(match.size));
}

}  // namespace

void lcs(Call& call) {
  std::string_view texts[2];
  for (int i = 0; i < 2; ++i) {
    const keyspace::Item* item = call.db.find(call[1 + i]);
    if (item == nullptr) continue;
    if (item->type() != keyspace::Type::kString)
      return call.fail("ERR The specified keys must contain string values");
    texts[i] = string_value(*item);
  }
  bool length_only = false, indexes = false, with_sizes = false;
  std::size_t shortest = 0;
  for (std::size_t i = 3; i < call.size(); ++i) {
    if (call.is(i, "len")) {
      length_only = true;
    } else if (call.is(i, "idx")) {
      indexes = true;
    } else if (call.is(i, "withmatchlen")) {
      with_sizes = true;
    } else if (call.is(i, "minmatchlen") && i + 1 < call.size()) {
      const auto number = call.integer(++i);
      if (!number) return;
      shortest = std::max<std::int64_t>(*number, 0);
    } else {
      return call.fail(kSyntaxError);
    }
  }
  if (length_only && indexes)
    return call.fail("ERR If you want both the length and indexes, please just use IDX.");
  if ((texts[0].size() + 1) * (texts[1].size() + 8) > kMaxCells) {
    return call.fail("ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len");
  }

  call.allowance().take(texts[1].size() * (2 * sizeof(std::uint32_t) + texts[0].size() / 8));
  std::vector<Match> matches = find_matches(texts[0], texts[1]);
  std::string common;
  for (auto match = matches.rbegin(); match != matches.rend(); ++match)
    common += texts[0].substr(match->in_first, match->size);
  if (length_only) return call.reply.integer(std::ssize(common));
  if (!indexes) return call.reply.bulk(common);
  std::erase_if(matches, [&](const Match& match) { return match.size < shortest; });
  call.reply.map(2);
  call.reply.bulk("matches");
  call.reply.array(matches.size());
  for (const Match& match : matches) reply_match(call.reply, match, with_sizes);
  call.reply.bulk("len");
  call.reply.integer(std::ssize(common));
}

}  // namespace quorate::commands
