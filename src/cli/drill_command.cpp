// quorate drill, which is a program of its own beside this one.
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "cli/subcommand.h"
#include "os/fd.h"

namespace quorate::cli {
namespace {

int start_drill(std::vector<std::string> words) {
  const std::filesystem::path server = std::filesystem::read_symlink("/proc/self/exe");
  if (std::ranges::count(words, "--program") == 0) words.insert(words.begin(), {"--program", server});
  words.insert(words.begin(), server.parent_path() / "quorate-drill");
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  return os::checked(::execv(argv[0], argv.data()), "starting " + words[0]);
}

Action define_drill(Arguments& arguments) {
  arguments.leave_unparsed();
  return [arguments] { return start_drill(arguments.unparsed()); };
}

const Subcommand kDrill("drill", "Break a cluster under load, and check that it kept its promises",
                        define_drill);

}  // namespace
}  // namespace quorate::cli
