// The cause that a scene gives for a vehicle with no weight, in its own region and in the next.
#include <gmock/gmock.h>

#include "schema/records.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSubsetOf;

class Causes : public testing::Test {
 protected:
  static constexpr float kNearTheBoundaryM = -30;

  void settle() {
    street_.gather(kNearTheBoundaryM, 3s);
    for (Street::Site& site : street_.sites) site.scenes.clear();
  }

  // As an operator gets them.
  std::set<std::string_view> causes_in(std::size_t site, std::string_view name) const {
    std::set<std::string_view> causes;
    for (const SceneRecord& sent : street_.sites.at(site).scenes) {
      const auto scene =
          std::get<SceneRecord>(schema::from_message(schema::to_feed_message(Record{sent})).value());
      for (const Contributor& one : scene.vehicles) {
        if (one.vehicle == vehicle_id(name) && one.cause()) causes.insert(name_of(*one.cause()));
      }
    }
    return causes;
  }

  Street street_;
};

TEST_F(Causes, AVehicleInGoodStandingHasNone) {
  settle();
  street_.gather(kNearTheBoundaryM, 1s);
  for (const std::size_t site : {0, 1}) {
    ASSERT_TRUE(street_.sites[site].stamp_of("a"));
    EXPECT_THAT(causes_in(site, "a"), IsEmpty());
  }
}

TEST_F(Causes, ANewcomerWaitsForItsDossier) {
  street_.gather(kNearTheBoundaryM, 1s);
  for (const std::size_t site : {0, 1}) {
    EXPECT_THAT(causes_in(site, "a"), Contains("no_dossier"));
    EXPECT_THAT(causes_in(site, "a"), IsSubsetOf({"no_dossier", "uncommitted"}));
  }
}

TEST_F(Causes, ALiarIsFlagged) {
  settle();
  street_.gather(kNearTheBoundaryM, 4s, true);
  for (const std::size_t site : {0, 1}) {
    EXPECT_THAT(causes_in(site, "liar"), Contains("flagged"));
    EXPECT_THAT(causes_in(site, "liar"), IsSubsetOf({"flagged", "uncommitted"}));
  }
}

TEST_F(Causes, ALeaderThatCannotCommitIsDegraded) {
  settle();
  street_.sites[0].stalled = true;
  street_.gather(kNearTheBoundaryM, 1s);
  EXPECT_THAT(causes_in(0, "a"), ElementsAre("degraded"));
  EXPECT_THAT(causes_in(1, "a"), Contains("degraded"));
}

TEST_F(Causes, AViewMayComeAfterItsHoldersLease) {
  settle();
  street_.sites[0].mail_delay = 300ms;
  street_.gather(kNearTheBoundaryM, 2s);
  EXPECT_THAT(causes_in(0, "a"), IsEmpty());
  EXPECT_THAT(causes_in(1, "a"), Contains("late_view"));
}

}  // namespace
}  // namespace harborline::region
