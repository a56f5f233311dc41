#include "cluster/cluster_codec.h"

#include "city/plan_codec.h"
#include "cluster/cluster.pb.h"
#include "cluster/unknown_fields.h"
#include "schema/message.h"
#include "trust/sensor_model_file.h"

namespace harborline::cluster {
namespace {

using schema::field_of;

template <class Key = wire::PublicKey>
Key key_in(const std::string& text) {
  Key key{};
  std::copy_n(text.begin(), std::min(text.size(), key.size()), key.begin());
  return key;
}

void write(const Node& node, pb::Node& entry) {
  entry.set_id(raw(node.id));
  entry.set_name(node.name);
  entry.set_host(node.host);
  entry.set_port(node.endpoint.port);
  entry.set_metrics_port(node.metrics_port);
  entry.set_key(field_of(node.key));
  entry.set_standing(raw(node.standing));
  for (const wire::Signature& signature : node.successions) entry.add_successions(field_of(signature));
  entry.set_zone(node.zone);
  entry.set_heir(node.heir);
}

Node read(const pb::Node& entry) {
  Node node{.id = static_cast<NodeId>(entry.id()),
            .name = entry.name(),
            .endpoint = {.port = static_cast<std::uint16_t>(entry.port())},
            .key = key_in(entry.key()),
            .host = entry.host(),
            .metrics_port = static_cast<std::uint16_t>(entry.metrics_port()),
            .standing = static_cast<Standing>(entry.standing()),
            .zone = entry.zone(),
            .heir = entry.heir()};
  std::ranges::transform(entry.successions(), std::back_inserter(node.successions), key_in<wire::Signature>);
  return node;
}

void write(const Enrolment& enrolment, pb::Enrolment& entry) {
  entry.set_name(enrolment.name);
  entry.set_group(enrolment.group);
  entry.set_make(enrolment.make);
  entry.set_roadside(enrolment.station == Station::kRoadside);
  entry.set_thinned(enrolment.thinned);
  entry.set_min_range_m(enrolment.profile.min_range_m);
  entry.set_min_fov_deg(enrolment.profile.min_fov_deg);
  entry.set_min_sigma_m(enrolment.profile.min_sigma_m);
  entry.set_max_sigma_m(enrolment.profile.max_sigma_m);
  entry.set_min_confidence(enrolment.profile.min_confidence);
  entry.set_key_number(enrolment.key_number);
}

Enrolment read(const pb::Enrolment& entry) {
  return {.name = entry.name(),
          .group = entry.group(),
          .make = entry.make(),
          .station = entry.roadside() ? Station::kRoadside : Station::kVehicle,
          .thinned = entry.thinned(),
          .profile = {entry.min_range_m(), entry.min_fov_deg(), entry.min_sigma_m(), entry.max_sigma_m(),
                      entry.min_confidence()},
          .key_number = entry.key_number()};
}

void write(const wire::PublicKey& key, const Gateway& gateway, pb::Gateway& entry) {
  entry.set_name(gateway.name);
  entry.set_key(field_of(key));
  entry.set_key_number(gateway.key_number);
  if (gateway.group) entry.set_group(*gateway.group);
  for (const VehicleId vehicle : gateway.vehicles) entry.add_vehicles(raw(vehicle));
  entry.set_is_revoked(gateway.is_revoked);
}

Gateway read(const pb::Gateway& entry) {
  Gateway gateway{.name = entry.name(), .key_number = entry.key_number(), .is_revoked = entry.is_revoked()};
  if (entry.has_group()) gateway.group = entry.group();
  for (const std::uint64_t vehicle : entry.vehicles()) gateway.vehicles.insert(VehicleId{vehicle});
  return gateway;
}

void write(const Act& act, pb::Act& entry) {
  entry.set_version(act.version);
  entry.set_time_us(schema::microseconds_of(act.time));
  entry.set_operator_name(act.operator_name);
  entry.set_kind(act.kind);
  entry.set_subject(act.subject);
  entry.set_detail(act.detail);
  if (act.nameless) entry.set_nameless(raw(*act.nameless));
  for (const Instant start : act.sole_members_starts)
    entry.add_sole_members_starts_us(start.time_since_epoch().count());
}

Act read(const pb::Act& entry) {
  Act act{entry.version(),       schema::time_of(entry.time_us()),
          entry.operator_name(), entry.kind(),
          entry.subject(),       entry.detail()};
  for (const std::int64_t start : entry.sole_members_starts_us())
    act.sole_members_starts.emplace_back(Duration{start});
  if (entry.has_nameless()) act.nameless = VehicleId{entry.nameless()};
  return act;
}

void write(VehicleId vehicle, const std::optional<wire::PublicKey>& key, pb::VehicleKey& entry) {
  entry.set_vehicle(raw(vehicle));
  if (key) entry.set_key(field_of(*key));
}

}  // namespace

Bytes encode_content(const Cluster& cluster, ByteView earlier) {
  pb::Cluster message;
  message.set_version(cluster.version);
  message.set_map_generation(cluster.map_generation);
  *message.mutable_plan() = to_message(cluster.city->plan());
  message.set_sensor_model_json(trust::to_json(cluster.sensor_model));
  for (const Node& node : cluster.nodes) write(node, *message.add_nodes());
  for (const Operator& each : cluster.operators) {
    pb::Operator& entry = *message.add_operators();
    entry.set_name(each.name);
    entry.set_key(field_of(each.key));
    entry.set_role(raw(each.role));
  }
  for (const std::vector<NodeId>& preferred : cluster.placement) {
    pb::PreferredNodes& entry = *message.add_placement();
    for (const NodeId node : preferred) entry.add_nodes(raw(node));
  }
  for (const auto& [id, enrolment] : cluster.vehicles) write(enrolment, *message.add_vehicles());
  for (const wire::Fingerprint& each : cluster.certificates) message.add_certificates(field_of(each));
  for (const auto& [vehicle, key] : cluster.sole_keys) write(vehicle, key, *message.add_sole_keys());
  for (const auto& [vehicle, key] : cluster.revoked_keys) write(vehicle, key, *message.add_revoked_keys());
  for (const VehicleId vehicle : cluster.shown_revoked) message.add_shown_revoked(raw(vehicle));
  for (const auto& [key, signature] : cluster.dismissals) {
    pb::Dismissal& entry = *message.add_dismissals();
    entry.set_key(field_of(key));
    entry.set_signature(field_of(signature));
  }
  for (const auto& [key, gateway] : cluster.gateways) write(key, gateway, *message.add_gateways());
  message.set_ledger_entries(cluster.ledger_entries);
  for (const auto& [vehicle, number] : cluster.withdrawals) {
    pb::Withdrawal& entry = *message.add_withdrawals();
    entry.set_vehicle(raw(vehicle));
    entry.set_number(number);
  }
  message.set_incarnation(cluster.incarnation);
  message.set_hold_all_flags(cluster.hold_all_flags);
  for (const auto& [id, name] : cluster.trial_makes) message.add_trial_makes(name);
  for (const auto& [id, name] : cluster.trial_groups) message.add_trial_groups(name);
  for (const Act& act : cluster.history) write(act, *message.add_history());
  message.set_format(raw(cluster.format));
  if (auto parsed = schema::parse<pb::Cluster>(earlier)) keep_unknown_fields(std::move(*parsed), message);
  return schema::serialize(message);
}

std::optional<Content> decode_content(ByteView bytes) {
  const auto parsed = schema::parse<pb::Cluster>(bytes);
  if (!parsed) return std::nullopt;
  const pb::Cluster& message = *parsed;
  Cluster cluster{.version = message.version(), .map_generation = message.map_generation()};
  for (const pb::Node& entry : message.nodes()) cluster.nodes.push_back(read(entry));
  for (const pb::Operator& entry : message.operators())
    cluster.operators.push_back(
        {entry.name(), key_in(entry.key()), schema::enum_of(entry.role(), Role::kViewer)});
  for (const pb::PreferredNodes& entry : message.placement()) {
    std::vector<NodeId>& preferred = cluster.placement.emplace_back();
    for (const std::uint32_t node : entry.nodes()) preferred.push_back(static_cast<NodeId>(node));
  }
  for (const pb::Enrolment& entry : message.vehicles())
    cluster.vehicles.insert_or_assign(cluster.vehicles.end(), vehicle_id(entry.name()), read(entry));
  for (const std::string& each : message.certificates())
    cluster.certificates.insert(cluster.certificates.end(), key_in<wire::Fingerprint>(each));
  for (const pb::VehicleKey& entry : message.sole_keys()) {
    cluster.sole_keys[VehicleId{entry.vehicle()}] =
        entry.has_key() ? std::optional(key_in(entry.key())) : std::nullopt;
  }
  for (const pb::VehicleKey& entry : message.revoked_keys())
    cluster.revoked_keys.emplace(VehicleId{entry.vehicle()}, key_in(entry.key()));
  for (const std::uint64_t vehicle : message.shown_revoked())
    cluster.shown_revoked.insert(VehicleId{vehicle});
  for (const pb::Dismissal& entry : message.dismissals())
    cluster.dismissals[key_in(entry.key())] = key_in<wire::Signature>(entry.signature());
  for (const pb::Gateway& entry : message.gateways()) cluster.gateways[key_in(entry.key())] = read(entry);
  cluster.ledger_entries = message.ledger_entries();
  for (const pb::Withdrawal& entry : message.withdrawals())
    cluster.withdrawals[VehicleId{entry.vehicle()}] = entry.number();
  cluster.incarnation = message.incarnation();
  cluster.hold_all_flags = message.hold_all_flags();
  for (const std::string& name : message.trial_makes()) cluster.trial_makes[make_id(name)] = name;
  for (const std::string& name : message.trial_groups()) cluster.trial_groups[group_id(name, {})] = name;
  cluster.history.reserve(message.history_size());
  for (const pb::Act& entry : message.history()) cluster.history.push_back(read(entry));
  cluster.format =
      static_cast<Format>(std::clamp<std::uint32_t>(message.format(), raw(kFirstFormat), UINT8_MAX));
  return Content{std::move(cluster), from_message(message.plan()), message.sensor_model_json()};
}

Bytes encode_acts(std::span<const Act> acts) {
  pb::Cluster message;
  for (const Act& act : acts) write(act, *message.add_history());
  return schema::serialize(message);
}

std::optional<std::vector<Act>> decode_acts(ByteView bytes) {
  auto content = decode_content(bytes);
  return content ? std::optional(std::move(content->cluster.history)) : std::nullopt;
}

}  // namespace harborline::cluster
