#include "fleet/live_run.h"

#include <sys/resource.h>

#include <thread>

#include "base/error.h"
#include "base/one_instant.h"
#include "base/progress.h"
#include "drive/feed_log.h"
#include "drive/garage.h"
#include "fleet/scorer.h"
#include "fleet/stock.h"
#include "link/operator_client.h"

namespace harborline::fleet {
namespace {

// Steps are made this far ahead. More rides out a longer stall of the generator, and holds more reports.
constexpr Duration kLookAhead = 400ms;
// Lets the nodes finish checking the opening vehicles' certificates.
constexpr Duration kCountdown = 500ms;

rusage own_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double own_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Region ids follow the streets, so a shard watches about the places where its own vehicles drive.
std::vector<RegionId> regions_of(sim::Shard shard, const City& city) {
  std::vector<RegionId> regions;
  for (std::size_t region = 0; region < city.region_count(); ++region) {
    if (static_cast<int>(region * shard.count / city.region_count()) == shard.index) {
      regions.push_back(static_cast<RegionId>(region));
    }
  }
  return regions;
}

sim::WorldOptions in_city(sim::WorldOptions options, const City& city) {
  options.city = city;
  options.true_objects = false;
  return options;
}

// The fleet's other way to report, through gateways.
struct Standard {
  explicit Standard(const Options& options)
      : speakers(stations::read_kit(options.kit)),
        transmitter(speakers, options.destinations, options.clients.threads) {}

  stations::Speakers speakers;
  stations::Transmitter transmitter;
  std::size_t vehicles = 0;
};

class Run {
 public:
  Run(const sim::Scenario& scenario, const Options& options)
      : options_(options),
        directory_(options.directory),
        cluster_(directory_.cluster_file().cluster),
        registry_(directory_),
        world_(scenario, in_city(options.world, *cluster_->city)),
        stock_(world_, from_seconds(scenario.duration_s), options.ahead),
        scorer_(*cluster_->city, {.live = true, .clocks_right = options.clocks_right}),
        clients_(options.clients, directory_.frames_path()),
        garage_(directory_, cluster_, registry_, clients_) {
    if (!options.log.empty()) log_.emplace(options.log, directory_, *cluster_->city, registry_);
    if (!options.kit.empty()) standard_ = std::make_unique<Standard>(options);
  }

  Outcome play() {
    {
      const std::vector<RegionId> regions = regions_of(options_.world.shard, *cluster_->city);
      link::OperatorClient operators(directory_, nodes_to_ask(regions));
      operators.require_any_node();
      // An empty list would ask for all.
      if (!regions.empty()) {
        operators.subscribe({.regions = regions,
                             .objects = log_.has_value(),
                             .stored_since = read_clocks().wall,
                             .ground = log_ && options_.clients.wants_ground},
                            [this](NodeId, Record&& record) {
                              if (log_) log_->on_feed(record);
                              if (auto* scene = std::get_if<SceneRecord>(&record)) scene->scene.objects = {};
                              scorer_.on_feed(std::move(record));
                            });
      }
      play_steps();
    }
    if (log_) log_->flush();
    if (!standard_) registry_.sync();
    // Shards may each have a copy of the directory, and would publish rival files.
    if (options_.world.shard.count == 1) garage_.publish();
    effort_.vehicles = standard_ ? standard_->vehicles : garage_.size();
    effort_.counters += clients_.counters();
    effort_.peak_resident_bytes = static_cast<std::uint64_t>(own_usage().ru_maxrss) * 1024;
    // A shard reads only its own part of the feed.
    const bool whole_log = !log_ || options_.world.shard.count > 1 || log_->is_whole();
    return {scorer_.finish(), effort_, whole_log};
  }

 private:
  std::vector<NodeId> nodes_to_ask(std::span<const RegionId> regions) const {
    std::set<NodeId> nodes;
    for (const RegionId region : regions.first(options_.own_nodes_only ? regions.size() : 0)) {
      std::ranges::copy(cluster_->preferred_nodes(region), std::inserter(nodes, nodes.end()));
    }
    return {nodes.begin(), nodes.end()};
  }

  void play_steps() {
    std::vector<sim::Step> opening = make_opening();
    set_start();
    std::this_thread::sleep_until(start_ - kLookAhead);
    const double cpu_before_s = own_cpu_s();
    std::jthread collector([this](const std::stop_token& stop) { keep_collecting(stop); });
    for (sim::Step& step : opening) submit(step);
    for (sim::Step step; stock_.advance(step);) {
      const Duration played = step.truth.time - options_.world.start;
      submit(step);

      std::this_thread::sleep_until(start_ + played + kTruthStep - kLookAhead);
    }
    clients_.wait();
    if (standard_) effort_.counters = standard_->transmitter.finish();
    effort_.played_s = seconds(read_clocks().mono - start_);
    effort_.cpu_s = own_cpu_s() - cpu_before_s;
    collector = {};
    collect();
    std::this_thread::sleep_for(drive::kFeedTail);
    if (log_) log_->await_feed();
  }

  // One that sends only its position comes by a gateway in a city, and that asks for no objects.
  VehicleId enrol(const RecordedReport& recorded) {
    return garage_.enrol(recorded, recorded.report.range_m == 0);
  }

  // Enrolling takes far longer than reporting, so the first vehicles are enrolled before the clock starts.
  std::vector<sim::Step> make_opening() {
    std::vector<sim::Step> steps;
    for (sim::Step step; kTruthStep * std::ssize(steps) < kLookAhead && stock_.advance(step); step = {}) {
      for (const RecordedReport& recorded : step.reports) {
        if (!standard_) enrol(recorded);
      }
      steps.push_back(std::move(step));
    }
    clients_.wait();
    return steps;
  }

  void set_start() {
    const Now now = read_one_instant();
    const WallTime start = options_.start.value_or(now.wall + kCountdown);
    if (start < now.wall + kTruthStep) {
      throw Error("the fleet was ready {:.1f} s too late for its start",
                  seconds(now.wall + kTruthStep - start));
    }
    start_ = now.mono + (start - now.wall);
    shift_ = start - options_.world.start;
    scorer_.begin(start, options_.warm_up);
    if (log_) log_->begin(start, -shift_);
  }

  void submit(sim::Step& step) {
    if (standard_) {
      standard_->speakers.thin(step, cluster_->city->plane());
      standard_->vehicles += step.truth.joined.size();
    }
    for (RecordedReport& recorded : step.reports) {
      effort_.objects += recorded.report.objects.size();
      recorded.report.measured += shift_;
      const Duration elapsed = recorded.arrives - options_.world.start;
      if (standard_) {
        standard_->transmitter.submit(std::move(recorded), elapsed, start_ + elapsed);
      } else {
        const VehicleId vehicle = enrol(recorded);
        clients_.submit(vehicle, std::move(recorded.report), start_ + elapsed);
      }
    }
    step.truth.time += shift_;
    scorer_.add(std::move(step.truth));
  }

  void keep_collecting(const std::stop_token& stop) {
    std::this_thread::sleep_until(start_);
    fmt::print(stderr, "playing\n");
    for (Progress progress; !stop.stop_requested(); std::this_thread::sleep_for(kTruthStep)) {
      collect();
      progress.show("played {:.0f} s: {}", seconds(read_clocks().mono - start_), scorer_.progress());
    }
  }

  void collect() {
    const std::vector<DeliveryRecord> deliveries = clients_.take_deliveries();
    scorer_.add(deliveries);
    if (log_) log_->write(deliveries);
  }

  const Options& options_;
  cluster::Directory directory_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  cluster::Registry registry_;
  sim::World world_;
  Stock stock_;
  Scorer scorer_;
  std::optional<drive::FeedLog> log_;
  client::Fleet clients_;
  drive::Garage garage_;
  std::unique_ptr<Standard> standard_;
  Instant start_;
  Duration shift_{};  // From the world's time of day to this machine's.
  Effort effort_;
};

double per_report(double total, const Effort& effort) {
  return total / static_cast<double>(std::max<std::uint64_t>(effort.counters.reports, 1));
}

}  // namespace

Outcome run(const sim::Scenario& scenario, const Options& options) { return Run(scenario, options).play(); }

std::string describe(const Effort& effort) {
  return fmt::format(
      "the fleet: {} vehicles, {} reports of {:.1f} objects, {:.2f} cores, {:.0f} us a report, {} MB\n{}",
      effort.vehicles, effort.counters.reports, per_report(static_cast<double>(effort.objects), effort),
      effort.cpu_s / effort.played_s, per_report(effort.cpu_s * 1e6, effort),
      effort.peak_resident_bytes / 1'000'000, client::describe(effort.counters));
}

nlohmann::ordered_json json_of(const Effort& effort) {
  const client::FleetCounters& counters = effort.counters;
  return {{"vehicles", effort.vehicles},
          {"reports", counters.reports},
          {"objects", effort.objects},
          {"played_s", effort.played_s},
          {"cpu_s", effort.cpu_s},
          {"peak_resident_bytes", effort.peak_resident_bytes},
          {"late_sends", counters.late_sends},
          {"latest_send_ms", 1000 * seconds(counters.latest_send)},
          {"resends", counters.resends},
          {"datagrams_sent", counters.datagrams_sent},
          {"bytes_sent", counters.bytes_sent},
          {"datagrams_received", counters.datagrams_received},
          {"bytes_received", counters.bytes_received}};
}

}  // namespace harborline::fleet
