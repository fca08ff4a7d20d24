#include "gateway/core/link.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "gateway/core/shard_map.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr Duration kGreetingTime = 2s;
constexpr int kProbeAndGreetings = 3;
constexpr std::size_t kMostGreetings = 16;
constexpr Duration kComplainEvery = 5s;
const std::string kWhyTooOld = why_cluster_too_old();

ClusterId parse_cluster(std::string_view text) {
  ClusterId id;
  std::from_chars(text.begin(), text.end(), id.value, 16);
  return id;
}

}  // namespace

Dialler::Dialler(Host& host, const Options& options, Stats& stats, std::string gateway_id)
    : host(host), options(options), stats(stats), gateway_id(std::move(gateway_id)) {}

Dialler::~Dialler() = default;

void Dialler::retire(std::unique_ptr<Link> link) {
  if (!link) return;
  link->close();
  retired.push_back(std::move(link));
}

std::string_view Dialler::check_cluster(const FetchedMap& map) {
  const ClusterSide theirs{parse_cluster(map.cluster), map.recovered_ms};
  if (!theirs.id) return "it is in no cluster yet";
  if (!map.shards.empty() && map.level < kLowestProtocolLevel) return kWhyTooOld;
  if (cluster.id && theirs.replaces(cluster)) {
    if (!map.serves_any_slot()) return "quorate recover has put it in a new cluster, which serves no slot";
    recovered = true;
    cluster = theirs;
    level = 0;
  }
  if (cluster.id && theirs.id != cluster.id) return "it is in another cluster than this gateway first met";
  cluster = {theirs.id, std::max(cluster.recovered_ms, theirs.recovered_ms)};
  level = std::max(level, std::min(map.level, highest_protocol_level()));
  return "";
}

bool Dialler::is_busy(const Address& node) const { return host.now() < said_busy_at(node) + kBusyFor; }

Instant Dialler::said_busy_at(const Address& node) const {
  const auto found = busy_until.find(node);
  return found != busy_until.end() ? found->second - kBusyFor : Instant::min();
}

bool Dialler::is_crowded(const Address& node) const {
  const auto found = greeting.find(node);
  return found != greeting.end() && found->second >= kMostGreetings;
}

void Dialler::feel_links_to(const Address& node) {
  for (const auto& [number, link] : open_links) {
    if (link->ready() && link->node() == node) link->feel();
  }
}

void Dialler::warn_seldom(std::string_view line) {
  const Instant now = host.now();
  if (now < quiet_until) return;
  quiet_until = now + kComplainEvery;
  host.warn(line);
}

void Dialler::complain(const Address& node, std::string_view fault) {
  warn_seldom(fmt::format("Cannot use the node at {}: {}", node.text(), fault));
}

Link::Link(Dialler& dialler, Address node, std::shared_ptr<Login> login, resp::Protocol protocol,
           bool watches, const Address* first_hop, bool stale_reads)
    : dialler_(dialler),
      number_(++dialler.last_link),
      node_(std::move(node)),
      first_hop_(first_hop != nullptr ? *first_hop : dialler.first_hop_to(node_)),
      login_(std::move(login)),
      password_(login_->password_for_links()),
      protocol_(protocol),
      stale_reads_(stale_reads),
      watches_(watches),
      level_(watches ? 0 : dialler.level),
      socket_(&dialler.host.dial(first_hop_, *this)),
      heard_at_(dialler.host.now()) {
  dialler_.open_links[number_] = this;
  ++dialler_.greeting[node_];
  if (first_hop_ != node_) {
    log_in();
    send({"GATEWAY", "RELAY", node_.text()});
    relay_replies_left_ = 2;
  }
  // A node that wants TLS hangs up on this, and so the password is never sent to it in the clear.
  const bool probes = !dialler_.cluster.id && !login_->user.empty();
  greetings_left_ = probes ? kProbeAndGreetings : kProbeAndGreetings - 1;
  probes ? send({"HELLO"}) : greet();
}

void Link::log_in() {
  const std::string_view version = protocol_ == resp::Protocol::kResp3 ? "3" : "2";
  login_->user.empty() ? send({"HELLO", version}) : send({"HELLO", version, "AUTH", login_->user, password_});
}

void Link::greet() {
  log_in();
  say_hello();
}

void Link::raise_level() {
  level_ = dialler_.level;
  say_hello();
}

void Link::say_hello() {
  const std::string level = std::to_string(level_);
  std::vector<std::string_view> words{"GATEWAY", "HELLO", dialler_.gateway_id};
  if (watches_) words.emplace_back("WATCH");
  if (level_ != 0) words.insert(words.end(), {"LEVEL", level});
  if (level_ != 0 && stale_reads_) words.emplace_back("STALEREADS");
  if (level_ >= kFifthProtocolLevel && !dialler_.options.user.empty())
    words.insert(words.end(), {"AUTH", dialler_.options.user, dialler_.own_password});
  resp::Writer(output()).bulks(words);
  flush();
}

bool Link::slow_to_greet(Instant now) const {
  return !ready() && now > heard_at_ + kGreetingTime && !dialler_.is_busy(node_);
}

void Link::send(std::initializer_list<std::string_view> command) {
  resp::Writer(output()).bulks(command);
  flush();
}

void Link::feel() {
  output().append("\r\n");
  flush();
}

bool Link::question_while_idle(Instant now) {
  constexpr Duration kQuestionAfter = 2s;
  if (!ready()) return true;
  if (questioned_at_)
    return now < std::max(*questioned_at_ - kQuestionAfter, heard_at_) + kLongestSilence ||
           dialler_.is_busy(node_);
  if (now < heard_at_ + kQuestionAfter) return true;
  questioned_at_ = now;
  send({"GATEWAY", "SERVED", "-1"});  // It needs no right, and changes nothing.
  return true;
}

bool Link::feel_while_idle(Instant now) {
  constexpr Duration kFeelEvery = 1s;
  if (!ready() || now < std::max(felt_at_, heard_at_) + kFeelEvery) return true;
  felt_at_ = now;
  if (is_unacknowledged()) return false;
  feel();
  return question_while_idle(now);
}

void Link::close() {
  if (socket_ == nullptr) return;
  if (!ready() && is_unacknowledged()) dialler_.note_failed_dial(first_hop_);
  socket_->drop();
  forget_socket();
}

void Link::end_greeting() {
  if (--dialler_.greeting[node_] == 0) dialler_.greeting.erase(node_);
}

void Link::forget_socket() {
  if (!ready()) end_greeting();
  if (ready() && --login_->links == 0) login_->passwords.clear();
  socket_ = nullptr;
  dialler_.reply_room.count(unfinished_bytes_, 0);
  dialler_.open_links.erase(number_);
}

std::size_t Link::on_input(std::string_view bytes) {
  heard_at_ = dialler_.host.now();
  if (!dialler_.unreached_since.empty()) [[unlikely]] {
    if (!ready()) dialler_.undialled.erase(first_hop_);
    if (!dialler_.undialled.contains(first_hop_)) dialler_.unreached_since.erase(first_hop_);
  }
  std::string_view left = bytes;
  while (!left.empty() && socket_ != nullptr) {
    std::string_view reply;
    const resp::ReadStatus status = scanner_.next(left, reply);
    if (status == resp::ReadStatus::kMalformed) fail_garbled();
    if (status != resp::ReadStatus::kComplete) break;
    code_ = resp::take_code(reply);
    if (questioned_at_ && !reply.starts_with('>')) [[unlikely]] {
      questioned_at_.reset();
      continue;
    }
    greetings_left_ == 0 ? on_reply(reply) : take_greeting(reply);
  }
  if (socket_ != nullptr && !dialler_.reply_room.count(unfinished_bytes_, left.size())) [[unlikely]] {
    dialler_.close_for_memory(recipient(left));
    fail("the gateway has no memory left for its reply");
  }
  return bytes.size() - left.size();
}

bool Link::admit_reply(std::uint64_t client, std::size_t bytes) const {
  if (dialler_.reply_room.could_hold(bytes)) return true;
  dialler_.close_for_memory(client);
  return false;
}

void Link::take_greeting(std::string_view reply) {
  // Only the node itself may judge the login.
  if (relay_replies_left_ > 0)
    return reply.starts_with('-') ? fail(error_text(reply)) : void(--relay_replies_left_);
  if (greetings_left_ == kProbeAndGreetings) return --greetings_left_, greet();
  if (reply.starts_with('-')) {
    const bool denied = resp::access_denied(reply);
    if (denied) std::erase(login_->passwords, password_);
    return fail(error_text(reply), denied && password_ == login_->password_for_links());
  }
  if (greetings_left_ > 1) return void(--greetings_left_);
  if (reply.starts_with('>')) return;
  resp::Reply answer;
  resp::read_reply(reply, answer);
  const std::optional<FetchedMap> map = FetchedMap::parse(answer);
  if (!map && dialler_.cluster.id && related(parse_cluster(answer.text), dialler_.cluster.id))
    return send({"GATEWAY", "MAP"});
  const std::string_view fault = dialler_.check_cluster(map.value_or(FetchedMap{answer.text}));
  if (!fault.empty()) return fail(fault);
  greetings_left_ = 0;
  end_greeting();
  ++login_->links;
  on_ready();
}

void Link::note_hang_up() {
  const std::pair hang_up(login_, node_);
  if (ready() && !login_->passwords.empty() && std::ranges::count(dialler_.hang_ups, hang_up) == 0)
    dialler_.hang_ups.push_back(hang_up);
}

void Link::on_end_of_input() {
  note_hang_up();
  fail("the connection was closed");
}

void Link::on_broken(std::string_view why) {
  if (!ready()) dialler_.note_failed_dial(first_hop_);
  note_hang_up();
  forget_socket();
  fail(why);
}

void Link::fail_garbled() {
  garbled_ = true;
  fail("its answer is malformed");
}

void Link::fail(std::string_view why, bool denied) {
  const std::string reason(why);  // It may lie in the socket's input.
  if (greetings_left_ > 0 && !denied) dialler_.complain(node_, reason);
  close();
  on_lost(reason, denied);
}

}  // namespace quorate::gateway
