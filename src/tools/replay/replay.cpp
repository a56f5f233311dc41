#include "replay/replay.h"

#include "base/cores.h"
#include "region/rhythm.h"

namespace harborline::replay {
namespace {

// Also how long mail takes between regions. Every beat of a region falls on a step's end.
constexpr Duration kStep = 10ms;
// By this long after the last report every dossier is parked, and the rest of a gap can be passed over.
constexpr Duration kSettled = region::kParkAfter + 2s;
// Long enough for the last report to reach its neighbours, a commit and a frame.
constexpr Duration kRunOut = 2 * region::kRound;
// A step with fewer reports and regions than this takes less time than handing it round would.
constexpr std::size_t kLeastToShare = 6;
// Bounds memory when a recording puts very many reports in one step.
constexpr std::size_t kMostQueued = 1 << 15;
// One each to parse, to fuse and to write, and more for many regions, until the busiest region sets the pace.
constexpr std::size_t kLeastThreads = 3;
constexpr std::size_t kRegionsPerThread = 4;
constexpr std::size_t kMostThreads = 16;
// So far may an object go before it is listed again.
constexpr float kStrayM = 30;

}  // namespace

std::size_t threads_for(const City& city) {
  return std::min({kLeastThreads + city.region_count() / kRegionsPerThread, kMostThreads, available_cores()});
}

Replay::Replay(const City& city, const judge::SensorModel& model, judge::ObserverMaker make_observer,
               WorkerPool* pool, Term term)
    : city_(city), model_(model), make_observer_(std::move(make_observer)), pool_(pool), term_(term) {}

void Replay::count_malformed() { ++malformed_; }

void Replay::finish() {
  if (runners_.empty()) return;
  advance_to(last_arrival_ + kRunOut);
  for (const auto& runner : runners_) {
    runner->region().publish_load(runner->now());
    collect(*runner);
  }
}

void Replay::start(WallTime time) {
  last_arrival_ = time;
  step_ends_ = time + kStep;
  // Building areas is the slow part.
  for_each(city_.region_count(), true,
           [&](std::size_t id) { city_.tracked_area(static_cast<RegionId>(id)); });
  for (std::size_t id = 0; id < city_.region_count(); ++id)
    runners_.push_back(std::make_unique<RegionRunner>(city_, model_, static_cast<RegionId>(id), time,
                                                      make_observer_, term_));
  for (const auto& runner : runners_) runner->with_ground = with_ground_;
}

void Replay::feed(RecordedReport report) {
  if (runners_.empty()) start(report.arrives);
  if (report.arrives > last_arrival_) {
    advance_to(report.arrives);
    last_arrival_ = report.arrives;
  }
  if (++queued_ > kMostQueued) step(last_arrival_);

  // An unbound sender may have any name, and is never the vehicle of that name.
  Identity unbound;
  const std::size_t known = enrolled_.size();
  Identity& sender = report.is_unbound ? unbound : enrolled_[report.vehicle];
  const bool is_new = report.is_unbound || enrolled_.size() > known;
  if (is_new) {
    sender = identity_of(report);
    const auto segment = city_.segment_at(city_.plane().to_plane(report.report.position));
    steering_[sender.vehicle] = segment ? city_.segment(*segment).region : RegionId{};
  }
  RegionRunner& runner = *runners_[raw(steering_[sender.vehicle])];
  for (; malformed_ > 0; --malformed_) runner.region().count_refusal(Refusal::kMalformed);
  if (report.report.is_cut_short) mark_reach_of(report.report);
  runner.arrivals.push_back({last_arrival_, sender, std::move(report.report)});
}

// A cluster is told of these roads by its gateway.
void Replay::mark_reach_of(const Report& cut_short) {
  float reach_m = cut_short.range_m;
  for (const Detection& object : cut_short.objects) reach_m = std::max(reach_m, norm(object.offset));
  // That is such a word, as it was recorded, and concerns one road.
  if (reach_m == 0) return;
  const Vec2 place = city_.plane().to_plane(cut_short.position);
  for (const auto& runner : runners_) {
    for (const SegmentId segment : city_.segments_of(runner->id())) {
      if (city_.scene_area(segment).comes_within(reach_m + kStrayM, place))
        runner->note_cut_list(segment, last_arrival_);
    }
  }
}

void Replay::advance_to(WallTime time) {
  for (; step_ends_ < time; step_ends_ += kStep) {
    step(step_ends_);
    if (step_ends_ - last_arrival_ > kSettled && time - step_ends_ > 1s) {
      step_ends_ += std::chrono::floor<std::chrono::seconds>(time - step_ends_ - kStep);
      for (const auto& runner : runners_) runner->skip_to(step_ends_);
    }
  }
}

void Replay::step(WallTime until) {
  busy_.clear();
  for (const auto& runner : runners_) {
    if (runner->has_work_by(until)) busy_.push_back(runner.get());
  }
  // The step lasts at least as long as its busiest region takes, so that one starts first.
  busiest_first_ = busy_;
  std::ranges::sort(busiest_first_, std::greater{}, &RegionRunner::backlog);
  for_each(busy_.size(), queued_ + busy_.size() >= kLeastToShare,
           [&](std::size_t index) { busiest_first_[index]->run(until); });
  queued_ = 0;
  for (RegionRunner* runner : busy_) collect(*runner);
}

void Replay::for_each(std::size_t count, bool is_worth_sharing, absl::FunctionRef<void(std::size_t)> work) {
  if (pool_ != nullptr && is_worth_sharing) return pool_->step(count, work);
  for (std::size_t index = 0; index < count; ++index) work(index);
}

void Replay::collect(RegionRunner& runner) {
  for (RegionRunner::Mail& mail : runner.outbox)
    runners_[raw(mail.peer)]->inbox.push_back({runner.id(), std::move(mail.message)});
  for (const auto& [vehicle, region] : runner.steered) steering_[vehicle] = region;
  for (auto& [region, arrival] : runner.misdirected) {
    steering_[arrival.sender.vehicle] = region;
    runners_[raw(region)]->arrivals.push_back(std::move(arrival));
  }
  std::move(runner.records.begin(), runner.records.end(), std::back_inserter(records_));
  runner.outbox.clear();
  runner.steered.clear();
  runner.misdirected.clear();
  runner.records.clear();
}

std::array<std::uint64_t, kRefusalNames.size()> Replay::refusals() const {
  std::array<std::uint64_t, kRefusalNames.size()> total{};
  total[raw(Refusal::kMalformed)] = malformed_;
  for (const auto& runner : runners_) {
    for (std::size_t cause = 0; cause < total.size(); ++cause)
      total[cause] += runner->counters().refused[cause];
  }
  return total;
}

}  // namespace harborline::replay
