// A report that is passed on to its dossier's holder says there all that it said.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "schema/report.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

class Strays : public testing::Test, protected Street {
 protected:
  Report phone_at(float east_m) const {
    Report report = report_at({east_m, 0});
    report.range_m = 0;
    report.kind = ObjectClass::kPedestrian;
    return report;
  }
};

// Its home is one of the two, and judges its first reports wherever it stands.
TEST_F(Strays, APhoneWithNoSizeIsAPersonToItsHolderToo) {
  for (int step = 0; step < 10; ++step, wait(100ms)) {
    for (int phone = 0; phone < 4; ++phone) {
      const float east_m = 10.0F * static_cast<float>(phone + 1);
      send(0, fmt::format("west{}", phone), phone_at(-east_m));
      send(1, fmt::format("east{}", phone), phone_at(east_m));
    }
  }
  for (const Site& site : sites) {
    EXPECT_EQ(site.scenes.back().scene.objects.size(), 8);
    for (const SceneRecord& record : site.scenes) {
      for (const SceneObject& object : record.scene.objects) ASSERT_EQ(object.kind, ObjectClass::kPedestrian);
    }
  }
}

TEST_F(Strays, KeepTheirGatewaysWordOnWhatTheyAnswerFor) {
  Report sent = phone_at(-100);
  sent.sector_is_partial = sent.is_cut_short = sent.follows_loss = true;
  sent.ground.swaths = {{.first_ray = 3, .rays = 5, .from_m = 2, .to_m = 30}};
  for (int sender = 0; sender < 4; ++sender) send(0, fmt::format("v{}", sender), sent);
  int strays = 0;
  for (const auto& [to, message] : sites[0].outbox) {
    const pb::ForHolder mail = schema::parse<pb::Envelope>(message).value().for_holder();
    if (!mail.has_stray()) continue;
    ++strays;
    const Report passed_on = schema::report_in(mail.stray()).value();
    EXPECT_TRUE(passed_on.sector_is_partial && passed_on.is_cut_short && passed_on.follows_loss);
    EXPECT_EQ(passed_on.ground, sent.ground);
  }
  EXPECT_GT(strays, 0);
}

}  // namespace
}  // namespace harborline::region
