#include "node/revival.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace harborline::node {
namespace {

constexpr std::array kCrashes{SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL};
// A node that crashes so often, each time within this of its start, would only do so again. More of either
// outlasts a longer fault, and disturbs the node's regions for longer.
constexpr int kMostInARow = 5;
constexpr Duration kSoundAfter = 10s;

// A signal's handler can allocate nothing.
struct Plan {
  std::vector<std::string> words;
  std::vector<char*> arguments;
  int crashes = 0;
  Instant began;
} plan;

void revive(int signal) {
  const int crashes = read_clocks().mono - plan.began < kSoundAfter ? plan.crashes + 1 : 1;
  std::string_view line = "this node has crashed, and starts again\n";
  if (crashes == kMostInARow) line = "this node has crashed too often in a row, and stays down\n";
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
  if (crashes < kMostInARow) {
    plan.words.back().back() = static_cast<char>('0' + crashes);
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    execvp(plan.arguments.front(), plan.arguments.data());
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

Revival::Revival(int crashes) {
  plan = {.crashes = crashes, .began = read_clocks().mono};
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; std::getline(command, word, '\0');) {
    if (!word.starts_with("--crashes=")) plan.words.push_back(word);
  }
  plan.words.emplace_back("--crashes=0");
  for (std::string& word : plan.words) plan.arguments.push_back(word.data());
  plan.arguments.push_back(nullptr);
  for (const int signal : kCrashes) std::signal(signal, revive);
}

Revival::~Revival() {
  for (const int signal : kCrashes) std::signal(signal, SIG_DFL);
}

}  // namespace harborline::node
