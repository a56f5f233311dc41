// Getting each datagram and message to the region that it is for.
#include "base/contains.h"
#include "host/host.h"
#include "host/permissions.h"
#include "host/replica_envelope.h"
#include "model/unbound.h"
#include "replica/timing.h"
#include "schema/message.h"

namespace harborline::host {
namespace {

// A seed, a follower, a leader whose region the vehicle has left, and the same again. More is a loop.
constexpr std::uint8_t kMostRelays = 5;

RegionId region_hint(ByteView datagram) {
  Reader reader(datagram);
  reader.take(wire::kRegionHintOffset);
  RegionId region{};
  reader(region);
  return region;
}

// Nothing if the vehicle is off the map.
std::optional<RegionId> region_at(const City& city, const Report& report, RegionId last) {
  const Vec2 place = city.plane().to_plane(report.position);
  const auto segment =
      raw(last) < city.region_count() ? city.serving_segment(place, last) : city.segment_at(place);
  return segment ? std::optional(city.segment(*segment).region) : std::nullopt;
}

// The node that took the inquiry may have missed a revocation or a change of role, and so may this one while
// a peer's file is newer.
bool may_inquire(const Context& context, const peer::Mail& mail) {
  return allows_inquiry(schema::bytes_in(mail.body()), *context.cluster) &&
         !context.driver.awaits_cluster_file();
}

}  // namespace

void Host::on_datagram(const Endpoint& from, ByteView datagram, Duration waited, Now now) {
  now = clock_.correct(now);
  ++context_.counters.datagrams;
  const auto claimed = queue_.is_overloaded() ? door_.responder().claimed_sender(datagram) : std::nullopt;
  if (queue_.refuses(claimed, region_hint(datagram), waited, now.mono)) {
    if (!count_missed_turn(region_hint(datagram), claimed, Refusal::kOverloaded, now.mono))
      refuse_unopened(datagram, Refusal::kOverloaded);
    return;
  }
  const auto opened = door_.open(datagram, from, now.mono, waited);
  if (const auto* refusal = std::get_if<Refusal>(&opened)) {
    if (*refusal == Refusal::kUnauthenticated) door_.give_notice(from, datagram);
    return refuse_unopened(datagram, *refusal);
  }
  if (const auto* incomplete = std::get_if<wire::Incomplete>(&opened)) {
    if (incomplete->introduction) door_.nod(from);
    door_.tell_of_dismissals(from, incomplete->dismissals_known);
    return;
  }

  const wire::Request& request = *std::get<const wire::Request*>(opened);
  PendingReport report{
      request,
      request.region,
      {{context_.self, context_.lane.address(), from, door_.responder().sender_key()}, now.mono - waited}};
  if (door_.has_missed_growth(request)) {
    refuse(region_to_charge(request.region), Refusal::kUnserved);
    return door_.answer(request.sender.vehicle, report.caller.path,
                        {.sequence = request.sequence, .refusal = Refusal::kUnserved});
  }
  // Only a leader is sure to notice that the vehicle has left its region, and that region may have none.
  if (leaderships_.contains(request.region) || relay_.fronts_for(request.region, now.mono) ||
      (has_replica(request.region) &&
       region_at(*context_.cluster->city, request.report, request.region) == request.region)) {
    enqueue(std::move(report), now.mono);
  } else {
    direct(std::move(report), now.mono);
  }
}

bool Host::has_replica(RegionId region) const {
  return leaderships_.contains(region) ||
         (context_.has_region(region) && context_.lane.has(region) && registers_.route(region));
}

// A node is a seed to vehicles all over the city. If it relayed for them, a slow network would have it dial
// every other node, which slows the network more. The spares are named too, as the region may have moved.
void Host::direct(PendingReport report, Instant now) {
  const wire::Request& request = report.request;
  const auto region = region_at(*context_.cluster->city, request.report, request.region);
  if (!region) {
    refuse(region_to_charge(kNoRegion), Refusal::kOffMap);
    return door_.answer(request.sender.vehicle, report.caller.path,
                        {.sequence = request.sequence, .refusal = Refusal::kOffMap});
  }
  report.region = *region;
  Route placed{.region = report.region, .members = context_.cluster->preferred_nodes(report.region)};
  if (contains(placed.members, context_.self) || has_replica(report.region))
    return enqueue(std::move(report), now);
  // A vehicle that was steered there and is back may have found none of those nodes running.
  if (request.region == report.region) {
    router_.look_for(report.region, now);
    if (Route found = router_.route(report.region); found.leader && !contains(placed.members, *found.leader))
      placed = std::move(found);
  }
  ++context_.counters.steered;
  door_.answer(request.sender.vehicle, report.caller.path,
               {.sequence = request.sequence,
                .refusal = Refusal::kUnserved,
                .steering = door_.steering(placed, request.route_digest)});
}

void Host::enqueue(PendingReport report, Instant now) {
  report.queued = now;
  const RegionId region = report.region;
  const VehicleId vehicle = report.request.sender.vehicle;
  const bool locates = queue_.is_overloaded() && !is_unbound(vehicle) &&
                       !queue_.is_located(vehicle, region, now + Turns::kLocateAhead);
  if (Leadership* leadership = locates ? leadership_of(region) : nullptr)
    leadership->region().locate(report.request.report, now);
  const auto refusal = queue_.add(std::move(report));
  if (refusal && !count_missed_turn(region, vehicle, *refusal, now)) refuse(region, *refusal);
}

void Host::serve_queue(const Pace& pace, Now now) {
  const auto drop = [&](const PendingReport& report, Refusal cause = Refusal::kOverloaded) {
    if (!count_missed_turn(report.region, report.request.sender.vehicle, cause, now.mono))
      refuse(report.region, cause);
  };
  queue_.expire(now.mono, std::ref(drop));
  door_.responder().set_overloaded(queue_.is_overloaded());
  const bool is_behind = context_.spare_cores > 0 && queue_.is_behind(now.mono);
  const std::size_t slice =
      pace.slice * (1 + std::max<std::size_t>(context_.counters.clerks, is_behind ? 1 : 0));
  for (std::size_t served = 0; served < slice && !queue_.empty();) {
    auto [report, dropped] = queue_.take(now.mono);
    if (dropped) {
      drop(report, *dropped);
    } else {
      ++served;
      report.caller.hurried = queue_.hurries(report, pace, now.mono);
      serve_or_relay(std::move(report), is_behind, now);
    }
  }
  if (!deferring_.empty()) conclude_deferred();
}

void Host::serve_or_relay(PendingReport report, bool is_behind, Now now) {
  auto& [request, region, caller, queued] = report;
  while (caller.hops <= kMostRelays) {
    Leadership* leadership = leadership_of(region);
    std::optional<RegionId> elsewhere;
    if (leadership != nullptr && leadership->takes_reports(now.mono)) {
      if (region::Region& led = leadership->region();
          !led.defers() && (is_behind || led.panel().size() > 1)) {
        led.defer();
        deferring_.push_back(leadership);
      }
      elsewhere = leadership->serve(request, caller, now);
      if (queue_.is_overloaded())
        queue_.set_suspect(request.sender.vehicle, leadership->region().is_suspect(request.sender.vehicle));
    } else {
      // A vehicle may drive out of a region that nobody answers for.
      if (leadership != nullptr || registers_.is_stranded(region, now.mono))
        elsewhere = region_at(*context_.cluster->city, request.report, region);
      if (elsewhere == region) router_.stoppages().note_unserved(region, request.report, now.mono);
      if (elsewhere.value_or(region) == region) return relay_.pass_on(std::move(report), now.mono);
    }
    if (caller.unanswered) return;
    if (!elsewhere) return queue_.note_served(request, now.mono);
    region = *elsewhere;
    caller = {caller.path, caller.arrived, static_cast<std::uint8_t>(caller.hops + 1)};
  }
  refuse(region, Refusal::kUnserved);
}

void Host::release_kept(RegionId region, NodeId leader, Instant now) {
  for (PendingReport& report : relay_.take_unsent(region, leader, now)) enqueue(std::move(report), now);
}

// A front has no seat, so it goes by what it has been told.
void Host::release_to_known_leader(RegionId region, Instant now) {
  if (!relay_.fronts_for(region, now)) return;
  if (const auto leader = router_.route(region).leader) release_kept(region, *leader, now);
}

void Host::refuse(RegionId region, Refusal cause) {
  if (Leadership* leadership = leadership_of(region)) return leadership->region().count_refusal(cause);
  ++context_.counters.regions.refused[raw(cause)];
  if (cause == Refusal::kOverloaded) relay_.note_shed(region);
}

// False unless it is one, and its region knows whose scenes could lack the report.
bool Host::count_missed_turn(RegionId region, std::optional<VehicleId> vehicle, Refusal cause, Instant now) {
  const bool is_located =
      cause == Refusal::kOverloaded && vehicle && queue_.is_located(*vehicle, region, now);
  Leadership* leadership = is_located ? leadership_of(region) : nullptr;
  if (leadership != nullptr) leadership->region().count_refusal(cause, true);
  return leadership != nullptr;
}

void Host::refuse_unopened(ByteView datagram, Refusal cause) {
  const RegionId named = region_hint(datagram);
  if (cause == Refusal::kOverloaded && !leaderships_.contains(named)) relay_.note_shed(named);
  refuse(region_to_charge(named), cause);
}

// Anyone can name any region, so a refusal goes in the load record of some region that is led here.
RegionId Host::region_to_charge(RegionId named) const {
  return leaderships_.contains(named) || leaderships_.empty() ? named : leaderships_.begin()->first;
}

void Host::on_message(NodeId from, RegionId region, ByteView bytes, Now now) {
  now = clock_.correct(now);
  vitals_.heard_from(from, now.mono);
  if (const auto for_replica = replica_message_in(bytes); for_replica && context_.has_region(region)) {
    registers_.receive(from, region, *for_replica, now.mono);
    return follow_registers(now);
  }
  auto message = schema::parse<peer::Message>(bytes);
  if (message && message->has_own_clock() && from != context_.self && !message->mail().forwarded())
    hear_own_clock(from, message->own_clock(), now.mono, clock_);
  if (!message) {
    ++context_.counters.malformed_messages;
  } else if (message->has_rows()) {
    rows_.on_message(from, message->rows(), now.mono);
  } else if (message->has_answers()) {
    relay_.on_answers(message->answers(), now.mono);
  } else if (message->has_reply()) {
    context_.driver.send_reply(SessionId{message->reply().session()},
                               schema::bytes_in(message->reply().body()), Delivery::kOrdered);
  } else if (message->has_route()) {
    const Route route = route_in(message->route());
    router_.learn(from, route, now.mono);
    router_.lines().on_answer(from, message->route(), now.mono);
    giving_way_.on_answer(from, message->route(), now.mono);
    router_.stoppages().hear(message->route(), now.mono);
    release_to_known_leader(route.region, now.mono);
  } else if (context_.has_region(region)) {
    on_region_message(from, region, *message, now);
  }
  follow_registers(now);
}

void Host::on_region_message(NodeId from, RegionId region, peer::Message& message, Now now) {
  Leadership* leadership = leadership_of(region);
  switch (message.body_case()) {
    case peer::Message::kReplica:
      return registers_.receive(from, region, schema::bytes_in(message.replica()), now.mono);
    case peer::Message::kMail:
      return take_mail(from, region, message, now);
    case peer::Message::kReport:
      return take_report(message.report(), region, now);
    case peer::Message::kLocate:
      return on_locate(from, region, message.locate(), now.mono);
    case peer::Message::kServing:
      return on_serving(from, region, Epoch{message.serving().epoch()}, now.mono);
    case peer::Message::kBulletin:
      return on_bulletin(from, region, message.bulletin(), now);
    case peer::Message::kCheckIn:
      if (leadership != nullptr) leadership->on_check_in(from, message.check_in(), now);
      return;
    case peer::Message::kCheckedIn:
      return check_ins_.on_answer(region, message.checked_in(), now.mono);
    case peer::Message::kRecruit:
      return on_recruit(from, region, message.recruit(), now.mono);
    case peer::Message::kEnlisted:
      if (leadership != nullptr) leadership->on_enlisted(from, message.enlisted().has_room(), now.mono);
      return;
    case peer::Message::kUnanswered:
      alarmed_until_ = now.mono + region::kRound;
      return registers_.suspect_leader(region, now.mono, replica::kProbesInAnAlarm);
    case peer::Message::kShed:
      if (leadership != nullptr) leadership->region().note_shed();
      return;
    case peer::Message::kDeclined:
      if (balancer_.note_declined(from, region, now.mono, message.declined().load()))
        follow_placement(now.mono);
      return;
    case peer::Message::kBid:
      return on_bid(from, region, message.bid(), now.mono);
    default:
      ++context_.counters.malformed_messages;
  }
}

void Host::take_report(const peer::Report& message, RegionId region, Now now) {
  auto report = report_in(message, region, now.mono);
  if (!report) {
    ++context_.counters.malformed_messages;
    return;
  }
  if (is_shut_out(report->request, report->caller.path.key, *context_.cluster))
    return refuse(region, Refusal::kRevoked);
  enqueue(std::move(*report), now.mono);
}

void Host::take_mail(NodeId from, RegionId region, peer::Message& message, Now now) {
  peer::Mail& mail = *message.mutable_mail();
  const auto origin = static_cast<RegionId>(mail.from());
  const bool from_leader = !mail.forwarded() && context_.has_region(origin);
  if (from_leader) router_.heard(origin, Epoch{mail.epoch()}, from);
  if (Leadership* leadership = leadership_of(region)) {
    if ((origin == kNoRegion || mail.passes_inquiry()) && !may_inquire(context_, mail)) return;
    const Meter::Running running(leadership->meter(), context_.driver);
    // An operator's inquiry comes from no region, and starts as the receiver's own.
    const region::Departure departure = leadership->region().receive(origin == kNoRegion ? region : origin,
                                                                     schema::bytes_in(mail.body()), now);
    if (mail.has_suspect()) leadership->note_suspect(now.mono);
    if (mail.has_surely_past()) clock_.note_past(schema::time_of(mail.surely_past()), now.mono);
    if (mail.has_time_margin())
      clock_.hear_leader(departure.time_of_day, departure.earliest, now.mono, margin_in(mail.time_margin()));
    return;
  }
  const Route route = router_.route(region);
  if (mail.forwarded() || !route.leader || route.leader == context_.self) return;
  if (from_leader) {
    peer::Message correction = route_message(route);
    if (registers_.is_stranded(region, now.mono))
      router_.stoppages().tell(*correction.mutable_route(), now.mono);
    context_.send(from, origin, correction, Delivery::kFleeting);
  }
  mail.set_forwarded(true);
  context_.send(*route.leader, region, message, Delivery::kFleeting);
}

void Host::on_serving(NodeId leader, RegionId region, Epoch epoch, Instant now) {
  if (relay_.fronts_for(region, now)) {
    router_.heard(region, epoch, leader);
    release_to_known_leader(region, now);
  } else if (const auto seat = registers_.route(region); seat && seat->epoch <= epoch) {
    release_kept(region, leader, now);
  }
}

void Host::on_bulletin(NodeId leader, RegionId region, const peer::Bulletin& bulletin, Now now) {
  const bool follows = registers_.follows(region, leader);
  bool checks_in = follows;
  if (bulletin.has_fleet_time()) {
    const WallTime fleet_time = schema::time_of(bulletin.fleet_time());
    clock_.hear_leader(fleet_time, std::nullopt, now.mono, margin_in(bulletin.time_margin()));
    checks_in |= clock_.needs_round_trip(fleet_time, now.mono);
  }
  if (checks_in) check_ins_.send(leader, region, follows, now);
  bulletins_[region] = bulletin;
}

void Host::on_recruit(NodeId leader, RegionId region, const peer::Recruit& recruit, Instant now) {
  if (recruit.route().region() != raw(region) || recruit.route().leader() != raw(leader)) return;
  peer::Message answer;
  answer.mutable_enlisted()->set_has_room(!leads_a_crowd());
  context_.send(leader, region, answer, Delivery::kFleeting);
  relay_.on_recruit(leader, recruit, now);
  release_to_known_leader(region, now);
}

}  // namespace harborline::host
