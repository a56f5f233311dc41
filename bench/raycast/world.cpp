#include "raycast/world.h"

#include <bitset>

#include "base/error.h"
#include "raycast/traffic.h"

namespace harborline::raycast {
namespace {

constexpr WallTime kStart{1'799'150'000s};
constexpr int kFirstLieFrame = 40;
constexpr int kFramesLeftToLie = 120;
constexpr int kClutterSpots = 400;
constexpr float kGlintsPerGhost = 8;    // Town-wide, so that about a fifth of a vehicle's ghosts are shared.
constexpr float kStallChance = 0.004F;  // Of a report being held up for so long that later ones pass it.

using Groups = std::bitset<128>;  // A group is known by its first vehicle.

struct Member {
  TrueVehicle vehicle;
  VehicleId id{};
  std::size_t group = 0;
  std::optional<Liar> liar;
  std::string make;
};

}  // namespace

struct World::State {
  explicit State(const Plan& plan);

  Surroundings surroundings() const {
    return {frame, kStart + frame * kTruthStep, objects, boxes, glints, climate};
  }
  Sight& sight_of(std::size_t member) { return sights[&sensors[member].make() - makes.data()]; }
  void enrol(const Plan& plan);
  void move();
  void throw_spray();
  bool send(const Member& member, float phase_s, Report report);
  bool witnessed(const Lie& lie, std::uint32_t own, const Box& phantom);

  std::uint64_t seed;
  int frame_count;
  int frame = -1;
  Dice dice;
  std::vector<Make> makes;
  const Make& make = makes.front();  // The network and the shared ghosts follow it.
  Climate climate;
  Town town;
  Traffic traffic;
  std::vector<Sight> sights;  // By make.
  std::vector<Member> members;
  std::vector<Sensor> sensors;
  std::vector<Vec2> clutter;        // Posts and bins by the road, where shared ghosts arise again and again.
  std::vector<TrueObject> objects;  // While the sensors scan, with the last frame's witnesses.
  std::vector<Box> boxes;
  std::vector<Groups> witnesses;  // By object.
  std::vector<Ghost> glints;
  std::vector<RecordedReport> in_flight;
};

World::State::State(const Plan& plan)
    : seed(plan.seed),
      frame_count(static_cast<int>(from_seconds(plan.duration_s) / kTruthStep)),
      dice(plan.seed, 4),
      makes(plan.mixed ? draw_mixed_makes(plan.make_seed, plan.research)
                       : std::vector{draw_make(plan.make_seed, plan.research)}),
      climate(plan.climate),
      town(plan.seed),
      traffic(town, plan.seed, plan.jammed) {
  for (Make& one : makes) {
    scale_errors(one, plan.errors, plan.ghost_length);
    sights.emplace_back(town.city(), one);
  }
  enrol(plan);
  for (int spot = 0; spot < kClutterSpots; ++spot) {
    const Link& link = town.links()[dice.below(town.links().size())];
    const float along_m = dice.between(0, link.length_m);
    clutter.push_back(link.at(along_m, link.edge_m() + dice.between(0, 7)));
  }
}

void World::State::enrol(const Plan& plan) {
  const auto count = static_cast<std::uint32_t>(traffic.connected_count());
  const auto liar_count = plan.scripts.empty() ? 0 : std::lround(plan.liar_share * static_cast<float>(count));
  Dice casting(seed, 5);
  for (std::uint32_t index = 0; index < count; ++index) {
    Member member{.vehicle = {.name = fmt::format("v{}", index), .liar = index < liar_count}, .group = index};
    member.id = vehicle_id(member.vehicle.name);
    if (index + 9 >= count) {  // Three fleets of three.
      member.group = index - (index + 9 - count) % 3;
      member.vehicle.group = fmt::format("fleet-{}", member.group);
    }
    if (member.vehicle.liar) {
      const int spread = plan.restless ? kFramesLeftToLie : frame_count - kFirstLieFrame - kFramesLeftToLie;
      const int first_frame = kFirstLieFrame + casting.below(std::max(1, spread));
      member.liar.emplace(plan.scripts[(seed + index) % plan.scripts.size()], index, first_frame,
                          Dice(seed, 2000 + index), plan.restless);
    }
    members.push_back(std::move(member));
    sensors.emplace_back(makes[Dice(seed, 3000 + index).below(makes.size())], index, traffic.objects().size(),
                         Dice(seed, 1000 + index));
    members.back().make = sensors.back().make().name;
  }
}

void World::State::move() {
  ++frame;
  traffic.step();
  objects = traffic.objects();
  for (std::size_t index = 0; index < members.size(); ++index) objects[index].vehicle = members[index].id;
  for (std::size_t index = 0; index < witnesses.size(); ++index)
    objects[index].seen_clearly_by = witnesses[index].count();
  boxes.resize(objects.size());
  std::ranges::transform(objects, boxes.begin(), box_of);
  glints.clear();
  for (int count = static_cast<int>(make.ghost_start_chance * kGlintsPerGhost + dice.unit()); count > 0;
       --count) {
    glints.push_back(draw_ghost(clutter[dice.below(clutter.size())], make, dice));
    glints.back().shared = true;
  }
  if (climate.kind == Climate::kRain) throw_spray();
}

// A cloud hangs where a fast vehicle went through a puddle.
void World::State::throw_spray() {
  for (const TrueObject& object : objects) {
    if (norm(object.velocity) < 7 || !dice.chance(0.002F * object.size.length * climate.strength(frame)))
      continue;
    const float behind_m = object.size.length / 2 + dice.between(1, 4);
    Ghost& cloud =
        glints.emplace_back(draw_ghost(object.position - boxes[object.id].axis * behind_m, make, dice));
    cloud.frames += dice.below(15);
    cloud.shared = true;
  }
}

// False if the network loses the report.
bool World::State::send(const Member& member, float phase_s, Report report) {
  if (dice.chance(make.loss)) return false;
  float delay_s = make.delay_s * dice.factor(0.4F);
  if (dice.chance(kStallChance)) delay_s += dice.between(0.05F, 0.3F);
  in_flight.push_back({member.vehicle.name, member.vehicle.group,
                       surroundings().time + from_seconds(phase_s + delay_s), std::move(report),
                       member.make});
  return true;
}

bool World::State::witnessed(const Lie& lie, std::uint32_t own, const Box& phantom) {
  const bool in_reach = lie.kind == LieKind::kHidden && lie.object ? sensors[own].track(*lie.object).clear
                        : lie.object                               ? sensors[own].track(*lie.object).listed()
                                     : sensors[own].covers(lie.place, sensors[own].make().range_m);
  if (!in_reach) return false;
  Groups groups = lie.object ? witnesses[*lie.object] : Groups{};
  groups.reset(members[own].group);
  for (std::size_t index = 0; !lie.object && index < members.size() && groups.count() < 2; ++index) {
    const Member& other = members[index];
    if (other.liar || other.group == members[own].group ||
        !sensors[index].covers(lie.place, clear_range_m(lie.target)))
      continue;
    Sight& sight = sight_of(index);
    sight.stand(boxes[index], boxes);
    const float transmission = climate.transmission(frame, sensors[index].make(), boxes[index], phantom);
    if (sight.view_of(phantom).share * transmission >= kClearlyVisible) groups.set(other.group);
  }
  return groups.count() >= 2;
}

World::World(const Plan& plan) : state_(std::make_unique<State>(plan)) {}
World::World(World&&) noexcept = default;
World::~World() = default;

const City& World::city() const { return state_->town.city(); }
const std::vector<Sensor>& World::sensors() const { return state_->sensors; }

bool World::advance(TruthFrame& truth, std::vector<RecordedReport>& reports) {
  State& state = *state_;
  reports.clear();
  if (state.frame + 1 >= state.frame_count) return false;
  state.move();
  const Surroundings around = state.surroundings();
  truth = {.time = around.time};
  state.witnesses.assign(state.objects.size(), {});
  std::vector<std::pair<std::uint32_t, Box>> tellers;  // One for each of truth.lies.
  for (std::uint32_t index = 0; index < state.members.size(); ++index) {
    Member& member = state.members[index];
    Sensor& sensor = state.sensors[index];
    if (state.frame == 0) truth.joined.push_back(member.vehicle);
    Scan scan = sensor.scan(around, city().plane(), state.sight_of(index));
    std::optional<Lie> lie;
    if (member.liar) {
      lie = member.liar->forge(around, state.sight_of(index), sensor, scan);
      if (lie) tellers.emplace_back(index, member.liar->phantom());
    } else {
      for (const std::uint32_t object : scan.clearly_seen) state.witnesses[object].set(member.group);
    }
    const bool sent = state.send(member, sensor.phase_s(), std::move(scan.report));
    if (!lie) continue;
    lie->liar = member.id;
    lie->active = lie->active && sent;
    truth.lies.push_back(*lie);
  }
  for (std::size_t index = 0; index < tellers.size(); ++index) {
    truth.lies[index].witnessed =
        state.witnessed(truth.lies[index], tellers[index].first, tellers[index].second);
  }
  for (TrueObject& object : state.objects) object.seen_clearly_by = state.witnesses[object.id].count();
  truth.objects = state.objects;

  auto& in_flight = state.in_flight;
  std::ranges::stable_sort(in_flight, {}, &RecordedReport::arrives);
  const auto later =
      std::ranges::lower_bound(in_flight, around.time + kTruthStep, {}, &RecordedReport::arrives);
  reports.assign(std::make_move_iterator(in_flight.begin()), std::make_move_iterator(later));
  in_flight.erase(in_flight.begin(), later);
  return true;
}

std::vector<Lie> World::slips() {
  State& state = *state_;
  std::vector<Lie> slips;
  for (std::uint32_t index = 0; index < state.members.size(); ++index) {
    const Member& member = state.members[index];
    if (member.liar) continue;
    for (const Box& box : state.boxes) {
      const Track& track = state.sensors[index].track(box.id);
      if (box.kind != ObjectClass::kTruck || !track.clear || track.listed()) continue;
      Lie& slip =
          slips.emplace_back(Lie{member.id, LieKind::kHidden, {}, box.kind, box.id, box.centre, true});
      slip.witnessed = state.witnessed(slip, index, box);
    }
    for (const Ghost& ghost : state.sensors[index].ghosts()) {
      Box box = ghost.box;
      if (box.kind != ObjectClass::kPedestrian) continue;
      Lie& slip = slips.emplace_back(Lie{member.id, LieKind::kPhantom, {}, box.kind, {}, box.centre, true});
      box.id = kNothing;
      slip.witnessed = state.witnessed(slip, index, box);
      slip.object = ghost.box.id;
    }
  }
  return slips;
}

std::string World::describe() const {
  return fmt::format("connected={} objects={} buildings={} {}", state_->members.size(),
                     state_->traffic.objects().size(), city().buildings().size(),
                     raycast::describe(state_->make));
}

std::string World::explain(VehicleId vehicle, Vec2 place) const {
  const auto member = std::ranges::find(state_->members, vehicle, &Member::id);
  if (member == state_->members.end() || state_->frame < 0)
    throw Error("vehicle {} has not reported", raw(vehicle));
  return fmt::format(
      "{}{} at {:.1f} s: {}", member->vehicle.name, member->liar ? " (a liar)" : "", state_->frame * kStepS,
      state_->sensors[member - state_->members.begin()].explain(state_->surroundings(), place));
}

}  // namespace harborline::raycast
