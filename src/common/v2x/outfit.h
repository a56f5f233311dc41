#pragma once

#include <array>

#include "model/report.h"

namespace harborline::v2x {

enum class Format : std::uint8_t { kCpm211, kCpm241, kSdsm, kOrange, kCam, kVam, kBsm, kPsm };
inline constexpr std::array<std::string_view, 8> kFormatNames{"cpm-cdd211", "cpm-cdd241", "sdsm", "orange",
                                                              "cam",        "vam",        "bsm",  "psm"};

// Its messages tell only of their sender.
constexpr bool is_awareness(Format format) { return format >= Format::kCam; }
constexpr bool is_saes(Format format) { return format == Format::kSdsm || format >= Format::kBsm; }
// Its lists follow ETSI's rules, which thin them and let them pass on what others have said.
constexpr bool is_cpm(Format format) { return !is_awareness(format) && !is_saes(format); }

constexpr std::string_view name_of(Format format) { return kFormatNames[static_cast<std::size_t>(format)]; }

// What enrolment says of a sender, and its messages don't.
struct Outfit {
  Format format = Format::kCpm241;
  Station station = Station::kVehicle;
  Size size;
  float range_m = 80;
  float fov_deg = 360;
  std::optional<float> heading_deg;  // Which way a roadside sensor faces.

  bool operator==(const Outfit&) const = default;

  // A report with nothing else in it.
  Report blank_report() const {
    const bool is_fixed = station == Station::kRoadside;
    return {.heading_deg = is_fixed ? heading_deg.value_or(0) : kUnknownHeadingDeg,
            .speed_mps = is_fixed ? 0 : kUnknownSpeedMps,
            .size = size,
            .range_m = range_m,
            .fov_deg = fov_deg};
  }
};

// In one dimension, 95% of errors are within this many standard deviations.
inline constexpr float kSigmasInInterval = 1.96F;

}  // namespace harborline::v2x
