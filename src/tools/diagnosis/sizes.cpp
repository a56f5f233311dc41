#include "diagnosis/sizes.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace harborline::diagnosis {
namespace {

constexpr int kToleranceSteps = 5;
constexpr float kLeastVotes = 12;
// These are logarithms. Honest makes differ from each other by less than the first. A street's usual objects
// differ from their classes by less than the second, and no object does by the third on every side.
constexpr float kLeastError = 0.3F;
constexpr float kLeastUnusual = 0.2F;
constexpr float kImpossible = 0.5F;

constexpr std::array kSides{&Size::length, &Size::width, &Size::height};
constexpr std::array kSideNames{"lengths", "widths", "heights"};

using Errors = std::array<std::optional<float>, kSides.size()>;

// The mean error, if two sides or more are known and all of those are out the same way.
std::optional<float> scale_of(const Errors& errors, float least) {
  std::vector<float> known;
  for (const std::optional<float> error : errors) {
    if (error) known.push_back(*error);
  }
  if (known.size() < 2 || (std::ranges::min(known) < least && std::ranges::max(known) > -least))
    return std::nullopt;
  return std::accumulate(known.begin(), known.end(), 0.0F) / static_cast<float>(known.size());
}

Verdict wrong(std::string_view subject, float error) {
  const float ratio = std::exp(error);
  const auto is_near = [&](float known) { return std::abs(std::log(ratio / known)) < kLeastUnusual; };
  return Verdict::faulty(fmt::format("{} {:.1f} times too {}{}. Send whole sides, in metres", subject,
                                     std::exp(std::abs(error)), error > 0 ? "large" : "small",
                                     is_near(0.5F)    ? ", as a box's half extents are"
                                     : is_near(3.28F) ? ", as in feet"
                                     : is_near(100)   ? ", as in centimetres"
                                                      : ""));
}

}  // namespace

void SizeCheck::Ratios::add(Size given, Size other) {
  for (std::size_t side = 0; side < kSides.size(); ++side) {
    if (given.*kSides[side] > 0 && other.*kSides[side] > 0)
      votes[side].add_if_in_range(std::log(given.*kSides[side] / other.*kSides[side]));
  }
}

std::optional<float> SizeCheck::Ratios::agreed(std::size_t side) const {
  return votes[side].agreed(kToleranceSteps, kLeastVotes);
}

void SizeCheck::add(const Sender& sender, std::span<const Reference> references) {
  const auto compare = [&](Vec2 place, Size given, Ratios& ratios) {
    const auto same = std::ranges::find_if(references, [&](const Reference& reference) {
      return is_within(kSamePlaceM, reference.object.offset, place);
    });
    if (same == references.end() || same->sizes.size() < 2) return;
    for (const Size other : same->sizes) ratios.add(given, other);
  };
  const Report& report = sender.latest().report;
  for (const Detection& object : report.objects) {
    if (object.kind != ObjectClass::kUnknown && is_road_vehicle(object))
      to_classes_.add(object.size, typical_size(object.kind));
    compare(object.offset, object.size, to_neighbours_);
  }
  if (sender.station == Station::kVehicle) compare({}, own_ = report.size, own_to_neighbours_);
}

Verdict SizeCheck::objects() const {
  Errors by_class;
  Errors errors;
  bool is_checked = false;
  for (std::size_t side = 0; side < kSides.size(); ++side) {
    by_class[side] = to_classes_.agreed(side);
    const std::optional<float> error = to_neighbours_.agreed(side);
    is_checked |= error || by_class[side];
    if (error && std::abs(*error) >= kLeastError &&
        by_class[side].value_or(*error) * std::copysign(1.0F, *error) >= kLeastUnusual)
      errors[side] = error;
  }
  // These need no neighbour, so they show however many share the fault.
  if (const auto scale = scale_of(by_class, kImpossible)) return wrong("they are", *scale);
  if (by_class[0].value_or(0) < -kImpossible && by_class[1].value_or(0) > kImpossible)
    return Verdict::faulty("lengths and widths are swapped. A length is along the heading");
  if (const auto scale = scale_of(errors, kLeastError); scale && errors[0] && errors[1])
    return wrong("they are", *scale);
  for (std::size_t side = 0; side < kSides.size(); ++side) {
    if (const std::optional<float> error = errors[side])
      return wrong(fmt::format("{} are", kSideNames[side]), *error);
  }
  return is_checked ? Verdict::sound() : Verdict::unknown();
}

Verdict SizeCheck::own() const {
  const Errors errors{own_to_neighbours_.agreed(0), own_to_neighbours_.agreed(1),
                      own_to_neighbours_.agreed(2)};
  const std::optional<float> scale = scale_of(errors, kImpossible);
  const auto fits = [&](Size typical) {
    return std::ranges::all_of(kSides, [&](auto side) {
      return own_.*side == 0 || std::abs(std::log(own_.*side / typical.*side)) < kImpossible;
    });
  };
  // If it has some class's size, its neighbours may be the faulty ones.
  if (scale && std::ranges::none_of(std::span(kTypicalSizes).subspan(1), fits))
    return wrong("its own is", *scale);
  return errors[0] && !scale ? Verdict::sound() : Verdict::unknown();
}

}  // namespace harborline::diagnosis
