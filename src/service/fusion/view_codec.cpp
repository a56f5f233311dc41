#include "fusion/view_codec.h"

#include "base/codec.h"
#include "base/vectorised.h"
#include "tracker/packing.h"
#include "tracker/tally.h"

namespace harborline::fusion {
namespace {

using tracker::Claim;
using tracker::PackedSize;
using tracker::PackedVec2;
using tracker::quantise;

constexpr float kSigmaStepsPerM = 50;
constexpr float kAgeStepsPerS = 200;
constexpr float kSmallCorrectionM = 2.5F;
constexpr Duration kIntervalStep = 10ms;

// Rows travel as arrays of these, copied whole: a view is made and read for most reports.
struct PackedClaim {
  ObjectId object;
  PackedVec2 offset;
  PackedVec2 velocity;
  std::array<std::uint8_t, 3> sides;
  Heading heading;
  std::uint8_t sigma;
  std::uint8_t age;
  // From the low bit: has velocity, has heading, own body, sure, in parts, apart, class (3), coarse sides
  // (3), and stated error (4).
  std::uint16_t traits;
};
static_assert(sizeof(PackedClaim) == 20 && std::has_unique_object_representations_v<PackedClaim>);

struct PackedMiss {
  ObjectId object;
  PackedVec2 offset;
  std::uint8_t nats;
  std::uint8_t covered;
};
constexpr std::size_t kMissBytes = offsetof(PackedMiss, covered) + 1;

struct Head {
  Vec2 standpoint;
  tracker::Alignment alignment;
  float weight = 1;
  Heading ahead = 0;
  std::uint8_t interval = 0;
  std::uint8_t next_within = 0;
  std::uint8_t lists_within = 0;
  bool displaced = false;
  bool on_trial = false;
  bool thinned = false;
  std::uint16_t claims = 0;

  void fields(auto& io) {
    io(standpoint, alignment, weight, ahead, interval, next_within, lists_within, displaced, on_trial,
       thinned, claims);
  }
};

// As quantise() rounds.
Ints nearest_steps(Floats steps, float least, float most) {
  steps = lesser(greater(steps, Floats{} + least), Floats{} + most);
  return ints_of(steps + (steps < 0 ? Floats{} - 0.49F : Floats{} + 0.49F));
}

void pack(const Claim& claim, Vec2 standpoint, PackedClaim& __restrict packed) {
  const Ints motion =
      nearest_steps(lanes_of(claim.position - standpoint, claim.velocity) * PackedVec2::kStepsPerUnit,
                    INT16_MIN, INT16_MAX);
  const PackedSize box =
      PackedSize::of({claim.size.length, claim.size.width, claim.has_height ? claim.size.height : 0});
  const auto word = [&](int lane) { return static_cast<std::int16_t>(motion[lane]); };
  packed.object = claim.object;
  packed.offset = {word(0), word(1)};
  packed.velocity = {word(2), word(3)};
  packed.sides = box.sides;
  packed.heading = claim.heading;
  packed.sigma = quantise<std::uint8_t>(std::sqrt(claim.variance), kSigmaStepsPerM);
  packed.age = claim.age_s > 0 ? quantise<std::uint8_t>(claim.age_s, kAgeStepsPerS) : std::uint8_t{0};
  packed.traits =
      static_cast<std::uint16_t>(claim.has_velocity | claim.has_heading << 1 | claim.own_body << 2 |
                                 claim.sure << 3 | claim.in_parts << 4 | claim.apart << 5 |
                                 raw(claim.kind) << 6 | box.coarse << 9 | claim.stated_error << 12);
}

Claim unpack(const PackedClaim& packed, Vec2 standpoint) {
  const auto field = [&](int low, int bits) {
    return static_cast<std::uint8_t>(packed.traits >> low & ((1 << bits) - 1));
  };
  const auto trait = [&](int bit) { return field(bit, 1) != 0; };
  const ObjectClass kind =
      field(6, 3) <= raw(ObjectClass::kLast) ? ObjectClass{field(6, 3)} : ObjectClass::kUnknown;
  const float sigma_m = static_cast<float>(packed.sigma) * (1 / kSigmaStepsPerM);
  const Size given = PackedSize{packed.sides, field(9, 3)}.value();
  return {.position = standpoint + packed.offset.value(),
          .velocity = packed.velocity.value(),
          .size = tracker::box_of(given, kind),
          .variance = square(std::max(sigma_m, tracker::kSigmaFloorM)),
          .age_s = static_cast<float>(packed.age) * (1 / kAgeStepsPerS),
          .object = packed.object,
          .kind = kind,
          .heading = packed.heading,
          .stated_error = field(12, 4),
          .has_velocity = trait(0),
          .has_heading = trait(1),
          .has_height = given.height > 0,
          .own_body = trait(2),
          .sure = trait(3),
          .in_parts = trait(4),
          .apart = trait(5)};
}

}  // namespace

HARBORLINE_VECTORISED bool write_view(const tracker::View& view, const Area& area, Bytes& out) {
  alignas(PackedClaim)
      std::array<std::uint8_t, tracker::kMaxClaims * sizeof(PackedClaim) + kMaxMisses * kMissBytes>
          rows;
  std::uint8_t* end = rows.data();
  area.expect();
  Head head{view.standpoint,
            view.alignment,
            view.weight,
            view.ahead,
            static_cast<std::uint8_t>(view.interval / kIntervalStep),
            static_cast<std::uint8_t>(view.next_within / kIntervalStep),
            static_cast<std::uint8_t>(view.lists_within / kIntervalStep),
            view.displaced,
            view.sender.on_trial,
            view.sender.thinned};
  // Areas overlap by more than a small correction.
  const float reach_m =
      (kSmallCorrectionM - norm(view.alignment.shift)) / (std::abs(view.alignment.turn_rad) + 1e-9F);
  std::array<const Claim*, tracker::kMaxClaims + 1> inside;
  for (const Claim& claim : view.claims) {
    inside[head.claims] = &claim;
    head.claims +=
        area.contains(claim.position) | (norm_squared(claim.position - view.standpoint) > square(reach_m) &&
                                         area.contains(view.unaligner()(claim.position)));
  }
  for (const Claim* claim : std::span(inside).first(head.claims)) {
    pack(*claim, view.standpoint, *new (end) PackedClaim);
    end += sizeof(PackedClaim);
  }
  for (const tracker::Miss& miss : view.misses) {
    if (!area.contains(miss.position)) continue;
    const PackedMiss packed{miss.object, PackedVec2::of(miss.position - view.standpoint),
                            quantise<std::uint8_t>(miss.nats, tracker::kStepsPerNat), miss.covered};
    end = std::copy_n(reinterpret_cast<const std::uint8_t*>(&packed), kMissBytes, end);
  }
  if (end == rows.data()) return false;
  Writer writer(out);
  writer(head);
  writer.append(rows.data(), end - rows.data());
  return true;
}

HARBORLINE_VECTORISED bool read_view(VehicleId vehicle, GroupId group, Instant measured, ByteView bytes,
                                     tracker::View& view) {
  Reader reader(bytes);
  Head head;
  reader(head);
  const ByteView claims = reader.take(head.claims * sizeof(PackedClaim));
  const ByteView misses = reader.rest();
  if (!reader.ok() || head.claims > tracker::kMaxClaims || misses.size() % kMissBytes != 0 ||
      misses.size() > kMaxMisses * kMissBytes || !head.alignment.is_possible() ||
      !(norm(head.standpoint) < tracker::kMaxCoordinateM))
    return false;
  view.sender = {.vehicle = vehicle, .group = group, .on_trial = head.on_trial};
  view.measured = measured;
  view.alignment = head.alignment;
  view.standpoint = head.standpoint;
  view.weight = std::clamp(head.weight, 1e-3F, 1.0F);
  view.ahead = head.ahead;
  view.interval = std::clamp<Duration>(head.interval * kIntervalStep, tracker::kShortestInterval,
                                       tracker::kLongestInterval);
  view.next_within =
      std::clamp<Duration>(head.next_within * kIntervalStep, view.interval, tracker::kLongestInterval);
  view.lists_within = head.lists_within * kIntervalStep;
  view.displaced = head.displaced;
  view.sender.thinned = head.thinned;
  view.claims.clear();
  for (std::size_t at = 0; at < claims.size(); at += sizeof(PackedClaim)) {
    PackedClaim packed;
    std::memcpy(&packed, &claims[at], sizeof packed);
    view.claims.push_back(unpack(packed, view.standpoint));
  }
  view.misses.clear();
  for (std::size_t at = 0; at < misses.size(); at += kMissBytes) {
    PackedMiss packed;
    std::memcpy(static_cast<void*>(&packed), &misses[at], kMissBytes);
    view.misses.push_back({view.standpoint + packed.offset.value(), packed.object,
                           static_cast<float>(packed.nats) / tracker::kStepsPerNat, tracker::kNoSlot,
                           packed.covered != 0});
  }
  return true;
}

}  // namespace harborline::fusion
