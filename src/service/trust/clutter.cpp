#include "trust/clutter.h"

#include "trust/pose.h"
#include "trust/survey.h"

namespace harborline::trust {
namespace {

constexpr float kLowestScreenM = 1.2F;
constexpr float kMarginM = 0.3F;
// Clutter that has been tracked for this long was not invented for a miss that begins now.
constexpr float kEstablishedS = 1;
constexpr int kLongestBlink = 3;  // In reports.
// An excuse that ends sooner than this has only put a vanishing off.
constexpr float kLastingExcuseS = 1;

bool is_lone_clutter(const Look& look) {
  return look.listing == Listing::kListed && look.others.seen == 0 && look.claim.size.length > 0 &&
         !family_of(look.claim);
}

bool stands(Vec2 velocity) { return norm_squared(velocity) < square(kCreepMps); }

// A box is still there in the few reports in which its sensor misses it, and is not new when it comes back.
bool has_blinked(const Look& look, const ClutterMemory* memory) {
  return look.tracked_s >= kEstablishedS && look.reporters == 0 &&
         (look.listing == Listing::kNone ? look.reference.size.length > 0 && !family_of(look.reference)
                                         : is_new_clutter(look)) &&
         (look.before == Before::kListed ||
          (memory != nullptr &&
           std::ranges::count(memory->listed, look.object, &ClutterMemory::Box::object) > 0));
}

bool is_behind(std::span<const Figure> boxes, const Examination& examination, const Look& look) {
  const Vec2 way = look.reference.position - examination.position;
  return std::ranges::any_of(boxes, [&](const Figure& box) {
    const Vec2 centre = box.position - examination.position;
    const float radius_m = norm({box.size.length, box.size.width}) / 2 + kMarginM;
    return dot(centre, way) > 0 && norm_squared(centre) < norm_squared(way) &&
           std::abs(cross(centre, way)) < radius_m * norm(way);
  });
}

void remember(const Examination& examination, ClutterMemory& memory) {
  for (ClutterMemory::Box& box : memory.listed) ++box.reports_ago;
  for (ClutterMemory::Vanishing& vanishing : memory.excused) vanishing.ago_s += examination.elapsed_s;
  std::erase_if(memory.listed, [](const auto& box) { return box.reports_ago > kLongestBlink; });
  std::erase_if(memory.excused, [](const auto& vanishing) { return vanishing.ago_s > kLastingExcuseS; });
  for (const Look& look : examination.looks) {
    if (look.others.seen == 0 && look.claim.size.length > 0 && !family_of(look.claim))
      memory.listed.push_back({look.object});
  }
}

}  // namespace

bool is_new_clutter(const Look& look) { return look.before == Before::kUnlisted && is_lone_clutter(look); }

void LoneClutter::gather(const Examination& examination) {
  boxes_.clear();
  listed_.clear();
  for (const Look& look : examination.looks) {
    if (look.others.seen > 0 || !stands(look.reference.velocity)) continue;
    const bool voted_away = is_lone_clutter(look) && is_refuted(look.others) && !is_new_clutter(look);
    if (is_lone_clutter(look)) listed_.push_back(look.claim);
    const Figure& box = claims(look) ? look.claim : look.reference;
    if ((voted_away || has_blinked(look, examination.clutter)) && box.size.height >= kLowestScreenM)
      boxes_.push_back(box);
  }
  if (examination.clutter != nullptr) remember(examination, *examination.clutter);
}

bool LoneClutter::excuses(const Examination& examination, Look& look, std::span<const Pair> pairs) const {
  const bool hidden = hides(examination, look, pairs);
  if (examination.clutter == nullptr || look.others.seen == 0) return hidden;
  std::vector<ClutterMemory::Vanishing>& excused = examination.clutter->excused;
  if (hidden || is_behind(listed_, examination, look)) {
    if (look.before == Before::kListed) excused.push_back({look.object});
  } else if (std::erase_if(excused, [&](const auto& vanishing) { return vanishing.object == look.object; }) >
             0) {
    look.before = Before::kListed;
  }
  return hidden;
}

bool LoneClutter::hides(const Examination& examination, const Look& look, std::span<const Pair> pairs) const {
  if (!is_behind(boxes_, examination, look)) return false;
  // Where nothing moves, nothing passes out of sight.
  const std::optional<Vec2> velocity = velocity_of(examination);
  if (look.before == Before::kListed && stands(look.reference.velocity) && velocity && stands(*velocity))
    return false;
  // A run that began with no excuse gains none later.
  return std::ranges::none_of(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.length_s > 0 &&
           norm_squared(pair.position - look.reference.position) < square(kPairGateM);
  });
}

}  // namespace harborline::trust
