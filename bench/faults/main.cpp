// Runs the real node and client code under faults drawn from seeds. See docs/laboratory.md.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>

#include "bench/faults/bad_lines.h"
#include "bench/faults/blackouts.h"
#include "bench/faults/stories.h"
#include "bench/faults/zones.h"

namespace harborline::faults {
namespace {

// Far above what any run takes, so that only a loop that never ends meets it.
constexpr rlim_t kMostCpuSeconds = 900;

struct Options {
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  unsigned jobs = 1;
  std::uint64_t most_failures = 20;
  unsigned soak_minutes = 0;
  int zones = 0;
  int nodes = 0;
  std::optional<int> stay_off;
  std::size_t crowd = SIZE_MAX;
  std::size_t evidence_kb = 0;
  bool bad_lines = false;
  bool costly = false;
  bool strain = false;
  bool narrow = false;
  bool coded = false;
  bool old_copies = false;
  bool sparse = false;
  bool trace = false;
};

int checked(int result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

// Signed messages of a vehicle that drives no more.
State old_evidence(std::size_t kilobytes, World& world) {
  State state;
  while (state.size() < kilobytes) {
    Bytes message(1000);
    std::ranges::generate(message, [&] { return world.random(); });
    state[{Table::kOriginal, Town::kEnrolled, world.random()}] = std::move(message);
  }
  return state;
}

void tell_story(World& world, const Town& town, const Options& options) {
  if (options.soak_minutes > 0) return soak(world, town, options.soak_minutes * 1min);
  if (options.stay_off) return black_out(world, town, *options.stay_off);
  if (options.bad_lines) return spoil_a_line(world, town);
  if (options.zones > 0) return lose_a_zone(world, town);
  options.old_copies ? vouch_for_old_copies(world, town) : play(world, town);
}

bool run_seed(std::uint64_t seed, const Options& options, const Town& town, Tally& tally) {
  World world(seed, options.trace);
  world.crowd_limit = options.crowd;
  world.first_state = old_evidence(options.evidence_kb, world);
  world.costly = options.costly;
  world.strained = options.strain;
  world.narrow = options.narrow;
  world.coded = options.coded;
  world.sparse = options.sparse;
  try {
    tell_story(world, town, options);
  } catch (const std::exception& breach) {
    fmt::print("seed {} fails at {:.3f} s: {}\n", seed, seconds(world.now()), breach.what());
    return false;
  }
  tally = world.tally;
  return true;
}

// Each seed has a process of its own, so that a failed invariant or a sanitizer's report names its seed, and
// stops no other.
class Workers {
 public:
  explicit Workers(unsigned count)
      : workers_(count),
        tallies_(static_cast<Tally*>(mmap(nullptr, count * sizeof(Tally), PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {
    checked(tallies_ == MAP_FAILED ? -1 : 0, "mmap");
  }

  void start(std::uint64_t seed, const Options& options, const Town& town) {
    if (busy_ == workers_.size()) finish_one();
    const auto worker = std::ranges::find(workers_, 0, &Worker::process);
    std::fflush(stdout);
    *worker = {checked(fork(), "fork"), seed};
    ++busy_;
    if (worker->process != 0) return;
    const rlimit cpu{kMostCpuSeconds, kMostCpuSeconds};
    setrlimit(RLIMIT_CPU, &cpu);
    std::exit(run_seed(seed, options, town, tallies_[worker - workers_.begin()]) ? EXIT_SUCCESS
                                                                                 : EXIT_FAILURE);
  }

  void finish_all() {
    while (busy_ > 0) finish_one();
  }

  Tally total;
  std::uint64_t passed = 0;
  std::uint64_t failed = 0;

 private:
  struct Worker {
    pid_t process = 0;
    std::uint64_t seed = 0;
  };

  void finish_one() {
    int status = 0;
    const auto worker = std::ranges::find(workers_, checked(wait(&status), "wait"), &Worker::process);
    worker->process = 0;
    --busy_;
    if (status == 0) {
      ++passed;
      total.add(tallies_[worker - workers_.begin()]);
      return;
    }
    ++failed;
    fmt::print(stderr, "replay with --seed {} --trace\n", worker->seed);
    if (WIFSIGNALED(status)) fmt::print("seed {} fails: {}\n", worker->seed, strsignal(WTERMSIG(status)));
  }

  std::vector<Worker> workers_;
  Tally* tallies_;
  std::size_t busy_ = 0;
};

void print_summary(const Workers& workers) {
  const Tally& total = workers.total;
  for (std::size_t kind = 0; kind < kFaultNames.size(); ++kind)
    fmt::print("{:12} {}\n", total.faults.at(kind), kFaultNames.at(kind));
  for (std::size_t kind = 0; kind < kEventNames.size(); ++kind)
    fmt::print("{:12} {}\n", total.events.at(kind), kEventNames.at(kind));
  fmt::print("slowest recovery {:.1f} s, slowest catch of a liar that changes hands every second {:.1f} s\n",
             seconds(total.slowest_recovery), seconds(total.slowest_hunted_catch));
  fmt::print("{} seeds passed and {} failed, in {:.0f} simulated seconds, with fingerprint {:016x}\n",
             workers.passed, workers.failed, seconds(total.simulated), total.fingerprint);
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs Harborline's nodes and clients under faults drawn from seeds, and checks its promises.");
  app.add_option("--seed", options.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seeds, "How many seeds")->capture_default_str();
  app.add_option("--jobs", options.jobs, "How many to run at once")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  app.add_option("--most-failures", options.most_failures, "Start no more seeds after this many failures")
      ->capture_default_str();
  app.add_option("--soak", options.soak_minutes,
                 "Instead of faults, this many minutes of vehicles coming and going");
  app.add_option("--zones", options.zones, "Have this many zones of three nodes, and lose one")
      ->check(CLI::Range(3, 20));
  auto* blackout = app.add_option("--blackout", options.stay_off,
                                  "Nodes lose power in turn, and all but this many of one zone return")
                       ->check(CLI::NonNegativeNumber);
  app.add_option("--nodes", options.nodes, "Have this many nodes in a blackout")
      ->check(CLI::Range(3, 30))
      ->needs(blackout);
  app.add_flag("--bad-lines", options.bad_lines, "Leave a link or a line slow or broken, and demand service");
  app.add_flag("--costly", options.costly,
               "Reports seem so dear that regions take clerks, and move between nodes");
  app.add_option("--crowd", options.crowd, "Spares front for a region that has this many vehicles")
      ->check(CLI::PositiveNumber);
  app.add_option("--evidence", options.evidence_kb,
                 "Each region begins with this many kilobytes of evidence");
  app.add_flag("--strain", options.strain, "Add drifting clocks, overload, new maps and vouches");
  app.add_flag("--narrow", options.narrow,
               "Leave the backhaul little spare bandwidth, and set off a rush on it");
  app.add_flag("--old-copies", options.old_copies, "Vouch for disks from before the liar was flagged");
  app.add_flag("--coded", options.coded, "Code even small rounds, and check what each disk would read back");
  app.add_flag("--sparse", options.sparse, "Have some cars report less often, or thin their lists");
  app.add_flag("--trace", options.trace, "Print each fault, takeover, handoff and flag, and the nodes' logs");
  CLI11_PARSE(app, argc, argv);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Town town(options.zones, options.nodes);
  town.draw_areas();
  Workers workers(options.jobs);
  for (std::uint64_t index = 0; index < options.seeds && workers.failed < options.most_failures; ++index)
    workers.start(options.first + index, options, town);
  workers.finish_all();
  print_summary(workers);
  return workers.failed == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace harborline::faults

int main(int argc, char** argv) try {
  return harborline::faults::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "fault-simulator: %s\n", error.what());
  return EXIT_FAILURE;
}
