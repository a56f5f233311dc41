#include "host/door.h"

namespace harborline::host {

Door::Door(Context& context, const wire::SecretKey& key)
    : context_(context),
      gateway_(
          context.self, key, context.cluster->authority,
          [&context](VehicleId vehicle, const wire::PublicKey& held) {
            return context.cluster->is_revoked(vehicle, held);
          },
          [&context] { return context.driver.random(); }) {}

std::optional<wire::Steering> Door::steering(Route route, std::uint32_t client_digest) const {
  wire::Steering steering{.region = route.region, .digest = wire::route_digest(route)};
  if (steering.digest == client_digest) return std::nullopt;
  if (route.leader) {
    std::erase(route.members, *route.leader);
    route.members.insert(route.members.begin(), *route.leader);
  }
  for (const NodeId member : route.members) {
    if (const cluster::Node* node = context_.cluster->find(member))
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

void Door::pass_on(const RelayedAnswer& relayed) {
  seal_and_send(relayed.vehicle, relayed.endpoint,
                {relayed.sequence, relayed.stale, relayed.refusal, relayed.steering, relayed.scene});
}

void Door::seal_and_send(VehicleId vehicle, const Endpoint& endpoint, const wire::Answer& answer) {
  datagrams_.clear();
  gateway_.seal(vehicle, answer, datagrams_);
  if (!datagrams_.empty()) context_.driver.send_datagrams(endpoint, datagrams_);
}

}  // namespace harborline::host
