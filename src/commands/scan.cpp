#include "commands/scan.h"

#include "base/numbers.h"

namespace quorate::commands {
namespace {

using keyspace::Type;

std::optional<Type> type_named(std::string_view name) {
  for (const Type type :
       {Type::kString, Type::kHash, Type::kSortedSet, Type::kList, Type::kSet, Type::kStream}) {
    if (is_word(name, type_name(type))) return type;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Slot> slot_of_pattern(std::string_view pattern) {
  const std::string_view literal = pattern.substr(0, pattern.find_first_of("*?[\\"));
  const std::size_t open = literal.find('{');
  const std::size_t close = literal.find('}', open);
  const bool tagged = close != std::string_view::npos && close != open + 1;
  return tagged || literal == pattern ? std::optional(key_slot(literal)) : std::nullopt;
}

std::optional<Scan> Scan::start(const Call& call, std::size_t index) {
  if (const auto cursor = parse_decimal<std::uint64_t>(call[index])) return Scan(call, index, *cursor);
  call.fail("ERR invalid cursor");
  return std::nullopt;
}

bool Scan::read_options() {
  const auto refuse = [&](std::string_view error) {
    call_.fail(error);
    return false;
  };
  const std::string_view command = call_.command.name;
  for (std::size_t i = index_ + 1; i < call_.size(); ++i) {
    const bool has_value = i + 1 < call_.size();
    if (has_value && call_.is(i, "count")) {
      const auto count = call_.integer(++i);
      if (!count) return false;
      if (*count < 1) return refuse(kSyntaxError);
      count_ = *count;
    } else if (has_value && call_.is(i, "match")) {
      pattern_ = call_[++i];
    } else if (has_value && command == "scan" && call_.is(i, "type")) {
      type_ = type_named(call_[++i]);
      if (!type_) return refuse("ERR unknown type name '" + std::string(call_[i].substr(0, 128)) + "'");
    } else if (call_.is(i, "novalues")) {
      if (command != "hscan") return refuse("ERR NOVALUES option can only be used in HSCAN");
      values_ = false;
    } else if (call_.is(i, "noscores")) {
      if (command != "zscan") return refuse("ERR NOSCORES option can only be used in ZSCAN");
      values_ = false;
    } else {
      return refuse(kSyntaxError);
    }
  }
  return true;
}

bool Scan::accept(std::string_view name) {
  ++seen_;
  if (pattern_ != "*" && !glob_match(pattern_, name)) return false;
  call_.reply.bulk(name);
  ++written_;
  return true;
}

void Scan::add(std::string_view name, std::string_view value) {
  if (!accept(name) || !values_) return;
  call_.reply.bulk(value);
  ++written_;
}

void Scan::add_key(const keyspace::Item& item) {
  item.expired(call_.now_ms) || (type_ && item.type() != type_) ? skip() : add(item.key());
}

void Scan::finish(std::size_t mark) const {
  resp::Writer& reply = call_.reply;
  const std::string elements(reply.since(mark));
  reply.rewind(mark);
  reply.array(2);
  reply.bulk(std::to_string(cursor_));
  reply.array(written_);
  reply.raw(elements);
}

void Scan::reply_empty() const { Scan(call_, index_, 0).finish(call_.reply.mark()); }

}  // namespace quorate::commands
