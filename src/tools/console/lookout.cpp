#include "console/lookout.h"

#include "base/contains.h"
#include "console/checked_ledger.h"
#include "console/erasures.h"
#include "console/repeat.h"
#include "diagnosis/live_diagnosis.h"
#include "model/unbound.h"

namespace harborline::console {
namespace {

constexpr Duration kExaminationGap = 200ms;
// Reports that wait to be examined, which is about 200 MB. Later ones are left out, and counted.
constexpr std::size_t kMostWaiting = 100'000;
// Each region's leader tells its load once a second.
constexpr Duration kLongestSilence = 3s;

std::string key_of(VehicleId vehicle) { return std::to_string(raw(vehicle)); }

}  // namespace

Lookout::Lookout(const cluster::Directory& directory, Desk& desk, Reports reports,
                 std::vector<RegionId> regions)
    : desk_(desk),
      reports_(reports),
      regions_(std::move(regions)),
      diagnosis_(std::make_unique<diagnosis::LiveDiagnosis>()),
      feed_(directory) {
  feed_.follow({.regions = regions_,
                .objects = false,
                .reports = reports == Reports::kExamined,
                .stored_since = read_clocks().wall - WeightBook::kLately,
                .no_stored_events = true},
               [this](NodeId, link::Reply&& reply) { hear(std::move(reply)); });
  examiner_ = repeat(kExaminationGap, [this] { examine(); });
}

Lookout::~Lookout() = default;

void Lookout::hear(link::Reply&& reply) {
  const std::scoped_lock lock(mutex_);
  const Instant now = read_clocks().mono;
  const Record* record = std::get_if<Record>(&reply);
  if (const auto* scene = std::get_if<SceneRecord>(record)) book_.hear(*scene, now);
  if (const auto* load = std::get_if<LoadRecord>(record)) regions_heard_[load->region] = now;
  if (const auto* flag = std::get_if<FlagRecord>(record)) book_.hear(*flag, now);
  if (const auto* event = std::get_if<FlagEvent>(record)) book_.hear(*event);
  auto* arrival = std::get_if<host::ArrivedReport>(&reply);
  if (arrival == nullptr) return;
  if (!is_unbound(arrival->sender.vehicle))
    last_reports_[arrival->sender.vehicle] = {now, arrival->arrived, arrival->report.position};
  if (waiting_.size() >= kMostWaiting) {
    ++unexamined_;
    return;
  }
  waiting_.push_back({.vehicle = key_of(arrival->sender.vehicle),
                      .arrives = arrival->arrived,
                      .report = std::move(arrival->report),
                      .station = arrival->sender.station,
                      .thinned = arrival->sender.thinned});
}

void Lookout::examine() {
  std::unique_lock lock(mutex_);
  std::vector<RecordedReport> reports = std::exchange(waiting_, {});
  absl::erase_if(last_reports_, [now = read_clocks().mono](const auto& item) {
    return now - item.second.heard > WeightBook::kLately;
  });
  lock.unlock();
  const std::scoped_lock turn(diagnosis_turn_);
  diagnosis_->add(std::move(reports));
}

std::vector<RegionId> Lookout::silent_regions() {
  const std::size_t count = desk_.city().region_count();
  const std::scoped_lock lock(mutex_);
  const Instant now = read_clocks().mono;
  std::erase_if(regions_heard_, [&](const auto& item) { return now - item.second > kLongestSilence; });
  std::vector<RegionId> silent;
  for (std::size_t index = 0; index < count; ++index) {
    const auto region = static_cast<RegionId>(index);
    if ((regions_.empty() || contains(regions_, region)) && !regions_heard_.contains(region))
      silent.push_back(region);
  }
  return silent;
}

std::size_t Lookout::look_up() {
  std::unique_lock lock(mutex_);
  const std::vector<VehicleId> wanted = book_.to_look_up(read_clocks().mono);
  lock.unlock();
  const auto dossiers = dossiers_of(wanted, desk_);
  lock.lock();
  for (const auto& [vehicle, dossier] : dossiers) book_.take_stamp(vehicle, dossier.stamp());
  return wanted.size() - dossiers.size();
}

std::vector<Standing> Lookout::standings() {
  std::unique_lock lock(mutex_);
  std::vector<Standing> standings = book_.standings(read_clocks().mono);
  lock.unlock();
  const Erasures erased(*desk_.client().cluster());
  std::erase_if(standings, [&](const Standing& one) {
    return is_unbound(one.vehicle) || erased.covers(one.vehicle, one.time);
  });
  return standings;
}

std::vector<Standing> Lookout::standings_with(const std::function<bool(VehicleId)>& is_faulty) {
  std::vector<Standing> all = standings();
  std::unique_lock lock(mutex_);
  auto unshown = last_reports_;
  lock.unlock();
  for (const Standing& standing : all) unshown.erase(standing.vehicle);
  const City city = desk_.city();
  const Erasures erased(*desk_.client().cluster());
  for (const auto& [vehicle, last] : unshown) {
    if (is_faulty(vehicle) && !erased.covers(vehicle, last.arrived))
      all.push_back(
          {vehicle, std::nullopt, Cause::kOverdue, last.arrived, city.plane().to_plane(last.position)});
  }
  return all;
}

Json Lookout::list(const FlagFilter& filter) {
  std::unique_lock turn(diagnosis_turn_);
  const std::map<std::string, diagnosis::Verdict> faults = diagnosis_->faults();
  turn.unlock();
  const std::size_t unchecked = look_up();
  Presenter presenter(desk_);
  std::size_t heard = 0;
  // Those with no weight come first.
  std::map<std::pair<bool, std::string>, Json> listed;
  for (const Standing& standing :
       standings_with([&](VehicleId vehicle) { return faults.contains(key_of(vehicle)); })) {
    Json json = presenter.standing(standing);
    if (!filter.accepts(json)) continue;
    ++heard;
    const auto fault = faults.find(key_of(standing.vehicle));
    const bool is_faulty = fault != faults.end();
    // The lesser faults are `diagnose`'s to name, until they cost a vehicle its weight.
    if (!standing.cause && (!is_faulty || fault->second.kind == diagnosis::Fault::kOther)) continue;
    json["fault"] = is_faulty ? Json(name_of(fault->second.kind)) : Json();
    json["finding"] = is_faulty ? Json(fault->second.fault) : Json();
    const std::string name = json["vehicle"];
    listed[{!standing.cause, name}] = std::move(json);
  }
  Json answer{{"vehicles", Json::array()},
              {"heard", heard},
              {"watched_s", std::round(10 * seconds(read_clocks().mono - began_)) / 10},
              {"examined", reports_ == Reports::kExamined},
              {"unchecked_vehicles", unchecked},
              {"silent_regions", Json::array()}};
  for (auto& [order, json] : listed) answer["vehicles"].push_back(std::move(json));
  for (const RegionId region : silent_regions()) answer["silent_regions"].push_back(region_name(region));
  const std::scoped_lock lock(mutex_);
  answer["unexamined_reports"] = unexamined_;
  return answer;
}

}  // namespace harborline::console
