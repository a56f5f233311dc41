// SAE's basic and personal safety messages (J2735, from its edition of 2016), field for field.
#pragma once

#include "v2x/sdsm.h"

namespace harborline::v2x::bsm {

using Id = decltype(sdsm::Message::source);
using Millisecond = Int<0, 65535>;  // Of the minute.
using Latitude = decltype(sdsm::Position::lat);
using Longitude = decltype(sdsm::Position::lon);
using Elevation = Int<-4096, 61439>;
using Heading = decltype(sdsm::Common::heading);
using Gear = Int<0, 7>;
using Regionals = std::optional<List<sdsm::Regional, 1, 4>>;

struct Brakes {
  Bits<5> wheels{16};
  Int<0, 3> traction, anti_lock, stability;
  Int<0, 2> boost;
  Int<0, 3> auxiliary;

  void fields(auto& io) { io(wheels, traction, anti_lock, stability, boost, auxiliary); }
};

struct Part {
  static constexpr int kSupplemental = 2;

  Int<0, 63> id;
  Bytes value;

  void fields(auto& io) { io(id, value); }
};

struct Basic {
  static constexpr int kMessageId = 20;
  static constexpr int kBitsBeforeId = 10;
  static constexpr int kReverse = 3;

  Int<0, 127> count;
  Id id;
  Millisecond time;
  Latitude lat;  // Of its centre.
  Longitude lon;
  Elevation elevation = Elevation::kLeast;
  sdsm::Accuracy accuracy;
  Gear gear = Gear::kMost;
  sdsm::Speed speed = sdsm::Speed::kMost;
  Heading heading = Heading::kMost;  // Of its movement.
  Int<-126, 127> steering = 127;
  sdsm::Acceleration acceleration{2001, 2001, -127};
  Brakes brakes;
  sdsm::Footprint size;
  std::optional<List<Part, 1, 8>> parts;
  Regionals regional;

  void fields(auto& io) {
    io.extensible(count, id, time, lat, lon, elevation, accuracy, gear, speed, heading, steering,
                  acceleration, brakes, size, parts, regional);
  }
};

struct GearAndSpeed {
  Gear gear;
  sdsm::Speed speed;

  void fields(auto& io) { io(gear, speed); }
};

struct PathStart {
  std::optional<sdsm::DateTime> time;
  Longitude lon;
  Latitude lat;
  std::optional<Elevation> elevation;
  std::optional<Heading> heading;
  std::optional<GearAndSpeed> speed;
  std::optional<sdsm::Accuracy> accuracy;
  std::optional<Int<0, 39>> time_grade;
  std::optional<Bits<8>> position_grades, motion_grades;

  void fields(auto& io) {
    io.extensible(time, lon, lat, elevation, heading, speed, accuracy, time_grade, position_grades,
                  motion_grades);
  }
};

struct PathPoint {
  Int<-131072, 131071> north, east;
  Int<-2048, 2047> up;
  Int<1, 65535> earlier;
  std::optional<sdsm::Speed> speed;
  std::optional<sdsm::Accuracy> accuracy;
  std::optional<Int<0, 240>> heading;

  void fields(auto& io) { io.extensible(north, east, up, earlier, speed, accuracy, heading); }
};

struct Path {
  std::optional<PathStart> start;
  std::optional<Bits<8>> receiver_status;
  List<PathPoint, 1, 23> points;

  void fields(auto& io) { io.extensible(start, receiver_status, points); }
};

struct Curve {
  sdsm::Wide radius;
  Int<0, 200> confidence;

  void fields(auto& io) { io.extensible(radius, confidence); }
};

struct Personal {
  static constexpr int kMessageId = 32;
  static constexpr int kBitsBeforeId = 46;
  template <int Count>
  using Flags = std::optional<Bits<Count, Bounds::kExtensible>>;

  OpenEnum<5> type;  // An sdsm::RoadUser::Type.
  Millisecond time;
  Int<0, 127> count;
  Id id;
  sdsm::Position position;
  sdsm::Accuracy accuracy;
  sdsm::Speed speed = sdsm::Speed::kMost;
  Heading heading = Heading::kMost;
  std::optional<sdsm::Acceleration> acceleration;
  std::optional<Path> path;
  std::optional<Curve> curve;
  decltype(sdsm::RoadUser::propulsion) propulsion;
  Flags<9> device_use;
  std::optional<bool> asks_to_cross, is_crossing;
  std::optional<OpenEnum<4>> cluster_size;
  std::optional<Int<0, 100>> cluster_radius;
  std::optional<OpenEnum<8>> responder;
  Flags<6> activity;
  Flags<7> direction_of_traffic;
  Flags<6> assistance;
  Flags<5> behaviour;
  std::optional<OpenEnum<7>> attachment;
  std::optional<Int<0, 200>> attachment_radius;
  std::optional<OpenEnum<4>> animal;
  Regionals regional;

  void fields(auto& io) {
    io.extensible(type, time, count, id, position, accuracy, speed, heading, acceleration, path, curve,
                  propulsion, device_use, asks_to_cross, is_crossing, cluster_size, cluster_radius, responder,
                  activity, direction_of_traffic, assistance, behaviour, attachment, attachment_radius,
                  animal, regional);
  }
};

}  // namespace harborline::v2x::bsm
