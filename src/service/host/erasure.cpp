#include "host/erasure.h"

#include <cstring>

#include "base/codec.h"
#include "region/archive.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "schema/message.h"
#include "schema/stored_flags.h"
#include "trust/dossier.h"

namespace harborline::host {
namespace {

bool is_from_before(WallTime before, const Key& key, const Bytes& value) {
  if (before == WallTime::max()) return true;
  if (key.table == Table::kFlag)
    return schema::read_flag(key, value).value_or(FlagEvidence{}).flag.time < before;
  if (key.table == Table::kClearance)
    return schema::read_flag_event(key, value).value_or(FlagEvent{}).time < before;
  return decode<Original>(value).value_or(Original{}).date < before;
}

// Its dossier may have lost a flag, and then these are all that can give it back.
void keep_outcomes(VehicleId vehicle, State erased, const State& state, Changes& out) {
  const Key key{Table::kOutcomes, raw(vehicle)};
  if (const auto kept = state.find(key); kept != state.end()) erased.insert(*kept);
  const FlagOutcomes histories = region::Archive(erased).histories([](VehicleId) { return true; });
  if (!histories.contains(vehicle)) return;
  region::pb::Outcomes saved;
  saved.set_outcomes(schema::field_of(encode(histories.at(vehicle))));
  out.push_back({key, schema::serialize(saved)});
}

}  // namespace

bool has_unstripped(VehicleId vehicle, const State& state) {
  const auto has_places = [](ByteView stored) {
    const auto dossier = trust::read_dossier(stored);
    return dossier && (dossier->bearings.position || !dossier->pairs.empty());
  };
  return has_places(region::value_of(state, region::synced_dossier_key(vehicle))) ||
         std::ranges::any_of(entries_of(state, Table::kOutbox), [&](const auto& entry) {
           const auto parcel = schema::parse<custody::pb::Parcel>(entry.second);
           return parcel && parcel->vehicle() == raw(vehicle) &&
                  has_places(schema::bytes_in(parcel->dossier()));
         });
}

Changes erasure_of(VehicleId vehicle, const State& state, WallTime before) {
  Changes changes;
  State erased;
  for (const Table table : {Table::kFlag, Table::kClearance, Table::kOriginal}) {
    const auto end = state.upper_bound({table, raw(vehicle), UINT64_MAX});
    for (auto own = state.lower_bound({table, raw(vehicle)}); own != end; ++own) {
      if (!is_from_before(before, own->first, own->second)) continue;
      changes.push_back({own->first});
      erased.insert(*own);
    }
  }
  if (!erased.empty()) keep_outcomes(vehicle, std::move(erased), state, changes);
  // Reading every clip would hold up the region's scenes. An id is stored as these bytes.
  const Bytes id = encode(vehicle);
  for (const auto& [key, value] : entries_of(state, Table::kFlag)) {
    if (key.id == raw(vehicle) || memmem(value.data(), value.size(), id.data(), id.size()) == nullptr)
      continue;
    std::optional<FlagEvidence> evidence = schema::read_flag(key, value);
    if (!evidence || evidence->flag.time >= before) continue;
    region::leave_out({vehicle}, *evidence);
    if (Bytes stored = schema::stored(*evidence); stored != value)
      changes.push_back({key, std::move(stored)});
  }
  if (before != WallTime::max()) return changes;
  if (auto round = schema::parse<region::pb::SavedTracks>(region::value_of(state, region::kTracksKey))) {
    auto& members = *round->mutable_absentees()->mutable_members();
    const auto own = std::ranges::find(members, raw(vehicle), &region::pb::SavedAbsentees::Member::vehicle);
    if (own == members.end()) return changes;
    members.erase(own);
    changes.push_back({region::kTracksKey, schema::serialize(*round)});
  }
  return changes;
}

}  // namespace harborline::host
