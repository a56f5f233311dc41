#include "cluster/cluster_file.h"

#include <netdb.h>

#include "base/codec.h"
#include "base/error.h"
#include "base/socket_address.h"

namespace harborline::cluster {
namespace {

constexpr std::string_view kPurpose = "cluster file";
constexpr std::array<char, 8> kMagic{'H', 'B', 'C', 'L', 'U', 'S', 'T', 'R'};
constexpr std::uint32_t kFormat = 1;

// The signature stands in for a checksum.
struct Envelope {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kFormat;
  wire::Signature signature{};
  Bytes content;

  void fields(auto& io) { io(magic, format, signature, content); }
};

void content_fields(auto& io, auto& cluster, auto& plan) {
  io(cluster.version, cluster.map_generation, cluster.nodes, cluster.operators, cluster.revoked_vehicles,
     cluster.placement, cluster.sensor_model, plan);
}

decltype(Endpoint::address) resolve(const std::string& host) {
  // IPv4 comes first, since a name often has an IPv6 address that nothing routes.
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo wanted{.ai_family = family};
    addrinfo* found = nullptr;
    if (getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) continue;
    const Endpoint endpoint = endpoint_of(*found->ai_addr);
    freeaddrinfo(found);
    return endpoint.address;
  }
  return {};
}

}  // namespace

Bytes sign_cluster(const Cluster& cluster, const wire::SigningKey& authority) {
  Envelope envelope;
  Writer writer(envelope.content);
  content_fields(writer, cluster, cluster.city->plan());
  envelope.signature = authority.sign(kPurpose, envelope.content);
  return encode(envelope);
}

ClusterFile open_cluster(Bytes bytes, const wire::PublicKey& authority, const Cluster* previous) {
  const auto envelope = decode<Envelope>(bytes);
  if (!envelope || envelope->magic != kMagic) throw Error("not a cluster file, or cut short");
  if (envelope->format != kFormat)
    throw Error("a cluster file of format {}, and this program reads {}", envelope->format, kFormat);
  if (!wire::verify(authority, kPurpose, envelope->content, envelope->signature))
    throw Error("damaged, or signed by another cluster's authority");

  auto cluster = std::make_shared<Cluster>();
  CityPlan plan;
  Reader reader(envelope->content);
  content_fields(reader, *cluster, plan);
  if (!reader.ok() || !reader.rest().empty())
    throw Error("signed, but written by another version of harborline");
  cluster->authority = authority;
  const bool same_map = previous != nullptr && previous->city->plan() == plan;
  cluster->city = same_map ? previous->city : std::make_shared<const City>(std::move(plan));
  for (Node& node : cluster->nodes) {
    if (!node.is_revoked()) node.endpoint.address = resolve(node.host);
  }
  return {std::make_shared<const Bytes>(std::move(bytes)), std::move(cluster)};
}

}  // namespace harborline::cluster
