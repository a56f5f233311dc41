// ETSI's cooperative awareness message, field for field. EN 302 637-2 v1.4.1 and TS 103 900 lay it out alike,
// but for the latter's additions.
#pragma once

#include "v2x/cpm.h"

namespace harborline::v2x::cam {

using cpm::Angle;
using cpm::Byte;
using cpm::Measured;

// Its values beyond the range are kept as octets.
template <int Least, int Most>
using OpenInt = std::variant<Int<Least, Most>, Bytes>;

// How a CAM and a VAM begin.
struct Head {
  Byte protocol_version, message_id;
  Int<0, 4294967295> station;
  Int<0, 65535> time;  // The low bits of a cpm::Time.

  void fields(auto& io) { io(protocol_version, message_id, station, time); }
};

struct Basic {
  static constexpr int kRoadside = 15;

  Byte type;
  cpm::ReferencePosition position;

  void fields(auto& io) { io.extensible(type, position); }
};

using Curvature = Measured<Int<-1023, 1023>, Int<0, 7>>;
using YawRate = Measured<Int<-32766, 32767>, Int<0, 8>>;
using Lane = Int<-1, 14>;
using Latitude = decltype(cpm::ReferencePosition::lat);
using Longitude = decltype(cpm::ReferencePosition::lon);
using ZoneId = Int<0, 134217727>;

struct TollingZone {
  Latitude lat;
  Longitude lon;
  std::optional<ZoneId> id;

  void fields(auto& io) { io.extensible(lat, lon, id); }
};

struct Vehicle {
  enum Direction : std::uint8_t { kForwards, kBackwards, kUnavailable };

  Angle heading{3601};  // Of its movement, clockwise from north.
  cpm::Speed speed{16383};
  Int<0, 2> direction = kUnavailable;
  Measured<Int<1, 1023>, Int<0, 4>> length{1023};  // 0.1 m
  Int<1, 62> width = 62;
  cpm::AccelerationComponent acceleration{161};
  Curvature curvature{1023};
  OpenEnum<3> curvature_mode{2};
  YawRate yaw_rate{32767};
  std::optional<Bits<7>> controls;
  std::optional<Lane> lane;
  std::optional<Measured<Int<-511, 512>, Int<1, 127>>> steering;
  std::optional<cpm::AccelerationComponent> across, vertical;
  std::optional<Int<0, 7>> performance;
  std::optional<TollingZone> tolling_zone;

  void fields(auto& io) {
    io(heading, speed, direction, length, width, acceleration, curvature, curvature_mode, yaw_rate, controls,
       lane, steering, across, vertical, performance, tolling_zone);
  }
};

struct ProtectedZone {
  OpenEnum<1> type;
  std::optional<cpm::Time> expires;
  Latitude lat;
  Longitude lon;
  std::optional<OpenInt<1, 255>> radius;
  std::optional<ZoneId> id;

  void fields(auto& io) { io.extensible(type, expires, lat, lon, radius, id); }
};

struct Roadside {
  std::optional<List<ProtectedZone, 1, 16>> zones;

  void fields(auto& io) { io.extensible(zones); }
};

using Step = Int<-131071, 131072>;  // Of latitude or longitude.
using Rise = Int<-12700, 12800>;

struct PathPoint {
  Step north, east;
  Rise up;
  std::optional<OpenInt<1, 65535>> earlier;

  void fields(auto& io) { io(north, east, up, earlier); }
};

// About two CAMs a second have it.
struct LowFrequency {
  static constexpr int kPublicTransport = 1;

  Int<0, 15> role;
  Bits<8> lights;
  List<PathPoint, 0, 40> path;

  void fields(auto& io) { io(role, lights, path); }
};

using Siren = Bits<2>;

struct Activation {
  Byte type;
  List<Byte, 1, 20> data;

  void fields(auto& io) { io(type, data); }
};

struct PublicTransport {
  bool is_boarding = false;
  std::optional<Activation> activation;

  void fields(auto& io) { io(is_boarding, activation); }
};

struct ClosedLanes {
  std::optional<Int<0, 2>> inner_shoulder, outer_shoulder;
  std::optional<List<Int<0, 1>, 1, 13>> lanes;

  void fields(auto& io) { io.extensible(inner_shoulder, outer_shoulder, lanes); }
};

struct RoadWorks {
  std::optional<Byte> cause;
  Siren siren;
  std::optional<ClosedLanes> closed;

  void fields(auto& io) { io(cause, siren, closed); }
};

struct Incident {
  Byte cause, detail;

  void fields(auto& io) { io.extensible(cause, detail); }
};

struct Emergency {
  Siren siren;
  std::optional<Incident> incident;
  std::optional<Bits<2>> priority;

  void fields(auto& io) { io(siren, incident, priority); }
};

struct SafetyCar {
  Siren siren;
  std::optional<Incident> incident;
  std::optional<OpenEnum<4>> rule;
  std::optional<Int<1, 255>> speed_limit;

  void fields(auto& io) { io(siren, incident, rule, speed_limit); }
};

using SpecialTransport = Bits<6>;  // Its kind, and its siren.
using DangerousGoods = Int<0, 19>;

struct Message {
  static constexpr int kProtocolVersion = 2;
  static constexpr int kMessageId = 2;

  Head head{kProtocolVersion, kMessageId};
  Basic basic;
  std::variant<Vehicle, Roadside, Unknown> high_frequency;
  std::optional<std::variant<LowFrequency, Unknown>> low_frequency;
  std::optional<std::variant<PublicTransport, SpecialTransport, DangerousGoods, RoadWorks, Siren, Emergency,
                             SafetyCar, Unknown>>
      special;

  void fields(auto& io) {
    io(head);
    io.extensible(basic, high_frequency, low_frequency, special);
  }
};

}  // namespace harborline::v2x::cam
