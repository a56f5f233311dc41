// A CPM's perceived object. Its x is east and its y north, and its angles run anticlockwise from east.
// The last value of a figure's range, or of its confidence's, means unavailable.
#pragma once

#include "v2x/cpm_shape.h"

namespace harborline::v2x::cpm {

// Two editions of the dictionary are in use. They differ on the wire, and no message says which it follows.
enum class Dictionary : std::uint8_t { kCdd211, kCdd241 };

template <class Value, class Confidence>
struct Measured {
  Value value;
  Confidence confidence = Confidence::kMost;  // The half-width of a 95% interval, in the value's unit.

  bool is_available() const { return value != Value::kMost; }
  void fields(auto& io) { io(value, confidence); }
};

using Angle = Measured<AngleValue, Int<1, 127>>;
using Coordinate = Measured<Int<-131072, 131071>, Int<1, 4096>>;  // 0.01 m
using Dimension = Measured<Int<1, 256>, Int<1, 32>>;              // 0.1 m
using Speed = Measured<Int<0, 16383>, Int<1, 127>>;               // 0.01 m/s
using SpeedComponent = Measured<Int<-16383, 16383>, Int<1, 127>>;
using Acceleration = Measured<Int<0, 161>, Int<0, 102>>;
using AccelerationComponent = Measured<Int<-160, 161>, Int<0, 102>>;
using Percent = Int<1, 101>;
using DeltaMs = Int<-2048, 2047>;  // From the message's reference time.
using SensorIds = List<Byte, 1, 128, Bounds::kExtensible>;

template <class Component>
struct Cartesian {
  Component x, y;
  std::optional<Component> z;

  void fields(auto& io) { io(x, y, z); }
};

template <class Magnitude, class Component>
struct Polar {
  Magnitude magnitude;
  Angle direction;
  std::optional<Component> z;

  void fields(auto& io) { io(magnitude, direction, z); }
};

using PolarVelocity = Polar<Speed, SpeedComponent>;
using CartesianVelocity = Cartesian<SpeedComponent>;
using Velocity = std::variant<PolarVelocity, CartesianVelocity>;

struct Attitude {
  Angle yaw;
  std::optional<Angle> pitch, roll;

  void fields(auto& io) { io(yaw, pitch, roll); }
};

struct CorrelationColumns {
  std::vector<List<Int<-100, 101>, 1, 13, Bounds::kExtensible>> columns;

  void code(auto& io) {
    io.list(columns, 1, 13,
            io.dialect.dictionary == Dictionary::kCdd211 ? Bounds::kClosed : Bounds::kExtensible);
  }
};

struct Correlations {
  Bits<13, Bounds::kExtensible> components;
  CorrelationColumns matrix;

  void fields(auto& io) { io(components, matrix); }
};

// The older dictionary enumerates its subprofiles, and the newer has room for sixteen.
template <int OlderCount>
struct Subprofile {
  std::int32_t value = 0;

  void code(auto& io) {
    io.whole(value, 0, io.dialect.dictionary == Dictionary::kCdd211 ? OlderCount - 1 : 15);
  }
};
struct Pedestrian : Subprofile<5> {};
struct Bicyclist : Subprofile<10> {};
struct Motorcyclist : Subprofile<6> {};
struct Animal : Subprofile<5> {};
using RoadUser = std::variant<Pedestrian, Bicyclist, Motorcyclist, Animal, Unknown>;

struct Group {
  std::optional<Byte> id;
  std::optional<Shape> outline;
  Byte count;
  std::optional<Bits<4>> profiles;  // In RoadUser's order.

  void fields(auto& io) { io.extensible(id, outline, count, profiles); }
};

using VehicleType = Int<0, 14>;
using OtherType = Byte;

struct Classification {
  std::variant<VehicleType, RoadUser, Group, OtherType, Unknown> kind;
  Percent confidence = Percent::kMost;

  void fields(auto& io) { io(kind, confidence); }
};

struct MapId {
  std::optional<Int<0, 65535>> region;
  Int<0, 65535> id;

  void fields(auto& io) { io(region, id); }
};
// A road segment's, or an intersection's.
using MapReference = std::variant<MapId, MapId>;

struct MapPosition {
  std::optional<MapReference> reference;
  std::optional<Byte> lane, connection;
  std::optional<Measured<Int<0, 32767>, Int<0, 1023>>> along_lane;

  void fields(auto& io) { io.extensible(reference, lane, connection, along_lane); }
};

struct Object {
  std::optional<Int<0, 65535>> id;
  DeltaMs measured;
  Cartesian<Coordinate> position;  // Of its centre, from the reference position.
  std::optional<Velocity> velocity;
  std::optional<std::variant<Polar<Acceleration, AccelerationComponent>, Cartesian<AccelerationComponent>>>
      acceleration;
  std::optional<Attitude> attitude;
  std::optional<Measured<Int<-255, 256>, Int<0, 7>>> yaw_rate;
  std::optional<List<Correlations, 1, 4>> correlations;
  std::optional<Dimension> height, width, length;
  std::optional<Int<0, 2047>> age_ms;
  std::optional<Int<0, 15>> quality;
  std::optional<SensorIds> sensors;
  std::optional<ShortList<Classification, 1, 8>> classes;
  std::optional<MapPosition> on_map;

  void fields(auto& io) {
    io.extensible(id, measured, position, velocity, acceleration, attitude, yaw_rate, correlations, height,
                  width, length, age_ms, quality, sensors, classes, on_map);
  }
};

}  // namespace harborline::v2x::cpm
