// ETSI's awareness message of a vulnerable road user (TS 103 300-3), field for field. Its v2.2.1 follows the
// older dictionary and v2.3.1 the newer, and they differ only after the first fields.
#pragma once

#include "v2x/cam.h"

namespace harborline::v2x::vam {

using cpm::Angle;
using cpm::Byte;
using cpm::Subprofile;

// A value that has a layout in each dictionary.
template <class Older, class Newer>
struct Edited {
  Older older;
  Newer newer;

  void code(auto& io) { io.dialect.dictionary == cpm::Dictionary::kCdd211 ? io(older) : io(newer); }
};

// An extensible SEQUENCE of which nothing is used.
template <class... Members>
struct Unused {
  std::tuple<Members...> members;

  void fields(auto& io) {
    std::apply([&](auto&... each) { io.extensible(each...); }, members);
  }
};

template <class T>
using Maybe = std::optional<T>;

using LaneType = Int<0, 31>;
using Side = Int<0, 511>;
using OlderLane = Unused<cam::Lane, LaneType>;
template <class... More>
using NewerLane = Unused<cam::Lane, Maybe<LaneType>, Maybe<Int<0, 3>>, More...>;
using Sources = Unused<Bits<16, Bounds::kExtensible>, Bits<8, Bounds::kExtensible>, Maybe<cpm::Percent>>;
using LanePosition =
    Edited<std::variant<cam::Lane, OlderLane, Unused<OlderLane, OlderLane>, cpm::MapPosition, Unknown>,
           Unused<std::variant<cam::Lane, LaneType, NewerLane<>, NewerLane<Side, Side>,
                               Unused<NewerLane<>, NewerLane<>>, Unknown>,
                  Maybe<cpm::MapPosition>, Sources>>;

struct HighFrequency {
  Angle heading{3601};  // Clockwise from north.
  cpm::Speed speed{16383};
  cpm::AccelerationComponent acceleration{161};
  Maybe<cam::Curvature> curvature;
  Maybe<OpenEnum<3>> curvature_mode;
  Maybe<cam::YawRate> yaw_rate;
  Maybe<cpm::AccelerationComponent> across, vertical;
  Maybe<LanePosition> lane;
  Maybe<Subprofile<7>> surroundings;
  Maybe<Subprofile<8>> controls;
  Maybe<Angle> orientation, roll;
  Maybe<Subprofile<10>> device_use;

  void fields(auto& io) {
    io.extensible(heading, speed, acceleration, curvature, curvature_mode, yaw_rate, across, vertical, lane,
                  surroundings, controls, orientation, roll, device_use);
  }
};

// Only one VAM in about two seconds has it.
struct LowFrequency {
  cpm::RoadUser profile;
  Maybe<Subprofile<5>> size_class;
  Maybe<Unused<Bits<8>, Bits<8>>> lights;

  void fields(auto& io) { io.extensible(profile, size_class, lights); }
};

using Quarters = Int<1, 255>;  // Of a second.
using Tenths = Int<0, 127>;
using Station = decltype(cam::Head::station);
using Chance = Int<0, 63>;
using ClusterOperation = Unused<Maybe<Unused<Byte, Quarters>>, Maybe<Unused<Byte, Subprofile<10>>>,
                                Maybe<Unused<Subprofile<7>, Quarters>>, Maybe<Quarters>>;

struct Ellipse {
  cpm::Length semi_major, semi_minor;
  cpm::AngleValue major_heading;

  void fields(auto& io) { io(semi_major, semi_minor, major_heading); }
};

template <class... More>
using PointAhead = Unused<cam::Step, cam::Step, Maybe<Ellipse>, Maybe<cam::Rise>, Maybe<Int<0, 15>>, More...>;
struct NewerPathAhead {
  std::vector<PointAhead<Maybe<std::variant<Tenths, Tenths, Unknown>>, Maybe<Side>, Maybe<Side>>> points;

  void code(auto& io) { io.list(points, 1, io.dialect.most_ahead, Bounds::kExtensible); }
};
using PathAhead = Edited<List<PointAhead<Tenths>, 0, 15, Bounds::kExtensible>, NewerPathAhead>;
template <class... Members>
using Hazards = List<Unused<Maybe<Station>, Members...>, 1, 8, Bounds::kExtensible>;
using Prediction =
    Unused<Maybe<Edited<List<cam::PathPoint, 40, 40>, List<cam::PathPoint, 0, 40>>>, Maybe<PathAhead>,
           Maybe<Hazards<bool, Maybe<Tenths>>>, Maybe<Hazards<Chance, Maybe<Int<0, 3>>>>,
           Maybe<Unused<bool, Tenths>>, Maybe<Unused<bool, Tenths>>, Maybe<Unused<Chance, Tenths>>>;

struct Message {
  static constexpr int kProtocolVersion = 3;
  static constexpr int kMessageId = 16;

  cam::Head head{kProtocolVersion, kMessageId};
  cam::Basic basic;
  HighFrequency high_frequency;
  Maybe<LowFrequency> low_frequency;
  Maybe<Unused<cpm::Group>> cluster;
  Maybe<ClusterOperation> cluster_operation;
  Maybe<Prediction> prediction;

  void fields(auto& io) {
    io(head);
    io.extensible(basic, high_frequency, low_frequency, cluster, cluster_operation, prediction);
  }
};

}  // namespace harborline::v2x::vam
