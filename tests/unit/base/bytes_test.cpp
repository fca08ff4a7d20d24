#include "base/bytes.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(SameBytes, SeesADifferenceAtEveryPlaceOfEveryLength) {
  for (std::size_t size = 0; size < 40; ++size) {
    const std::string text(size, 'a');
    EXPECT_TRUE(same_bytes(text, std::string(size, 'a')));
    EXPECT_FALSE(same_bytes(text, text + 'a'));
    for (std::size_t at = 0; at < size; ++at)
      EXPECT_FALSE(same_bytes(text, std::string(text).replace(at, 1, "b"))) << size << ' ' << at;
  }
}

}  // namespace
}  // namespace quorate
