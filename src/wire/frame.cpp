#include "wire/frame.h"

#include <cstring>

#include "wire/quantise.h"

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

void quantise_object(const SceneObject& object, Columns& columns, std::size_t row) {
  const auto x = quantise<std::int32_t>(object.position.x, kPositionStepsPerM);
  const auto y = quantise<std::int32_t>(object.position.y, kPositionStepsPerM);
  columns[kVelocityX][row] = quantise<std::int16_t>(object.velocity.x, kVelocityStepsPerMps);
  columns[kVelocityY][row] = quantise<std::int16_t>(object.velocity.y, kVelocityStepsPerMps);
  columns[kXLow][row] = static_cast<std::uint16_t>(x);
  columns[kYLow][row] = static_cast<std::uint16_t>(y);
  // Rounded, so that the low half is signed and nothing carries at the middle of the city.
  columns[kXHigh][row] = (static_cast<std::uint32_t>(x) + 0x8000) >> 16;
  columns[kYHigh][row] = (static_cast<std::uint32_t>(y) + 0x8000) >> 16;
  columns[kHeading][row] = quantise_heading<std::uint8_t>(object.heading_deg);
  columns[kLength][row] = quantise<std::uint16_t>(object.size.length, kSizeStepsPerM);
  columns[kWidth][row] = quantise<std::uint16_t>(object.size.width, kSizeStepsPerM);
  columns[kHeight][row] = quantise<std::uint16_t>(object.size.height, kSizeStepsPerM);
  columns[kExistence][row] = quantise<std::uint8_t>(object.existence, kExistenceSteps);
  columns[kAge][row] = quantise<std::uint16_t>(object.age_s + 0.5F / kAgeStepsPerS, kAgeStepsPerS);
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
          .heading_deg = value(kHeading) / kStepsPerDegree<std::uint8_t>,
          .size = {value(kLength) / kSizeStepsPerM, value(kWidth) / kSizeStepsPerM,
                   value(kHeight) / kSizeStepsPerM},
          .existence = value(kExistence) / kExistenceSteps,
          .age_s = value(kAge) / kAgeStepsPerS};
}

}  // namespace

void quantise_scene(const Scene& scene, Frame& frame) {
  const std::size_t rows = std::min(scene.objects.size(), kMaxSceneObjects);
  frame.head = {scene.segment, scene.frame, scene.time, scene.degraded,
                scene.truncated || rows < scene.objects.size()};
  frame.ids.resize(rows);
  frame.columns.reset(rows);
  for (std::size_t row = 0; row < rows; ++row) {
    frame.ids[row] = raw(scene.objects[row].id);
    quantise_object(scene.objects[row], frame.columns, row);
  }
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
