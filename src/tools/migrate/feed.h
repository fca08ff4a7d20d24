// Tells which of a source shard's keys change, in the order of the shard's stream.
#pragma once

#include <memory>
#include <optional>

#include "tools/migrate/side.h"

namespace quorate::migrate {

struct Change {
  std::string_view key;
  std::uint64_t offset = 0;     // Where the stream stands after it, as ROLE counts.
  std::vector<Command> replay;  // Commands that make the same change to this key alone. There may be none.
  // If it changes only these fields of a hash, and perhaps the key's deadline. It comes with `replay`.
  std::optional<std::vector<std::string>> fields;
};

class ChangeListener {
 public:
  virtual ~ChangeListener() = default;

  virtual bool wants_replay(std::string_view key) const = 0;
  virtual void key_changed(Change change) = 0;
  virtual void functions_changed() = 0;
  virtual void anything_changed() = 0;  // As after FLUSHALL.
};

// A place in a shard's stream, which its next primary may also know.
struct FeedPosition {
  std::string history;
  std::uint64_t offset = 0;
  // The one that a Redis or Valkey stream has selected there. The stream names it only when it changes.
  std::optional<std::string> database;

  friend bool operator==(const FeedPosition&, const FeedPosition&) = default;
};

// Its methods throw client::Error, after which only position() may be called.
class Feed {
 public:
  // Goes on from `earlier` if it can, and otherwise starts at the present.
  static std::unique_ptr<Feed> open(const Side& side, const Address& primary,
                                    const std::optional<FeedPosition>& earlier);
  virtual ~Feed() = default;

  virtual void read_until(std::uint64_t offset, ChangeListener& listener) = 0;

  const Address& primary() const { return client_.address(); }
  bool resumed() const { return resumed_; }
  const FeedPosition& position() const { return position_; }  // The listener has heard of all before it.

 protected:
  Feed(const Side& side, const Address& primary) : client_(side.connect(primary)) {}

  client::Client client_;
  FeedPosition position_;
  bool resumed_ = false;
};

}  // namespace quorate::migrate
