// What the cluster file says: the nodes, the map, who may operate and report, and settings. No I/O.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/format.h"
#include "city/city.h"
#include "cluster/enrolments.h"
#include "cluster/gateway.h"
#include "cluster/placement.h"
#include "cluster/role.h"
#include "cluster/withdrawals.h"
#include "judge/sensor_model.h"
#include "wire/certificate.h"
#include "wire/messages.h"

namespace harborline::cluster {

enum class Standing : std::uint8_t {
  kActive,
  kDrained,  // It still talks to the others, and is given no regions.
  kRevoked,  // Its key opens no link.
  kLast = kRevoked,
};

struct Node {
  NodeId id{};
  std::string name;
  Endpoint endpoint;  // UDP for vehicles and TCP for links. The address is zeros until `host` resolves.
  wire::PublicKey key{};
  std::string host;
  std::uint16_t metrics_port = 0;
  Standing standing = Standing::kActive;
  std::vector<wire::Signature> successions{};  // The authority's, if it replaced others. See succession.h.
  std::string zone;    // Nodes of one zone may all fail together. Empty if it has none.
  std::string heir{};  // The name that a restore gave its place to.
  std::vector<wire::Signature> wide_successions{};
  std::optional<wire::Signature> warrant{};  // See warrant.h. 0.6.0 gives none.

  const std::string& heirs_name() const { return heir.empty() ? name : heir; }
  bool is_revoked() const { return standing == Standing::kRevoked; }
  // No node: a restore has skipped this id, which a node that it knew nothing of may have had.
  bool is_skipped() const { return is_revoked() && name.empty(); }
  bool is_resolved() const { return endpoint.address != Endpoint{}.address; }
  bool has_address_of(const Node& other) const {
    return (host == other.host && endpoint.port == other.endpoint.port) ||
           (is_resolved() && endpoint == other.endpoint);
  }
  wire::Contact contact() const { return {id, endpoint, key}; }
};

struct Operator {
  std::string name;
  wire::PublicKey key{};
  Role role = Role::kAdministrator;
};

// A change that the authority signed, for the audit.
struct Act {
  std::uint64_t version = 0;  // Of the cluster file that made it.
  WallTime time;
  std::string operator_name;
  std::string kind;     // Such as "rekey" or "node_replaced".
  std::string subject;  // The name of the vehicle, node, operator, make or group.
  std::string detail;
  // If it brings a node, the StatusReply::starts of those that were then a region's only member.
  std::vector<Instant> sole_members_starts;
  std::optional<VehicleId> nameless{};  // In place of the name of a vehicle that is erased.

  auto operator<=>(const Act&) const = default;
};

// To build one in memory, set `city` and `nodes`, and call place_regions.
struct Cluster {
  std::uint64_t version = 1;
  std::uint32_t map_generation = 0;  // Rises with each new map.
  std::shared_ptr<const City> city;
  judge::SensorModel sensor_model;
  wire::PublicKey authority{};
  std::vector<Node> nodes;  // In rising order of id. Revoked ones stay, so that no id is used twice.
  std::vector<Operator> operators;
  Placement placement;
  // The enrolments so far. One here outranks the vehicle's certificate, and any directory's registry.
  Enrolments vehicles;
  // Of every certificate issued to those. A node admits these whatever a flood of false ones costs it.
  absl::btree_set<wire::Fingerprint> certificates;
  // For each vehicle that was ever revoked or rekeyed, the one key that still speaks for it, if any. Naming
  // the good key shuts out every other, including those of which no record is left.
  std::map<VehicleId, std::optional<wire::PublicKey>> sole_keys;
  std::set<std::pair<VehicleId, wire::PublicKey>> revoked_keys;  // Format 1 named the bad keys instead.
  // The vehicles whose enrolled key is one of those. It shuts out only gateways, since the enrolment may be
  // old.
  std::set<VehicleId> shown_revoked;
  // For each revoked key of a node or operator, the authority's word to its holder, who is told nothing else.
  // In a draft the signature is blank.
  std::map<wire::PublicKey, wire::Signature> dismissals;
  // Of those, the nodes that were shut out only because a rival file gave their place to another. Nobody has
  // signed that, so they may be shown the files themselves. It is not stored.
  std::set<wire::PublicKey> displaced;
  bool hold_all_flags = false;  // No flag is worked off by evidence.
  std::map<MakeId, std::string> trial_makes;
  std::map<GroupId, std::string> trial_groups;
  std::vector<Act> history;        // Oldest first. It may lack enrolments, which `whole_history` has.
  std::vector<Bytes> packed_acts;  // Those enrolments, compressed, since no node needs them.
  // The one in force. It never falls.
  Format format = spoken_formats().newest;
  // The file that it was read from. The fields there that this program does not know are signed again.
  std::shared_ptr<const Bytes> origin;
  std::map<wire::PublicKey, Gateway> gateways;  // Revoked ones stay, so that no rival file brings one back.
  std::uint64_t ledger_entries = 0;  // Of the authority's ledger of pseudonyms, so that an old copy shows.
  Withdrawals withdrawals;
  // The erased vehicles whose enrolment had only defaults. A rekeying must be told that of any other.
  std::set<VehicleId> erased_as_default;
  // It was signed with the name of a vehicle that is erased. Unless the file's format lets that be dropped,
  // it is still there, and it may be in the authority's directory until that signs again. It is not stored.
  bool has_erased_name = false;
  std::uint32_t incarnation = 0;                // Rises with each restore from a backup.
  std::map<WallTime, wire::Signature> endings;  // See ending.h. 0.6.0 gives none.

  // Brings `placement` in line with the city and the active nodes, moving as little as it can.
  void place_regions();

  const Node* find(NodeId id) const;
  // Of the nodes that are not revoked.
  const Node* find(std::string_view name) const;
  // The same, but throws Error.
  const Node& named(std::string_view name) const;
  // The node or operator that holds this key, unless it is revoked.
  const Node* node_with(const wire::PublicKey& key) const;
  const Operator* operator_with(const wire::PublicKey& key) const;
  // Zeros if there is no such operator.
  wire::PublicKey key_of_operator(std::string_view name) const;
  // For logs and messages, so it copes with an id that only a newer cluster file has.
  std::string name_of(NodeId id) const;
  std::vector<NodeId> active_nodes() const;
  // Those of the nodes that are not revoked, in order of name.
  std::vector<std::string> zones() const;
  // It numbers the zones in that order.
  Layout layout() const;
  // The leader, two active followers, two standbys and a spare. Empty if the city has no such region.
  std::vector<NodeId> preferred_nodes(RegionId region) const;
  // The regions that the node should lead or follow, in rising order.
  std::vector<RegionId> regions_of(NodeId node) const;
  // The region's preferred leader, active followers and standbys.
  std::vector<NodeId> members_of(RegionId region) const;
  std::vector<wire::Contact> contacts_of(RegionId region) const;
  // Of any enrolled sensor.
  float longest_range_m() const { return vehicles.longest_range_m(); }
  // It is revoked, and has not been rekeyed since.
  bool has_no_key(VehicleId vehicle) const;
  bool is_revoked(VehicleId vehicle, const wire::PublicKey& key) const;
  // Who the certificate's holder is today, or nothing if its key is revoked. It checks no signature.
  std::optional<Identity> holder_of(const wire::Certificate& certificate) const;
};

}  // namespace harborline::cluster
