// A known issue of joining lists. It is expected to fail, after its control.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "v2x/parts.h"

namespace harborline::v2x {
namespace {

// A person is listed twice under one date, half a metre apart.
std::size_t people_shown(std::optional<std::uint32_t> id, Duration later) {
  Parts parts;
  const WallTime came = from_unix_seconds(1'800'000'000);
  Report list{.measured = came, .objects = {{.id = id, .kind = ObjectClass::kPedestrian}}};
  Report next = list;
  next.objects.front().offset.x += 0.5F;
  EXPECT_TRUE(parts.join(list, came));
  const bool replaces_it = parts.is_continued_by(next, came + later) && parts.join(next, came + later);
  return (replaces_it ? next : list).objects.size();
}

// journal/bugs/VH8-a-relisted-object-is-doubled.md
TEST(OpenCosts, APersonWhoIsListedAgainIsOneWithNoIdOrIfBothListsComeAtOnce) {
  ASSERT_EQ(people_shown(7, 100ms), 1);
  const std::size_t nameless = people_shown(std::nullopt, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(nameless, 1), "nameless");
  const std::size_t at_once = people_shown(7, 0ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_once, 1), "at_once");
}

}  // namespace
}  // namespace harborline::v2x
