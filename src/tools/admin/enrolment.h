// Giving vehicles their credentials, and taking them away. Each call checks every vehicle before it changes
// any.
#pragma once

#include "admin/application.h"
#include "admin/publication.h"

namespace harborline::admin {

struct Issued {
  cluster::Enrolment enrolment;
  std::filesystem::path file;
};

struct Enrolled {
  std::vector<Issued> issued;
  std::optional<Published> published;
};

// Ends the detail of an act whose group might otherwise pass for one that a gateway gave.
inline constexpr std::string_view kOwnGroup = ", in a group of its own enrolment";

// Those whose present group came with a change of this gateway, and has not been stated for them since.
std::set<VehicleId> grouped_by(const cluster::Gateway* gateway, const cluster::Cluster& cluster);

// Throws Error if writing a key of this kind there would destroy one of another.
void require_no_other_key(const std::filesystem::path& file, std::string_view kind);

// Each laid over what is on record of its vehicle.
std::vector<cluster::Enrolment> enrolments_of(std::vector<Application> vehicles, cluster::Registry& registry);
// Throws Error if a fleet's own gateway has a vehicle of another group.
void require_whole_fleets(const cluster::Cluster& cluster);

// Writes NAME.key in `folder` for each. A vehicle that is enrolled already gets its credentials again, and
// may change its make, station and thinning, which the nodes then apply to the credentials that it has.
Enrolled enrol(const cluster::Directory& directory, const std::vector<Application>& vehicles,
               const std::filesystem::path& folder);

// Publishes the enrolments that only the directory has, so that every operator has their names. Unless most
// nodes answer, they wait for the next publication.
void publish_enrolments(const cluster::Directory& directory);

// It is enrolled, revoked or erased.
bool is_on_record(Publication& next, VehicleId vehicle);
// By its name, or by the id that lists show in place of one. Text that could be either, and fits no
// enrolment, means both.
std::vector<VehicleId> vehicles_meant_by(Publication& next, const std::string& text);

// Shuts out every key that the vehicle was ever given, in the draft. A name that is not on record is taken
// for a slip, unless the risk is accepted.
void revoke_vehicle(Publication& next, const std::string& name, Risk risk);

// Issues new keys, and shuts out all others. A dossier goes by the name, so it is kept.
Enrolled rekey(const cluster::Directory& directory, const std::vector<Application>& vehicles,
               const std::filesystem::path& folder);

}  // namespace harborline::admin
