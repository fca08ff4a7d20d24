#include "commands/keys/sort.h"

#include <algorithm>

#include "commands/access/users.h"
#include "commands/scan.h"
#include "commands/session.h"
#include "keyspace/hash/hashes.h"
#include "keyspace/list/list.h"
#include "keyspace/set/set.h"
#include "keyspace/sorted_set/sorted_set.h"
#include "keyspace/strings.h"

namespace quorate::commands {
namespace {

using keyspace::Item;
using keyspace::Type;

// Bounds what STORE makes, which is the product of two sizes that the client chooses.
constexpr std::size_t kMaxStoredBytes = std::size_t{1} << 30;

struct SortOptions {
  bool descending = false;
  bool alphabetic = false;
  bool unsorted = false;
  std::int64_t offset = 0;
  std::int64_t count = -1;
  std::optional<std::string_view> by;
  std::vector<std::string_view> gets;
  std::optional<std::string_view> destination;
};

struct Element {
  std::string_view text;
  std::optional<std::string_view> weight = std::nullopt;
  double score = 0;
};

// Patterns name keys that neither routing nor ACLs have seen.
bool may_follow(const Call& call, const std::string& option, std::string_view pattern) {
  const auto covers_all = [](const User::KeyPattern& keys) { return keys.glob == "*"; };
  if (slot_of_pattern(pattern) != call.slot) {
    call.fail(
        "ERR " + option +
        " option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots.");
  } else if (call.session.user && !std::ranges::any_of(call.session.user->keys, covers_all)) {
    call.fail("ERR " + option + " option of SORT denied due to insufficient ACL permissions.");
  } else {
    return true;
  }
  return false;
}

std::optional<SortOptions> read_options(const Call& call) {
  SortOptions options;
  for (std::size_t i = 2; i < call.size(); ++i) {
    const std::size_t left = call.size() - i - 1;
    if (call.is(i, "asc") || call.is(i, "desc")) {
      options.descending = call.is(i, "desc");
    } else if (call.is(i, "alpha")) {
      options.alphabetic = true;
    } else if (left >= 2 && call.is(i, "limit")) {
      const auto offset = call.integer(++i);
      const auto count = offset ? call.integer(++i) : std::nullopt;
      if (!count) return std::nullopt;
      options.offset = *offset;
      options.count = *count;
    } else if (left >= 1 && call.is(i, "store") && call.command.has(kWrite)) {
      options.destination = call[++i];
    } else if (left >= 1 && call.is(i, "by")) {
      options.by = call[++i];
      if (call[i].find('*') == std::string_view::npos) {
        options.unsorted = true;
      } else if (!may_follow(call, "BY", call[i])) {
        return std::nullopt;
      }
    } else if (left >= 1 && call.is(i, "get")) {
      options.gets.push_back(call[++i]);
      if (call[i] != "#" && !may_follow(call, "GET", call[i])) return std::nullopt;
    } else {
      return call.fail(kSyntaxError), std::nullopt;
    }
  }
  return options;
}

// The value at "prefix*suffix" or "prefix*suffix->field", with the element in place of the star.
std::optional<std::string_view> follow(const Call& call, std::string_view pattern, std::string_view element) {
  call.spend();
  if (pattern == "#") return element;
  const std::size_t star = pattern.find('*');
  if (star == std::string_view::npos) return std::nullopt;
  const std::size_t arrow = pattern.find("->", star);
  const bool in_hash = arrow != std::string_view::npos && arrow + 2 < pattern.size();
  const std::string key = std::string(in_hash ? pattern.substr(0, arrow) : pattern).replace(star, 1, element);
  const Item* item = call.db.find(key);
  if (item == nullptr || item->type() != (in_hash ? Type::kHash : Type::kString)) return std::nullopt;
  if (!in_hash) return string_value(*item);
  const auto field = keyspace::Hash(call.db, key).find(pattern.substr(arrow + 2));
  return field ? std::optional(field->value) : std::nullopt;
}

// Returns false if the item has another type.
bool gather(const Call& call, const Item& item, std::vector<Element>& elements) {
  const auto reserve = [&](std::size_t count) {
    call.allowance().take(count * sizeof(Element));
    elements.reserve(count);
  };
  if (const auto* list = item.as<keyspace::List>()) {
    reserve(list->size());
    for (auto at = list->elements().at(0); elements.size() < list->size();
         at.step_towards(keyspace::End::kBack)) {
      elements.push_back({*at});
    }
  } else if (const auto* set = item.as<keyspace::Set>()) {
    reserve(set->size());
    set->for_each([&](std::string_view name) { elements.push_back({name}); });
  } else if (const auto* sorted_set = item.as<keyspace::SortedSet>()) {
    reserve(sorted_set->size());
    for (auto at = sorted_set->at(0); at; at.next()) elements.push_back({at.name()});
  }
  return !elements.empty();
}

// Returns false if a weight is not a number.
bool order(const Call& call, const SortOptions& options, std::vector<Element>& elements) {
  for (Element& element : elements) {
    element.weight = options.by ? follow(call, *options.by, element.text) : element.text;
    if (options.alphabetic) continue;
    const std::string_view weight = std::exchange(element.weight, std::nullopt).value_or("0");
    const std::optional<double> score = parse_double(weight);
    if (!score) return false;
    element.score = *score;
  }
  std::ranges::sort(elements, call.less(), [](const Element& element) {
    return std::tie(element.score, element.weight, element.text);
  });
  return true;
}

void store(Call& call, std::span<const Element> elements, const SortOptions& options) {
  std::vector<std::string> values;
  std::size_t bytes = 0;
  for (const Element& element : elements) {
    for (const std::string_view pattern : options.gets) {
      const std::string_view value = follow(call, pattern, element.text).value_or("");
      call.allowance().take_element_of(values);
      call.allowance().take(value.size());
      bytes += sizeof(std::string) + values.emplace_back(value).size();
      if (bytes > kMaxStoredBytes) return call.fail("ERR the result of SORT is over 1 GB");
    }
  }
  const std::string_view key = *options.destination;
  call.reply.integer(std::ssize(values));
  if (values.empty()) return void(call.db.erase(key));
  auto& list = call.db.create<keyspace::List>(key);
  for (const std::string& value : values) list.push(keyspace::End::kBack, value, call.db.recorder(key));
}

}  // namespace

void sort(Call& call) {
  std::optional<SortOptions> options = read_options(call);
  if (!options) return;
  std::vector<Element> elements;
  const Item* item = call.db.find(call[1]);
  if (item != nullptr && !gather(call, *item, elements)) return call.fail(kWrongType);
  // A set has no order of its own to keep.
  if (options->unsorted && item != nullptr && item->type() == Type::kSet)
    std::ranges::sort(elements, call.less(), &Element::text);
  if (!options->unsorted && !order(call, *options, elements)) {
    return call.fail("ERR One or more scores can't be converted into double");
  }
  if (options->descending) std::ranges::reverse(elements);

  std::span<const Element> chosen = elements;
  chosen = chosen.subspan(std::clamp<std::int64_t>(options->offset, 0, std::ssize(chosen)));
  chosen = chosen.first(std::min<std::size_t>(options->count, chosen.size()));
  if (options->gets.empty()) options->gets.emplace_back("#");
  if (options->destination) return store(call, chosen, *options);
  call.reply.array(chosen.size() * options->gets.size());
  for (const Element& element : chosen) {
    if (call.reply.overflowed()) return;
    for (const std::string_view pattern : options->gets)
      call.reply.bulk_or_null(follow(call, pattern, element.text));
  }
}

void sort_destination(Args args, std::vector<int>& indexes) {
  int destination = 0;
  for (int i = 2; i + 1 < std::ssize(args); ++i) {
    if (is_word(args[i], "store")) {
      destination = ++i;
    } else if (is_word(args[i], "limit")) {
      i += 2;
    } else if (is_word(args[i], "by") || is_word(args[i], "get")) {
      ++i;
    }
  }
  if (destination != 0) indexes.push_back(destination);
}

}  // namespace quorate::commands
