#include "check/checker.h"

#include <oneapi/tbb/parallel_for.h>

#include "base/overloaded.h"
#include "check/ground_check.h"

namespace harborline::check {
namespace {

// Bounds memory when times make no sense. Two seconds of 40,000 vehicles' reports and deliveries fit.
constexpr std::size_t kMaxWaiting = 2'000'000;
// Truth may be made well ahead of the log, but must not pile up where the log has no scenes.
constexpr Duration kMaxTruthLead = 10s;
// They take some milliseconds, which pays for their threads.
constexpr std::size_t kStepsInBatch = 16384;
// More would wait for the check of the truth, which is one.
constexpr std::size_t kMostCoverChecks = 6;

}  // namespace

WallTime time_of(const Record& record) {
  return std::visit(Overloaded{[](const SceneRecord& scene) { return scene.scene.time; },
                               [](const auto& other) { return other.time; }},
                    record);
}

Checker::Checker(City city, Options options, std::size_t cores)
    : city_(std::move(city)), summary_{.options = std::move(options)}, has_threads_(cores > 1) {
  const std::size_t parts = std::clamp<std::size_t>(cores / 2, 1, kMostCoverChecks);
  for (std::size_t part = 0; part < parts; ++part)
    covers_.emplace_back(city_, summary_.options, Part{part, parts});
}

void Checker::add(Record record) {
  const WallTime time = time_of(record);
  // A report's own time may be false, so only the service's times move the checks on.
  const bool moves_on = !std::holds_alternative<DeliveryRecord>(record);
  hold(time, std::move(record));
  while (moves_on && waiting_.begin()->first.first < time - kMaxDisorder) release_first();
}

void Checker::add(TruthFrame frame) {
  const WallTime time = frame.time;
  hold(time, std::move(frame));
  while (waiting_.begin()->first.first < time - kMaxTruthLead) release_first();
}

void Checker::add(const RecordedReport& report) {
  Claims claims(report, city_.plane());
  name(claims.vehicle, report.vehicle);
  // A first report follows none, so it is given the interval to the second, which comes while it is held.
  if (const auto [first, is_new] = first_arrivals_.try_emplace(claims.vehicle, claims.arrives); !is_new)
    last_arrivals_.try_emplace(claims.vehicle, first->second - (claims.arrives - first->second));
  hold(report.arrives, std::move(claims));
}

void Checker::name(VehicleId vehicle, std::string_view name) { names_.try_emplace(vehicle, name); }

void Checker::hold(WallTime time, Event event) {
  if (waiting_.size() == kMaxWaiting) release_first();
  const std::size_t kind = event.index();
  waiting_.emplace(std::pair{time, kind}, std::move(event));
}

void Checker::release_first() {
  auto first = waiting_.extract(waiting_.begin());
  gathered_.emplace_back(first.key().first);
  std::visit([this](auto& event) { take(std::move(event)); }, first.mapped());
  if (!has_threads_ || gathered_.size() >= kStepsInBatch) start_steps();
}

void Checker::start_steps() {
  await_steps();
  running_.swap(gathered_);
  const auto start = [this](auto& check) {
    if (!has_threads_) return run_steps(check);
    runs_.push_back(std::async(std::launch::async, [this, &check] { run_steps(check); }));
  };
  start(truth_);
  std::ranges::for_each(covers_, start);
  gathered_.clear();
}

void Checker::await_steps() {
  for (std::future<void>& run : std::exchange(runs_, {})) run.get();
}

void Checker::run_steps(CoverCheck& cover) const {
  const Overloaded run{[&](WallTime time) { cover.advance_to(time); }, [](const TruthFrame& /*frame*/) {},
                       [&](const Claimed& claimed) { cover.add(claimed.claims); },
                       [&](const Shown& shown) { cover.add(shown.record, shown.objects); },
                       [&](const DeliveryRecord& delivery) { cover.add(delivery); }};
  for (const Step& step : running_) std::visit(run, step);
}

void Checker::run_steps(TruthCheck& truth) {
  const TruthCheck::Matches* matched = nullptr;
  const Overloaded run{[](WallTime /*time*/) {}, [&](TruthFrame& frame) { truth.add(std::move(frame)); },
                       [&](const Claimed& claimed) { truth.add(claimed.claims, claimed.honest, *matched); },
                       [&](const Shown& shown) { truth.add(shown.record, *shown.objects); },
                       [](const DeliveryRecord& /*delivery*/) {}};
  const auto is_frame = [](const Step& step) { return std::holds_alternative<TruthFrame>(step); };
  for (std::span<Step> left(running_); !left.empty();) {
    // Reports up to the next frame are matched against the same truth.
    const std::size_t count =
        std::min<std::size_t>(std::ranges::find_if(left, is_frame) - left.begin() + 1, left.size());
    matches_.resize(std::max(matches_.size(), count));
    const auto match = [&](std::size_t index) {
      if (const auto* claimed = std::get_if<Claimed>(&left[index]))
        matches_[index] = truth.match(*claimed->claims);
    };
    if (count == 1) {
      match(0);
    } else {
      tbb::parallel_for(std::size_t{0}, count, match);
    }
    for (std::size_t index = 0; index < count; ++index) {
      matched = &matches_[index];
      std::visit(run, left[index]);
    }
    left = left.subspan(count);
  }
}

void Checker::take(Record&& record) {
  const auto take_scene = [this](SceneRecord& scene) {
    ++summary_.scenes;
    summary_.degraded_scenes += scene.scene.degraded ? 1 : 0;
    summary_.truncated_scenes += scene.scene.truncated ? 1 : 0;
    if (scene.scene.time >= warm_from_) summary_.truncated_when_warm.add(scene.scene.truncated);
    frames_.add(scene.scene);
    trust_.add(scene);
    if (auto fault = fault_in_ground(scene))
      summary_.breaches.add(Breach::kFalseGround, {scene.scene.time, {}, std::move(*fault)});
    auto objects = std::make_shared<const SceneObjects>(scene.scene.objects, scene.scene.time);
    gathered_.emplace_back(Shown{std::move(scene), std::move(objects)});
  };
  const auto take_flag = [this](const FlagRecord& flag) {
    ++summary_.flags;
    trust_.add(flag);
  };
  const auto take_load = [this](const LoadRecord& load) {
    summary_.load.merge(
        {1, load.pairs, load.sums, load.second_tier, load.refused, load.pairs, load.sums, load.second_tier});
  };
  const auto take_delivery = [this](const DeliveryRecord& delivery) {
    deliveries_.add(delivery);
    gathered_.emplace_back(delivery);
    if (delivery.latency)
      frames_.add(delivery, *delivery.latency, trust_.role_of(delivery.vehicle) != Role::kLiar);
  };
  const auto take_event = [this](const FlagEvent& event) { trust_.add(event); };
  std::visit(Overloaded{take_scene, take_flag, take_load, take_delivery, take_event}, record);
}

void Checker::take(TruthFrame&& frame) {
  for (const TrueVehicle& vehicle : frame.joined) {
    name(vehicle_id(vehicle.name), vehicle.name);
    trust_.cast(vehicle_id(vehicle.name), vehicle.liar ? Role::kLiar : Role::kHonest, vehicle.thinned);
  }
  deliveries_.set_hot(frame.hot);
  gathered_.emplace_back(std::move(frame));
}

void Checker::take(Claims&& claims) {
  if (claims.thinned) trust_.cast(claims.vehicle, Role::kUnknown, true);
  WallTime& last = last_arrivals_.try_emplace(claims.vehicle, claims.arrives).first->second;
  claims.allow_for_interval(claims.arrives - std::exchange(last, claims.arrives));
  const bool honest = trust_.role_of(claims.vehicle) == Role::kHonest;
  gathered_.emplace_back(Claimed{std::make_shared<const Claims>(std::move(claims)), honest});
}

Summary Checker::finish() {
  while (!waiting_.empty()) release_first();
  start_steps();
  await_steps();
  for (CoverCheck& cover : covers_) summary_.merge(cover.finish());
  summary_.merge(truth_.finish());
  trust_.finish();
  deliveries_.finish();
  summary_.names = table_of(names_);
  return std::move(summary_);
}

}  // namespace harborline::check
