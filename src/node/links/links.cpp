#include "node/links/links.h"

#include <openssl/sha.h>

#include "net/stream.h"
#include "net/tls.h"
#include "os/clock.h"
#include "os/entropy.h"
#include "os/log.h"

namespace quorate::node {
namespace {

using Nonce = std::array<char, 16>;

// The handshake: the dialler sends a Hello; the other end answers with a nonce, its id and a tag over all
// that; the dialler returns its own id and tag.
struct Hello {
  static constexpr std::uint8_t kLevelZero = '1';

  std::array<char, 6> magic{'Q', 'R', 'L', 'I', 'N', 'K'};
  std::uint8_t level = kLevelZero + highest_protocol_level();
  Purpose purpose{};
  ClusterId cluster;
  Nonce nonce{};
};
static_assert(sizeof(Hello) == 32);

constexpr Duration kHandshakeTime = 3s;
constexpr auto kSilenceLimit = 3s;
constexpr std::size_t kMaxUnproven = 2048;
constexpr Duration kRedialStandbyAfter = 300ms;
constexpr Duration kLogRejectionsEvery = 10s;

template <typename Plain>
std::string_view bytes_of(const Plain& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

class Links::Link final : public net::Stream {
 public:
  enum class Stage { kUndialled, kAwaitingAnswer, kAwaitingHello, kAwaitingProof, kProven };

  Link(Links& links, LinkId id) : net::Stream(links.loop_, true), id(id), links_(links) {}

  void greet() {
    transcript_ =
        bytes_of(Hello{.purpose = purpose, .cluster = links_.cluster_, .nonce = os::entropy<Nonce>()});
    send(transcript_);
    stage = Stage::kAwaitingAnswer;
  }
  bool known_to_user() const { return stage != Stage::kAwaitingHello && stage != Stage::kAwaitingProof; }
  Name name() const {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(transcript_.data()), transcript_.size(), digest.data());
    return load<Name>(reinterpret_cast<const char*>(digest.data()));
  }
  LinkUser& user() const { return *links_.users_[static_cast<std::size_t>(purpose)]; }

  const LinkId id;
  Stage stage = Stage::kAwaitingHello;
  Purpose purpose{};
  Address peer;    // If this node dialled.
  NodeId peer_id;  // Once it is proven.
  const std::int64_t created_unix_ms = os::unix_micros() / 1000;
  Instant deadline = os::now() + kHandshakeTime;
  std::string early_output;  // Sent once the link is proven.
  std::uint64_t bytes_out = 0;

 private:
  std::size_t on_input(std::string_view bytes) override {
    std::size_t used = stage == Stage::kProven ? 0 : shake_hands(bytes);
    if (stage == Stage::kProven && used < bytes.size()) used += user().on_link_input(id, bytes.substr(used));
    links_.stats_.link_bytes_in += used;
    return used;
  }
  void on_tls_failure(std::string_view reason) override {
    links_.note_rejection(*this, "TLS: " + std::string(reason));
  }
  void on_broken() override { links_.lose(*this); }

  std::size_t shake_hands(std::string_view bytes) {
    if (stage == Stage::kAwaitingHello) return take_hello(bytes);
    const bool dialled = stage == Stage::kAwaitingAnswer;
    const std::size_t signed_size = (dialled ? sizeof(Nonce) : 0) + sizeof(NodeId);
    if (bytes.size() < signed_size + net::Signer::kTagBytes) return 0;
    transcript_ += bytes.substr(0, signed_size);
    if (!links_.signer_.verify(transcript_ + (dialled ? "answer" : "proof"),
                               bytes.substr(signed_size, net::Signer::kTagBytes))) {
      return refuse("it has another cluster secret");
    }
    peer_id = load<NodeId>(bytes.data() + signed_size - sizeof(NodeId));
    if (dialled) send(with_id_and_tag({}, "proof"), std::exchange(early_output, {}));
    stage = Stage::kProven;
    os::retransmit_soon(fd());
    limit_silence();
    return signed_size + net::Signer::kTagBytes;
  }

  // Replication judges the links that it uses, and allows a peer that is busy with a long command more time.
  // The kernel need only find a dead one that stands by.
  void limit_silence() const {
    purpose == Purpose::kReplication ? os::keep_alive(fd(), kSilenceLimit)
                                     : os::give_up_after(fd(), kSilenceLimit);
  }

  std::size_t take_hello(std::string_view bytes) {
    if (bytes.size() < sizeof(Hello)) return 0;
    if (bytes.size() > sizeof(Hello)) return refuse("it is not a node, or its tls setting differs");
    const auto hello = load<Hello>(bytes.data());
    if (hello.magic != Hello{}.magic || static_cast<std::size_t>(hello.purpose) >= kPurposeNames.size() ||
        links_.users_[static_cast<std::size_t>(hello.purpose)] == nullptr)
      return refuse("it is not a node");
    if (const ProtocolLevel level = std::max(hello.level, Hello::kLevelZero) - Hello::kLevelZero;
        level < links_.level_)
      return refuse(why_too_old(level, links_.level_));
    if (!links_.cluster_) return 0;  // A peer can hear of a new cluster first.
    if (hello.cluster != links_.cluster_) return refuse("it belongs to another cluster");
    purpose = hello.purpose;
    transcript_ = bytes;
    send(with_id_and_tag(bytes_of(os::entropy<Nonce>()), "answer"));
    stage = Stage::kAwaitingProof;
    return sizeof(Hello);
  }

  std::string with_id_and_tag(std::string_view bytes, const char* step) {
    const std::string part = std::string(bytes).append(bytes_of(links_.self_));
    transcript_ += part;
    return part + links_.signer_.tag(transcript_ + step);
  }

  std::size_t refuse(std::string_view why) {
    links_.reject(*this, why);
    return 0;
  }

  Links& links_;
  std::string transcript_;
};

Links::Links(net::Loop& loop, os::Fd listener, std::string_view secret, const net::TlsContext* tls,
             net::Resolver& resolver, Stats& stats)
    : loop_(loop),
      listener_(loop, std::move(listener), [this](os::Fd socket) { accept(std::move(socket)); }),
      signer_(secret, "quorate link 1"),
      tls_(tls),
      resolver_(resolver),
      stats_(stats) {}

Links::~Links() = default;

void Links::set_cluster(ClusterId cluster, ProtocolLevel level, const NodeId& self) {
  self_ = self;
  level_ = level;
  if (std::exchange(cluster_, cluster) == cluster) return;
  for (const LinkId id : std::vector(unproven_)) {
    if (Link* link = find(id)) link->offer_backlog();
  }
}

bool Links::use_secrets(std::span<const std::string> secrets) {
  signer_.use_secrets(secrets);
  return std::exchange(secrets_accepted_, secrets.size()) > secrets.size();
}

Links::Link& Links::add() {
  last_id_ = last_id_.next();
  unproven_.push_back(last_id_);
  return *(links_[last_id_] = std::make_unique<Link>(*this, last_id_));
}

Links::Link* Links::find(LinkId id) const {
  const auto found = links_.find(id);
  return found == links_.end() ? nullptr : found->second.get();
}

void Links::accept(os::Fd socket) {
  if (unproven_.size() >= kMaxUnproven) return;
  add().open(std::move(socket), tls_ != nullptr ? tls_->accept(true) : nullptr);
}

LinkId Links::Standby::give_up() {
  dial_at = os::now() + kRedialStandbyAfter;
  return std::exchange(link, {});
}

void Links::stand_by(const std::vector<Address>& nodes) {
  std::erase_if(standbys_, [&](const Standby& standby) {
    const bool wanted = std::ranges::find(nodes, standby.node) != nodes.end();
    if (!wanted) close(standby.link);
    return !wanted;
  });
  for (const Address& node : nodes) {
    if (std::ranges::find(standbys_, node, &Standby::node) == standbys_.end()) standbys_.push_back({node});
  }
}

Instant Links::dial_standbys(Instant now) {
  Instant due = kNever;
  for (Standby& standby : standbys_) {
    if (!standby.link && now >= standby.dial_at) standby.link = open(standby.node, Purpose::kReplication);
    if (!standby.link) due = std::min(due, standby.dial_at);
  }
  return due;
}

LinkId Links::connect(const Address& node, Purpose purpose) {
  const auto standby = std::ranges::find(standbys_, node, &Standby::node);
  if (purpose != Purpose::kReplication || standby == standbys_.end() || !standby->link)
    return open(node, purpose);
  return standby->give_up();
}

LinkId Links::open(const Address& node, Purpose purpose) {
  Link& link = add();
  link.stage = Link::Stage::kUndialled;
  link.purpose = purpose;
  link.peer = node;
  return link.id;
}

void Links::dial(Link& link, Instant now) {
  const auto endpoint = resolver_.find(link.peer.bus(), now);
  if (!endpoint) return;
  os::Fd socket = os::start_connect(*endpoint);
  if (!socket) return lose(link);
  // Nodes change address, so a peer is trusted for its certificate's issuer and not for the name in it.
  link.open(std::move(socket), tls_ != nullptr ? tls_->connect() : nullptr);
  link.greet();
}

void Links::send(LinkId id, std::string_view head, std::string_view body) {
  Link* const link = find(id);
  if (link == nullptr) return;
  stats_.link_bytes_out += head.size() + body.size();
  link->bytes_out += head.size() + body.size();
  if (link->stage != Link::Stage::kProven) {
    link->early_output.append(head).append(body);
    return;
  }
  link->send(head, body);
}

std::size_t Links::unsent(LinkId id) const {
  const Link* const link = find(id);
  return link == nullptr ? 0 : link->unsent() + link->early_output.size();
}

std::size_t Links::buffer_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [id, link] : links_) bytes += link->buffer_bytes();
  return bytes;
}

replication::Delivery Links::delivery(LinkId id) const {
  const Link* const link = find(id);
  if (link == nullptr) return {os::now()};
  const std::uint64_t on_the_way = link->undelivered() + link->early_output.size();
  return {os::now(), link->bytes_out, link->bytes_out - std::min(link->bytes_out, on_the_way)};
}

std::vector<Links::Description> Links::describe() const {
  std::vector<Description> described;
  for (const auto& [id, link] : links_) {
    if (link->stage != Link::Stage::kProven) continue;
    described.push_back({id, link->name(), link->peer_id, link->peer.port != 0, link->purpose,
                         link->created_unix_ms, link->buffer_bytes(), link->unsent()});
  }
  std::ranges::sort(described, {}, &Description::created_unix_ms);
  return described;
}

void Links::drop(LinkId id) {
  if (Link* const link = find(id)) lose(*link);
}

std::optional<NodeId> Links::peer_of(LinkId id) const {
  const Link* const link = find(id);
  return link != nullptr && link->stage == Link::Stage::kProven ? std::optional(link->peer_id) : std::nullopt;
}

int Links::fd(LinkId id) const {
  const Link* const link = find(id);
  return link == nullptr ? -1 : link->fd();
}

void Links::close(LinkId id) {
  auto entry = links_.extract(id);
  if (entry.empty()) return;
  entry.mapped()->close();
  closed_.push_back(std::move(entry.mapped()));
}

void Links::lose(Link& link) {
  close(link.id);
  if (const auto standby = std::ranges::find(standbys_, link.id, &Standby::link);
      standby != standbys_.end()) {
    standby->give_up();
    return;
  }
  if (!link.known_to_user()) return;
  link.user().on_link_closed(link.id);
  loop_.wake();  // The user gets a turn to act on it.
}

void Links::reject(Link& link, std::string_view why) {
  note_rejection(link, why);
  lose(link);
}

void Links::note_rejection(const Link& link, std::string_view why) {
  ++stats_.links_rejected;
  const std::string peer =
      link.peer.port != 0 ? link.peer.text() : os::Endpoint::peer_of(link.fd()).address().host;
  stats_.last_link_rejection = fmt::format("{}: {}", peer, why);
  if (const Instant now = os::now(); now >= quiet_until_) {
    quiet_until_ = now + kLogRejectionsEvery;
    os::log_warning("Refused a link with {}", stats_.last_link_rejection);
  }
}

Instant Links::tick(Instant now) {
  closed_.clear();
  Instant due = std::min(listener_.tick(now), dial_standbys(now));
  if (unproven_.empty()) return due;
  for (const LinkId id : std::exchange(unproven_, {})) {
    Link* const link = find(id);
    if (link == nullptr || link->stage == Link::Stage::kProven) continue;
    if (now >= link->deadline) {
      lose(*link);
      continue;
    }
    if (link->stage == Link::Stage::kUndialled) dial(*link, now);
    unproven_.push_back(id);
    due = std::min(due, link->deadline);
  }
  return due;
}

}  // namespace quorate::node
