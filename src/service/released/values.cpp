#include "released/values.h"

#include "base/codec.h"
#include "base/error.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "released/custody.h"
#include "released/dossier.h"
#include "released/flags.h"
#include "released/replica.h"
#include "released/stored.pb.h"
#include "released/tables.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::released {
namespace {

constexpr std::uint32_t kPositionalFormat = 1;
constexpr Key kDossiersKey{Table::kRound, 0};

bool convert_dossiers(ByteView saved, Changes& out) {
  Reader reader(saved);
  while (!reader.rest().empty()) {
    VehicleId vehicle{};
    Bytes dossier;
    reader(vehicle, dossier);
    if (dossier.empty()) return false;
    pb::SavedDossier record;
    record.set_dossier(schema::field_of(dossier));
    out.push_back({region::synced_dossier_key(vehicle), schema::serialize(record)});
  }
  return reader.ok();
}

// The tables of 0.3.0 and earlier.
void convert_positional_tables(State& state) {
  const ByteView format = region::value_of(state, region::kFormatKey);
  if (state.empty() || (!format.empty() && decode<std::uint32_t>(format) != kPositionalFormat)) return;
  Changes changes;
  if (!convert_dossiers(region::value_of(state, kDossiersKey), changes))
    throw Error("its dossiers can't be read");
  convert_custody(state, changes);
  for (const auto& [key, value] : state) {
    // The rest of a round was working state, which a stop of the whole cluster has outdated.
    if (key.table == Table::kRound) changes.push_back({key, std::nullopt});
  }
  changes.push_back({region::kFormatKey, encode(kTwoCopyFormat)});
  apply_changes(std::move(changes), state);
}

// A flag gets its segment's name now, while the map is still the one that it was raised on.
void convert_flag(const Key& key, Bytes& value, const City* map) {
  auto evidence = read_flag(value);
  if (!evidence || raw(evidence->flag.vehicle) != key.id) return;
  if (map != nullptr) {
    if (const auto segment = map->segment_at(evidence->flag.position))
      evidence->flag.segment = map->segment(*segment).name;
  }
  value = schema::stored(*evidence);
}

void convert_clearance(const Key& key, Bytes& value) {
  if (const auto event = read_clearance(value); event && raw(event->vehicle) == key.id)
    value = schema::stored(*event);
}

// Releases up to 0.5.0 rewrote a dossier only when its vehicle drove, so any store may have any layout.
template <class Message>
void convert_dossier_in(Bytes& value) {
  auto message = schema::parse<Message>(value);
  if (!message || message->dossier().empty()) return;
  convert_dossier(*message->mutable_dossier());
  value = schema::serialize(*message);
}

void convert_resident_dossier(Bytes& value) {
  std::string dossier = schema::field_of(value);
  convert_dossier(dossier);
  value.assign(dossier.begin(), dossier.end());
}

}  // namespace

void convert_values(replica::StoredReplica& replica, const City* map) {
  convert_header(replica.header);
  convert_positional_tables(replica.state);
  convert_two_copy_tables(replica.state);
  for (auto& [key, value] : replica.state) {
    if (key.table == Table::kFlag) convert_flag(key, value, map);
    if (key.table == Table::kClearance) convert_clearance(key, value);
    if (key.table == Table::kVouch) convert_vouch(value);
    if (key.table == Table::kHome || key.table == Table::kParked)
      convert_dossier_in<custody::pb::Home>(value);
    if (key.table == Table::kOutbox) convert_dossier_in<custody::pb::Parcel>(value);
    if (key.table == Table::kDossier) convert_resident_dossier(value);
  }
}

}  // namespace harborline::released
