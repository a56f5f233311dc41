#include "sim/ghost_sender.h"

namespace harborline::sim {
namespace {

constexpr float kFromABodyM = 15;  // At most, which keeps it near the streets.

Body body_of(BodyId id) {
  const ObjectClass kind = id % 2 == 0 ? ObjectClass::kCar : ObjectClass::kPedestrian;
  return {.size = typical_size(kind), .id = id, .kind = kind};
}

}  // namespace

GhostSender::GhostSender(std::string name, BodyId id, const Scenario& scenario, std::uint64_t seed)
    : body_(body_of(id)),
      announcer_(std::move(name), body_, scenario, seed),
      random_(seed, Stream::kPlot, id) {
  body_.id = kNoBody;
}

bool GhostSender::finds_a_place(const Snapshot& snapshot, const Witnesses& witnesses, Sight& sight) {
  if (snapshot.bodies().empty()) return false;
  const Body& near = snapshot.bodies()[random_.below(snapshot.bodies().size())];
  const Vec2 way = random_.direction();
  body_.position = near.position + way * random_.uniform(0, kFromABodyM);
  body_.face(near.facing);
  return has_room(snapshot, body_.position, LiarSpec{}.room_m + body_.size.length / 2) &&
         witnesses.two_see_clearly(snapshot, body_, sight);
}

void GhostSender::step(const Moment& moment, const Plane& plane, const Witnesses& witnesses, Sight& sight,
                       std::vector<RecordedReport>& reports, std::vector<Lie>& lies) {
  const LiarSpec usual;
  if (!began_s_ && moment.elapsed_s() >= usual.start_s && finds_a_place(moment.snapshot, witnesses, sight))
    began_s_ = moment.elapsed_s();
  if (!began_s_ || moment.elapsed_s() >= *began_s_ + usual.duration_s) return;
  const std::size_t before = reports.size();
  announcer_.step(moment, body_, plane, reports);
  has_spoken_ |= reports.size() > before;
  if (!has_spoken_) return;
  lies.push_back({.liar = announcer_.vehicle(),
                  .kind = LieKind::kPhantom,
                  .script = "ghost-" + std::string(name_of(body_.kind)),
                  .target = body_.kind,
                  .place = body_.position,
                  .active = true,
                  .witnessed = witnesses.two_see_clearly(moment.snapshot, body_, sight)});
}

}  // namespace harborline::sim
