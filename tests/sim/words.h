// The protocol's values in words, for traces.
#pragma once

#include <string>

#include "cluster/wire/messages.h"
#include "replication/control.h"
#include "replication/gate.h"
#include "sim/history.h"

namespace quorate::sim {

class Process;
class World;

cluster::Message message_in(std::string_view datagram);
std::size_t kind_of(std::string_view datagram);  // The index of its Message.

std::string words(const cluster::Message& message);
// What a live node holds, wants and knows.
std::string words(Process& process);
std::string words(CopyId copy);
std::string words(replication::Gate gate);
std::string words(const replication::Status& status);
std::string words(const World& world, const cluster::Record& record);
std::string words(const World& world, const replication::Order& order);
std::string words(const World& world, const replication::Report& report);

// Costs nothing unless it is printed.
struct ExecutionWords {
  const Execution& execution;
};
inline ExecutionWords execution_words(const Execution& execution) { return {execution}; }

}  // namespace quorate::sim

template <>
struct fmt::formatter<quorate::sim::ExecutionWords> {
  constexpr auto parse(format_parse_context& context) { return context.begin(); }
  auto format(quorate::sim::ExecutionWords words, format_context& context) const {
    const auto& command = words.execution;
    return fmt::format_to(context.out(), "a {} of slot {}: {} writes, ending in w{}",
                          command.write ? "write" : "read", command.slot, command.value.length,
                          command.value.last);
  }
};
