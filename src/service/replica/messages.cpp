#include "replica/messages.h"

#include "base/contains.h"

namespace harborline::replica {
namespace {

using NodeList = google::protobuf::RepeatedField<std::uint32_t>;

std::vector<NodeId> nodes_in(const NodeList& numbers) {
  std::vector<NodeId> nodes;
  nodes.reserve(kMembers);
  for (const std::uint32_t number : numbers) {
    const auto node = static_cast<NodeId>(number);
    if (nodes.size() < kMembers && !contains(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

void write_nodes(const std::vector<NodeId>& nodes, NodeList& out) {
  for (const NodeId node : nodes) out.Add(raw(node));
}

}  // namespace

Version read(const pb::Version& message) {
  return {Epoch{message.epoch()}, message.sequence(), message.round()};
}

Roster read(const pb::Roster& message) { return {message.generation(), nodes_in(message.nodes())}; }

Membership read(const pb::Membership& message) { return {read(message.roster()), nodes_in(message.next())}; }

Changes read(const ChangeList& messages) {
  Changes changes;
  changes.reserve(messages.size());
  for (const pb::Change& message : messages) {
    Change& change =
        changes.emplace_back(Change{{static_cast<Table>(message.table()), message.id(), message.part()}});
    const ByteView value = schema::bytes_in(message.value());
    if (message.has_value()) change.value.emplace(value.begin(), value.end());
  }
  return changes;
}

VouchRecord read(const pb::Vouch& message) {
  return {schema::time_of(message.time_us()),
          message.by(),
          message.reason(),
          static_cast<NodeId>(message.disk()),
          Epoch{message.version().epoch()},
          message.version().sequence(),
          nodes_in(message.given_up())};
}

void write(Version version, pb::Version& out) {
  out.set_epoch(raw(version.epoch));
  out.set_sequence(version.sequence);
  out.set_round(version.round);
}

void write(const Roster& roster, pb::Roster& out) {
  out.set_generation(roster.generation);
  write_nodes(roster.nodes, *out.mutable_nodes());
}

void write(const Membership& membership, pb::Membership& out) {
  write(membership.roster, *out.mutable_roster());
  write_nodes(membership.next, *out.mutable_next());
}

void write(const Bytes& value, pb::Change& out) {
  out.mutable_value()->assign(reinterpret_cast<const char*>(value.data()), value.size());
}

void write(const Key& key, const Bytes* value, ChangeList& out) {
  pb::Change& change = *out.Add();
  change.set_table(raw(key.table));
  change.set_id(key.id);
  change.set_part(key.part);
  if (value != nullptr) write(*value, change);
}

void write(const std::vector<Key>& keys, const State& state, ChangeList& out) {
  for (const Key& key : keys) {
    const auto entry = state.find(key);
    write(key, entry != state.end() ? &entry->second : nullptr, out);
  }
}

void write(const VouchRecord& record, pb::Vouch& out) {
  out.set_time_us(schema::microseconds_of(record.time));
  out.set_by(record.by);
  out.set_reason(record.reason);
  out.set_disk(raw(record.disk));
  write({record.epoch, record.sequence}, *out.mutable_version());
  write_nodes(record.given_up, *out.mutable_given_up());
}

Bytes stored(const VouchRecord& record) {
  pb::Vouch message;
  write(record, message);
  return schema::serialize(message);
}

std::optional<VouchRecord> read_vouch(ByteView value) {
  const auto message = schema::parse<pb::Vouch>(value);
  return message && message->has_version() ? std::optional(read(*message)) : std::nullopt;
}

std::optional<pb::Header> read_header(ByteView bytes) {
  auto header = schema::parse<pb::Header>(bytes);
  return header && header->has_membership() ? header : std::nullopt;
}

}  // namespace harborline::replica
