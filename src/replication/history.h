// Which tenure wrote each part of a stream. Two copies agree on exactly the bytes that one tenure wrote in
// both.
#pragma once

#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace quorate::replication {

class History {
 public:
  CopyId latest_primary() const { return eras_.empty() ? CopyId() : eras_.back().primary; }
  // Older tenures are forgotten, so a copy that missed this many needs a full catch-up.
  static constexpr std::size_t kMaxEras = 48;

  // Opens a tenure at `start`, dropping any that begin there or later.
  void begin(Tenure tenure, CopyId primary, Offset start);
  Tenure latest() const { return eras_.empty() ? Tenure() : eras_.back().tenure; }
  Position position(Offset end) const;
  // Whether this part of the stream has more than the empty entries that open tenures.
  bool has_writes(Offset from, Offset to) const;
  // Whether it would still list that tenure, had its stream come through it.
  bool reaches_back_to(Tenure tenure) const {
    return !eras_.empty() && (eras_.front().start == Offset() || eras_.front().tenure <= tenure);
  }
  // The length of the prefix that this stream, ending at `end`, shares with another.
  Offset shared(Offset end, const History& other, Offset other_end) const;

  QUORATE_FIXED_FIELDS(eras_)
  bool valid() const;

 private:
  struct Era {
    Tenure tenure;
    CopyId primary;  // Tells apart the histories that an operator's recovery may have given the same tenure.
    Offset start;

    QUORATE_FIELDS(tenure, primary, start)
    static constexpr std::size_t kFormat1Fields = 3;
  };

  Offset end_of(std::size_t era, Offset end) const;

  std::vector<Era> eras_;  // A follower's may begin past the end of its stream.
};

}  // namespace quorate::replication
