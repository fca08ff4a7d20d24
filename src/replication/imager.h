// A primary's part in L8. While its shard may have a logger, a write that changes only part of a key is
// followed in the stream by an image of the whole key, once for each key. Images are marks, so no copy, feed
// or backup applies them. Only an Overlay does.
#pragma once

#include <deque>
#include <memory>

#include "replication/context.h"

namespace quorate::replication {

class Imager {
 public:
  // The View has an anchor. It takes on what earlier primaries have left owed, and writes nothing yet, since
  // a shard that finds no logger needs no images.
  explicit Imager(Context& context);

  bool started() const { return started_; }
  void start();
  // Adds entries that have just run to the stream, with the first step of any image that they call for.
  void executed(std::string_view entries);
  // Writes must wait meanwhile, and step() goes on with the image.
  bool owes() const { return started_ && images_->owes(); }
  void step();
  // How much of the committed stream replies may show: no write whose image is not committed too.
  Offset shown_of(Offset commit);
  // Tells a reader that later entries come with no images.
  void stop();

 private:
  // Replies that show the stream beyond `from` wait until `until` is committed.
  struct Wait {
    Offset from;
    Offset until;
  };

  SlotSet passive_slots() const;
  void renew();
  void announce();

  Context& context_;
  Copy& copy_;
  SlotSet skipped_;
  std::unique_ptr<KeyImages> images_;
  Offset since_;       // Where the entries begin that the present image is for.
  std::string names_;  // Owed, and in no mark yet.
  bool started_ = false;
  std::deque<Wait> waits_;
};

}  // namespace quorate::replication
