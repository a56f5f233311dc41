// Revocations only accumulate. A directory that was restored from a backup can sign a file that does not
// descend from the newest. Only one of the two can rule, and it takes over what the other revoked, and
// the nodes that it listed.
#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

inline constexpr const char* kEnrolled = "enrol";
inline constexpr const char* kGatewayWidened = "gateway_widened";  // Its detail is the vehicle.
inline constexpr const char* kGatewayAdded = "gateway_added";
inline constexpr const char* kGatewayChanged = "gateway_changed";
inline constexpr const char* kOperatorAdded = "operator_added";
inline constexpr const char* kNodeAdded = "node_added";
inline constexpr const char* kNodeRestored = "node_restored";
// The kinds of act that shut out a key, or take powers from it.
inline constexpr const char* kRekey = "rekey";
inline constexpr const char* kVehicleRevoked = "vehicle_revoked";
inline constexpr const char* kOperatorRevoked = "operator_revoked";
inline constexpr const char* kGatewayRevoked = "gateway_revoked";
inline constexpr const char* kGatewayNarrowed =
    "gateway_narrowed";  // Its detail is the vehicle that it lost.
inline constexpr const char* kNodeRevoked = "node_revoked";
inline constexpr const char* kNodeReplaced = "node_replaced";
inline constexpr const char* kClusterRestored = "cluster_restored";
inline constexpr const char* kVehicleErased = "vehicle_erased";
inline constexpr const char* kRoleSet = "role_set";

// The vehicle that it is about, if any.
std::optional<VehicleId> vehicle_of(const Act& act);
// With that vehicle's id in place of its name and details.
Act without_name(Act act);

// Those that no rekeying has admitted since.
std::set<VehicleId> erased_in(const Cluster& cluster);
struct Erasure {
  VehicleId vehicle{};
  std::uint64_t version = 0;
  WallTime before = WallTime::max();  // If it has been admitted again, what was recorded from then on stays.

  bool operator==(const Erasure&) const = default;
};
// Each vehicle's latest.
std::vector<Erasure> erasures_in(const Cluster& cluster);
// Their times, for the vehicles that have been admitted again.
std::map<VehicleId, WallTime> readmitted_in(const Cluster& cluster);
// Takes out erased vehicles' enrolments, and their names from the history.
void forget_erased(Cluster& cluster);

// Whether the enrolments or the unpacked history have the name of any of these.
bool names_any(const Cluster& cluster, const std::set<VehicleId>& vehicles);

// And knows its nodes, as it does if it descends from `other`.
bool has_revocations_of(const Cluster& cluster, const Cluster& other);
// The same, but if `other` lacks an erasure, acts that would change nothing are passed over, since their file
// would bring the name back.
bool can_do_without(const Cluster& cluster, const Cluster& other);

// Their acts join the history too. A vehicle that each revoked or rekeyed without knowing of the other is
// left with no key, since either key may be the stolen one. But no act that a restore lost undoes one that
// was made after that restore.
void take_revocations(Cluster& cluster, const Cluster& other);

}  // namespace harborline::cluster
