// The dialler sends a u32 count and as many links' names. The answer is a byte for each, which is 1 if the
// node holds that link with the dialler.
#include "node/links/lapsed_links.h"

#include <set>

#include "base/bytes.h"

namespace quorate::node {
namespace {

constexpr Duration kAskAgainAfter = 1s;
constexpr std::size_t kMostInAQuestion = 4096;

}  // namespace

void LapsedLinks::doubt_all() {
  for (const auto& [link, question] : std::exchange(questions_, {})) links_.close(link);
  for (const Links::Description& link : links_.describe()) doubted_.emplace(link.id, link);
  ask_at_ = {};
}

Instant LapsedLinks::tick(const cluster::Routing& routing, Instant now) {
  if (doubted_.empty()) return kNever;
  if (now < ask_at_) return ask_at_;
  std::erase_if(doubted_, [&](const auto& entry) { return !links_.peer_of(entry.first); });
  std::map<NodeId, std::vector<LinkId>> by_peer;
  for (const auto& [id, link] : doubted_) by_peer[link.peer].push_back(id);
  for (auto& [id, links] : by_peer) {
    const auto peer = std::ranges::find(routing.nodes, id, &cluster::Routing::Node::id);
    // A node that lacks the new secret cannot stay alive.
    if (peer == routing.nodes.end() || peer->failed) {
      for (const LinkId link : links) links_.drop(link);
    } else {
      ask(*peer, std::move(links));
    }
  }
  return ask_at_ = now + kAskAgainAfter;
}

void LapsedLinks::ask(const cluster::Routing::Node& peer, std::vector<LinkId> links) {
  if (std::ranges::any_of(questions_, [&](const auto& entry) { return entry.second.peer == peer.id; }))
    return;
  links.resize(std::min(links.size(), kMostInAQuestion));
  std::string question;
  ByteWriter out(question);
  out.fixed(static_cast<std::uint32_t>(links.size()));
  for (const LinkId link : links) out.fixed(doubted_.at(link).name);
  const LinkId carrier = links_.connect(peer.address, Purpose::kVouch);
  links_.send(carrier, question, {});
  questions_[carrier] = {peer.id, std::move(links)};
}

std::size_t LapsedLinks::answer(LinkId link, std::string_view bytes) {
  ByteReader in(bytes);
  const std::size_t count = in.fixed<std::uint32_t>();
  if (count > kMostInAQuestion) return links_.close(link), 0;
  ByteReader names(in.raw(count * sizeof(Links::Name)));
  if (!in.ok()) return 0;
  std::set<Links::Name> held;
  for (const Links::Description& each : links_.describe()) {
    if (each.peer == links_.peer_of(link)) held.insert(each.name);
  }
  std::string verdicts;
  while (verdicts.size() < count) verdicts += static_cast<char>(held.contains(names.fixed<Links::Name>()));
  links_.send(link, verdicts, {});
  return bytes.size();
}

std::size_t LapsedLinks::on_link_input(LinkId link, std::string_view bytes) {
  const auto found = questions_.find(link);
  if (found == questions_.end()) return answer(link, bytes);
  if (bytes.size() < found->second.links.size()) return 0;
  const Question question = std::move(questions_.extract(found).mapped());
  // Another node at that address holds none of the links, and has no say.
  const bool from_peer = links_.peer_of(link) == question.peer;
  for (std::size_t i = 0; from_peer && i < question.links.size(); ++i) {
    doubted_.erase(question.links[i]);
    if (bytes[i] != 1) links_.drop(question.links[i]);
  }
  links_.close(link);
  return bytes.size();
}

}  // namespace quorate::node
