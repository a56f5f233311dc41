#include "sim/plot.h"

#include "base/contains.h"

namespace harborline::sim {
namespace {

constexpr float kStaysNearS = 4;  // A liar picks what will be near it for this long.
constexpr float kWatchedFirstS = 1.5F;
constexpr std::size_t kCandidatesTried = 3;
constexpr float kBeyondSightM = 105;  // Farther than any family's range.
constexpr float kGivenUpM = 125;
constexpr float kBoundaryAheadS = 1;
constexpr float kTwinAwayM = 1000;  // Or as far as the district allows.

std::int64_t steps_in(float span_s) { return std::lround(span_s / kStepS); }

float apart_after(const Body& one, const Body& other, float delay_s) {
  return norm(one.position_after(delay_s) - other.position_after(delay_s));
}

}  // namespace

Plot::Plot(Ring ring, const City& city, const Witnesses& witnesses, Random random)
    : ring_(std::move(ring)),
      city_(&city),
      witnesses_(&witnesses),
      random_(random),
      looks_from_s_(spec().start_s + random_.uniform(0, spec().spread_s)) {
  // A liar takes its first chance, so with one reach every target would be on the rim of a sensor's circle.
  if (spec().cue == Cue::kRoadside) roadside_within_m_ = kNearRoadsideM * std::sqrt(random_.uniform());
}

void Plot::advance(const Moment& moment, Sight& sight) {
  const Body* leader = moment.snapshot.find(ring_.members.front());
  if (began_ && ended_ && spec().every_s > 0 && moment.step - *began_ >= steps_in(spec().every_s)) {
    began_ = ended_ = std::nullopt;
    target_ = {};
    silent_ = false;
  }
  if (!began_ && leader && moment.elapsed_s() >= looks_from_s_ && is_ready(moment, *leader, sight)) {
    began_ = chosen_ = moment.step;
    if (spec().twin == Twin::kAlongside) recruit_twin(moment.snapshot);
  }
  if (under_way()) tell(moment, leader, sight);
  if (!ended_) return;

  const bool silence_over = moment.step - *ended_ >= steps_in(spec().silence_s);
  silent_ = !silence_over || spec().twin == Twin::kAfterSilence;
  if (spec().twin == Twin::kAlongside) twin_ = kNoBody;
  if (spec().twin == Twin::kAfterSilence && silence_over && twin_ == kNoBody) recruit_twin(moment.snapshot);
}

bool Plot::is_ready(const Moment& moment, const Body& leader, Sight& sight) {
  const bool cued = spec().cue != Cue::kBoundary || nears_boundary(leader);
  if (spec().lie == LieKind::kPhantom || spec().lie == LieKind::kOwnPosition ||
      spec().cue == Cue::kFirstSight) {
    return cued && choose_target(moment, leader, sight);
  }
  // An object seen through a gap in the traffic is soon gone, and a lie about it would test nothing.
  if (follow_target(moment.snapshot, leader) && suits(target_, leader) &&
      is_in_plain_view(moment.snapshot, leader, target_, sight)) {
    return cued && moment.step - chosen_ >= steps_in(kWatchedFirstS);
  }
  target_ = {};
  choose_target(moment, leader, sight);
  return false;
}

bool Plot::suits(const Body& body, const Body& leader) const {
  const bool cued = spec().cue == Cue::kTurnLane          ? body.in_left_turn_lane
                    : spec().cue == Cue::kConnectedTarget ? body.connected && witnesses_->is_honest(body.id)
                                                          : true;
  return body.kind == spec().target && cued && !contains(ring_.members, body.id) &&
         std::max(apart_after(body, leader, 0), apart_after(body, leader, kStaysNearS)) <= spec().within_m;
}

bool Plot::is_in_plain_view(const Snapshot& snapshot, const Body& leader, const Body& body,
                            Sight& sight) const {
  return witnesses_->sees_clearly(snapshot, leader, body, sight) && has_its_audience(snapshot, body, sight);
}

bool Plot::has_its_audience(const Snapshot& snapshot, const Body& body, Sight& sight) const {
  return (spec().cue != Cue::kRoadside ||
          witnesses_->has_roadside_within(roadside_within_m_, body.position)) &&
         (!spec().waits || witnesses_->two_see_clearly(snapshot, body, sight));
}

void Plot::tell(const Moment& moment, const Body* leader, Sight& sight) {
  const std::int64_t told = moment.step - began_.value_or(0);
  const bool hops = spec().hop_s > 0;
  bool has_target = leader && (told == 0 || follow_target(moment.snapshot, *leader));
  if (leader && hops && (!has_target || moment.step - chosen_ >= steps_in(spec().hop_s))) {
    has_target = choose_target(moment, *leader, sight) || has_target;
  }
  if (!leader || told >= steps_in(spec().duration_s) || (!has_target && !hops)) {
    ended_ = moment.step;
    has_target = false;
  }
  const std::int64_t on = std::max<std::int64_t>(1, steps_in(spec().on_s));
  telling_ = has_target && told % (on + steps_in(spec().off_s)) < on;
  witnessed_ = has_target && witnesses_->two_see_clearly(moment.snapshot, target_, sight);
  told_for_s_ = static_cast<float>(told) * kStepS;
  const float drifted_m = spec().drift_mps > 0 ? spec().drift_mps * told_for_s_ : INFINITY;
  shift_ = shift_direction_ * std::min(spec().shift_m, drifted_m);
}

bool Plot::follow_target(const Snapshot& snapshot, const Body& leader) {
  if (spec().lie == LieKind::kPhantom) {
    target_.position = target_.position_after(kStepS);
  } else if (const Body* body = snapshot.find(target_.id)) {
    target_ = *body;
  } else {
    return false;
  }
  return norm(target_.position - leader.position) < kGivenUpM;
}

bool Plot::choose_target(const Moment& moment, const Body& leader, Sight& sight) {
  const Snapshot& snapshot = moment.snapshot;
  std::optional<Body> target;
  if (spec().lie == LieKind::kPhantom) {
    target = place_phantom(snapshot, leader, sight);
  } else if (spec().lie == LieKind::kOwnPosition) {
    if (has_its_audience(snapshot, leader, sight)) target = leader;
  } else {
    target = spec().cue == Cue::kFirstSight ? choose_unseen_object(snapshot, leader)
                                            : choose_object(snapshot, leader, sight);
  }
  if (!target) return false;
  target_ = *target;
  chosen_ = moment.step;
  shift_direction_ = random_.direction();
  return true;
}

std::optional<Body> Plot::choose_object(const Snapshot& snapshot, const Body& leader, Sight& sight) {
  std::vector<const Body*> candidates;
  snapshot.for_each_near(leader.position, spec().within_m, [&](const Body& body) {
    if (body.id != target_.id && suits(body, leader)) candidates.push_back(&body);
  });
  random_.shuffle(candidates);
  candidates.resize(std::min(candidates.size(), kCandidatesTried));
  for (const Body* body : candidates) {
    if (is_in_plain_view(snapshot, leader, *body, sight)) return *body;
  }
  return std::nullopt;
}

// One that is still out of range, and will pass close by slowly enough to be judged.
std::optional<Body> Plot::choose_unseen_object(const Snapshot& snapshot, const Body& leader) const {
  std::optional<Body> found;
  snapshot.for_each_near(leader.position, kGivenUpM - 5, [&](const Body& body) {
    const Vec2 offset = body.position - leader.position;
    const Vec2 closing = leader.velocity - body.velocity;
    const float speed_mps = norm(closing);
    if (body.kind == spec().target && norm(offset) > kBeyondSightM && speed_mps > 4 && speed_mps < 18 &&
        dot(offset, closing) > 0 && std::abs(cross(offset, closing)) < speed_mps * spec().within_m / 2) {
      found = body;
    }
  });
  return found;
}

std::optional<Body> Plot::place_phantom(const Snapshot& snapshot, const Body& leader, Sight& sight) {
  const float ahead_m = std::min(spec().within_m - 5, random_.uniform(8, 20) + 1.5F * norm(leader.velocity));
  Body phantom{.size = typical_size(spec().target), .kind = spec().target};
  phantom.position =
      leader.position + leader.facing * ahead_m + right_of(leader.facing) * random_.uniform(-5, 8);
  if (spec().anywhere) {
    const Vec2 way = random_.direction();
    phantom.position = leader.position + way * random_.uniform(4, spec().within_m);
  }
  phantom.face(random_.direction());
  phantom.velocity = phantom.facing * random_.uniform(0, 1);
  const bool is_good = has_room(snapshot, phantom.position, spec().room_m) &&
                       is_in_plain_view(snapshot, leader, phantom, sight);
  return is_good ? std::optional(phantom) : std::nullopt;
}

// The handoff comes kHysteresisM after the boundary, so the lie straddles both.
bool Plot::nears_boundary(const Body& leader) const {
  const auto here = city_->segment_at(leader.position);
  if (!here) return false;
  const RegionId region = city_->segment(*here).region;
  const auto ahead =
      city_->serving_segment(leader.position_after(kBoundaryAheadS) + leader.facing * kHysteresisM, region);
  return norm(leader.velocity) > 5 && ahead && city_->segment(*ahead).region != region;
}

void Plot::recruit_twin(const Snapshot& snapshot) {
  float best = 0;
  for (const Body& body : snapshot.bodies()) {
    if (body.connected || body.kind != ObjectClass::kCar || body.velocity == Vec2{}) continue;
    const float merit = std::min(norm(body.position - target_.position), kTwinAwayM) + random_.uniform();
    if (merit < best) continue;
    best = merit;
    twin_ = body.id;
  }
}

}  // namespace harborline::sim
