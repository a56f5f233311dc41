#include "host/leadership.h"

namespace harborline::host {

Leadership::Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, Now now)
    : services_(services),
      id_(id),
      epoch_(epoch),
      city_(services.context.cluster->city),
      model_(services.context.cluster->sensor_model),
      region_({*city_, model_, id, epoch, round_phase}, services.registers.state(id),
              services.registers.last_commit_sent(id), *this, services.context.counters.regions, now) {}

std::optional<RegionId> Leadership::serve(const wire::Request& request, const Caller& caller, Now now) {
  const region::Ticket ticket{++tickets_issued_};
  const region::Reception reception =
      region_.accept(request.sender, request.report, region::Waiter{ticket, caller.arrived}, now);
  if (const auto* elsewhere = std::get_if<region::Elsewhere>(&reception)) return elsewhere->region;
  if (const auto* accepted = std::get_if<region::Accepted>(&reception)) {
    pending_[ticket] = {request.sender.vehicle, caller.path,    request.sequence,
                        request.route_digest,   accepted->next, request.acknowledged};
  } else {
    services_.door.answer(request.sender.vehicle, caller.path,
                          {.sequence = request.sequence, .refusal = std::get<Refusal>(reception)});
  }
  return std::nullopt;
}

void Leadership::answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) {
  wire::SceneEncoder& encoder =
      encoders_.try_emplace(scene.segment, city_->segment(scene.segment).name, city_->plane()).first->second;
  encoder.push(scene);
  const std::uint32_t own_digest = wire::route_digest(services_.router.route(id_));
  for (const region::Waiter& waiter : waiters) {
    const Pending pending = pending_.extract(waiter.ticket).mapped();
    wire::Answer reply{.sequence = pending.sequence,
                       .stale = now.mono - waiter.arrived > kDeadline,
                       .scene = encoder.encode(pending.acknowledged)};
    if (pending.next != id_ || pending.route_digest != own_digest) {
      reply.steering = services_.door.steering_to(pending.next, pending.route_digest);
    }
    services_.door.answer(pending.vehicle, pending.path, reply);
  }
}

void Leadership::send(RegionId to, region::Message message, Now now) {
  if (!services_.context.has_region(to)) return;
  const Delivery delivery =
      std::holds_alternative<region::CustodyLetter>(message) ? Delivery::kOrdered : Delivery::kFleeting;
  services_.router.send(to, Mail{.from = id_, .epoch = epoch_, .message = std::move(message)}, delivery,
                        now.mono);
}

void Leadership::settle(region::Finding finding) {
  const auto asker = decode<Asker>(finding.return_address);
  if (!asker) return;
  services_.feed.reply(*asker, finding.refusal.empty()
                                   ? ReplyBody{DossierReply{id_, std::move(finding.dossier)}}
                                   : ReplyBody{Failed{std::move(finding.refusal)}});
}

void Leadership::follow_register(Now now) {
  if (!commit_pending_ || services_.registers.has_pending(id_)) return;
  commit_pending_ = false;
  region_.committed(now);
}

Instant Leadership::work(Now now) {
  replica::Registers& registers = services_.registers;
  const Instant next = region_.work(now);
  if (commit_pending_) return next;
  if (now.mono < region_.commit_due()) return std::min(next, region_.commit_due());
  if (!registers.can_propose(id_)) return next;
  if (region_.needs_new_epoch()) {
    registers.renew_epoch(id_, now.mono);
    return next;
  }
  commit_pending_ = true;
  registers.propose(id_, region_.prepare_commit(now), now.mono);
  follow_register(now);  // A lone replica's heartbeat is committed at once.
  return next;
}

void Leadership::publish_stored_flags(std::optional<SessionId> only) {
  for (const FlagRecord& flag : region_.archive().flags()) services_.feed.publish(id_, flag, only);
}

}  // namespace harborline::host
