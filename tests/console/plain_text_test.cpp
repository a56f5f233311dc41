#include "console/plain_text.h"

#include <gmock/gmock.h>

namespace harborline::console {
namespace {

using testing::HasSubstr;

TEST(PlainText, ACsvCellIsNeverAFormulaOrTwoCells) {
  const Json event{
      {"type", "clearance"}, {"t", 1799150000.5}, {"lon", -0.12}, {"by", "a,\"b\"\nc"}, {"reason", "=1+1"}};
  EXPECT_THAT(
      audit_csv({{"events", {event}}, {"silent_regions", Json::array()}}),
      testing::EndsWith(
          "\r\n2027-01-05T11:53:20.500Z,\"clearance\",,,,,,,,-0.12,,\"a,\"\"b\"\"\nc\",\"'=1+1\",,,,,,\r\n"));
}

TEST(PlainText, AnExportThatLacksARegionSaysSoInItsFirstRow) {
  const std::string text =
      audit_csv({{"events", Json::array()}, {"t", 1799150000.0}, {"silent_regions", {"r3"}}});
  EXPECT_THAT(text, HasSubstr("\r\n2027-01-05T11:53:20.000Z,\"incomplete\",,,,,\"r3\","));
}

TEST(PlainText, AControlCharacterNeverReachesTheTerminal) {
  const std::string text = dossier_report({{"vehicle", "Zoë's \x1b[2J\n"}, {"pairs", Json::array()}});
  EXPECT_THAT(text, HasSubstr("Zoë's \\x1b[2J\\n"));
}

}  // namespace
}  // namespace harborline::console
