#include "fusion/view.h"

#include "base/codec.h"
#include "model/report.h"

namespace harborline::fusion {
namespace {

// Claims travel as an array of these, copied whole: a view is made and read for most reports.
struct PackedClaim {
  PackedVec2 offset;
  PackedVec2 velocity;
  PackedSize size;
  Heading heading;
  std::uint8_t strength;
  std::uint8_t traits;  // From the low bit: class (3), stance (2), has velocity, has heading, outlier.
};
static_assert(sizeof(PackedClaim) == 14 && std::has_unique_object_representations_v<PackedClaim>);

constexpr std::size_t kMaxClaims = 2 * (1 + kMaxDetections) + kMaxMisses;

PackedClaim pack(const Claim& claim, Vec2 standpoint) {
  const int traits = raw(claim.kind) | raw(claim.stance) << 3 | claim.has_velocity << 5 |
                     claim.has_heading << 6 | claim.outlier << 7;
  return {PackedVec2::of(claim.position - standpoint),
          PackedVec2::of(claim.velocity),
          claim.size,
          claim.heading,
          claim.strength,
          static_cast<std::uint8_t>(traits)};
}

Claim unpack(const PackedClaim& packed, Vec2 standpoint) {
  return {.position = standpoint + packed.offset.value(),
          .velocity = packed.velocity.value(),
          .size = packed.size,
          .kind = static_cast<ObjectClass>(packed.traits & 7),
          .stance = static_cast<Stance>(packed.traits >> 3 & 3),
          .heading = packed.heading,
          .has_velocity = (packed.traits >> 5 & 1) != 0,
          .has_heading = (packed.traits >> 6 & 1) != 0,
          .outlier = (packed.traits >> 7) != 0,
          .strength = packed.strength};
}

}  // namespace

bool write_view(const View& view, const Area& area, Bytes& out) {
  const std::size_t start = out.size();
  Writer{out}(view.standpoint, view.displaced);
  const std::size_t first_claim = out.size();
  out.resize(first_claim + view.claims.size() * sizeof(PackedClaim));
  std::size_t end = first_claim;
  for (const Claim& claim : view.claims) {
    if (!area.contains(claim.position)) continue;
    const PackedClaim packed = pack(claim, view.standpoint);
    std::memcpy(&out[end], &packed, sizeof packed);
    end += sizeof packed;
  }
  out.resize(end == first_claim ? start : end);
  return end != first_claim;
}

bool read_view(ByteView bytes, View& view) {
  Reader reader(bytes);
  reader(view.standpoint, view.displaced);
  const ByteView claims = reader.rest();
  const std::size_t count = claims.size() / sizeof(PackedClaim);
  if (!reader.ok() || claims.size() % sizeof(PackedClaim) != 0 || count > kMaxClaims) return false;
  if (std::max(std::abs(view.standpoint.x), std::abs(view.standpoint.y)) > kMaxCoordinateM) return false;
  view.claims.resize(count);
  bool valid = true;
  for (std::size_t index = 0; index < count; ++index) {
    PackedClaim packed;
    std::memcpy(&packed, &claims[index * sizeof packed], sizeof packed);
    view.claims[index] = unpack(packed, view.standpoint);
    valid &= view.claims[index].kind <= ObjectClass::kLast && packed.strength > 0;
  }
  return valid;
}

}  // namespace harborline::fusion
