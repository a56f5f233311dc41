#include "released/values.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "judge/dossier.h"
#include "judge/dossier.pb.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "replica/messages.h"
#include "schema/stored_flags.h"

namespace harborline::released {
namespace {

constexpr VehicleId kLiar{0x1234};
constexpr Key kKey{Table::kFlag, raw(kLiar), 2};

// In a state whose tables a later release has converted already. A second conversion changes nothing.
Bytes converted(const Key& key, const Bytes& value) {
  replica::StoredReplica replica{.state = {{region::kFormatKey, encode(std::uint32_t{2})}, {key, value}}};
  convert_values(replica, nullptr);
  const State once = replica.state;
  convert_values(replica, nullptr);
  EXPECT_EQ(replica.state, once);
  return once.at(key);
}

TEST(ReleasedValues, AReleasedFlagIsReadWithItsEvidenceAndIsHeld) {
  const std::tuple truck{ObjectClass::kTruck, Vec2{1, 2}, Size{10, 2.5F, 3}};
  const std::tuple sample{Duration{300ms},
                          Vec2{5, 6},
                          false,
                          std::optional(truck),
                          std::vector{std::tuple{VehicleId{7}, Vec2{8, 9}, true}},
                          11.F,
                          0.5F,
                          0.25F};
  const Bytes bytes =
      encode(std::tuple{kLiar, std::uint32_t{2}, WallTime{5s}, FlagKind::kHidden, ObjectClass::kTruck,
                        Vec2{3, 4}, std::vector{VehicleId{7}}, std::vector{sample}});
  const FlagEvidence evidence = schema::read_flag(kKey, converted(kKey, bytes)).value();
  EXPECT_EQ(evidence.flag.hold, HoldCause::kUpgrade);
  EXPECT_EQ(evidence.flag.serial, 2);
  EXPECT_EQ(evidence.samples.at(0).reference.value().size.length, 10);
  EXPECT_EQ(evidence.samples.at(0).trust, 0.25F);
}

TEST(ReleasedValues, AReleasedClearanceClearsEveryEarlierFlag) {
  const Bytes bytes =
      encode(std::tuple{kLiar, std::uint32_t{2}, WallTime{5s}, std::string("ann"), std::string("mud")});
  EXPECT_EQ(schema::read_flag_event(kKey, converted({Table::kClearance, raw(kLiar)}, bytes)),
            (FlagEvent{kLiar, 2, WallTime{5s}, "ann", "mud", FlagEventKind::kCleared}));
}

TEST(ReleasedValues, AVouchKeepsItsOperatorAndReason) {
  const replica::VouchRecord old{.by = "ann", .reason = "flood"};
  const Bytes bytes =
      encode(std::tuple{old.time, old.by, old.reason, old.disk, old.epoch, old.sequence, old.given_up});
  const auto record = replica::read_vouch(converted({Table::kVouch}, bytes)).value_or(replica::VouchRecord{});
  EXPECT_EQ(record.by + record.reason, "annflood");
}

TEST(ReleasedValues, ARunOfMissesWithFewerCuesKeepsItsLengthAndThePairAfterIt) {
  pb::Dossier old;
  for (const auto& [lie, cues] : {std::pair{judge::Lie::kHidden, 14}, std::pair{judge::Lie::kPhantom, 1}}) {
    old.add_pairs(raw(lie));
    for (int number = 1; number < 13 + cues; ++number) old.add_pairs(200);
  }
  custody::pb::Home home;
  home.set_dossier(std::string("\x80\x00", 2) + old.SerializeAsString());
  home =
      schema::parse<custody::pb::Home>(converted({Table::kParked}, schema::serialize(home))).value_or(home);
  const auto pairs = judge::read_dossier(schema::bytes_in(home.dossier())).value_or(judge::Dossier{}).pairs;
  ASSERT_EQ(pairs.size(), 2);
  EXPECT_FLOAT_EQ(pairs[0].length_s, 200 / judge::kStepsPerUnit);
  EXPECT_EQ(pairs[0].agreed_s, 0);
  EXPECT_NEAR(pairs[0].cues[judge::kHeightM], judge::open_view(0)[judge::kHeightM], 0.01);
  EXPECT_EQ(pairs[1].lie, judge::Lie::kPhantom);
}

}  // namespace
}  // namespace harborline::released
