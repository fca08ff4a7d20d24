// Describes a list while it changes. The reader has a run of its elements, which grows towards both ends, and
// is told of each change within that run.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keyspace/list/list.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {

class ListWalk final : public Walk {
 public:
  explicit ListWalk(const List& list);
  ~ListWalk() override;

  bool next(Recorder out, std::size_t budget) override;
  bool positional() const override { return true; }

  // Calls tell(walk) for each walk of a list that is about to change. An undo makes them forget it.
  template <typename Tell>
  static void for_each(const List& list, Undo* undo, Tell tell) {
    for (ListWalk* walk : all_) {
      if (&walk->list_ != &list) continue;
      if (undo != nullptr) walk->save(*undo);
      walk->next_.reset();
      tell(*walk);
    }
  }
  void inserting(std::size_t index, std::string_view element);
  void replacing(std::size_t index, std::string_view element);
  void popping(End end, std::size_t count);
  void removing(std::string_view element, End from, std::size_t limit);

 private:
  struct Progress {
    std::size_t first = 0;  // The reader's run, in the list as it is now.
    std::size_t end = 0;
    std::size_t owed_bytes = 0;  // Added outside that run since the last step, which the next makes up for.
  };
  struct Change {
    EffectCode code;
    std::size_t number;
    std::optional<std::string> element;
  };

  void save(Undo& undo);

  static inline thread_local std::vector<ListWalk*> all_;
  static inline thread_local std::uint64_t made_ = 0;

  const List& list_;
  const std::uint64_t number_ = ++made_;
  Progress sent_;
  std::vector<Change> changes_;
  std::optional<ChunkList::Iterator> next_;  // At sent_.end, until the list changes.
};

}  // namespace quorate::keyspace
