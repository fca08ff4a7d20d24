#include "keyspace/foreign_entries.h"

#include <fmt/core.h>

#include <functional>

#include "base/check.h"
#include "keyspace/apply.h"
#include "keyspace/library.h"
#include "keyspace/message_effects.h"

namespace quorate::keyspace {
namespace {

bool is_of_a_function(std::string_view key) {
  return std::ranges::any_of(std::array{LibraryKey::kLibrary, LibraryKey::kFunction, LibraryKey::kDeleted},
                             [&](LibraryKey kind) { return key.starts_with(static_cast<char>(kind)); });
}

bool has_users(std::string_view key, std::string_view value) {
  return is_of_a_function(key) ||
         (key.starts_with(static_cast<char>(LibraryKey::kScript)) && value.starts_with(kLoadedScript));
}

std::string_view value_put_by(std::string_view operands) {
  ByteReader in(operands);
  read_deadline(in);
  return in.string();
}

// Several shards of the source may share this shard's library. So a function, or a script that was loaded,
// stays while any of them has it. Other scripts may be evicted at any time.
class Translation {
 public:
  Translation(Keyspace& data, const SlotSet& slots, std::string& applied)
      : data_(data), slots_(slots), applied_(applied), done_(applied.size()) {}

  void take(std::string_view entries) {
    while (const std::optional<Entry> entry = take_entry(entries)) {
      if (entry->slot == kLibrarySlot) {
        visit_operands(entry->whole, std::bind_front(&Translation::take_library_effect, this));
      } else if (!entry->effects.empty()) {
        applied_ += entry->whole;
      }
    }
    catch_up();
  }

 private:
  void catch_up() {
    QUORATE_CHECK(data_.apply(std::string_view(applied_).substr(std::exchange(done_, applied_.size()))));
  }

  void take_library_effect(Slot, std::string_view key, EffectCode code, std::string_view operands) {
    catch_up();
    const std::string_view value = code == kPutString ? value_put_by(operands) : "";
    if (code == kDropSlot) {
      data_.store().slot(kLibrarySlot).table.for_each([&](const Item* item) {
        if (is_of_a_function(item->key())) release(item->key());
      });
      data_.holds().mirroring(Holds(), slots_).describe(applied_);
    } else if (key == kFlushesKey) {
      describe_flushes(data_.store(), decoded<FlushMark>(value).value_or(FlushMark()), applied_);
    } else if (key == Holds::kKey) {
      data_.holds().mirroring(Holds(value), slots_).describe(applied_);
    } else if (key.starts_with(static_cast<char>(LibraryKey::kVariants))) {
      change_variants(key.substr(1), [&](Variants& own) {
        own.take(decoded<Variants>(value).value_or(Variants()), slots_);
      });
    } else if (is_counted(key) && (code == kDeleteKey || !has_users(key, value))) {
      if (release(key) && code != kDeleteKey) describe_library_value(key, value, applied_);
    } else if (!key.empty() && concerns_a_key(code) && !is_shards_own(key)) {
      if (code == kPutString && may_vary(key)) keep_for_other_users(key, value);
      if (code != kDeleteKey && has_users(key, value))
        describe_library_value(users_key(key), encoded(users_of(key) | slots_), applied_);
      EntryWriter out(applied_);
      out.add(kLibrarySlot, key, code).raw(operands);
      out.close();
    }
  }

  static std::string users_key(std::string_view key) {
    return static_cast<char>(LibraryKey::kUsers) + std::string(key);
  }

  bool is_counted(std::string_view key) const {
    return data_.peek(kLibrarySlot, key) != nullptr && has_users(key, library_value(data_.store(), key));
  }

  // A key that did not come by the feed serves all slots.
  SlotSet users_of(std::string_view key) const {
    if (!is_counted(key)) return {};
    return decoded<SlotSet>(library_value(data_.store(), users_key(key))).value_or(SlotSet::all());
  }

  template <typename Change>
  void change_variants(std::string_view key, Change change) {
    Variants variants = variants_of(data_.store(), key);
    change(variants);
    describe_variants(data_.store(), key, variants, applied_);
  }

  // The key is about to get that value, which the source's other shards may not have.
  void keep_for_other_users(std::string_view key, std::string_view value) {
    change_variants(key, [&](Variants& variants) {
      const SlotSet others = (users_of(key) & data_.served()) - slots_;
      variants.set(variants.where(std::mem_fn(&std::string::empty), others),
                   std::string(library_value(data_.store(), key)));
      variants.set(variants.where([&](const std::string& each) { return each == value; }), "");
    });
  }

  // Returns whether these slots were its last users.
  bool release(std::string_view key) {
    const SlotSet left = (users_of(key) & data_.served()) - slots_;
    describe_library_value(users_key(key), left.empty() ? "" : encoded(left), applied_);
    if (left.empty()) describe_library_value(key, "", applied_);
    change_variants(key,
                    [&](Variants& variants) { variants.set(left.empty() ? SlotSet::all() : slots_, ""); });
    return left.empty();
  }

  Keyspace& data_;
  const SlotSet& slots_;
  std::string& applied_;
  std::size_t done_;  // How much of `applied_` the data has.
};

}  // namespace

std::vector<std::string> functions_in(const Store& store, const SlotSet& slots) {
  const auto varies = [&](std::string_view key) {
    return variants_of(store, key).where(std::mem_fn(&std::string::empty), slots) != slots;
  };
  std::vector<std::string> functions;
  store.slot(kLibrarySlot).table.for_each([&](const Item* item) {
    if (!item->key().starts_with(static_cast<char>(LibraryKey::kFunction))) return;
    const std::string library =
        static_cast<char>(LibraryKey::kLibrary) + std::string(library_value(store, item->key()));
    const std::size_t digits = varies(item->key()) || varies(library) ? 0 : kSha1Digits;
    functions.push_back(
        fmt::format("{} {}", item->key().substr(1), library_value(store, library).substr(0, digits)));
  });
  std::ranges::sort(functions);
  return functions;
}

bool apply_foreign(Keyspace& data, const SlotSet& slots, std::string_view entries, bool replace,
                   std::string& applied) {
  bool is_own = true;
  const auto check = [&](Slot slot, std::string_view, EffectCode, std::string_view) {
    is_own &= slot == kLibrarySlot || slots.contains(slot);
  };
  if (!visit_operands(entries, check) || !is_own) return false;

  Translation translation(data, slots, applied);
  if (replace) {
    EntryWriter drops(applied);
    slots.for_each([&](Slot slot) {
      if (data.count(slot) != 0) drops.add(slot, {}, kDropSlot);
    });
    drops.close();
    translation.take(kDropLibrary);
  }
  translation.take(entries);
  return true;
}

}  // namespace quorate::keyspace
