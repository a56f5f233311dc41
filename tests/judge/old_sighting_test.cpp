// After an outage, witnesses may deny a sighting that is older than its pair's pause.
#include <gtest/gtest.h>

#include "judge/pairs.h"
#include "judge/stored_dossier.h"

namespace harborline::judge {
namespace {

TEST(AnOldSighting, TakesNothingFromARunAndLeavesADossierThatCanBeRead) {
  Dossier dossier;
  dossier.pairs.push_back({.lie = Lie::kPhantom,
                           .object = ObjectClass::kCar,
                           .family = Family::kCar,
                           .cues = {1.5F},
                           .strength = 1.5F,
                           .length_s = 2,
                           .limit_s = 2.8F,
                           .adrift_m = 50});
  const Identity sender{VehicleId{1}, GroupId{1}};
  const Report report;
  const Examination examination{.sender = sender, .report = report, .elapsed_s = kReportS, .resuming = true};
  const Findings findings{.against = {{.lie = Lie::kPhantom,
                                       .object = ObjectClass::kCar,
                                       .family = Family::kCar,
                                       .position = {30, 0},
                                       .cues = {kLoneRefusal},
                                       .ago_s = 3.7F}}};
  const SensorModel model;
  const Rates rates{};

  update_pairs(examination, {}, findings, {kReportS, model.of(sender.make), rates}, dossier);

  ASSERT_EQ(dossier.pairs.size(), 1);
  EXPECT_GE(dossier.pairs.front().length_s, 2);
  EXPECT_TRUE(read_dossier(stored(dossier)));
}

}  // namespace
}  // namespace harborline::judge
