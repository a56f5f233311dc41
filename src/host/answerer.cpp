#include "host/answerer.h"

namespace harborline::host {
namespace {

// Every vehicle in touch is answered within this.
constexpr Duration kReintroduceFor = 300ms;

}  // namespace

std::optional<RegionId> Answerer::serve(region::Region& region, const wire::Request& request,
                                        const Caller& caller, Now now) {
  const region::Ticket ticket{++tickets_issued_};
  const region::Reception reception =
      region.accept(request.sender, request.report, region::Waiter{ticket, caller.arrived}, now);
  if (const auto* elsewhere = std::get_if<region::Elsewhere>(&reception)) return elsewhere->region;
  if (const auto* accepted = std::get_if<region::Accepted>(&reception)) {
    pending_[ticket] = {request.sender.vehicle, caller.path,    request.sequence,
                        request.route_digest,   accepted->next, request.acknowledged};
  } else {
    // A node learns that its clock is wrong only from vehicles that send to it directly.
    services_.door.answer(request.sender.vehicle, caller.path,
                          {.sequence = request.sequence,
                           .refusal = std::get<Refusal>(reception),
                           .steering = services_.door.steering(own_route(now.mono), request.route_digest)});
  }
  return std::nullopt;
}

void Answerer::answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) {
  wire::SceneEncoder& encoder =
      encoders_.try_emplace(scene.segment, city_.segment(scene.segment).name, city_.plane()).first->second;
  encoder.push(scene);
  const Route own = own_route(now.mono);
  const std::uint32_t own_digest = wire::route_digest(own);
  for (const region::Waiter& waiter : waiters) {
    const Pending pending = pending_.extract(waiter.ticket).mapped();
    wire::Answer reply{.sequence = pending.sequence,
                       .stale = now.mono - waiter.arrived > kDeadline,
                       .scene = encoder.encode(pending.acknowledged)};
    if (pending.next != id_ || pending.route_digest != own_digest) {
      reply.steering = services_.door.steering(
          pending.next == id_ ? own : services_.router.route(pending.next), pending.route_digest);
    }
    services_.door.answer(pending.vehicle, pending.path, reply);
  }
}

void Answerer::reintroduce_vehicles(Instant now) { reintroducing_until_ = now + kReintroduceFor; }

// A client introduces itself to its fallbacks whenever its steering changes, if only in their order.
Route Answerer::own_route(Instant now) const {
  Route route = services_.router.route(id_);
  route.leader = services_.context.self;
  if (now < reintroducing_until_) std::ranges::reverse(route.members);
  return route;
}

}  // namespace harborline::host
