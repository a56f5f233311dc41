#include "sim/district.h"

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "base/contains.h"
#include "sim/floating_cars.h"
#include "sim/grid_city.h"
#include "sim/yard.h"

namespace harborline::sim {
namespace {

constexpr std::uint32_t kIdsPerDistrict = 1'000'000;
// Two sensors stand opposite each other.
constexpr std::array<Vec2, 4> kCorners{{{1, 1}, {-1, -1}, {1, -1}, {-1, 1}}};
constexpr float kFromKerbM = 2;
constexpr std::size_t kBatch = 16;  // Of vehicles that a thread takes at once.

void for_each_in_parallel(auto& items, std::vector<Workspace>& workspaces, auto&& visit) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&](Workspace& workspace) {
    for (std::size_t first = next.fetch_add(kBatch); first < items.size(); first = next.fetch_add(kBatch)) {
      for (std::size_t index = first; index < std::min(first + kBatch, items.size()); ++index) {
        visit(items[index], workspace);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (std::size_t thread = 1; thread < workspaces.size() && thread * kBatch < items.size(); ++thread) {
    threads.emplace_back(work, std::ref(workspaces[thread]));
  }
  work(workspaces.front());
}

}  // namespace

District::District(const Scenario& scenario, const City& city, int index, const WorldOptions& options)
    : scenario_(scenario),
      city_(city),
      options_(options),
      index_(index),
      seed_(Random(scenario.seed, Stream::kDistrict, index).bits()),
      rigs_(scenario, seed_),
      witnesses_(rigs_) {
  if (scenario.trace) {
    traffic_ = floating_cars(*scenario.trace, city.plane(), seed_);
    return;
  }
  const StreetPlan plan(scenario.grid, city.plane().to_plane(scenario.grid.origin), index, scenario.seed);
  if (scenario.hot_spot)
    hot_spot_ = Circle{plan.junctions[plan.middle_junction].centre, scenario.hot_spot->radius_m};
  if (const auto& yard = scenario.yard)
    hot_spot_ = Circle{YardPlan(*yard, plan).centre, norm({yard->length_m, yard->width_m}) / 2 + 10};
  traffic_ = grid_traffic(scenario, city, plan, seed_);
  const float side_m = plan.section.kerb_m() + kFromKerbM;
  for (const Junction& junction : plan.junctions) {
    for (const Vec2 way : std::span(kCorners).first(scenario.roadside.at_each_junction))
      corners_.push_back(junction.centre + way * side_m);
  }
}

// The districts' vehicles lie end to end along a line, which is cut into equal shards.
bool District::concerns(Shard shard, int index, int districts) {
  return index * shard.count < (shard.index + 1) * districts &&
         (index + 1) * shard.count > shard.index * districts;
}

bool District::owns(BodyId vehicle) const {
  const auto shards = static_cast<std::uint32_t>(options_.shard.count);
  return static_cast<int>(index_ * shards + vehicle % shards) / scenario_.grid.districts ==
         options_.shard.index;
}

std::uint32_t District::object_id(BodyId body) const { return index_ * kIdsPerDistrict + body; }

std::string District::name_of(BodyId vehicle) const {
  return fmt::format("{}{}", options_.name_prefix, object_id(vehicle));
}

void District::cast() {
  for (Ring& ring : cast_liars(scenario_.liars, snapshot_, hot_spot_, Random(seed_, Stream::kCast))) {
    witnesses_.exclude(ring);
    if (std::ranges::none_of(ring.members, [&](BodyId member) { return owns(member); })) continue;
    const Random random(seed_, Stream::kPlot, ring.members.front());
    plots_.emplace_back(std::move(ring), city_, witnesses_, random);
  }
}

void District::place_roadside(std::vector<TrueVehicle>& joined) {
  const RoadsideSpec& spec = scenario_.roadside;
  std::vector<Body> posts = roadside_posts(spec, snapshot_, seed_);
  for (const Vec2 corner : corners_) add_post(corner, spec.height_m, posts);
  for (const RoadsideSpec::Site& site : spec.sites)
    add_post(city_.plane().to_plane(site.place), site.height_m.value_or(spec.height_m), posts);
  for (const Body& post : posts) {
    witnesses_.add_roadside(post);
    if (!owns(post.id)) continue;
    const Rig rig = rigs_.of_roadside(post.id);
    joined.push_back({.name = name_of(post.id), .thinned = rig.thinned});
    reporters_.emplace_back(joined.back(), post.id, rig, scenario_.radio, nullptr, seed_).mount_on(post);
  }
}

void District::raise_ghosts(std::vector<TrueVehicle>& joined) {
  for (BodyId id = kFirstGhostSender; id < kFirstGhostSender + scenario_.announcers.ghosts; ++id) {
    if (!owns(id)) continue;
    joined.push_back({.name = name_of(id), .liar = true});
    ghosts_.emplace_back(name_of(id), id, scenario_, seed_);
  }
}

void District::enrol(BodyId vehicle, std::vector<TrueVehicle>& joined) {
  const Rig rig = rigs_.of(vehicle);
  const auto add = [&](TrueVehicle identity, const Plot* plot) {
    identity.thinned = rig.thinned;
    joined.push_back(identity);
    reporters_.emplace_back(std::move(identity), vehicle, rig, scenario_.radio, plot, seed_);
  };
  if (witnesses_.is_honest(vehicle)) {
    add({name_of(vehicle), rig.fleet == 0 ? "" : fmt::format("fleet{}", rig.fleet)}, nullptr);
    return;
  }
  const Plot& plot = *std::ranges::find_if(
      plots_, [&](const Plot& other) { return contains(other.ring().members, vehicle); });
  const BodyId leader = plot.ring().members.front();
  const std::string group = plot.spec().one_group ? "ring-" + name_of(leader) : "";
  add({name_of(vehicle), group, true}, &plot);
  if (vehicle != leader) return;
  if (plot.spec().twin != Twin::kNone) reporters_.push_back(reporters_.back().twin(seed_));
  for (int clone = 1; clone <= plot.spec().clones; ++clone) {
    add({fmt::format("{}-clone{}", name_of(vehicle), clone), group, true}, &plot);
  }
}

bool District::advance(std::int64_t step, std::vector<Workspace>& workspaces, TruthFrame& truth,
                       std::vector<RecordedReport>& reports) {
  if (!traffic_->advance(bodies_)) return false;
  snapshot_.assign(bodies_);
  if (step == 0) {
    cast();
    place_roadside(truth.joined);
    raise_ghosts(truth.joined);
  }
  met_.resize(snapshot_.id_limit());
  for (const Body& body : snapshot_.bodies()) {
    if (met_[body.id]) continue;
    met_[body.id] = true;
    if (!owns(body.id)) continue;
    if (body.connected) enrol(body.id, truth.joined);
    if (!Announcer::is_one(body, scenario_.announcers, seed_)) continue;
    truth.joined.push_back({name_of(body.id)});
    announcers_.emplace_back(name_of(body.id), body, scenario_, seed_);
  }

  const Moment moment{snapshot_, step, truth.time, seed_,
                      Sky(scenario_.weather, static_cast<float>(step) * kStepS)};
  witnesses_.set_sky(moment.sky);
  for_each_in_parallel(plots_, workspaces,
                       [&](Plot& plot, Workspace& workspace) { plot.advance(moment, workspace.sight); });
  for_each_in_parallel(reporters_, workspaces, [&](Reporter& reporter, Workspace& workspace) {
    reporter.step(moment, city_.plane(), witnesses_, options_, workspace);
  });

  for (Reporter& reporter : reporters_) {
    std::ranges::move(reporter.reports(), std::back_inserter(reports));
    const Body* body = snapshot_.find(reporter.body());
    if (body && hot_spot_ && hot_spot_->contains(body->position)) truth.hot.push_back(reporter.vehicle());
    if (const std::optional<Lie>& lie = reporter.lie()) {
      truth.lies.push_back(*lie);
      if (lie->object) truth.lies.back().object = object_id(*lie->object);
    }
  }
  for (Announcer& announcer : announcers_) {
    if (const Body* self = snapshot_.find(announcer.body()))
      announcer.step(moment, *self, city_.plane(), reports);
  }
  for (GhostSender& ghost : ghosts_)
    ghost.step(moment, city_.plane(), witnesses_, workspaces.front().sight, reports, truth.lies);
  if (truth.objects) append_objects(*truth.objects);
  return true;
}

void District::append_slips(std::vector<Lie>& slips) const {
  for (const Reporter& reporter : reporters_)
    slips.insert(slips.end(), reporter.slips().begin(), reporter.slips().end());
}

void District::append_objects(std::vector<TrueObject>& objects) const {
  const std::size_t first = objects.size();
  for (const Body& body : snapshot_.bodies()) {
    objects.push_back(
        {object_id(body.id), body.kind, body.position, body.velocity, body.heading_deg, body.size});
  }
  const auto index_of = [&](const Body* body) {
    return static_cast<std::size_t>(body - snapshot_.bodies().data());
  };
  for (const Announcer& announcer : announcers_) {
    if (const Body* own = snapshot_.find(announcer.body()))
      objects[first + index_of(own)].vehicle = announcer.vehicle();
  }
  std::vector<std::array<bool, kFleets + 1>> seen_by_fleet(snapshot_.bodies().size());
  for (const Reporter& reporter : reporters_) {
    const Body* own = snapshot_.find(reporter.body());
    if (own && !objects[first + index_of(own)].vehicle)
      objects[first + index_of(own)].vehicle = reporter.vehicle();
    for (const BodyId seen : reporter.clear_views()) {
      const std::size_t index = index_of(snapshot_.find(seen));
      const bool repeats =
          std::exchange(seen_by_fleet[index][reporter.fleet()], true) && reporter.fleet() != 0;
      objects[first + index].seen_clearly_by += repeats ? 0 : 1;
    }
  }
}

}  // namespace harborline::sim
