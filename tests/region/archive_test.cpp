#include "region/archive.h"

#include <gmock/gmock.h>

#include <set>

#include "region/holdings.h"
#include "schema/stored_flags.h"

namespace harborline::region {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t kKept = 8192;
constexpr VehicleId kCrowd{99};

class FullArchive : public testing::Test {
 protected:
  void raise(VehicleId vehicle, std::uint32_t serial, HoldCause hold = HoldCause::kNone) {
    archive.add(FlagEvidence{.flag = {.vehicle = vehicle, .serial = serial, .time = time += 1s, .hold = hold},
                             .samples = {EvidenceSample{}}});
  }

  void raise_many(std::uint32_t count) {
    for (std::uint32_t flag = 1; flag <= count; ++flag) {
      raise(kCrowd, ++crowd_serial);
      if (flag % 128 == 0) sync();
    }
    sync();
    sync();
  }

  void sync() {
    Changes changes;
    archive.prepare_sync([this](const FlagRecord& flag) { return closed_elsewhere.contains(flag.vehicle); },
                         changes);
    apply_changes(std::move(changes), state);
    archive.synced();
  }

  // As a successor finds them.
  std::vector<std::uint64_t> vehicles_beside_the_crowd() const {
    const Archive successor(state);
    EXPECT_EQ(successor.flags().size(), archive.flags().size());
    std::vector<std::uint64_t> vehicles;
    for (const FlagRecord& flag : successor.flags()) {
      if (flag.vehicle != kCrowd) vehicles.push_back(raw(flag.vehicle));
    }
    return vehicles;
  }

  std::vector<std::uint64_t> vehicles_with_evidence() const {
    std::vector<std::uint64_t> vehicles;
    for (const auto& [key, value] : state) {
      if (key.table == Table::kFlag && !schema::read_flag(key, value).value().samples.empty())
        vehicles.push_back(key.id);
    }
    return vehicles;
  }

  Archive archive;
  std::set<VehicleId> closed_elsewhere;
  State state;
  WallTime time;
  std::uint32_t crowd_serial = 0;
};

TEST_F(FullArchive, KeepsTheSignedMessagesOfAClipForAsLongAsThat) {
  const auto stored = [&] { return std::ranges::distance(entries_of(state, Table::kOriginal)); };
  const VehicleId cleared{1};
  const VehicleId erased{2};
  raise(cleared, 1);
  raise(erased, 1);
  sync();
  EXPECT_TRUE(archive.wants_originals(cleared, time));
  EXPECT_FALSE(archive.wants_originals(cleared, time + 1min) || archive.wants_originals(kCrowd, time));
  const std::vector<Original> sent{{time - 1min, {1}}, {time - 2s, {2}}, {time - 2s, {3}}};
  EXPECT_TRUE(archive.keep(kCrowd, sent));
  for (const VehicleId vehicle : {cleared, cleared, erased}) EXPECT_FALSE(archive.keep(vehicle, sent));
  sync();
  archive = Archive(state);
  EXPECT_TRUE(archive.keep(cleared, sent));
  EXPECT_EQ(stored(), 4);

  archive.keep(erased, std::vector<Original>{{time, {4}}});
  archive.forget(erased);
  sync();
  EXPECT_EQ(stored(), 2);
  archive.add(FlagEvent{.vehicle = cleared, .serial = 1, .kind = FlagEventKind::kCleared});
  raise_many(Archive::kMostClips);
  EXPECT_EQ(stored(), 0);
}

TEST_F(FullArchive, ANewLeaderDropsASuspectsMessagesAndNoOthers) {
  const VehicleId flagged{1};
  const VehicleId spared{2};
  const Key unexplained{Table::kOriginal, 3};
  state[unexplained] = {1};
  for (const VehicleId vehicle : {flagged, spared}) {
    archive.suspect(vehicle, time);
    EXPECT_FALSE(archive.keep(vehicle, std::vector<Original>{{time - 1s, {1}}}));
  }
  sync();
  archive = Archive(state);
  raise(flagged, 1);
  sync();
  archive.release_suspects(time + 10s);
  sync();
  std::vector<std::uint64_t> kept;
  for (const auto& [key, value] : entries_of(state, Table::kOriginal)) kept.push_back(key.id);
  EXPECT_EQ(kept, (std::vector{raw(flagged), unexplained.id}));
  EXPECT_FALSE(Archive(state).has_suspects());
}

TEST_F(FullArchive, BoundsTheSignedMessagesOfOneVehicle) {
  raise(kCrowd, 1);
  sync();
  for (std::uint8_t count = 0; count < 200; ++count)
    archive.keep(kCrowd, std::vector<Original>{{time, Bytes(5000, count)}});
  sync();
  EXPECT_LE(5000 * std::ranges::distance(entries_of(state, Table::kOriginal)), Originals::kMostBytes);
}

TEST_F(FullArchive, KeepsAnOldFlagUntilItIsClosed) {
  for (const std::uint64_t vehicle : {1, 2, 3, 4}) raise(VehicleId{vehicle}, 1);
  archive.add(FlagEvent{.vehicle = VehicleId{1}, .serial = 2, .kind = FlagEventKind::kCleared});
  archive.add(FlagEvent{.vehicle = VehicleId{2}, .serial = 1, .kind = FlagEventKind::kWorkedOff});
  archive.add(FlagEvent{.vehicle = VehicleId{3}, .serial = 1, .kind = FlagEventKind::kConfirmed});
  archive.add(FlagEvent{.vehicle = VehicleId{4}, .serial = 2, .kind = FlagEventKind::kWorkedOff});
  raise_many(kKept);
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(3, 4));

  archive.add(FlagEvent{.vehicle = VehicleId{3}, .serial = 1, .kind = FlagEventKind::kCleared});
  archive.add(FlagEvent{.vehicle = kCrowd, .serial = kKept, .kind = FlagEventKind::kCleared});
  raise_many(256);
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(4));
  EXPECT_EQ(archive.flags().size(), kKept + 1);
}

TEST_F(FullArchive, ListsAnOpenFlagHoweverManyFollow) {
  raise(VehicleId{1}, 1);
  raise_many(2 * kKept + 128);
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(1));
}

TEST_F(FullArchive, KeepsOnlyTheOldFlagsThatTheirDossiersDoNotShowClosed) {
  raise(VehicleId{1}, 1);
  raise(VehicleId{2}, 1, HoldCause::kDuration);
  raise(VehicleId{3}, 1);
  archive.add(FlagEvent{.vehicle = VehicleId{3}, .serial = 1, .kind = FlagEventKind::kHeld});
  closed_elsewhere = {VehicleId{1}, kCrowd};
  raise_many(2 * kKept + 128);
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(2, 3));
  EXPECT_EQ(archive.flags().size(), kKept + 2);
}

TEST_F(FullArchive, KeepsTheEvidenceOfEveryOpenFlagAndOfTheLatestClosedOnes) {
  raise(VehicleId{1}, 1, HoldCause::kDuration);
  raise(VehicleId{2}, 1);  // Another region may have held it since.
  raise(VehicleId{3}, 1);
  archive.add(FlagEvent{.vehicle = VehicleId{3}, .serial = 1, .kind = FlagEventKind::kWorkedOff});
  closed_elsewhere = {kCrowd};
  raise_many(kKept + 128);
  std::vector<std::uint64_t> expected{1, 2};
  expected.resize(2 + Archive::kMostClips, raw(kCrowd));
  EXPECT_EQ(vehicles_with_evidence(), expected);
}

TEST_F(FullArchive, ASuccessorDropsOldEvidenceWhenAPassingDossierShowsItsFlagClosed) {
  raise(VehicleId{1}, 1, HoldCause::kDuration);
  raise_many(Archive::kMostClips);
  archive = Archive(state);
  for (int round = 0; round < 50; ++round) sync();
  EXPECT_THAT(vehicles_with_evidence(), testing::Contains(1));
  closed_elsewhere = {VehicleId{1}};
  for (int round = 0; round < 50; ++round) sync();
  EXPECT_THAT(vehicles_with_evidence(), testing::Each(raw(kCrowd)));
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(1));
}

TEST(Holdings, ShowAFlagClosedOnlyByADossierThatKnewOfItAndIsBelieved) {
  Holdings holdings(true);
  const auto shows_closed = [&](std::uint32_t serial) {
    return holdings.shows_closed({.vehicle = kCrowd, .serial = serial});
  };
  EXPECT_FALSE(shows_closed(1));
  Resident& held = *holdings.take_in({kCrowd}, true, {});
  held.dossier = {.flags_raised = 2, .open_flags = {{.serial = 2}}};
  EXPECT_TRUE(shows_closed(1));
  EXPECT_FALSE(shows_closed(2));
  EXPECT_FALSE(shows_closed(3));
  held.quarantined = true;
  EXPECT_FALSE(shows_closed(1));
}

TEST_F(FullArchive, KeepsBothFlagsThatShareASerial) {
  for (const FlagTag tag : {FlagTag{7}, FlagTag{8}})
    archive.add(FlagEvidence{.flag = {.vehicle = VehicleId{1}, .serial = 1, .tag = tag}});
  sync();
  EXPECT_THAT(vehicles_beside_the_crowd(), ElementsAre(1, 1));
}

TEST(Archive, ReadsOutcomesThatWereStoredWithoutMarks) {
  const Bytes stored{0x0a, 4, 1, 3, raw(FlagEventKind::kCleared), 0};
  const Archive archive(State{{{Table::kOutcomes, raw(kCrowd)}, stored}});
  EXPECT_THAT(archive.outcomes().at(kCrowd), ElementsAre(FlagOutcome{3, FlagEventKind::kCleared}));
}

}  // namespace
}  // namespace harborline::region
