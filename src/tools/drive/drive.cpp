#include "drive/drive.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>
#include <utility>

#include "base/counted.h"
#include "base/one_instant.h"
#include "base/progress.h"
#include "drive/feed_log.h"
#include "drive/garage.h"
#include "link/operator_client.h"
#include "records/radio_gaps.h"
#include "records/report_reader.h"

namespace harborline::drive {
namespace {

// Reports are read this far ahead. More rides out a slower disk or pipe, and holds more of them in memory.
constexpr Duration kReadAhead = 1s;
// Few enough to hand to the fleet within kCountdown.
constexpr std::size_t kMaxOpeningReports = 40'000;
// Also lets the nodes finish checking the opening vehicles' certificates.
constexpr Duration kCountdown = 300ms;
constexpr Duration kLogEvery = 20ms;
// A longer wait would look like a hang.
constexpr Duration kLongSilence = 10s;

std::atomic<int> interruption = 0;

// A log whose reader has stalled gets this long to take its last line.
constexpr unsigned kLastLineWithinS = 1;

// A second one ends the process at once.
void note_interruption(int signal) {
  interruption = signal;
  std::signal(signal, SIG_DFL);
  std::signal(SIGALRM, [](int) { std::raise(interruption); });
  alarm(kLastLineWithinS);
}

void on_interruption(void (*handler)(int)) {
  for (const int signal : {SIGINT, SIGTERM}) {
    if (std::signal(signal, handler) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

bool mentions_a_gateways_field(const std::filesystem::path& recording) {
  records::LineReader lines(recording);
  while (const std::optional<records::Line> line = lines.next()) {
    for (const std::string_view key : {"\"partial_sector\"", "\"cut_short\"", "\"follows_loss\""}) {
      if (line->text.find(key) != std::string_view::npos) return true;
    }
  }
  return false;
}

// The first report of each vehicle that will need a gateway, as far as a look ahead shows that. It spares the
// cluster a publication for each of them while reports are being timed.
std::vector<RecordedReport> firsts_of_the_carried(const Options& options) {
  if (options.reports == "-" || !is_regular_file(options.reports) ||
      !mentions_a_gateways_field(options.reports))
    return {};
  std::map<std::string, RecordedReport> firsts;
  std::set<std::string> carried;
  records::ReportReader reader(options.reports, options.arrivals);
  for (RecordedReport recorded;;) {
    try {
      if (!reader.next(recorded)) break;
      if (needs_a_gateway(recorded.report)) carried.insert(recorded.vehicle);
      firsts.try_emplace(recorded.vehicle, recorded);
    } catch (const records::BrokenLine&) {
      continue;  // It is named when it is played.
    }
  }
  std::vector<RecordedReport> found;
  found.reserve(carried.size());
  for (const std::string& vehicle : carried) found.push_back(firsts.at(vehicle));
  return found;
}

struct Tally {
  std::uint64_t deliveries = 0;
  std::uint64_t fresh = 0;

  double fresh_percent() const { return deliveries == 0 ? 0 : 100.0 * fresh / deliveries; }
};

class Run {
 public:
  explicit Run(const Options& options)
      : options_(options),
        directory_(options.directory),
        cluster_(directory_.cluster_file().cluster),
        registry_(directory_),
        reader_(options.reports, options.arrivals, records::RecordingLines::kLive),
        log_(options.log, directory_, *cluster_->city, registry_),
        fleet_(options.fleet, directory_.frames_path()),
        garage_(directory_, cluster_, registry_, fleet_) {}

  bool play() {
    garage_.carry(firsts_of_the_carried(options_));
    std::vector<RecordedReport> opening = read_opening();
    if (opening.empty() && broken_lines_.count() > 0)
      throw Error("{}: no line is a report", options_.reports.string());
    if (!opening.empty()) {
      play_with_feed(std::move(opening));
      registry_.sync();
    }
    log_.flush();
    garage_.publish();
    sum_up();
    if (left_out_ > 0)
      fmt::print(stderr, "It left out {} of vehicles that can't be played as recorded.\n",
                 counted(left_out_, "line"));
    if (reader_.unbound_lines() > 0)
      fmt::print(stderr, "It passed over {} of unbound senders, which only a gateway can carry.\n",
                 counted(reader_.unbound_lines(), "line"));
    return log_.is_whole() && left_out_ == 0;
  }

 private:
  std::optional<RecordedReport> read() {
    for (RecordedReport report; reader_.next(report, broken_lines_);) {
      const auto fault = garage_.fault_in(report);
      if (!fault) return report;
      ++left_out_;
      broken_lines_.add(reader_.line().broken(*fault).what());
    }
    return std::nullopt;
  }

  std::vector<RecordedReport> read_opening() {
    std::vector<RecordedReport> opening;
    while (auto report = read()) {
      garage_.enrol(opening.emplace_back(std::move(*report)));
      if (opening.size() == kMaxOpeningReports ||
          opening.back().arrives > opening.front().arrives + kReadAhead)
        break;
    }
    return opening;
  }

  void play_with_feed(std::vector<RecordedReport> opening) {
    link::OperatorClient operators(directory_);
    operators.require_any_node();
    garage_.publish();
    operators.subscribe({.stored_since = read_clocks().wall, .ground = options_.fleet.wants_ground},
                        [this](NodeId, Record&& record) { log_.on_feed(record); });
    fleet_.wait();

    const Now now = read_one_instant();
    start_ = now.mono + kCountdown;
    first_arrival_ = opening.front().arrives;
    shift_ = now.wall + kCountdown - first_arrival_;
    log_.begin(now.wall + kCountdown, -shift_);
    {
      const std::jthread scribe([this](const std::stop_token& stop) { log_deliveries(stop); });
      for (RecordedReport& report : opening) submit(std::move(report));
      while (auto report = read()) submit(std::move(*report));
      fleet_.wait();
      std::this_thread::sleep_for(kFeedTail);
      log_.await_feed();
    }
    take_deliveries();
  }

  void submit(RecordedReport recorded) {
    const Instant due = start_ + (recorded.arrives - first_arrival_);
    // Sleeping a little longer than it must lets one wake-up serve many reports.
    if (due - kReadAhead > read_clocks().mono) {
      log_.flush();
      if (const Duration wait = due - read_clocks().mono; wait > kLongSilence)
        fmt::print(stderr, "the recording has no report for the next {:.0f} s\n", seconds(wait));
      std::this_thread::sleep_until(due - kReadAhead + kLogEvery);
    }
    const VehicleId vehicle = garage_.enrol(recorded);
    const bool skips_a_number = gaps_[vehicle].is_after_gap(recorded.report.measured);
    recorded.report.measured += shift_;
    fleet_.submit(vehicle, std::move(recorded.report), due, skips_a_number);
  }

  void log_deliveries(const std::stop_token& stop) {
    std::this_thread::sleep_until(start_);
    on_interruption(note_interruption);
    fmt::print(stderr, "playing\n");
    for (Progress progress; !stop.stop_requested(); std::this_thread::sleep_for(kLogEvery)) {
      take_deliveries();
      if (interruption != 0) log_.die_of(interruption);
      progress.show("played {:.0f} s: {} reports, {:.2f}% answered fresh, {} flags",
                    seconds(read_clocks().mono - start_), tally_.deliveries, tally_.fresh_percent(),
                    log_.flags());
    }
    on_interruption(SIG_DFL);
  }

  void take_deliveries() {
    const std::vector<DeliveryRecord> deliveries = fleet_.take_deliveries();
    log_.write(deliveries);
    tally_.deliveries += deliveries.size();
    tally_.fresh += std::ranges::count_if(deliveries, &DeliveryRecord::is_fresh);
  }

  void sum_up() const {
    fmt::print(stderr,
               "drove {} vehicles: {} reports, {:.2f}% answered fresh, {} flags, {} broken lines\n{}\n",
               garage_.size(), tally_.deliveries, tally_.fresh_percent(), log_.flags(), broken_lines_.count(),
               describe(fleet_.counters()));
  }

  const Options& options_;
  cluster::Directory directory_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  cluster::Registry registry_;
  records::ReportReader reader_;
  FeedLog log_;
  client::Fleet fleet_;
  Garage garage_;

  Instant start_;
  WallTime first_arrival_;
  Duration shift_{};  // From the recording's time of day to this machine's.
  records::BrokenLines broken_lines_;
  std::uint64_t left_out_ = 0;  // Sound lines, for their vehicles' names or enrolments.
  absl::flat_hash_map<VehicleId, records::RadioGaps> gaps_;
  Tally tally_;
};

}  // namespace

bool play(const Options& options) { return Run(options).play(); }

}  // namespace harborline::drive
