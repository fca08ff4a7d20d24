// What a node's answer means for its request, and what a link means that breaks before the answer comes.
#pragma once

#include "gateway/forwarding/loads.h"
#include "gateway/forwarding/reply_releases.h"
#include "gateway/forwarding/sender.h"

namespace quorate::gateway {

class Answers final : public LinkPool::User {
 public:
  struct Parts {
    Dialler& dialler;
    const ShardMap& map;
    Directory& directory;
    LinkPool& pool;
    Tags& tags;
    HealthRecords& health;
    WaitingRoom& room;
    ReplyReleases& releases;
    Sender& sender;
    Loads& loads;
  };

  explicit Answers(const Parts& parts) : parts_(parts), map_(parts.map) {}

 private:
  void on_link_ready() override { parts_.room.nudge(); }
  void on_reply(DataLink& link, std::string_view reply) override;
  void on_notice(DataLink& link, const resp::LoadNotice& notice) override {
    parts_.loads.take_notice(link, notice);
  }
  void on_link_lost(DataLink& link, std::string_view why) override;

  void take_preamble_reply(Request& request, DataLink& link, std::string_view reply);
  void release_link(const Request& request, DataLink& link, Instant now);
  void take_final(Request& request, std::string_view reply, bool unnamed_messages, Instant now);
  void note_effects(const Request& request, std::string_view reply, bool unnamed_messages, Instant now);
  void note_write(const Request& request, std::string_view reply) const;
  void note_scripts(const Request& request, std::string_view reply);
  void bring_script(Request& request, DataLink& link, std::string_view sha, Instant now);
  void poll_again(Request& request, std::int64_t number, Instant now);
  void take_offer(Request& request, DataLink& link, Instant now);
  void take_shedding(Request& request, DataLink& link, Instant now);
  void take_refusal(Request& request, const DataLink& link, resp::Refusal refusal, Instant now);
  void lose(Request& request, const DataLink& link, const resp::Refusal& error, Instant now);

  const Parts parts_;
  const ShardMap& map_;
};

}  // namespace quorate::gateway
