// A logger's side of a splice (L4): it seals its tail, and reads that back from its log for a full copy.
// A restarted copy whose disk takes no writes gives the end of its own stream in the same way.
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
    std::optional<TailReader> tail;  // Without one, it reads the copy, which ends at `held`.
    Position held;
    std::optional<Offset> wanted;
  };

  bool seal(LinkId link, const wire::Seal& request);
  bool offer_copy(LinkId link);
  void add_reader(LinkId link, Reader reader);
  TailReader::Step read(Reader& reader, std::string& bytes) const;
  bool answer(LinkId link, Reader& reader);  // False if it cannot.

  Context& context_;
  Logger& logger_;
  std::map<LinkId, Reader> readers_;
};

}  // namespace quorate::replication
