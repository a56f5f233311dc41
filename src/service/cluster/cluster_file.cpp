#include "cluster/cluster_file.h"

#include <netdb.h>
#include <sodium.h>

#include <deque>
#include <future>

#include "base/codec.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/socket_address.h"
#include "cluster/cluster_codec.h"
#include "cluster/ending.h"
#include "cluster/revocations.h"
#include "cluster/succession.h"
#include "cluster/warrant.h"
#include "judge/sensor_model_file.h"
#include "released/cluster_file.h"
#include "wire/dismissal.h"

namespace harborline::cluster {
namespace {

using Address = decltype(Endpoint::address);

constexpr std::array<char, 8> kMagic{'H', 'B', 'C', 'L', 'U', 'S', 'T', 'R'};
constexpr std::uint32_t kPositionalFormat = 1;
constexpr std::uint32_t kJoinedFormat = 3;
// Its content is that of format 2, but every program that reads it keeps the fields that it does not know.
constexpr std::uint32_t kFormat = 4;
// The same, with names dropped. Its signature is that of its content's NameSeal.
constexpr std::uint32_t kDroppedFormat = 5;
// While DNS is down each batch waits out one time-out. More at once take more threads.
constexpr std::size_t kLookupsAtOnce = 128;

// The signature stands in for a checksum.
struct Envelope {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kFormat;
  wire::Signature signature{};
  ByteView content;

  // So that the signature covers the format too.
  std::string purpose() const {
    return format == kPositionalFormat ? "cluster file" : fmt::format("cluster file {}", format);
  }
  void fields(auto& io) { io(magic, format, signature, Bytes(content.begin(), content.end())); }
  void fields(Reader& io) {
    io(magic, format, signature);
    content = io.take(io.varint());
  }
};

// No node can sign, so rival files travel together, each under its own signature. The first rules.
struct Joined {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format = kJoinedFormat;
  std::vector<Envelope> parts;

  void fields(auto& io) { io(magic, format, parts); }
};

// Never empty.
std::vector<Envelope> parts_of(ByteView bytes) {
  Joined file;
  Reader start(bytes);
  start(file.magic, file.format);
  if (start.ok() && file.magic == kMagic) {
    if (file.format < kPositionalFormat || file.format > kDroppedFormat)
      throw Error("a cluster file of format {}, and this program reads up to {}", file.format,
                  kDroppedFormat);
    if (file.format == kJoinedFormat) {
      file = decode<Joined>(bytes).value_or(Joined{});
    } else if (auto envelope = decode<Envelope>(bytes)) {
      file.parts.push_back(*envelope);
    }
  }
  const auto is_known = [](const Envelope& part) {
    return part.magic == kMagic && part.format <= kDroppedFormat;
  };
  if (file.parts.empty() || !std::ranges::all_of(file.parts, is_known))
    throw Error("not a cluster file, or cut short");
  return std::move(file.parts);
}

std::span<const NameSeal::Hashed> dropped_from(const Content& content) {
  return content.seal ? std::span(content.seal->dropped) : std::span<const NameSeal::Hashed>{};
}

Content content_of(const Envelope& envelope, std::shared_ptr<const Bytes> file,
                   const wire::PublicKey& authority, const Cluster* earlier) {
  if (!(envelope.format == kDroppedFormat
            ? is_sealed_by(authority, envelope.content, envelope.signature)
            : wire::verify(authority, envelope.purpose(), envelope.content, envelope.signature)))
    throw Error("damaged, or signed by another cluster's authority");
  auto content = envelope.format == kPositionalFormat
                     ? released::decode_cluster(envelope.content)
                     : decode_content(envelope.content, std::move(file), earlier);
  if (!content) throw Error("signed, but written by another version of harborline");
  for (const NameSeal::Hashed& dropped : dropped_from(*content)) {
    if (dropped.had_only_defaults) content->cluster.erased_as_default.insert(dropped.vehicle);
  }
  return std::move(*content);
}

Bytes file_of(const std::vector<Envelope>& parts) {
  return parts.size() == 1 ? encode(parts.front()) : encode(Joined{.parts = parts});
}

bool is_fuller(const Envelope& one, const Content& its, const Envelope& other, const Content& others) {
  const std::size_t dropped = dropped_from(its).size();
  if (dropped != dropped_from(others).size()) return dropped < dropped_from(others).size();
  return std::ranges::lexicographical_compare(one.content, other.content);
}

// The one that rules, and then each that revokes more than those before it.
Bytes joined(const ClusterFile& own, const ClusterFile& other) {
  std::map<std::pair<std::uint64_t, wire::Signature>, std::pair<Envelope, Content>, std::greater<>> by_rank;
  for (const ClusterFile* file : {&own, &other}) {
    for (const Envelope& part : parts_of(*file->bytes)) {
      Content content = content_of(part, file->bytes, own.cluster->authority, own.cluster.get());
      const std::pair rank{content.cluster.version, content.seal ? content.seal->signature : part.signature};
      // Of two copies, the one with more names, which are dropped again only if the whole bears that out.
      const auto known = by_rank.find(rank);
      if (known == by_rank.end() || is_fuller(part, content, known->second.first, known->second.second))
        by_rank.insert_or_assign(rank, std::pair(part, std::move(content)));
    }
  }
  Joined file;
  Cluster& ruling = by_rank.begin()->second.second.cluster;
  ruling.city = own.cluster->city;  // Any has the number of regions.
  for (auto& [rank, part] : by_rank) {
    if (!file.parts.empty()) {
      if (has_revocations_of(ruling, part.second.cluster)) continue;
      take_revocations(ruling, part.second.cluster);
    }
    file.parts.push_back(part.first);
  }
  return file_of(file.parts);
}

// Nothing if no part has a name that can be dropped.
std::optional<Bytes> without_erased_names(const ClusterFile& file) {
  if (!file.cluster->has_erased_name) return std::nullopt;
  std::vector<Envelope> parts = parts_of(*file.bytes);
  const std::set<VehicleId> erased = erased_in(*file.cluster);
  std::deque<Bytes> contents;
  for (Envelope& part : parts) {
    const auto seal = content_of(part, file.bytes, file.cluster->authority, file.cluster.get()).seal;
    auto left = seal ? without_names(part.content, erased, file.cluster->authority) : std::nullopt;
    if (!seal || !left) continue;
    part = {.format = kDroppedFormat,
            .signature = seal->signature,
            .content = contents.emplace_back(std::move(*left))};
  }
  return contents.empty() ? std::nullopt : std::optional(file_of(parts));
}

std::optional<Address> look_up(const std::string& host, int flags, const Endpoint& known = {},
                               bool is_sound = false) {
  // IPv4 comes first, since a name often has an IPv6 address that nothing routes.
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo wanted{.ai_flags = flags, .ai_family = family};
    addrinfo* found = nullptr;
    const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &found);
    // A name server that fails has not said that the IPv4 address is gone.
    if (error != 0 && is_ipv4(known) && !contains(std::array{EAI_NONAME, EAI_NODATA, EAI_ADDRFAMILY}, error))
      break;
    if (error != 0) continue;
    Address address = endpoint_of(*found->ai_addr).address;
    for (const addrinfo* other = found; other != nullptr; other = other->ai_next) {
      if (is_sound && endpoint_of(*other->ai_addr).address == known.address) address = known.address;
    }
    freeaddrinfo(found);
    return address;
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

// With the vehicles that are dropped from the part that rules.
std::pair<ClusterFile, std::set<VehicleId>> open_parts(Bytes bytes, const wire::PublicKey& authority,
                                                       const Cluster* previous) {
  bytes.shrink_to_fit();
  const auto file = std::make_shared<const Bytes>(std::move(bytes));
  const std::vector<Envelope> parts = parts_of(*file);
  Content content = content_of(parts.front(), file, authority, previous);
  std::set<VehicleId> dropped;
  for (const NameSeal::Hashed& each : dropped_from(content)) dropped.insert(each.vehicle);
  auto cluster = std::make_shared<Cluster>(std::move(content.cluster));
  cluster->authority = authority;
  cluster->sensor_model = judge::parse_sensor_model(content.sensor_model_json, "its sensor model");
  cluster->sensor_model.hold_all_flags = cluster->hold_all_flags;
  const bool same_map = previous != nullptr && previous->city->plan() == content.plan;
  cluster->city = same_map ? previous->city : std::make_shared<const City>(content.plan);
  for (const Envelope& rival : std::span(parts).subspan(1))
    take_revocations(*cluster, content_of(rival, file, authority, previous).cluster);
  const std::set<VehicleId> erased = erased_in(*cluster);
  const auto names_one = [&](const Envelope& part) {
    return part.format == kDroppedFormat ||
           names_any(content_of(part, file, authority, previous).cluster, erased);
  };
  cluster->has_erased_name = parts.size() == 1 ? names_any(*cluster, erased)
                                               : !erased.empty() && std::ranges::any_of(parts, names_one);
  give_known_addresses(*cluster, previous);
  Edition edition{cluster->version};
  crypto_generichash(edition.digest.data(), edition.digest.size(), file->data(), file->size(), nullptr, 0);
  cluster->origin = file;
  return {{cluster->origin, cluster, edition}, dropped};
}

}  // namespace

Bytes sign_cluster(Cluster cluster, const wire::SigningKey& authority) {
  for (Node& node : cluster.nodes) {
    if (node.is_revoked() && !node.is_skipped()) cluster.dismissals.try_emplace(node.key);
    sign_successions(cluster, node, authority);
    node.warrant = node.is_revoked() ? std::nullopt : std::optional(warrant_for(node.key, authority));
  }
  for (auto& [key, signature] : cluster.dismissals) signature = wire::dismiss(authority, key).signature;
  sign_endings(cluster, authority);
  Envelope origin = cluster.origin ? parts_of(*cluster.origin).front() : Envelope{};
  if (origin.format == kPositionalFormat) origin.content = {};
  Bytes content = encode_content(cluster, origin.content);
  if (cluster.format >= kFormatOfSeals) seal_names(content, authority);
  Envelope envelope{.content = content};
  envelope.signature = authority.sign(envelope.purpose(), envelope.content);
  return encode(envelope);
}

bool begins_as_cluster_file(std::istream& file) {
  std::array<char, kMagic.size()> start{};
  return file.read(start.data(), start.size()) && start == kMagic;
}

bool is_dismissal(const wire::Signature& dismissal, const wire::PublicKey& key,
                  const wire::PublicKey& authority) {
  return wire::Dismissal{key, dismissal}.is_signed_by(authority);
}

// Anyone can drop a name, so the file must bring the erasure too.
ClusterFile open_cluster(Bytes bytes, const wire::PublicKey& authority, const Cluster* previous) {
  auto [file, dropped] = open_parts(std::move(bytes), authority, previous);
  if (dropped.empty()) return file;
  for (const Erasure& erasure : erasures_in(*file.cluster)) dropped.erase(erasure.vehicle);
  if (!dropped.empty()) throw Error("it lacks the name of a vehicle that it does not show to be erased");
  return file;
}

std::optional<std::string> fault_in_format(const Cluster& cluster) {
  const Formats spoken = spoken_formats();
  if (spoken.has(cluster.format)) return std::nullopt;
  return fmt::format("format {} is in force in this cluster, and this program speaks {}: {}",
                     to_string(cluster.format), to_string(spoken),
                     cluster.format > spoken.newest ? "install a later release"
                                                    : "finish the upgrade to an earlier release first");
}

ClusterFile join(const ClusterFile& own, const ClusterFile& other) {
  if (own.edition == other.edition) return own;
  const auto& [earlier, later] = std::minmax(
      own, other,
      [](const ClusterFile& left, const ClusterFile& right) { return left.edition < right.edition; });
  const ClusterFile both =
      earlier.edition.version < later.edition.version && can_do_without(*later.cluster, *earlier.cluster)
          ? later
          : open_cluster(joined(own, other), own.cluster->authority, own.cluster.get());
  auto nameless = without_erased_names(both);
  return nameless ? open_cluster(std::move(*nameless), own.cluster->authority, both.cluster.get()) : both;
}

ClusterFile without_rivals(const ClusterFile& file) {
  return open_parts(encode(parts_of(*file.bytes).front()), file.cluster->authority, file.cluster.get()).first;
}

std::vector<Node> resolved(std::vector<Node> nodes, const std::function<bool(NodeId)>& only,
                           const std::function<bool(NodeId)>& is_sound) {
  std::vector<std::future<void>> lookups;  // Each waits for its thread as it is destroyed.
  for (Node& node : nodes) {
    if (node.is_revoked() || (only && !only(node.id))) continue;
    if (const auto spelled_out = look_up(node.host, AI_NUMERICHOST)) {
      node.endpoint.address = *spelled_out;
      continue;
    }
    if (lookups.size() == kLookupsAtOnce) lookups.clear();
    lookups.push_back(std::async(std::launch::async, [&node, &is_sound] {
      node.endpoint.address =
          look_up(node.host, 0, node.endpoint, is_sound && is_sound(node.id)).value_or(node.endpoint.address);
    }));
  }
  lookups.clear();
  return nodes;
}

ClusterFile resolve_hosts(const ClusterFile& file, const std::function<bool(NodeId)>& only,
                          const std::function<bool(NodeId)>& is_sound) {
  std::vector<Node> nodes = resolved(file.cluster->nodes, only, is_sound);
  if (std::ranges::equal(nodes, file.cluster->nodes, {}, &Node::endpoint, &Node::endpoint)) return file;
  auto cluster = std::make_shared<Cluster>(*file.cluster);
  cluster->nodes = std::move(nodes);
  return {file.bytes, std::move(cluster), file.edition, file.change};
}

}  // namespace harborline::cluster
