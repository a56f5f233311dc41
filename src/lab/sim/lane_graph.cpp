#include "sim/lane_graph.h"

#include <map>

namespace harborline::sim {
namespace {

constexpr int kCurvePieces = 24;
constexpr float kTurnLaneM = 70;
constexpr float kTaperM = 14;
constexpr float kTurnSpeedMps = 7;
constexpr float kUTurnSpeedMps = 4.5F;
constexpr std::array<float, 2> kGatePhasesS{32, 22};
constexpr int kGateTurnsBack = 0;
constexpr int kGateLetsThrough = 1;

Vec2 unit(Vec2 value) { return value * (1 / norm(value)); }

// One direction of a street between two stops.
struct Carriageway {
  std::vector<LaneId> first;  // Innermost first.
  std::vector<LaneId> last;
  LaneId left_turn = kNoLane;
  LaneId right_turn = kNoLane;
};

// A place where lanes end: a junction, a gate or the end of the street.
struct Stop {
  float along_m = 0;
  float half_length_m = 0;
  std::optional<int> junction;
  bool hot = false;  // The hot spot's junction.
};

// The two directions of a street, beside a stop.
struct Arm {
  Axis axis{};
  Carriageway in;
  Carriageway out;
};

class Builder {
 public:
  Builder(const StreetPlan& plan, std::optional<float> gate_radius_m, LaneGraph& graph)
      : plan_(plan), gate_radius_m_(gate_radius_m), graph_(graph) {}

  void build() {
    for (const Junction& junction : plan_.junctions) graph_.signals.push_back(junction.timing);
    for (const Street& street : plan_.streets) add_street(street);
    for (const auto& [junction, arms] : junction_arms_) join_at_junction(junction, arms);
  }

 private:
  std::vector<Stop> stops_of(const Street& street) const {
    const float loop_m = plan_.section.kerb_m();
    std::vector<Stop> stops{{0, 0}};
    for (std::size_t nth = 0; nth < street.junctions.size(); ++nth) {
      const float along_m = plan_.junction_along_m(nth);
      const bool hot = gate_radius_m_ && street.junctions[nth] == plan_.middle_junction;
      if (hot) stops.push_back({along_m - *gate_radius_m_, loop_m});
      stops.push_back({along_m, plan_.section.frontage_m(), street.junctions[nth], hot});
      if (hot) stops.push_back({along_m + *gate_radius_m_, loop_m});
    }
    stops.push_back({street.length_m, 0});
    return stops;
  }

  void add_street(const Street& street) {
    const std::vector<Stop> stops = stops_of(street);
    std::vector<std::vector<Arm>> arms(stops.size());
    for (std::size_t index = 0; index + 1 < stops.size(); ++index) {
      const Stop& from = stops[index];
      const Stop& to = stops[index + 1];
      const Vec2 start = street.at(from.along_m + from.half_length_m);
      const Vec2 end = street.at(to.along_m - to.half_length_m);
      in_hot_spot_ = from.hot || to.hot;
      const Carriageway onward = add_carriageway(start, end, to.junction.has_value());
      const Carriageway back = add_carriageway(end, start, from.junction.has_value());
      arms[index].push_back({street.axis, back, onward});
      arms[index + 1].push_back({street.axis, onward, back});
    }
    for (std::size_t index = 0; index < stops.size(); ++index) {
      if (const auto junction = stops[index].junction) {
        for (const Arm& arm : arms[index]) junction_arms_[*junction].push_back(arm);
      } else if (arms[index].size() == 1) {
        link_abreast(arms[index][0].in, arms[index][0].out, kUTurnSpeedMps);
      } else {
        join_at_gate(arms[index][0], arms[index][1]);
      }
    }
  }

  Carriageway add_carriageway(Vec2 start, Vec2 end, bool ends_at_junction) {
    Carriageway way;
    if (!ends_at_junction) {
      way.first = way.last = add_lanes(start, end);
      return way;
    }
    // The two directions share the median, so a turn lane may take only half of it.
    const Vec2 direction = unit(end - start);
    const Vec2 fork = end - direction * std::min(kTurnLaneM, (norm(end - start) - kTaperM) / 2);
    way.first = add_lanes(start, fork - direction * kTaperM);
    way.last = add_lanes(fork, end);
    way.left_turn = add_lane(fork, end, 0);
    way.right_turn = add_lane(fork, end, plan_.section.parking_m());
    const float speed_mps = plan_.grid.speed_limit_mps;
    for (std::size_t lane = 0; lane < way.first.size(); ++lane)
      link(way.first[lane], way.last[lane], speed_mps);
    graph_.lanes[way.left_turn].is_left_turn = true;
    link(way.first.front(), way.left_turn, speed_mps).is_left_turn = true;
    link(way.first.back(), way.right_turn, speed_mps);
    return way;
  }

  std::vector<LaneId> add_lanes(Vec2 start, Vec2 end) {
    std::vector<LaneId> abreast;
    for (int lane = 0; lane < plan_.section.lanes; ++lane) {
      const LaneId added = add_lane(start, end, plan_.section.lane_m(lane));
      if (!abreast.empty()) {
        graph_.lanes[added].neighbours.push_back(abreast.back());
        graph_.lanes[abreast.back()].neighbours.push_back(added);
      }
      abreast.push_back(added);
    }
    return abreast;
  }

  LaneId add_lane(Vec2 start, Vec2 end, float right_m) {
    const Vec2 direction = unit(end - start);
    const Vec2 shift = right_of(direction) * right_m;
    graph_.lanes.push_back({.path = Path({start + shift, direction}, {end + shift, direction}),
                            .speed_limit_mps = plan_.grid.speed_limit_mps,
                            .in_hot_spot = in_hot_spot_});
    return static_cast<LaneId>(graph_.lanes.size() - 1);
  }

  Lane& link(LaneId from, LaneId to, float speed_mps, std::optional<int> signal = {}, int phase = 0) {
    graph_.lanes[from].exits.push_back(static_cast<LaneId>(graph_.lanes.size()));
    const Path& before = graph_.lanes[from].path;
    return graph_.lanes.emplace_back(
        Lane{.path = Path(before.at(before.length_m()), graph_.lanes[to].path.at(0)),
             .speed_limit_mps = std::min(speed_mps, plan_.grid.speed_limit_mps),
             .exits = {to},
             .source = from,
             .in_hot_spot = graph_.lanes[to].in_hot_spot,
             .signal = signal,
             .phase = phase});
  }

  void link_abreast(const Carriageway& from, const Carriageway& to, float speed_mps,
                    std::optional<int> signal = {}, int phase = 0) {
    for (std::size_t lane = 0; lane < from.last.size(); ++lane) {
      link(from.last[lane], to.first[lane], speed_mps, signal, phase);
    }
  }

  void join_at_gate(const Arm& one, const Arm& other) {
    const int signal = static_cast<int>(graph_.signals.size());
    graph_.signals.push_back({kGatePhasesS, static_cast<float>(signal) * kGatePhasesS[kGateLetsThrough]});
    for (const auto& [near, far] : {std::tie(one, other), std::tie(other, one)}) {
      link_abreast(near.in, near.out, kUTurnSpeedMps, signal, kGateTurnsBack);
      link_abreast(near.in, far.out, plan_.grid.speed_limit_mps, signal, kGateLetsThrough);
    }
  }

  void join_at_junction(int signal, const std::vector<Arm>& arms) {
    const auto facing = [&](const Carriageway& way) { return graph_.lanes[way.first[0]].path.at(0).facing; };
    for (const Arm& from : arms) {
      for (const Arm& to : arms) {
        const float leftward = cross(facing(from.in), facing(to.out));
        if (leftward > 0.5F) {
          link(from.in.left_turn, to.out.first.front(), kTurnSpeedMps, signal, turn_phase(from.axis))
              .is_turn = true;
        } else if (leftward < -0.5F) {
          link(from.in.right_turn, to.out.first.back(), kTurnSpeedMps, signal, turn_phase(from.axis))
              .is_turn = true;
        } else if (&from != &to) {
          link_abreast(from.in, to.out, plan_.grid.speed_limit_mps, signal, through_phase(from.axis));
        }
      }
    }
  }

  const StreetPlan& plan_;
  std::optional<float> gate_radius_m_;
  LaneGraph& graph_;
  std::map<int, std::vector<Arm>> junction_arms_;
  bool in_hot_spot_ = false;  // Of the lanes being added.
};

// A cubic Bezier curve. Its handles are those of the circular arc that turns through the same angle.
std::vector<Pose> curve_between(Pose from, Pose to) {
  const float quarter_turn = std::acos(std::clamp(dot(from.facing, to.facing), -1.0F, 1.0F)) / 4;
  const float handle_m =
      norm(to.position - from.position) / (3 * std::cos(quarter_turn) * std::cos(quarter_turn));
  const Vec2 first = from.facing * handle_m;
  const Vec2 last = to.facing * handle_m;
  const Vec2 middle = to.position - from.position - first - last;
  std::vector<Pose> poses;
  for (int piece = 0; piece <= kCurvePieces; ++piece) {
    const float done = static_cast<float>(piece) / kCurvePieces;
    const float left = 1 - done;
    const Vec2 travelled = first * (1 - left * left * left) + middle * (done * done * (3 - 2 * done)) +
                           last * (done * done * done);
    poses.push_back({from.position + travelled,
                     unit(first * (left * left) + middle * (2 * left * done) + last * (done * done))});
  }
  return poses;
}

Pose between(const Pose& from, const Pose& to, float share) {
  return {from.position + (to.position - from.position) * share,
          unit(from.facing + (to.facing - from.facing) * share)};
}

}  // namespace

Path::Path(Pose from, Pose to) {
  const Vec2 chord = to.position - from.position;
  if (from.facing == to.facing && std::abs(cross(from.facing, chord)) < 0.01F) {
    poses_ = {from, to};
    length_m_ = norm(chord);
    return;
  }
  const std::vector<Pose> curve = curve_between(from, to);
  std::vector<float> along_m{0};
  for (int piece = 0; piece < kCurvePieces; ++piece) {
    along_m.push_back(along_m.back() + norm(curve[piece + 1].position - curve[piece].position));
  }
  length_m_ = along_m.back();
  for (int sample = 0, piece = 0; sample <= kCurvePieces; ++sample) {
    const float wanted_m = length_m_ * static_cast<float>(sample) / kCurvePieces;
    while (piece + 1 < kCurvePieces && along_m[piece + 1] < wanted_m) ++piece;
    poses_.push_back(between(curve[piece], curve[piece + 1],
                             (wanted_m - along_m[piece]) / (along_m[piece + 1] - along_m[piece])));
  }
}

Pose Path::at(float along_m) const {
  const int pieces = static_cast<int>(poses_.size()) - 1;
  const float scaled = along_m / length_m_ * static_cast<float>(pieces);
  const int piece = std::clamp(static_cast<int>(scaled), 0, pieces - 1);
  return between(poses_[piece], poses_[piece + 1], scaled - static_cast<float>(piece));
}

LaneGraph::LaneGraph(const StreetPlan& plan, std::optional<float> gate_radius_m) {
  Builder(plan, gate_radius_m, *this).build();
}

}  // namespace harborline::sim
