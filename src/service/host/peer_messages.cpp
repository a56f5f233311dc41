#include "host/peer_messages.h"

#include "region/region.pb.h"
#include "schema/message.h"
#include "wire/report_codec.h"

namespace harborline::host {

using schema::bytes_in;
using schema::field_of;

peer::Message mail_message(RegionId from, Epoch epoch, ByteView body) {
  peer::Message message;
  peer::Mail& mail = *message.mutable_mail();
  mail.set_from(raw(from));
  mail.set_epoch(raw(epoch));
  mail.set_body(field_of(body));
  return message;
}

peer::Message reply_message(SessionId session, ByteView reply) {
  peer::Message message;
  message.mutable_reply()->set_session(raw(session));
  message.mutable_reply()->set_body(field_of(reply));
  return message;
}

peer::Message locate_message(Lane asker) {
  peer::Message message;
  message.mutable_locate()->set_lane(raw(asker.address()));
  return message;
}

peer::Message route_message(const Route& route) {
  peer::Message message;
  peer::Route& out = *message.mutable_route();
  out.set_region(raw(route.region));
  out.set_epoch(raw(route.epoch));
  if (route.leader) out.set_leader(raw(*route.leader));
  for (const NodeId member : route.members) out.add_members(raw(member));
  return message;
}

Route route_in(const peer::Route& message) {
  Route route{static_cast<RegionId>(message.region()), Epoch{message.epoch()}};
  if (message.has_leader()) route.leader = static_cast<NodeId>(message.leader());
  for (const std::uint32_t member : message.members()) route.members.push_back(static_cast<NodeId>(member));
  return route;
}

peer::Message report_message(const PendingReport& report, bool from_front,
                             const std::optional<wire::Acknowledged>& held, Instant now) {
  const auto& [request, region, caller, queued] = report;
  peer::Message message;
  peer::Report& out = *message.mutable_report();
  out.set_node(raw(caller.path.node));
  out.set_lane(raw(caller.path.lane));
  out.set_endpoint(field_of(encode(caller.path.endpoint)));
  out.set_key(field_of(caller.path.key));
  out.set_hops(caller.hops + 1);
  out.set_waited((now - caller.arrived).count());
  out.set_from_front(from_front);
  if (held) out.set_base_frame(field_of(encode(*held)));
  out.set_sender(field_of(encode(request.sender)));
  out.set_region(raw(request.region));
  thread_local Bytes coded;
  coded.clear();
  Writer writer(coded);
  const_cast<wire::Request&>(request).head_fields(writer);  // A Writer only reads.
  wire::write_report(request.report, coded, true);
  out.set_request(coded.data(), coded.size());
  return message;
}

std::optional<PendingReport> report_in(const peer::Report& message, RegionId region, Instant now) {
  const auto endpoint = decode<Endpoint>(bytes_in(message.endpoint()));
  const auto sender = decode<Identity>(bytes_in(message.sender()));
  const auto key = decode<wire::PublicKey>(bytes_in(message.key()));
  if (!endpoint || !sender || !key) return std::nullopt;
  PendingReport report{
      {.sender = *sender, .region = static_cast<RegionId>(message.region())},
      region,
      {.path = {static_cast<NodeId>(message.node()), static_cast<RegionId>(message.lane()), *endpoint, *key},
       .arrived = now - schema::duration_of(message.waited()),
       .hops = static_cast<std::uint8_t>(message.hops()),
       .from_front = message.from_front(),
       .held = decode<wire::Acknowledged>(bytes_in(message.base_frame()))}};
  Reader reader(bytes_in(message.request()));
  report.request.head_fields(reader);
  if (!reader.ok() || !wire::read_report(reader.rest(), report.request.report)) return std::nullopt;
  return report;
}

peer::Answers::Recipient& add_recipient(peer::Answers& answers, VehicleId vehicle, const Endpoint& endpoint,
                                        const wire::Answer& answer) {
  peer::Answers::Recipient& recipient = *answers.add_recipients();
  recipient.set_vehicle(raw(vehicle));
  recipient.set_endpoint(field_of(encode(endpoint)));
  recipient.set_sequence(answer.sequence);
  recipient.set_stale(answer.stale);
  if (answer.refusal) recipient.set_refusal(raw(*answer.refusal));
  if (answer.steering) recipient.set_steering(field_of(encode(*answer.steering)));
  if (answer.held) recipient.set_held(*answer.held);
  recipient.set_reads_ground(answer.reads_ground);
  recipient.set_wants_originals(answer.wants_originals);
  return recipient;
}

wire::Answer answer_in(const peer::Answers::Recipient& recipient) {
  wire::Answer answer{.sequence = recipient.sequence(),
                      .stale = recipient.stale(),
                      .steering = decode<wire::Steering>(bytes_in(recipient.steering()))};
  if (recipient.has_refusal()) answer.refusal = schema::enum_of(recipient.refusal(), Refusal::kUnserved);
  if (recipient.has_held()) answer.held = recipient.held();
  answer.reads_ground = recipient.reads_ground();
  answer.wants_originals = recipient.wants_originals();
  return answer;
}

void add_own_clock(const FleetClock& clock, Lane lane, Now now, peer::Message& message) {
  peer::OwnClock& word = *message.mutable_own_clock();
  word.set_lane(lane.index);
  word.set_time((now.wall - clock.offset()).time_since_epoch().count());
  word.set_backers(clock.own_count().backers);
  word.set_dissenters(clock.own_count().dissenters);
}

void hear_own_clock(NodeId from, const peer::OwnClock& word, Instant now, FleetClock& clock) {
  clock.hear_peer({from, static_cast<std::uint16_t>(word.lane())}, schema::time_of(word.time()),
                  {word.backers(), word.dissenters()}, now);
}

peer::TimeMargin to_message(FleetClock::Margin margin) {
  peer::TimeMargin message;
  message.set_slow_us(static_cast<std::int32_t>(margin.slow.count()));
  message.set_fast_us(static_cast<std::int32_t>(margin.fast.count()));
  return message;
}

FleetClock::Margin margin_in(const peer::TimeMargin& message) {
  return {Duration{message.slow_us()}, Duration{message.fast_us()}};
}

}  // namespace harborline::host
