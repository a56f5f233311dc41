#pragma once

#include <array>

#include "records/stray_headings.h"

namespace harborline::records {

// What a recording gives of one object, before the defaults.
struct GivenDetection {
  enum Key : std::uint8_t {
    kId,
    kClass,
    kEast,
    kNorth,
    kVEast,
    kVNorth,
    kHeading,
    kLength,
    kWidth,
    kHeight,
    kSigma,
    kConfidence,
    kKeyCount
  };
  static constexpr std::string_view kKeys[kKeyCount] = {"id",     "class",   "east",    "north",
                                                        "v_east", "v_north", "heading", "length",
                                                        "width",  "height",  "sigma",   "confidence"};

  // A track number is only a hint, so one that doesn't fit is hashed. Trackers say -1 for "none".
  void set_id(std::string_view name) {
    const bool negative = name.starts_with('-') && name.find_first_not_of("0123456789.", 1) == name.npos;
    id = static_cast<std::uint32_t>(std::hash<std::string_view>{}(name));
    if (name.empty() || negative) id.reset();
  }
  void set_id(std::int64_t whole) {
    if (whole > UINT32_MAX) return set_id(std::to_string(whole));
    id = whole < 0 ? std::nullopt : std::optional(static_cast<std::uint32_t>(whole));
  }
  void set(std::size_t key, float number) {
    numbers[key] = number;
    given |= 1U << key;
  }
  bool has(Key key) const { return (given >> key & 1) != 0; }

  // `out` has the defaults.
  void fill(Detection& out) const {
    const auto take = [this](Key key, float& into) { into = has(key) ? numbers[key] : into; };
    out.id = id;
    out.kind = kind;
    out.offset = {numbers[kEast], numbers[kNorth]};
    if (has(kVEast) && has(kVNorth)) out.velocity = Vec2{numbers[kVEast], numbers[kVNorth]};
    if (has(kHeading)) warn_if_no_heading(numbers[kHeading]);
    if (has(kHeading) && is_heading(numbers[kHeading])) out.heading_deg = numbers[kHeading];
    take(kLength, out.size.length);
    take(kWidth, out.size.width);
    take(kHeight, out.size.height);
    take(kSigma, out.sigma_m);
    take(kConfidence, out.confidence);
  }

  std::optional<std::uint32_t> id;
  ObjectClass kind = ObjectClass::kUnknown;
  std::uint32_t given = 0;  // A bit for each of the numbers.
  std::array<float, kKeyCount> numbers{};
};

}  // namespace harborline::records
