#include "diagnosis/diagnosis.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "diagnosis/clock.h"
#include "diagnosis/live_diagnosis.h"

namespace harborline::diagnosis {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

using Spoil = std::function<void(RecordedReport&)>;

// Traffic on a ring road of two lanes, with people standing beside it, and noisy sensors.
class Ring {
 public:
  explicit Ring(int connected, int tenths_apart = 1, bool first_is_a_pole = false)
      : connected_(connected), tenths_apart_(tenths_apart), first_is_a_pole_(first_is_a_pole) {}

  std::vector<RecordedReport> recording_of(const Spoil& spoil, int tenths = 400) {
    std::vector<RecordedReport> recording;
    for (int step = 0; step < tenths; step += tenths_apart_) {
      for (int car = 0; car < connected_; ++car) {
        recording.push_back(report_of(car, static_cast<float>(step) / 10 + static_cast<float>(car) / 100));
        if (car == 0) spoil(recording.back());
      }
    }
    std::ranges::stable_sort(recording, {}, &RecordedReport::arrives);
    return recording;
  }

  // What is said of the fleet when vehicle 0 is spoilt, as "vehicle check: fault".
  std::vector<std::string> faults(const Spoil& spoil) {
    Diagnosis diagnosis;
    for (const RecordedReport& recorded : recording_of(spoil)) diagnosis.add(recorded);
    std::vector<std::string> found;
    for (const auto& [vehicle, checks] : diagnosis.results()) {
      for (const auto& [name, verdict] : checks) {
        if (!verdict.fault.empty()) found.push_back(vehicle + " " + name + ": " + verdict.fault);
      }
    }
    return found;
  }

 private:
  static constexpr int kCars = 14;

  static constexpr int kPeople = 12;

  Vec2 place_of(int car, float time_s) const {
    if (car == 0 && first_is_a_pole_) return {5, 55};
    const auto index = static_cast<float>(car);
    return direction_of(index * 97 + time_s * (car % 2 == 0 ? 9.0F : -11.0F)) *
           (car % 2 == 0 ? 60.0F : 64.0F);
  }
  Vec2 velocity_of(int car, float time_s) const {
    return (place_of(car, time_s + 0.05F) - place_of(car, time_s - 0.05F)) * 10;
  }

  Vec2 noise() { return {error_(random_), error_(random_)}; }

  RecordedReport report_of(int car, float time_s) {
    const WallTime time = WallTime{1799150000s} + from_seconds(time_s);
    const Vec2 velocity = velocity_of(car, time_s);
    Report report{time, plane_.to_lat_lon(place_of(car, time_s) + noise() * 0.3F), heading_of(velocity),
                  norm(velocity)};
    for (int other = 0; other < kCars; ++other) {
      const Vec2 offset = place_of(other, time_s) - place_of(car, time_s);
      if (other == car || (other == 0 && first_is_a_pole_) || norm(offset) > report.range_m) continue;
      const Vec2 motion = velocity_of(other, time_s);
      report.objects.push_back(
          {other, ObjectClass::kCar, offset + noise(), motion + noise(), heading_of(motion)});
    }
    for (int person = 0; person < kPeople; ++person) {
      const Vec2 offset = direction_of(static_cast<float>(person) * 30) * 72 - place_of(car, time_s);
      if (norm(offset) < 50)
        report.objects.push_back({kCars + person, ObjectClass::kPedestrian, offset + noise(), noise()});
    }
    return {"v" + std::to_string(car), "", time, report};
  }

  int connected_;
  int tenths_apart_;
  bool first_is_a_pole_;
  Plane plane_{{53.54, 9.97}};
  std::mt19937 random_{5};
  std::normal_distribution<float> error_{0, 0.25F};
};

Spoil axes(const std::function<Vec2(Vec2, float heading_deg)>& change) {
  return [change](RecordedReport& recorded) {
    for (Detection& object : recorded.report.objects) {
      object.offset = change(object.offset, recorded.report.heading_deg);
      object.velocity = change(object.velocity.value_or(Vec2{}), recorded.report.heading_deg);
    }
  };
}

Spoil offsets(const std::function<Vec2(const Detection&, Vec2 forward)>& change) {
  return [change](RecordedReport& recorded) {
    for (Detection& object : recorded.report.objects)
      object.offset = change(object, direction_of(recorded.report.heading_deg));
  };
}

const Spoil kSwap = axes([](Vec2 v, float) { return Vec2{v.y, v.x}; });

TEST(Diagnosis, ASoundFleetHasNoFaults) {
  EXPECT_THAT(Ring(8).faults([](RecordedReport&) {}), IsEmpty());
}

Spoil between(Duration from, Duration to, const Spoil& spoil) {
  return [=](RecordedReport& recorded) {
    const Duration time = recorded.arrives - WallTime{1799150000s};
    if (from <= time && time < to) spoil(recorded);
  };
}

Spoil freeze(bool to_the_ground) {
  return [to_the_ground, last = std::optional<Report>()](RecordedReport& recorded) mutable {
    if (!last) last = recorded.report;
    recorded.report.objects = last->objects;
    for (Detection& object : to_the_ground ? std::span(recorded.report.objects) : std::span<Detection>())
      object.offset += Plane(recorded.report.position).to_plane(last->position);
  };
}

const Spoil kDie = [](RecordedReport& recorded) { recorded.report.objects.clear(); };

TEST(Diagnosis, AFrozenSensorIsNamedAsThatAndNothingElse) {
  for (const bool to_the_ground : {false, true}) {
    EXPECT_THAT(Ring(8).faults(between(10s, 40s, freeze(to_the_ground))),
                ElementsAre(StartsWith("v0 frozen: it repeats one list")));
  }
}

TEST(Diagnosis, ASensorThatStallsForASecondIsNotFrozen) {
  EXPECT_THAT(Ring(8).faults(between(10s, 11s, freeze(false))), IsEmpty());
}

TEST(Diagnosis, ASensorThatDiesPartwayIsNamed) {
  EXPECT_THAT(Ring(8).faults(between(20s, 40s, kDie)),
              ElementsAre(StartsWith("v0 reach: it has come to list nothing at all")));
}

TEST(LiveDiagnosis, AFaultIsNamedAfterALongSoundDriveAndDroppedOnceMended) {
  const Spoil turn = axes([](Vec2 v, float) { return turned_clockwise(v, 7); });
  LiveDiagnosis diagnosis;
  std::map<int, std::map<std::string, Verdict>> by_second;
  const std::vector<RecordedReport> recording = Ring(8).recording_of(between(70s, 110s, turn), 1700);
  for (int second = 0; second < 170; ++second) {
    const auto reports = std::span(recording).subspan(80 * static_cast<std::size_t>(second), 80);
    diagnosis.add({reports.rbegin(), reports.rend()});
    by_second[second] = diagnosis.faults();
  }
  EXPECT_THAT(by_second[69], IsEmpty());
  for (int second = 100; second <= 110; ++second) {
    ASSERT_THAT(by_second[second], ElementsAre(testing::Key("v0")));
    EXPECT_EQ(by_second[second]["v0"].kind, Fault::kTurned);
  }
  EXPECT_THAT(by_second[169], IsEmpty());
}

TEST(Diagnosis, SwappedAxesAreNamedAmongOthersOrAlone) {
  for (const int connected : {8, 1})
    EXPECT_THAT(Ring(connected).faults(kSwap), ElementsAre("v0 axes: east and north are swapped"));
}

TEST(Diagnosis, NeighboursShowSwappedAxesWithoutIdsOrVelocities) {
  const auto bare = [](RecordedReport& recorded) {
    for (Detection& object : recorded.report.objects) object = {.offset = {object.offset.y, object.offset.x}};
  };
  EXPECT_THAT(Ring(8).faults(bare), ElementsAre("v0 axes: east and north are swapped"));
}

TEST(Diagnosis, ATurnedSensorIsNamedWithItsAngle) {
  EXPECT_THAT(Ring(8).faults(axes([](Vec2 v, float) { return turned_clockwise(v, 7); })),
              ElementsAre(StartsWith("v0 axes: objects are turned 7 degrees clockwise")));
}

TEST(Diagnosis, TheVehiclesOwnAxesAreNamed) {
  EXPECT_THAT(
      Ring(8).faults(axes([](Vec2 v, float heading_deg) { return turned_clockwise(v, 90 - heading_deg); })),
      testing::Contains("v0 axes: east and north are the vehicle's own forward and left"));
}

TEST(Diagnosis, AWrongHeadingConventionIsNamed) {
  EXPECT_THAT(Ring(8).faults([](RecordedReport& r) { r.report.heading_deg = 90 - r.report.heading_deg; }),
              ElementsAre(StartsWith("v0 heading: it is counter-clockwise from east. ")));
  EXPECT_THAT(Ring(1).faults([](RecordedReport& r) { r.report.heading_deg *= kRadiansPerDegree; }),
              ElementsAre(StartsWith("v0 heading: it is in radians. ")));
}

TEST(Diagnosis, AClockOffsetShowsAgainstArrival) {
  EXPECT_THAT(Ring(8).faults([](RecordedReport& r) { r.report.measured += 18s; }),
              ElementsAre("v0 clock: its times are 18.00 s ahead of their arrival: GPS time, perhaps"));
}

TEST(Diagnosis, OneWildTimeDoesNotMoveAClocksOffset) {
  ClockCheck clock;
  clock.add_delay(WallTime{1799150000s}.time_since_epoch());
  for (int report = 0; report < 6000; ++report) clock.add_delay(-18s);
  EXPECT_EQ(clock.by_arrivals().fault, "its times are 18.00 s ahead of their arrival: GPS time, perhaps");
}

TEST(Diagnosis, WithNoArrivalTimesAClockOffsetShowsInWhereOthersSeeIt) {
  EXPECT_THAT(Ring(8).faults([](RecordedReport& r) { r.arrives = r.report.measured -= 550ms; }),
              ElementsAre(testing::ContainsRegex("v0 clock: its times are 0.5. s behind the other")));
}

TEST(Diagnosis, WrongUnitsAndRelativeVelocitiesAreNamed) {
  EXPECT_THAT(Ring(1).faults([](RecordedReport& r) { r.report.speed_mps *= 3.6F; }),
              ElementsAre(HasSubstr("km/h")));
  const auto relative = [](RecordedReport& r) {
    for (Detection& object : r.report.objects) {
      object.velocity =
          object.velocity.value_or(Vec2{}) - direction_of(r.report.heading_deg) * r.report.speed_mps;
      object.heading_deg.reset();
    }
  };
  EXPECT_THAT(Ring(8).faults(relative), ElementsAre(HasSubstr("relative to the vehicle")));
}

TEST(Diagnosis, ARangeScaleIsNamedWithItsSize) {
  EXPECT_THAT(Ring(8).faults(offsets([](const Detection& object, Vec2) { return object.offset * 1.06F; })),
              ElementsAre("v0 ranges: they are 6% too long"));
  EXPECT_THAT(Ring(8).faults(offsets([](const Detection& object, Vec2) { return object.offset * 0.9F; })),
              ElementsAre("v0 ranges: they are 10% too short"));
}

void move_to_the_bumper(RecordedReport& recorded) {
  recorded.report.position =
      Plane(recorded.report.position).to_lat_lon(direction_of(recorded.report.heading_deg) * 2.25F);
}

TEST(Diagnosis, TheFrontBumperIsNamedAndTheClockIsNot) {
  const auto named =
      ElementsAre(testing::ContainsRegex("v0 reference point: its position is 2.. m ahead.*front bumper"));
  EXPECT_THAT(Ring(8).faults(move_to_the_bumper), named);
  const Spoil from_the_bumper =
      offsets([](const Detection& object, Vec2 forward) { return object.offset - forward * 2.25F; });
  EXPECT_THAT(Ring(8).faults([&](RecordedReport& r) { move_to_the_bumper(r), from_the_bumper(r); }), named);
}

TEST(Diagnosis, AnErrorThatTurnsWithTheVehicleIsNoDriftThoughADriftCouldBeAsLarge) {
  EXPECT_THAT(Ring(8).faults([](RecordedReport& r) { move_to_the_bumper(r), r.report.sigma_m = 0.68F; }),
              ElementsAre(HasSubstr("front bumper")));
}

TEST(Diagnosis, ObjectsMeasuredFromOrToTheWrongPointAreNamed) {
  EXPECT_THAT(Ring(8).faults(
                  offsets([](const Detection& object, Vec2 forward) { return object.offset - forward * 2; })),
              ElementsAre(testing::ContainsRegex(
                  "v0 reference point: its objects are all (1.9|2.0|2.1) m too far back")));
  EXPECT_THAT(Ring(8).faults(offsets([](const Detection& object, Vec2) {
    return object.offset + direction_of(object.heading_deg.value_or(0)) * 2.25F;
  })),
              ElementsAre("v0 reference point: it gives the front of each object. Send its centre"));
}

TEST(Diagnosis, ABlockedSectorIsNamedUnlessItIsDeclared) {
  const auto blind_behind = [](RecordedReport& r) {
    std::erase_if(r.report.objects, [&](const Detection& object) {
      return std::abs(signed_deg(heading_of(object.offset) - r.report.heading_deg)) > 120;
    });
  };
  EXPECT_THAT(Ring(8).faults(blind_behind),
              ElementsAre(StartsWith("v0 blind sector: it lists nothing from 1")));
  EXPECT_THAT(Ring(8).faults([&](RecordedReport& r) { blind_behind(r), r.report.fov_deg = 240; }), IsEmpty());
}

TEST(Diagnosis, AClassThatIsNeverListedIsNamed) {
  const auto no_people = [](RecordedReport& r) {
    std::erase_if(r.report.objects,
                  [](const Detection& object) { return object.kind == ObjectClass::kPedestrian; });
  };
  EXPECT_THAT(Ring(8).faults(no_people), ElementsAre(StartsWith("v0 classes: it never lists a pedestrian")));
  EXPECT_THAT(Ring(8, 5).faults(no_people),
              ElementsAre(StartsWith("v0 classes: it never lists a pedestrian")));
}

TEST(Diagnosis, AShortReachIsNamed) {
  const auto short_sighted = [](RecordedReport& r) {
    std::erase_if(r.report.objects, [](const Detection& object) { return norm(object.offset) > 25; });
  };
  EXPECT_THAT(Ring(8).faults(short_sighted),
              ElementsAre(StartsWith("v0 reach: it lists nothing beyond 25 m")));
}

TEST(Diagnosis, AJumpingHeadingIsNamedAndAnUnknownOneIsNoFault) {
  int count = 0;
  EXPECT_THAT(
      Ring(8).faults([&](RecordedReport& r) { r.report.heading_deg -= static_cast<float>(++count % 3 * 9); }),
      ElementsAre(StartsWith("v0 heading: it is unreliable")));
  EXPECT_THAT(Ring(8).faults([](RecordedReport& r) { r.report.heading_deg = kUnknownHeadingDeg; }),
              IsEmpty());
}

TEST(Diagnosis, AThinnedListIsAFaultOnlyIfItIsNotEnrolledSo) {
  for (const bool thinned : {true, false}) {
    std::uint32_t count = 0;
    const auto faults = Ring(8).faults([&](RecordedReport& r) {
      r.thinned = thinned;
      ++count;
      std::erase_if(r.report.objects,
                    [&](const Detection& object) { return (object.id.value_or(0) + count) % 4 != 0; });
    });
    EXPECT_THAT(faults,
                testing::Conditional(thinned, IsEmpty(), ElementsAre(HasSubstr("enrol it as thinned"))));
  }
}

TEST(Diagnosis, ARoadsideSensorIsAFaultOnlyIfItIsNotEnrolledSo) {
  for (const Station station : {Station::kRoadside, Station::kVehicle}) {
    const auto faults = Ring(14, 1, true).faults([&](RecordedReport& r) { r.station = station; });
    EXPECT_THAT(faults, testing::Conditional(station == Station::kRoadside, IsEmpty(),
                                             ElementsAre(HasSubstr("enrolled as roadside"))));
  }
}

TEST(Diagnosis, AFleetAtOneReportASecondIsCheckedToo) {
  EXPECT_THAT(Ring(8, 10).faults([](RecordedReport&) {}), IsEmpty());
  EXPECT_THAT(Ring(8, 10).faults(kSwap), ElementsAre("v0 axes: east and north are swapped"));
  EXPECT_THAT(Ring(8, 10).faults([](RecordedReport& r) { r.report.speed_mps *= 3.6F; }),
              ElementsAre(HasSubstr("km/h")));
}

// What is said of six exact cars in a line at 100 km/h that list no velocities. The first gives a point that
// is `ahead_m` ahead of its centre.
std::vector<std::string> faults_without_velocities(bool with_ids, float ahead_m) {
  constexpr float kMps = 28;
  const Plane plane{{53.54, 9.97}};
  const auto place_of = [](int car, float time_s) {
    return Vec2{22 * static_cast<float>(car) + kMps * time_s, car % 2 == 0 ? 0 : -3.5F};
  };
  Diagnosis diagnosis;
  for (int step = 0; step < 300; ++step) {
    for (int car = 0; car < 6; ++car) {
      const float time_s = static_cast<float>(step) / 10 + static_cast<float>(car) / 250;
      const WallTime time = WallTime{1799150000s} + from_seconds(time_s);
      const Vec2 own = place_of(car, time_s) + Vec2{car == 0 ? ahead_m : 0, 0};
      Report report{time, plane.to_lat_lon(own), 90, kMps};
      for (int other = 0; other < 6; ++other) {
        const Vec2 offset = place_of(other, time_s) - own;
        if (other == car || norm(offset) > report.range_m) continue;
        report.objects.push_back({other, ObjectClass::kCar, offset, std::nullopt, 90});
        if (!with_ids) report.objects.back().id.reset();
      }
      diagnosis.add({"v" + std::to_string(car), "", time, report});
    }
  }
  std::vector<std::string> found;
  for (const auto& [vehicle, checks] : diagnosis.results()) {
    for (const auto& [name, verdict] : checks) {
      if (!verdict.fault.empty()) found.push_back(vehicle + ": " + verdict.fault);
    }
  }
  return found;
}

TEST(Diagnosis, AnObjectWithNoVelocityIsNotTakenToStand) {
  for (const bool with_ids : {true, false}) {
    EXPECT_THAT(faults_without_velocities(with_ids, 0), IsEmpty());
    EXPECT_THAT(faults_without_velocities(with_ids, -2.2F),
                ElementsAre(testing::AllOf(StartsWith("v0"), HasSubstr("rear bumper"))));
  }
}

TEST(Diagnosis, OneReportIsTooLittleToPassAnyCheck) {
  Diagnosis diagnosis;
  diagnosis.add({.vehicle = "v0"});
  const auto results = diagnosis.results();
  for (const Check& check : results.at("v0")) EXPECT_FALSE(check.verdict.checked) << check.name;
}

}  // namespace
}  // namespace harborline::diagnosis
