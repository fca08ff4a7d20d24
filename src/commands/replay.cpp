#include "commands/replay.h"

#include <algorithm>

#include "commands/arguments.h"
#include "resp/reply.h"

namespace quorate::commands {
namespace {

using resp::Type;

// The replies that are lists of pairs, which the protocols lay out differently.
enum class Pairs {
  kNone,
  kScores,   // Flat in RESP2, and an array for each pair in RESP3.
  kValues,   // The same.
  kFields,   // Flat in RESP2, and a map in RESP3.
  kStreams,  // An array for each pair in RESP2, and a map in RESP3.
};

Pairs pairs_of(const Command& command, Args args) {
  if (command.has(kReturnsPairs)) {
    if (command.group == Group::kStream) return Pairs::kStreams;
    if (command.group == Group::kSortedSet) return args.size() == 3 ? Pairs::kScores : Pairs::kNone;
    const bool lists_all_fields = command.arity == 2;
    return lists_all_fields ? Pairs::kFields : args.size() == 4 ? Pairs::kValues : Pairs::kNone;
  }
  if (command.group != Group::kSortedSet || command.has(kWrite | kNoWithScores)) return Pairs::kNone;
  const std::size_t keys = command.keys.count_at == 0 ? 0 : parse_integer(args[1]).value_or(0);
  const auto asks = [](std::string_view word) { return is_word(word, "withscores"); };
  return std::ranges::any_of(args.subspan(std::min(2 + keys, args.size())), asks) ? Pairs::kScores
                                                                                  : Pairs::kNone;
}

// For replies that are nested alike in both protocols.
void translate(std::string_view stored, resp::Writer& reply) {
  for (resp::Token token; !stored.empty();) {
    const std::string_view before = stored;
    resp::read_token(stored, token);
    const auto count = static_cast<std::size_t>(token.integer);
    switch (token.type) {
      case Type::kNull:
        before.front() == '*' ? reply.null_array() : reply.null();
        break;
      case Type::kDouble:
        reply.real_text(token.text);
        break;
      case Type::kBoolean:
        reply.boolean(count != 0);
        break;
      case Type::kBigNumber:
        reply.big_number(token.text);
        break;
      case Type::kVerbatim:
        reply.verbatim(token.text.substr(std::min<std::size_t>(4, token.text.size())),
                       token.text.substr(0, 3));
        break;
      case Type::kMap:
        reply.map(count / 2);
        break;
      case Type::kSet:
        reply.set(count);
        break;
      default:
        reply.raw(before.substr(0, before.size() - stored.size()));
    }
  }
}

std::string_view take_reply(std::string_view& stored) {
  const std::string_view before = stored;
  resp::skip_reply(stored);
  return before.substr(0, before.size() - stored.size());
}

}  // namespace

void replay(const Command& command, Args args, std::string_view stored, resp::Writer& reply) {
  std::string_view rest = stored;
  resp::Token token;
  resp::read_token(rest, token);
  const Pairs pairs =
      token.type == Type::kArray || token.type == Type::kMap ? pairs_of(command, args) : Pairs::kNone;
  if (pairs == Pairs::kNone) return translate(stored, reply);

  const bool was_nested = rest.starts_with('*');
  const auto count = static_cast<std::size_t>(was_nested ? token.integer : token.integer / 2);
  const bool as_map = reply.resp3() && pairs >= Pairs::kFields;
  const bool nested = !as_map && (reply.resp3() || pairs == Pairs::kStreams);
  as_map ? reply.map(count) : reply.array(nested ? count : 2 * count);
  for (std::size_t pair = 0; pair < count; ++pair) {
    if (was_nested) resp::read_token(rest, token);
    if (nested) reply.array(2);
    translate(take_reply(rest), reply);
    std::string_view second = take_reply(rest);
    if (pairs == Pairs::kScores) {
      resp::read_token(second, token);
      reply.real_text(token.text);
    } else {
      translate(second, reply);
    }
  }
}

}  // namespace quorate::commands
