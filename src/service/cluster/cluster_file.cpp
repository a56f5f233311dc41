#include "cluster/cluster_file.h"

#include <netdb.h>

#include <future>

#include "base/codec.h"
#include "base/error.h"
#include "base/socket_address.h"
#include "cluster/cluster_codec.h"
#include "trust/sensor_model_file.h"

namespace harborline::cluster {
namespace {

using Address = decltype(Endpoint::address);

constexpr std::array<char, 8> kMagic{'H', 'B', 'C', 'L', 'U', 'S', 'T', 'R'};
constexpr std::uint32_t kFormat = 2;
constexpr std::uint32_t kReleasedFormat = 1;
// While DNS is down each batch waits out one time-out. More at once take more threads.
constexpr std::size_t kLookupsAtOnce = 128;

// The signature stands in for a checksum.
struct Envelope {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kFormat;
  wire::Signature signature{};
  Bytes content;

  // So that the signature covers the format too.
  std::string_view purpose() const { return format == kReleasedFormat ? "cluster file" : "cluster file 2"; }
  void fields(auto& io) { io(magic, format, signature, content); }
};

std::optional<Address> look_up(const std::string& host, int flags) {
  // IPv4 comes first, since a name often has an IPv6 address that nothing routes.
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo wanted{.ai_flags = flags, .ai_family = family};
    addrinfo* found = nullptr;
    if (getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) continue;
    const Endpoint endpoint = endpoint_of(*found->ai_addr);
    freeaddrinfo(found);
    return endpoint.address;
  }
  return std::nullopt;
}

void give_known_addresses(Cluster& cluster, const Cluster* previous) {
  std::map<std::string_view, Address> known;
  for (const Node& node : previous != nullptr ? std::span(previous->nodes) : std::span<const Node>{}) {
    if (node.is_resolved()) known[node.host] = node.endpoint.address;
  }
  for (Node& node : cluster.nodes) {
    if (!node.is_revoked())
      node.endpoint.address = look_up(node.host, AI_NUMERICHOST).value_or(known[node.host]);
  }
}

}  // namespace

Bytes sign_cluster(const Cluster& cluster, const wire::SigningKey& authority) {
  Envelope envelope{.content = encode_content(cluster)};
  envelope.signature = authority.sign(envelope.purpose(), envelope.content);
  return encode(envelope);
}

ClusterFile open_cluster(Bytes bytes, const wire::PublicKey& authority, const Cluster* previous) {
  const auto envelope = decode<Envelope>(bytes);
  if (!envelope || envelope->magic != kMagic) throw Error("not a cluster file, or cut short");
  if (envelope->format != kFormat && envelope->format != kReleasedFormat)
    throw Error("a cluster file of format {}, and this program reads up to {}", envelope->format, kFormat);
  if (!wire::verify(authority, envelope->purpose(), envelope->content, envelope->signature))
    throw Error("damaged, or signed by another cluster's authority");
  auto content = (envelope->format == kFormat ? decode_content : decode_released_content)(envelope->content);
  if (!content) throw Error("signed, but written by another version of harborline");

  auto cluster = std::make_shared<Cluster>(std::move(content->cluster));
  cluster->authority = authority;
  cluster->sensor_model = trust::parse_sensor_model(content->sensor_model_json, "its sensor model");
  cluster->sensor_model.hold_all_flags = cluster->hold_all_flags;
  const bool same_map = previous != nullptr && previous->city->plan() == content->plan;
  cluster->city = same_map ? previous->city : std::make_shared<const City>(std::move(content->plan));
  give_known_addresses(*cluster, previous);
  return {std::make_shared<const Bytes>(std::move(bytes)), std::move(cluster)};
}

ClusterFile resolve_hosts(const ClusterFile& file) {
  auto cluster = std::make_shared<Cluster>(*file.cluster);
  std::vector<std::future<void>> lookups;  // Each waits for its thread as it is destroyed.
  for (Node& node : cluster->nodes) {
    if (node.is_revoked() || look_up(node.host, AI_NUMERICHOST)) continue;
    if (lookups.size() == kLookupsAtOnce) lookups.clear();
    lookups.push_back(std::async(std::launch::async, [&node] {
      node.endpoint.address = look_up(node.host, 0).value_or(node.endpoint.address);
    }));
  }
  lookups.clear();
  return {file.bytes, std::move(cluster)};
}

}  // namespace harborline::cluster
