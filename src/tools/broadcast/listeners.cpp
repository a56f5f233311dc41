#include "broadcast/listeners.h"

#include "base/text_hash.h"
#include "wire/duty.h"

namespace harborline::broadcast {
namespace {

constexpr std::size_t kSlots = Listeners::kPeriod / Listeners::kSlot;

}  // namespace

Listeners::Listeners(const roster::GatewayKey& key, std::span<const roster::Road> roads, NodeBook& nodes,
                     World world)
    : nodes_(nodes), world_(std::move(world)) {
  const client::CoreOptions options{.wants_uncertainty = true,
                                    .wants_borne_out = true,
                                    .revoked_keys = std::vector<wire::PublicKey>{},
                                    .last_known = nodes.contacts()};
  const std::uint64_t first = world_.random();
  client::Driver& driver = *this;
  for (const roster::Road& road : roads) {
    const std::string duty = world_.duty(listeners_.size());
    const VehicleId id = duty.empty() ? listener_id(first + listeners_.size())
                                      : wire::listener_for(text_hash("duty", duty + road.name), first);
    auto core = std::make_unique<client::Core>(key.credentials_of(id), driver, options);
    core->set_wants_ground(world_.wants_ground(listeners_.size()));
    by_run_[core->run()] = listeners_.size();
    listeners_.push_back({road, std::move(core), !duty.empty()});
  }
}

void Listeners::on_datagram(ByteView datagram, Now now) {
  const std::optional<wire::RunId> run = client::run_of(datagram);
  const auto known = run ? by_run_.find(*run) : by_run_.end();
  if (known == by_run_.end()) return;
  receiving_ = known->second;
  received_ = now;
  stands_by_ = false;
  listeners_[receiving_].core->on_datagram(datagram, now.mono);
}

void Listeners::deliver(const client::Delivered& scene) {
  const auto& contacts = listeners_[receiving_].core->steering().contacts;
  nodes_.note(contacts, received_.mono);
  if (const wire::FrameHead& head = scene.held->frame.head; !head.degraded && !contacts.empty())
    time_.hear(contacts.front().node, head.time, scene.freshness.due, received_);
  // After a change of map its post may belong to another road, which has a listener of its own.
  Listener& listener = listeners_[receiving_];
  if (scene.held->setting.segment_name == listener.road.name && world_.deliver(receiving_, scene, stands_by_))
    listener.able_until = received_.mono + 3 * kPeriod;
}

Instant Listeners::tick(Now now) {
  if (now.mono < next_slot_) return next_slot_;
  for (Listener& listener : listeners_) listener.core->tick(now.mono);
  time_.decide(now.mono);
  now.wall -= time_.lead();
  // After a pause, each road is asked for only once.
  for (next_slot_ = std::max(next_slot_, now.mono - kPeriod + kSlot); next_slot_ <= now.mono;
       next_slot_ += kSlot) {
    for (std::size_t index = slot_++ % kSlots; index < listeners_.size(); index += kSlots) {
      auto& [road, core, has_duty, able_until] = listeners_[index];
      core->set_wants_held(has_duty && now.mono < able_until);
      core->set_clock_is_seconded(time_.lead() == 0s && nodes_.seconders().bear_out(now));
      core->submit({.measured = now.wall, .position = road.post, .range_m = 0}, now.mono, now);
    }
  }
  return next_slot_;
}

}  // namespace harborline::broadcast
