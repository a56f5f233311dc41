#include "schema/stored_flags.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace harborline::schema {
namespace {

constexpr VehicleId kLiar{0x1234};
constexpr Key kKey{Table::kFlag, raw(kLiar), 2};

TEST(StoredFlags, AFlagKeepsEveryField) {
  const Sighting truck{ObjectClass::kTruck, {1, 2}, {10, 2.5F, 3}, 90};
  const FlagEvidence evidence{{kLiar,
                               2,
                               WallTime{5s},
                               FlagKind::kPhantom,
                               ObjectClass::kBus,
                               {3, 4},
                               {VehicleId{7}},
                               HoldCause::kHistory,
                               MakeId{8},
                               GroupId{9},
                               "quay-1"},
                              {{300ms,
                                {5, 6},
                                truck,
                                Sighting{},
                                {{VehicleId{7}, {8, 9}, true}},
                                11,
                                0.5F,
                                0.2F,
                                45,
                                80,
                                120,
                                {truck}}},
                              {{"age_s", 2.5F, 1.5F}}};
  EXPECT_EQ(encode(read_flag(kKey, stored(evidence)).value()), encode(evidence));
}

TEST(StoredFlags, AnEventKeepsEveryField) {
  const FlagEvent event{
      kLiar, 3, WallTime{5s}, "ann", "\xff", FlagEventKind::kConfirmed, HoldCause::kOperator, 2};
  EXPECT_EQ(read_flag_event(kKey, stored(event)), event);
}

TEST(StoredFlags, AValueAboutAnotherVehicleOrNoneIsRefused) {
  EXPECT_FALSE(read_flag(kKey, stored(FlagEvidence{{VehicleId{1}}})));
  EXPECT_FALSE(read_flag(kKey, {}));
}

}  // namespace
}  // namespace harborline::schema
