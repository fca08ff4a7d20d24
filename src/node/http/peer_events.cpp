// The dialler sends since_us as 8 bytes. The answer is a 4-byte size and the JSON, and the dialler closes.
#include "node/http/peer_events.h"

#include <fmt/core.h>

namespace quorate::node {

PeerEvents::PeerEvents(Links& links, AgentCalls& agent) : links_(links), agent_(agent) {
  links.set_user(Purpose::kEvents, *this);
}

void PeerEvents::ask_own(std::int64_t since_us, OnAnswer on_answer) {
  agent_.ask("EVENTS", fmt::format(R"({{"since_us":{}}})", since_us), std::move(on_answer));
}

void PeerEvents::ask(const Address& peer, std::int64_t since_us, OnAnswer on_answer) {
  if (questions_.size() == kMaxQuestions) on_link_closed(questions_.begin()->first);
  const LinkId link = links_.connect(peer, Purpose::kEvents);
  std::string question;
  ByteWriter(question).fixed(since_us);
  links_.send(link, question, {});
  questions_[link] = std::move(on_answer);
}

std::size_t PeerEvents::on_link_input(LinkId link, std::string_view bytes) {
  ByteReader in(bytes);
  if (questions_.contains(link)) {
    const std::string_view json = in.raw(in.fixed<std::uint32_t>());
    if (in.ok()) conclude(link, {.ok = true, .text = std::string(json)});
  } else if (const auto since_us = in.fixed<std::int64_t>(); in.ok()) {
    ask_own(since_us, [this, link](const cluster::Answer& answer) {
      std::string size;
      ByteWriter(size).fixed(static_cast<std::uint32_t>(answer.text.size()));
      answer.ok ? links_.send(link, size, answer.text) : links_.close(link);
    });
  }
  return in.ok() ? bytes.size() : 0;
}

void PeerEvents::conclude(LinkId link, cluster::Answer answer) {
  links_.close(link);
  if (const auto question = questions_.extract(link)) question.mapped()(std::move(answer));
}

}  // namespace quorate::node
