// Between the register's types and those of messages.proto.
#pragma once

#include "replica/copy.h"
#include "replica/membership.h"
#include "replica/messages.pb.h"
#include "replica/vouch.h"
#include "schema/message.h"

namespace harborline::replica {

using ChangeList = google::protobuf::RepeatedPtrField<pb::Change>;

Version read(const pb::Version& message);
Roster read(const pb::Roster& message);
Membership read(const pb::Membership& message);
Changes read(const ChangeList& messages);
VouchRecord read(const pb::Vouch& message);

void write(Version version, pb::Version& out);
void write(const Roster& roster, pb::Roster& out);
void write(const Membership& membership, pb::Membership& out);
void write(const VouchRecord& record, pb::Vouch& out);

// With no value, the key is erased.
void pack_change(const Key& key, const Bytes* value, std::string& out);
// A key that the state lacks is erased.
void pack_changes(const std::vector<Key>& keys, const State& state, std::string& out);
std::optional<Changes> unpack_changes(const std::string& packed);

// Null if it has none.
pb::Patch* patch_in(pb::Message& message);

// The `version` field of a message.
std::optional<Version> version_in(const auto& message) {
  return message.has_version() ? std::optional(read(message.version())) : std::nullopt;
}

std::optional<pb::Header> read_header(ByteView bytes);

}  // namespace harborline::replica
