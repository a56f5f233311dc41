#include "sim/casting.h"

#include "base/error.h"

namespace harborline::sim {
namespace {

bool suits(Cast cast, const Body& body, const std::optional<Circle>& hot_spot) {
  if (cast == Cast::kHotSpot) return hot_spot && hot_spot->contains(body.position);
  return body.weaver == (cast == Cast::kWeavers);
}

// Removes and returns the candidate of least cost, or nothing if each costs infinitely much.
const Body* take_best(std::vector<const Body*>& candidates, auto&& cost) {
  const auto best = std::ranges::min_element(candidates, {}, [&](const Body* body) { return cost(*body); });
  if (best == candidates.end() || std::isinf(cost(**best))) return nullptr;
  const Body* taken = *best;
  candidates.erase(best);
  return taken;
}

}  // namespace

std::vector<Ring> cast_liars(const std::vector<LiarSpec>& specs, const Snapshot& snapshot,
                             const std::optional<Circle>& hot_spot, Random random) {
  std::vector<const Body*> candidates;
  for (const Body& body : snapshot.bodies()) {
    if (body.connected) candidates.push_back(&body);
  }
  random.shuffle(candidates);

  std::vector<Ring> rings;
  for (const LiarSpec& spec : specs) {
    const auto take = [&](auto&& cost) -> const Body& {
      const Body* body = take_best(candidates, cost);
      if (!body) throw Error("too few connected vehicles suit the liars named \"{}\"", spec.name);
      return *body;
    };
    for (int cast = 0; cast < spec.count; ++cast) {
      const Body& leader =
          take([&](const Body& body) { return suits(spec.cast, body, hot_spot) ? 0 : INFINITY; });
      Ring& ring = rings.emplace_back(Ring{&spec, {leader.id}});
      // An accomplice that is going the same way is still near when the lie begins.
      const auto apart_m = [&](const Body& body) {
        return norm(body.position - leader.position) + 100 * (1 - dot(body.facing, leader.facing));
      };
      while (std::ssize(ring.members) <= spec.accomplices) ring.members.push_back(take(apart_m).id);
    }
  }
  return rings;
}

std::vector<Body> roadside_posts(const RoadsideSpec& spec, const Snapshot& snapshot, std::uint64_t seed) {
  std::vector<Vec2> places;
  for (const Body& body : snapshot.bodies())
    if (body.kind == ObjectClass::kPedestrian) places.push_back(body.position);
  if (std::ssize(places) < spec.count)
    throw Error("roadside sensors stand where pedestrians start, and there are only {}", places.size());
  Random(seed, Stream::kRoadside).shuffle(places);
  std::vector<Body> posts;
  for (const Vec2 place : std::span(places).first(spec.count)) add_post(place, spec.height_m, posts);
  return posts;
}

void add_post(Vec2 place, float height_m, std::vector<Body>& posts) {
  posts.push_back({.position = place,
                   .size = {0.3F, 0.3F, height_m},
                   .id = kFirstRoadside + static_cast<BodyId>(posts.size()),
                   .connected = true});
}

bool has_room(const Snapshot& snapshot, Vec2 place, float room_m) {
  bool is_free = true;
  snapshot.for_each_near(place, 15,
                         [&](const Body& body) { is_free = is_free && gap_to(body, place) > room_m; });
  return is_free;
}

bool Witnesses::has_roadside_within(float reach_m, Vec2 place) const {
  return std::ranges::any_of(roadside_,
                             [&](const Body& post) { return norm(post.position - place) <= reach_m; });
}

bool Witnesses::sees_clearly(const Snapshot& snapshot, const Body& viewer, const Body& target,
                             Sight& sight) const {
  const Rig rig = rig_of(viewer);
  return rig.sees_clearly(sky_, viewer, target, 1) &&
         sight.visible_share(snapshot, viewer, target) >= kClearlyVisible;
}

bool Witnesses::two_see_clearly(const Snapshot& snapshot, const Body& target, Sight& sight,
                                BodyId besides) const {
  std::vector<const Body*> near;
  snapshot.for_each_near(target.position, clear_range_m(target.kind), [&](const Body& body) {
    if (body.connected && body.id != target.id && is_honest(body.id)) near.push_back(&body);
  });
  for (const Body& post : roadside_)
    if (norm(post.position - target.position) <= clear_range_m(target.kind)) near.push_back(&post);
  std::erase_if(near, [&](const Body* body) { return body->id == besides; });
  std::ranges::stable_sort(near, {},
                           [&](const Body* body) { return norm_squared(body->position - target.position); });
  std::optional<int> first_fleet;
  for (const Body* viewer : near) {
    const int fleet = rig_of(*viewer).fleet;
    if ((fleet != 0 && fleet == first_fleet) || !sees_clearly(snapshot, *viewer, target, sight)) continue;
    if (first_fleet) return true;
    first_fleet = fleet;
  }
  return false;
}

}  // namespace harborline::sim
