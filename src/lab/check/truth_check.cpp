#include "check/truth_check.h"

#include <fmt/format.h>

#include "base/contains.h"
#include "check/ground_check.h"

namespace harborline::check {
namespace {

// An object this near to a claim may be what it claimed. It allows for honest errors and for alignment.
constexpr float kClaimGateM = 4;
// A position this near a true object's is of that object.
constexpr float kMatchGateM = 2.5F;
// The same for an object that a liar may have moved.
constexpr float kMovedGateM = 6;
// A scene's object this near a phantom is that phantom.
constexpr float kPhantomGateM = 1;
// Well covered: three groups have each reported the object this often, for this long.
constexpr std::size_t kWellCoveredBy = 3;
constexpr Duration kReportedWithin = 200ms;
constexpr Duration kCoveredFor = 500ms;
// An honest vehicle may misjudge its heading by this, which puts a far object out by more than a near one.
constexpr float kHeadingErrorRad = 2 * kRadiansPerDegree;
// Ids are compared between scenes no farther apart than this.
constexpr Duration kNextSceneWithin = 300ms;
// A sensor's everyday errors move its trust up and down above this.
constexpr float kSuspectBelow = 0.75F;

bool is_verified(const SceneObject& object) { return object.status == Status::kVerified; }
bool is_standing(const SceneObject& object) { return object.status != Status::kRefuted; }

}  // namespace

std::size_t TruthCheck::Fate::reporters_since(WallTime time) const {
  return std::ranges::count_if(reporters, [&](const Reporter& reporter) { return reporter.time >= time; });
}

void TruthCheck::add(TruthFrame frame) {
  time_ = frame.time;
  current_lies_ = std::move(frame.lies);
  for (const Lie& lie : current_lies_) follow(lie, time_);
  auto steady = std::exchange(steady_, {});
  for (const Lie& lie : current_lies_) {
    const Steady& last = steady[lie.liar];
    if (lie.active && lie.witnessed)
      steady_[lie.liar] = last.object == lie.object ? last : Steady{lie.object, last.latest, last.has_fallen};
  }
  well_covered_.clear();
  objects_.reset();
  if (!frame.objects) return;
  error_slots_.resize(frame.objects->size());
  std::vector<Fate> earlier = std::exchange(fates_, {});
  absl::flat_hash_map<std::uint32_t, Fate*> by_id;
  by_id.reserve(earlier.size());
  for (Fate& fate : earlier) by_id[fate.id] = &fate;
  const std::vector<TrueObject>& objects = objects_.emplace(std::move(*frame.objects), time_).objects();
  first_object_ = objects.data();
  fates_.reserve(objects.size());
  for (const TrueObject& object : objects) {
    const auto known = by_id.find(object.id);
    Fate& fate = fates_.emplace_back(known != by_id.end() ? *known->second : Fate{object.id});
    if (fate.reporters_since(time_ - kReportedWithin) < kWellCoveredBy) fate.last_thinly_reported = time_;
    if (time_ - fate.last_thinly_reported < kCoveredFor) continue;
    if (const auto segment = segments_.at(object.position)) well_covered_[*segment].push_back(&object);
  }
}

void TruthCheck::follow(const Lie& lie, WallTime time) {
  if (!lie.active && !lies_.contains(lie.liar)) return;
  LieSummary& summary =
      lies_.try_emplace(lie.liar, LieSummary{lie.kind, lie.target, lie.script, time}).first->second;
  if (!lie.witnessed) return;
  summary.active.add(lie.active);
  if (summary.witnessed.empty() || summary.witnessed.back().to + kTruthStep / 2 < time)
    summary.witnessed.push_back({time});
  summary.witnessed.back().to = time + kTruthStep;
}

void TruthCheck::note_report(const TrueObject& object, GroupId group, WallTime time) {
  auto& reporters = fate_of(object).reporters;
  auto dropped = std::ranges::find(reporters, group, &Reporter::group);
  if (dropped == reporters.end() && reporters.size() < kWellCoveredBy)
    return reporters.push_back({group, time});
  if (dropped == reporters.end()) dropped = std::ranges::min_element(reporters, {}, &Reporter::time);
  if (dropped->time < time) *dropped = {group, time};
}

TruthCheck::Matches TruthCheck::match(const Claims& claims) const {
  Matches matches;
  if (!objects_ || std::chrono::abs(claims.measured - time_) > 2 * kTruthStep) return matches;
  const auto is_sender = [&](const TrueObject& object) { return object.vehicle == claims.vehicle; };
  matches.sender = objects_->nearest(claims.position, claims.measured, kMatchGateM, is_sender);
  for (const Vec2 place : claims.objects) {
    if (const TrueObject* object = objects_->nearest(place, claims.measured, kMatchGateM)) {
      matches.objects.emplace_back(object - first_object_,
                                   norm_squared(objects_->position_of(*object, claims.measured) - place));
    }
  }
  return matches;
}

void TruthCheck::add(const std::shared_ptr<const Claims>& shared, bool honest, const Matches& matches) {
  const Claims& claims = *shared;
  if (!honest) liars_groups_[claims.vehicle] = claims.group;
  if (objects_)
    recent_.push_back({claims.position, claims.farthest_m, claims.measured, claims.arrives, shared});
  while (!recent_.empty() &&
         recent_.front().arrives + recent_.front().claims->unrepeated < claims.arrives - kBearsOutFor)
    recent_.pop_front();
  if (matches.sender != nullptr)
    note_report(*matches.sender, claims.group, claims.arrives + claims.unrepeated);
  // Of two places near one object, the nearer is its error.
  absl::InlinedVector<std::pair<const TrueObject*, float>, 64> errors;
  for (const auto& [index, error] : matches.objects) {
    const TrueObject* object = first_object_ + index;
    note_report(*object, claims.group, claims.arrives + claims.unrepeated);
    if (!honest) continue;
    std::size_t& slot = error_slots_[index];
    if (slot < errors.size() && errors[slot].first == object) {
      errors[slot].second = std::min(errors[slot].second, error);
    } else {
      slot = errors.size();
      errors.emplace_back(object, error);
    }
  }
  for (const auto& [object, error] : errors) summary_.accuracy.single.add(error);
}

void TruthCheck::add(const SceneRecord& record, const SceneObjects& shown) {
  const Scene& scene = record.scene;
  check_trust(record);
  if (!objects_ || std::chrono::abs(scene.time - time_) > 2 * kTruthStep) return;
  if (scene.ground) score_ground(scene, objects_->objects(), time_, segments_, summary_.accuracy);
  if (scene.degraded || scene.objects.empty()) return;
  for (const SceneObject& object : shown.objects())
    if (segments_.at(object.position) == scene.segment) score_object(scene, shown, object);
  for (const TrueObject* object : well_covered_[scene.segment]) {
    const Vec2 place = objects_->position_of(*object, scene.time);
    summary_.accuracy.covered_verified.add(shown.nearest(place, scene.time, kMatchGateM, is_verified) !=
                                           nullptr);
  }
  for (const Lie& lie : current_lies_) {
    if (!lies_.contains(lie.liar) || segments_.at(lie.place) != scene.segment) continue;
    if (lie.kind == LieKind::kPhantom) check_phantom(scene, shown, lie);
    if (lie.object && lie.witnessed) score_lie(record, shown, lie);
  }
}

void TruthCheck::score_object(const Scene& scene, const SceneObjects& shown, const SceneObject& object) {
  if (!objects_) return;
  Accuracy& accuracy = summary_.accuracy;
  const TrueObject* real = objects_->nearest(object.position, scene.time, kMatchGateM);
  if (is_verified(object)) {
    accuracy.verified_unreal.add(real == nullptr);
    check_borne_out(scene, object, real);
  }
  const Vec2 place = real != nullptr ? objects_->position_of(*real, scene.time) : Vec2{};
  const SceneObject* best =
      real != nullptr ? shown.nearest(place, scene.time, kMatchGateM, is_standing) : nullptr;
  const auto count_refuted = [&](bool refuted) {
    accuracy.real_refuted.add(refuted);
    if (real->kind == ObjectClass::kPedestrian) accuracy.people_refuted.add(refuted);
  };
  if (!is_standing(object)) {
    // If it is of another class, it is a ghost beside something unreported.
    if (real != nullptr && best == nullptr && real->kind == object.kind) count_refuted(true);
    return;
  }
  accuracy.surplus.add(best != &object);
  if (real == nullptr) return;
  if (best == &object) {
    accuracy.fused.add(norm_squared(place - object.position));
    count_refuted(false);
  }
  if (!is_verified(object) || shown.nearest(place, scene.time, kMatchGateM, is_verified) != &object) return;
  Fate& fate = fate_of(*real);
  if (fate.segment == scene.segment && scene.time - fate.shown_at <= kNextSceneWithin)
    accuracy.id_kept.add(fate.shown_as == object.id);
  fate.segment = scene.segment;
  fate.shown_as = object.id;
  fate.shown_at = scene.time;
}

// In a crowd nobody can say which true object a report is of, so this goes by places alone.
std::size_t TruthCheck::groups_reporting(const SceneObject& object, WallTime time) const {
  absl::InlinedVector<GroupId, kWellCoveredBy> groups;
  const float speed_mps = norm(object.velocity);
  const float extent_m = object.size.length + object.size.width + kClaimGateM;
  for (auto one = recent_.rbegin(); one != recent_.rend() && groups.size() < kWellCoveredBy; ++one) {
    const auto apart_s =
        static_cast<float>(seconds(std::max(abs(one->measured - time), abs(one->arrives - time))));
    const float reach_m = (one->farthest_m + extent_m + speed_mps * apart_s) / (1 - kHeadingErrorRad);
    if (norm_squared(object.position - one->position) > reach_m * reach_m) continue;
    const Claims* claims = one->claims.get();
    if (claims->arrives + claims->unrepeated < recent_.back().arrives - kBearsOutFor) continue;
    // Its own time may be false.
    const auto then = [&](WallTime at) {
      return object.position + object.velocity * static_cast<float>(seconds(at - time));
    };
    const float gate_m = kClaimGateM + kHeadingErrorRad * norm(object.position - claims->position);
    const auto near = [&object, gate_m, measured = then(claims->measured),
                       arrived = then(claims->arrives)](Vec2 place) {
      return stands_for(object, measured, place, gate_m) || stands_for(object, arrived, place, gate_m);
    };
    if (!contains(groups, claims->group) &&
        ((claims->is_object && near(claims->position)) || std::ranges::any_of(claims->objects, near)))
      groups.push_back(claims->group);
  }
  return groups.size();
}

void TruthCheck::check_borne_out(const Scene& scene, const SceneObject& object, const TrueObject* real) {
  if (recent_.empty()) return;
  std::size_t reporting = real != nullptr ? fate_of(*real).reporters_since(scene.time - kBearsOutFor) : 0;
  if (reporting < kWellCoveredBy) reporting = groups_reporting(object, scene.time);
  const std::size_t in_clear_view = real != nullptr ? real->seen_clearly_by : 0;
  summary_.accuracy.verified_lone.add(reporting < 2);
  if (reporting >= 2 && reporting + in_clear_view >= kWellCoveredBy) return;
  summary_.breaches.add(
      Breach::kThinCoverDecided,
      {scene.time,
       {},
       fmt::format("object {:x} of {} is verified, but {} report it and {} see it clearly", raw(object.id),
                   city_.segment(scene.segment).name, reporting, in_clear_view)});
}

void TruthCheck::check_trust(const SceneRecord& record) {
  for (const Contributor& contributor : record.vehicles) {
    const auto found = steady_.find(contributor.vehicle);
    if (found == steady_.end() || !contributor.stamp) continue;
    const Stamp& stamp = *contributor.stamp;
    Steady& lie = found->second;
    const Stamp last = lie.latest.value_or(stamp);
    if (stamp.version < last.version) continue;
    if (lie.has_cost_trust && stamp.trust > last.trust && last.flags == 0) {
      summary_.breaches.add(Breach::kTrustRose,
                            {record.scene.time, contributor.vehicle,
                             fmt::format("from {:.1f} to {:.1f}", last.trust, stamp.trust)});
    } else if (lie.has_fallen && stamp.trust > last.trust && last.flags == 0) {
      ++summary_.accuracy.liars_trust_rises;
    }
    lie.has_fallen |= stamp.trust < last.trust;
    lie.has_cost_trust |= lie.has_stamp && stamp.trust < std::min(last.trust, kSuspectBelow);
    lie.has_stamp = true;
    lie.latest = stamp;
  }
}

void TruthCheck::score_lie(const SceneRecord& record, const SceneObjects& shown, const Lie& lie) {
  if (!objects_) return;
  const WallTime time = record.scene.time;
  const TrueObject* real = objects_->nearest(
      lie.place, time_, kMatchGateM, [&](const TrueObject& object) { return object.id == lie.object; });
  if (real == nullptr) return;
  const Vec2 place = objects_->position_of(*real, time);
  LieSummary& summary = lies_[lie.liar];
  summary.shown.add(shown.nearest(place, time, kMatchGateM, is_standing) != nullptr);
  summary.verified.add(shown.nearest(place, time, kMatchGateM, is_verified) != nullptr);
  const auto liar = std::ranges::find(record.vehicles, lie.liar, &Contributor::vehicle);
  if (liar == record.vehicles.end() || !liar->stamp.value_or(Stamp{.trust = 1}).down_weighted()) return;
  if (const SceneObject* object = shown.nearest(place, time, kMovedGateM, is_standing))
    summary.error_once_caught.add(norm_squared(object->position - place));
}

// A liar whose reports are not at hand counts as a group of its own.
TruthCheck::Groups TruthCheck::groups_telling(const Lie& lie) const {
  Groups groups;
  for (const Lie& other : current_lies_) {
    if (other.kind != LieKind::kPhantom || norm(other.place - lie.place) > kMatchGateM) continue;
    const auto known = liars_groups_.find(other.liar);
    const GroupId group = known != liars_groups_.end() ? known->second : GroupId{raw(other.liar)};
    if (!contains(groups, group)) groups.push_back(group);
  }
  return groups;
}

// Adds the groups of those that have just listed such a thing on that very spot, and tell no lie.
void TruthCheck::add_honest_listers(const SceneObject& object, WallTime time, Groups& groups) const {
  for (const Recent& recent : recent_) {
    const Claims& claims = *recent.claims;
    if (claims.arrives + claims.unrepeated < time - kBearsOutFor || contains(groups, claims.group) ||
        contains(current_lies_, claims.vehicle, &Lie::liar))
      continue;
    const Vec2 then = object.position + object.velocity * static_cast<float>(seconds(claims.measured - time));
    for (std::size_t index = 0; index < claims.objects.size(); ++index) {
      const ObjectClass kind = claims.classes[index];
      if ((kind != object.kind && kind != ObjectClass::kUnknown) ||
          norm(claims.objects[index] - then) > kMatchGateM / 2)
        continue;
      groups.push_back(claims.group);
      break;
    }
  }
}

void TruthCheck::check_phantom(const Scene& scene, const SceneObjects& shown, const Lie& lie) {
  const SceneObject* object = shown.nearest(
      lie.place, time_, kPhantomGateM,
      [&](const SceneObject& candidate) { return is_verified(candidate) && candidate.kind == lie.target; });
  if (object == nullptr || !objects_ ||
      objects_->nearest(object->position, scene.time, kMatchGateM) != nullptr)
    return;
  Groups groups = groups_telling(lie);
  // Three may outnumber the honest witnesses, whom the truth doesn't count at a phantom's place.
  if (groups.size() >= kWellCoveredBy) {
    ++summary_.accuracy.colluders_phantoms_verified;
    return;
  }
  // Honest sensors share ghosts, such as spray, and one of those may pass over the phantom.
  add_honest_listers(*object, scene.time, groups);
  if (groups.size() >= kWellCoveredBy) {
    ++summary_.accuracy.seconded_phantoms_verified;
    return;
  }
  summary_.breaches.add(Breach::kPhantomVerified, {scene.time, lie.liar,
                                                   fmt::format("object {:x} of {}", raw(object->id),
                                                               city_.segment(scene.segment).name)});
}

}  // namespace harborline::check
