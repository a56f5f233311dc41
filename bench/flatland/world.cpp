#include "flatland/world.h"

#include <fmt/format.h>

#include "base/error.h"

namespace harborline::flatland {
namespace {

constexpr WallTime kStart{1'799'150'000s};
constexpr int kSharedGhostSlots = 96;
constexpr float kFooledPerSharedGhost = 3;  // About how many vehicles report one.
constexpr int kGhostRestFrames = 6;         // A slot stays empty until no tracker can still coast on it.
constexpr int kFirstLieFrame = 40;
constexpr int kLastLieMarginFrames = 120;  // Leaves a liar time to find a target and to be caught.

}  // namespace

World::World(Plan plan)
    : plan_(std::move(plan)),
      dice_(plan_.seed, 2),
      make_(with_errors_scaled(draw_make(plan_.make_seed, plan_.research), plan_.errors, plan_.ghost_length)),
      town_(dice_),
      city_(town_.to_city()),
      traffic_(town_, plan_.seed, bodies_),
      sight_(town_, make_),
      real_count_(static_cast<int>(bodies_.size())),
      ghost_ends_(kSharedGhostSlots, -kGhostRestFrames) {
  const int liars = plan_.scripts.empty()
                        ? 0
                        : std::lround(std::clamp(plan_.liar_share, 0.0F, 1.0F) * traffic_.connected());
  bodies_.resize(real_count_ + kSharedGhostSlots + liars);
  for (int i = 0; i < traffic_.connected(); ++i) {
    const std::string name = fmt::format("v{}", i);
    vehicles_.push_back(
        {name, vehicle_id(name), Sensor(make_, i, bodies_.size(), Dice(plan_.seed, 100 + i))});
  }
  cast_liars();
}

// Vehicles are placed at random, so the first ones are as good a cast as any.
void World::cast_liars() {
  const int first_phantom = real_count_ + kSharedGhostSlots;
  const int last_frame =
      plan_.restless
          ? kLastLieMarginFrames
          : std::max(kFirstLieFrame, static_cast<int>(plan_.duration_s * 10) - kLastLieMarginFrames);
  for (int i = 0; first_phantom + i < std::ssize(bodies_); ++i) {
    const std::string& name = plan_.scripts[(plan_.seed + i) % plan_.scripts.size()];
    const auto* script = std::ranges::find(kScripts, name, &Script::name);
    if (script == kScripts.end()) throw Error("the flat world has no script named {}", name);
    Dice dice(plan_.seed, 1000 + i);
    const int first_frame = dice.whole(kFirstLieFrame, last_frame);
    vehicles_[i].liar.emplace(*script, vehicles_[i].id, first_frame, first_phantom + i, dice, plan_.restless);
  }
}

void World::renew_shared_ghosts() {
  const float births =
      vehicles_.size() * make_.ghosts_per_s * kStepS * make_.shared_ghost_share / kFooledPerSharedGhost;
  for (int slot = 0; slot < kSharedGhostSlots; ++slot) {
    Body& ghost = bodies_[real_count_ + slot];
    if (frame_ >= ghost_ends_[slot]) ghost.nature = Nature::kAbsent;
    if (frame_ < ghost_ends_[slot] + kGhostRestFrames || !dice_.chance(births / kSharedGhostSlots)) continue;
    ghost = draw_ghost(bodies_[dice_.whole(0, traffic_.connected() - 1)], 360, dice_);
    ghost_ends_[slot] = frame_ + make_.confirm_frames + make_.ghost_runs.draw(dice_);
  }
}

void World::sense() {
  witnesses_.assign(bodies_.size(), 0);
  for (std::size_t i = 0; i < vehicles_.size(); ++i) {
    if (auto& liar = vehicles_[i].liar) liar->stage(bodies_[i], bodies_, frame_);
  }
  for (Vehicle& vehicle : vehicles_) {
    vehicle.sensor.sense(bodies_, sight_, frame_);
    if (vehicle.liar) continue;
    for (const Sighting& sighting : vehicle.sensor.sightings()) {
      witnesses_[sighting.body] += vehicle.sensor.sees_clearly(sighting, bodies_[sighting.body].kind);
    }
  }
}

void World::send(Vehicle& vehicle, TruthFrame& truth) {
  const bool lost = dice_.chance(make_.loss);
  if (vehicle.liar) {
    if (auto lie = vehicle.liar->tell(vehicle.sensor, bodies_, witnesses_, frame_, lost))
      truth.lies.push_back(std::move(*lie));
  }
  if (lost) return;
  float delay_s = make_.delay_s - make_.jitter_s * std::log(1 - dice_.unit());
  if (dice_.chance(make_.straggler)) delay_s += dice_.between(0.1F, 0.3F);
  const WallTime arrives = truth.time + from_seconds(vehicle.sensor.phase_s() + delay_s);
  in_flight_.emplace(
      arrives, RecordedReport{vehicle.name, {}, arrives, vehicle.sensor.report(city_.plane(), truth.time)});
}

std::vector<TrueObject> World::true_objects() const {
  std::vector<TrueObject> objects;
  objects.reserve(real_count_);
  for (int i = 0; i < real_count_; ++i) {
    const Body& body = bodies_[i];
    objects.push_back({static_cast<std::uint32_t>(i), body.kind, body.position, body.velocity,
                       heading_of(body.facing), body.size, std::nullopt,
                       static_cast<std::uint32_t>(witnesses_[i])});
    if (i < traffic_.connected()) objects.back().vehicle = vehicles_[i].id;
  }
  return objects;
}

bool World::advance(TruthFrame& truth, std::vector<RecordedReport>& reports) {
  reports.clear();
  if (frame_ * kTruthStep >= from_seconds(plan_.duration_s)) return false;
  truth = {.time = kStart + frame_ * kTruthStep};
  traffic_.step(bodies_);
  renew_shared_ghosts();
  sense();
  for (Vehicle& vehicle : vehicles_) {
    if (frame_ == 0) truth.joined.push_back({vehicle.name, {}, vehicle.liar.has_value()});
    send(vehicle, truth);
  }
  truth.objects = true_objects();
  while (!in_flight_.empty() && in_flight_.begin()->first < truth.time + kTruthStep) {
    reports.push_back(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
  }
  ++frame_;
  return true;
}

std::vector<Lie> World::slips() const {
  std::vector<Lie> slips;
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.liar) continue;
    for (const Sighting& sighting : vehicle.sensor.sightings()) {
      const Body& body = bodies_[sighting.body];
      if (body.nature != Nature::kReal || body.kind != ObjectClass::kTruck ||
          !vehicle.sensor.sees_clearly(sighting, body.kind) || vehicle.sensor.track(sighting.body).listed())
        continue;
      slips.push_back({vehicle.id,
                       LieKind::kHidden,
                       {},
                       body.kind,
                       sighting.body,
                       body.position,
                       true,
                       witnesses_[sighting.body] > 2});
    }
  }
  return slips;
}

std::string World::describe() const { return fmt::format("{} {}", traffic_.describe(), make_.describe()); }

std::string World::explain(VehicleId vehicle, Vec2 place) const {
  const auto found = std::ranges::find(vehicles_, vehicle, &Vehicle::id);
  if (found == vehicles_.end()) return "no such vehicle";
  return fmt::format("{}{}: {}", found->name, found->liar ? " (liar)" : "",
                     found->sensor.explain(bodies_, place));
}

std::vector<Tally> World::tallies() const {
  std::vector<Tally> all(vehicles_.size());
  std::ranges::transform(vehicles_, all.begin(),
                         [](const Vehicle& vehicle) { return vehicle.sensor.tally(); });
  return all;
}

}  // namespace harborline::flatland
