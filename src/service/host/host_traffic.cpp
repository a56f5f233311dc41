// Getting each datagram and message to the region that it is for.
#include "base/contains.h"
#include "base/overloaded.h"
#include "host/host.h"

namespace harborline::host {
namespace {

// A seed, a follower, a leader whose region the vehicle has left, and the same again. More is a loop.
constexpr std::uint8_t kMostRelays = 5;
// Copies of copies would multiply among nodes whose routes are out of date.
constexpr std::uint8_t kMostHopsToFanOut = 1;
// Reports served from the backlog in one turn. More spend less on turns, and keep frames and followers
// waiting.
constexpr int kSlice = 32;

RegionId region_hint(ByteView datagram) {
  Reader reader(datagram);
  reader.take(wire::kRegionHintOffset);
  RegionId region{};
  reader(region);
  return region;
}

}  // namespace

void Host::on_datagram(const Endpoint& from, ByteView datagram, Duration waited, Now now) {
  now = clock_.correct(now);
  ++context_.counters.datagrams;
  if (should_shed(datagram, waited, now.mono)) return refuse(region_hint(datagram), Refusal::kOverloaded);
  const auto opened = door_.gateway().open(datagram, from, now.mono);
  if (const auto* refusal = std::get_if<Refusal>(&opened)) return refuse(region_hint(datagram), *refusal);
  if (const auto* incomplete = std::get_if<wire::Incomplete>(&opened)) {
    if (incomplete->introduction) door_.nod(from);
    return;
  }

  const wire::Request& request = *std::get<const wire::Request*>(opened);
  if (!request.resent) clock_.observe(request.sender.group, request.sent, {now.mono, now.wall - waited});
  const Caller caller{{context_.self, context_.lane.address(), from}, now.mono - waited};
  if (has_replica(request.region) || fronts_for(request.region, now.mono)) {
    dispatch(request, request.region, caller, now);
  } else {
    direct(request, caller, now);
  }
  follow_registers(now);
}

bool Host::has_replica(RegionId region) const {
  return leaderships_.contains(region) ||
         (context_.has_region(region) && context_.lane.has(region) && registers_.route(region));
}

// A node is a seed to vehicles all over the city. If it relayed for them, a slow network would have it dial
// every other node, which slows the network more. The spares are named too, as the region may have moved.
void Host::direct(const wire::Request& request, const Caller& caller, Now now) {
  const City& city = *context_.cluster->city;
  const Vec2 place = city.plane().to_plane(request.report.position);
  const auto segment = context_.has_region(request.region) ? city.serving_segment(place, request.region)
                                                           : city.segment_at(place);
  if (!segment) {
    refuse(kNoRegion, Refusal::kOffMap);
    return door_.answer(request.sender.vehicle, caller.path,
                        {.sequence = request.sequence, .refusal = Refusal::kOffMap});
  }
  const RegionId region = city.segment(*segment).region;
  const Route placed{.region = region, .members = context_.cluster->preferred_nodes(region)};
  if (contains(placed.members, context_.self) || has_replica(region))
    return dispatch(request, region, caller, now);
  ++context_.counters.steered;
  door_.answer(request.sender.vehicle, caller.path,
               {.sequence = request.sequence,
                .refusal = Refusal::kUnserved,
                .steering = door_.steering(placed, request.route_digest)});
}

// A client that was not answered sends its certificate, which says whose turn it claims. Anyone can name a
// stranger, so only half of theirs are believed.
bool Host::should_shed(ByteView datagram, Duration waited, Instant now) {
  if (!shedder_.should_shed(waited, now)) return false;
  const auto sealed = wire::parse_datagram(datagram);
  const auto* header = sealed ? std::get_if<wire::CertifiedHeader>(&sealed->header) : nullptr;
  if (header == nullptr) return true;
  const auto unserved = backlog_.unserved_for(header->certificate.identity.vehicle, now);
  if (!unserved && random() % 2 == 0) return true;
  return shedder_.should_shed(waited, now, unserved.value_or(Shedder::kLongestTurn));
}

void Host::dispatch(const wire::Request& request, RegionId region, const Caller& caller, Now now) {
  if (!leaderships_.contains(region) || !backlog_.must_wait(caller, now.mono)) {
    serve_or_relay(request, region, caller, now);
  } else if (!backlog_.add({request, region, caller}, now.mono)) {
    refuse(region, Refusal::kOverloaded);
  }
}

void Host::serve_slice_of_backlog(Now now) {
  for (int served = 0; served < kSlice && !backlog_.empty();) {
    const auto [entry, dropped] = backlog_.take(now.mono);
    if (dropped) {
      refuse(entry.region, *dropped);
    } else {
      serve_or_relay(entry.request, entry.region, entry.caller, now);
      ++served;
    }
  }
}

void Host::release_kept(RegionId region, NodeId leader, Now now) {
  for (const Relays::Kept& kept : relays_.take_unsent(region, leader, now.mono))
    dispatch(kept.request, region, kept.caller, now);
}

// A front has no seat, so it goes by what it has been told.
void Host::release_to_known_leader(RegionId region, Now now) {
  if (!fronts_for(region, now.mono)) return;
  if (const auto leader = router_.route(region).leader) release_kept(region, *leader, now);
}

void Host::serve_or_relay(const wire::Request& request, RegionId region, const Caller& caller, Now now) {
  if (caller.hops > kMostRelays || now.mono - caller.arrived > kDeadline)
    return refuse(region, Refusal::kUnserved);
  Leadership* leadership = leadership_of(region);
  if (leadership == nullptr && !stand_ins_.stands_in(region, now.mono))
    return relay(request, region, caller, now);
  if (const auto elsewhere = leadership != nullptr ? leadership->serve(request, caller, now)
                                                   : stand_ins_.serve(region, request, caller, now)) {
    serve_or_relay(request, *elsewhere,
                   {caller.path, caller.arrived, static_cast<std::uint8_t>(caller.hops + 1)}, now);
  } else {
    backlog_.note_served(request, now.mono);
  }
}

void Host::relay(const wire::Request& request, RegionId region, const Caller& caller, Now now) {
  ++context_.counters.relayed;
  if (fronts_for(region, now.mono)) return fronts_.relay(request, region, caller, now.mono);
  const auto replica = context_.lane.has(region) ? registers_.route(region) : std::nullopt;
  if (!replica) {
    const PeerMessage relayed = door_.relayed_form(request, caller, std::nullopt, now.mono);
    if (caller.hops > kMostHopsToFanOut) return router_.send(region, relayed, Delivery::kFleeting, now.mono);
    return router_.relay(region, relayed, now.mono);
  }

  // A replica with no leader of its own, one that is recovering say, may still have heard of one.
  std::optional<NodeId> leader = replica->leader ? replica->leader : router_.route(region).leader;
  if (leader == context_.self) leader.reset();
  // A front sends its reports to each new leader itself, once it knows of it.
  if (leader && caller.packed && !contains(replica->members, caller.path.node))
    return context_.send(caller.path.node, region, router_.route(region), Delivery::kFleeting);
  const bool sends = leader && !(request.resent && relays_.copies_pile_up(region, now.mono));
  if (sends)
    context_.send(*leader, region, door_.relayed_form(request, caller, leader, now.mono),
                  Delivery::kFleeting);
  relays_.keep({request, region, caller, leader, sends}, now.mono);
  if (request.region == region) registers_.suspect_leader(region, now.mono);
}

// A front that has just been given a seat is a follower like any other.
bool Host::fronts_for(RegionId region, Instant now) const {
  if (!fronts_.fronts_for(region, now)) return false;
  const auto replica = registers_.route(region);
  return !replica || !contains(replica->members, context_.self);
}

bool Host::leads_a_crowd() const {
  return std::ranges::any_of(leaderships_, [](const auto& led) { return led.second->has_crowd(); });
}

void Host::take_packed(const PackedRequest& packed, RegionId region, Now now) {
  const wire::Request& request = packed.request;
  if (!request.resent)
    clock_.observe(request.sender.group, request.sent, {now.mono, now.wall - packed.waited});
  dispatch(request, region,
           {.path = packed.path,
            .arrived = now.mono - packed.waited,
            .hops = 1,
            .packed = true,
            .held = packed.held},
           now);
}

// Counted in the load record of the region named or, since anyone can name any, of some region led here.
void Host::refuse(RegionId region, Refusal cause) {
  Leadership* leadership = leadership_of(region);
  if (leadership == nullptr && !leaderships_.empty()) leadership = leaderships_.begin()->second.get();
  if (leadership != nullptr) {
    leadership->region().count_refusal(cause);
  } else {
    ++context_.counters.regions.refused[raw(cause)];
  }
}

void Host::on_message(NodeId from, RegionId region, ByteView message, Now now) {
  now = clock_.correct(now);
  router_.heard_node(from);
  vitals_.heard_from(from, now.mono);
  auto decoded = decode<PeerMessage>(message);
  const bool for_region = context_.has_region(region);
  if (!decoded) {
    ++context_.counters.malformed_messages;
    return;
  }
  std::visit(
      Overloaded{
          [&](const RegisterMessage& inner) {
            if (for_region) registers_.receive(from, region, inner.body, now.mono);
          },
          [&](Mail& mail) {
            if (for_region) take_mail(from, region, std::move(mail), now);
          },
          [&](const RelayedRequest& relayed) {
            if (!for_region || fault_in(relayed.request.report)) return;
            dispatch(relayed.request, region, {relayed.path, now.mono - relayed.waited, relayed.hops}, now);
          },
          [&](const RelayedAnswer& relayed) {
            door_.pass_on(relayed);
            relays_.settle(relayed.vehicle, relayed.sequence);
          },
          [&](const PackedRequest& packed) {
            if (for_region) take_packed(packed, region, now);
          },
          [&](const SharedFrame& shared) { fronts_.on_frame(shared, now.mono); },
          [&](const Recruit& recruit) {
            if (!for_region || recruit.route.region != region || recruit.route.leader != from) return;
            context_.send(from, region, Enlisted{!leads_a_crowd()}, Delivery::kFleeting);
            fronts_.on_recruit(from, recruit, now.mono);
            release_to_known_leader(region, now);
          },
          [&](Enlisted answer) {
            if (Leadership* leadership = leadership_of(region))
              leadership->on_enlisted(from, answer, now.mono);
          },
          [&](Unanswered) { registers_.suspect_leader(region, now.mono); },
          [&](const RelayedReply& relayed) {
            context_.driver.send_reply(relayed.session, relayed.reply, Delivery::kOrdered);
          },
          [&](const Locate& locate) {
            if (auto route = registers_.route(region))
              context_.send(from, locate.lane, *route, Delivery::kFleeting);
          },
          [&](const Route& route) {
            router_.learn(from, route);
            release_to_known_leader(route.region, now);
          },
          [&](const Serving& serving) {
            const auto route = registers_.route(region);
            if (fronts_for(region, now.mono)) {
              router_.heard(region, serving.epoch, from);
              release_to_known_leader(region, now);
            } else if (route && route->epoch <= serving.epoch) {
              release_kept(region, from, now);
            }
          },
          [&](const Bulletin& bulletin) {
            if (bulletin.fleet_time) clock_.hear_leader(*bulletin.fleet_time, now);
            stand_ins_.borrow(from, region, bulletin.block);
          },
          [&](const Borrow& borrow) {
            if (Leadership* leadership = leadership_of(region)) leadership->on_borrow(from, borrow, now.mono);
          },
          [&](const Loan& loan) { stand_ins_.on_loan(region, loan); },
      },
      *decoded);
  follow_registers(now);
}

void Host::take_mail(NodeId from, RegionId region, Mail mail, Now now) {
  const bool from_leader = !mail.forwarded && context_.has_region(mail.from);
  if (from_leader) router_.heard(mail.from, mail.epoch, from);
  if (Leadership* leadership = leadership_of(region)) {
    // An operator's inquiry comes from no region, and starts as the receiver's own.
    return leadership->region().receive(mail.from == kNoRegion ? region : mail.from, std::move(mail.message),
                                        now);
  }
  const Route route = router_.route(region);
  if (mail.forwarded || !route.leader || route.leader == context_.self) return;
  if (from_leader) context_.send(from, mail.from, route, Delivery::kFleeting);
  mail.forwarded = true;
  context_.send(*route.leader, region, std::move(mail), Delivery::kFleeting);
}

}  // namespace harborline::host
