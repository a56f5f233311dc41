#include <gmock/gmock.h>

#include "region/keys.h"
#include "tests/host/lone_node.h"

namespace harborline::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Status, SaysThatARegionsStateIsOfALaterFormatWhileTheOtherIsServed) {
  const std::vector members{NodeId{0}};
  std::vector disk{replica::genesis(RegionId{0}, members), replica::genesis(RegionId{1}, members)};
  disk[0].state[region::kFormatKey] = encode(region::kFormat + 1);

  LoneNode node(disk);
  node.run(1s);
  node.ask(AskStatus{});
  const auto& status = std::get<StatusReply>(node.replies.back());

  EXPECT_THAT(status.serving, ElementsAre(RegionId{1}));
  EXPECT_THAT(status.replicas.at(0).trouble, HasSubstr("newer version"));
  EXPECT_EQ(status.replicas.at(1).trouble, "");
}

}  // namespace
}  // namespace harborline::host
