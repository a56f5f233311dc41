#include "calibrate/self_check.h"

#include "calibrate/accusations.h"
#include "calibrate/planted_lies.h"

namespace harborline::calibrate {
namespace {

// With less than this, a half of the make could be too small to fit.
constexpr double kLeastCheckedS = 3 * kLeastDrivenS;
// What a make's other errors leave of its budget goes to hidden trucks, which do most harm. Their bar comes
// down in steps for as long as that accuses nobody more, or no more than this share in all.
constexpr double kSpendableShare = 0.01;
constexpr float kBarStepNats = 0.5F;
constexpr int kMostBarSteps = 3;  // Each costs a replay.

// Each make's groups are dealt into two halves, which pass for two makes. Each half is then judged by the
// model of the other, so one replay tries all the traffic on models that never saw it.
class Halves {
 public:
  Halves(const City& city, const Source& source, replay::WorkerPool* pool)
      : city_(city), source_(source), pool_(pool) {}

  void fit(const Calibration& whole, const std::set<MakeId>& spared) {
    std::set<MakeId> spared_halves;
    for (const MakeId make : spared) {
      for (const bool half : {false, true})
        spared_halves.insert(make_id(name_of(whole.model.of(make).name, half)));
    }
    const judge::SensorModel fitted = calibrate(city_, dealt(), pool_, spared_halves).model;
    crossed_ = {};
    wholes_.clear();
    for (const auto& [make, model] : whole.model.makes) {
      for (const bool half : {false, true}) {
        judge::MakeModel others = fitted.of(make_id(name_of(model.name, !half)));
        if (others.name.empty()) continue;
        others.name = name_of(model.name, half);
        wholes_[make_id(others.name)] = make;
        crossed_.put(std::move(others));
      }
    }
  }

  void set_truck_bar(MakeId make, float nats) {
    for (auto& [half, model] : crossed_.makes) {
      if (wholes_[half] == make) model.bar_nats[raw(Family::kLarge)] = nats;
    }
  }

  auto accusations() { return count_accusations(city_, crossed_, dealt(), tallied(), pool_); }

 private:
  static std::string name_of(const std::string& make, bool half) { return make + (half ? "#1" : "#0"); }

  Source dealt() {
    return [this](const std::function<void(RecordedReport)>& take) {
      source_([&](RecordedReport report) {
        const Identity sender = identity_of(report);
        std::map<GroupId, bool>& groups = halves_[sender.make];
        report.make =
            name_of(report.make, groups.try_emplace(sender.group, groups.size() % 2 == 1).first->second);
        take(std::move(report));
      });
    };
  }

  Tallied tallied() const {
    return [this](const RecordedReport& report) {
      const auto found = wholes_.find(make_id(report.make));
      return found == wholes_.end() ? std::nullopt : std::optional(found->second);
    };
  }

  const City& city_;
  const Source& source_;
  replay::WorkerPool* pool_;
  std::map<MakeId, std::map<GroupId, bool>> halves_;
  judge::SensorModel crossed_;
  std::map<MakeId, MakeId> wholes_;  // Of the halves that have a model to be judged by.
};

}  // namespace

void lower_truck_bars(judge::SensorModel& model, std::map<MakeId, Accusations>& accusations,
                      const BarTrial& trial) {
  std::set<MakeId> settled;
  for (int step = 0; step < kMostBarSteps; ++step) {
    std::map<MakeId, float> bars_nats;
    for (const auto& [make, own] : model.makes) {
      const float nats = own.bar_nats[raw(Family::kLarge)];
      if (!settled.contains(make) && nats > kLeastBarNats && !own.truck_forest.empty() &&
          !is_slow_on_trucks(own) && accusations[make].is_within_budget())
        bars_nats[make] = std::max(nats - kBarStepNats, kLeastBarNats);
    }
    if (bars_nats.empty()) return;
    std::map<MakeId, Accusations> tried = trial(bars_nats);
    for (auto& [make, own] : model.makes) {
      if (bars_nats.contains(make) &&
          (tried[make].count <= accusations[make].count || tried[make].in_ten_minutes() <= kSpendableShare)) {
        own.bar_nats[raw(Family::kLarge)] = bars_nats[make];
        accusations[make] = tried[make];
      } else {
        settled.insert(make);
      }
    }
  }
}

Checked calibrate_and_check(const City& city, const Source& source, replay::WorkerPool* pool) {
  Checked checked{calibrate(city, source, pool)};
  Calibration& whole = checked.calibration;
  std::map<MakeId, Accusations> accusations;
  std::map<MakeId, PromisedCatches> catches;
  if (std::ranges::any_of(whole.driven_s, [](const auto& make) { return make.second >= kLeastCheckedS; })) {
    Halves halves(city, source, pool);
    // A floor, or a few long runs, may have cost a make its trucks for nothing.
    std::set<MakeId> spared;
    for (const auto& [make, model] : whole.model.makes) {
      if (is_slow_on_trucks(model)) spared.insert(make);
    }
    const auto try_sparing = [&] {
      halves.fit(whole, spared);
      accusations = halves.accusations();
    };
    try_sparing();
    if (std::erase_if(spared, [&](MakeId make) { return !accusations[make].is_within_budget(); }) > 0)
      try_sparing();
    if (!spared.empty()) whole = calibrate(city, source, pool, spared);
    lower_truck_bars(whole.model, accusations, [&](const std::map<MakeId, float>& bars_nats) {
      for (const auto& [make, nats] : bars_nats) halves.set_truck_bar(make, nats);
      return halves.accusations();
    });
    // No fit has seen these lies, so they try the very model that is written.
    catches = plant_lies(city, whole.model, source, pool);
  }
  for (auto& [make, model] : whole.model.makes) {
    const Findings& findings = checked.findings[make] = {accusations[make], catches[make]};
    model.has_passed = findings.safety() == Findings::kHolds;
  }
  return checked;
}

}  // namespace harborline::calibrate
