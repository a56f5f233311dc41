// An object's id is given once, whoever leads.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

class ObjectIds : public testing::Test, protected Junction {
 protected:
  // A new leader sees a new car, and dies before its first commit.
  ObjectId id_after_a_takeover(Vec2 place) {
    fail_over();
    things.push_back({ObjectClass::kCar, place});
    for (auto& [name, driver] : drivers) send(name, driver);
    things.pop_back();
    return object_at(place).value().id;
  }
};

// Expected to fail: PR1 in the README's known issues.
TEST_F(ObjectIds, AreNotGivenAgainAfterTwoTakeoversInOneRound) {
  run(2s);
  const ObjectId first = id_after_a_takeover(kEmptyPlace);
  const ObjectId second = id_after_a_takeover(kEmptyPlace + Vec2{20, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(first, second), "first");
}

}  // namespace
}  // namespace harborline::fusion
