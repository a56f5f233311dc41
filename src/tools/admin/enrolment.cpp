#include "admin/enrolment.h"

#include <absl/strings/ascii.h>
#include <oneapi/tbb/parallel_for.h>

#include "base/error.h"
#include "base/names.h"
#include "base/progress.h"
#include "base/replace_file.h"
#include "base/whole_number.h"
#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"
#include "model/unbound.h"
#include "wire/key_file.h"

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

// The keys of gateways, and of a cluster's directory, have such names too.
void require_no_other_keys(const std::vector<cluster::Enrolment>& enrolments,
                           const std::filesystem::path& folder) {
  for (const cluster::Enrolment& enrolment : enrolments)
    require_no_other_key(folder / file_name_of(enrolment.name), "vehicle");
}

void record(Publication& next, const std::vector<cluster::Enrolment>& enrolments) {
  cluster::Registry& registry = next.registry();
  for (const cluster::Enrolment& enrolment : enrolments) {
    if (registry.find(vehicle_id(enrolment.name)) != enrolment) registry.record(enrolment);
  }
  if (std::filesystem::exists(next.directory().registry_path())) registry.sync();
}

std::vector<Issued> issue(Publication& next, const std::vector<cluster::Enrolment>& enrolments,
                          const std::filesystem::path& folder) {
  make_folders(folder);
  const cluster::Issuer issuer(next.directory().authority(), next.before().cluster);
  std::vector<Issued> issued;
  issued.reserve(enrolments.size());
  Progress progress;
  for (const cluster::Enrolment& enrolment : enrolments)
    issued.push_back({enrolment, folder / file_name_of(enrolment.name)});
  // Syncs that wait together share the disk's flushes.
  constexpr std::size_t kFilesInAStep = 256;
  for (std::size_t done = 0; done < issued.size(); done += kFilesInAStep) {
    tbb::parallel_for(done, std::min(done + kFilesInAStep, issued.size()), [&](std::size_t index) {
      wire::write_credentials(issued[index].file, issuer.credentials_of(enrolments[index]));
    });
    progress.show_share("writing credentials", done, issued.size());
  }
  return issued;
}

std::set<VehicleId> grouped_by_gateways(const cluster::Cluster& cluster) {
  std::set<VehicleId> vehicles;
  for (const auto& [key, gateway] : cluster.gateways) vehicles.merge(grouped_by(&gateway, cluster));
  return vehicles;
}

}  // namespace

std::set<VehicleId> grouped_by(const cluster::Gateway* gateway, const cluster::Cluster& cluster) {
  if (gateway == nullptr || !gateway->group) return {};
  std::set<std::uint64_t> changes;
  for (const cluster::Act& act : cluster.history) {
    if ((act.kind == cluster::kGatewayAdded || act.kind == cluster::kGatewayChanged) &&
        act.subject == gateway->name)
      changes.insert(act.version);
  }
  std::map<VehicleId, std::uint64_t> joined_in;
  for (const cluster::Act& act : cluster::whole_history(cluster)) {
    const VehicleId vehicle = vehicle_id(act.subject);
    const auto enrolment = gateway->vehicles.contains(vehicle) ? names_in(act) : std::nullopt;
    if (enrolment) joined_in.try_emplace(vehicle, act.version);
    if (enrolment && act.detail.ends_with(kOwnGroup)) joined_in[vehicle] = 0;
    if (enrolment && enrolment->group != gateway->group) joined_in.erase(vehicle);
  }
  std::set<VehicleId> vehicles;
  for (const auto& [vehicle, version] : joined_in) {
    if (changes.contains(version)) vehicles.insert(vehicle);
  }
  return vehicles;
}

void require_no_other_key(const std::filesystem::path& file, std::string_view kind) {
  for (const std::string_view other : {"authority", "operator", "node", "gateway", "vehicle"}) {
    if (other != kind && wire::is_key_file(file, other))
      throw Error("{}: it holds another kind of key, which would be lost: give another --out", file.string());
  }
}

// Two spellings of one group would count as independent witnesses, so each
// group and make takes the first on record, or else the first in the list.
std::vector<cluster::Enrolment> enrolments_of(std::vector<Application> vehicles,
                                              cluster::Registry& registry) {
  FleetSpellings listed;
  std::vector<cluster::Enrolment> enrolments;
  for (Application& vehicle : vehicles) {
    vehicle.name = registry.name_as_enrolled(vehicle.name);
    if (is_unbound(vehicle_id(vehicle.name)))
      throw Error("{}\"{}\" hashes to an id that is kept for unbound senders: rename it", vehicle.origin,
                  vehicle.name);
    const auto known = registry.find(vehicle_id(vehicle.name));
    cluster::Enrolment& enrolment =
        enrolments.emplace_back(vehicle.applied_to(known.value_or(cluster::Enrolment{})));
    enrolment.group = listed.groups.add(registry.group_as_enrolled(enrolment.group));
    enrolment.make = listed.makes.add(registry.make_as_enrolled(enrolment.make));
  }
  return enrolments;
}

void require_whole_fleets(const cluster::Cluster& cluster) {
  for (const auto& [key, gateway] : cluster.gateways) {
    for (const VehicleId vehicle : gateway.vehicles) {
      const cluster::Enrolment enrolment = cluster.vehicles.at(vehicle);
      if (gateway.group && enrolment.group != *gateway.group)
        throw Error(
            "\"{}\" would be of the group \"{}\", and all vehicles of the gateway {} are of \"{}\" unless it "
            "is --independent",
            enrolment.name, enrolment.group, gateway.name, *gateway.group);
    }
  }
}

Enrolled enrol(const cluster::Directory& directory, const std::vector<Application>& vehicles,
               const std::filesystem::path& folder) {
  Publication next(directory);
  const cluster::Issuer issuer(directory.authority(), next.before().cluster);
  const std::vector<cluster::Enrolment> enrolments = enrolments_of(vehicles, next.registry());
  require_no_other_keys(enrolments, folder);
  const std::set<VehicleId> grouped = grouped_by_gateways(next.draft());
  bool any_new = false;
  bool any_changed = false;
  for (std::size_t index = 0; index < vehicles.size(); ++index) {
    const cluster::Enrolment& enrolment = enrolments[index];
    const VehicleId id = vehicle_id(enrolment.name);
    const auto known = next.registry().find(id);
    if (known && (known->group != enrolment.group || known->profile != enrolment.profile))
      throw Error("{}\"{}\" is enrolled with another group or profile: use `rekey`", vehicles[index].origin,
                  enrolment.name);
    if (next.draft().is_revoked(id, issuer.key_of(enrolment).public_key()))
      throw Error("{}\"{}\" is revoked: use `rekey` to admit it again", vehicles[index].origin,
                  enrolment.name);
    const bool adopts_group = vehicles[index].group && grouped.contains(id);
    if (known == enrolment && next.draft().vehicles.contains(id) && !adopts_group) continue;
    (known && known != enrolment ? any_changed : any_new) = true;
    next.draft().vehicles[id] = enrolment;
    next.note(cluster::kEnrolled, enrolment.name,
              description_of(enrolment) + std::string(adopts_group ? kOwnGroup : ""));
  }
  make_folders(folder);
  // A newcomer's certificate says all that a node needs, so with too few nodes in reach its listing can wait
  // for the next version, and can't be made from a stale one.
  std::optional<Published> published;
  if (any_changed || (any_new && reaches_any_node(next.before()) && next.starts_from_newest())) {
    published = next.publish();
  } else {
    next.postpone();
  }
  record(next, enrolments);
  return {issue(next, enrolments, folder), std::move(published)};
}

void publish_enrolments(const cluster::Directory& directory) {
  Publication next(directory);
  if (next.starts_from_newest() && !next.registry().unlisted().empty()) next.publish();
}

bool is_on_record(Publication& next, VehicleId vehicle) {
  return next.registry().find(vehicle) || next.draft().sole_keys.contains(vehicle);
}

std::vector<VehicleId> vehicles_meant_by(Publication& next, const std::string& text) {
  const VehicleId named = vehicle_id(next.registry().name_as_enrolled(text));
  const auto id = text.size() == 2 * sizeof(VehicleId) ? whole_number<std::uint64_t>(text, 16) : std::nullopt;
  if (!id || next.registry().find(named)) return {named};
  if (next.registry().find(VehicleId{*id})) return {VehicleId{*id}};
  return {VehicleId{*id}, named};
}

void revoke_vehicle(Publication& next, const std::string& name, Risk risk) {
  const std::string spelled = next.registry().name_as_enrolled(name);
  for (const VehicleId vehicle : vehicles_meant_by(next, name)) {
    const auto enrolment = next.registry().find(vehicle);
    if (risk == Risk::kRefuse && !enrolment)
      throw Error("no vehicle named \"{}\" is enrolled. If its record is lost, give --force", name);
    next.draft().sole_keys[vehicle] = std::nullopt;
    if (enrolment || vehicle == vehicle_id(spelled)) {
      next.note(cluster::kVehicleRevoked,
                vehicle == vehicle_id(spelled) ? spelled : next.registry().name_of(vehicle));
    } else {
      next.note(cluster::kVehicleRevoked, "").nameless = vehicle;
    }
  }
}

Enrolled rekey(const cluster::Directory& directory, const std::vector<Application>& vehicles,
               const std::filesystem::path& folder) {
  Publication next(directory);
  const cluster::Issuer issuer(directory.authority(), next.before().cluster);
  std::vector<cluster::Enrolment> enrolments = enrolments_of(vehicles, next.registry());
  require_no_other_keys(enrolments, folder);
  const std::set<VehicleId> erased = cluster::erased_in(next.draft());
  const std::set<VehicleId> grouped = grouped_by_gateways(next.draft());
  for (std::size_t index = 0; index < vehicles.size(); ++index) {
    cluster::Enrolment& enrolment = enrolments[index];
    const VehicleId id = vehicle_id(enrolment.name);
    if (!is_on_record(next, id))
      throw Error("{}no vehicle named \"{}\" is enrolled", vehicles[index].origin, enrolment.name);
    const bool is_known =
        next.registry().find(id) || (erased.contains(id) && next.draft().erased_as_default.contains(id));
    if (!is_known && !(vehicles[index].group && vehicles[index].make)) {
      throw Error(
          "{}the enrolment of \"{}\" was {}. Give --group and --make, with \"\" for none, and its station, "
          "thinning and sensor profile unless they are the defaults",
          vehicles[index].origin, enrolment.name, erased.contains(id) ? "erased" : "lost");
    }
    // Drawn and not counted, since a count restored from a backup would give an old key again.
    enrolment.key_number = static_cast<std::uint32_t>(wire::random_number());
    next.draft().sole_keys[id] = issuer.key_of(enrolment).public_key();
    next.draft().vehicles[id] = enrolment;
    const bool adopts_group = vehicles[index].group && grouped.contains(id);
    next.note(cluster::kRekey, enrolment.name,
              description_of(enrolment) + std::string(adopts_group ? kOwnGroup : ""));
  }
  require_whole_fleets(next.draft());
  // The new keys are on disk before the old ones are shut out, and wait aside until then.
  next.require_newest();
  const std::filesystem::path aside = folder / ".rekeyed";
  std::vector<Issued> issued = issue(next, enrolments, aside);
  next.once_stored([&] {
    for (Issued& each : issued) {
      const std::filesystem::path waiting = std::exchange(each.file, folder / each.file.filename());
      move_secret(waiting, each.file);
    }
    std::filesystem::remove_all(aside);
    sync_path(folder);
  });
  Published published = next.publish();
  record(next, enrolments);
  return {std::move(issued), std::move(published)};
}

}  // namespace harborline::admin
