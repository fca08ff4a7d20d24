#include "node/clients/connection.h"

#include "commands/tracking.h"
#include "node/clients/dispatcher.h"

namespace quorate::node {

// Clients send changes of scripts to replicas too, and list the keys of a primary that has since become one.
bool Connection::may_forward(const commands::Prepared& request) const {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  const Command* const command = request.command;
  if (stale_reads) return false;  // The primary would not know that.
  if (readonly || command == nullptr) return readonly;
  if (command->has(kOnReplicas)) return command->has(kWrite);
  return !request.slot && !gateway && command->group == Group::kGeneric && command->has(kRead);
}

std::size_t Connection::on_input(std::string_view bytes) { return dispatcher.on_input(*this, bytes); }
void Connection::on_preview(std::string_view bytes) { dispatcher.on_preview(*this, bytes); }
void Connection::on_end_of_input() { dispatcher.on_end_of_input(*this); }
void Connection::on_hidden_input() { dispatcher.on_hidden_input(*this); }
void Connection::on_broken() { dispatcher.on_broken(*this); }
std::uint64_t Connection::input_end() { return dispatcher.input_end(*this); }

void Connection::let_go(std::size_t size) {
  if (hub_waits() == nullptr) [[likely]]
    return pass_on(size);
  hub_waits()->let_go(size);
  release_hub_waits();
}

std::size_t Connection::held_by_replies() const {
  return unreleased() - (is_withheld() ? extras_or_null->withheld->bytes : 0) -
         (hub_waits() != nullptr ? hub_waits()->held() : 0);
}

void Connection::await_hubs(std::size_t size, std::size_t waits, std::size_t message_bytes) {
  const std::uint64_t number = ++extras().last_hub_wait;
  if (hub_waits() == nullptr) extras().hub_waits = std::make_unique<HubWaits>(number);
  hub_waits()->add(held_by_replies() - size, size, waits, message_bytes);
}

void Connection::settle(std::uint64_t reply, bool succeeded) {
  hub_waits()->settle(reply, succeeded);
  release_hub_waits();
}

void Connection::release_hub_waits() {
  hub_waits()->release(std::bind_front(&Connection::pass_on, this), [this](std::size_t size) {
    doubted = true;
    if (size == 0 || !is_open()) return;
    const std::size_t at = out().size() - unreleased() + (is_withheld() ? extras().withheld->bytes : 0);
    const std::string later(out().view().substr(at + size));
    out().truncate(at);
    dispatcher.write_refusal(*this, {resp::Reason::kUnconfirmedMessage});
    const std::size_t error_size = out().size() - at;
    out().append(later);
    pass_on(error_size);
  });
  if (hub_waits()->empty()) extras().hub_waits.reset();
}

void Connection::pass_on(std::size_t size) {
  if (size == 0 || !is_open()) return;
  dispatcher.count_output(size);
  if (!is_withheld()) [[likely]]
    return release(size);
  constexpr Duration kLongestPart = 20ms;
  auto& [bytes, parts] = *extras().withheld;
  if (const Instant now = dispatcher.clock.now(); parts.empty() || now > parts.back().first)
    parts.emplace_back(now + kLongestPart, 0);
  parts.back().second += size;
  bytes += size;
}

void Connection::let_oldest_withheld_go() {
  auto& [bytes, parts] = *extras().withheld;
  bytes -= parts.front().second;
  release(parts.front().second);
  parts.pop_front();
}

void Connection::take_back(std::span<const serving::Verdict> verdicts) {
  if (!is_open()) return;
  const std::string held(out().view().substr(out().size() - held_by_replies()));
  out().truncate(out().size() - held.size());
  const std::size_t start = out().size();
  std::string_view rest = held;
  for (const auto& [size, instead] : verdicts) {
    const std::size_t at = out().size();
    if (!instead) out().append(rest.substr(0, size));
    // As Tracker::refusing, but the keys are no longer known.
    if (instead && size != 0 && tracking && tracking->redirect == 0 && !gateway &&
        protocol == resp::Protocol::kResp3)
      out().append(commands::encode_invalidation(protocol, {}));
    if (instead && size != 0) dispatcher.write_refusal(*this, *instead);
    if (instead && hub_waits() != nullptr) hub_waits()->resize(at - start, size, out().size() - at);
    rest.remove_prefix(size);
  }
  let_go(out().size() - start);
}

}  // namespace quorate::node
