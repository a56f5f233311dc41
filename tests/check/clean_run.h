// A short, faultless run, for tests to spoil.
#pragma once

#include "check/checker.h"
#include "check/score.h"

namespace harborline::check {

// Four vehicles stand round a truck for 6 s. "liar" hides it from 1 s, and is flagged at 3 s.
struct CleanRun {
  static constexpr int kSteps = 60;
  static constexpr int kLieStep = 10;
  static constexpr int kFlagStep = 30;
  static constexpr std::size_t kLiar = 3;
  static constexpr std::array<std::string_view, 4> kNames{"a", "b", "c", "liar"};
  static constexpr Vec2 kTruck{20, 3};

  static WallTime time_at(int step) { return WallTime{1'800'000'000s} + step * kTruthStep; }

  CleanRun();

  std::optional<Stamp>& stamp(int step, std::size_t vehicle) { return scenes[step].vehicles[vehicle].stamp; }
  DeliveryRecord& delivery(int step, std::size_t vehicle) {
    return deliveries[step * kNames.size() + vehicle];
  }
  std::vector<Record> log() const;
  Summary summary() const;
  // The name of each kind of breach in it.
  std::vector<std::string_view> breaches() const;

  City city;
  Options options;
  std::vector<SceneRecord> scenes;
  std::vector<FlagRecord> flags;
  std::vector<FlagEvent> events;
  std::vector<DeliveryRecord> deliveries;
  std::vector<TruthFrame> truth;
  std::vector<RecordedReport> reports;
};

std::vector<std::string_view> names_of_breaches(const Summary& summary);

}  // namespace harborline::check
