#include "host/operator_messages.h"

#include <gmock/gmock.h>

namespace harborline::host {
namespace {

using testing::ElementsAre;

template <class Body>
Body across_the_link(const Body& body) {
  if constexpr (std::is_constructible_v<decltype(OperatorRequest::body), Body>) {
    return std::get<Body>(parse_request(serialize_request({7, body})).value().body);
  } else {
    return std::get<Body>(parse_reply(serialize_reply({7, 1, body})).value().body);
  }
}

TEST(OperatorMessages, AConfirmationIsNotTakenForAHold) {
  EXPECT_TRUE(across_the_link(HoldFlag{VehicleId{1}, 2, "seen on camera", true}).confirm);
  EXPECT_FALSE(across_the_link(HoldFlag{VehicleId{1}, 2, "wait", false}).confirm);
}

TEST(OperatorMessages, ASubscriptionToNoRegionIsNotOneToAll) {
  EXPECT_THAT(across_the_link(Subscribe{.regions = {kNoRegion}}).regions, ElementsAre(kNoRegion));
}

TEST(OperatorMessages, TheFirstNodeAsLeaderIsNotNoLeader) {
  const StatusReply status =
      across_the_link(StatusReply{.replicas = {{{.leader = NodeId{0}}}, {}}, .clock_offset = -2s});
  EXPECT_EQ(status.replicas.at(0).route.leader, NodeId{0});
  EXPECT_EQ(status.replicas.at(1).route.leader, std::nullopt);
  EXPECT_EQ(status.clock_offset, -2s);
}

TEST(OperatorMessages, AMessageWithNoBodyIsRefused) {
  EXPECT_FALSE(parse_request({}));
  EXPECT_FALSE(parse_reply({}));
}

}  // namespace
}  // namespace harborline::host
