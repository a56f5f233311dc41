// The peer messages that more than one part of a Host makes or reads.
#pragma once

#include "host/driver.h"
#include "host/fleet_clock.h"
#include "host/peer_messages.pb.h"
#include "model/route.h"
#include "region/messages.h"
#include "wire/messages.h"

namespace harborline::host {

// The way back to a vehicle: through the node and lane that it sent to, since only they share its key.
struct ReturnPath {
  NodeId node{};
  RegionId lane{};
  Endpoint endpoint;
  wire::PublicKey key{};  // That the vehicle proved there.
};

// Who asked, and by what way.
struct Caller {
  ReturnPath path;
  Instant arrived;  // At the first node.
  std::uint8_t hops = 0;
  bool from_front = false;                 // Straight from one.
  std::optional<wire::Acknowledged> held;  // That front's latest frame of the vehicle's segment.
  bool hurried = false;                    // This lane is behind.
  bool unanswered = false;                 // The report is only to be judged.
};

// A request that has yet to be answered, and the region that it seems to be for.
struct PendingReport {
  wire::Request request;
  RegionId region{};
  Caller caller;
  Instant queued;  // In this lane.
};

// The way back to an operator.
struct Asker {
  NodeId node{};
  RegionId lane{};
  SessionId session{};
  std::uint64_t request = 0;
  wire::PublicKey key{};  // That the operator proved there.

  void fields(auto& io) { io(node, lane, session, request, key); }
};

peer::Message mail_message(RegionId from, Epoch epoch, ByteView body);
peer::Message reply_message(SessionId session, ByteView reply);
peer::Message locate_message(Lane asker);
peer::Message route_message(const Route& route);
Route route_in(const peer::Route& message);

// For the next hop. `held` is given by a front alone.
peer::Message report_message(const PendingReport& report, bool from_front,
                             const std::optional<wire::Acknowledged>& held, Instant now);
// Nothing if it is malformed.
std::optional<PendingReport> report_in(const peer::Report& message, RegionId region, Instant now);

// Leaves out the answer's scene.
peer::Answers::Recipient& add_recipient(peer::Answers& answers, VehicleId vehicle, const Endpoint& endpoint,
                                        const wire::Answer& answer);
wire::Answer answer_in(const peer::Answers::Recipient& recipient);

// `now` is the corrected time.
void add_own_clock(const FleetClock& clock, Lane lane, Now now, peer::Message& message);
void hear_own_clock(NodeId from, const peer::OwnClock& word, Instant now, FleetClock& clock);
peer::TimeMargin to_message(FleetClock::Margin margin);
FleetClock::Margin margin_in(const peer::TimeMargin& message);

}  // namespace harborline::host
