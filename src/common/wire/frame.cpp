#include "wire/frame.h"

#include <bit>
#include <cstring>

#include "base/vectorised.h"

namespace harborline::wire {
namespace {

constexpr int kStatusBits = 2;
constexpr float kOneColumn = INT16_MAX;

// Fletcher's sums in parallel lanes, folded with a multiplicative hash.
class Checksum {
 public:
  void add(std::uint64_t value) {
    state_ = (state_ ^ value) * 0x9E3779B97F4A7C15;
    state_ ^= state_ >> 32;
  }
  void add_blocks(std::span<const std::uint16_t> values) {
    using Lanes [[gnu::vector_size(2 * Columns::kBlockRows)]] = std::uint32_t;
    Lanes sums{};
    Lanes running{};
    for (std::size_t start = 0; start < values.size(); start += Columns::kBlockRows) {
      Lanes block;
      std::memcpy(&block, &values[start], sizeof block);
      sums += block;
      running += sums;
    }
    for (std::size_t lane = 0; lane < Columns::kBlockRows / 2; ++lane)
      add(std::uint64_t{running[lane]} << 32 | sums[lane]);
  }
  std::uint32_t value() const { return static_cast<std::uint32_t>(state_); }

 private:
  std::uint64_t state_ = 1;
};

using Floats [[gnu::vector_size(16)]] = float;
using Integers [[gnu::vector_size(16)]] = std::int32_t;
using Words [[gnu::vector_size(16)]] = std::uint32_t;

// Four values at once, each to the nearest step and within plus or minus its limit.
Words quantise_four(Floats values, Floats steps_per_unit, Floats limit) {
  Floats steps = values * steps_per_unit;
  steps = steps < limit ? steps : limit;
  steps = steps > -limit ? steps : -limit;
  return std::bit_cast<Words>(
      __builtin_convertvector(steps + (steps < 0 ? Floats{} - 0.5F : Floats{} + 0.5F), Integers));
}

using Block [[gnu::vector_size(16)]] = std::uint16_t;
using Square = std::array<Block, Columns::kBlockRows>;

// An object's values fill a row of each of two squares, in these orders. The second also has its sigma.
constexpr std::array kMotionOrder{kXLow, kXHigh, kYLow, kYHigh, kVelocityX, kWitnesses, kVelocityY, kLabel};
constexpr std::array kBoxOrder{kHeading, kExistence, kLength, kAge, kWidth, kColumnCount, kHeight};
constexpr std::size_t kSigmaPlace = 5;

Block motion_of(const SceneObject& object) {
  constexpr float kTwoColumns = 0x1p30F;
  const Words motion = quantise_four(
      Floats{object.position.x, object.position.y, object.velocity.x, object.velocity.y},
      Floats{kPositionStepsPerM, kPositionStepsPerM, kVelocityStepsPerMps, kVelocityStepsPerMps},
      Floats{kTwoColumns, kTwoColumns, kOneColumn, kOneColumn});
  // The high half is rounded, so that the low half is signed and nothing carries at the middle of the city.
  constexpr Words kHalf{0x8000, 0x8000};
  const std::uint32_t label = raw(object.kind) << kStatusBits | raw(object.status);
  return std::bit_cast<Block>((((motion + kHalf) ^ kHalf) & Words{~0U, ~0U, 0xFFFF, 0xFFFF}) |
                              Words{0, 0, object.witnesses, label} << 16);
}

Block box_of(const SceneObject& object) {
  const Words box = quantise_four(
      Floats{object.heading_deg, object.size.length, object.size.width, object.size.height},
      Floats{kHeadingStepsPerDegree, kSizeStepsPerM, kSizeStepsPerM, kSizeStepsPerM}, Floats{} + kOneColumn);
  const Words belief = quantise_four(Floats{object.existence, object.age_s + 0.4999F / kAgeStepsPerS,
                                            std::max(object.sigma_m, 1 / kSigmaStepsPerM)},
                                     Floats{kExistenceSteps, kAgeStepsPerS, kSigmaStepsPerM},
                                     Floats{kOneColumn, kOneColumn, UINT8_MAX});
  return std::bit_cast<Block>((box & Words{0xFF, 0xFFFF, 0xFFFF, 0xFFFF}) | belief << 16);
}

// Three perfect shuffles of the rows transpose eight of them.
Square transposed(Square square) {
#pragma GCC unroll 3
  for (int pass = 0; pass < 3; ++pass) {
    const Square rows = square;
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 4; ++row) {
      square[2 * row] = __builtin_shufflevector(rows[row], rows[row + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      square[2 * row + 1] = __builtin_shufflevector(rows[row], rows[row + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
  }
  return square;
}

// Up to a block of objects, from this row on.
void quantise_block(std::span<const SceneObject> objects, std::size_t row, Frame& frame) {
  Square motions{};
  Square boxes{};
  for (std::size_t index = 0; index < objects.size(); ++index) {
    frame.ids[row + index] = raw(objects[index].id);
    motions[index] = motion_of(objects[index]);
    boxes[index] = box_of(objects[index]);
  }
  std::uint16_t* const first = frame.columns[0] + row;
  const std::size_t stride = frame.columns.stride();
  const auto store = [&](const Square& square, const auto& order) {
#pragma GCC unroll 8
    for (std::size_t place = 0; place < order.size(); ++place) {
      if (order[place] != kColumnCount)
        std::memcpy(first + order[place] * stride, &square[place], sizeof(Block));
    }
  };
  boxes = transposed(boxes);
  store(transposed(motions), kMotionOrder);
  store(boxes, kBoxOrder);
  using Sigmas [[gnu::vector_size(Columns::kBlockRows)]] = std::uint8_t;
  const auto sigmas = __builtin_convertvector(boxes[kSigmaPlace], Sigmas);
  std::memcpy(&frame.sigmas[row], &sigmas, sizeof sigmas);
}

SceneObject object_of(const Frame& frame, std::size_t row) {
  const auto value = [&](Column column) { return frame.columns[column][row]; };
  const auto whole = [&](Column column) {
    return static_cast<float>(static_cast<std::int16_t>(value(column)));
  };
  const auto metres = [&](Column high, Column low) {
    return (whole(high) * 0x10000 + whole(low)) / kPositionStepsPerM;
  };
  const unsigned kind = value(kLabel) >> kStatusBits;
  const unsigned status = value(kLabel) % (1 << kStatusBits);
  // A newer node may know more classes and statuses than this client does.
  return {.id = ObjectId{frame.ids[row]},
          .kind = kind < kObjectClassCount ? static_cast<ObjectClass>(kind) : ObjectClass::kUnknown,
          .status = status <= raw(Status::kLast) ? static_cast<Status>(status) : Status::kUnverified,
          .witnesses = static_cast<std::uint8_t>(value(kWitnesses)),
          .position = {metres(kXHigh, kXLow), metres(kYHigh, kYLow)},
          .velocity = {whole(kVelocityX) / kVelocityStepsPerMps, whole(kVelocityY) / kVelocityStepsPerMps},
          .heading_deg = value(kHeading) / kHeadingStepsPerDegree,
          .size = {value(kLength) / kSizeStepsPerM, value(kWidth) / kSizeStepsPerM,
                   value(kHeight) / kSizeStepsPerM},
          .existence = value(kExistence) / kExistenceSteps,
          .age_s = value(kAge) / kAgeStepsPerS,
          .sigma_m = frame.sigmas.empty() ? 0 : frame.sigmas[row] / kSigmaStepsPerM};
}

}  // namespace

HARBORLINE_VECTORISED void quantise_scene(const Scene& scene, Frame& frame) {
  const std::size_t rows = std::min(scene.objects.size(), kMaxSceneObjects);
  frame.head = {scene.segment, scene.frame, scene.time, scene.degraded,
                scene.truncated || rows < scene.objects.size()};
  frame.ids.resize(rows);
  frame.columns.resize(rows);
  frame.sigmas.resize(frame.columns.stride());
  for (std::size_t row = 0; row < rows; row += Columns::kBlockRows)
    quantise_block(std::span(scene.objects).subspan(row, std::min(Columns::kBlockRows, rows - row)), row,
                   frame);
  frame.sigmas.resize(rows);
  frame.head.digest = digest_of(frame);
}

Scene scene_of(const Frame& frame) {
  const FrameHead& head = frame.head;
  Scene scene{head.segment, head.number, head.time, head.degraded, head.truncated};
  scene.objects.reserve(frame.ids.size());
  for (std::size_t row = 0; row < frame.ids.size(); ++row) scene.objects.push_back(object_of(frame, row));
  return scene;
}

std::uint32_t digest_of(const Frame& frame) {
  Checksum checksum;
  checksum.add(frame.head.time.time_since_epoch().count());
  checksum.add(std::uint64_t{raw(frame.head.segment)} << 2 | frame.head.degraded << 1 | frame.head.truncated);
  std::uint64_t sum = 0;
  std::uint64_t running = 0;
  for (const std::uint32_t id : frame.ids) running += sum += id;
  checksum.add(running);
  checksum.add_blocks(frame.columns.values());
  return checksum.value();
}

}  // namespace harborline::wire
