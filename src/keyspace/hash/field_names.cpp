#include "keyspace/hash/field_names.h"

#include "keyspace/hashing.h"

namespace quorate::keyspace {

std::optional<unsigned> FieldNames::look_up(std::string_view name) {
  if (name.size() > sizeof Name::text) return std::nullopt;
  const std::uint64_t hash = hash_key(name);
  std::size_t cell = hash % kCells;
  for (; index_[cell] != 0; cell = (cell + 1) % kCells) {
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
  names_[count_].size = name.copy(names_[count_].text, name.size());
  index_[cell] = ++count_;
  return count_ - 1;
}

}  // namespace quorate::keyspace
