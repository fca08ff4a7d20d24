#include "keyspace/library.h"

#include <map>

#include "keyspace/apply.h"
#include "keyspace/holds.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

std::string key_for(LibraryKey kind, std::string_view name) {
  return static_cast<char>(kind) + std::string(name);
}

class Import final : public replication::LibraryImport {
 public:
  explicit Import(const Store& target) : target_(target) {}

  bool apply(std::string_view entry) override { return apply_entries(source_, entry); }

  void describe(const SlotSet& moved, std::string& entries) const override {
    const Holds before(holds_value(target_)), after = before.after_move(Holds(holds_value(source_)), moved);
    if (after.value() != before.value()) after.describe(entries);

    EntryWriter out(entries);
    std::map<std::string_view, std::vector<const Item*>> libraries;  // Each with its functions.
    source_.slot(kLibrarySlot).table.for_each([&](const Item* item) {
      if (item->key().empty() || item->type() != Type::kString) return;
      const auto kind = static_cast<LibraryKey>(item->key()[0]);
      if (kind == LibraryKey::kLibrary) libraries[item->key().substr(1)].push_back(item);
      if (kind == LibraryKey::kFunction) libraries[string_value(*item)].push_back(item);
      if (kind == LibraryKey::kScript && lacks_script(*item)) {
        record(*item, out);
        out.close();
      }
    });
    for (const auto& [name, items] : libraries) {
      const auto taken = [&](const Item* item) { return find(item->key()) != nullptr; };
      if (find(key_for(LibraryKey::kDeleted, name)) != nullptr || std::ranges::any_of(items, taken)) continue;
      for (const Item* item : items) record(*item, out);
      out.close();
    }
  }

 private:
  const Item* find(std::string_view key) const { return target_.locate(kLibrarySlot, key).item; }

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

std::string_view holds_value(const Store& store) {
  const Item* const item = store.locate(kLibrarySlot, Holds::kKey).item;
  return item != nullptr && item->type() == Type::kString ? string_value(*item) : "";
}

std::unique_ptr<replication::LibraryImport> import_library_into(const Store& target) {
  return std::make_unique<Import>(target);
}

}  // namespace quorate::keyspace
