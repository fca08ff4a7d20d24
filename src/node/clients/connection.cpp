#include "node/clients/connection.h"

#include "node/clients/dispatcher.h"
#include "os/clock.h"

namespace quorate::node {

// Clients send changes of scripts to replicas too, and list the keys of a primary that has since become one.
bool Connection::may_forward(const commands::Prepared& request) const {
  using namespace commands;  // NOLINT(google-build-using-namespace)
  const Command* const command = request.command;
  if (readonly || command == nullptr) return readonly;
  if (command->has(kOnReplicas)) return command->has(kWrite);
  return !request.slot && !gateway && command->group == Group::kGeneric && command->has(kRead);
}

std::size_t Connection::on_input(std::string_view bytes) { return dispatcher.on_input(*this, bytes); }
void Connection::on_preview(std::string_view bytes) { dispatcher.on_preview(*this, bytes); }
void Connection::on_end_of_input() { dispatcher.on_end_of_input(*this); }
void Connection::on_broken() { dispatcher.on_broken(*this); }
std::uint64_t Connection::input_end() { return dispatcher.input_end(*this); }

void Connection::let_go(std::size_t size) {
  if (size == 0 || !is_open()) return;
  dispatcher.count_output(size);
  if (!is_withheld()) [[likely]]
    return release(size);
  constexpr Duration kLongestPart = 20ms;
  auto& [bytes, parts] = *extras().withheld;
  if (const Instant now = os::now(); parts.empty() || now > parts.back().first)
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
  const std::size_t withheld = is_withheld() ? extras().withheld->bytes : 0;
  const std::string held(out().view().substr(out().size() - unreleased() + withheld));
  out().truncate(out().size() - held.size());
  std::string_view rest = held;
  for (const auto& [size, instead] : verdicts) {
    if (!instead) out().append(rest.substr(0, size));
    if (instead && size != 0) dispatcher.write_refusal(*this, *instead);
    rest.remove_prefix(size);
  }
  let_go(unreleased() - withheld);
}

}  // namespace quorate::node
