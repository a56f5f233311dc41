#include "backup/flag_rows.h"

#include <gtest/gtest.h>

#include "judge/dossier.h"
#include "region/archive.h"
#include "tests/base/scratch_folder.h"

namespace harborline::backup {
namespace {

constexpr VehicleId kLiar{7};

Backup backup_of(const judge::Dossier& dossier, std::optional<FlagEventKind> decision = std::nullopt) {
  region::Archive archive;
  archive.add(FlagEvidence{{.vehicle = kLiar, .serial = 1}});
  if (decision) archive.add(FlagEvent{.vehicle = kLiar, .serial = 1, .kind = *decision, .flags = {{1}}});
  Changes changes;
  archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
  State state;
  apply_changes(changes, state);
  Backup backup{.archives = {Entries(state.begin(), state.end())}};
  backup.dossiers.emplace_back(kLiar, judge::stored(dossier));
  return backup;
}

std::optional<record::Firmness> open_flag_in(const Backup& backup) {
  const record::Row row = rows_in(backup)[kLiar];
  const record::Entry* entry = row.find({1});
  return entry != nullptr && entry->is_open() ? std::optional(entry->firmness) : std::nullopt;
}

using enum record::Firmness;

TEST(RowsOfAnOldBackup, HaveEachOpenFlagThatADossierOrARecordHas) {
  Backup backup = backup_of({.flags_raised = 1, .open_flags = {{.serial = 1}}});
  EXPECT_EQ(open_flag_in(backup), kOpen);
  backup.archives.clear();
  EXPECT_EQ(open_flag_in(backup), kOpen);
  EXPECT_EQ(open_flag_in(backup_of({})), kOpen);
  EXPECT_EQ(open_flag_in({.archives = backup_of({}).archives}), kOpen);
}

TEST(RowsOfAnOldBackup, HaveAConfirmationThatTheDossierHasLost) {
  EXPECT_EQ(open_flag_in(backup_of({}, FlagEventKind::kConfirmed)), kConfirmed);
  EXPECT_EQ(
      open_flag_in(backup_of({.flags_raised = 1, .open_flags = {{.serial = 1}}}, FlagEventKind::kConfirmed)),
      kConfirmed);
}

TEST(RowsOfAnOldBackup, ReopenNoFlagThatEitherHasClosed) {
  EXPECT_EQ(open_flag_in(backup_of({}, FlagEventKind::kCleared)), std::nullopt);
  EXPECT_EQ(open_flag_in(backup_of({}, FlagEventKind::kWorkedOff)), std::nullopt);
  EXPECT_EQ(open_flag_in(backup_of({.flags_raised = 1})), std::nullopt);
}

TEST(ABackup, KeepsARowOfWhichItHasNoOtherRecord) {
  const ScratchFolder scratch;
  const auto file = scratch.path() / "backup";
  write_backup(file, {.rows = record::Rows{{kLiar, record::Row({{{1}, kHeld}})}}});
  EXPECT_EQ(open_flag_in(read_backup(file)), kHeld);
  write_backup(file, {});
  EXPECT_FALSE(read_backup(file).rows.has_value());
}

}  // namespace
}  // namespace harborline::backup
