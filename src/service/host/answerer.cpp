#include "host/answerer.h"

#include "base/contains.h"
#include "model/unbound.h"
#include "region/frame_number.h"
#include "schema/message.h"
#include "wire/crop.h"

namespace harborline::host {
namespace {

// Every vehicle in touch is answered within this.
constexpr Duration kReintroduceFor = 300ms;
// Of a vehicle that gives no speed. More widens its crop.
constexpr float kUntoldSpeedMps = 40;

// The window is placed once the scene's time is known.
wire::SceneOrder order_of(const wire::Request& request, const Plane& plane) {
  wire::SceneOrder order{request.acknowledged, request.wants_uncertainty, request.wants_borne_out,
                         request.declines_objects, request.reads_rice};
  if (request.crop_m > 0) {
    order.window = wire::Window{.radius_m = request.crop_m};
    order.acknowledged_window = request.acknowledged_window;
  }
  if (request.wants_ground) {
    const wire::Window place = wire::window_round(plane.to_plane(request.report.position), 0);
    order.ground = {
        place.x_m, place.y_m,
        is_listener(request.sender.vehicle) ? wire::kWholeGroundBytes : wire::kVehiclesGroundBytes};
  }
  return order;
}

// A recording keeps a vehicle's late reports too, since they show what is wrong with its clock. An unserved
// one has been fused, and so has part of an unbound sender's that found too little room.
bool is_recorded(const wire::Request& request, const region::Reception& reception) {
  const VehicleId sender = request.sender.vehicle;
  if (is_listener(sender) && !request.report.is_cut_short) return false;
  const auto* refusal = std::get_if<Refusal>(&reception);
  if (refusal == nullptr) return true;
  return is_unbound(sender) ? *refusal == Refusal::kTooFrequent
                            : *refusal == Refusal::kLate || *refusal == Refusal::kUnserved;
}

}  // namespace

std::optional<RegionId> Answerer::serve(region::Region& region, const wire::Request& request,
                                        const Caller& caller, Now now) {
  if (!request.originals.empty()) {
    const bool is_kept = region.keep(request.sender.vehicle, request.originals, now);
    services_.door.answer(
        request.sender.vehicle, caller.path,
        {.sequence = request.sequence, .refusal = is_kept ? Refusal::kRepeated : Refusal::kTooFrequent});
    return std::nullopt;
  }
  const WallTime arrival = now.wall - (now.mono - caller.arrived);
  const bool is_bound = !is_unbound(request.sender.vehicle);
  // Of an unbound sender's two dates, only its gateway's says anything.
  const Testimony testimony =
      testimony_of(request.sent, is_bound ? request.report.measured : request.sent, arrival);
  const Observation observed = observe_time(region, request, testimony, caller, now);
  const region::Ticket ticket{++tickets_issued_};
  const region::Waiter waiter{ticket, caller.arrived, caller.hurried, false, request.wants_ground};
  const region::Reception reception =
      region.accept(request.sender, request.report, caller.unanswered ? std::nullopt : std::optional(waiter),
                    observed.now, request.sequence);
  if (const auto* elsewhere = std::get_if<region::Elsewhere>(&reception)) return elsewhere->region;
  const auto* accepted = std::get_if<region::Accepted>(&reception);
  if (is_recorded(request, reception)) services_.feed.tap(id_, request.sender, request.report, arrival);
  if (caller.unanswered) return std::nullopt;
  const Pending pending{request.sender.vehicle,
                        caller,
                        request.sequence,
                        request.route_digest,
                        accepted != nullptr ? accepted->next : id_,
                        order_of(request, city_.plane()),
                        accepted != nullptr ? accepted->held : std::nullopt,
                        observed.disputes_time,
                        request.sender.carried,
                        course_of(request),
                        request.wants_held && is_listener(request.sender.vehicle),
                        request.report.sector_is_partial};
  if (caller.from_front) crowd_.heard(caller.path.node, now.mono);
  if (accepted != nullptr) {
    if (is_bound) crowd_.count(pending.vehicle);
    pending_[ticket] = pending;
  } else {
    const Refusal refusal = std::get<Refusal>(reception);
    arrange(region, now.mono);
    services_.door.answer(request.sender.vehicle, caller.path,
                          {.sequence = request.sequence,
                           .refusal = refusal,
                           .steering = refusal == Refusal::kLate ? challenge(pending, now.mono)
                                                                 : steering_for(pending, now.mono)});
  }
  return std::nullopt;
}

std::optional<Answerer::Course> Answerer::course_of(const wire::Request& request) const {
  if (request.crop_m == 0) return std::nullopt;
  const Report& report = request.report;
  const Vec2 place = city_.plane().to_plane(report.position);
  const Vec2 ahead =
      report.heading() ? direction_of(report.heading_deg + city_.plane().north_heading_deg(place)) : Vec2{};
  return Course{report.measured, place, ahead * report.speed().value_or(0),
                report.heading() && report.speed() ? 0 : std::abs(report.speed().value_or(kUntoldSpeedMps))};
}

wire::Window Answerer::Course::window_at(WallTime then, std::uint16_t radius_m) const {
  const auto since_s =
      static_cast<float>(seconds(then - std::clamp(time, then - region::kOldestReport - kDeadline, then)));
  const float widened_m = static_cast<float>(radius_m) + std::ceil(stray_mps * since_s);
  return wire::window_round(place + velocity * since_s,
                            static_cast<std::uint16_t>(std::min<float>(widened_m, UINT16_MAX)));
}

// Only a request that echoes a frame or a challenge of this node's is known to be fresh. A replay is late by
// the clock, so doubt of the clock lets a late report in only with an echo.
Answerer::Observation Answerer::observe_time(const region::Region& region, const wire::Request& request,
                                             const Testimony& testimony, const Caller& caller, Now now) {
  const Instant arrived = caller.arrived;
  const auto& frame = request.acknowledged;
  const auto cut = frame ? region.cut_at(frame->segment, frame->frame) : std::nullopt;
  const auto after = std::max(cut ? std::optional(*cut + request.echo_delay) : std::nullopt,
                              services_.clock.challenged_at(request.route_digest));
  const bool votes = testimony.weight == Testimony::Weight::kVote && !request.sender.on_trial &&
                     !is_unbound(request.sender.vehicle) && !region.is_down_weighted(request.sender.vehicle);
  const auto proven_after = testimony.weight == Testimony::Weight::kHint ? std::nullopt : after;
  // The gateway has the one vote. Each of its senders has a clock of its own to second that by.
  const GroupId group = request.sender.carried ? GroupId{raw(request.sender.vehicle)} : request.sender.group;
  const FleetClock::Stamper by{
      votes ? std::optional(group) : std::nullopt,
      request.sender.carried ? std::optional(caller.path.key) : std::nullopt, testimony.is_seconded,
      // Those agree with it only to within a deadline.
      request.is_seconded_elsewhere() && std::chrono::abs(testimony.sent - now.wall) > 2 * kDeadline};
  const Duration younger = services_.clock.observe(by, testimony.sent, proven_after, arrived,
                                                   !cut || request.may_have_waited_longer());
  const bool may_be_replayed = !after && now.wall - request.report.measured > region::kOldestReport;
  return {may_be_replayed ? now : Now{now.mono, now.wall - younger},
          services_.clock.is_disputed_by(testimony.sent, proven_after, arrived)};
}

// The report may only seem late, to a wrong clock. Its vehicle will echo the digest of any steering.
std::optional<wire::Steering> Answerer::challenge(Pending pending, Instant now) {
  pending.route_digest = 0;
  auto steering = steering_for(pending, now);
  if (steering) steering->digest = services_.clock.challenge(services_.context.driver.random(), now);
  return steering;
}

void Answerer::answer(const region::Region& region, const Scene& scene,
                      std::span<const region::Waiter> waiters, Now now) {
  wire::SceneEncoder& encoder = services_.door.encoder(scene.segment, now.mono);
  encoder.set({city_.segment(scene.segment).name, city_.plane().origin()});
  encoder.push(scene);
  arrange(region, now.mono);
  for (const region::Waiter& waiter : waiters) {
    Pending pending = pending_.extract(waiter.ticket).mapped();
    if (auto& window = pending.order.window; window && pending.course)
      window = pending.course->window_at(scene.time, window->radius_m);
    const Caller& caller = pending.caller;
    wire::Answer answer{.sequence = pending.sequence,
                        .stale = waiter.stale || pending.disputes_time,
                        .steering = steering_for(pending, now.mono)};
    answer.held = pending.wants_turn ? duties_.must_stand_by(pending.vehicle, scene.segment, now.mono)
                                     : pending.flag_held;
    answer.reads_ground = pending.has_partial_sector;
    answer.wants_originals = pending.is_carried && region.wants_originals(pending.vehicle, now.wall);
    if (caller.from_front && crowd_.gathered()) {
      Bundle& bundle = bundle_of(caller, scene.segment);
      bundle.with_sigmas |= pending.order.with_sigmas;
      bundle.with_borne_out |= pending.order.with_borne_out;
      if (const wire::GroundOrder& ground = pending.order.ground; ground.most_bytes > 0)
        bundle.ground = {ground.x_m, ground.y_m, wire::kWholeGroundBytes};
      add_recipient(*bundle.message.mutable_answers(), pending.vehicle, caller.path.endpoint, answer)
          .set_order(schema::field_of(encode(pending.order)));
    } else {
      answer.scene = encoder.fill(pending.order);
      services_.door.answer(pending.vehicle, caller.path, answer);
    }
  }
  for (Bundle& bundle : std::exchange(bundles_, {})) {
    peer::Answers& answers = *bundle.message.mutable_answers();
    answers.mutable_shared()->set_region(raw(id_));
    answers.mutable_shared()->set_segment(raw(scene.segment));
    answers.set_scene(schema::field_of(encoder.fill({.acknowledged = base_for(bundle, scene, now.mono),
                                                     .with_sigmas = bundle.with_sigmas,
                                                     .with_borne_out = bundle.with_borne_out,
                                                     .ground = bundle.ground})));
    services_.context.send(bundle.path.node, bundle.path.lane, bundle.message, Delivery::kFleeting);
  }
}

// The reports that waited through a takeover name the last leader's frames. The front is sent one whole
// frame, and the next build on that without waiting for its word. If it was lost, another follows in a round.
std::optional<wire::Acknowledged> Answerer::base_for(const Bundle& bundle, const Scene& scene, Instant now) {
  const auto epoch_of = [](FrameNumber frame) { return raw(frame) >> region::kCounterBits; };
  if (bundle.held && epoch_of(bundle.held->frame) == epoch_of(scene.frame)) return bundle.held;
  WholeFrame& whole = whole_frames_[{bundle.path.node, scene.segment}];
  if (now - whole.sent < region::kRound) return wire::Acknowledged{scene.segment, whole.frame};
  whole = {scene.frame, now};
  return std::nullopt;
}

Answerer::Bundle& Answerer::bundle_of(const Caller& caller, SegmentId segment) {
  auto bundle = std::ranges::find_if(bundles_, [&](const Bundle& one) {
    return one.path.node == caller.path.node && one.path.lane == caller.path.lane;
  });
  if (bundle == bundles_.end()) bundle = bundles_.insert(bundle, {caller.path});
  const auto& held = caller.held;
  if (held && held->segment == segment && (!bundle->held || held->frame > bundle->held->frame))
    bundle->held = held;
  return *bundle;
}

void Answerer::reintroduce_vehicles(Instant now) { reintroducing_until_ = now + kReintroduceFor; }

void Answerer::arrange(const region::Region& region, Instant now) {
  Route route = services_.router.route(id_);
  route.leader = services_.context.self;
  crowd_.arrange(std::move(route), region.holdings().all().size(), region.trusted(now), now);
}

std::optional<wire::Steering> Answerer::steering_for(const Pending& pending, Instant now) const {
  const Door& door = services_.door;
  if (pending.next != id_) return door.steering(services_.router.route(pending.next), pending.route_digest);
  const Route& route = crowd_.route_of(pending.vehicle);
  if (now >= reintroducing_until_ || route.leader != services_.context.self)
    return door.steering(route, pending.route_digest);
  // A client introduces itself to its fallbacks whenever its steering changes, if only in their order.
  Route reversed = route;
  std::ranges::reverse(reversed.members);
  return door.steering(reversed, pending.route_digest);
}

}  // namespace harborline::host
