#include "keyspace/hash/field_names.h"

#include <algorithm>

#include "base/check.h"
#include "keyspace/hashing.h"

namespace quorate::keyspace {

std::optional<unsigned> FieldNames::look_up(std::string_view name) {
  if (name.size() > sizeof Name::text) return std::nullopt;
  const std::uint64_t hash = hash_key(name);
  for (std::size_t cell = hash % kCells; index_[cell] != 0; cell = (cell + 1) % kCells) {
    if (same_bytes(this->name(index_[cell] - 1), name)) return index_[cell] - 1;
  }
  if (count_ == kCodes) return std::nullopt;

  Candidate& candidate = candidates_[hash % kCells];
  const auto fingerprint = static_cast<std::uint16_t>(hash >> 48);
  // Only some rivals count against the leader. Otherwise two common names would cancel out for ever.
  if (candidate.lead != 0 && candidate.fingerprint != fingerprint && ++clashes_ % 3 == 0) --candidate.lead;
  if (candidate.lead == 0) candidate.fingerprint = fingerprint;
  if (candidate.fingerprint != fingerprint || ++candidate.lead < kUsesToEarnCode) return std::nullopt;

  candidate = {};
  return award(name);
}

std::optional<unsigned> FieldNames::award(std::string_view name) {
  if (shared_ == nullptr) return add(name);
  const std::lock_guard lock(shared_->mutex);
  std::vector<std::string>& names = shared_->names;
  const unsigned code = std::ranges::find(names, name) - names.begin();
  if (code == names.size() && code < kCodes) names.emplace_back(name);
  learn_shared();
  return code < kCodes ? std::optional(code) : std::nullopt;
}

void FieldNames::share(Shared& shared) {
  const std::lock_guard lock(shared.mutex);
  QUORATE_CHECK(shared_ == nullptr && (count_ == 0 || shared.names.empty()));
  shared_ = &shared;
  for (unsigned code = 0; code < count_; ++code) shared.names.emplace_back(name(code));
  learn_shared();
}

void FieldNames::stop_sharing() {
  const std::lock_guard lock(shared_->mutex);
  learn_shared();
  shared_ = nullptr;
}

void FieldNames::learn_shared() {
  while (count_ < shared_->names.size()) add(shared_->names[count_]);
}

unsigned FieldNames::add(std::string_view name) {
  std::size_t cell = hash_key(name) % kCells;
  while (index_[cell] != 0) cell = (cell + 1) % kCells;
  names_[count_].size = name.copy(names_[count_].text, name.size());
  index_[cell] = ++count_;
  return count_ - 1;
}

}  // namespace quorate::keyspace
