// Random members of a collection, as SRANDMEMBER and its like choose them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include <fmt/core.h>
#include "commands/call.h"

namespace quorate::commands {

// The "count [WITHSCORES]" of a command, from argument 2. A negative count allows repeats.
struct Sample {
  std::uint64_t count = 0;
  bool repeats = false;
  bool with_values = false;

  // `option` is the word that asks for values; empty if the command has none.
  static std::optional<Sample> parse(const Call& call, std::string_view option) {
    const auto count = call.integer_between(2, -INT64_MAX, INT64_MAX);
    if (!count) return std::nullopt;
    const Sample sample = {static_cast<std::uint64_t>(std::abs(*count)), *count<0, call.size()> 3};
    if (sample.with_values && (call.size() > 4 || option.empty() || !call.is(3, option))) {
      return call.fail(kSyntaxError), std::nullopt;
    }
    if (sample.with_values && sample.count > INT64_MAX / 2) {
      return call.fail("ERR value is out of range"), std::nullopt;
    }
    return sample;
  }

  std::size_t taken_from(std::size_t size) const {
    return repeats && size > 0 ? count : std::min(count, size);
  }

  // Replies with an error if repeats would make the reply too long, as far as a few draws can tell.
  template <typename Source>
  bool fits(const Call& call, const Source& source) const {
    constexpr std::size_t kDraws = 4096;
    if (!repeats || source.size() == 0 || count <= kDraws) return true;
    std::size_t bytes = 0;
    for (std::size_t i = 0; i < kDraws; ++i) bytes += reply_bytes(source.pick(call.random()));
    if (static_cast<double>(bytes) / kDraws * static_cast<double>(count) <=
        static_cast<double>(call.reply.limit()))
      return true;
    call.fail(fmt::format("ERR The reply would exceed {} bytes", call.reply.limit()));
    return false;
  }

  // Calls emit(member) taken_from(source.size()) times, unless the reply overflows. The source has
  // pick(random), which returns a name or a pair that starts with one, and for_each(visit), which passes the
  // same parts.
  template <typename Source, typename Emit>
  void draw(const Call& call, const Source& source, Emit emit) const {
    using Member = decltype(source.pick(call.random()));
    const std::size_t wanted = taken_from(source.size());
    if (repeats) {
      for (std::size_t i = 0; i < wanted && !call.reply.overflowed(); ++i) emit(source.pick(call.random()));
    } else if (wanted * 3 > source.size()) {
      std::size_t left = source.size();
      std::size_t needed = wanted;
      source.for_each([&](auto... parts) {
        if (call.random().below(left--) >= needed) return;
        --needed;
        emit(Member(parts...));
      });
    } else {
      call.allowance().take(2 * wanted * sizeof(const char*));
      for (absl::flat_hash_set<const char*> seen(wanted); seen.size() < wanted;) {
        const Member member = source.pick(call.random());
        if (seen.insert(name_of(member).data()).second) emit(member);
      }
    }
  }

 private:
  static std::size_t reply_bytes(std::string_view text) {
    return fmt::formatted_size("${}\r\n\r\n", text.size()) + text.size();
  }
  static std::size_t reply_bytes(double score) { return resp::DoubleText(score).view().size() + 3; }
  template <typename Value>
  std::size_t reply_bytes(const std::pair<std::string_view, Value>& member) const {
    return reply_bytes(member.first) + (with_values ? reply_bytes(member.second) : 0);
  }

  static std::string_view name_of(std::string_view name) { return name; }
  template <typename Value>
  static std::string_view name_of(const std::pair<std::string_view, Value>& member) {
    return member.first;
  }
};

}  // namespace quorate::commands
