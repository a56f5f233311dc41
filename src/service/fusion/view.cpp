#include "fusion/view.h"

#include <numeric>

#include "base/codec.h"
#include "fusion/slots.h"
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

// These two work in place: copying a struct that was just written field by field stalls the processor.
void pack(const Claim& claim, Vec2 standpoint, PackedClaim& out) {
  out.offset = PackedVec2::of(claim.position - standpoint);
  out.velocity = PackedVec2::of(claim.velocity);
  out.size = claim.size;
  out.heading = claim.heading;
  out.strength = claim.strength;
  out.traits = raw(claim.kind) | raw(claim.stance) << 3 | claim.has_velocity << 5 | claim.has_heading << 6 |
               claim.outlier << 7;
}

void unpack(const PackedClaim& packed, Vec2 standpoint, Claim& out) {
  out.position = standpoint + packed.offset.value();
  out.velocity = packed.velocity.value();
  out.size = packed.size;
  out.kind = static_cast<ObjectClass>(packed.traits & 7);
  out.stance = static_cast<Stance>(packed.traits >> 3 & 3);
  out.heading = packed.heading;
  out.has_velocity = (packed.traits >> 5 & 1) != 0;
  out.has_heading = (packed.traits >> 6 & 1) != 0;
  out.outlier = (packed.traits >> 7) != 0;
  out.strength = packed.strength;
}

}  // namespace

bool write_view(const View& view, const Area& area, Bytes& out) {
  thread_local std::vector<const Claim*> inside;
  thread_local std::vector<PackedClaim> packed;
  inside.resize(view.claims.size());
  std::iota(inside.begin(), inside.end(), view.claims.data());
  keep_if(inside, [&](const Claim* claim) { return area.contains(claim->position); });
  if (inside.empty()) return false;
  packed.resize(inside.size());
  for (std::size_t index = 0; index < inside.size(); ++index)
    pack(*inside[index], view.standpoint, packed[index]);
  Writer writer(out);
  writer(view.standpoint, view.displaced);
  writer.append(packed.data(), packed.size() * sizeof(PackedClaim));
  return true;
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
    unpack(packed, view.standpoint, view.claims[index]);
    valid &= view.claims[index].kind <= ObjectClass::kLast && packed.strength > 0;
  }
  return valid;
}

}  // namespace harborline::fusion
