// The payloads of Redis's and Valkey's DUMP: a value as their RDB files hold it, a version and a checksum.
// docs/dev/effects.md lists the encodings.
#pragma once

#include <stdexcept>

#include "base/allowance.h"
#include "rdb/value.h"

namespace quorate::rdb {

// The versions at which the format gained something that is written here. Valkey's jumped from 11 to 80.
inline constexpr unsigned kRedis70 = 10;
inline constexpr unsigned kRedis72 = 11;
inline constexpr unsigned kRedis74 = 12;
inline constexpr unsigned kValkey90 = 80;

// Servers disagree on how a listpack ends a string of 16,378 bytes, and of two far larger sizes. The version
// does not tell which way one reads, and the wrong way crashes it.
enum class Listpacks { kUnknown, kOld, kNew };
inline constexpr std::size_t kDisputedStringBytes = 16378;

// What a server's RESTORE reads.
struct Dialect {
  unsigned version = kValkey90;  // The latest.
  Listpacks listpacks = Listpacks::kNew;
};

// A value may take this much once it is unpacked, at 16 bytes more for each element.
inline constexpr std::size_t kMaxUnpackedBytes = std::size_t{1} << 30;

struct Malformed : std::runtime_error {
  Malformed() : runtime_error("Bad data format") {}
};
// The value is sound, but cannot be carried. The text goes on from "the value", as in "is a module's".
struct Unsupported : std::runtime_error {
  using runtime_error::runtime_error;
};

// The payload's version, if its checksum is right.
std::optional<unsigned> version_of(std::string_view payload);
// Adds the version and the checksum.
void seal(std::string& body, unsigned version);

// The payload must have a version, and outlive the result. Throws Malformed or Unsupported, or
// Allowance::Exceeded if the value does not fit once it is unpacked.
Value read_payload(std::string_view payload, Allowance allowance = Allowance());
// The code of each library in a payload of FUNCTION DUMP, as the strings of a list.
Value read_libraries(std::string_view payload);
// These look at the type alone.
bool holds_string(std::string_view payload);
bool holds_hash(std::string_view payload);
bool holds_expiring_fields(std::string_view payload);
bool holds_stream(std::string_view payload);
// Throws Unsupported.
std::string write_payload(const Value& value, Dialect dialect);

}  // namespace quorate::rdb
