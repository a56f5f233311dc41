#include "backup/flag_rows.h"

#include "judge/merging.h"
#include "region/archive.h"

namespace harborline::backup {
namespace {

using Kinds = std::map<std::pair<VehicleId, FlagKey>, FlagKind>;

// A decision may be on record in another region than its flag.
record::Row open_on_record(VehicleId vehicle, std::span<const FlagOutcome> history, const Kinds& kinds,
                           const judge::Dossier& dossier) {
  std::vector<record::Entry> entries;
  for (const FlagOutcome& outcome : history) {
    const FlagKey key = outcome.key();
    if (region::is_closed(key, history) || dossier.has_closed(key) ||
        outcome.kind == FlagEventKind::kWorkedOff)
      continue;
    const auto kind = kinds.find({vehicle, key});
    const bool is_confirmed = outcome.kind == FlagEventKind::kConfirmed;
    const judge::OpenFlag flag{
        .serial = key.serial,
        .kind = kind != kinds.end() ? kind->second : FlagKind{},
        .hold = is_confirmed && outcome.hold == HoldCause::kNone ? HoldCause::kOperator : outcome.hold,
        .confirmed = is_confirmed ? judge::Confirmed::kYes : judge::Confirmed::kNo,
        .tag = key.tag};
    entries.push_back(flag.entry());
  }
  return record::Row(std::move(entries));
}

}  // namespace

record::Rows rows_in(const Backup& backup) {
  FlagOutcomes on_record;
  Kinds kinds;
  for (const Entries& entries : backup.archives) {
    const region::Archive archive(State(entries.begin(), entries.end()));
    for (const auto& [vehicle, outcomes] : archive.histories([](VehicleId) { return true; }))
      std::ranges::copy(outcomes, std::back_inserter(on_record[vehicle]));
    for (const FlagRecord& flag : archive.flags()) kinds[{flag.vehicle, flag.key()}] = flag.kind;
  }
  record::RowTable table;
  table.merge(backup.rows.value_or(record::Rows{}));
  for (const auto& [vehicle, stored] : backup.dossiers) {
    const judge::Dossier dossier = judge::read_dossier(stored).value_or(judge::Dossier{});
    table.merge(vehicle, judge::row_of(dossier));
    if (const auto history = on_record.extract(vehicle))
      table.merge(vehicle, open_on_record(vehicle, history.mapped(), kinds, dossier));
  }
  for (const auto& [vehicle, history] : on_record)
    table.merge(vehicle, open_on_record(vehicle, history, kinds, {}));
  return table.all();
}

}  // namespace harborline::backup
