#include "cluster/wire/fragments.h"

#include <xxhash.h>

#include "base/testing.h"

namespace quorate::cluster {

std::vector<std::string> datagram_bodies(const Message& message, std::size_t room) {
  const std::size_t piece = room - 32;
  std::string whole = encoded(message);
  std::vector<std::string> bodies;
  if (whole.size() <= room) {
    bodies.push_back(std::move(whole));
    return bodies;
  }
  const std::uint64_t hash = XXH3_64bits(whole.data(), whole.size());
  const auto count = static_cast<std::uint16_t>((whole.size() + piece - 1) / piece);
  for (std::uint16_t index = 0; index < count; ++index) {
    bodies.push_back(encoded(Message(Fragment{hash, index, count, whole.substr(index * piece, piece)})));
  }
  return bodies;
}

std::optional<std::string> Reassembler::add(const NodeId& from, Fragment fragment) {
  if (fragment.count > kMaxFragments) return std::nullopt;
  auto partial = std::ranges::find_if(partials_, [&](const Partial& known) {
    return known.hash == fragment.hash && known.from == from && known.pieces.size() == fragment.count;
  });
  if (partial == partials_.end()) {
    for (pieces_ += fragment.count; pieces_ > kMaxPiecesAwaited; partials_.pop_front())
      pieces_ -= partials_.front().pieces.size();
    partials_.push_back({from, fragment.hash, std::vector<std::string>(fragment.count), fragment.count});
    partial = std::prev(partials_.end());
  }
  std::string& piece = partial->pieces[fragment.index];
  if (!piece.empty()) return std::nullopt;
  piece = std::move(fragment.bytes);
  if (--partial->missing > 0) return std::nullopt;

  QUORATE_PROBE("bus_reassembled");
  std::string whole;
  for (const std::string& bytes : partial->pieces) whole += bytes;
  pieces_ -= partial->pieces.size();
  partials_.erase(partial);
  if (XXH3_64bits(whole.data(), whole.size()) != fragment.hash) return std::nullopt;
  return whole;
}

}  // namespace quorate::cluster
