// Works out how well a vehicle can see each track near it, with an angular depth buffer.
#pragma once

#include "fusion/reach.h"
#include "fusion/walls.h"

namespace harborline::fusion {

// Sensors differ on what they can see over and round, so views are sorted into kinds, and each kind's worth
// is measured on the fleet.
enum class Sight : std::uint8_t {
  kOpen,     // Nothing comes near the line of sight.
  kMostly,   // Most of its width is free of shadows.
  kBeside,   // The same, but only if the objects near the line of sight hide no more than their boxes.
  kOver,     // Most of its outline shows, counting what shows over lower objects.
  kHalf,     // No tall object is in the way, and well over half of it shows over the low ones.
  kMiddle,   // The same, for just its upper half.
  kPeeking,  // The same, for its top quarter.

  kPartial,  // Some of it shows.
  kBlocked,
};
inline constexpr std::size_t kSightCount = raw(Sight::kBlocked);

struct Glimpse {
  Slot slot = kNoSlot;
  Sight sight = Sight::kBlocked;
  std::uint8_t band = 0;
  bool in_proven_range = false;
};

class Cover {
 public:
  // The tracks in reach that the vehicle could see and didn't report, nearest first. With `reported_too`,
  // also those that it did. Valid until the next call.
  std::span<const Glimpse> survey(const City& city, const Reach& reach, const Associator& matches,
                                  const Tracks& tracks, const Forecast& forecast, bool reported_too);

  static constexpr int kBins = 1024;
  static constexpr std::size_t kBatch = 16;

  // Sixteen boxes as the vehicle sees them, laid out for vector instructions.
  struct Outlines {
    template <class T>
    using Lanes = std::array<T, kBatch>;
    Lanes<float> x, y, axis_x, axis_y, half_length, half_width, height, margin_m, rough_half_length,
        rough_half_width;
    Lanes<float> depth_m, range_m, half_span_m;
    Lanes<std::int32_t> first_bin, last_bin, margin_bins, first_rough_bin, last_rough_bin;
    Lanes<std::int32_t> shadow_slope, low_slope, half_slope, middle_slope, top_slope;
  };

 private:
  void outline(const Reach& reach, const Tracks& tracks, const Forecast& forecast);
  void sort_by_depth();
  int bins_behind_nearer_centres(std::size_t rank) const;
  Sight sight_of(std::size_t rank, const Forecast& forecast);

  const City* city_ = nullptr;
  Walls walls_;
  bool walls_gathered_ = false;
  std::vector<Slot> near_;
  std::vector<Outlines> outlines_;
  std::vector<std::uint16_t> by_depth_;  // Indexes into near_.
  // For each bearing, the steepest line of sight that the objects drawn so far block.
  alignas(64) std::array<std::int16_t, kBins> horizon_{};
  // For each bearing, whether an object or a tall object would block it if shadows were rough.
  alignas(64) std::array<std::int16_t, kBins> rough_{};
  std::vector<Glimpse> glimpses_;
};

}  // namespace harborline::fusion
