// A list of strings.
#pragma once

#include "keyspace/list/chunk_list.h"
#include "keyspace/object.h"

namespace quorate::keyspace {

// Its effects go by position, so its walks are told of each change. The methods are ChunkList's.
class List final : public Object {
 public:
  static constexpr Type kType = Type::kList;
  // The first three are for the front; the code after each is for the back.
  static constexpr EffectCode kPush = 0x40;     // element
  static constexpr EffectCode kPop = 0x42;      // count
  static constexpr EffectCode kRemove = 0x44;   // count, element
  static constexpr EffectCode kInsert = 0x46;   // index, element
  static constexpr EffectCode kReplace = 0x47;  // index, element

  static constexpr EffectCode for_end(EffectCode code, End end) {
    return code + static_cast<EffectCode>(end);
  }

  std::size_t size() const { return elements_.size(); }
  const ChunkList& elements() const { return elements_; }

  void push(End end, std::string_view element, Recorder out);
  void pop(End end, std::size_t count, Recorder out);
  void insert(std::size_t index, std::string_view element, Recorder out);
  void replace(std::size_t index, std::string_view element, Recorder out);
  std::size_t remove(std::string_view element, End from, std::size_t limit, Recorder out);

  Type type() const override { return kType; }
  std::string_view encoding() const override { return elements_.one_chunk() ? "listpack" : "quicklist"; }
  std::size_t bytes() const override { return sizeof *this + elements_.bytes(); }
  bool apply(EffectCode code, ByteReader& operands) override;
  bool warm(unsigned step, std::uint64_t) const override { return elements_.warm(step); }
  std::unique_ptr<Walk> walk() const override;
  void digest(Digest& digest) const override;
  MoveCursor relocate(Mover& mover, MoveCursor cursor) override { return elements_.relocate(mover, cursor); }
  std::unique_ptr<Object> move_out() override { return std::make_unique<List>(std::move(*this)); }
  bool free_step(std::size_t& budget) override { return elements_.dismantle(budget); }

 private:
  // The same changes, unrecorded.
  void push(End end, std::string_view element, Undo* undo);
  void pop(End end, std::size_t count, Undo* undo);
  void insert(std::size_t index, std::string_view element, Undo* undo);
  void replace(std::size_t index, std::string_view element, Undo* undo);
  std::size_t remove(std::string_view element, End from, std::size_t limit, Undo* undo);

  ChunkList elements_;
};

}  // namespace quorate::keyspace
