#include "holdout/liar.h"

#include <algorithm>

namespace harborline::holdout {
namespace {

constexpr std::uint32_t kPhantomId = 60'000;
constexpr float kPhantomClearanceM = 3;
// A target must look set to stay in range this long, or few lies would last.
constexpr float kLookAheadS = 3.5F;

std::optional<int> pick_target(const Script& script, std::span<const Body> bodies, int self,
                               const Sight& sight, const Perception& seen, Dice& dice) {
  std::vector<int> fit;
  for (const Sighting& sighting : sight.sightings()) {
    const Body& body = bodies[sighting.body];
    const float later_m = norm(body.position_after(kLookAheadS) - bodies[self].position_after(kLookAheadS));
    if (body.kind == script.target && sighting.clear(body.kind) && sighting.range_m >= script.nearest_m &&
        std::max(sighting.range_m, later_m) <= script.farthest_m &&
        std::ranges::count(seen.sources, sighting.body) > 0)
      fit.push_back(sighting.body);
  }
  return fit.empty() ? std::nullopt : std::optional(fit[dice.below(fit.size())]);
}

// Someone standing in or crossing the road ahead.
std::optional<Body> place_phantom(const Script& script, std::span<const Body> bodies, int self,
                                  const Sight& sight, Dice& dice) {
  const Body& liar = bodies[self];
  const Vec2 across = right_of(liar.facing);
  const Body phantom{
      script.target, typical_size(script.target),
      liar.position + liar.facing * dice.between(script.nearest_m, 35) + across * dice.between(-8, 6),
      across * dice.sign(), dice.chance(0.5F) ? 0 : dice.between(0.8F, 1.5F)};
  const bool crowded = std::ranges::any_of(bodies, [&](const Body& body) {
    return norm(body.position - phantom.position) < kPhantomClearanceM + body.size.length / 2;
  });
  return crowded || sight.sighting_of(phantom).visible == 0 ? std::nullopt : std::optional(phantom);
}

}  // namespace

std::optional<Liar> Liar::begin(const Script& script, std::span<const Body> bodies, int self,
                                const Sight& sight, const Perception& seen, Dice& dice) {
  Liar liar(script);
  if (script.kind == LieKind::kPhantom) {
    const std::optional<Body> phantom = place_phantom(script, bodies, self, sight, dice);
    if (!phantom) return std::nullopt;
    liar.phantom_ = *phantom;
  } else {
    liar.target_ = pick_target(script, bodies, self, sight, seen, dice);
    if (!liar.target_) return std::nullopt;
  }
  liar.shift_ = direction_of(dice.between(0, 360)) * dice.between(script.least_shift_m, script.most_shift_m);
  liar.scale_ = dice.chance(0.5F) ? dice.between(1.8F, 2.5F) : dice.between(0.35F, 0.5F);
  liar.disguise_ = dice.chance(0.5F) ? ObjectClass::kPedestrian : ObjectClass::kCyclist;
  liar.half_period_frames_ = std::array{1, 3, 5, 10}.at(dice.below(4));
  return liar;
}

std::optional<Sighting> Liar::sighting_in(const Sight& sight) const {
  if (!target_) return sight.sighting_of(phantom_);
  const auto sighting = std::ranges::find(sight.sightings(), *target_, &Sighting::body);
  return sighting == sight.sightings().end() ? std::nullopt : std::optional(*sighting);
}

bool Liar::due() const {
  if (script_->rhythm == Rhythm::kOnceASecond) return frame_ % kTicksPerSecond == 0;
  return script_->rhythm == Rhythm::kSteady || frame_ / half_period_frames_ % 2 == 0;
}

void Liar::alter(Detection& object) const {
  if (script_->kind == LieKind::kMoved) object.offset += shift_;
  if (script_->kind == LieKind::kReclassified) object.kind = disguise_;
  if (script_->kind == LieKind::kResized) {
    const Size size = size_or_typical(object.size, script_->target);
    object.size = {size.length * scale_, size.width * scale_, size.height * scale_};
  }
}

bool Liar::tell(std::span<const Body> bodies, const Sight& sight, Sensor& sensor, Perception& seen) {
  ++frame_;
  phantom_.position = phantom_.position_after(kTickS);
  const std::optional<Sighting> sighting = sighting_in(sight);
  if (!sighting || sighting->range_m > script_->farthest_m ||
      static_cast<float>(frame_) * kTickS >= script_->duration_s)
    return false;
  on_trial_ =
      !target_ || (sighting->clear(bodies[*target_].kind) && sighting->range_m <= seen.report.range_m);
  active_ = due();
  if (!active_) return true;
  auto& objects = seen.report.objects;
  if (!target_) {
    objects.push_back(sensor.invent(phantom_, sighting->offset, kPhantomId));
    return true;
  }
  const auto source = std::ranges::find(seen.sources, *target_);
  active_ = source != seen.sources.end();
  if (!active_) return true;
  const auto object = objects.begin() + (source - seen.sources.begin());
  if (script_->kind == LieKind::kHidden) {
    objects.erase(object);
  } else {
    alter(*object);
  }
  return true;
}

bool Liar::shown_by(std::span<const Body> bodies, const Sight& sight, float range_m) const {
  const std::optional<Sighting> sighting = sighting_in(sight);
  return sighting && sighting->range_m <= range_m &&
         sighting->clear(target_ ? bodies[*target_].kind : phantom_.kind);
}

Lie Liar::lie(std::span<const Body> bodies) const {
  return {.kind = script_->kind,
          .script = std::string(script_->name),
          .target = script_->target,
          .object = target_,
          .place = target_ ? bodies[*target_].position : phantom_.position,
          .active = active_};
}

}  // namespace harborline::holdout
