// Reads keys from the primary of one of the source's shards. After a client::Error it cannot be used again.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "tools/migrate/side.h"

namespace quorate::migrate {

using Keys = std::vector<std::string>;

inline constexpr std::string_view kNoMoves = "Slots must not move on the source during a migration";

// A key as one side has it.
struct Dump {
  static constexpr std::int64_t kPermanent = -1;
  static constexpr std::int64_t kAbsent = -2;

  // From the replies to DUMP and PEXPIRETIME.
  Dump(std::string key, resp::Reply value, const resp::Reply& deadline, std::string_view which);

  std::string key;
  std::string payload;
  std::int64_t deadline;
  std::string error;                    // Why the server would not give the value.
  std::optional<std::uint64_t> offset;  // Where the shard's stream stood, if that was asked for.
};

// Some fields of a hash.
struct HashPart {
  struct Field {
    std::string name;
    std::optional<std::string> value;
    std::int64_t deadline = Dump::kPermanent;
  };

  std::string key;
  std::vector<Field> fields;
  std::int64_t deadline = Dump::kAbsent;  // Also if the key is no hash.
};

// A pass over one server's keys.
class Scan {
 public:
  bool done() const { return done_; }
  Keys next(client::Client& client, std::size_t count);  // There may be none.

 private:
  std::string cursor_ = "0";
  bool done_ = false;
};

class Source {
 public:
  static constexpr std::size_t kBatchBytes = 4 << 20;  // What read() aims at.

  Source(const Side& side, const SlotSet& slots);

  client::Client& client() { return client_; }  // It may be used during read().
  // Throws unless the map still gives this node exactly the shard's slots.
  void check_map();
  std::uint64_t offset();  // The end of the shard's stream.

  // Reads what `next` gives, which is asked for about so many keys, until it gives none. The source is kept
  // at work on the following batch while `take` has one.
  void read(absl::FunctionRef<Keys(std::size_t count)> next, rdb::Dialect dialect,
            absl::FunctionRef<bool(const std::string&)> wants_offset,
            absl::FunctionRef<void(std::vector<Dump>)> take);
  std::uint64_t bytes_read() const { return bytes_read_; }
  Keys absent(Keys keys);
  // Fills in all but the names.
  void read_fields(std::vector<HashPart>& parts);

 private:
  enum class Way { kDump, kDumpWithOffset, kGet };
  struct Wanted {
    std::string key;
    Way way;
    bool shares_get = false;  // Its value comes in the same MGET as that of the key before.
  };
  using Batch = std::vector<Wanted>;

  Address primary() const;
  void request(Batch& batch, rdb::Dialect dialect);
  void request_strings(std::span<Wanted> rest);
  Keys collect(Batch batch, absl::FunctionRef<void(std::vector<Dump>)> take);
  Dump receive(Wanted& wanted);
  std::optional<Dump> receive_string(Wanted& wanted);
  std::uint64_t offset_in(const resp::Reply& role) const;

  const Side& side_;
  const SlotSet& slots_;
  std::shared_ptr<const client::SlotMap> map_;
  client::Client client_;
  client::Client reader_;
  std::vector<resp::Reply> strings_;  // What is left of the last MGET's reply, the next value last.
  std::size_t batch_keys_ = 8;
  bool mostly_strings_ = false;  // Of the last batch's bytes.
  std::uint64_t bytes_read_ = 0;
};

}  // namespace quorate::migrate
