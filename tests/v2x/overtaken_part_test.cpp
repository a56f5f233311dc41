#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/contains.h"
#include "tests/v2x/samples.h"

namespace harborline::v2x {
namespace {

// A sender's rear sensor lists a person, under the date of the front one's message and this long after it.
bool is_rear_part_passed_on(Duration lag) {
  const Outfit outfit{Format::kSdsm};
  Translator translator = samples::translator_for(outfit);
  const auto send = [&](Duration dated, ObjectClass kind, Vec2 offset, Duration came) {
    Report part = samples::report_with(0);
    part.measured += dated;
    part.objects = {{.id = raw(kind), .kind = kind, .offset = offset}};
    return translator.translate(messages_of(part, outfit, samples::kStation).front(), samples::kNoon + came);
  };
  for (Duration dated{}; dated <= lag; dated += 100ms) send(dated, ObjectClass::kCar, {20, 0}, dated);
  return contains(send({}, ObjectClass::kPedestrian, {-20, 0}, lag).report.objects, ObjectClass::kPedestrian,
                  &Detection::kind);
}

// Expected to fail: journal/bugs/CN3-an-overtaken-part-is-dropped.md.
TEST(Parts, OneThatTheNextListOvertakesIsPassedOn) {
  ASSERT_TRUE(is_rear_part_passed_on(20ms));
  const bool passed_on = is_rear_part_passed_on(120ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(passed_on), "passed_on");
}

}  // namespace
}  // namespace harborline::v2x
