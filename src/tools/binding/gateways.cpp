#include "binding/gateways.h"

#include "admin/addresses.h"
#include "admin/enrolment.h"
#include "base/counted.h"
#include "base/replace_file.h"
#include "binding/bind.h"
#include "broadcast/road_places.h"
#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"
#include "roster/channels.h"
#include "wire/key_file.h"

namespace harborline::binding {
namespace {

cluster::Gateway* gateway_named(cluster::Cluster& cluster, const std::string& name) {
  for (auto& [key, gateway] : cluster.gateways) {
    if (gateway.name == name && !gateway.is_revoked) return &gateway;
  }
  return nullptr;
}

constexpr const char* kIndependent = "each of the group that it is enrolled in";

// By default its successor would make one witness of a whole city, and a name alone must not pass trust on.
void require_choice_of_groups(const GatewayApplication& application, const cluster::Cluster& cluster) {
  if (application.independent || application.group || application.senders.empty()) return;
  const auto last =
      std::find_if(cluster.history.rbegin(), cluster.history.rend(), [&](const cluster::Act& act) {
        return (act.kind == cluster::kGatewayAdded || act.kind == cluster::kGatewayChanged) &&
               act.subject == application.name;
      });
  if (last != cluster.history.rend() && last->detail.ends_with(kIndependent))
    throw Error("the revoked gateway {} was --independent: give that again, or --group", application.name);
}

std::optional<std::string> group_for(const GatewayApplication& application, const cluster::Gateway* before,
                                     std::span<const cluster::Enrolment> enrolments) {
  if (application.independent || application.group) return application.group;
  if (before != nullptr) return before->group;
  const auto grouped = std::ranges::find_if_not(enrolments, &std::string::empty, &cluster::Enrolment::group);
  return grouped == enrolments.end() ? application.name : grouped->group;
}

// A group that the gateway gave is the gateway's to change. Any other takes a `rekey`, as it does in `enrol`.
void enrol(admin::Publication& next, const admin::Application& application, cluster::Enrolment enrolment,
           const std::optional<std::string>& old_group, const std::optional<std::string>& new_group) {
  const VehicleId id = vehicle_id(enrolment.name);
  const auto known = next.registry().find(id);
  if (!application.group && enrolment.group == old_group) enrolment.group.clear();
  const bool has_own_group = !enrolment.group.empty();
  if (!has_own_group) enrolment.group = new_group.value_or("");
  const bool keeps_group = known && !known->group.empty() && known->group != old_group;
  if (known && ((keeps_group && known->group != enrolment.group) || known->profile != enrolment.profile))
    throw Error("{}\"{}\" is enrolled with another group or profile: use `rekey`", application.origin,
                enrolment.name);
  if (std::exchange(next.draft().vehicles[id], enrolment) != enrolment || (has_own_group && old_group))
    next.note(cluster::kEnrolled, enrolment.name,
              admin::description_of(enrolment) + std::string(has_own_group ? admin::kOwnGroup : ""));
}

// Enrolments that have waited for a publication go out with this one.
void mark_postponed(cluster::Cluster& draft) {
  for (cluster::Act& act : draft.history) {
    const auto enrolment = act.version > draft.version ? admin::names_in(act) : std::nullopt;
    if (enrolment && !enrolment->group.empty() && !act.detail.ends_with(admin::kOwnGroup))
      act.detail += admin::kOwnGroup;
  }
}

void note_changes(admin::Publication& next, const cluster::Gateway* before, const cluster::Gateway& gateway) {
  next.note(before == nullptr ? cluster::kGatewayAdded : cluster::kGatewayChanged, gateway.name,
            description_of(gateway));
  if (!gateway.group && (before == nullptr || before->group)) next.note("gateway_independent", gateway.name);
  const auto note_each = [&](const char* kind, const std::set<VehicleId>& some,
                             const std::set<VehicleId>& less) {
    for (const VehicleId vehicle : some) {
      if (!less.contains(vehicle)) next.note(kind, gateway.name, next.draft().vehicles.at(vehicle).name);
    }
  };
  const std::set<VehicleId> had = before != nullptr ? before->vehicles : std::set<VehicleId>{};
  note_each(cluster::kGatewayWidened, gateway.vehicles, had);
  note_each(cluster::kGatewayNarrowed, had, gateway.vehicles);
}

std::vector<roster::Road> roads_of(const City& city) {
  std::vector<roster::Road> roads;
  for (std::uint32_t index = 0; index < city.segments().size(); ++index) {
    const auto post = broadcast::listening_place(city, SegmentId{index});
    if (!post) continue;
    const Segment& segment = city.segments()[index];
    roster::Road& road = roads.emplace_back(roster::Road{segment.name, {}, city.plane().to_lat_lon(*post)});
    for (const Vec2 corner : segment.line) road.line.push_back(city.plane().to_lat_lon(corner));
  }
  return roads;
}

}  // namespace

AddedGateway add_gateway(const cluster::Directory& directory, const GatewayApplication& application,
                         const std::filesystem::path& folder) {
  admin::require_plain_name(application.name);
  if (const auto& group = application.group;
      group && (unless_placeholder(*group).empty() || fault_in_names(application.name, *group, {})))
    throw Error("--group needs a name that `enrol` would take");
  const std::filesystem::path key_file = folder / (application.name + ".key");
  if (std::filesystem::exists(key_file) && !wire::is_key_file(key_file, "gateway"))
    throw Error("{}: it is no gateway's key, and would be lost: give another --out", key_file.string());
  admin::Publication next(directory);
  next.require_newest();
  const Ledger ledger(directory.ledger_path());
  require_latest(ledger, next, admin::Risk::kRefuse);
  take_withdrawals(ledger, next.draft());

  std::vector<admin::Application> vehicles;
  std::ranges::transform(application.senders, std::back_inserter(vehicles), &convert::Sender::application);
  const std::vector<cluster::Enrolment> enrolments = admin::enrolments_of(vehicles, next.registry());
  const cluster::Gateway* before = gateway_named(next.draft(), application.name);
  if (before == nullptr) require_choice_of_groups(application, next.draft());
  cluster::Gateway gateway{
      application.name,
      before != nullptr ? before->key_number : static_cast<std::uint32_t>(wire::random_number()),
      group_for(application, before, enrolments)};
  if (gateway.group) gateway.group = next.registry().group_as_enrolled(*gateway.group);

  const wire::SigningKey authority = directory.authority();
  const cluster::Issuer issuer(authority, next.before().cluster);
  const wire::SecretKey secret = issuer.key_of_gateway(gateway);
  roster::GatewayKey key{gateway.name,
                         secret,
                         secret.public_key(),
                         wire::certify_gateway(authority, secret.public_key()),
                         authority.public_key(),
                         issuer.seeds_from(gateway.key_number),
                         {},
                         roads_of(*next.draft().city)};
  const std::set<VehicleId> grouped = admin::grouped_by(before, next.draft());
  mark_postponed(next.draft());
  const std::optional<std::string> old_group = before != nullptr ? before->group : std::nullopt;
  for (std::size_t index = 0; index < enrolments.size(); ++index) {
    const cluster::Enrolment& enrolment = enrolments[index];
    const convert::Sender& sender = application.senders[index];
    const VehicleId id = vehicle_id(enrolment.name);
    if (next.draft().has_no_key(id))
      throw Error("{}\"{}\" is revoked: use `rekey` to admit it again", vehicles[index].origin,
                  enrolment.name);
    enrol(next, vehicles[index], enrolment, grouped.contains(id) ? old_group : std::nullopt, gateway.group);
    gateway.vehicles.insert(id);
    key.members.push_back({enrolment.name, sender.outfit, enrolment.thinned, sender.topics, sender.addresses,
                           sender.station_ids});
    key.members.back().outfit.station = enrolment.station;
  }
  const roster::Channels unambiguous(key.members);
  note_changes(next, before, gateway);
  next.draft().gateways[key.key] = gateway;
  admin::require_whole_fleets(next.draft());
  make_folders(folder);

  // The key follows from the cluster file, so if this is cut short, running it again gives the same one.
  admin::Published published = next.publish();
  roster::write_gateway_key(key_file, key);
  return {
      gateway,
      std::move(published),
      {key_file, write_bindings_of(key.key, next.draft(), bindings_in_force(ledger, next.draft(), authority),
                                   authority, folder)}};
}

void revoke_gateway(admin::Publication& next, const std::string& name) {
  cluster::Gateway* gateway = gateway_named(next.draft(), name);
  if (gateway == nullptr) throw Error("the cluster has no gateway named \"{}\"", name);
  gateway->is_revoked = true;
  gateway->vehicles.clear();
  next.note(cluster::kGatewayRevoked, name);
}

std::string description_of(const cluster::Gateway& gateway) {
  if (gateway.is_revoked) return "revoked";
  return fmt::format("{}, {}", counted(gateway.vehicles.size(), "vehicle"),
                     gateway.group ? fmt::format("all of the group \"{}\"", *gateway.group) : kIndependent);
}

}  // namespace harborline::binding
