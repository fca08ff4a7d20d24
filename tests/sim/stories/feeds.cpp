#include "sim/stories/feeds.h"

#include "serving/feed_service.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

// Reads a slot of the first shard up to the present. Returns nothing if the feed loses it.
std::optional<feed::Cursor> read_to_present(Story& story, const std::optional<feed::Cursor>& from) {
  const feed::Millis present = feed_time(story.now());
  DataSide& primary = story.process(story.primary(0))->data();
  const auto service =
      primary.open_feed({.parts = {{SlotSet(story.key_of(0), story.key_of(0)), from}}}).lock();
  std::optional<feed::Cursor> cursor;
  const auto is_over = [&] {
    std::vector<feed::Frame> frames;
    service->step(frames, story.now());
    return std::ranges::any_of(frames, [&](const feed::Frame& frame) {
      const auto* batch = std::get_if<feed::Batch>(&frame);
      cursor = batch != nullptr ? batch->cursor : std::nullopt;
      return std::holds_alternative<feed::Loss>(frame) || (cursor && cursor->through > present);
    });
  };
  if (!service || !story.run_until(is_over, 20s, 1ms)) throw Violation{"a feed never catches up", ""};
  primary.close_feed(service);
  return cursor;
}

}  // namespace

void a_recovery_drops_writes_while_a_reader_is_away() {
  Plan plan{.shards = 5, .racks = 5};
  plan.followed = true;
  Story story(plan);
  const Nodes copies = story.copies(0);
  const feed::Cursor before = read_to_present(story, std::nullopt).value();
  story.kill(copies[2]);
  story.run_for(3s);
  for (const NodeNumber node : {copies[0], copies[1]}) {
    story.kill(node);
    story.damage(node, World::Damage::kEmpty);
  }
  story.start(copies[2]);
  story.run_for(3s);
  if (!recover(story, story.primary(1))) throw Violation{"the story went another way", ""};
  story.outage();
  if (read_to_present(story, before)) throw Violation{kFeedHidesLoss, ""};

  const feed::Cursor after = read_to_present(story, std::nullopt).value();
  if (!read_to_present(story, after)) throw Violation{"a feed loses slots for nothing", ""};
}

}  // namespace quorate::sim
