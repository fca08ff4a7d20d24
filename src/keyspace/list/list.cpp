#include "keyspace/list/list.h"

#include <algorithm>

#include "keyspace/list/list_walk.h"
#include "keyspace/undo.h"

namespace quorate::keyspace {
namespace {

void record(Recorder out, EffectCode code, std::size_t number, std::string_view element) {
  ByteWriter operands = out.add(code);
  operands.varint(number);
  operands.string(element);
}

}  // namespace

void List::push(End end, std::string_view element, Recorder out) {
  out.add(for_end(kPush, end)).string(element);
  push(end, element, out.undo_for(*this));
}

void List::push(End end, std::string_view element, Undo* undo) {
  ListWalk::for_each(*this, undo,
                     [&](ListWalk& walk) { walk.inserting(end == End::kFront ? 0 : size(), element); });
  if (undo != nullptr) undo->add([this, end] { elements_.pop(end, 1); });
  elements_.push(end, element);
}

void List::pop(End end, std::size_t count, Recorder out) {
  if (count == 0) return;
  out.add(for_end(kPop, end)).varint(count);
  pop(end, count, out.undo_for(*this));
}

void List::pop(End end, std::size_t count, Undo* undo) {
  ListWalk::for_each(*this, undo, [&](ListWalk& walk) { walk.popping(end, count); });
  if (undo == nullptr) return elements_.pop(end, count);
  ChunkList* const popped = &undo->make_bin<List>().elements_;
  elements_.pass(end, count, *popped);
  undo->add([this, end, popped] { popped->pass(opposite(end), popped->size(), elements_); });
}

void List::insert(std::size_t index, std::string_view element, Recorder out) {
  record(out, kInsert, index, element);
  insert(index, element, out.undo_for(*this));
}

void List::insert(std::size_t index, std::string_view element, Undo* undo) {
  ListWalk::for_each(*this, undo, [&](ListWalk& walk) { walk.inserting(index, element); });
  if (undo != nullptr) undo->add([this, index] { elements_.erase(index); });
  elements_.insert(index, element);
}

void List::replace(std::size_t index, std::string_view element, Recorder out) {
  record(out, kReplace, index, element);
  replace(index, element, out.undo_for(*this));
}

void List::replace(std::size_t index, std::string_view element, Undo* undo) {
  ListWalk::for_each(*this, undo, [&](ListWalk& walk) { walk.replacing(index, element); });
  if (undo != nullptr)
    undo->add([this, index, old = undo->keep(*elements_.at(index))] { elements_.replace(index, old); });
  elements_.replace(index, element);
}

std::size_t List::remove(std::string_view element, End from, std::size_t limit, Recorder out) {
  const std::size_t removed = remove(element, from, limit, out.undo_for(*this));
  if (removed > 0) record(out, for_end(kRemove, from), removed, element);
  return removed;
}

std::size_t List::remove(std::string_view element, End from, std::size_t limit, Undo* undo) {
  ListWalk::for_each(*this, undo, [&](ListWalk& walk) { walk.removing(element, from, limit); });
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
  return removed;
}

bool List::apply(EffectCode code, ByteReader& operands) {
  const auto end = static_cast<End>(code & 1);
  const std::size_t number = code == for_end(kPush, end) ? 0 : operands.varint();
  const std::string_view element = code == for_end(kPop, end) ? "" : operands.string();
  if (!operands.ok()) return false;
  if (code == for_end(kPush, end)) {
    push(end, element, nullptr);
  } else if (code == for_end(kPop, end)) {
    pop(end, std::min(number, size()), nullptr);
  } else if (code == for_end(kRemove, end)) {
    remove(element, end, number, nullptr);
  } else if (code == kInsert) {
    if (number <= size()) insert(number, element, nullptr);
  } else if (code == kReplace) {
    if (number < size()) replace(number, element, nullptr);
  } else {
    return false;
  }
  return true;
}

std::unique_ptr<Walk> List::walk() const { return std::make_unique<ListWalk>(*this); }

void List::digest(Digest& digest) const {
  elements_.for_each([&](std::string_view element) { digest.add(element); });
}

}  // namespace quorate::keyspace
