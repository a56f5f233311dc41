#include "console/archivist.h"

#include <oneapi/tbb/parallel_for.h>

#include <future>
#include <thread>

#include "base/one_instant.h"
#include "console/desk.h"
#include "console/enrolled_names.h"
#include "console/hole_finder.h"
#include "console/nodes_clock.h"
#include "model/unbound.h"

namespace harborline::console {
namespace {

using incidents::Hole;
using incidents::Span;

// Longer packs better, and loses more in a crash.
constexpr Duration kWatch = 5s;
constexpr Duration kSurveyGap = 1s;
// That wait for the disk. It is about a gigabyte.
constexpr std::size_t kMostWaitingObjects = 20'000'000;
// How long the first and the last survey wait for every region. No later answer can make up for those.
constexpr Duration kPatience = 3s;
constexpr const char* kNewMap = "the map was changing";

struct Gathered {
  struct OfRegion {
    std::vector<host::ArrivedReport> reports;
    std::vector<SceneRecord> scenes;
  };
  std::vector<OfRegion> regions;
  std::vector<Hole> holes;
  std::vector<Hole> withdrawn;
  std::size_t objects = 0;
  Duration keepers_lead{};                          // Of this machine's clock over the nodes'.
  std::shared_ptr<const cluster::Cluster> cluster;  // At its end.
};

// Takes the feed on the client's thread, and notes what it lacks.
class Intake {
 public:
  explicit Intake(const cluster::Cluster& cluster)
      : city_(*cluster.city), map_generation_(cluster.map_generation) {
    gathered_.regions.resize(city_.region_count());
  }

  void hear(NodeId node, link::Reply&& reply) {
    const std::scoped_lock lock(mutex_);
    if (const auto* progress = std::get_if<host::FeedProgress>(&reply)) {
      finder_.on_progress(node, *progress);
      if (progress->time) clock_.hear(node, *progress->time, read_clocks().mono);
    }
    if (gathered_.objects > kMostWaitingObjects) return;
    if (auto* arrival = std::get_if<host::ArrivedReport>(&reply)) add(node, std::move(*arrival));
    if (auto* scene = std::get_if<SceneRecord>(std::get_if<Record>(&reply))) add(std::move(*scene));
  }

  // Returns whether every region was heard.
  bool survey(link::OperatorClient& client, Duration timeout) {
    std::unique_lock lock(mutex_);
    const Instant asked = read_clocks().mono;
    finder_.begin_survey(clock_.at(asked));
    lock.unlock();
    const auto answers = client.statuses(timeout);
    const auto nodes = std::ranges::count(client.cluster()->nodes, false, &cluster::Node::is_revoked);
    lock.lock();
    clock_.end_survey(answers, nodes, asked);
    finder_.redate_survey(clock_.at(asked));
    return finder_.end_survey(answers, city_.region_count(), clock_.at(read_clocks().mono));
  }

  WallTime time_at(Instant instant) {
    const std::scoped_lock lock(mutex_);
    return clock_.at(instant);
  }

  void await_all_regions(link::OperatorClient& client) {
    const Instant deadline = read_clocks().mono + kPatience;
    for (Duration timeout = kPatience; !survey(client, timeout) && read_clocks().mono < deadline;
         timeout = kSurveyGap)
      std::this_thread::sleep_for(kSurveyGap / 10);
  }

  Gathered take(Span watched, const std::shared_ptr<const cluster::Cluster>& cluster) {
    const std::scoped_lock lock(mutex_);
    // Its reports were filed by the old one.
    if (std::exchange(map_generation_, cluster->map_generation) != cluster->map_generation)
      gathered_.holes.push_back({kNoRegion, {watched.from, clock_.at(read_clocks().mono)}, kNewMap});
    city_ = *cluster->city;
    gathered_.cluster = cluster;
    const Now now = read_one_instant();
    gathered_.keepers_lead = now.wall - clock_.at(now.mono);
    HoleFinder::Findings found = finder_.take();
    std::ranges::move(found.holes, std::back_inserter(gathered_.holes));
    gathered_.withdrawn = std::move(found.withdrawn);
    return std::exchange(gathered_, {std::vector<Gathered::OfRegion>(city_.region_count())});
  }

 private:
  void add(NodeId node, host::ArrivedReport arrival) {
    finder_.on_report(node, arrival);
    const auto segment = city_.segment_at(city_.plane().to_plane(arrival.report.position));
    if (!segment) return;
    gathered_.objects += arrival.report.objects.size() + 1;
    gathered_.regions[raw(city_.segment(*segment).region)].reports.push_back(std::move(arrival));
  }

  void add(SceneRecord record) {
    const Scene& scene = record.scene;
    if (raw(scene.segment) >= city_.segments().size())
      return gathered_.holes.push_back({kNoRegion, {scene.time, scene.time + kSurveyGap}, kNewMap});
    const RegionId region = city_.segment(scene.segment).region;
    finder_.on_scene(region, record);
    gathered_.objects += scene.objects.size() + 1;
    gathered_.regions[raw(region)].scenes.push_back(std::move(record));
  }

  std::mutex mutex_;
  City city_;
  std::uint32_t map_generation_;
  Gathered gathered_;
  HoleFinder finder_;
  NodesClock clock_{read_one_instant()};
};

incidents::Block block_of(RegionId region, Gathered::OfRegion gathered, cluster::Registry& registry) {
  Span span{WallTime::max(), WallTime::min()};
  const auto take_in = [&](WallTime time) {
    span = {std::min(span.from, time), std::max(span.to, time + 1us)};
  };
  EnrolledNames names(registry);
  absl::flat_hash_map<std::tuple<VehicleId, GroupId, MakeId>, RecordedReport> senders;
  std::vector<RecordedReport> reports;
  for (host::ArrivedReport& arrival : gathered.reports) {
    const Identity& who = arrival.sender;
    take_in(arrival.arrived);
    if (is_unbound(who.vehicle)) {
      reports.push_back(unbound_report(who.vehicle, arrival.arrived, std::move(arrival.report)));
      continue;
    }
    RecordedReport& named = senders[{who.vehicle, who.group, who.make}];
    if (named.vehicle.empty())
      named = {.vehicle = registry.name_of(who.vehicle),
               .group = names.group(who.group, who.vehicle),
               .make = names.make(who.make, who.vehicle)};
    reports.push_back({named.vehicle, named.group, arrival.arrived, std::move(arrival.report), named.make,
                       who.station, who.thinned, who.profile});
  }
  for (const SceneRecord& record : gathered.scenes) take_in(record.scene.time);
  if (span.to < span.from) return {};
  return {
      region, span, incidents::pack_reports(reports),
      incidents::pack_scenes(gathered.scenes, [&](VehicleId vehicle) { return registry.name_of(vehicle); })};
}

}  // namespace

void keep_archive(const cluster::Directory& directory, const std::filesystem::path& path,
                  incidents::Limits limits, const std::function<void()>& on_started,
                  const std::function<bool()>& should_stop) {
  std::optional<Intake> intake;  // It outlives the client, whose thread calls it.
  Desk desk(directory, 0s);
  const host::Subscribe wanted{.reports = true, .unbound_reports = true};
  desk.client().require_any_node();
  desk.client().require_allowed(wanted);
  incidents::Archive archive(path, incidents::Archive::kWrite);
  intake.emplace(*desk.client().cluster());
  desk.client().follow(wanted,
                       [&](NodeId node, link::Reply&& reply) { intake->hear(node, std::move(reply)); });
  intake->await_all_regions(desk.client());

  std::optional<std::uint32_t> map_generation;
  const auto store = [&](Span watched, Gathered gathered) {
    const auto& cluster = gathered.cluster;
    if (std::exchange(map_generation, cluster->map_generation) != cluster->map_generation)
      archive.add_map(*cluster->city, watched.from);
    cluster::Registry& registry = desk.registry();
    std::vector<incidents::Block> blocks(gathered.regions.size());
    tbb::parallel_for(std::size_t{0}, blocks.size(), [&](std::size_t index) {
      blocks[index] = block_of(static_cast<RegionId>(index), std::move(gathered.regions[index]), registry);
    });
    std::erase_if(blocks, [](const incidents::Block& block) { return block.reports.empty(); });
    archive.add(watched, blocks, gathered.holes, limits, gathered.withdrawn, gathered.keepers_lead);
  };
  std::future<void> storing = std::async([] {});
  const WallTime began = intake->time_at(read_clocks().mono);
  Span watched{began, began};
  on_started();
  Instant due = read_clocks().mono + kWatch;
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(kSurveyGap);
    is_last = should_stop();
    desk.client().require_allowed(wanted);
    watched.to = intake->time_at(read_clocks().mono);
    if (is_last) {
      intake->await_all_regions(desk.client());
    } else {
      intake->survey(desk.client(), kSurveyGap);
    }
    if (!is_last && read_clocks().mono < due) continue;
    storing.get();
    storing = std::async(std::launch::async, store, watched, intake->take(watched, desk.client().cluster()));
    watched.from = watched.to;
    due = read_clocks().mono + kWatch;
  }
  storing.get();
  archive.finish();
}

}  // namespace harborline::console
