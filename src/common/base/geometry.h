#pragma once

#include <cmath>
#include <numbers>

namespace harborline {

// Metres, or metres a second: x is east and y is north.
struct Vec2 {
  float x = 0;
  float y = 0;

  bool operator==(const Vec2&) const = default;
  void fields(auto& io) { io(x, y); }
};

constexpr Vec2 operator+(Vec2 a, Vec2 b) { return {a.x + b.x, a.y + b.y}; }
constexpr Vec2 operator-(Vec2 a, Vec2 b) { return {a.x - b.x, a.y - b.y}; }
constexpr Vec2 operator*(Vec2 a, float scale) { return {a.x * scale, a.y * scale}; }
constexpr Vec2& operator+=(Vec2& a, Vec2 b) { return a = a + b; }
constexpr float dot(Vec2 a, Vec2 b) { return a.x * b.x + a.y * b.y; }
constexpr float cross(Vec2 a, Vec2 b) { return a.x * b.y - a.y * b.x; }
constexpr float norm_squared(Vec2 a) { return dot(a, a); }
inline float norm(Vec2 a) { return std::sqrt(norm_squared(a)); }

inline constexpr float kRadiansPerDegree = std::numbers::pi_v<float> / 180;

// Headings are degrees, clockwise from north.
inline Vec2 direction_of(float heading_deg) {
  return {std::sin(heading_deg * kRadiansPerDegree), std::cos(heading_deg * kRadiansPerDegree)};
}
inline float heading_of(Vec2 direction) {
  const float degrees = std::atan2(direction.x, direction.y) / kRadiansPerDegree;
  return degrees < 0 ? degrees + 360 : degrees;
}

// WGS84 degrees.
struct LatLon {
  double lat = 0;
  double lon = 0;

  bool operator==(const LatLon&) const = default;
  void fields(auto& io) { io(lat, lon); }
};

// Metres. Zero means not given.
struct Size {
  float length = 0;
  float width = 0;
  float height = 0;

  bool operator==(const Size&) const = default;
  void fields(auto& io) { io(length, width, height); }
};

}  // namespace harborline
