#include "wire/frame.h"

#include <cstring>

namespace harborline::wire {
namespace {

constexpr int kStatusBits = 2;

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

// Four values at once, each to the nearest step and within plus or minus its limit.
Integers quantise_four(Floats values, Floats steps_per_unit, Floats limit) {
  Floats steps = values * steps_per_unit;
  steps = steps < limit ? steps : limit;
  steps = steps > -limit ? steps : -limit;
  return __builtin_convertvector(steps + (steps < 0 ? Floats{} - 0.5F : Floats{} + 0.5F), Integers);
}

void quantise_object(const SceneObject& object, Columns& columns, std::size_t row) {
  constexpr float kOneColumn = INT16_MAX;
  constexpr float kTwoColumns = 0x1p30F;
  const Integers motion = quantise_four(
      Floats{object.position.x, object.position.y, object.velocity.x, object.velocity.y},
      Floats{kPositionStepsPerM, kPositionStepsPerM, kVelocityStepsPerMps, kVelocityStepsPerMps},
      Floats{kTwoColumns, kTwoColumns, kOneColumn, kOneColumn});
  const Integers box = quantise_four(
      Floats{object.heading_deg, object.size.length, object.size.width, object.size.height},
      Floats{kHeadingStepsPerDegree, kSizeStepsPerM, kSizeStepsPerM, kSizeStepsPerM}, Floats{} + kOneColumn);
  const Integers belief = quantise_four(Floats{object.existence, object.age_s + 0.4999F / kAgeStepsPerS},
                                        Floats{kExistenceSteps, kAgeStepsPerS}, Floats{} + kOneColumn);
  columns[kXLow][row] = motion[0];
  columns[kYLow][row] = motion[1];
  // Rounded, so that the low half is signed and nothing carries at the middle of the city.
  columns[kXHigh][row] = (motion[0] + 0x8000) >> 16;
  columns[kYHigh][row] = (motion[1] + 0x8000) >> 16;
  columns[kVelocityX][row] = motion[2];
  columns[kVelocityY][row] = motion[3];
  columns[kHeading][row] = static_cast<std::uint8_t>(box[0]);
  columns[kLength][row] = box[1];
  columns[kWidth][row] = box[2];
  columns[kHeight][row] = box[3];
  columns[kExistence][row] = belief[0];
  columns[kAge][row] = belief[1];
  columns[kWitnesses][row] = object.witnesses;
  columns[kLabel][row] = raw(object.kind) << kStatusBits | raw(object.status);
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
          .sigma_m = frame.sigmas.empty() ? 0 : frame.sigmas[row] / kSigmaStepsPerM,
          .borne_out = frame.borne_out.empty() ? BorneOut{} : frame.borne_out[row]};
}

}  // namespace

void quantise_scene(const Scene& scene, Frame& frame) {
  const std::size_t rows = std::min(scene.objects.size(), kMaxSceneObjects);
  frame.head = {scene.segment, scene.frame, scene.time, scene.degraded,
                scene.truncated || rows < scene.objects.size()};
  frame.ground = scene.ground;
  frame.ids.resize(rows);
  frame.columns.reset(rows);
  frame.sigmas.resize(rows);
  frame.borne_out.resize(rows);
  for (std::size_t row = 0; row < rows; ++row) {
    frame.ids[row] = raw(scene.objects[row].id);
    quantise_object(scene.objects[row], frame.columns, row);
    const float sigma = std::max(1.0F, std::min(255.0F, scene.objects[row].sigma_m * kSigmaStepsPerM + 0.5F));
    frame.sigmas[row] = static_cast<std::uint8_t>(sigma);
    frame.borne_out[row] = scene.objects[row].borne_out;
  }
  frame.head.digest = digest_of(frame);
}

Scene scene_of(const Frame& frame) {
  const FrameHead& head = frame.head;
  Scene scene{head.segment, head.number, head.time, head.degraded, head.truncated};
  scene.ground = frame.ground;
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
