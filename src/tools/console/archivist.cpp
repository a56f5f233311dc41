#include "console/archivist.h"

#include <oneapi/tbb/parallel_for.h>

#include <future>
#include <thread>

#include "console/desk.h"
#include "console/enrolled_names.h"
#include "console/report_losses.h"
#include "region/frame_number.h"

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
constexpr const char* kUnheard = "no node within reach served it";

// The regions of the nodes that answered a survey, and the epochs in which they led them.
using Served = std::map<RegionId, Epoch>;

struct Gathered {
  struct OfRegion {
    std::vector<host::ArrivedReport> reports;
    std::vector<SceneRecord> scenes;
  };
  std::vector<OfRegion> regions;
  std::vector<Hole> holes;
  std::vector<Hole> withdrawn;
  std::size_t objects = 0;
};

// Takes the feed on the client's thread, and notes what it lacks.
class Intake {
 public:
  explicit Intake(City city) : city_(std::move(city)) { gathered_.regions.resize(city_.region_count()); }

  void begin(Instant subscribed, const Served& served) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [region, epoch] : served) answers_[region].epoch = epoch;
    losses_.begin(subscribed);
  }

  void hear(NodeId node, link::Reply&& reply) {
    const std::scoped_lock lock(mutex_);
    if (const auto* progress = std::get_if<host::FeedProgress>(&reply)) add(node, *progress);
    if (gathered_.objects > kMostWaitingObjects) return;
    if (auto* arrival = std::get_if<host::ArrivedReport>(&reply)) add(node, std::move(*arrival));
    if (auto* scene = std::get_if<SceneRecord>(std::get_if<Record>(&reply))) add(node, std::move(*scene));
  }

  // `served` is from the end of the span. A region that is unheard has a hole, which a crash must not hide.
  // But if it is next heard in the same epoch, no other node has led it, and its leader's numbers show any
  // loss.
  void account_for(Span span, const Served& served) {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(lost_, losses_.count()) != losses_.count())
      gathered_.holes.push_back({kNoRegion, {all_heard_, span.to}, "some reports were lost on the way here"});
    if (served.size() >= city_.region_count()) all_heard_ = span.to - kSurveyGap;
    // A mark that answers a later survey has come after all that the old leader sent.
    std::erase_if(handovers_, [&](const Handover& handover) {
      if (handover.noticed >= span.to) return false;
      const Life& life = lives_[handover.last.node];
      if (life.starts.size() == handover.last.starts && life.marked >= span.to)
        gathered_.withdrawn.push_back(handover.hole);
      return true;
    });
    for (std::size_t index = 0; index < city_.region_count(); ++index) {
      const auto region = static_cast<RegionId>(index);
      Answer& last = answers_[region];
      if (const auto heard = served.find(region); heard == served.end()) {
        gathered_.holes.push_back({region, span, kUnheard});
        last.unheard_since = last.unheard_since.value_or(span.from);
      } else {
        if (last.unheard_since && last.epoch == heard->second)
          gathered_.withdrawn.push_back({region, {*last.unheard_since, span.from}, kUnheard});
        last = {heard->second};
      }
    }
  }

  Gathered take(City city) {
    const std::scoped_lock lock(mutex_);
    city_ = std::move(city);
    return std::exchange(gathered_, {std::vector<Gathered::OfRegion>(city_.region_count())});
  }

 private:
  struct Last {
    std::uint64_t epoch = 0;
    std::uint32_t serial = 0;
    WallTime time;
    NodeId node{};
    std::size_t starts = 0;  // Of that node's lanes, so far.
  };

  // A change of leader that has lost nothing, unless the old leader was lost.
  struct Handover {
    Hole hole;
    Last last;
    WallTime noticed;
  };

  struct Life {
    std::set<Instant> starts;
    WallTime marked;
  };

  struct Answer {
    std::optional<Epoch> epoch;
    std::optional<WallTime> unheard_since;
  };

  void add(NodeId node, host::ArrivedReport arrival) {
    losses_.on_report(node, arrival);
    const auto segment = city_.segment_at(city_.plane().to_plane(arrival.report.position));
    if (!segment) return;
    gathered_.objects += arrival.report.objects.size() + 1;
    gathered_.regions[raw(city_.segment(*segment).region)].reports.push_back(std::move(arrival));
  }

  void add(NodeId node, const host::FeedProgress& progress) {
    losses_.on_progress(node, progress, read_clocks().mono);
    Life& life = lives_[node];
    life.starts.insert(progress.started);
    life.marked = read_clocks().wall;
  }

  void check_order(RegionId region, const Last& now, Last& last) {
    // Two leaders' scenes come over two links.
    if (now.epoch < last.epoch && now.time <= last.time) return;
    const Span between{std::min(last.time, now.time), std::max(last.time, now.time)};
    if (now.epoch != last.epoch) {
      gathered_.holes.push_back({region, between, "its leader changed"});
      if (now.epoch == last.epoch + 1 && now.serial == 1)
        handovers_.push_back({gathered_.holes.back(), last, read_clocks().wall});
    } else if (now.serial != last.serial + 1) {
      gathered_.holes.push_back({region, between, "some scenes were lost on the way here"});
    }
    last = now;
  }

  void add(NodeId node, SceneRecord record) {
    const Scene& scene = record.scene;
    if (raw(scene.segment) >= city_.segments().size())
      return gathered_.holes.push_back(
          {kNoRegion, {scene.time, scene.time + kSurveyGap}, "the map was changing"});
    const RegionId region = city_.segment(scene.segment).region;
    const Last now{raw(scene.frame) >> region::kCounterBits, record.serial, scene.time, node,
                   lives_[node].starts.size()};
    const auto [entry, is_first] = last_.try_emplace(scene.segment, now);
    if (!is_first) check_order(region, now, entry->second);
    gathered_.objects += scene.objects.size() + 1;
    gathered_.regions[raw(region)].scenes.push_back(std::move(record));
  }

  std::mutex mutex_;
  City city_;
  Gathered gathered_;
  std::map<SegmentId, Last> last_;
  std::map<RegionId, Answer> answers_;
  std::map<NodeId, Life> lives_;
  std::vector<Handover> handovers_;
  ReportLosses losses_;
  std::uint64_t lost_ = 0;
  WallTime all_heard_ = read_clocks().wall;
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
    RecordedReport& named = senders[{who.vehicle, who.group, who.make}];
    if (named.vehicle.empty())
      named = {.vehicle = registry.name_of(who.vehicle),
               .group = names.group(who.group, who.vehicle),
               .make = names.make(who.make, who.vehicle)};
    reports.push_back({named.vehicle, named.group, arrival.arrived, std::move(arrival.report), named.make,
                       who.station, who.thinned});
    take_in(arrival.arrived);
  }
  for (const SceneRecord& record : gathered.scenes) take_in(record.scene.time);
  if (span.to < span.from) return {};
  return {
      region, span, incidents::pack_reports(reports),
      incidents::pack_scenes(gathered.scenes, [&](VehicleId vehicle) { return registry.name_of(vehicle); })};
}

Served regions_served(link::OperatorClient& client, Duration timeout) {
  Served served;
  for (const auto& [node, status] : client.statuses(timeout)) {
    for (const replica::ReplicaStatus& copy : status.replicas) {
      const RegionId region = copy.route.region;
      if (contains(status.serving, region)) served[region] = std::max(served[region], copy.route.epoch);
    }
  }
  return served;
}

Served await_all_regions(link::OperatorClient& client) {
  const Instant deadline = read_clocks().mono + kPatience;
  Served served = regions_served(client, kPatience);
  while (served.size() < client.cluster()->city->region_count() && read_clocks().mono < deadline) {
    std::this_thread::sleep_for(kSurveyGap / 10);
    served.merge(regions_served(client, kSurveyGap));
  }
  return served;
}

}  // namespace

void keep_archive(const cluster::Directory& directory, const std::filesystem::path& path,
                  incidents::Limits limits, const std::function<void()>& on_started,
                  const std::function<bool()>& should_stop) {
  std::optional<Intake> intake;  // It outlives the client, whose thread calls it.
  Desk desk(directory, 0s);
  const host::Subscribe wanted{.reports = true};
  desk.client().require_any_node();
  desk.client().require_allowed(wanted);
  incidents::Archive archive(path, incidents::Archive::kWrite);
  intake.emplace(desk.city());
  desk.client().follow(wanted,
                       [&](NodeId node, link::Reply&& reply) { intake->hear(node, std::move(reply)); });
  const Instant subscribed = read_clocks().mono;
  intake->begin(subscribed, await_all_regions(desk.client()));

  std::optional<std::uint32_t> map_generation;
  const auto store = [&](Span watched, Gathered gathered) {
    const auto cluster = desk.client().cluster();
    if (std::exchange(map_generation, cluster->map_generation) != cluster->map_generation)
      archive.add_map(*cluster->city, watched.from);
    cluster::Registry& registry = desk.registry();
    std::vector<incidents::Block> blocks(gathered.regions.size());
    tbb::parallel_for(std::size_t{0}, blocks.size(), [&](std::size_t index) {
      blocks[index] = block_of(static_cast<RegionId>(index), std::move(gathered.regions[index]), registry);
    });
    std::erase_if(blocks, [](const incidents::Block& block) { return block.reports.empty(); });
    archive.add(watched, blocks, gathered.holes, limits, gathered.withdrawn);
  };
  std::future<void> storing = std::async([] {});
  Span watched{read_clocks().wall, read_clocks().wall};
  on_started();
  Instant due = read_clocks().mono + kWatch;
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(kSurveyGap);
    is_last = should_stop();
    desk.client().require_accepted();
    // A node answers after all that it sent before it was asked.
    const WallTime asked = read_clocks().wall;
    intake->account_for({watched.to, asked}, is_last ? await_all_regions(desk.client())
                                                     : regions_served(desk.client(), kSurveyGap));
    watched.to = asked;
    if (!is_last && read_clocks().mono < due) continue;
    storing.get();
    storing = std::async(std::launch::async, store, watched, intake->take(desk.city()));
    watched.from = watched.to;
    due = read_clocks().mono + kWatch;
  }
  storing.get();
}

}  // namespace harborline::console
