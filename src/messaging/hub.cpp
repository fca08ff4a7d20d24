#include "messaging/hub.h"

#include <absl/container/inlined_vector.h>

namespace quorate::messaging {
namespace {

// A listener whose channels are quiet gets a heartbeat each time that the log grows by this part of its
// limit. A log is also trimmed in such steps.
constexpr std::size_t kStepsInALog = 8;
// Longer than the failover of a shard that keeps a message which another must follow.
constexpr Duration kLongestWaitForEarlier = 3s;

}  // namespace

Hub::Hub(Parts parts, Lane lane, Epoch epoch, Instant now)
    : parts_(parts),
      lane_(lane),
      epoch_(epoch),
      made_at_(log_.end().number - log_.start().number, now),
      trim_at_(now + parts.limits.keep_for),
      trim_through_(log_.end().number) {
  batches_.push_back({parts_.rounds.next(), log_.end().number});
  if (QUORATE_BROKEN("P1_inherited")) committed_ = log_.end();
  for (const auto& [listener, names] : log_.roster().names()) heard_at_[listener] = now;
  if (!heard_at_.empty()) strike_at_ = now + parts.limits.count_for;
}

void Hub::take(LinkId from, const frame::Offer& offer, Instant now) {
  if (offer.first) {
    publishers_.insert(from);
    offered_.erase(from);
  }
  if (publishers_.contains(from))
    offered_[from].push_back({offer.serial, std::string(offer.post), now - Duration(offer.age_micros), now});
}

void Hub::take(LinkId from, const frame::Listen& listen, Instant now) {
  // A listener has one session. What it said on a link that it has left may come late.
  const auto rival =
      std::ranges::find(sessions_, listen.listener, [](const auto& each) { return each.second.listener; });
  if (listen.listener && rival != sessions_.end()) {
    if (rival->second.listen > listen.ask.serial) return;
    forget_listener(rival->first);
  }
  forget_listener(from);
  const Serial serial = listen.ask.serial;
  sessions_[from] = {.listen = serial,
                     .from = listen.from,
                     .last_want = serial,
                     .listener = listen.listener,
                     .counted = listen.counted,
                     .last_change = serial};
  for (const frame::Want& want : listen.wants)
    audience_.set(from, {want.pattern, std::string(want.name)}, want.subscribers);
  if (listen.listener) {
    std::set<Name>& names = unrecorded_[from];
    if (audience_.names().contains(from)) names = audience_.names().at(from);
    if (const auto& recorded = log_.roster().names();
        recorded.contains(listen.listener) && !QUORATE_BROKEN("P9_replace"))
      names.insert(recorded.at(listen.listener).begin(), recorded.at(listen.listener).end());
  }
  take(from, listen.ask, now);
}

void Hub::take(LinkId from, const frame::Want& want) {
  const auto session = sessions_.find(from);
  if (session == sessions_.end()) return;
  Name name{want.pattern, std::string(want.name)};
  audience_.set(from, name, want.subscribers);
  if (session->second.listener) {
    unrecorded_[from].insert(std::move(name));
    session->second.last_change = want.change;
  }
  if (want.serial == 0) return;
  session->second.last_want = want.serial;
  if (session->second.started) parts_.wires.send(from, lane_, frame::Noted{want.serial, *committed_});
}

void Hub::take(LinkId from, const frame::Ask& ask, Instant now) {
  const auto session = sessions_.find(from);
  if (session == sessions_.end()) return;
  if (const ListenerId listener = session->second.listener) {
    heard_at_[listener] = now;
    strike_at_ = std::min(strike_at_, now + parts_.limits.count_for);
  }
  // A shard has one primary. A former one that has fallen silent never says that it has stopped leading.
  if (ask.leads && ask.leads != session->second.leads) {
    for (auto& [link, other] : sessions_) {
      if (other.leads == ask.leads) other.leads.reset();
    }
  }
  session->second.leads = ask.leads;
  asked_.push_back({from, ask.serial});
}

void Hub::forget_listener(LinkId link) {
  if (sessions_.erase(link) == 0) return;
  audience_.forget(link);
  unrecorded_.erase(link);
  std::erase_if(asked_, [&](const Asked& asked) { return asked.from == link; });
}

void Hub::link_closed(LinkId link) {
  forget_listener(link);
  publishers_.erase(link);
  offered_.erase(link);
}

void Hub::resign() {
  const HubAddress& next = parts_.wires.mapped_hub(lane_);
  for (const LinkId link : publishers_) parts_.wires.send(link, lane_, frame::Declined{next});
  for (const auto& [link, session] : sessions_) parts_.wires.send(link, lane_, frame::Dismissed{next});
}

Instant Hub::tick(Instant now) {
  commit(now);
  bool moving = append_offered(now);
  moving &= answer_asks(now);
  moving &= record_counts();
  moving &= strike_silent(now);
  moving &= trim(now);
  if (!batches_.empty()) moving &= parts_.rounds.pursue(batches_.front().round, slot_of_hub(lane_));
  return !moving ? now + kTryGateEvery : std::min(strike_at_, made_at_.empty() ? kNever : trim_at_);
}

// These return false if they wait for the gate, or for an earlier message.
bool Hub::append_offered(Instant now) {
  if (offered_.empty()) return true;
  if (!parts_.host.is_open(slot_of_hub(lane_), true)) return false;
  std::map<LinkId, Serial> taken;
  // Appends what each publisher has offered, up to a message that has to wait.
  const auto take_turns = [&] {
    bool any = false;
    for (auto& [link, queue] : offered_) {
      for (; !queue.empty() && admit(queue.front(), false); queue.pop_front()) {
        taken[link] = queue.front().serial;
        any = true;
      }
    }
    std::erase_if(offered_, [](const auto& each) { return each.second.empty(); });
    return any;
  };
  while (!offered_.empty()) {
    if (take_turns()) continue;
    const auto oldest =
        std::ranges::min_element(offered_, {}, [](const auto& each) { return each.second.front().came_at; });
    auto& [link, queue] = *oldest;
    if (now < queue.front().came_at + kLongestWaitForEarlier) break;
    admit(queue.front(), true);
    taken[link] = queue.front().serial;
    if (queue.pop_front(); queue.empty()) offered_.erase(oldest);
  }
  if (QUORATE_BROKEN("P1_confirm")) {
    for (const auto& [link, serial] : taken) parts_.wires.send(link, lane_, frame::Taken{serial});
  }
  if (!taken.empty()) batches_.push_back({parts_.rounds.want(), log_.end().number, std::move(taken)});
  return offered_.empty();
}

// A message waits for those that it must follow, which another shard may keep (P4, P6). Once it is overdue, a
// notice of loss stands for them.
bool Hub::admit(const Offered& offered, bool overdue) {
  const std::optional<Post> post = decoded<Post>(offered.post);
  const auto has_had = [&](PostId id) { return id.number <= log_.latest_of(id.origin); };
  if (post && has_had(post->id) && !QUORATE_BROKEN("P4_repeat")) {
    QUORATE_PROBE("offer_repeated");
    return true;
  }
  const bool early = post && ((!has_had(post->predecessor()) && !QUORATE_BROKEN("P4_early")) ||
                              (!std::ranges::all_of(post->after, has_had) && !QUORATE_BROKEN("P6_after")));
  if (early && !overdue) {
    QUORATE_PROBE("offer_early");
    return false;
  }
  if (early || !post) {
    QUORATE_PROBE("offer_overdue");
    append(encoded(Post{.kind = Post::Kind::kLoss}), offered.made_at);
  }
  if (post) append(offered.post, offered.made_at);
  return true;
}

void Hub::append(std::string_view post, Instant made_at) {
  const std::size_t origins = log_.origins();
  parts_.host.write(slot_of_hub(lane_), change::Append{epoch_, post});
  made_at_.push_back(made_at);
  // A forgotten origin's message may come again, so nobody who has heard it may stay (P4).
  if (log_.origins() < origins) append(encoded(Post{.kind = Post::Kind::kLoss}), made_at);
}

// A session's counts wait until it has started, so that Counted follows Started.
bool Hub::record_counts() {
  if (unrecorded_.empty()) return true;
  if (!parts_.host.is_open(slot_of_hub(lane_), true)) return false;
  std::map<LinkId, Serial> counted;
  std::erase_if(unrecorded_, [&](const auto& each) {
    const auto& [link, names] = each;
    const Session& session = sessions_.at(link);
    if (!session.started) return false;
    for (const Name& name : names) {
      const std::size_t subscribers = audience_.subscribers_at(link, name);
      if (subscribers != log_.roster().subscribers_at(session.listener, name))
        parts_.host.write(slot_of_hub(lane_),
                          change::Count{session.listener, name.text, name.pattern, subscribers});
    }
    counted[link] = session.last_change;
    if (QUORATE_BROKEN("P9_round")) parts_.wires.send(link, lane_, frame::Counted{session.last_change});
    return true;
  });
  if (!counted.empty()) batches_.push_back({parts_.rounds.want(), log_.end().number, {}, std::move(counted)});
  return true;
}

bool Hub::strike_silent(Instant now) {
  if (now < strike_at_) return true;
  if (!parts_.host.is_open(slot_of_hub(lane_), true)) return false;
  strike_at_ = kNever;
  std::erase_if(heard_at_, [&](const auto& each) {
    const auto [listener, heard_at] = each;
    if (const Instant due = heard_at + parts_.limits.count_for; now < due)
      return strike_at_ = std::min(strike_at_, due), false;
    const auto session =
        std::ranges::find(sessions_, listener, [](const auto& one) { return one.second.listener; });
    if (session != sessions_.end()) {
      parts_.wires.send(session->first, lane_, frame::Dismissed{});
      forget_listener(session->first);
    }
    if (!log_.roster().names().contains(listener) || QUORATE_BROKEN("P9_strike")) return true;
    QUORATE_PROBE("listener_struck_off");
    parts_.host.write(slot_of_hub(lane_), change::Strike{listener});
    parts_.rounds.want();
    return true;
  });
  return true;
}

void Hub::commit(Instant now) {
  for (; !batches_.empty() && parts_.rounds.has_committed(batches_.front().round); batches_.pop_front()) {
    const Batch& batch = batches_.front();
    for (std::uint64_t number = committed_ ? committed_->number + 1 : batch.end + 1; number <= batch.end;
         ++number) {
      forward(number, std::nullopt, now);
      bytes_since_heartbeat_ += log_.bytes_of(number);
    }
    committed_ = log_.place_of(batch.end);
    for (const auto& [link, serial] : batch.taken) parts_.wires.send(link, lane_, frame::Taken{serial});
    for (const auto& [link, serial] : batch.counted) parts_.wires.send(link, lane_, frame::Counted{serial});
  }
  if (bytes_since_heartbeat_ < parts_.limits.log_bytes / kStepsInALog) return;
  bytes_since_heartbeat_ = 0;
  for (const auto& [link, session] : sessions_) {
    if (session.started) parts_.wires.send(link, lane_, frame::Heartbeat{0, *committed_});
  }
}

// The round shows that no other hub had confirmed anything when the listener asked.
bool Hub::answer_asks(Instant now) {
  if (!committed_) return true;
  while (!asked_.empty() && ((asked_.front().round && parts_.rounds.has_led_through(asked_.front().round)) ||
                             QUORATE_BROKEN("P1_inherited"))) {
    const Asked asked = asked_.front();
    asked_.pop_front();
    if (Session& session = sessions_.at(asked.from); !session.started) start(asked.from, session, now);
    if (sessions_.contains(asked.from))
      parts_.wires.send(asked.from, lane_, frame::Heartbeat{asked.serial, *committed_});
  }
  if (asked_.empty() || (asked_.back().round && parts_.rounds.is_coming(asked_.back().round))) return true;
  if (!parts_.host.is_open(slot_of_hub(lane_), false)) return false;
  const Round round = parts_.rounds.want();
  for (Asked& asked : asked_) asked.round = asked.round ? asked.round : round;
  return true;
}

void Hub::start(LinkId link, Session& session, Instant now) {
  session.started = true;
  // What was published after it was struck off has not counted its subscribers.
  const bool struck =
      session.counted && !QUORATE_BROKEN("P9_struck") && !log_.roster().names().contains(session.listener);
  const bool resumes = session.from && !struck && *session.from <= *committed_ && log_.reaches(*session.from);
  const Place from = resumes ? *session.from : *committed_;
  parts_.wires.send(link, lane_, frame::Started{session.listen, {session.last_want, from}});
  if (QUORATE_BROKEN("P2_replay")) return;
  for (std::uint64_t number = from.number + 1; number <= committed_->number; ++number) {
    QUORATE_PROBE("message_replayed");
    forward(number, link, now);
  }
}

void Hub::forward(std::uint64_t number, std::optional<LinkId> only, Instant now) {
  if (sessions_.empty()) return;
  const Post post = read_post(log_.post(number));
  absl::InlinedVector<LinkId, 8> receivers;
  const auto add = [&](LinkId link, std::size_t /*subscribers*/) {
    if (only.value_or(link) == link && sessions_.at(link).started) receivers.push_back(link);
  };
  if (!post.is_loss()) audience_.for_each(post.channel, matcher(), add);
  if (post.is_loss()) std::ranges::for_each(sessions_, [&](auto& each) { add(each.first, 0); });
  if (receivers.empty()) return;
  std::ranges::sort(receivers);
  receivers.erase(std::unique(receivers.begin(), receivers.end()), receivers.end());
  const std::uint64_t age = age_of(made_at_.at(number - log_.start().number - 1), now);
  const std::string bytes =
      encoded(Frame{lane_, frame::Delivery{log_.place_of(number), age, log_.post(number)}});
  for (const LinkId link : receivers) {
    if (parts_.wires.unsent(link) < parts_.limits.unsent_bytes) {
      parts_.wires.send(link, bytes);
      continue;
    }
    QUORATE_PROBE("listener_overflowed");
    parts_.host.count_overflow();
    if (QUORATE_BROKEN("P2_overflow")) continue;
    parts_.wires.send(link, lane_, frame::Dismissed{});
    forget_listener(link);
  }
}

bool Hub::trim(Instant now) {
  const HubLimits& limits = parts_.limits;
  if (!committed_ || (now < trim_at_ && log_.bytes() < limits.log_bytes + limits.log_bytes / kStepsInALog))
    return committed_ || now < trim_at_;
  const std::uint64_t start = log_.start().number;
  const std::uint64_t old = now >= trim_at_ ? trim_through_ : 0;
  std::uint64_t through = start;
  for (std::size_t bytes = log_.bytes();
       through < committed_->number && (through < old || bytes > limits.log_bytes);)
    bytes -= log_.bytes_of(++through);
  if (through > start) {
    if (!parts_.host.is_open(slot_of_hub(lane_), true)) return false;
    parts_.host.write(slot_of_hub(lane_), change::Trim{through});
    parts_.rounds.want();
    made_at_.erase(made_at_.begin(), made_at_.begin() + static_cast<std::ptrdiff_t>(through - start));
  }
  if (now >= trim_at_) {
    trim_at_ = now + limits.keep_for;
    trim_through_ = committed_->number;
  }
  return true;
}

std::size_t Hub::audience_beyond(ShardId shard, std::string_view channel) const {
  std::size_t count = 0;
  audience_.for_each(channel, matcher(), [&](LinkId link, std::size_t subscribers) {
    if (sessions_.at(link).leads.value_or(shard) != shard) count += subscribers;
  });
  return count;
}

}  // namespace quorate::messaging
