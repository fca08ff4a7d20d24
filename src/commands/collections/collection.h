// What the commands on lists, sets, sorted sets and streams have in common.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/overloaded.h"
#include "commands/call.h"
#include "commands/scan.h"

namespace quorate::commands {

enum class SetOperation { kUnion, kIntersection, kDifference };

// A key that should hold a T. If it holds something else, the constructor replies with WRONGTYPE:
//   Collection<List> list(call, call[1]);
//   if (list.refused()) return;
template <typename T>
class Collection {
 public:
  Collection(const Call& call, std::string_view key) : db_(&call.db), key_(key) {
    const keyspace::Item* item = db_->find(key);
    value_ = item == nullptr ? nullptr : item->as<T>();
    refused_ = item != nullptr && value_ == nullptr;
    if (refused_) call.fail(kWrongType);
  }

  bool refused() const { return refused_; }
  explicit operator bool() const { return value_ != nullptr; }
  T* operator->() const { return value_; }
  T& operator*() const { return *value_; }
  std::size_t size() const { return value_ == nullptr ? 0 : value_->size(); }
  std::string_view key() const { return key_; }
  keyspace::Recorder recorder() const { return db_->recorder(key_); }

  T& or_create() { return *(value_ != nullptr ? value_ : value_ = &db_->create<T>(key_)); }
  void erase_if_empty() {
    if (value_ == nullptr || value_->size() > 0) return;
    db_->erase(key_);
    value_ = nullptr;
  }

 private:
  keyspace::Keyspace* db_;
  std::string_view key_;
  T* value_;
  bool refused_;
};

template <typename T>
void reply_with_size(Call& call) {
  const Collection<T> collection(call, call[1]);
  if (!collection.refused()) call.reply.integer(collection.size());
}

// The members that arguments 2 onward name go, and the reply counts those that were there.
template <typename T>
void remove_members(Call& call) {
  Collection<T> collection(call, call[1]);
  if (collection.refused()) return;
  const std::size_t before = collection.size();
  for (std::size_t i = 2; collection && i < call.size(); ++i)
    collection->erase(call[i], collection.recorder());
  call.reply.integer(before - collection.size());
  collection.erase_if_empty();
}

template <typename T>
void scan_members(Call& call) {
  std::optional<Scan> scan = Scan::start(call, 2);
  if (!scan) return;
  const Collection<T> collection(call, call[1]);
  if (collection.refused()) return;
  if (!collection) return scan->reply_empty();
  const Overloaded add = {
      [&](std::string_view name) { scan->add(name); },
      [&](std::string_view name, double score) { scan->add(name, resp::DoubleText(score).view()); }};
  scan->run([&](std::uint64_t cursor) { return collection->scan(cursor, add); });
}

// Calls pop(collection) on the first of `keys` that exists. With none, waits if there is a timeout.
template <typename T, typename Pop>
void pop_from_first(Call& call, Args keys, std::optional<std::int64_t> timeout_ms, Pop pop) {
  for (const std::string_view key : keys) {
    Collection<T> collection(call, key);
    if (collection.refused()) return;
    if (collection && !(timeout_ms && call.must_give_way(key, collection.size()))) return pop(collection);
  }
  if (!timeout_ms || !call.block({keys, T::kType, *timeout_ms})) call.reply.null_array();
}

// The arguments of LMPOP and ZMPOP: [timeout] numkeys key... end [COUNT count].
struct MultiPop {
  Args keys;
  bool from_back = false;
  std::size_t count = 1;
  std::optional<std::int64_t> timeout_ms;

  static std::optional<MultiPop> parse(const Call& call, std::string_view front, std::string_view back);
  // Writes all but the elements, and returns how many to take from a collection of `size`.
  std::size_t begin_reply(const Call& call, std::string_view key, std::size_t size) const;
};

// A run of positions.
struct Ranks {
  std::size_t first = 0;
  std::size_t count = 0;

  // Both ends are included, and a negative one counts from the back.
  static Ranks between(std::int64_t start, std::int64_t stop, std::size_t size);
};

// Copies what the views show into the returned buffer, and points them there, so that they outlive their
// source.
template <typename Items, typename View = std::identity>
std::unique_ptr<char[]> detach(const Call& call, Items& items, View view = {}) {
  std::size_t size = 0;
  for (auto& item : items) size += std::invoke(view, item).size();
  call.allowance().take(size);
  auto buffer = std::make_unique_for_overwrite<char[]>(size);
  char* end = buffer.get();
  for (auto& item : items) {
    std::string_view& text = std::invoke(view, item);
    text = {end, text.copy(end, text.size())};
    end += text.size();
  }
  return buffer;
}

}  // namespace quorate::commands
