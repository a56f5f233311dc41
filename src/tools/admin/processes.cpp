#include "admin/processes.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/time.h"
#include "node/process_lock.h"

namespace harborline::admin {
namespace {

// A node that has not stopped by then is killed, which it is built to survive.
constexpr Duration kStopTimeout = 5s;
constexpr Duration kPollInterval = 5ms;
constexpr std::streamoff kLogTailBytes = 4096;

std::string last_line_of(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailBytes));
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// The value of one line of the kernel's account of a process. Empty if there is no such process.
std::string process_field(pid_t process, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name)) return line.substr(line.find('\t') + 1);
  }
  return {};
}

// A process keeps its sockets until its last thread has gone, which may be after it looks like a zombie.
bool has_ended(pid_t process) {
  const std::string state = process_field(process, "State:");
  return state.empty() || (state.starts_with('Z') && process_field(process, "Threads:") == "1");
}

// Leaves in `processes` those that outlast the time-out.
void await_ends(std::vector<pid_t>& processes) {
  const Instant deadline = read_clocks().mono + kStopTimeout;
  while (std::erase_if(processes, has_ended), !processes.empty() && read_clocks().mono < deadline)
    std::this_thread::sleep_for(kPollInterval);
}

}  // namespace

pid_t spawn_node(const cluster::Directory& directory, const std::string& name, std::size_t threads) {
  std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe"),
                                 "node",
                                 "--dir",
                                 directory.root(),
                                 "--name",
                                 name,
                                 "--threads",
                                 std::to_string(threads),
                                 "--unsupervised"};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  const std::filesystem::path log = directory.node(name).log_path();

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  pid_t child = 0;
  const int failure = posix_spawn(&child, arguments.front(), &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0)
    throw Error("can't start {} with its log in {}: {}", name, log.string(), std::strerror(failure));
  return child;
}

std::optional<std::string> cause_of_exit(pid_t child, const cluster::NodeFolder& folder) {
  int status = 0;
  if (waitpid(child, &status, WNOHANG) == 0) return std::nullopt;
  if (WIFSIGNALED(status))
    return fmt::format("{}: see {}", strsignal(WTERMSIG(status)), folder.log_path().string());
  return last_line_of(folder.log_path());
}

bool is_paused(pid_t process) { return process_field(process, "State:").starts_with('T'); }

std::size_t stop_nodes(const std::vector<cluster::NodeFolder>& folders, Stop how) {
  std::vector<pid_t> processes;
  for (const cluster::NodeFolder& folder : folders) {
    const std::optional<pid_t> process = node::running_process(folder);
    if (!process) continue;
    if (*process <= 0) throw Error("{}: it runs in another container: stop it there", folder.root().string());
    if (kill(*process, how == Stop::kAtOnce ? SIGINT : SIGTERM) != 0 && errno != ESRCH)
      throw Error("can't stop process {}: {}", *process, std::strerror(errno));
    kill(*process, SIGCONT);
    processes.push_back(*process);
  }
  const std::size_t count = processes.size();
  await_ends(processes);
  for (const pid_t process : processes) kill(process, SIGKILL);
  await_ends(processes);
  if (!processes.empty()) throw Error("process {} does not end, even when killed", processes.front());
  return count;
}

}  // namespace harborline::admin
