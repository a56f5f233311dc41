#include <gmock/gmock.h>

#include "host/host.h"
#include "region/keys.h"
#include "tests/cluster/sample.h"

namespace harborline::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A cluster's only node, whose disk syncs at once.
class LoneNode final : Driver {
 public:
  explicit LoneNode(std::vector<replica::StoredReplica> disk)
      : host_(std::make_shared<cluster::Cluster>(cluster::sample_cluster(1)), NodeId{0},
              cluster::sample_key(0), {}, std::move(disk), *this, now_) {}

  StatusReply status_after(Duration span) {
    for (const Instant end = now_.mono + span; now_.mono < end; now_.mono += 10ms) {
      host_.work(now_);
      while (unsynced_) host_.on_synced(*std::exchange(unsynced_, std::nullopt), now_);
    }
    host_.on_request({}, "admin", {1, AskStatus{}}, now_);
    return std::get<StatusReply>(reply_.body);
  }

 private:
  void send_datagrams(const Endpoint&, ByteView) override {}
  void send_message(NodeId, RegionId, ByteView, Delivery) override {}
  void send_reply(SessionId, ByteView reply, Delivery) override { reply_ = parse_reply(reply).value(); }
  void write(replica::DiskWrite write) override { unsynced_ = write.id; }
  std::uint64_t random() override { return ++draws_; }
  void log(std::string_view) override {}

  Now now_{Instant{1h}, {}};
  std::optional<replica::WriteId> unsynced_;
  std::uint64_t draws_ = 0;
  OperatorReply reply_;
  Host host_;
};

TEST(Status, SaysThatARegionsStateIsOfALaterFormatWhileTheOtherIsServed) {
  const std::vector members{NodeId{0}};
  std::vector disk{replica::genesis(RegionId{0}, members), replica::genesis(RegionId{1}, members)};
  disk[0].state[region::kFormatKey] = encode(region::kFormat + 1);

  const StatusReply status = LoneNode(disk).status_after(1s);

  EXPECT_THAT(status.serving, ElementsAre(RegionId{1}));
  EXPECT_THAT(status.replicas.at(0).trouble, HasSubstr("newer version"));
  EXPECT_EQ(status.replicas.at(1).trouble, "");
}

}  // namespace
}  // namespace harborline::host
