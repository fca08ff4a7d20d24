// What real servers' DUMP gave for a few keys, as lines of a server, a key and hexadecimal digits.
#pragma once

#include <absl/strings/escaping.h>

#include <fstream>
#include <string>
#include <vector>

namespace quorate::rdb {

struct Sample {
  std::string server;
  std::string key;
  std::string payload;
};

inline std::vector<Sample> samples() {
  std::vector<Sample> all;
  std::ifstream file(QUORATE_TESTS_DIR "/fixtures/rdb-payloads.txt");
  for (std::string server, key, digits; file >> server >> key >> digits;)
    all.push_back({server, key, absl::HexStringToBytes(digits)});
  return all;
}

}  // namespace quorate::rdb
