#include "commands/tracking.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "commands/arguments.h"
#include "commands/command.h"
#include "resp/reply.h"

namespace quorate::commands {
namespace {

constexpr std::size_t kMostPrefixes = 256;
constexpr std::size_t kLongestPrefix = 256;

// Each of these returns an error, or nothing.

// A request may repeat the first `inherited` prefixes, which earlier ones gave.
std::string add_prefix(Tracking& tracking, std::string_view prefix, std::size_t inherited) {
  for (std::size_t i = 0; i < tracking.prefixes.size() && prefix.size() <= kLongestPrefix; ++i) {
    const std::string_view other = tracking.prefixes[i];
    if (other == prefix && i < inherited) return "";
    if (other.starts_with(prefix) || prefix.starts_with(other))
      return fmt::format("ERR Prefix '{}' overlaps '{}'", i < inherited ? prefix : other,
                         i < inherited ? other : prefix);
  }
  if (tracking.prefixes.size() == kMostPrefixes || prefix.size() > kLongestPrefix)
    return fmt::format("ERR A client may track {} prefixes of {} bytes at most", kMostPrefixes,
                       kLongestPrefix);
  tracking.prefix_bytes += tracking.prefixes.emplace_back(prefix).size();
  return "";
}

std::string turn_tracking_on(Tracking& tracking, resp::Args options) {
  using enum Tracking::Mode;
  const std::size_t inherited = tracking.prefixes.size();
  bool broadcast = false, opt_in = false, opt_out = false, has_prefix = false;
  for (std::size_t i = 0; i < options.size(); ++i) {
    const bool has_value = i + 1 < options.size();
    if (is_word(options[i], "bcast")) {
      broadcast = true;
    } else if (is_word(options[i], "optin")) {
      opt_in = true;
    } else if (is_word(options[i], "optout")) {
      opt_out = true;
    } else if (is_word(options[i], "noloop")) {
      tracking.no_loop = true;
    } else if (is_word(options[i], "prefix") && has_value) {
      has_prefix = true;
      if (std::string error = add_prefix(tracking, options[++i], inherited); !error.empty()) return error;
    } else if (is_word(options[i], "redirect") && has_value) {
      if (tracking.redirect != 0) return "ERR REDIRECT may name a single client";
      const auto id = parse_integer(options[++i]);
      if (!id || *id <= 0) return std::string(kNotInteger);
      tracking.redirect = *id;
    } else {
      return std::string(kSyntaxError);
    }
  }
  if (has_prefix && !broadcast) return "ERR PREFIX requires BCAST";
  if (broadcast && (opt_in || opt_out)) return "ERR BCAST is not compatible with OPTIN or OPTOUT";
  if (opt_in && opt_out) return "ERR Choose one of OPTIN and OPTOUT";
  const Tracking::Mode mode = broadcast ? kBroadcast : opt_in ? kOptIn : opt_out ? kOptOut : kEveryRead;
  const bool reverses = (opt_in && tracking.mode == kOptOut) || (opt_out && tracking.mode == kOptIn);
  if (reverses || (tracking.mode != kOff && broadcast != (tracking.mode == kBroadcast)))
    return "ERR Turn tracking off before you switch BCAST, OPTIN or OPTOUT";
  tracking.mode = mode;
  return broadcast && tracking.prefixes.empty() ? add_prefix(tracking, "", inherited) : "";
}

}  // namespace

std::string encode_invalidation(resp::Protocol protocol, std::span<const std::string> keys,
                                std::uint64_t writer) {
  resp::Buffer out;
  resp::Writer push(out, protocol);
  if (push.resp3()) {
    push.push(writer != 0 ? 3 : 2);
    push.bulk("invalidate");
  } else {
    push.array(3);
    push.bulk("message");
    push.bulk(kInvalidationChannel);
  }
  keys.empty() ? push.null() : push.bulks(keys);
  if (push.resp3() && writer != 0) push.integer(static_cast<std::int64_t>(writer));
  return std::string(out.view());
}

HeardInvalidation read_invalidation(std::string_view push) {
  resp::Reply reply;
  resp::read_reply(push, reply);
  reply.elements.resize(3);
  HeardInvalidation heard{.writer = static_cast<std::uint64_t>(reply.elements[2].integer)};
  for (resp::Reply& key : reply.elements[1].elements) heard.keys.push_back(std::move(key.text));
  return heard;
}

std::optional<Tracking> Tracking::read(const Tracking* before, resp::Args args, resp::Writer& reply) {
  if (is_word(args[2], "off")) return Tracking();
  if (!is_word(args[2], "on")) return reply.error(kSyntaxError), std::nullopt;
  Tracking tracking;
  if (before != nullptr) tracking.mode = before->mode;
  tracking.may_hold_hidden_keys = before != nullptr && before->may_hold_hidden_keys;
  // Prefixes add up, but a request that names none asks for every key.
  if (before != nullptr && std::ranges::any_of(args, [](auto word) { return is_word(word, "prefix"); })) {
    tracking.prefixes = before->prefixes;
    tracking.prefix_bytes = before->prefix_bytes;
  }
  const std::string error = turn_tracking_on(tracking, args.subspan(3));
  if (!error.empty()) return reply.error(error), std::nullopt;
  tracking.opted = before != nullptr && before->opted && before->mode == tracking.mode;
  return tracking;
}

void Tracking::answer_caching(Tracking* tracking, std::string_view choice, resp::Writer& reply) {
  if (tracking == nullptr) return reply.error("ERR CLIENT CACHING needs tracking mode OPTIN or OPTOUT");
  const bool yes = is_word(choice, "yes");
  if (!yes && !is_word(choice, "no")) return reply.error(kSyntaxError);
  if (tracking->mode != (yes ? Mode::kOptIn : Mode::kOptOut))
    return reply.error("ERR CLIENT CACHING takes YES in tracking mode OPTIN, and NO in OPTOUT");
  tracking->opted = true;
  reply.ok();
}

void Tracking::answer_getredir(const Tracking* tracking, resp::Writer& reply) {
  reply.integer(tracking != nullptr ? static_cast<std::int64_t>(tracking->redirect) : -1);
}

void Tracking::answer_info(const Tracking* tracking, resp::Writer& reply) {
  const Tracking state = tracking != nullptr ? *tracking : Tracking();
  std::vector<std::string_view> flags{tracking != nullptr ? "on" : "off"};
  if (state.mode == Mode::kBroadcast) flags.emplace_back("bcast");
  if (state.mode == Mode::kOptIn) flags.emplace_back("optin");
  if (state.mode == Mode::kOptOut) flags.emplace_back("optout");
  if (state.opted) flags.emplace_back(state.mode == Mode::kOptIn ? "caching-yes" : "caching-no");
  if (state.no_loop) flags.emplace_back("noloop");
  if (state.redirect_broken) flags.emplace_back("broken_redirect");
  reply.map(3);
  reply.bulk("flags");
  reply.set(flags.size());
  for (const std::string_view flag : flags) reply.bulk(flag);
  reply.bulk("redirect");
  answer_getredir(tracking, reply);
  reply.bulk("prefixes");
  reply.bulks(state.prefixes);
}

void Tracking::request_ended(const Command* command, bool in_multi) {
  opted = opted && (in_multi || (command != nullptr && command->name.starts_with("client|")));
}

// The Tracker has a copy of each prefix.
std::size_t Tracking::bytes() const {
  constexpr std::size_t kBytesPerPrefix = 192;
  return sizeof *this + 2 * prefix_bytes + prefixes.size() * kBytesPerPrefix;
}

}  // namespace quorate::commands
