// A scene in fixed point, by columns. Node and client hold it bit for bit alike, so deltas never drift.
#pragma once

#include <span>
#include <string>

#include "model/scene.h"

namespace harborline::wire {

using harborline::kMaxSceneObjects;

// Finer steps cost about a bit an object in every delta, for each halving.
inline constexpr float kPositionStepsPerM = 20;
inline constexpr float kVelocityStepsPerMps = 10;
inline constexpr float kHeadingStepsPerDegree = 256.0F / 360;  // It wraps as a byte does.
inline constexpr float kSizeStepsPerM = 10;
inline constexpr float kExistenceSteps = 50;
inline constexpr float kAgeStepsPerS = 20;    // Rounded up, so that no object looks newer than it is.
inline constexpr float kSigmaStepsPerM = 50;  // From one step to 255.

// Velocity comes before position, which is predicted from it.
enum Column : std::uint8_t {
  kVelocityX,
  kVelocityY,
  kXLow,
  kYLow,
  kXHigh,
  kYHigh,
  kHeading,
  kLength,
  kWidth,
  kHeight,
  kExistence,
  kAge,
  kWitnesses,
  kLabel,  // Four times the class, plus the status.
  kColumnCount,
};

// Rows of 16-bit values, stored by columns, each padded with zeros to a whole number of blocks. A block's
// worth may be read from any row.
class Columns {
 public:
  static constexpr std::size_t kBlockRows = 8;

  // All zeros.
  void reset(std::size_t rows) {
    rows_ = rows;
    stride_ = (rows + kBlockRows - 1) / kBlockRows * kBlockRows;
    values_.assign(stride_ * kColumnCount + kBlockRows, 0);
  }
  std::size_t rows() const { return rows_; }
  std::size_t stride() const { return stride_; }
  std::uint16_t* operator[](std::size_t column) { return values_.data() + column * stride_; }
  const std::uint16_t* operator[](std::size_t column) const { return values_.data() + column * stride_; }
  std::span<const std::uint16_t> values() const { return {values_.data(), stride_ * kColumnCount}; }

 private:
  std::size_t rows_ = 0;
  std::size_t stride_ = 0;
  std::vector<std::uint16_t> values_;
};

// Takes a column's small signed values to small unsigned ones, and back.
constexpr std::uint16_t zigzag(std::uint16_t value) {
  return value << 1 ^ static_cast<std::int16_t>(value) >> 15;
}
constexpr std::uint16_t unzigzag(std::uint16_t code) { return code >> 1 ^ -(code & 1); }

struct FrameHead {
  SegmentId segment{};
  FrameNumber number{};
  WallTime time;
  bool degraded = false;
  bool truncated = false;
  std::uint32_t digest = 0;  // digest_of the frame.

  void fields(auto& io) { io(segment, number, time, degraded, truncated, digest); }
};

// What a vehicle, which has no map, needs in order to place a frame.
struct Setting {
  std::string segment_name;
  LatLon origin;  // Of the city's plane.

  bool operator==(const Setting&) const = default;
  void fields(auto& io) { io(segment_name, origin); }
};

struct Frame {
  FrameHead head;
  std::vector<std::uint32_t> ids;  // Rising.
  Columns columns;
  // Each has one for each row, or none. No delta or digest covers them.
  std::vector<std::uint8_t> sigmas;  // Never zero.
  std::vector<BorneOut> borne_out;
  std::optional<SceneGround> ground;  // Nor this.
};

// Reuses the frame's memory.
void quantise_scene(const Scene& scene, Frame& frame);
Scene scene_of(const Frame& frame);

// A checksum of all but the frame's number. It catches accidents. The seal is what stops forgery.
std::uint32_t digest_of(const Frame& frame);

}  // namespace harborline::wire
