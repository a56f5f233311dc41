#include "cluster/cluster_codec.h"

#include "base/raw_fields.h"
#include "city/plan_codec.h"
#include "cluster/act_codec.h"
#include "cluster/revocations.h"
#include "cluster/unknown_fields.h"
#include "judge/sensor_model_file.h"
#include "schema/message.h"

namespace harborline::cluster {
namespace {

using schema::field_of;

// More compress better, and leave more acts decoded in each node until a pack is full.
constexpr int kActsInAPack = 1024;

template <class Key = wire::PublicKey>
Key key_in(const auto& text) {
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
  for (const wire::Signature& signature : node.wide_successions)
    entry.add_wide_successions(field_of(signature));
  if (node.warrant) entry.set_warrant(field_of(*node.warrant));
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
  for (const std::string& each : entry.successions())
    node.successions.push_back(key_in<wire::Signature>(each));
  for (const std::string& each : entry.wide_successions())
    node.wide_successions.push_back(key_in<wire::Signature>(each));
  if (!entry.warrant().empty()) node.warrant = key_in<wire::Signature>(entry.warrant());
  return node;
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

void write(VehicleId vehicle, const std::optional<wire::PublicKey>& key, pb::VehicleKey& entry) {
  entry.set_vehicle(raw(vehicle));
  if (key) entry.set_key(field_of(*key));
}

void write(const Withdrawals& withdrawals, pb::Cluster& message) {
  for (const auto& [vehicle, floor] : withdrawals.floors) {
    pb::Withdrawal& entry = *message.add_withdrawals();
    entry.set_vehicle(raw(vehicle));
    entry.set_number(floor.number);
    entry.set_needs_signers(floor.needs_signers);
    entry.mutable_earlier()->Add(floor.earlier.begin(), floor.earlier.end());
    entry.set_run_after(floor.run.after);
    entry.set_run_last(floor.run.last);
    for (const wire::PseudonymHash pseudonym : floor.run.pseudonyms) entry.add_run_pseudonyms(raw(pseudonym));
  }
  for (const auto& [pseudonym, at] : withdrawals.ends) {
    if (at == Withdrawals::kAtOnce) {
      message.add_withdrawn(raw(pseudonym));
      continue;
    }
    pb::End& entry = *message.add_ends();
    entry.set_pseudonym(raw(pseudonym));
    entry.set_time_us(schema::microseconds_of(at));
  }
}

Withdrawals withdrawals_in(const pb::Cluster& message) {
  Withdrawals withdrawals;
  for (const pb::Withdrawal& entry : message.withdrawals()) {
    Floor& floor = withdrawals.floors[VehicleId{entry.vehicle()}];
    floor = {entry.number(),
             entry.needs_signers(),
             {entry.earlier().begin(), entry.earlier().end()},
             {entry.run_after(), entry.run_last()}};
    for (const std::uint64_t pseudonym : entry.run_pseudonyms())
      floor.run.pseudonyms.insert(wire::PseudonymHash{pseudonym});
  }
  for (const std::uint64_t pseudonym : message.withdrawn())
    withdrawals.ends.try_emplace(withdrawals.ends.end(), wire::PseudonymHash{pseudonym},
                                 Withdrawals::kAtOnce);
  for (const pb::End& entry : message.ends())
    withdrawals.end(wire::PseudonymHash{entry.pseudonym()}, schema::time_of(entry.time_us()));
  return withdrawals;
}

std::vector<Act> acts_in(const pb::Cluster& message) {
  std::vector<Act> acts;
  acts.reserve(message.history_size());
  for (const pb::Act& entry : message.history()) acts.push_back(act_in(entry));
  return acts;
}

// The last act stays, since its author looks for it.
void pack_enrolments(pb::Cluster& message) {
  google::protobuf::RepeatedPtrField<pb::Act> all;
  all.Swap(message.mutable_history());
  std::ptrdiff_t left = std::count_if(all.begin(), all.end() - (all.empty() ? 0 : 1),
                                      [](const pb::Act& act) { return act.kind() == kEnrolled; });
  left -= left % kActsInAPack;
  pb::Cluster pack;
  for (pb::Act& act : all) {
    *(act.kind() == kEnrolled && left-- > 0 ? pack : message).add_history() = std::move(act);
    if (pack.history_size() < kActsInAPack) continue;
    message.add_packed_acts(field_of(packed(pack)));
    pack.Clear();
  }
}

// Content with the fields of which each vehicle has one left unparsed.
struct Split {
  pb::Cluster rest;
  std::vector<ByteView> vehicles;
  std::vector<ByteView> certificates;
};

std::optional<Split> split(ByteView content) {
  Split parts;
  Bytes rest;
  const bool is_sound = for_each_field(content, [&](std::uint64_t tag, ByteView field) {
    if (tag == tag_of_bytes(pb::Cluster::kVehiclesFieldNumber)) {
      parts.vehicles.push_back(field);
    } else if (tag == tag_of_bytes(pb::Cluster::kCertificatesFieldNumber)) {
      parts.certificates.push_back(first_value_in(field));
    } else {
      rest.insert(rest.end(), field.begin(), field.end());
    }
  });
  if (!is_sound || !parts.rest.ParseFromArray(rest.data(), static_cast<int>(rest.size())))
    return std::nullopt;
  return parts;
}

}  // namespace

Bytes encode_content(const Cluster& cluster, ByteView earlier) {
  pb::Cluster message;
  message.set_version(cluster.version);
  message.set_map_generation(cluster.map_generation);
  *message.mutable_plan() = to_message(cluster.city->plan());
  message.set_sensor_model_json(judge::to_json(cluster.sensor_model));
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
  write(cluster.withdrawals, message);
  for (const VehicleId vehicle : cluster.erased_as_default) message.add_erased_as_default(raw(vehicle));
  message.set_incarnation(cluster.incarnation);
  for (const auto& [began, signature] : cluster.endings) {
    pb::Ending& entry = *message.add_endings();
    entry.set_began_us(schema::microseconds_of(began));
    entry.set_signature(field_of(signature));
  }
  message.set_hold_all_flags(cluster.hold_all_flags);
  for (const auto& [id, name] : cluster.trial_makes) message.add_trial_makes(name);
  for (const auto& [id, name] : cluster.trial_groups) message.add_trial_groups(name);
  for (const Act& act : cluster.history) write_act(act, *message.add_history());
  message.set_format(raw(cluster.format));
  for (const Bytes& pack : cluster.packed_acts) message.add_packed_acts(field_of(pack));
  if (auto parts = split(earlier)) keep_unknown_fields(std::move(parts->rest), message);
  pack_enrolments(message);
  Bytes content = schema::serialize(message);
  cluster.vehicles.append_fields(content);
  for (const wire::Fingerprint& each : cluster.certificates)
    append_field(pb::Cluster::kCertificatesFieldNumber, each, content);
  return content;
}

std::optional<Content> decode_content(ByteView bytes, std::shared_ptr<const Bytes> file,
                                      const Cluster* earlier) {
  const auto parts = split(bytes);
  if (!parts) return std::nullopt;
  const pb::Cluster& message = parts->rest;
  Cluster cluster{.version = message.version(), .map_generation = message.map_generation()};
  for (const pb::Node& entry : message.nodes()) cluster.nodes.push_back(read(entry));
  for (const pb::Operator& entry : message.operators())
    cluster.operators.push_back(
        {entry.name(), key_in(entry.key()), schema::enum_of(entry.role(), Role::kViewer)});
  for (const pb::PreferredNodes& entry : message.placement()) {
    std::vector<NodeId>& preferred = cluster.placement.emplace_back();
    for (const std::uint32_t node : entry.nodes()) preferred.push_back(static_cast<NodeId>(node));
  }
  auto vehicles =
      Enrolments::index(std::move(file), parts->vehicles, (earlier != nullptr ? *earlier : cluster).vehicles);
  if (!vehicles) return std::nullopt;
  cluster.vehicles = std::move(*vehicles);
  for (const ByteView each : parts->certificates)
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
  cluster.withdrawals = withdrawals_in(message);
  for (const std::uint64_t vehicle : message.erased_as_default())
    cluster.erased_as_default.insert(VehicleId{vehicle});
  cluster.incarnation = message.incarnation();
  for (const pb::Ending& entry : message.endings())
    cluster.endings[schema::time_of(entry.began_us())] = key_in<wire::Signature>(entry.signature());
  cluster.hold_all_flags = message.hold_all_flags();
  for (const std::string& name : message.trial_makes()) cluster.trial_makes[make_id(name)] = name;
  for (const std::string& name : message.trial_groups()) cluster.trial_groups[group_id(name, {})] = name;
  cluster.history = acts_in(message);
  for (const std::string& pack : message.packed_acts())
    cluster.packed_acts.emplace_back(pack.begin(), pack.end());
  cluster.format =
      static_cast<Format>(std::clamp<std::uint32_t>(message.format(), raw(kFirstFormat), UINT8_MAX));
  return Content{std::move(cluster), from_message(message.plan()), message.sensor_model_json(),
                 decode<NameSeal>(schema::bytes_in(message.name_seal()))};
}

Bytes encode_acts(std::span<const Act> acts) {
  pb::Cluster message;
  for (const Act& act : acts) write_act(act, *message.add_history());
  return schema::serialize(message);
}

std::optional<std::vector<Act>> decode_acts(ByteView bytes) {
  const auto message = schema::parse<pb::Cluster>(bytes);
  return message ? std::optional(acts_in(*message)) : std::nullopt;
}

std::vector<Act> whole_history(const Cluster& cluster) {
  std::vector<Act> acts;
  for (const Bytes& pack : cluster.packed_acts)
    std::ranges::move(acts_in(unpacked(pack)), std::back_inserter(acts));
  acts.insert(acts.end(), cluster.history.begin(), cluster.history.end());
  std::ranges::stable_sort(acts, {}, &Act::version);
  return acts;
}

void amend_history(Cluster& cluster, const std::function<void(Act&)>& amend) {
  std::ranges::for_each(cluster.history, amend);
  for (Bytes& pack : cluster.packed_acts) {
    pb::Cluster acts = unpacked(pack);
    for (pb::Act& entry : *acts.mutable_history()) {
      Act act = act_in(entry);
      amend(act);
      write_act(act, entry);
    }
    pack = packed(acts);
  }
}

}  // namespace harborline::cluster
