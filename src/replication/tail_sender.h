// A logger's side of a splice (L4): it seals its tail, and reads that back from its log for a full copy.
#pragma once

#include <map>

#include "replication/logger.h"
#include "replication/tail_reader.h"

namespace quorate::replication {

class TailSender {
 public:
  TailSender(Context& context, Logger& logger) : context_(context), logger_(logger) {}

  bool serves(LinkId link) const { return readers_.contains(link); }
  // For a Seal, and for any frame on a link that it serves. False if the link must be closed.
  bool receive(LinkId link, const wire::Frame& frame);
  void link_closed(LinkId link) { readers_.erase(link); }
  void turn();

 private:
  struct Reader {
    TailReader tail;
    std::optional<Offset> wanted;
  };

  bool seal(LinkId link, const wire::Seal& request);
  bool answer(LinkId link, Reader& reader);  // False if it cannot.

  Context& context_;
  Logger& logger_;
  std::map<LinkId, Reader> readers_;
};

}  // namespace quorate::replication
