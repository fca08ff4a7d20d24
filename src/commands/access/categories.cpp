#include "commands/access/categories.h"

#include <algorithm>

#include "commands/arguments.h"
#include "commands/table.h"

namespace quorate::commands {
namespace {

// An administrative command is in no category of data, so that +@read or +@write never grants one.
template <Flags kFlags>
bool data_with(const Command& command) {
  return command.has(kFlags) && !command.has(kAdmin | kRunsOthers) && command.group != Group::kScripting;
}

template <Group kCategoriesGroup>
bool in_group(const Command& command) {
  return command.group == kCategoriesGroup && !command.has(kAdmin);
}

template <Group kCategoriesGroup>
bool of_collection(const Command& command) {
  return in_group<kCategoriesGroup>(command) || command.has(kSorts);
}

// A script is judged by the commands that it runs, and storing one changes no answer. Storing a function
// does.
bool writes(const Command& command) {
  return command.has(kWrite) &&
         !command.has(kAdmin | kScriptByBody | kScriptByHash | kCallsFunction | kManagesScripts);
}

constexpr Category kCategories[] = {
    {"keyspace", [](const Command& c) { return in_group<Group::kGeneric>(c) && !c.has(kSorts); }},
    {"read", data_with<kRead>},
    {"write", writes},
    {"set", of_collection<Group::kSet>},
    {"sortedset", of_collection<Group::kSortedSet>},
    {"list", of_collection<Group::kList>},
    {"hash", in_group<Group::kHash>},
    {"string", in_group<Group::kString>},
    {"bitmap", in_group<Group::kBitmap>},
    {"hyperloglog", in_group<Group::kHyperLogLog>},
    {"geo", in_group<Group::kGeo>},
    {"stream", in_group<Group::kStream>},
    {"pubsub", in_group<Group::kPubSub>},
    {"admin", [](const Command& c) { return c.has(kAdmin); }},
    {"fast", [](const Command& c) { return c.has(kFast); }},
    {"slow", [](const Command& c) { return !c.has(kFast); }},
    {"blocking", data_with<kBlocking>},
    {"dangerous", [](const Command& c) { return c.has(kAdmin | kDangerous); }},
    {"connection", in_group<Group::kConnection>},
    // Rules from Redis grant this to users who only read, so it leaves out ONCE, which writes a key.
    {"transaction", [](const Command& c) { return in_group<Group::kTransactions>(c) && !c.has(kWrite); }},
    {"scripting", in_group<Group::kScripting>},
};

}  // namespace

std::span<const Category> categories() { return kCategories; }

const Category* find_category(std::string_view name) {
  const auto* found =
      std::ranges::find_if(kCategories, [&](const Category& c) { return is_word(name, c.name); });
  return found == std::end(kCategories) ? nullptr : found;
}

}  // namespace quorate::commands
