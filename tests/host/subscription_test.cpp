// A long history of flags would flood a subscriber's link, so each is sent only the part that it asks for.
#include <gmock/gmock.h>

#include "region/keys.h"
#include "tests/host/lone_node.h"

namespace harborline::host {
namespace {

// The seconds at which the stored events that come in answer were made.
std::vector<int> events_sent_for(const Subscribe& wanted) {
  const std::vector members{NodeId{0}};
  std::vector disk{replica::genesis(RegionId{0}, members), replica::genesis(RegionId{1}, members)};
  region::Archive archive;
  for (const int second : {10, 20, 30})
    archive.add(FlagEvent{VehicleId{7}, 1, from_unix_seconds(second), "maria"});
  Changes changes{{region::kFormatKey, encode(region::kFormat)}};
  archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
  apply_changes(changes, disk[0].state);

  LoneNode node(disk);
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

}  // namespace
}  // namespace harborline::host
