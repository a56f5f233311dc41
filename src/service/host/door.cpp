#include "host/door.h"

#include "base/text_hash.h"
#include "schema/message.h"

namespace harborline::host {
namespace {

// By then no frame can be built on.
constexpr Duration kKeepFramesFor = 2s;
// More datagrams tell a vehicle of a long list sooner, and crowd out its scene.
constexpr std::size_t kMostDismissalsAtOnce = 3 * wire::Dismissals::kMost;
// More keep count of a larger fleet through a flood of false datagrams, and take more memory.
constexpr std::size_t kMostStrays = 1 << 16;

// The gateway would speak for the vehicle, had that not been revoked.
bool is_former_gateway(const wire::PublicKey& key, VehicleId vehicle, const cluster::Cluster& cluster) {
  const auto gateway = cluster.gateways.find(key);
  return gateway != cluster.gateways.end() && !gateway->second.is_revoked &&
         gateway->second.vehicles.contains(vehicle) && cluster.has_no_key(vehicle);
}

std::optional<Identity> sender_of(const wire::Certificate& certificate, const cluster::Cluster& cluster) {
  const VehicleId vehicle = certificate.identity.vehicle;
  if (certificate.is_gateways && is_former_gateway(certificate.key, vehicle, cluster))
    return Identity{.vehicle = vehicle, .carried = true};
  return cluster.holder_of(certificate);
}

}  // namespace

bool is_shut_out(const wire::Request& request, const wire::PublicKey& key, const cluster::Cluster& cluster) {
  const VehicleId vehicle = request.sender.vehicle;
  return cluster.is_revoked(vehicle, key) &&
         (request.originals.empty() || !is_former_gateway(key, vehicle, cluster));
}

Door::Door(Context& context, const wire::SecretKey& key)
    : context_(context),
      responder_(
          context.self, key, context.cluster->authority,
          [&context](const wire::Certificate& certificate) {
            return sender_of(certificate, *context.cluster);
          },
          [&context] { return context.driver.random(); },
          [&context](const wire::Certificate& certificate) {
            return context.cluster->certificates.contains(wire::fingerprint_of(certificate));
          }) {
  follow_cluster();
}

wire::Responder::Opened Door::open(ByteView datagram, const Endpoint& from, Instant now, Duration waited) {
  const wire::Responder::Opened opened = responder_.open(datagram, from, now_ = now, waited);
  const auto* request = std::get_if<const wire::Request*>(&opened);
  if (request == nullptr) return opened;
  // The responder lets in no other revoked sender.
  const cluster::Cluster& cluster = *context_.cluster;
  const bool is_revoked = (*request)->sender.carried && (*request)->originals.empty() &&
                          cluster.has_no_key((*request)->sender.vehicle);
  return !is_revoked && cluster.withdrawals.allow(**request) ? opened : Refusal::kRevoked;
}

void Door::follow_cluster() {
  address_digests_.clear();
  for (const cluster::Node& node : context_.cluster->nodes) {
    address_digests_.resize(std::max<std::size_t>(address_digests_.size(), raw(node.id) + 1));
    address_digests_[raw(node.id)] =
        static_cast<std::uint32_t>(text_hash("address:", schema::field_of(encode(node.endpoint))));
  }
  dismissals_.clear();
  for (const auto& [key, signature] : context_.cluster->dismissals) {
    if (signature != wire::Signature{}) dismissals_.push_back({key, signature});
  }
  responder_.set_dismissals_tally(wire::tally_of_dismissals(dismissals_.size()));
  responder_.revocations_changed();
}

// A vehicle must also be steered again when a member's name comes to mean another address.
std::uint32_t Door::digest_of(const Route& route) const {
  std::uint32_t digest = wire::route_digest(route);
  for (const NodeId member : route.members)
    digest ^= raw(member) < address_digests_.size() ? address_digests_[raw(member)] : 0;
  return std::max(digest, 1U);
}

std::optional<wire::Steering> Door::steering(const Route& route, std::uint32_t client_digest) const {
  wire::Steering steering{.region = route.region, .digest = digest_of(route)};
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
  peer::Message message;
  add_recipient(*message.mutable_answers(), vehicle, path.endpoint, answer);
  message.mutable_answers()->set_scene(answer.scene.data(), answer.scene.size());
  context_.send(path.node, path.lane, message, Delivery::kFleeting);
}

void Door::nod(const Endpoint& to) { context_.driver.send_datagrams(to, std::array<std::uint8_t, 1>{}); }

void Door::give_notice(const Endpoint& to, ByteView datagram) {
  const cluster::Cluster& cluster = *context_.cluster;
  const cluster::Node* self = cluster.find(context_.self);
  if (self == nullptr || (self->successions.empty() && self->wide_successions.empty())) return;
  const auto sealed = wire::parse_datagram(datagram);
  const auto* header = sealed ? std::get_if<wire::CertifiedHeader>(&sealed->header) : nullptr;
  if (header == nullptr) return;
  if (strays_.size() == kMostStrays) strays_.clear();
  for (const wire::Succession& succession :
       strays_[header->run].answer(cluster, *self, now_, context_.driver.random()))
    context_.driver.send_datagrams(to, wire::datagram_of({header->run, cluster.authority, succession}));
}

// The node can't tell which it lacks, so a long list begins at a random place.
void Door::tell_of_dismissals(const Endpoint& to, std::optional<std::uint16_t> known) {
  const std::vector<wire::Dismissal>& all = dismissals_;
  if (!known || *known >= all.size()) return;
  const std::size_t first = context_.driver.random() % all.size();
  const std::size_t count = std::min(all.size(), kMostDismissalsAtOnce);
  wire::Dismissals page{responder_.sender_run(), context_.cluster->authority};
  for (std::size_t told = 1; told <= count; ++told) {
    page.list.push_back(all[(first + told) % all.size()]);
    if (told < count && page.list.size() < wire::Dismissals::kMost) continue;
    context_.driver.send_datagrams(to, wire::datagram_of_dismissals(page));
    page.list.clear();
  }
}

// A false claim costs only the vehicle that makes it.
bool Door::has_missed_growth(const wire::Request& request) const {
  const cluster::Cluster& cluster = *context_.cluster;
  return request.newest_node > cluster.nodes.back().id && cluster.active_nodes().size() == 1;
}

bool Door::pass_on(const peer::Answers& answers, Instant now) {
  now_ = now;
  const ByteView scene = schema::bytes_in(answers.scene());
  wire::SceneEncoder* frames =
      answers.has_shared() ? &encoder(SegmentId{answers.shared().segment()}, now) : nullptr;
  if (frames != nullptr && !frames->push_encoded(scene)) return false;
  for (const peer::Answers::Recipient& to : answers.recipients()) {
    wire::Answer answer = answer_in(to);
    const auto order = decode<wire::SceneOrder>(schema::bytes_in(to.order()));
    answer.scene = frames != nullptr ? frames->fill(order.value_or(wire::SceneOrder{})) : scene;
    if (const auto endpoint = decode<Endpoint>(schema::bytes_in(to.endpoint())))
      seal_and_send(VehicleId{to.vehicle()}, *endpoint, answer);
  }
  return true;
}

wire::SceneEncoder& Door::encoder(SegmentId segment, Instant now) {
  Recent& recent = frames_[segment];
  recent.used = now_ = now;
  return recent.encoder;
}

std::optional<wire::Acknowledged> Door::latest_frame(SegmentId segment) const {
  const auto recent = frames_.find(segment);
  return recent == frames_.end() ? std::nullopt : recent->second.encoder.latest();
}

void Door::sweep(Instant now) {
  responder_.sweep(now);
  std::erase_if(frames_, [now](const auto& entry) { return now - entry.second.used > kKeepFramesFor; });
}

void Door::seal_and_send(VehicleId vehicle, const Endpoint& endpoint, const wire::Answer& answer) {
  datagrams_.clear();
  const wire::Volley volley = responder_.seal(vehicle, answer, datagrams_, now_);
  spares_.send(endpoint, datagrams_, volley, now_,
               std::bind_front(&Driver::send_datagrams, &context_.driver));
}

Instant Door::work(Instant now) {
  spares_.send_due(now_ = now, std::bind_front(&Driver::send_datagrams, &context_.driver));
  return spares_.next();
}

}  // namespace harborline::host
