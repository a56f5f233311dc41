#include "wire/report_codec.h"

#include <limits>

#include "wire/report_layout.h"

namespace harborline::wire {
namespace {

constexpr double kStepsPerDegreeOfArc = 1e7;
constexpr float kRangeStepsPerM = 10;
constexpr float kSizeStepsPerM = 40;
constexpr float kObjectSigmaStepsPerM = 50;  // It saturates at 5.1 m, above what a sensor profile allows.
constexpr float kConfidenceSteps = 250;

// The byte after the objects.
constexpr std::uint8_t kHeadingUnknown = 0x01;
constexpr std::uint8_t kSpeedUnknown = 0x02;
constexpr std::uint8_t kHasLongSides = 0x04;
constexpr std::uint8_t kFollowsLoss = 0x08;
constexpr std::uint8_t kHasGround = 0x10;
constexpr int kOwnClassShift = 5;

static_assert(kObjectClassCount <= kClassMask + 1);
static_assert(kMaxDetections == UINT8_MAX);
static_assert(kMaxDimensionM * kSizeStepsPerM <= UINT16_MAX);

using Pair = std::array<std::int16_t, 2>;

// The nearest whole number of steps that `Steps` can hold.
template <class Steps>
Steps quantise(float value, float steps_per_unit) {
  using Limits = std::numeric_limits<Steps>;
  return static_cast<Steps>(
      std::lrint(std::clamp<float>(value * steps_per_unit, Limits::min(), Limits::max())));
}
// A heading is a share of a turn, and wraps as the unsigned `Steps` does.
template <class Steps>
constexpr float kStepsPerDegree = (std::numeric_limits<Steps>::max() + 1) / 360.0F;
template <class Steps>
Steps heading_steps(float degrees) {
  return static_cast<Steps>(std::llrint(degrees * kStepsPerDegree<Steps>));
}
std::uint16_t hundredths(float value) { return quantise<std::uint16_t>(value, kHundredths); }
std::uint16_t size_steps(float metres) { return quantise<std::uint16_t>(metres, kSizeStepsPerM); }
std::uint32_t box_of(Size size) {
  const auto steps = [](float metres) -> std::uint32_t { return size_steps(metres); };
  return std::min(steps(size.length), kLongestLength) << 2 * kSideBits |
         std::min(steps(size.width), kLongestSide) << kSideBits | std::min(steps(size.height), kLongestSide);
}
// The sides that fill their bits, in the order of the wire.
void for_each_long_side(auto& report, const auto& visit) {
  const auto visit_box = [&](auto& size) {
    const auto visit_side = [&](auto& side, float most_steps) {
      if (side * kSizeStepsPerM > most_steps - 0.5F) visit(side);
    };
    visit_side(size.length, kLongestLength);
    visit_side(size.width, kLongestSide);
    visit_side(size.height, kLongestSide);
  };
  visit_box(report.size);
  for (auto& object : report.objects) visit_box(object.size);
}
Pair pair_of(Vec2 value, float steps) {
  return {quantise<std::int16_t>(value.x, steps), quantise<std::int16_t>(value.y, steps)};
}

template <class T>
T read(Reader& reader) {
  T value{};
  reader(value);
  return value;
}
float read_hundredths(Reader& reader) { return read<std::uint16_t>(reader) / kHundredths; }
template <class Steps>
float read_heading(Reader& reader) {
  return read<Steps>(reader) / kStepsPerDegree<Steps>;
}
Size read_size(Reader& reader) {
  const auto box = read<std::uint32_t>(reader);
  return {(box >> 2 * kSideBits) / kSizeStepsPerM, (box >> kSideBits & kLongestSide) / kSizeStepsPerM,
          (box & kLongestSide) / kSizeStepsPerM};
}
Vec2 read_pair(Reader& reader, float steps) {
  return {read<std::int16_t>(reader) / steps, read<std::int16_t>(reader) / steps};
}

void write_object(const Detection& object, Writer& writer) {
  const std::uint32_t id = object.id.value_or(0);
  const bool has_heading = object.heading_deg && is_heading(*object.heading_deg);
  const std::uint8_t form = raw(object.kind) | (object.id ? kHasIdLow : 0) |
                            (id > UINT16_MAX ? kHasIdHigh : 0) | (object.velocity ? kHasVelocity : 0) |
                            (has_heading ? kHasHeading : 0) | (object.size != Size{} ? kHasSize : 0);
  writer(form, pair_of(object.offset, kOffsetStepsPerM),
         quantise<std::uint8_t>(object.sigma_m, kObjectSigmaStepsPerM),
         quantise<std::uint8_t>(object.confidence, kConfidenceSteps));
  if (form & kHasIdLow) writer(static_cast<std::uint16_t>(id));
  if (form & kHasIdHigh) writer(static_cast<std::uint16_t>(id >> 16));
  if (object.velocity) writer(pair_of(*object.velocity, kHundredths));
  if (has_heading) writer(heading_steps<std::uint8_t>(*object.heading_deg));
  if (form & kHasSize) writer(box_of(object.size));
}

// In place: copying a struct that was just written field by field stalls the processor.
void read_object(Reader& reader, Detection& object) {
  const auto form = read<std::uint8_t>(reader);
  object.kind = static_cast<ObjectClass>(form & kClassMask);
  if (object.kind > ObjectClass::kLast) reader.fail();
  object.offset = read_pair(reader, kOffsetStepsPerM);
  object.sigma_m = read<std::uint8_t>(reader) / kObjectSigmaStepsPerM;
  object.confidence = read<std::uint8_t>(reader) / kConfidenceSteps;
  std::uint32_t id = form & kHasIdLow ? read<std::uint16_t>(reader) : 0;
  if (form & kHasIdHigh) id |= std::uint32_t{read<std::uint16_t>(reader)} << 16;
  object.id.reset();
  object.velocity.reset();
  object.heading_deg.reset();
  object.size = {};
  if (form & (kHasIdLow | kHasIdHigh)) object.id.emplace(id);
  if (form & kHasVelocity) object.velocity.emplace(read_pair(reader, kHundredths));
  if (form & kHasHeading) object.heading_deg.emplace(read_heading<std::uint8_t>(reader));
  if (form & kHasSize) object.size = read_size(reader);
}

[[gnu::noinline]] bool read_ground(ByteView bytes, Ground& ground) {
  std::optional<Ground> given = decode<Ground>(bytes);
  if (given && given->is_given() && given->swaths.size() <= Ground::kMostSwaths &&
      given->crowds.size() <= Ground::kMostCrowds)
    ground = std::move(*given);
  return ground.is_given();
}

}  // namespace

void write_report_as(ObjectClass own, const Report& report, Bytes& out, bool with_ground) {
  const auto arc = [](double degrees) {
    return static_cast<std::int32_t>(std::lrint(degrees * kStepsPerDegreeOfArc));
  };
  Writer writer(out);
  writer(report.measured, arc(report.position.lat), arc(report.position.lon),
         heading_steps<std::uint16_t>(report.heading().value_or(0)),
         quantise<std::int16_t>(report.speed().value_or(0), kHundredths), hundredths(report.sigma_m),
         box_of(report.size), quantise<std::uint16_t>(report.range_m, kRangeStepsPerM),
         hundredths(report.fov_deg), static_cast<std::uint8_t>(report.objects.size()));
  for (const Detection& object : report.objects) write_object(object, writer);
  // Nodes up to 0.7.0 pass over the class, but only beside a bit that they know. This one may add no side.
  bool has_long_sides = own != ObjectClass::kUnknown;
  for_each_long_side(report, [&](float /*side*/) { has_long_sides = true; });
  // A program that was built against 0.6.0 passes the library a report that ends before its ground.
  with_ground = with_ground && report.ground.is_given();
  const std::uint8_t more = (report.heading() ? 0 : kHeadingUnknown) | (report.speed() ? 0 : kSpeedUnknown) |
                            (has_long_sides ? kHasLongSides : 0) | (report.follows_loss ? kFollowsLoss : 0) |
                            (with_ground ? kHasGround : 0) | raw(own) << kOwnClassShift;
  if (more != 0) writer(more);
  if (has_long_sides) for_each_long_side(report, [&](float side) { writer(size_steps(side)); });
  if (with_ground) writer(report.ground);
}

// Flattened so that the reader stays in registers across some 500 fields.
[[gnu::flatten]] bool read_report(ByteView bytes, Report& report) {
  Reader reader(bytes);
  reader(report.measured);
  report.position = {read<std::int32_t>(reader) / kStepsPerDegreeOfArc,
                     read<std::int32_t>(reader) / kStepsPerDegreeOfArc};
  report.heading_deg = read_heading<std::uint16_t>(reader);
  report.speed_mps = read<std::int16_t>(reader) / kHundredths;
  report.sigma_m = read_hundredths(reader);
  report.size = read_size(reader);
  report.range_m = read<std::uint16_t>(reader) / kRangeStepsPerM;
  report.fov_deg = read_hundredths(reader);
  report.objects.resize(read<std::uint8_t>(reader));
  for (Detection& object : report.objects) read_object(reader, object);
  report.follows_loss = false;
  report.kind = ObjectClass::kUnknown;
  if (report.ground.is_given()) report.ground = {};
  if (!reader.rest().empty()) {
    const auto more = read<std::uint8_t>(reader);
    report.follows_loss = (more & kFollowsLoss) != 0;
    report.kind = static_cast<ObjectClass>(more >> kOwnClassShift);
    if (more == 0 || report.kind > ObjectClass::kLast) reader.fail();
    if (more & kHasLongSides)
      for_each_long_side(report, [&](float& side) { side = read<std::uint16_t>(reader) / kSizeStepsPerM; });
    if (more & kHeadingUnknown) report.heading_deg = kUnknownHeadingDeg;
    if (more & kSpeedUnknown) report.speed_mps = kUnknownSpeedMps;
    if ((more & kHasGround) && !read_ground(reader.take(reader.rest().size()), report.ground)) reader.fail();
  }
  return reader.ok() && reader.rest().empty() && !fault_in(report);
}

}  // namespace harborline::wire
