#include "keyspace/list/partial_lists.h"

#include <algorithm>
#include <functional>

#include "base/entry.h"
#include "keyspace/apply.h"
#include "keyspace/list/list.h"

namespace quorate::keyspace {

void PartialLists::rewrite(std::string_view entries, std::string& out) {
  while (const std::optional<Entry> entry = take_entry(entries)) {
    std::string rewritten;
    EntryWriter writer(rewritten);
    const bool read =
        entry->slot != kLibrarySlot &&
        visit_operands(entry->whole, std::bind_front(&PartialLists::rewrite_effect, this, std::ref(writer)));
    writer.close();
    out += read ? rewritten : entry->whole;
  }
}

void PartialLists::rewrite_effect(EntryWriter& out, Slot slot, std::string_view key, EffectCode code,
                                  std::string_view operands) {
  ByteReader in(operands);
  if (code == kPutObject) {
    read_deadline(in);
    if (in.fixed<Type>() == Type::kList) lists_[std::string(key)] = {.whole = true};
  } else if (code == kDeleteKey) {
    lists_.erase(std::string(key));
  } else if (code == kRenameFrom || code == kCopyFrom) {
    lists_.erase(std::string(key));
    if (const auto source = lists_.find(std::string(in.string())); source != lists_.end())
      lists_.emplace(std::string(key), Known(source->second));
  } else if (type_of(code) == Type::kList) {
    if (Known& list = lists_[std::string(key)]; !list.whole)
      return rewrite_for_part({out, slot, key}, list, code, operands);
  }
  out.add(slot, key, code).raw(operands);
}

void PartialLists::rewrite_for_part(Recorder out, Known& list, EffectCode code, std::string_view operands) {
  ByteReader in(operands);
  std::uint64_t& own = list.own[code & 1];
  if ((code & ~1) == List::kPush) {
    ++own;
    out.add(code).raw(operands);
    return;
  }
  const std::uint64_t number = in.varint();
  if ((code & ~1) == List::kPop) {
    const std::uint64_t count = std::min(own, number);
    own -= count;
    if (count > 0) out.add(code).varint(count);
    return;
  }
  // Nothing shows where the other effects took place, so a later pop may mean any element.
  list.own = {};
  if (code == List::kInsert || code == List::kReplace) out.add(List::kPush | 1).string(in.string());
}

}  // namespace quorate::keyspace
