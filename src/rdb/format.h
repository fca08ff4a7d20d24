// The numbers that the reader and the writer share.
#pragma once

#include <cstdint>

namespace quorate::rdb {

// A payload's first byte. Redis and Valkey disagree from 22 on.
enum class Type : std::uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kSortedSetWithTextScores = 3,
  kHash = 4,
  kSortedSet = 5,
  kModule = 7,
  kListZiplist = 10,
  kSetIntset = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStreamWithCounts = 19,
  kSetListpack = 20,
  kStreamWithActiveTimes = 21,
  kValkeyHashWithDeadlines = 22,
  kHashWithDeadlines = 24,
  kHashListpackWithDeadlines = 25,
  kStreamWithProducers = 26,
  kStreamWithNacks = 27,
  kArray = 28,
};

inline constexpr std::size_t kFooterBytes = 10;

// The first byte of a length that takes four or eight more.
inline constexpr std::uint8_t kLength32 = 0x80;
inline constexpr std::uint8_t kLength64 = 0x81;

// The flags of a stream's entry.
inline constexpr std::int64_t kDeletedEntry = 1;
inline constexpr std::int64_t kSameNames = 2;

}  // namespace quorate::rdb
