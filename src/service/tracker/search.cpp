#include "tracker/search.h"

#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tracker/search.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMostLanes> kReals;
constexpr hn::Rebind<std::int32_t, decltype(kReals)> kInts;
constexpr hn::Rebind<Slot, decltype(kReals)> kSlots;
using Vector = hn::Vec<decltype(kReals)>;
template <class Value>
using BySlot = std::array<Value, kMaxTracks + kMostLanes>;

// Without AVX-512, Highway 1.0's own copies its table to the stack at each call.
template <class Lanes>
HWY_INLINE Lanes compress(Lanes values, auto mask) {
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4
  static constexpr auto kSetBits = [] {
    std::array<std::array<std::int32_t, 8>, 256> places{};
    for (unsigned byte = 0; byte < places.size(); ++byte) {
      for (unsigned bits = byte, count = 0; bits != 0; bits &= bits - 1)
        places[byte][count++] = std::countr_zero(bits);
    }
    return places;
  }();
  std::array<std::uint8_t, 8> bits;
  hn::StoreMaskBits(hn::DFromV<Lanes>(), mask, bits.data());
  return hn::TableLookupLanes(values, hn::SetTableIndices(hn::DFromV<Lanes>(), kSetBits[bits[0]].data()));
#else
  return hn::Compress(values, mask);
#endif
}

// A vector of tracks.
struct Places {
  Vector x, y, reach_m;

  HWY_INLINE Places(const Forecast& tracks, std::size_t first)
      : reach_m(hn::LoadU(kReals, &tracks.reaches_m[first])) {
    Vector vx, vy;
    hn::LoadInterleaved4(kReals, reinterpret_cast<const float*>(tracks.motions + first), x, y, vx, vy);
    x += vx * hn::Set(kReals, tracks.time_s);
    y += vy * hn::Set(kReals, tracks.time_s);
  }
  HWY_INLINE auto reach_into(Vec2 centre, Vec2 half) const {
    return hn::Max(hn::Abs(x - hn::Set(kReals, centre.x)) - hn::Set(kReals, half.x),
                   hn::Abs(y - hn::Set(kReals, centre.y)) - hn::Set(kReals, half.y)) < reach_m;
  }
};

HWY_INLINE auto are_within(Vector x, Vector y, Vec2 centre, Vector radius_m) {
  const Vector east = x - hn::Set(kReals, centre.x);
  const Vector north = y - hn::Set(kReals, centre.y);
  return east * east + north * north < radius_m * radius_m;
}

HWY_INLINE void list(const Forecast tracks, std::vector<Slot>& out, auto test) {
  BySlot<Slot> found;
  Slot* end = found.data();
  auto slots = hn::Iota(kInts, 0);
  for (std::size_t first = 0; first < tracks.reaches_m.size(); first += hn::Lanes(kReals)) {
    const auto passed = hn::RebindMask(kInts, test(Places(tracks, first)));
    hn::StoreU(hn::DemoteTo(kSlots, compress(slots, passed)), kSlots, end);
    end += hn::CountTrue(kInts, passed);
    slots += hn::Set(kInts, hn::Lanes(kReals));
  }
  out.assign(found.data(), end);
}

void list_near(const Forecast& tracks, Vec2 centre, Vec2 half, std::vector<Slot>& out) {
  list(tracks, out, [=](const Places& places) { return places.reach_into(centre, half); });
}

void list_within(const Forecast& tracks, Vec2 centre, float radius_m, std::vector<Slot>& out) {
  list(tracks, out,
       [=](const Places& at) { return are_within(at.x, at.y, centre, hn::Set(kReals, radius_m)); });
}

// No step here branches on a distance, which a processor could not predict.
void pair_up(const Forecast tracks, std::span<const Disc> claims, Vec2 centre, Vec2 half,
             std::vector<Candidate>& out) {
  BySlot<float> x, y, reach_m;
  BySlot<std::int32_t> slot, leads, lead_bits;
  std::size_t near = 0;
  const auto iota = hn::Iota(kInts, 0);
  for (std::size_t first = 0; first < tracks.reaches_m.size(); first += hn::Lanes(kReals)) {
    const Places places(tracks, first);
    const auto passed = places.reach_into(centre, half);
    hn::StoreU(compress(places.x, passed), kReals, &x[near]);
    hn::StoreU(compress(places.y, passed), kReals, &y[near]);
    hn::StoreU(compress(places.reach_m, passed), kReals, &reach_m[near]);
    hn::StoreU(compress(iota + hn::Set(kInts, first), hn::RebindMask(kInts, passed)), kInts, &slot[near]);
    near += hn::CountTrue(kReals, passed);
  }
  hn::StoreU(hn::Set(kReals, kNowhere.x), kReals, &x[near]);
  for (float* rest : {&y[near], &reach_m[near]}) hn::StoreU(hn::Zero(kReals), kReals, rest);

  while (!claims.empty()) {
    // A lead is a near track, with a bit for each of these claims that it reaches.
    const std::span<const Disc> some = claims.first(std::min<std::size_t>(claims.size(), 31));
    claims = claims.subspan(some.size());
    std::size_t count = 0;
    for (std::size_t first = 0; first < near; first += hn::Lanes(kReals)) {
      const Vector xs = hn::LoadU(kReals, &x[first]);
      const Vector ys = hn::LoadU(kReals, &y[first]);
      const Vector reaches_m = hn::LoadU(kReals, &reach_m[first]);
      auto bits = hn::Zero(kInts);
      auto bit = hn::Set(kInts, 1);
      for (const Disc& claim : some) {
        const auto reached = are_within(xs, ys, claim.centre, reaches_m + hn::Set(kReals, claim.reach_m));
        bits = hn::IfThenElse(hn::RebindMask(kInts, reached), bits | bit, bits);
        bit += bit;
      }
      const auto leading = bits > hn::Zero(kInts);
      hn::StoreU(compress(iota + hn::Set(kInts, first), leading), kInts, &leads[count]);
      hn::StoreU(compress(bits, leading), kInts, &lead_bits[count]);
      count += hn::CountTrue(kInts, leading);
    }
    // Each pass takes one claim from every lead.
    while (count > 0) {
      BySlot<Candidate> room;
      const std::span<Candidate> added(room.data(), std::exchange(count, 0));
      for (std::size_t index = 0; index < added.size(); ++index) {
        const int lead = leads[index];
        const unsigned bits = lead_bits[index];
        const Disc& claim = some[std::countr_zero(bits)];
        added[index] = {norm_squared(claim.centre - Vec2{x[lead], y[lead]}), static_cast<Slot>(slot[lead]),
                        static_cast<std::int16_t>(claim.index)};
        leads[count] = lead;
        lead_bits[count] = bits & (bits - 1);
        count += lead_bits[count] != 0;
      }
      out.insert(out.end(), added.data(), added.data() + added.size());
    }
  }
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::tracker {

HWY_EXPORT(list_near);
HWY_EXPORT(list_within);
HWY_EXPORT(pair_up);

void list_near(const Forecast& tracks, const Bounds& bounds, std::vector<Slot>& out) {
  HWY_DYNAMIC_DISPATCH(list_near)(tracks, bounds.centre(), bounds.extent() * 0.5F, out);
}

void list_within(const Forecast& tracks, Vec2 centre, float radius_m, std::vector<Slot>& out) {
  HWY_DYNAMIC_DISPATCH(list_within)(tracks, centre, radius_m, out);
}

void pair_up(const Forecast& tracks, std::span<const Disc> claims, std::vector<Candidate>& out) {
  Bounds bounds;
  for (const Disc& claim : claims) bounds.add(Bounds::around(claim.centre, claim.reach_m));
  HWY_DYNAMIC_DISPATCH(pair_up)(tracks, claims, bounds.centre(), bounds.extent() * 0.5F, out);
}

}  // namespace harborline::tracker
#endif
