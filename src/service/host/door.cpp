#include "host/door.h"

namespace harborline::host {
namespace {

// By then no frame can be built on.
constexpr Duration kKeepFramesFor = 2s;

}  // namespace

Door::Door(Context& context, const wire::SecretKey& key)
    : context_(context),
      gateway_(
          context.self, key, context.cluster->authority,
          [&context](const wire::Certificate& certificate) {
            return context.cluster->holder_of(certificate);
          },
          [&context] { return context.driver.random(); }) {}

std::optional<wire::Steering> Door::steering(const Route& route, std::uint32_t client_digest) const {
  wire::Steering steering{.region = route.region, .digest = wire::route_digest(route)};
  if (steering.digest == client_digest) return std::nullopt;
  std::vector<NodeId> members = route.members;
  if (route.leader) {
    std::erase(members, *route.leader);
    members.insert(members.begin(), *route.leader);
  }
  for (const NodeId member : members) {
    if (const cluster::Node* node = context_.cluster->find(member); node != nullptr && node->is_resolved())
      steering.contacts.push_back(node->contact());
  }
  return steering;
}

void Door::answer(VehicleId vehicle, const ReturnPath& path, const wire::Answer& answer) {
  if (context_.is_here(path.node, path.lane)) return seal_and_send(vehicle, path.endpoint, answer);
  context_.send(path.node, path.lane,
                RelayedAnswer{vehicle, path.endpoint, answer.sequence, answer.stale, answer.refusal,
                              answer.steering, Bytes(answer.scene.begin(), answer.scene.end())},
                Delivery::kFleeting);
}

void Door::nod(const Endpoint& to) { context_.driver.send_datagrams(to, std::array<std::uint8_t, 1>{}); }

void Door::pass_on(const RelayedAnswer& relayed) {
  seal_and_send(relayed.vehicle, relayed.endpoint,
                {relayed.sequence, relayed.stale, relayed.refusal, relayed.steering, relayed.scene});
}

bool Door::pass_on(const SharedFrame& shared, Instant now) {
  wire::SceneEncoder& frames = encoder(shared.segment, now);
  if (!frames.push_encoded(shared.scene)) return false;
  for (const SharedFrame::Recipient& to : shared.recipients) {
    seal_and_send(to.vehicle, to.endpoint,
                  {to.sequence, to.stale, std::nullopt, to.steering, frames.encode(to.acknowledged)});
  }
  return true;
}

wire::SceneEncoder& Door::encoder(SegmentId segment, Instant now) {
  Recent& recent = frames_[segment];
  recent.used = now;
  return recent.encoder;
}

PeerMessage Door::relayed_form(const wire::Request& request, const Caller& caller, std::optional<NodeId> to,
                               Instant now) const {
  if (caller.hops > 0 || !to || context_.driver.dialect_of(*to) < Dialect::kPacked)
    return RelayedRequest{caller.path, static_cast<std::uint8_t>(caller.hops + 1), now - caller.arrived,
                          request};
  const auto recent = request.acknowledged ? frames_.find(request.acknowledged->segment) : frames_.end();
  return PackedRequest{caller.path, now - caller.arrived,
                       recent == frames_.end() ? std::nullopt : recent->second.encoder.latest(), request};
}

void Door::sweep(Instant now) {
  gateway_.sweep(now);
  std::erase_if(frames_, [now](const auto& entry) { return now - entry.second.used > kKeepFramesFor; });
}

void Door::seal_and_send(VehicleId vehicle, const Endpoint& endpoint, const wire::Answer& answer) {
  datagrams_.clear();
  gateway_.seal(vehicle, answer, datagrams_);
  if (!datagrams_.empty()) context_.driver.send_datagrams(endpoint, datagrams_);
}

}  // namespace harborline::host
