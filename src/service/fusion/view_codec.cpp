#include "fusion/view_codec.h"

#include <utility>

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
// Above the longest interval, to which earlier releases cut it. In `interval` it says that the view keeps its
// voice, and in `next_within` that it lacks listings.
constexpr int kMark = 128;
constexpr std::size_t kMostPlaces = 2 * tracker::kMaxClaims + tracker::kMaxMisses;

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
  std::uint8_t covered;  // 2 if it is inconclusive too.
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

void unpack(const PackedClaim& packed, Vec2 standpoint, Claim& __restrict claim) {
  const auto field = [&](int low, int bits) {
    return static_cast<std::uint8_t>(packed.traits >> low & ((1 << bits) - 1));
  };
  const auto trait = [&](int bit) { return field(bit, 1) != 0; };
  const ObjectClass kind =
      field(6, 3) <= raw(ObjectClass::kLast) ? ObjectClass{field(6, 3)} : ObjectClass::kUnknown;
  const float sigma_m = static_cast<float>(packed.sigma) * (1 / kSigmaStepsPerM);
  const Size given = PackedSize{packed.sides, field(9, 3)}.value();
  claim.position = standpoint + packed.offset.value();
  claim.velocity = packed.velocity.value();
  claim.size = tracker::box_of(given, kind);
  claim.variance = square(std::max(sigma_m, tracker::kSigmaFloorM));
  claim.age_s = static_cast<float>(packed.age) * (1 / kAgeStepsPerS);
  claim.object = packed.object;
  claim.kind = kind;
  claim.heading = packed.heading;
  claim.stated_error = field(12, 4);
  claim.has_velocity = trait(0);
  claim.has_heading = trait(1);
  claim.has_height = given.height > 0;
  claim.own_body = trait(2);
  claim.sure = trait(3);
  claim.in_parts = trait(4);
  claim.apart = trait(5);
}

// Writes 1 for each place that is in the area, and 0 for the rest. Returns whether any is.
HARBORLINE_VECTORISED bool find_inside(const Area& area, std::span<const Vec2> places,
                                       std::int32_t* __restrict out) {
  for (std::size_t index = 0; index < places.size(); ++index) out[index] = area.cell_at(places[index]);
  int any = 0;
  for (std::int32_t& cell : std::span(out, places.size())) any |= cell = area.has_cell(cell);
  return any != 0;
}

}  // namespace

struct ViewWriter::Rows {
  std::array<PackedClaim, tracker::kMaxClaims> claims;
  std::array<PackedMiss, tracker::kMaxMisses> misses;
  // Where the claims are, then the misses, and then where the claims were said to be, if that matters.
  std::array<Vec2, kMostPlaces> places;
};

HARBORLINE_VECTORISED ViewWriter::Rows& ViewWriter::place_rows() {
  thread_local Rows rows;
  // Areas overlap by more than a small correction.
  const float reach_m = std::max(kSmallCorrectionM - norm(view_.alignment.shift), 0.0F) /
                        (std::abs(view_.alignment.turn_rad) + 1e-9F);
  const tracker::View::Unaligner as_reported = view_.unaligner();
  Vec2* place = rows.places.data();
  Floats least = Floats{} + Bounds::kFar;  // Of the places, and of their opposites.
  const auto add = [&](Vec2 position) {
    *place++ = position;
    least = lesser(least, lanes_of(position, position) * Floats{1, 1, -1, -1});
  };
  for (const Claim& claim : view_.claims) add(claim.position);
  for (const tracker::Miss& miss : view_.misses) add(miss.position);
  for (const Claim& claim : view_.claims) {
    const bool is_far = norm_squared(claim.position - view_.standpoint) > square(reach_m);
    add(is_far ? as_reported(claim.position) : claim.position);
  }
  bounds_ = {low_of(least), high_of(-least)};
  for (const Claim& claim : view_.claims) {
    if (claim.extent_m() == 0) continue;
    bounds_.add(Bounds::around(claim.position, claim.extent_m()));
    extensive_.push_back(&claim - view_.claims.data());
  }
  return rows;
}

HARBORLINE_VECTORISED void ViewWriter::pack_rows() {
  for (PackedClaim* row = rows_->claims.data(); const Claim& claim : view_.claims)
    pack(claim, view_.standpoint, *row++);
  for (PackedMiss* row = rows_->misses.data(); const tracker::Miss& miss : view_.misses) {
    *row++ = {miss.object, PackedVec2::of(miss.position - view_.standpoint),
              quantise<std::uint8_t>(miss.nats, tracker::kStepsPerNat),
              static_cast<std::uint8_t>(miss.covered ? 1 + miss.inconclusive : 0)};
  }
}

bool ViewWriter::write(const Area& area, Bytes& out) {
  if (rows_ == nullptr) rows_ = &place_rows();
  if (!area.may_meet(bounds_)) return false;
  const tracker::View& view = view_;
  const std::size_t claims = view.claims.size();
  const std::size_t count = claims + view.misses.size();
  std::array<std::int32_t, kMostPlaces> inside;
  bool any = find_inside(area, {rows_->places.data(), count + claims}, inside.data());
  for (const std::size_t index : extensive_) {
    if (inside[index] != 0 || !area.meets(view.claims[index].ground())) continue;
    inside[index] = 1;
    any = true;
  }
  if (!any) return false;
  if (!std::exchange(is_packed_, true)) pack_rows();

  std::array<std::uint8_t, sizeof(Rows::claims) + sizeof(Rows::misses)> rows;
  std::uint8_t* end = rows.data();
  Head head{view.standpoint,
            view.alignment,
            view.weight,
            view.ahead,
            static_cast<std::uint8_t>(view.interval / kIntervalStep + (view.keeps_voice ? kMark : 0)),
            static_cast<std::uint8_t>(view.next_within / kIntervalStep +
                                      (view.lacks_listings && view.sender.thinned ? kMark : 0)),
            static_cast<std::uint8_t>(view.lists_within / kIntervalStep),
            view.displaced,
            view.sender.on_trial,
            view.sender.thinned};
  for (std::size_t index = 0; index < claims; ++index) {
    std::memcpy(end, &rows_->claims[index], sizeof(PackedClaim));
    end += sizeof(PackedClaim) * (inside[index] | inside[count + index]);
  }
  head.claims = (end - rows.data()) / sizeof(PackedClaim);
  for (std::size_t index = claims; index < count; ++index) {
    std::memcpy(end, &rows_->misses[index - claims], kMissBytes);
    end += kMissBytes * inside[index];
  }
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
      misses.size() > tracker::kMaxMisses * kMissBytes || !head.alignment.is_possible() ||
      !(norm(head.standpoint) < tracker::kMaxCoordinateM))
    return false;
  view.sender = {.vehicle = vehicle, .group = group, .on_trial = head.on_trial};
  view.measured = measured;
  view.alignment = head.alignment;
  view.standpoint = head.standpoint;
  view.weight = std::clamp(head.weight, 1e-3F, 1.0F);
  view.ahead = head.ahead;
  view.interval = std::clamp<Duration>(head.interval % kMark * kIntervalStep, tracker::kShortestInterval,
                                       tracker::kLongestInterval);
  view.next_within =
      std::clamp<Duration>(head.next_within * kIntervalStep, view.interval, tracker::kLongestInterval);
  view.lists_within = head.lists_within * kIntervalStep;
  view.displaced = head.displaced;
  view.lacks_listings = head.next_within >= kMark;
  view.keeps_voice = head.interval >= kMark;
  view.sender.thinned = head.thinned;
  view.claims.clear();
  for (std::size_t at = 0; at < claims.size(); at += sizeof(PackedClaim)) {
    PackedClaim packed;
    std::memcpy(&packed, &claims[at], sizeof packed);
    unpack(packed, view.standpoint, view.claims.emplace_back());
  }
  view.misses.clear();
  for (std::size_t at = 0; at < misses.size(); at += kMissBytes) {
    PackedMiss packed;
    std::memcpy(static_cast<void*>(&packed), &misses[at], kMissBytes);
    tracker::Miss& miss = view.misses.emplace_back();
    miss.position = view.standpoint + packed.offset.value();
    miss.object = packed.object;
    miss.nats = static_cast<float>(packed.nats) / tracker::kStepsPerNat;
    miss.covered = packed.covered != 0;
    miss.inconclusive = packed.covered == 2;
  }
  return true;
}

}  // namespace harborline::fusion
