#include "base/codec.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

struct Earlier {
  unsigned number = 0;
  std::string text;
  QUORATE_FIELDS(number, text)
};

struct Later {
  unsigned number = 0;
  std::string text;
  unsigned added = 7;
  unsigned doubled = 0;
  QUORATE_FIELDS(number, text, added, doubled)
  static constexpr std::size_t kFormat1Fields = 2;
  void complete_format_1() { doubled = 2 * number; }
};

struct OfFormat1 {
  unsigned number = 0;
  std::string text;
  QUORATE_FIXED_FIELDS(number, text)
};

struct Empty {};

TEST(Codec, FieldsThatAreMissingTakeTheirDefaults) {
  const auto read = decoded<std::vector<Later>>(encoded(std::vector<Earlier>{{1, "a"}, {2, "b"}})).value();
  EXPECT_EQ(read.at(1).text, "b");
  EXPECT_EQ(read.at(1).added, 7);
  EXPECT_EQ(decoded<Later>(encoded(Empty{})).value().added, 7);
}

TEST(Codec, FieldsThatAreUnknownAreSkippedAtEveryLength) {
  for (const std::size_t size : {0, 120, 121, 122, 123, 124, 125, 126, 127, 128, 20'000}) {
    const std::vector<Later> written{{1, std::string(size, 'x'), 3, 4}, {2, "b", 5, 6}};
    const auto read = decoded<std::vector<Earlier>>(encoded(written)).value();
    EXPECT_EQ(read.at(0).text.size(), size);
    EXPECT_EQ(read.at(1).number, 2);
    EXPECT_EQ(decoded<std::vector<Empty>>(encoded(written)).value().size(), 2);
  }
}

TEST(Codec, AFieldThatIsCutShortIsMalformed) {
  std::string bytes = encoded(Earlier{1, "abc"});
  bytes.pop_back();
  EXPECT_FALSE(decoded<Earlier>(bytes));
  --bytes[0];
  EXPECT_FALSE(decoded<Earlier>(bytes));
}

TEST(Codec, StoredValuesOpenInBothLayouts) {
  for (const unsigned number : {0, 1, 128, 1 << 14}) {
    const Later old = from_stored<Later>(encoded(OfFormat1{number, "a"})).value();
    EXPECT_EQ(old.fields(), std::tuple(number, "a", 7, 2 * number));
    const Later present{number, "a", 8, 9};
    EXPECT_EQ(from_stored<Later>(stored(present)).value().fields(), present.fields());
  }
}

TEST(Codec, TellsALaterKindFromAMalformedOne) {
  using Known = std::variant<Empty, Earlier>;
  EXPECT_TRUE(is_later_kind<Known>(encoded(std::variant<Empty, Earlier, Later>(Later{}))));
  EXPECT_FALSE(is_later_kind<Known>("\1\xff"));
  EXPECT_FALSE(is_later_kind<Known>(""));
}

}  // namespace
}  // namespace quorate
