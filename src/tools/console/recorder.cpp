#include "console/recorder.h"

#include <thread>

#include "admin/vouching.h"
#include "base/contains.h"
#include "base/error.h"
#include "cluster/makes.h"
#include "console/arrival_order.h"
#include "console/enrolled_names.h"
#include "console/report_losses.h"
#include "model/unbound.h"
#include "records/report_reader.h"
#include "records/report_writer.h"
#include "region/admission.h"

namespace harborline::console {
namespace {

constexpr Duration kWriteGap = 100ms;
// Between surveys of the nodes, and how long each waits. Both must fit well within a failover.
constexpr Duration kSurveyGap = 500ms;
// Lines that wait for the file. Past this, as when a pipe's reader stalls, reports are lost and memory is
// not.
constexpr std::uint64_t kMostWaitingBytes = std::uint64_t{1} << 30;

// A region's own name comes first, since a segment's region can always be given by that.
RegionId region_for(const City& city, const std::string& name) {
  for (std::size_t index = 0; index < city.region_count(); ++index) {
    if (const auto region = static_cast<RegionId>(index); name == region_name(region)) return region;
  }
  const auto segment = city.segment_named(name);
  return segment ? city.segment(*segment).region : admin::region_named(city, name);
}

MakeId make_named(cluster::Registry& registry, const std::string& name) {
  const MakeId make = make_id(registry.make_as_enrolled(name));
  for (const auto& [vehicle, enrolment] : registry.all()) {
    if (enrolment.identity().make == make) return make;
  }
  if (name == cluster::kDefaultMakeName) return kDefaultMake;
  throw Error("no vehicle is enrolled with the make '{}'", name);
}

// Takes reports on the client's thread, and gives lines to the one that writes.
class Intake {
 public:
  Intake(cluster::Registry& registry, std::uint64_t max_bytes)
      : registry_(registry), names_(registry), max_bytes_(max_bytes) {}

  void add(NodeId node, host::ArrivedReport arrival) {
    const Identity& sender = arrival.sender;
    ArrivalOrder::Line line{arrival.arrived, sender.vehicle, arrival.report.measured};
    line.fingerprint = region::name_of(arrival.report).fingerprint;
    const RecordedReport recorded =
        is_unbound(sender.vehicle)
            ? unbound_report(sender.vehicle, arrival.arrived, std::move(arrival.report))
            : RecordedReport{registry_.name_of(sender.vehicle),
                             names_.group(sender.group, sender.vehicle),
                             arrival.arrived,
                             std::move(arrival.report),
                             names_.make(sender.make, sender.vehicle),
                             sender.station,
                             sender.thinned,
                             sender.profile};
    records::append_report(recorded, line.text);
    const std::size_t size = line.text.size();

    const std::scoped_lock lock(mutex_);
    recorded_.full |= !closed_ && recorded_.bytes + size > max_bytes_;
    if (closed_ || recorded_.full) return;
    losses_.on_report(node, arrival);
    const auto fate = recorded_.bytes - bytes_taken_ > kMostWaitingBytes
                          ? ArrivalOrder::Fate::kTooLate
                          : order_.add(std::move(line), read_clocks().mono);
    recorded_.lost += fate == ArrivalOrder::Fate::kTooLate ? 1 : 0;
    if (fate != ArrivalOrder::Fate::kKept) return;
    ++recorded_.reports;
    recorded_.bytes += size;
    if (!is_unbound(sender.vehicle)) recorded_.vehicles.insert(sender.vehicle);
  }

  // Gives `note` the count of losses, unless the recording has ended.
  void account(const auto& note) {
    const std::scoped_lock lock(mutex_);
    if (!closed_ && !recorded_.full) note(losses_);
  }

  std::vector<std::string> take_due(Instant now) {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> lines = order_.take_due(now);
    for (const std::string& line : lines) bytes_taken_ += line.size();
    return lines;
  }

  bool is_full() {
    const std::scoped_lock lock(mutex_);
    return recorded_.full;
  }

  Recorded close(const cluster::Cluster& cluster) {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    recorded_.lost += losses_.count();
    for (const NodeId node : losses_.unaccounted()) recorded_.unaccounted.push_back(cluster.find(node)->name);
    return recorded_;
  }

 private:
  cluster::Registry& registry_;
  EnrolledNames names_;
  const std::uint64_t max_bytes_;
  std::mutex mutex_;
  ArrivalOrder order_;
  ReportLosses losses_;
  Recorded recorded_;
  std::uint64_t bytes_taken_ = 0;
  bool closed_ = false;
};

// Each node that answers first says how many reports it has taken. False if a silent one may be serving a
// region that is wanted.
bool survey(link::OperatorClient& client, std::span<const RegionId> wanted, Intake& intake) {
  const Instant asked = read_clocks().mono;
  const auto statuses = client.statuses(kSurveyGap);
  const auto cluster = client.cluster();
  std::set<NodeId> silent;
  std::set<NodeId> revoked;
  std::set<RegionId> served;
  std::map<NodeId, bool> serves;
  for (const cluster::Node& node : cluster->nodes) {
    if (const auto found = statuses.find(node.id); found != statuses.end()) {
      served.insert(found->second.serving.begin(), found->second.serving.end());
      serves[node.id] = std::ranges::any_of(
          found->second.serving, [&](RegionId one) { return wanted.empty() || contains(wanted, one); });
    } else {
      (node.is_revoked() ? revoked : silent).insert(node.id);
    }
  }
  const bool all_heard =
      wanted.empty() ? served.size() >= cluster->city->region_count()
                     : std::ranges::all_of(wanted, [&](RegionId one) { return served.contains(one); });
  intake.account([&](ReportLosses& losses) {
    losses.on_survey({asked, silent, revoked, serves, all_heard}, read_clocks().mono);
  });
  return all_heard || silent.empty();
}

}  // namespace

Recorded record(const cluster::Directory& directory, const RecordingPlan& plan,
                const std::function<void()>& on_started, const std::function<bool()>& should_stop) {
  std::optional<Intake> intake;  // It outlives the client, whose thread calls it.
  Desk desk(directory, 0s);
  if (plan.needs_a_node) desk.client().require_any_node();
  host::Subscribe wanted{.scenes = false, .reports = true, .unbound_reports = plan.makes.empty()};
  desk.client().require_allowed(wanted);
  for (const std::string& name : plan.regions) wanted.regions.push_back(region_for(desk.city(), name));
  for (const std::string& name : plan.makes) wanted.makes.push_back(make_named(desk.registry(), name));

  auto file = plan.take ? std::nullopt : std::optional<OutputFile>(plan.out);
  const auto write_due = [&](Instant now) {
    RecordedReport recorded;
    for (const std::string& line : intake->take_due(now)) {
      if (file) {
        file->write(line);
      } else {
        records::parse_report({line}, recorded);
        plan.take(recorded);
      }
    }
    if (file) file->flush();
  };
  intake.emplace(desk.registry(), plan.max_bytes);
  desk.client().follow(wanted, [&](NodeId node, link::Reply&& reply) {
    if (auto* arrival = std::get_if<host::ArrivedReport>(&reply)) intake->add(node, std::move(*arrival));
    if (const auto* progress = std::get_if<host::FeedProgress>(&reply))
      intake->account([&](ReportLosses& losses) { losses.on_progress(node, *progress, read_clocks().mono); });
  });
  intake->account([](ReportLosses& losses) { losses.begin(read_clocks().mono); });
  on_started();
  const Instant end = read_clocks().mono + plan.duration;
  for (Instant next_survey; read_clocks().mono < end && !intake->is_full() && !should_stop();) {
    std::this_thread::sleep_for(kWriteGap);
    write_due(read_clocks().mono);
    desk.registry();  // Takes in the names of vehicles that were enrolled meanwhile.
    if (read_clocks().mono < next_survey) continue;
    survey(desk.client(), wanted.regions, *intake);
    next_survey = read_clocks().mono + kSurveyGap;
  }
  // The last count shows what was lost at the very end. A failover that is under way gets time to finish.
  const Instant latest = read_clocks().mono + ReportLosses::kLongestFailover + kSurveyGap;
  while (!intake->is_full() && !survey(desk.client(), wanted.regions, *intake) && read_clocks().mono < latest)
    std::this_thread::sleep_for(kWriteGap);
  Recorded recorded = intake->close(*desk.client().cluster());
  write_due(Instant::max());
  if (file) file->finish();
  // Nodes end the subscription of an operator who has lost the role, and yet answer surveys.
  desk.client().require_allowed(wanted);
  return recorded;
}

}  // namespace harborline::console
