#include "tools/local/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "os/fd.h"
#include "os/socket.h"

namespace quorate::tools {
namespace fs = std::filesystem;

pid_t spawn(const std::vector<std::string>& command, const fs::path& log, bool tied) {
  std::vector<char*> argv;
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  const os::Fd input(os::checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "opening /dev/null"));
  const os::Fd output(os::checked(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                                  "opening " + log.string()));

  // Closes when the child has become the new program, so that running_nodes() sees it from then on.
  int ends[2];
  os::checked(::pipe2(ends, O_CLOEXEC), "making a pipe");
  const os::Fd failure(ends[0]);
  os::Fd child_end(ends[1]);

  const pid_t pid = os::checked(::fork(), "starting a process");
  if (pid == 0) {
    ::setsid();
    if (tied) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    sigset_t none;
    ::sigemptyset(&none);
    ::sigprocmask(SIG_SETMASK, &none, nullptr);
    std::signal(SIGINT, SIG_DFL);  // A shell starts background jobs with it ignored.
    ::dup2(input.get(), STDIN_FILENO);
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(output.get(), STDERR_FILENO);
    ::execvp(argv[0], argv.data());
    const int error = errno;
    ::_exit(::write(child_end.get(), &error, sizeof error) < 0 ? 126 : 127);
  }
  ::close(child_end.release());
  if (int error = 0; ::read(failure.get(), &error, sizeof error) > 0) {
    ::waitpid(pid, nullptr, 0);
    throw std::system_error(error, std::generic_category(), "running " + command.front());
  }
  return pid;
}

std::string last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

bool wait_for_exit(pid_t pid, Duration timeout) {
  const os::Fd handle(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!handle && errno == ESRCH) return true;
  if (!os::wait_for(os::checked(handle.get(), "watching a process"), POLLIN, timeout)) return false;
  ::waitpid(pid, nullptr, WNOHANG);
  return true;
}

std::map<fs::path, pid_t> running_nodes() {
  std::map<fs::path, pid_t> nodes;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(process.path().filename().c_str());
    if (pid == 0) continue;
    std::vector<std::string> words;
    std::ifstream command_line(process.path() / "cmdline");
    for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
    if (words.size() < 3 || words[1] != "node") continue;
    // A node's helper shares its memory, and so its command line.
    std::string name;
    if (std::ifstream(process.path() / "comm") >> name && name == "quorate-heap") continue;

    for (std::size_t i = 2; i < words.size(); ++i) {
      const bool joined = words[i].starts_with("--dir=");
      if (!joined && words[i - 1] != "--dir") continue;
      std::error_code gone;
      const fs::path folder =
          fs::read_symlink(process.path() / "cwd", gone) / words[i].substr(joined ? 6 : 0);
      nodes.emplace(fs::weakly_canonical(folder, gone), pid);
    }
  }
  return nodes;
}

}  // namespace quorate::tools
