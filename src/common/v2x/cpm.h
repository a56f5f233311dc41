// ETSI's collective perception message (TS 103 324 v2.1.1), field for field.
#pragma once

#include "base/bytes.h"
#include "v2x/cpm_object.h"

namespace harborline::v2x::cpm {

inline constexpr int kProtocolVersion = 2;
inline constexpr int kMessageId = 14;

struct ReferencePosition {
  Int<-900000000, 900000001> lat;  // 1e-7 degrees
  Int<-1800000000, 1800000001> lon;
  Length semi_major = Length::kMost, semi_minor = Length::kMost;  // Of a 95% ellipse, in 0.01 m.
  AngleValue major_heading;
  Measured<Int<-100000, 800001>, Int<0, 15>> altitude{800001};

  void fields(auto& io) { io(lat, lon, semi_major, semi_minor, major_heading, altitude); }
};

struct Segmentation {
  Int<1, 8> count, number;

  void fields(auto& io) { io(count, number); }
};

struct RateRange {
  Int<1, 100> least_mantissa;
  Int<-5, 2> least_exponent;
  Int<1, 100> most_mantissa;
  Int<-5, 2> most_exponent;

  void fields(auto& io) { io(least_mantissa, least_exponent, most_mantissa, most_exponent); }
};

using Time = Int<0, 4398046511103>;  // Milliseconds of TAI since 2004.

struct Management {
  Time time;
  ReferencePosition position;
  std::optional<Segmentation> segment;
  std::optional<RateRange> rates;

  void fields(auto& io) { io.extensible(time, position, segment, rates); }
};

struct Trailer {
  Byte reference_point, hitch_offset;
  std::optional<Byte> front_overhang, rear_overhang;
  std::optional<Int<1, 62>> width;
  Angle hitch_angle;

  void fields(auto& io) {
    io.extensible(reference_point, hitch_offset, front_overhang, rear_overhang, width, hitch_angle);
  }
};

struct FromVehicle {
  Angle heading;  // Clockwise from north.
  std::optional<Angle> pitch, roll;
  std::optional<List<Trailer, 1, 8, Bounds::kExtensible>> trailers;

  void fields(auto& io) { io.extensible(heading, pitch, roll, trailers); }
};

struct FromRoadside {
  std::optional<MapReference> on_map;

  void fields(auto& io) { io.extensible(on_map); }
};

struct Sensor {
  static constexpr int kOwnSensorsFused = 12;
  static constexpr int kOthersMessagesFused = 13;

  Byte id;
  Int<0, 31> type;
  std::optional<Shape> shape;
  std::optional<Percent> confidence;
  bool is_shadowed = true;

  void fields(auto& io) { io.extensible(id, type, shape, confidence, is_shadowed); }
  bool operator==(const Sensor&) const = default;
};
using Sensors = List<Sensor, 1, 128, Bounds::kExtensible>;

// How well the sender perceives a place just now.
struct Region {
  DeltaMs measured;
  Percent confidence;
  Shape shape;
  bool is_shadowed = true;
  std::optional<SensorIds> sensors;
  std::optional<Byte> object_count;
  std::optional<List<Int<0, 65535>, 0, 255, Bounds::kExtensible>> objects;

  void fields(auto& io) {
    io.extensible(measured, confidence, shape, is_shadowed, sensors, object_count, objects);
  }
  bool operator==(const Region&) const = default;
};
using Regions = List<Region, 1, 256, Bounds::kExtensible>;

struct Objects {
  Byte perceived;  // With those that this message leaves out.
  List<Object, 0, 255, Bounds::kExtensible> listed;

  void fields(auto& io) { io.extensible(perceived, listed); }
};

struct Container {
  // The index is one less than the container's id.
  std::variant<FromVehicle, FromRoadside, Sensors, Regions, Objects, Unknown> content;

  void code(auto& io) {
    std::size_t index = content.index();
    io.whole(index, 0, 15);
    if (index != content.index()) choose(index);
    std::visit([&](auto& value) { io.nested(value); }, content);
  }
  void choose(std::size_t index);
};

struct Containers : std::vector<Container> {
  using vector::vector;

  void code(auto& io) { io.list(*this, 1, 8, io.dialect.containers); }
};

struct Payload {
  // Far enough on to leave later editions their own additions.
  static constexpr std::size_t kPlaceOfOurAddition = 31;

  Management management;
  Containers containers;
  std::optional<Bytes> scene_label;  // Only a CPM that tells one of our scenes has it.

  void fields(auto& io) { io.extended(kPlaceOfOurAddition, scene_label, management, containers); }
};

struct Message {
  Byte protocol_version = kProtocolVersion, message_id = kMessageId;
  Int<0, 4294967295> station;
  Payload payload;

  void fields(auto& io) { io(protocol_version, message_id, station, payload); }
};

// The sender's station id, if the bytes begin as a CPM does.
std::optional<std::uint32_t> station_of(ByteView bytes);

// Both throw Error, with only its cause.
Message decode(ByteView bytes, Dictionary dictionary);
Bytes encode(const Message& message, Dictionary dictionary);

}  // namespace harborline::v2x::cpm
