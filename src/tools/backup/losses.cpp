#include "backup/losses.h"

#include "custody/custody.h"
#include "region/cross_check.h"
#include "schema/message.h"

namespace harborline::backup {
namespace {

bool lacks_any(const std::vector<FlagOutcome>& outcomes, trust::Dossier dossier) {
  region::pb::OnRecord on_record;
  on_record.set_outcomes(schema::field_of(encode(outcomes)));
  on_record.set_is_whole(true);
  dossier.skip_serials(WallTime::max());  // A vouch puts back no flag that is closed.
  return region::has_lost(dossier, on_record);
}

}  // namespace

Losses losses_in(const Backup& backup) {
  std::map<VehicleId, std::vector<FlagOutcome>> on_record;
  std::vector<bool> is_vouched_for;  // By region.
  for (const Entries& entries : backup.archives) {
    const State state(entries.begin(), entries.end());
    is_vouched_for.push_back(std::ranges::distance(entries_of(state, Table::kVouch)) > 0);
    for (const auto& [vehicle, outcomes] : region::Archive(state).histories([](VehicleId) { return true; }))
      std::ranges::copy(outcomes, std::back_inserter(on_record[vehicle]));
  }
  Losses losses;
  const auto examine = [&](VehicleId vehicle, const trust::Dossier& dossier) {
    const auto history = on_record.extract(vehicle);
    const bool lacks = history && lacks_any(history.mapped(), dossier);
    if (!lacks && !dossier.behind) return;
    losses.vehicles.push_back(vehicle);
    if (lacks || !is_vouched_for[raw(custody::home_of(vehicle, is_vouched_for.size()))])
      losses.unmended.push_back(vehicle);
  };
  for (const auto& [vehicle, stored] : backup.dossiers)
    examine(vehicle, trust::read_dossier(stored).value_or(trust::Dossier{}));
  while (!on_record.empty()) examine(on_record.begin()->first, {});
  return losses;
}

}  // namespace harborline::backup
