#include "holdout/world.h"

#include <fmt/format.h>

#include <algorithm>

#include "city/city_file.h"

namespace harborline::holdout {
namespace {

constexpr WallTime kStart{1'799'150'000s};
constexpr float kFirstLieS = 5;
constexpr float kLastLieBeforeEndS = 9;
constexpr float kHandoffAheadS = 1;
constexpr float kLiesApartM = 4;
constexpr float kSharedGhostsPerOwn = 6;  // For each kilometre of road. About a fifth of ghosts are shared.

}  // namespace

World::World(Plan plan)
    : plan_(std::move(plan)),
      dice_(plan_.seed),
      town_(dice_.split()),
      city_(parse_city(town_.geojson(), "the held-out town")),
      town_centre_(city_.plane().to_plane(town_.plane.origin())),
      town_north_(direction_of(city_.plane().north_heading_deg(town_centre_))),
      make_(plan_.grade, Dice(~plan_.make_seed)),
      traffic_(town_, dice_.split()),
      sight_(town_, make_.sight_rule, make_.mount_m) {
  enrol();
}

void World::enrol() {
  const float connected_share = dice_.between(0.65F, 0.95F);
  const auto bodies = traffic_.bodies();
  for (int body = 0; body < static_cast<int>(traffic_.driver_count()); ++body) {
    if (is_vulnerable(bodies[body].kind) || !dice_.chance(connected_share)) continue;
    const std::string name = fmt::format("h{}", body);
    const std::string group = dice_.chance(0.08F) ? fmt::format("fleet-{}", dice_.below(3)) : "";
    members_.push_back({body,
                        {name, group},
                        vehicle_id(name),
                        group_id(group, name),
                        Sensor(make_, bodies.size(), dice_.split()),
                        dice_.between(0, kTickS),
                        make_.clock_sigma_s * dice_.normal()});
  }
  liar_count_ = static_cast<std::size_t>(plan_.liar_share * static_cast<float>(members_.size()));
  const int first_script = dice_.below(plan_.scripts.size());
  // The last part of the run is left for finding a target.
  const float latest_s =
      std::max(kFirstLieS, (static_cast<float>(plan_.duration_s) - kLastLieBeforeEndS) * 0.7F);
  for (std::size_t index = 0; index < liar_count_; ++index) {
    Member& member = members_[index];
    member.identity.liar = true;
    member.script = plan_.scripts[(first_script + index) % plan_.scripts.size()];
    const float start_s = member.script->at_handoff ? kFirstLieS : dice_.between(kFirstLieS, latest_s);
    member.earliest_tick = static_cast<int>(start_s * kTicksPerSecond);
  }
}

Vec2 World::to_city(Vec2 vector) const { return right_of(town_north_) * vector.x + town_north_ * vector.y; }

bool World::advance(TruthFrame& truth, std::vector<RecordedReport>& reports) {
  if (tick_ >= std::lround(plan_.duration_s * kTicksPerSecond)) return false;
  traffic_.step();
  truth = {.time = kStart + tick_ * kTruthStep};
  const std::vector<Ghost> shared = draw_shared_ghosts();
  for (Member& member : members_) report(member, truth.time, shared);
  write_truth(truth);
  reports.clear();
  while (!in_flight_.empty() && in_flight_.begin()->first < truth.time + kTruthStep)
    reports.push_back(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
  ++tick_;
  return true;
}

std::vector<Ghost> World::draw_shared_ghosts() {
  std::vector<Ghost> shared;
  for (const Spells& spells : {make_.flickers, make_.ghosts}) {
    for (int count = dice_.poisson(spells.chance_per_frame * town_.road_km() * kSharedGhostsPerOwn);
         count > 0; --count) {
      const Street& street = town_.streets[dice_.below(town_.streets.size())];
      shared.push_back(
          Ghost::near(street.from + (street.to - street.from) * dice_.between(0, 1), 15, spells, dice_));
    }
  }
  return shared;
}

void World::report(Member& member, WallTime tick_start, std::span<const Ghost> shared) {
  const auto bodies = traffic_.bodies();
  sight_.look(bodies, member.body, member.phase_s, member.sensor.range_m(), member.sensor.fov_deg());
  Perception seen = member.sensor.perceive(bodies, member.body, sight_, shared);
  if (member.identity.liar) lie(member, seen);
  if (!member.has_lied) bear_witness(member, seen.report.range_m);

  Report& report = seen.report;
  if (report.objects.size() > kMaxDetections) report.objects.resize(kMaxDetections);
  const WallTime measured = tick_start + from_seconds(member.phase_s);
  report.measured = measured + from_seconds(member.clock_error_s);
  report.position =
      town_.plane.to_lat_lon(bodies[member.body].position_after(member.phase_s) + member.sensor.drift());
  const WallTime arrives = measured + from_seconds(dice_.log_normal(make_.delay_s, 0.5F));
  if (!dice_.chance(make_.loss_share))
    in_flight_.emplace(
        arrives, RecordedReport{member.identity.name, member.identity.group, arrives, std::move(report)});
}

bool World::nears_handoff(Member& member) const {
  const Body& body = traffic_.bodies()[member.body];
  const auto region_at = [&](Vec2 place) {
    const Vec2 in_city = place_in_city(place);
    const auto segment = member.region == kNoRegion ? city_.segment_at(in_city)
                                                    : city_.serving_segment(in_city, member.region);
    return segment ? city_.segment(*segment).region : kNoRegion;
  };
  member.region = region_at(body.position);
  return region_at(body.position_after(kHandoffAheadS)) != member.region;
}

// Two liars who chose one target would be colluders.
bool World::is_lied_about(const Liar& newcomer) const {
  const Vec2 place = newcomer.lie(traffic_.bodies()).place;
  return std::ranges::any_of(std::span(members_).first(liar_count_), [&](const Member& other) {
    return other.liar && norm(other.liar->lie(traffic_.bodies()).place - place) < kLiesApartM;
  });
}

void World::lie(Member& member, Perception& seen) {
  const auto bodies = traffic_.bodies();
  const bool in_time =
      tick_ >= member.earliest_tick && tick_ < (plan_.duration_s - kLastLieBeforeEndS) * kTicksPerSecond;
  if (member.script && !member.has_lied && (!member.script->at_handoff || nears_handoff(member)) && in_time) {
    const std::optional<Liar> liar = Liar::begin(*member.script, bodies, member.body, sight_, seen, dice_);
    if (liar && !is_lied_about(*liar)) member.liar = liar;
    member.has_lied = member.liar.has_value();
  }
  if (member.liar && !member.liar->tell(bodies, sight_, member.sensor, seen)) member.liar.reset();
}

void World::bear_witness(const Member& member, float range_m) {
  for (Member& suspect : std::span(members_).first(liar_count_)) {
    if (suspect.liar && suspect.group != member.group &&
        std::ranges::count(suspect.witnesses, member.group) == 0 &&
        suspect.liar->shown_by(traffic_.bodies(), sight_, range_m))
      suspect.witnesses.push_back(member.group);
  }
}

void World::write_truth(TruthFrame& truth) {
  const auto bodies = traffic_.bodies();
  auto& objects = truth.objects.emplace();
  for (const Body& body : bodies) {
    objects.push_back({static_cast<std::uint32_t>(objects.size()), body.kind, place_in_city(body.position),
                       to_city(body.velocity()), heading_of(to_city(body.facing)), body.size});
  }
  for (Member& member : members_) {
    objects[member.body].vehicle = member.vehicle;
    if (tick_ == 0) truth.joined.push_back(member.identity);
    if (member.liar) {
      Lie& lie = truth.lies.emplace_back(member.liar->lie(bodies));
      lie.liar = member.vehicle;
      lie.place = place_in_city(lie.place);
      lie.witnessed = member.liar->on_trial() && member.witnesses.size() >= 2;
    }
    member.witnesses.clear();
  }
}

}  // namespace harborline::holdout
