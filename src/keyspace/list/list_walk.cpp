#include "keyspace/list/list_walk.h"

#include <algorithm>

namespace quorate::keyspace {
namespace {

constexpr std::size_t kMostOverhead = 6;  // Of the effect that pushes an element.

}  // namespace

ListWalk::ListWalk(const List& list) : list_(list) { all_.push_back(this); }

ListWalk::~ListWalk() { std::erase(all_, this); }

bool ListWalk::next(Recorder out, std::size_t budget) {
  for (const auto& [code, number, element] : std::exchange(changes_, {})) {
    ByteWriter operands = out.add(code);
    operands.varint(number);
    if (element) operands.string(*element);
  }
  const std::size_t enough =
      out.written() + std::max<std::size_t>(budget, 1) + std::exchange(sent_.owed_bytes, 0);
  if (sent_.end < list_.size() && !next_) next_ = list_.elements().at(sent_.end);
  for (; sent_.end < list_.size() && out.written() < enough; ++sent_.end, next_->step_towards(End::kBack))
    out.add(List::for_end(List::kPush, End::kBack)).string(**next_);
  if (sent_.first > 0 && out.written() < enough) {
    auto element = list_.elements().at(sent_.first - 1);
    for (; sent_.first > 0 && out.written() < enough; --sent_.first, element.step_towards(End::kFront))
      out.add(List::for_end(List::kPush, End::kFront)).string(*element);
  }
  return sent_.first == 0 && sent_.end == list_.size();
}

void ListWalk::inserting(std::size_t index, std::string_view element) {
  if (index > sent_.first && index < sent_.end) {
    changes_.push_back({List::kInsert, index - sent_.first, std::string(element)});
    ++sent_.end;
    return;
  }
  sent_.owed_bytes += element.size() + kMostOverhead;
  if (index <= sent_.first) ++sent_.first, ++sent_.end;
}

void ListWalk::replacing(std::size_t index, std::string_view element) {
  if (index >= sent_.first && index < sent_.end) {
    changes_.push_back({List::kReplace, index - sent_.first, std::string(element)});
  } else {
    sent_.owed_bytes += element.size();
  }
}

void ListWalk::popping(End end, std::size_t count) {
  const std::size_t before = sent_.end - sent_.first;
  for (std::size_t* bound : {&sent_.first, &sent_.end})
    *bound = end == End::kFront ? *bound - std::min(*bound, count) : std::min(*bound, list_.size() - count);
  if (const std::size_t popped = before - (sent_.end - sent_.first))
    changes_.push_back({List::for_end(List::kPop, end), popped});
}

void ListWalk::removing(std::string_view element, End from, std::size_t limit) {
  if (list_.size() == 0) return;
  std::size_t before = 0, within = 0;
  auto at = list_.elements().at(from);
  for (std::size_t passed = 0; passed < list_.size() && limit > 0;
       ++passed, at.step_towards(opposite(from))) {
    if (*at != element) continue;
    const std::size_t index = from == End::kFront ? passed : list_.size() - 1 - passed;
    before += index < sent_.first;
    within += index >= sent_.first && index < sent_.end;
    --limit;
  }
  sent_.first -= before;
  sent_.end -= before + within;
  if (within > 0) changes_.push_back({List::for_end(List::kRemove, from), within, std::string(element)});
}

// The walk may be gone by then.
void ListWalk::save(Undo& undo) {
  undo.add([number = number_, sent = sent_, changes = changes_.size()] {
    const auto found = std::ranges::find(all_, number, &ListWalk::number_);
    if (found == all_.end()) return;
    (*found)->sent_ = sent;
    (*found)->changes_.resize(changes);
  });
}

}  // namespace quorate::keyspace
