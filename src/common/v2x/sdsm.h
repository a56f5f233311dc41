// SAE's sensor data sharing message (J3224), field for field. Its x is north and its y east.
#pragma once

#include "base/bytes.h"
#include "v2x/asn1.h"

namespace harborline::v2x::sdsm {

// Classes of confidence. Zero is unavailable, and each later one is finer.
using Grade8 = Int<0, 7>;
using Grade14 = Int<0, 13>;
using Grade16 = Int<0, 15>;
using Wide = Int<-32767, 32767>;
using Speed = Int<0, 8191>;  // 0.02 m/s. The last value means unavailable.

inline constexpr float kSpeedStepMps = 0.02F;
inline constexpr float kHeadingStepDeg = 0.0125F;
inline constexpr float kAccuracyStepM = 0.05F;

struct DateTime {
  std::optional<Int<0, 4095>> year;  // Zero means unknown, as it does for the next two.
  std::optional<Int<0, 12>> month;
  std::optional<Int<0, 31>> day, hour;
  std::optional<Int<0, 60>> minute;
  std::optional<Int<0, 65535>> millisecond;  // Of the minute.
  std::optional<Int<-840, 840>> minutes_ahead_of_utc;

  void fields(auto& io) { io(year, month, day, hour, minute, millisecond, minutes_ahead_of_utc); }
};

struct Regional {
  Int<0, 255> region;
  Bytes value;

  void fields(auto& io) { io(region, value); }
};

struct Position {
  Int<-900000000, 900000001> lat;  // 1e-7 degrees
  Int<-1799999999, 1800000001> lon;
  std::optional<Int<-4096, 61439>> elevation;
  std::optional<List<Regional, 1, 4>> regional;

  void fields(auto& io) { io.extensible(lat, lon, elevation, regional); }
};

struct Accuracy {
  Int<0, 255> semi_major = 255, semi_minor = 255;  // One standard deviation, in 0.05 m.
  Int<0, 65535> major_heading;

  void fields(auto& io) { io(semi_major, semi_minor, major_heading); }
};

struct Offset {
  Wide north, east;  // 0.1 m
  std::optional<Wide> down;

  void fields(auto& io) { io(north, east, down); }
};

struct Acceleration {
  Int<-2000, 2001> along, across;
  Int<-127, 127> vertical;
  Wide yaw_rate;

  void fields(auto& io) { io(along, across, vertical, yaw_rate); }
};

struct Common {
  enum Type : std::uint8_t { kUnknown, kVehicle, kRoadUser, kAnimal };

  OpenEnum<4> type;
  Int<0, 101> type_confidence;
  Int<0, 65535> id;
  Int<-1500, 1500> measured_ms;  // Before the message's time, where a CPM's counts after it.
  Int<0, 39> time_grade;
  Offset position;
  Grade16 position_grade, elevation_grade;
  Speed speed = Speed::kMost;
  Grade8 speed_grade;
  std::optional<Speed> vertical_speed;
  std::optional<Grade8> vertical_speed_grade;
  Int<0, 28800> heading = 28800;  // 0.0125 degrees, clockwise from north. The last value means unavailable.
  Grade8 heading_grade;
  std::optional<Acceleration> acceleration;
  std::optional<Grade8> along_grade, across_grade, vertical_grade, yaw_rate_grade;

  void fields(auto& io) {
    io.extensible(type, type_confidence, id, measured_ms, time_grade, position, position_grade,
                  elevation_grade, speed, speed_grade, vertical_speed, vertical_speed_grade, heading,
                  heading_grade, acceleration, along_grade, across_grade, vertical_grade, yaw_rate_grade);
  }
};

template <class Each>
struct Two {
  Each first, second;

  void fields(auto& io) { io(first, second); }
};

template <class First, class Other = First>
struct Three {
  First first;
  Other second, third;

  void fields(auto& io) { io(first, second, third); }
};

template <class Side>
struct Box {
  Side width, length;
  std::optional<Side> height;

  void fields(auto& io) { io(width, length, height); }
};

struct Footprint {
  Int<0, 1023> width;  // 0.01 m. Zero means unavailable.
  Int<0, 4095> length;

  void fields(auto& io) { io(width, length); }
};

struct Vehicle {
  std::optional<Bits<9, Bounds::kExtensible>> lights;
  std::optional<Three<Int<-7200, 7200>, Int<-14400, 14400>>> attitude;  // Pitch, roll and yaw.
  std::optional<Three<Grade8>> attitude_grades;
  std::optional<Two<Wide>> turn_rates;  // Of pitch and roll.
  std::optional<Two<std::optional<Grade8>>> turn_rate_grades;
  std::optional<Footprint> size;
  std::optional<Int<0, 127>> height;  // 0.05 m
  std::optional<Box<Grade14>> size_grades;
  std::optional<Int<0, 255>> kind;
  std::optional<Int<0, 101>> kind_confidence;

  void fields(auto& io) {
    io.extensible(lights, attitude, attitude_grades, turn_rates, turn_rate_grades, size, height, size_grades,
                  kind, kind_confidence);
  }
};

struct RoadUser {
  enum Type : std::uint8_t { kUnavailable, kPedestrian, kCyclist, kWorker, kAnimal };

  std::optional<OpenEnum<5>> type;
  // By a person, an animal or a motor.
  std::optional<std::variant<OpenEnum<6>, OpenEnum<4>, OpenEnum<6>, Unknown>> propulsion;
  std::optional<OpenEnum<7>> attachment;
  std::optional<Int<0, 200>> attachment_radius;

  void fields(auto& io) { io(type, propulsion, attachment, attachment_radius); }
};

struct Obstacle {
  Box<Int<0, 1023>> size;  // 0.1 m
  Box<Grade14> size_grades;

  void fields(auto& io) { io(size, size_grades); }
};

struct Object {
  Common common;
  std::optional<std::variant<Vehicle, RoadUser, Obstacle>> details;

  void fields(auto& io) { io(common, details); }
};

struct Message {
  static constexpr int kMessageId = 41;
  enum Equipment : std::uint8_t { kUnknown, kRoadside, kOnBoard };

  Int<0, 127> count;
  Int<0, 4294967295> source;  // Four octets, which UPER writes as it would this number.
  OpenEnum<4> equipment;
  DateTime time;
  Position position;
  Accuracy accuracy;
  std::optional<Grade16> elevation_grade;
  List<Object, 1, 256> objects;

  void fields(auto& io) { io(count, source, equipment, time, position, accuracy, elevation_grade, objects); }
};

// On the air a message is in a J2735 MessageFrame. Some roadside software passes it on without one.
enum class Framing : bool { kFramed, kBare };

// M is const for writing.
template <class M>
struct Frame {
  struct Value {
    M& message;

    void code(auto& io) { io.nested(message); }
  };

  Value value;
  Int<0, 32767> id = M::kMessageId;

  void fields(auto& io) { io.extensible(id, value); }
};

// Where a frame's message lies among the bytes. They may end sooner.
struct FrameHead {
  int id = 0;
  std::size_t start = 0;
  std::size_t end = 0;
};
std::optional<FrameHead> frame_of(ByteView bytes);

// The sender's id, if the bytes begin as such a message would.
std::optional<std::uint32_t> source_of(ByteView bytes, Framing framing);
// Whether the bytes are exactly the frame of another of SAE's messages, such as a signal's phases.
bool is_another_frame(ByteView bytes);

// Both throw Error, with only its cause.
Message decode(ByteView bytes, Framing framing = Framing::kFramed);
Bytes encode(const Message& message, Framing framing = Framing::kFramed);

}  // namespace harborline::v2x::sdsm
