// The role of a full copy whose shard has no primary, while a logger has more of the stream. It seals that
// logger and appends its tail, just as if it had followed the logger's primary that far (L4).
#pragma once

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class Splicer {
 public:
  // Whether the context's View asks for a splice that the copy has yet to make.
  static bool is_due(const Context& context);

  explicit Splicer(Context& context)
      : context_(context), copy_(context.copy), source_(*context.view->splice) {}

  bool current() const { return context_.view->splice == source_; }
  bool changing() const { return session_.sealed.has_value(); }  // The copy's stream.

  // False if the link must be closed.
  bool receive(LinkId link, const wire::Frame& frame, Instant now);
  void link_closed(LinkId link, Instant now);
  Instant turn(Instant now);
  void stalled(Instant now, Duration /*length*/) { heard_at_ = now; }
  void stop();

 private:
  bool begin(const wire::Sealed& sealed);
  bool take(const wire::Batch& batch);
  void ask_or_finish();

  Context& context_;
  Copy& copy_;
  const TailSource source_;
  Instant retry_at_{};
  Instant heard_at_{};

  struct Session {
    LinkId link;
    std::optional<wire::Sealed> sealed;
    bool asked = false;  // For the next part, which has not come whole.
  } session_;
};

}  // namespace quorate::replication
