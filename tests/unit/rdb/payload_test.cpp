#include "rdb/payload.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "rdb_payloads.h"

namespace quorate::rdb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;
using namespace std::string_literals;

const std::map<std::string, std::string> kNotCarried{
    {"array", "is an array"}, {"module", "module"}, {"nacked", "XNACK"}, {"producers", "IDMP"}};

std::string sealed(std::string body, unsigned version = kRedis70) {
  seal(body, version);
  return body;
}

void check_stream(const Value& value) {
  EXPECT_THAT(value.strings, ElementsAre("f", "v", "g", "1", "h", "2"));
  ASSERT_EQ(value.stream.entries.size(), 2);
  EXPECT_EQ(value.stream.entries[1].id, (StreamId{7, 0}));
  const Stream::Pending& pending = value.stream.groups.at(0).pending.at(0);
  EXPECT_EQ(std::tuple(pending.id, pending.consumer, pending.deliveries), std::tuple(StreamId{5, 1}, "c", 1));
}

void check(const std::string& key, const Value& value) {
  const auto& strings = value.strings;
  if (key == "list") {
    EXPECT_THAT(strings, ElementsAre("a", "5", "-300", "70000", "2147483647", "-9223372036854775808", "12",
                                     "100", std::string(300, 'y'), "z"));
  } else if (key == "hash") {
    EXPECT_THAT(strings, ElementsAre("a", "1", "b", std::string(64, 'x')));
  } else if (key == "zset") {
    EXPECT_THAT(strings, ElementsAre("b", "a", "c"));
    EXPECT_THAT(value.scores, ElementsAre(-HUGE_VAL, 1.5, 3));
  } else if (key == "intset") {
    EXPECT_THAT(strings, ElementsAre("1", "70000"));
  } else if (key == "set") {
    EXPECT_THAT(strings, UnorderedElementsAre("a", "7"));
  } else if (key == "number") {
    EXPECT_THAT(strings, ElementsAre("-12345"));
  } else if (key == "repeats") {
    EXPECT_THAT(std::string(strings.at(0)), testing::MatchesRegex("(abc){200}"));
  } else if (key == "stream") {
    check_stream(value);
  } else {
    EXPECT_THAT(value.deadlines, UnorderedElementsAre(4102444800000, 0));
    EXPECT_EQ(strings.at(value.deadlines.at(0) == 0 ? 2 : 0), "a");
  }
}

TEST(Payload, ReadsWhatServersWroteAndWritesItAgain) {
  ASSERT_GT(samples().size(), 30);
  for (const auto& [server, key, payload] : samples()) {
    SCOPED_TRACE(server + ' ' + key);
    ASSERT_TRUE(version_of(payload));
    if (kNotCarried.contains(key)) {
      EXPECT_THAT([&] { read_payload(payload); }, ThrowsMessage<Unsupported>(HasSubstr(kNotCarried.at(key))));
      continue;
    }
    const Value value = read_payload(payload);
    check(key, value);
    EXPECT_EQ(holds_hash(payload), value.kind == Value::Kind::kHash);
    for (const unsigned version : {kRedis74, kValkey90})
      check(key, read_payload(write_payload(value, {version})));
    if (key.ends_with("leases")) {
      EXPECT_THROW(write_payload(value, {kRedis72}), Unsupported);
    }
  }
}

TEST(Payload, RefusesEveryShorterOrLongerBody) {
  for (const auto& [server, key, payload] : samples()) {
    if (kNotCarried.contains(key)) continue;
    const std::string body = payload.substr(0, payload.size() - 10);
    const unsigned version = *version_of(payload);
    for (std::size_t size = 0; size < body.size(); ++size)
      EXPECT_THROW(read_payload(sealed(body.substr(0, size), version)), Malformed) << key << ' ' << size;
    EXPECT_THROW(read_payload(sealed(body + 'x', version)), Malformed);
    EXPECT_FALSE(version_of(char(payload[0] ^ 1) + payload.substr(1)));
  }
}

TEST(Payload, RefusesWhatNoKeyMayHold) {
  for (const std::string& body : {
           "\x01\x00"s,                                       // An empty list.
           "\x05\x01\x01z\x00\x00\x00\x00\x00\x00\xf8\x7f"s,  // A score that is NaN.
           "\x10\x09\x09\x00\x00\x00\x01\x00\x05\x01\xff"s,   // A field with no value.
           "\x02\x81\x7f\xff\xff\xff\xff\xff\xff\xff\x01z"s,  // More members than bytes.
           "\x00\xc3\x02\x03\x20\x00"s,                       // A copy from before the start.
           "\x00\xc3\x02\x80\x7f\xff\xff\xff\x00z"s,          // A size that two bytes cannot give.
       }) {
    EXPECT_THROW(read_payload(sealed(body)), Malformed);
  }
}

// Each entry takes a few bytes, and repeats a name of a megabyte.
TEST(Payload, BoundsWhatAStreamUnpacksTo) {
  const std::string name(1 << 20, 'n');
  std::string node =
      "\0\0\0\0\0\0"s + "\x01\x01\x00\x01\x01\x01\xf0\x00\x00\x10\x00"s + name + "..." + "\x00\x01"s;
  for (int entry = 0; entry < 2000; ++entry)
    node += "\x02\x01\x01\x01\xf1"s + char(entry & 0xff) + char(entry >> 8) + "\x03\x07\x01\x04\x01";
  node += '\xff';
  const auto size = static_cast<std::uint32_t>(node.size());
  std::string length = "\x80";
  for (int i = 0; i < 4; ++i) {
    node[i] = static_cast<char>(size >> 8 * i);
    length += static_cast<char>(size >> 8 * (3 - i));
  }
  const std::string payload = sealed("\x13\x01\x10" + std::string(16, '\0') + length + node);
  EXPECT_THAT([&] { read_payload(payload); }, ThrowsMessage<Unsupported>(HasSubstr("1 GiB")));
}

TEST(Payload, WritesADisputedSizeOnlyForAKnownServerAndReadsItFromAny) {
  for (const std::size_t size : {kDisputedStringBytes, std::size_t{2097146}}) {
    const std::string text(size, 'x');
    Value value;
    value.kind = Value::Kind::kStream;
    value.strings = {"f", text};
    value.stream = {.entries = {{{1, 1}, 1}}, .last_id = {1, 1}, .entries_added = 1};
    EXPECT_THROW(write_payload(value, {kRedis70, Listpacks::kUnknown}), Unsupported);
    for (const auto& [listpacks, trailer] :
         {std::pair{Listpacks::kOld, "\x00\xff\xff"s}, {Listpacks::kNew, "\x7f\xff"s}}) {
      const std::string payload = write_payload(value, {kRedis70, listpacks});
      EXPECT_TRUE(payload.substr(payload.rfind("xxxxxxxx") + 8).starts_with(trailer));
      EXPECT_EQ(digest(read_payload(payload), 0), digest(value, 0));
    }
  }
}

TEST(Digest, IgnoresOrderWhereThereIsNoneAndFieldsAboutToExpire) {
  const auto digest_of = [](Value::Kind kind, std::vector<std::string_view> strings,
                            std::vector<std::int64_t> deadlines = {}) {
    Value value;
    value.kind = kind;
    value.strings = std::move(strings);
    value.deadlines = std::move(deadlines);
    return digest(value, 100);
  };
  using enum Value::Kind;
  EXPECT_EQ(digest_of(kSet, {"a", "b"}), digest_of(kSet, {"b", "a"}));
  EXPECT_NE(digest_of(kList, {"a", "b"}), digest_of(kList, {"b", "a"}));
  EXPECT_NE(digest_of(kList, {"a", ""}), digest_of(kList, {"a"}));
  EXPECT_NE(digest_of(kHash, {"a", "b"}), digest_of(kHash, {"b", "a"}));
  EXPECT_EQ(digest_of(kHash, {"a", "1", "b", "2"}, {100, 0}), digest_of(kHash, {"b", "2"}));
  EXPECT_NE(digest_of(kHash, {"a", "1"}, {101}), digest_of(kHash, {"a", "1"}, {102}));
  EXPECT_FALSE(digest_of(kHash, {"a", "1"}, {99}));
}

}  // namespace
}  // namespace quorate::rdb
