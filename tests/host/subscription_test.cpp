// A long history of flags would flood a subscriber's link, so each is sent only the part that it asks for.
#include <gmock/gmock.h>

#include "region/keys.h"
#include "tests/host/lone_node.h"

namespace harborline::host {
namespace {

std::vector<replica::StoredReplica> disk_with_events_at(std::initializer_list<int> seconds) {
  const std::vector members{NodeId{0}};
  std::vector disk{replica::genesis(RegionId{0}, members), replica::genesis(RegionId{1}, members)};
  region::Archive archive;
  for (const int second : seconds)
    archive.add(FlagEvent{VehicleId{7}, 1, from_unix_seconds(second), "maria"});
  Changes changes{{region::kFormatKey, encode(region::kFormat)}};
  archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
  apply_changes(changes, disk[0].state);
  return disk;
}

// The seconds at which the stored events that come in answer were made.
std::vector<int> events_sent_for(const Subscribe& wanted) {
  LoneNode node(disk_with_events_at({10, 20, 30}));
  node.run(1s);
  node.ask(wanted);
  std::vector<int> sent;
  for (const ReplyBody& reply : node.replies) {
    const WallTime time = std::get<FlagEvent>(std::get<Record>(reply)).time;
    sent.push_back(static_cast<int>(seconds(time.time_since_epoch())));
  }
  return sent;
}

TEST(Subscription, BringsNoStoredEventUnasked) { EXPECT_THAT(events_sent_for({}), testing::IsEmpty()); }

TEST(Subscription, BringsThoseFromTheTimeThatItNames) {
  EXPECT_THAT(events_sent_for({.stored_since = from_unix_seconds(20)}), testing::ElementsAre(20, 30));
}

RegionFlags flags_sent_for(const AskFlags& question, std::initializer_list<int> seconds) {
  LoneNode node(disk_with_events_at(seconds));
  node.run(1s);
  node.ask(parse_request(serialize_request({1, question})).value().body);
  return std::get<FlagsReply>(node.replies.at(0)).regions.at(0);
}

TEST(AskFlags, BringsAListAgainOnlyIfItDiffers) {
  const AskFlags again{{{RegionId{0}, flags_sent_for({}, {10, 20}).revision}}};
  const RegionFlags same = flags_sent_for(again, {10, 20});
  EXPECT_TRUE(same.unchanged);
  EXPECT_THAT(same.events, testing::IsEmpty());
  const RegionFlags as_long = flags_sent_for(again, {15, 20});
  EXPECT_FALSE(as_long.unchanged);
  EXPECT_EQ(as_long.events.size(), 2);
}

}  // namespace
}  // namespace harborline::host
