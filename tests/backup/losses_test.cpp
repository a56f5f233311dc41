#include "backup/losses.h"

#include <gtest/gtest.h>

#include "region/archive.h"
#include "trust/dossier.h"

namespace harborline::backup {
namespace {

constexpr VehicleId kLiar{7};

Backup backup_of(const trust::Dossier& dossier, bool is_cleared = false) {
  region::Archive archive;
  archive.add(FlagEvidence{{.vehicle = kLiar, .serial = 1}});
  if (is_cleared)
    archive.add(FlagEvent{.vehicle = kLiar, .serial = 1, .kind = FlagEventKind::kCleared, .flags = {{1}}});
  Changes changes;
  archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
  State state;
  apply_changes(changes, state);
  Backup backup{.archives = {Entries(state.begin(), state.end())}};
  backup.dossiers.emplace_back(kLiar, trust::stored(dossier));
  return backup;
}

TEST(Losses, ADossierMustHaveEachOpenFlagThatIsOnRecord) {
  EXPECT_TRUE(losses_in(backup_of(trust::Dossier{.flags_raised = 1, .open_flags = {{.serial = 1}}}))
                  .vehicles.empty());
  EXPECT_TRUE(losses_in(backup_of(trust::Dossier{}, true)).vehicles.empty());
  EXPECT_EQ(losses_in(backup_of(trust::Dossier{})).unmended, std::vector{kLiar});
  EXPECT_EQ(losses_in({.archives = backup_of({}).archives}).unmended, std::vector{kLiar});
}

TEST(Losses, ADossierThatIsBehindNeedsAnOperator) {
  Backup backup = backup_of(trust::Dossier{.behind = true}, true);
  EXPECT_EQ(losses_in(backup).unmended, std::vector{kLiar});
  backup.archives.front().emplace_back(Key{Table::kVouch}, Bytes{});
  EXPECT_TRUE(losses_in(backup).unmended.empty());
  EXPECT_EQ(losses_in(backup).vehicles, std::vector{kLiar});
}

}  // namespace
}  // namespace harborline::backup
