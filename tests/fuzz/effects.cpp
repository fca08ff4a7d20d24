// The effects in streams, snapshots and backups.
#include "base/check.h"
#include "base/entry.h"
#include "commands/executor.h"
#include "fuzz/target.h"
#include "keyspace/keyspace.h"
#include "quiet_host.h"
#include "resp/request_parser.h"

namespace quorate::fuzz {
namespace {

std::string snapshot_of(keyspace::Keyspace& data) {
  std::string pieces;
  const auto cursor = data.snapshot(SlotSet::all());
  while (cursor->next(pieces, 4096) != replication::SnapshotCursor::Step::kDone) {
  }
  return pieces;
}

// Whatever is accepted must survive being copied.
void apply(std::string_view input) {
  keyspace::Keyspace data;
  if (!data.apply(input)) return;
  keyspace::Keyspace copy;
  QUORATE_CHECK(copy.apply(snapshot_of(data)));
  QUORATE_CHECK(copy.digest() == data.digest());
}

std::vector<std::string> seeds() {
  const std::vector<std::vector<std::string_view>> scripts{
      {"set k v px 900", "append k w", "setrange k 5 x", "persist k", "copy k {k}2", "rename k {k}3",
       "del {k}2"},
      {"hset h a 1 b 2", "hincrby h a 5", "hpexpire h 900 fields 1 a", "hdel h b", "pexpire h 900"},
      {"zadd z 1 a 2 b 3 c", "zincrby z 5 a", "zrem z b", "zpopmin z", "geoadd z 13.4 52.5 berlin"},
      {"rpush l a b c d", "lpop l", "lset l 0 x", "linsert l before c y", "lrem l 1 c", "ltrim l 0 1"},
      {"sadd s 1 2 a", "srem s 2", "spop s", "flushall"},
      {"xadd x 1-1 f v", "xadd x 2-1 f w", "xgroup create x g 0", "xreadgroup group g c streams x >",
       "xack x g 1-1", "xclaim x g d 0 2-1", "xdel x 1-1", "xtrim x maxlen 1", "xsetid x 9-9"}};
  std::vector<std::string> found;
  for (const auto& script : scripts) {
    keyspace::Keyspace data;
    commands::QuietHost host;
    commands::Executor executor(data, host, {});
    commands::Session session;
    executor.open(session);
    executor.set_served(Tenure(1), SlotSet::all());
    executor.set_time({}, 1'800'000'000'000'000);
    std::string stream;
    for (const std::string_view line : script) {
      std::string storage;
      std::vector<std::string_view> words;
      resp::split_words(line, storage, words);
      resp::Buffer reply;
      stream += executor.execute(session, executor.prepare(words), reply).entries;
    }
    executor.close(session);
    found.push_back(stream);
    found.push_back(snapshot_of(data));
  }
  return found;
}

}  // namespace

const Target kEffects{apply, seeds};

}  // namespace quorate::fuzz
