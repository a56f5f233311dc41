#include "replica/messages.h"

#include "base/codec.h"
#include "base/contains.h"

namespace harborline::replica {
namespace {

// Its value follows it.
struct PackedKey {
  std::uint64_t id = 0;
  std::uint64_t part = 0;
  std::uint32_t table = 0;
  std::uint32_t size = 0;
};
constexpr std::uint32_t kErased = UINT32_MAX;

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
          nodes_in(message.given_up()),
          message.is_forced()};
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

void pack_change(const Key& key, const Bytes* value, std::string& out) {
  const PackedKey packed{key.id, key.part, raw(key.table),
                         value != nullptr ? static_cast<std::uint32_t>(value->size()) : kErased};
  out.append(reinterpret_cast<const char*>(&packed), sizeof packed);
  if (value != nullptr) out.append(reinterpret_cast<const char*>(value->data()), value->size());
}

void pack_changes(const std::vector<Key>& keys, const State& state, std::string& out) {
  std::vector<const Bytes*> values;
  values.reserve(keys.size());
  std::size_t bytes = keys.size() * sizeof(PackedKey);
  for (const Key& key : keys) {
    const auto entry = state.find(key);
    values.push_back(entry != state.end() ? &entry->second : nullptr);
    bytes += entry != state.end() ? entry->second.size() : 0;
  }
  out.reserve(bytes);
  for (auto value = values.begin(); const Key& key : keys) pack_change(key, *value++, out);
}

pb::Patch* patch_in(pb::Message& message) {
  if (message.append().has_patch()) return message.mutable_append()->mutable_patch();
  if (message.promise().has_patch()) return message.mutable_promise()->mutable_patch();
  if (message.has_partial_rescue()) return message.mutable_partial_rescue();
  return message.has_rescue() ? message.mutable_rescue() : nullptr;
}

std::optional<Changes> unpack_changes(const std::string& packed) {
  Changes changes;
  Reader reader(schema::bytes_in(packed));
  while (!reader.rest().empty()) {
    PackedKey key;
    reader(key.id, key.part, key.table, key.size);
    Change& change = changes.emplace_back(Change{{static_cast<Table>(key.table), key.id, key.part}});
    if (key.size == kErased) continue;
    const ByteView value = reader.take(key.size);
    change.value.emplace(value.begin(), value.end());
  }
  return reader.ok() ? std::optional(std::move(changes)) : std::nullopt;
}

void write(const VouchRecord& record, pb::Vouch& out) {
  out.set_time_us(schema::microseconds_of(record.time));
  out.set_by(record.by);
  out.set_reason(record.reason);
  out.set_disk(raw(record.disk));
  write({record.epoch, record.sequence}, *out.mutable_version());
  write_nodes(record.given_up, *out.mutable_given_up());
  out.set_is_forced(record.is_forced);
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
