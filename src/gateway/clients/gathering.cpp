// How the replies to a command's parts become one, in memory that is counted before it is taken.
#include "gateway/clients/clients.h"

namespace quorate::gateway {

void Client::gather(Ticket ticket, std::uint32_t part, std::string_view reply) {
  const auto found = gathers.find(ticket);
  Gather& gather = found->second;
  if (clients.reserve(*this, reply.size())) gathered_bytes += gather.parts[part - 1].assign(reply).size();
  if (--gather.missing > 0) return;
  Gather whole = std::move(gather);
  gathers.erase(found);
  std::size_t bytes = 0;
  for (const std::string& each : whole.parts) bytes += each.size();
  join(ticket, std::move(whole.parts), whole.combine);
  gathered_bytes -= bytes;
}

// The parts must be among the client's counted bytes.
void Client::join(Ticket ticket, std::vector<std::string> parts, const Combine& combine) {
  JoinedReply reply(std::move(parts));
  Joiner joiner(reply, protocol, clients.room_for(*this));
  if (replies.is_attached()) combine(reply.parts(), joiner);
  if (joiner.overflowed()) clients.shed(*this);
  replies.fill(ticket, std::move(reply));
}

}  // namespace quorate::gateway
