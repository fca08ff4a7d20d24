#include "commands/deadlines.h"

#include "commands/unknown_time.h"

#include <algorithm>

namespace quorate::commands {
namespace {

bool in_seconds(TimeForm form) { return form == TimeForm::kSeconds || form == TimeForm::kUnixSeconds; }
bool relative(TimeForm form) { return form == TimeForm::kSeconds || form == TimeForm::kMillis; }

struct OptionWord {
  std::string_view word;
  WriteOptions::Option option;
  unsigned rivals;  // At most one of these may be given, though it may be repeated.
  TimeForm form = TimeForm::kSeconds;
};

using enum WriteOptions::Option;
constexpr unsigned kConditions = kNx | kXx | kIfEqual;
constexpr unsigned kLifetimes = kTime | kKeepTtl | kPersist;

constexpr OptionWord kOptionWords[] = {
    {"ex", kTime, kLifetimes, TimeForm::kSeconds},
    {"px", kTime, kLifetimes, TimeForm::kMillis},
    {"nx", kNx, kConditions},
    {"xx", kXx, kConditions},
    {"get", kGet, kGet},
    {"exat", kTime, kLifetimes, TimeForm::kUnixSeconds},
    {"pxat", kTime, kLifetimes, TimeForm::kUnixMillis},
    {"ifeq", kIfEqual, kConditions},
    {"keepttl", kKeepTtl, kLifetimes},
    {"persist", kPersist, kLifetimes},
    {"fnx", kFieldNx, kFieldNx | kFieldXx},
    {"fxx", kFieldXx, kFieldNx | kFieldXx},
};

}  // namespace

std::optional<UnixMillis> read_deadline(const Call& call, std::size_t index, TimeForm form,
                                        std::int64_t lowest) {
  const auto number = call.integer(index);
  if (!number) return std::nullopt;
  UnixMillis deadline = 0;
  if (*number < lowest || __builtin_mul_overflow(*number, in_seconds(form) ? 1000 : 1, &deadline) ||
      __builtin_add_overflow(deadline, relative(form) ? call.now_ms : 0, &deadline)) {
    call.fail("ERR invalid expire time in '" + std::string(call.command.name) + "' command");
    return std::nullopt;
  }
  if (deadline != kNoDeadline) require_time(call);
  return deadline;
}

std::int64_t show_deadline(const Call& call, UnixMillis deadline, TimeForm form) {
  if (deadline == kNoDeadline) return -1;
  const std::int64_t millis = relative(form) ? deadline - call.now_ms : deadline;
  return in_seconds(form) ? millis / 1000 + (millis % 1000 >= 500) : millis;
}

std::optional<ExpireCondition> ExpireCondition::read(const Call& call, std::size_t end) {
  ExpireCondition condition;
  for (std::size_t i = 3; i < end; ++i) {
    bool* const flag = call.is(i, "nx")   ? &condition.unset
                       : call.is(i, "xx") ? &condition.set
                       : call.is(i, "gt") ? &condition.greater
                       : call.is(i, "lt") ? &condition.less
                                          : nullptr;
    if (flag == nullptr) {
      call.fail("ERR Unsupported option " + std::string(call[i].substr(0, 128)));
      return std::nullopt;
    }
    *flag = true;
  }
  if (condition.unset && (condition.set || condition.greater || condition.less)) {
    call.fail("ERR NX and XX, GT or LT options at the same time are not compatible");
  } else if (condition.greater && condition.less) {
    call.fail("ERR GT and LT options at the same time are not compatible");
  } else {
    return condition;
  }
  return std::nullopt;
}

bool ExpireCondition::allows(UnixMillis current, UnixMillis proposed) const {
  if (current == kNoDeadline) return !set && !greater;
  return !unset && (!greater || proposed > current) && (!less || proposed < current);
}

std::optional<WriteOptions> WriteOptions::read(const Call& call, std::size_t first, std::size_t end,
                                               unsigned allowed) {
  WriteOptions options;
  for (std::size_t i = first; i < end; ++i) {
    const OptionWord* word =
        std::ranges::find_if(kOptionWords, [&](auto& known) { return call.is(i, known.word); });
    if (word == std::end(kOptionWords) || (word->option & (allowed | kTime)) == 0 ||
        options.has(word->rivals & ~word->option) ||
        (word->option == kTime && options.has(kTime) && word->form != options.form) ||
        ((word->option & (kTime | kIfEqual)) != 0 && ++i == end)) {
      call.fail(kSyntaxError);
      return std::nullopt;
    }
    options.given |= word->option;
    if (word->option == kIfEqual) options.expected = call[i];
    if (word->option == kTime) {
      options.form = word->form;
      options.time_index = i;
    }
  }
  return options;
}

std::optional<UnixMillis> WriteOptions::deadline(const Call& call, std::int64_t lowest) const {
  if (!has(kTime)) return kNoDeadline;
  const auto deadline = read_deadline(call, time_index, form, lowest);
  return deadline == kNoDeadline ? 1 : deadline;
}

}  // namespace quorate::commands
