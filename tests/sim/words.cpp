#include "sim/words.h"

#include <cxxabi.h>

#include <array>
#include <cstring>

#include "base/overloaded.h"
#include "cluster/state/condition.h"
#include "cluster/wire/datagram.h"
#include "sim/world.h"

namespace quorate::sim {
namespace {

using namespace replication;  // NOLINT(google-build-using-namespace)

std::string_view body_of(std::string_view datagram) { return cluster::open_datagram(datagram).value().body; }

template <typename Id>
std::string brief(Id id) {
  return fmt::format("{:04x}", id.value >> 48);
}

template <typename Members>
std::string member_words(const World& world, const Members& members) {
  std::string text;
  for (const auto& member : members) {
    text +=
        fmt::format("{}n{}/{}", text.empty() ? "" : " ", world.number_of(member.node), words(member.copy));
  }
  return "[" + text + "]";
}

template <typename Move>
std::string move_words(const char* direction, const std::optional<Move>& move) {
  return move ? fmt::format(", {} {:x}: {}", direction, move->id.value, move->slots.text()) : "";
}

std::string logger_words(const World& world, const cluster::Record& record) {
  return (record.anchor ? fmt::format(", anchor {}", record.anchor->value) : "") +
         (record.logger ? ", logger " + member_words(world, std::array{*record.logger}) : "");
}

std::string view_words(const World& world, const View& view) {
  return fmt::format("view of shard {}, epoch {}, tenure {}, led by {}, {}{}{}{}", view.shard.value,
                     view.epoch.value, view.tenure.value, view.primary_address.host,
                     member_words(world, view.in_sync), view.may_rebuild ? "" : ", may not rebuild",
                     move_words("outgoing", view.outgoing), move_words("incoming", view.incoming));
}

}  // namespace

cluster::Message message_in(std::string_view datagram) {
  return decoded<cluster::Message>(body_of(datagram)).value();
}

std::size_t kind_of(std::string_view datagram) { return static_cast<std::size_t>(body_of(datagram).front()); }

std::string words(const cluster::Message& message) {
  const auto name = [](const auto& held) {
    const std::unique_ptr<char, decltype(&std::free)> full(
        abi::__cxa_demangle(typeid(held).name(), nullptr, nullptr, nullptr), &std::free);
    std::string text = std::strrchr(full.get(), ':') + 1;
    if constexpr (requires { held.epoch; }) text += fmt::format(" {}", held.epoch.value);
    return text;
  };
  return std::visit(name, message);
}

std::string words(Process& process) {
  const cluster::Map& map = process.agent().map();
  const cluster::NodeEntry& self = map.nodes().front();
  const auto flag = [](bool set, const char* text) { return set ? text : ""; };
  const cluster::Record* own = self.shard ? map.record(*self.shard) : nullptr;
  return fmt::format("{}; {}{}{}{}{}; roll {}{}, map {:04x} of cluster {}. {}",
                     words(process.data().replica().stats().status),
                     self.shard ? fmt::format("wants shard {}", self.shard->value) : "a spare",
                     flag(self.reassigned, ", reassigned"), flag(self.draining, ", draining"),
                     flag(self.leaving, ", leaving"), flag(!self.can_vote, ", cannot vote"),
                     map.roll().number, flag(process.agent().stats().seated, " (seated)"),
                     map.digest() & 0xffff, brief(map.cluster),
                     own != nullptr && !own->retired() ? condition_of(map, *own).why : "");
}

std::string words(CopyId copy) { return brief(copy); }

std::string words(Gate gate) {
  constexpr std::array kNames{"open", "waited too long", "not mine", "too few copies", "disk failing"};
  return kNames.at(static_cast<std::size_t>(gate));
}

std::string words(const Status& status) {
  constexpr std::array kPhases{"loading", "idle", "waiting", "rebuilding", "following", "leading"};
  std::string text =
      fmt::format("copy {} is {}", words(status.copy), kPhases.at(static_cast<int>(status.phase)));
  if (status.shard) text += fmt::format(", shard {}", status.shard->value);
  text += fmt::format(" at ({}, {})", status.position.tenure.value, status.position.offset.value);
  for (const LogProof& log_proof : status.log_proofs) {
    text += fmt::format(", remnant {}{}{}", words(log_proof.copy), log_proof.complete ? " complete" : "",
                        log_proof.synced ? " synced" : "");
  }
  if (const std::optional<TailSummary>& tail = status.tail) {
    text +=
        fmt::format(", tail {} of tenure {} from {}", words(tail->id), tail->tenure.value, tail->start.value);
    if (tail->end) text += fmt::format(" to {}", tail->end->offset.value);
  }
  for (const Spliced& spliced : status.spliced)
    text += fmt::format(", {} {}", spliced.proof ? "spliced" : "short of", words(spliced.logger));
  return text + (status.on_disk ? "" : ", not on disk") + (status.disk_failing ? ", disk failing" : "");
}

std::string words(const World& world, const cluster::Record& record) {
  return fmt::format(
      "shard {}, epoch {}, tenure {}, {}, slots {}{}{}{}{}", record.shard().value, record.epoch.value,
      record.tenure.value, member_words(world, record.in_sync), record.slots.text(),
      (record.alone ? ", alone " + brief(record.alone) : "") + logger_words(world, record),
      move_words("outgoing", record.outgoing), record.outgoing && record.outgoing->dropped ? " dropped" : "",
      move_words("incoming", record.incoming));
}

std::string words(const World& world, const Order& order) {
  return std::visit(
      Overloaded{
          [&](const View& view) { return view_words(world, view); },
          [](const Unassign& unassign) { return std::string(unassign.discard ? "discard" : "unassign"); },
          [](const Settled& settled) { return "settled " + words(settled.copy); },
          [](const Pause& hold) {
            return (hold.kind == Pause::Kind::kAlone ? "hold alone " : "hold to hand over ") + brief(hold.id);
          },
          [](const Resume&) { return std::string("resume"); },
          [](const Revived&) { return std::string("revived"); },
          [](const auto&) { return std::string("another order"); }},
      order);
}

std::string words(const World& world, const Report& report) {
  return std::visit(
      Overloaded{
          [](const Status& status) { return words(status); },
          [&](const Admit& admit) { return "admit " + member_words(world, std::array{admit.member}); },
          [](const Evict& evict) { return "evict " + words(evict.copy) + ": " + evict.reason; },
          [&](const replication::Quiet& quiet) {
            return fmt::format("n{} is quiet for {} ms", world.number_of(quiet.node),
                               to_millis(quiet.silence));
          },
          [&](const replication::Heard& heard) {
            return fmt::format("n{} is heard", world.number_of(heard.node));
          },
          [](const replication::Sluggish& sluggish) {
            return fmt::format("sluggish, with symptom {}", static_cast<int>(sluggish.symptom));
          },
          [](const replication::Surging&) { return std::string("surging"); },
          [](const Abdicate&) { return std::string("abdicate"); },
          [](const replication::Laid&) { return std::string("laid"); },
          [](const Paused& held) { return "held " + brief(held.id); },
          [](const TransferEnded& ended) {
            return fmt::format("transfer {:x} {}", ended.id.value, ended.copied ? "copied" : "failed");
          },
          [](const Logged& logged) { return fmt::format("logged through {}", logged.through.value); },
          [](const Advanced& advanced) { return std::string(advanced.caught_up ? "caught up" : "advanced"); },
          [](const Note& note) { return note.text; },
          [](const auto&) { return std::string("another report"); }},
      report);
}

}  // namespace quorate::sim
