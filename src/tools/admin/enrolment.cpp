#include "admin/enrolment.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "base/progress.h"

namespace harborline::admin {
namespace {

// Percent-encoded, so that no name reaches outside the folder or hides in it.
std::string file_name_of(std::string_view name) {
  std::string text;
  for (const char letter : name) {
    const bool plain =
        absl::ascii_isalnum(letter) || (!text.empty() && (letter == '-' || letter == '_' || letter == '.'));
    text += plain ? std::string(1, letter) : fmt::format("%{:02X}", static_cast<unsigned char>(letter));
  }
  return text + ".key";
}

Application as_enrolled(Application vehicle, cluster::Registry& registry) {
  vehicle.name = registry.name_as_enrolled(vehicle.name);
  if (vehicle.group) vehicle.group = registry.group_as_enrolled(*vehicle.group);
  return vehicle;
}

// The record comes first, so that no credentials exist that `revoke` doesn't know of.
std::vector<Issued> issue(cluster::Registry& registry, const cluster::Issuer& issuer,
                          const std::vector<cluster::Enrolment>& enrolments,
                          const std::filesystem::path& folder) {
  for (const cluster::Enrolment& enrolment : enrolments) {
    if (registry.find(vehicle_id(enrolment.name)) != enrolment) registry.record(enrolment);
  }
  registry.sync();
  std::vector<Issued> issued;
  Progress progress;
  for (const cluster::Enrolment& enrolment : enrolments) {
    issued.push_back({enrolment, folder / file_name_of(enrolment.name)});
    wire::write_credentials(issued.back().file, issuer.credentials_of(enrolment));
    progress.show("wrote {} of {} vehicles' credentials", issued.size(), enrolments.size());
  }
  return issued;
}

}  // namespace

std::vector<Issued> enrol(const cluster::Directory& directory, const std::vector<Application>& vehicles,
                          const std::filesystem::path& folder) {
  const auto cluster = directory.cluster_file().cluster;
  const cluster::Issuer issuer(directory.authority(), cluster);
  cluster::Registry registry(directory);
  std::vector<cluster::Enrolment> enrolments;
  for (const Application& given : vehicles) {
    const Application vehicle = as_enrolled(given, registry);
    const VehicleId id = vehicle_id(vehicle.name);
    const auto known = registry.find(id);
    enrolments.push_back(vehicle.applied_to(known.value_or(cluster::Enrolment{})));
    if (!known) continue;
    // Its old certificate would stay valid beside the new one.
    if (*known != enrolments.back())
      throw Error("{}\"{}\" is enrolled with another group or profile: use `rekey`", vehicle.origin,
                  vehicle.name);
    if (cluster->is_revoked(id, issuer.key_of(*known).public_key()))
      throw Error("{}\"{}\" is revoked: use `rekey` to admit it again", vehicle.origin, vehicle.name);
  }
  std::filesystem::create_directories(folder);
  return issue(registry, issuer, enrolments, folder);
}

std::vector<cluster::Enrolment> revoke_vehicles(Publication& next, const std::vector<Application>& vehicles) {
  const cluster::Issuer issuer(next.directory().authority(), next.before().cluster);
  cluster::Registry registry(next.directory());
  std::vector<cluster::Enrolment> enrolments;
  for (const Application& vehicle : vehicles) {
    const VehicleId id = vehicle_id(registry.name_as_enrolled(vehicle.name));
    const auto known = registry.find(id);
    if (!known) throw Error("{}no vehicle named \"{}\" is enrolled", vehicle.origin, vehicle.name);
    next.draft().revoke(id, issuer.key_of(*known).public_key());
    enrolments.push_back(*known);
  }
  return enrolments;
}

Rekeyed rekey(const cluster::Directory& directory, const std::vector<Application>& vehicles,
              const std::filesystem::path& folder) {
  Publication next(directory);
  std::vector<cluster::Enrolment> enrolments = revoke_vehicles(next, vehicles);
  cluster::Registry registry(directory);
  for (std::size_t index = 0; index < vehicles.size(); ++index) {
    enrolments[index] = as_enrolled(vehicles[index], registry).applied_to(enrolments[index]);
    ++enrolments[index].key_number;
  }
  std::filesystem::create_directories(folder);
  // Before the registry moves on, so that an interrupted rekeying leaves no old key in force and forgotten.
  Survey survey = next.publish();
  const cluster::Issuer issuer(directory.authority(), survey.cluster);
  return {issue(registry, issuer, enrolments, folder), std::move(survey)};
}

}  // namespace harborline::admin
