#include "keyspace/list/list.h"

#include <algorithm>

#include "keyspace/undo.h"

namespace quorate::keyspace {
namespace {

constexpr EffectCode for_end(EffectCode code, End end) { return code + static_cast<EffectCode>(end); }

void record(Recorder out, EffectCode code, std::size_t number, std::string_view element) {
  ByteWriter operands = out.add(code);
  operands.varint(number);
  operands.string(element);
}

class FrozenWalk final : public Walk {
 public:
  explicit FrozenWalk(ChunkList elements) : rest_(std::move(elements)) {}

  bool frozen() const override { return true; }
  bool next(Recorder out, std::size_t budget) override {
    if (rest_.size() == 0) return true;
    const std::size_t start = out.written();
    std::size_t count = 0;
    auto element = rest_.at(End::kFront);
    do {
      out.add(for_end(List::kPush, End::kBack)).string(*element);
      element.step_towards(End::kBack);
    } while (++count < rest_.size() && out.written() - start < budget);
    rest_.pop(End::kFront, count);
    return rest_.size() == 0;
  }

 private:
  ChunkList rest_;
};

}  // namespace

void List::push(End end, std::string_view element, Recorder out) {
  out.add(for_end(kPush, end)).string(element);
  if (Undo* undo = out.undo_for(*this)) undo->add([this, end] { elements_.pop(end, 1); });
  elements_.push(end, element);
}

void List::pop(End end, std::size_t count, Recorder out) {
  if (count == 0) return;
  out.add(for_end(kPop, end)).varint(count);
  Undo* const undo = out.undo_for(*this);
  if (undo == nullptr) return elements_.pop(end, count);
  ChunkList* const popped = &undo->make_bin<List>().elements_;
  elements_.pass(end, count, *popped);
  undo->add([this, end, popped] { popped->pass(opposite(end), popped->size(), elements_); });
}

void List::insert(std::size_t index, std::string_view element, Recorder out) {
  record(out, kInsert, index, element);
  if (Undo* undo = out.undo_for(*this)) undo->add([this, index] { elements_.erase(index); });
  elements_.insert(index, element);
}

void List::replace(std::size_t index, std::string_view element, Recorder out) {
  record(out, kReplace, index, element);
  if (Undo* undo = out.undo_for(*this))
    undo->add([this, index, old = undo->keep(*elements_.at(index))] { elements_.replace(index, old); });
  elements_.replace(index, element);
}

std::size_t List::remove(std::string_view element, End from, std::size_t limit, Recorder out) {
  Undo* const undo = out.undo_for(*this);
  std::string gaps;  // Before each match, the number of elements that stay since the last.
  std::size_t last = 0;
  const std::size_t removed = elements_.remove(element, from, limit, [&](std::size_t passed) {
    if (undo != nullptr) ByteWriter(gaps).varint(passed - std::exchange(last, passed));
  });
  if (undo != nullptr && removed > 0) {
    undo->add([this, from, element = undo->keep(element), gaps = undo->keep(gaps)] {
      ChunkList mended;
      for (ByteReader in(gaps); in.left() > 0;) {
        elements_.pass(from, in.varint(), mended);
        mended.push(opposite(from), element);
      }
      mended.pass(opposite(from), mended.size(), elements_);
    });
  }
  if (removed > 0) record(out, for_end(kRemove, from), removed, element);
  return removed;
}

bool List::apply(EffectCode code, ByteReader& operands) {
  const auto end = static_cast<End>(code & 1);
  const std::size_t number = code == for_end(kPush, end) ? 0 : operands.varint();
  const std::string_view element = code == for_end(kPop, end) ? "" : operands.string();
  if (!operands.ok()) return false;
  if (code == for_end(kPush, end)) {
    elements_.push(end, element);
  } else if (code == for_end(kPop, end)) {
    elements_.pop(end, std::min(number, size()));
  } else if (code == for_end(kRemove, end)) {
    elements_.remove(element, end, number);
  } else if (code == kInsert) {
    if (number <= size()) elements_.insert(number, element);
  } else if (code == kReplace) {
    if (number < size()) elements_.replace(number, element);
  } else {
    return false;
  }
  return true;
}

std::unique_ptr<Walk> List::walk() const { return std::make_unique<FrozenWalk>(elements_); }

void List::digest(Digest& digest) const {
  elements_.for_each([&](std::string_view element) { digest.add(element); });
}

}  // namespace quorate::keyspace
