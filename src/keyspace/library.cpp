#include "keyspace/library.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>

#include "keyspace/apply.h"
#include "keyspace/holds.h"
#include "keyspace/pairing.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

std::string key_for(LibraryKey kind, std::string_view name) {
  return static_cast<char>(kind) + std::string(name);
}

bool follows_a_source(const Store& store, const SlotSet& slots) {
  return !pairings_from(library_value(store, kPairingsKey))
              .where(std::mem_fn(&Pairing::is_standby), slots)
              .empty();
}

class Import final : public replication::LibraryImport {
 public:
  explicit Import(const Store& target) : target_(target) {}

  bool apply(std::string_view entry) override { return apply_entries(source_, entry); }

  std::optional<replication::Libraries> libraries_of(const SlotSet& moved) const override {
    return libraries_in(source_, moved);
  }

  void describe(const SlotSet& moved, std::string& entries) const override {
    const bool follows = follows_a_source(source_, moved);
    const Holds before(library_value(target_, Holds::kKey)),
        after = before.after_move(Holds(library_value(source_, Holds::kKey)), moved);
    if (after.value() != before.value()) after.describe(entries);
    const auto carry = [&](auto table, const auto& arriving) {
      const auto old = table;
      table.take(arriving, moved);
      if (table != old) keyspace::describe(table, entries);
    };
    carry(pairings_from(library_value(target_, kPairingsKey)),
          pairings_from(library_value(source_, kPairingsKey)));
    carry(cursors_in(target_), cursors_in(source_));
    // M2: the numbers of another shard's runs mean nothing here, so its claims cannot move with the slots.
    if (!library_value(source_, kClaimsKey).empty() || !arrivals_in(source_).empty())
      describe_library_value(kArrivalsKey, encoded(arrivals_in(target_) | moved), entries);
    // At a standby, the slots that arrive use whatever their last shard had.
    source_.slot(kLibrarySlot).table.for_each([&](const Item* item) {
      const std::string key = key_for(LibraryKey::kUsers, item->key());
      if (const std::optional<SlotSet> users = decoded<SlotSet>(library_value(target_, key)))
        describe_library_value(key, encoded(*users | moved), entries);
    });

    keep_functions(moved, follows, entries);

    merge_scripts(follows, entries);

    EntryWriter out(entries);
    std::map<std::string_view, std::vector<const Item*>> libraries;  // Each with its functions.
    source_.slot(kLibrarySlot).table.for_each([&](const Item* item) {
      if (item->key().empty() || item->type() != Type::kString) return;
      const auto kind = static_cast<LibraryKey>(item->key()[0]);
      if (kind == LibraryKey::kLibrary) libraries[item->key().substr(1)].push_back(item);
      if (kind == LibraryKey::kFunction) libraries[string_value(*item)].push_back(item);
    });
    for (const auto& [name, items] : libraries) {
      const auto taken = [&](const Item* item) { return find(item->key()) != nullptr; };
      const bool deleted = find(key_for(LibraryKey::kDeleted, name)) != nullptr;
      if ((deleted && follows) || std::ranges::any_of(items, taken)) continue;
      for (const Item* item : items) record(*item, out);
      out.close();
    }
  }

 private:
  const Item* find(std::string_view key) const { return target_.locate(kLibrarySlot, key).item; }

  // The slots keep their variants, and a standby's get one where the target has other code.
  void keep_functions(const SlotSet& moved, bool follows, std::string& entries) const {
    source_.slot(kLibrarySlot).table.for_each([&](const Item* item) {
      if (!may_vary(item->key())) return;
      const std::string_view theirs = library_value(source_, item->key()),
                             own = library_value(target_, item->key());
      Variants variants = variants_of(target_, item->key());
      variants.take(variants_of(source_, item->key()), moved);
      if (follows && !own.empty() && own != theirs)
        variants.set(variants.where(std::mem_fn(&std::string::empty), moved), std::string(theirs));
      describe_variants(target_, item->key(), variants, entries);
    });
  }

  // The shard with the lower number has yet to get a flush, which may end without it once the slots have
  // moved. A standby's shards get their flushes by the feed of those slots.
  void merge_scripts(bool follows, std::string& entries) const {
    const auto for_each_script = [](const Store& store, auto visit) {
      store.slot(kLibrarySlot).table.for_each([&](const Item* item) {
        if (item->key().starts_with(static_cast<char>(LibraryKey::kScript)) && item->type() == Type::kString)
          visit(*item);
      });
    };
    const FlushMark own = flushes_in(target_), theirs = flushes_in(source_);
    describe_flushes(target_, theirs, entries);
    if (!follows && theirs.number < own.number) return;
    const bool replaces = !follows && theirs.number > own.number;
    if (replaces)
      for_each_script(target_, [&](const Item& item) { describe_library_value(item.key(), "", entries); });
    for_each_script(source_, [&](const Item& item) {
      if (replaces || lacks_script(item)) describe_library_value(item.key(), string_value(item), entries);
    });
  }

  // One that could be evicted does not stand in for one that was loaded.
  bool lacks_script(const Item& script) const {
    const Item* const own = find(script.key());
    return own == nullptr || own->type() != Type::kString ||
           (string_value(script).starts_with(kLoadedScript) &&
            !string_value(*own).starts_with(kLoadedScript));
  }

  static void record(const Item& item, EntryWriter& out) {
    ByteWriter operands = out.add(kLibrarySlot, item.key(), kPutString);
    operands.varint(kNoDeadline);
    operands.string(string_value(item));
  }

  const Store& target_;
  Store source_;
};

}  // namespace

std::optional<replication::Libraries> libraries_in(const Store& store, const SlotSet& slots) {
  if (follows_a_source(store, slots)) return std::nullopt;
  replication::Libraries lines;
  store.slot(kLibrarySlot).table.for_each([&](const Item* item) {
    if (!may_vary(item->key())) return;
    const std::string_view name = item->key().substr(1), value = library_value(store, item->key());
    lines.push_back(item->key().starts_with(static_cast<char>(LibraryKey::kLibrary))
                        ? fmt::format("{} {}", name, value.substr(0, kSha1Digits))
                        : fmt::format("{} {}", value, name));
  });
  std::ranges::sort(lines);
  return lines;
}

FlushMark flushes_in(const Store& store) {
  const std::string_view value = library_value(store, kFlushesKey);
  return value.empty() ? FlushMark() : decoded<FlushMark>(value).value_or(FlushMark());
}

void describe_flushes(const Store& store, FlushMark mark, std::string& entries) {
  const FlushMark own = flushes_in(store);
  if (!own.covers(mark)) describe_library_value(kFlushesKey, encoded(own | mark), entries);
}

SlotSet arrivals_in(const Store& store) {
  const std::string_view value = library_value(store, kArrivalsKey);
  return value.empty() ? SlotSet() : decoded<SlotSet>(value).value_or(SlotSet::all());
}

bool is_shards_own(std::string_view key) {
  return key == Holds::kKey || key == kPairingsKey || key == kCursorsKey || key == kClaimsKey ||
         key == kArrivalsKey || key == kFlushesKey ||
         key.starts_with(static_cast<char>(LibraryKey::kUsers)) ||
         key.starts_with(static_cast<char>(LibraryKey::kVariants));
}

bool may_vary(std::string_view key) {
  return key.starts_with(static_cast<char>(LibraryKey::kLibrary)) ||
         key.starts_with(static_cast<char>(LibraryKey::kFunction));
}

std::string variants_key(std::string_view key) { return key_for(LibraryKey::kVariants, key); }

Variants variants_of(const Store& store, std::string_view key) {
  const std::string_view value = library_value(store, variants_key(key));
  return value.empty() ? Variants() : decoded<Variants>(value).value_or(Variants());
}

void describe_variants(const Store& store, std::string_view key, const Variants& variants,
                       std::string& entries) {
  if (variants != variants_of(store, key))
    describe_library_value(variants_key(key), variants.empty() ? "" : encoded(variants), entries);
}

std::string_view library_value(const Store& store, std::string_view key) {
  const Item* const item = store.locate(kLibrarySlot, key).item;
  return item != nullptr && item->type() == Type::kString ? string_value(*item) : "";
}

void describe_library_value(std::string_view key, std::string_view value, std::string& entries) {
  EntryWriter writer(entries);
  ByteWriter operands = writer.add(kLibrarySlot, key, value.empty() ? kDeleteKey : kPutString);
  if (!value.empty()) {
    operands.varint(kNoDeadline);
    operands.string(value);
  }
  writer.close();
}

std::unique_ptr<replication::LibraryImport> import_library_into(const Store& target) {
  return std::make_unique<Import>(target);
}

}  // namespace quorate::keyspace
