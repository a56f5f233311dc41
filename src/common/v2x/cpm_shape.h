// The shapes of ETSI's common data dictionary (TS 102 894-2). Lengths are in 0.1 m, and points in 0.01 m.
#pragma once

#include "v2x/asn1.h"

namespace harborline::v2x::cpm {

using Byte = Int<0, 255>;
// In 0.1 degrees. The last value means unavailable.
using AngleValue = Int<0, 3601>;
using Length = Int<0, 4095>;

struct Point {
  Int<-32768, 32767> x, y;
  std::optional<Int<-32768, 32767>> z;

  void fields(auto& io) { io(x, y, z); }
  bool operator==(const Point&) const = default;
};

// A rectangle or an ellipse.
struct Axes {
  std::optional<Point> centre;
  Length half_length, half_breadth;
  std::optional<AngleValue> orientation;
  std::optional<Length> height;

  void fields(auto& io) { io(centre, half_length, half_breadth, orientation, height); }
  bool operator==(const Axes&) const = default;
};
struct Rectangle : Axes {};
struct Ellipse : Axes {};

struct Circle {
  std::optional<Point> centre;
  Length radius;
  std::optional<Length> height;

  void fields(auto& io) { io(centre, radius, height); }
  bool operator==(const Circle&) const = default;
};

struct Polygon {
  std::optional<Point> origin;
  List<Point, 3, 16, Bounds::kExtensible> corners;
  std::optional<Length> height;

  void fields(auto& io) { io(origin, corners, height); }
  bool operator==(const Polygon&) const = default;
};

struct Sweep {
  Length range;
  AngleValue start, end;
  std::optional<AngleValue> vertical_start, vertical_end;
  std::optional<Point> offset{};  // From the point of the Radials that it is in. Only Orange's JSON has it.

  void fields(auto& io) { io(range, start, end, vertical_start, vertical_end); }
  bool operator==(const Sweep&) const = default;
};

struct Radial : Sweep {
  std::optional<Point> apex;

  void fields(auto& io) { io(apex, range, start, end, vertical_start, vertical_end); }
  bool operator==(const Radial&) const = default;
};

struct Radials {
  Byte reference_point;  // Zero, or a trailer's.
  Int<-3094, 1001> x, y;
  std::optional<Int<-3094, 1001>> z;
  List<Sweep, 1, 16, Bounds::kExtensible> sweeps;

  void fields(auto& io) { io(reference_point, x, y, z, sweeps); }
  bool operator==(const Radials&) const = default;
};

using Shape = std::variant<Rectangle, Circle, Polygon, Ellipse, Radial, Radials, Unknown>;

}  // namespace harborline::v2x::cpm
