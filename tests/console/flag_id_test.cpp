#include "console/flag_id.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace harborline::console {
namespace {

constexpr VehicleId kBus{1};
constexpr FlagKey kListed{1, FlagTag{0xa1}};
constexpr FlagKey kInDossier{1, FlagTag{0xb2}};

FlagKey meant_by(std::string_view text, const judge::Dossier& dossier) {
  const Ledger ledger{.flags = {{.record = {.vehicle = kBus, .serial = 1, .tag = kListed.tag}}}};
  return flag_meant(parse_flag_id(text).value(), kBus, ledger, dossier);
}

TEST(FlagId, ANameMayHaveDashesAndDots) {
  EXPECT_EQ(parse_flag_id("tram-4.b-12")->name, "tram-4.b");
  EXPECT_EQ(parse_flag_id(id_of("tram-4.b", kListed, true))->tag, kListed.tag);
  for (const char* text : {"bus", "bus-0", "bus-1.", "bus-.a1", "bus-1.x"})
    EXPECT_FALSE(parse_flag_id(text)) << text;
}

TEST(FlagId, ADossierGivesIdsThatMeanItsOpenFlagsThoughNoRegionListsThem) {
  const FlagKey later{5001, FlagTag{0xc3}};
  const judge::Dossier dossier{
      .open_flags = {{.serial = 1, .tag = kInDossier.tag}, {.serial = later.serial, .tag = later.tag}},
      .closed_flags = record::Row({{kListed, record::Firmness::kOpen, 1}})};
  EXPECT_THAT(ids_of_open_flags("bus", dossier), testing::ElementsAre("bus-1.000000b2", "bus-5001"));
  EXPECT_EQ(meant_by("bus-5001", dossier), later);
}

TEST(FlagId, ASerialAloneIsEnoughUnlessTwoFlagsHaveIt) {
  EXPECT_EQ(meant_by("bus-1", {}), kListed);
  const judge::Dossier dossier{.flags_raised = 1,
                               .closed_flags = record::Row({{kInDossier, record::Firmness::kOpen, 1}})};
  EXPECT_THAT([&] { meant_by("bus-1", dossier); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("bus-1.000000a1 or bus-1.000000b2")));
  EXPECT_EQ(meant_by("bus-1.000000a1", dossier), kListed);
  EXPECT_EQ(meant_by("bus-1.000000b2", dossier), kInDossier);
  EXPECT_THROW(meant_by("bus-1.000000c3", dossier), Error);
}

}  // namespace
}  // namespace harborline::console
