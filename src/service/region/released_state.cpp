// The positional layouts of 0.3.0 and earlier. They are frozen.
#include "region/released_state.h"

#include "base/codec.h"
#include "base/error.h"
#include "custody/released_values.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::region {
namespace {

constexpr std::uint32_t kReleasedFormat = 1;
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
    out.push_back({synced_dossier_key(vehicle), schema::serialize(record)});
  }
  return reader.ok();
}

// A flag gets its segment's name now, while the map is still the one that it was raised on.
void convert_flag(const Key& key, ByteView value, const City& city, Changes& out) {
  auto evidence = schema::read_flag(key, value);
  if (!evidence) return;
  if (const auto segment = city.segment_at(evidence->flag.position))
    evidence->flag.segment = city.segment(*segment).name;
  out.push_back({key, schema::stored(*evidence)});
}

}  // namespace

Changes upgrade(const State& state, const City& city, RegionId region) {
  const ByteView stored = value_of(state, kFormatKey);
  const auto format = stored.empty() ? kReleasedFormat : decode<std::uint32_t>(stored);
  if (format == kFormat) return {};
  if (format != kReleasedFormat)
    throw Error("the state of region r{} was stored by a newer version of the program", raw(region));

  Changes changes;
  if (!convert_dossiers(value_of(state, kDossiersKey), changes))
    throw Error("the stored state of region r{} can't be read", raw(region));
  custody::convert_released(state, changes);
  for (const auto& [key, value] : state) {
    // The rest of a round was working state, which a stop of the whole cluster has outdated.
    if (key.table == Table::kRound) changes.push_back({key, std::nullopt});
    if (key.table == Table::kFlag) convert_flag(key, value, city, changes);
  }
  changes.push_back({kFormatKey, encode(kFormat)});
  return changes;
}

}  // namespace harborline::region
