#include "host/erasure.h"

#include <cstring>

#include "base/codec.h"
#include "region/archive.h"
#include "region/erasure.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "region/tenures.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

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

// Of these records, with those that are kept already.
std::vector<FlagOutcome> outcomes_of(VehicleId vehicle, State records, const State& state) {
  const Key key{Table::kOutcomes, raw(vehicle)};
  if (const auto kept = state.find(key); kept != state.end()) records.insert(*kept);
  return region::Archive(records).histories([](VehicleId) { return true; })[vehicle];
}

Change storing(VehicleId vehicle, const std::vector<FlagOutcome>& outcomes) {
  region::pb::Outcomes saved;
  saved.set_outcomes(schema::field_of(encode(outcomes)));
  return {{Table::kOutcomes, raw(vehicle)},
          outcomes.empty() ? std::nullopt : std::optional(schema::serialize(saved))};
}

}  // namespace

bool has_unstripped(VehicleId vehicle, const State& state, WallTime before) {
  const auto has_places = [=](ByteView stored) {
    const auto dossier = judge::read_dossier(stored);
    return dossier && region::has_places_from_before(before, *dossier);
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
  // Its dossier may have lost a flag, and then these are all that can give it back.
  if (!erased.empty()) changes.push_back(storing(vehicle, outcomes_of(vehicle, std::move(erased), state)));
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
  region::Tenures::erase(vehicle, state, changes);
  if (auto round = schema::parse<region::pb::SavedTracks>(region::value_of(state, region::kTracksKey))) {
    bool was_there = false;
    for (auto* members :
         {round->mutable_absentees()->mutable_members(), round->mutable_absentees()->mutable_silent()}) {
      const auto own =
          std::ranges::find(*members, raw(vehicle), &region::pb::SavedAbsentees::Member::vehicle);
      if (own == members->end()) continue;
      members->erase(own);
      was_there = true;
    }
    if (was_there) changes.push_back({region::kTracksKey, schema::serialize(*round)});
  }
  return changes;
}

Changes erasure_of_outcomes(VehicleId vehicle, const State& state, const judge::Dossier& dossier) {
  std::vector<FlagOutcome> outcomes = outcomes_of(vehicle, {}, state);
  const auto is_closed = [&](const FlagOutcome& outcome) { return dossier.has_closed(outcome.key()); };
  if (dossier.behind || std::erase_if(outcomes, is_closed) == 0) return {};
  return {storing(vehicle, outcomes)};
}

}  // namespace harborline::host
