// The part of Traffic that is on foot: from corner to corner, along pavements and over crossings.
#include "holdout/traffic.h"

namespace harborline::holdout {

void Traffic::add_walkers(int count) {
  for (int added = 0; added < count; ++added) {
    Walker walker{dice_.below(town_.junctions.size()), dice_.below(kWays)};
    walker.pace_mps = dice_.between(1, 1.7F);
    const Vec2 from = goal_of(walker);
    choose_goal(walker);
    Body body = draw_body(ObjectClass::kPedestrian, dice_);
    body.position = from + (goal_of(walker) - from) * (walker.awaits_green ? 0 : dice_.between(0, 1));
    bodies_.push_back(body);
    walkers_.push_back(walker);
  }
}

Vec2 Traffic::goal_of(const Walker& walker) const {
  const Vec2 diagonal = town_.ways.at(walker.corner) + town_.ways.at(turned(walker.corner, 1));
  return town_.junctions[walker.junction].position + diagonal * kPavementOffsetM + walker.wander;
}

void Traffic::choose_goal(Walker& walker) {
  const bool clockwise = dice_.chance(0.5F);
  const auto next = town_.junctions[walker.junction].neighbour.at(turned(walker.corner, clockwise ? 1 : 0));
  walker.awaits_green = !next || dice_.chance(0.35F);
  if (!walker.awaits_green && next) walker.junction = *next;
  walker.corner = turned(walker.corner, clockwise == walker.awaits_green ? 1 : -1);
  walker.wander = {dice_.between(-1.2F, 1.2F), dice_.between(-1.2F, 1.2F)};
}

void Traffic::walk(Walker& walker, Body& body) {
  if (walker.awaits_green) {
    const Signal& signal = signals_[walker.junction];
    walker.awaits_green = signal.phase != kWalkPhase || signal.age_s > 2;
  } else if (dice_.chance(0.001F)) {
    walker.rest_s = dice_.between(1, 8);
  }
  walker.rest_s = std::max(0.0F, walker.rest_s - kTickS);
  body.speed_mps = walker.awaits_green || walker.rest_s > 0 ? 0 : walker.pace_mps;
  if (body.speed_mps == 0) return;
  const Vec2 rest_of_way = goal_of(walker) - body.position;
  const float distance = norm(rest_of_way);
  if (distance < 0.3F) return choose_goal(walker);
  body.facing = rest_of_way * (1 / distance);
  body.position = body.position_after(kTickS);
}

}  // namespace harborline::holdout
