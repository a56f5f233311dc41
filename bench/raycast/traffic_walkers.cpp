// Pedestrians go from corner to corner in parties, and cross when the signal lets them.
#include "raycast/traffic.h"

namespace harborline::raycast {

void Traffic::add_party() {
  Party party{.first = objects_.size(),
              .count = dice_.among<std::size_t>({1, 1, 1, 1, 2, 2, 3, 4}),
              .goal = {dice_.below(Town::kColumns), dice_.below(Town::kRows), dice_.among({-1, 1}),
                       dice_.among({-1, 1})},
              .speed_mps = dice_.between(0.9F, 1.8F),
              .rest_s = dice_.between(0, 50)};
  party.place = town_.place_of(party.goal, 2);
  choose_goal(party);
  for (std::size_t member = 0; member < party.count; ++member) {
    add_object(ObjectClass::kPedestrian).position = party.place;
  }
  parties_.push_back(party);
}

void Traffic::choose_goal(Party& party) {
  Corner& goal = party.goal;
  const bool along_row = dice_.chance(0.5F);
  const int column = goal.column + (along_row ? goal.column_side : 0);
  const int row = goal.row + (along_row ? 0 : goal.row_side);
  party.awaits_signal = !Town::has_junction(column, row) || dice_.chance(0.35F);
  if (!party.awaits_signal) {
    goal.column = column;
    goal.row = row;
  }
  (along_row ? goal.column_side : goal.row_side) *= -1;
  party.target = town_.place_of(goal, dice_.between(1.2F, 2.6F)) + dice_.bell2() * 0.4F;
}

void Traffic::walk(Party& party) {
  if (party.awaits_signal) {
    const float phase = signal_phase(Town::junction(party.goal.column, party.goal.row)) - kWalkPhase;
    party.awaits_signal = phase < 0 || phase > 0.2F;
  }
  party.rest_s -= kStepS;
  const bool moves = !party.awaits_signal && party.rest_s < 0;
  if (moves) party.place += unit_of(party.target - party.place) * (party.speed_mps * kStepS);
  if (norm(party.target - party.place) < 0.3F) {
    choose_goal(party);
    if (dice_.chance(0.15F)) party.rest_s = dice_.between(3, 40);
  }
  for (std::size_t index = party.first; index < party.first + party.count; ++index) {
    TrueObject& walker = objects_[index];
    const Vec2 station = direction_of(static_cast<float>(index) * 95) * (party.count > 1 ? 0.6F : 0);
    walker.position += walker.velocity * kStepS;
    walker.velocity = (party.place + station - walker.position) * 2;
    if (moves) walker.heading_deg = heading_of(walker.velocity);
  }
}

}  // namespace harborline::raycast
