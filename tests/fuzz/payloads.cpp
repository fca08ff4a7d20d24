// The payloads of Redis's DUMP, as RESTORE reads them.
#include "base/check.h"
#include "fuzz/target.h"
#include "keyspace/rdb_values.h"
#include "rdb/payload.h"
#include "rdb_payloads.h"

namespace quorate::fuzz {
namespace {

// Whatever is accepted must reach a replica, and survive being written and read again.
void restore(const rdb::Value& value) {
  keyspace::Keyspace data, replica, again;
  data.begin(0, 0);
  keyspace::import_value(data, "key", value);
  QUORATE_CHECK(replica.apply(data.end()) && replica.digest() == data.digest());
  for (const unsigned version : {rdb::kRedis74, rdb::kValkey90}) {
    const std::string payload = rdb::write_payload(keyspace::export_value(data, "key"), {version});
    again.begin(0, 0);
    keyspace::import_value(again, "key", rdb::read_payload(payload));
    QUORATE_CHECK(again.digest() == data.digest());
  }
}

// The input is a body and a byte for the version, so that a mutation need not guess the checksum.
void read(std::string_view input) {
  if (input.empty()) return;
  std::string payload(input.substr(0, input.size() - 1));
  rdb::seal(payload, static_cast<std::uint8_t>(input.back()));
  std::optional<rdb::Value> value;
  try {
    if (payload.starts_with('\xf5')) return void(rdb::read_libraries(payload));
    value = rdb::read_payload(payload);
  } catch (const std::runtime_error&) {
    return;
  }
  rdb::digest(*value, 0);
  restore(*value);
}

std::vector<std::string> seeds() {
  std::vector<std::string> found{
      "\xf5\x04"
      "code\x0a"};
  for (const rdb::Sample& sample : rdb::samples())
    found.push_back(sample.payload.substr(0, sample.payload.size() - 9));
  return found;
}

}  // namespace

const Target kPayloads{read, seeds};

}  // namespace quorate::fuzz
