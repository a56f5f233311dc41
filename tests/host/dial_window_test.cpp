#include "host/dial_window.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

using Purpose = DialWindow::Purpose;
constexpr Instant kStart{1h};

// Of a hundred nodes, from `first` on.
int admitted(DialWindow& window, int first, Purpose purpose, Instant now) {
  int count = 0;
  for (int node = first; node < first + 100; ++node)
    count += window.admit(static_cast<NodeId>(node), purpose, now) ? 1 : 0;
  return count;
}

class Dials : public testing::Test, private Driver {
 protected:
  std::optional<NodeId> linked;
  DialWindow window{*this};

 private:
  bool has_link(NodeId node) const override { return node == linked; }
  void send_datagrams(const Endpoint& /*to*/, ByteView /*datagrams*/) override {}
  void send_message(NodeId /*to*/, RegionId /*region*/, ByteView /*message*/,
                    Delivery /*delivery*/) override {}
  void send_reply(SessionId /*session*/, ByteView /*reply*/, Delivery /*delivery*/) override {}
  void write(replica::DiskWrite /*write*/) override {}
  std::uint64_t random() override { return 0; }
  void log(std::string_view /*event*/) override {}
};

TEST_F(Dials, HomesLeaveRoomForASearch) {
  EXPECT_EQ(admitted(window, 0, Purpose::kHome, kStart), 4);
  EXPECT_EQ(admitted(window, 100, Purpose::kMember, kStart), 8);
}

TEST_F(Dials, SparesLeaveRoomForMembers) {
  EXPECT_EQ(admitted(window, 0, Purpose::kSpare, kStart), 6);
  EXPECT_EQ(admitted(window, 100, Purpose::kMember, kStart), 6);
}

TEST_F(Dials, ALinkFreesAPlace) {
  EXPECT_EQ(admitted(window, 0, Purpose::kMember, kStart), 12);
  linked = NodeId{3};
  EXPECT_EQ(admitted(window, 100, Purpose::kMember, kStart), 1);
}

TEST_F(Dials, DeadNodesAreStillAskedAndDoNotShutOthersOut) {
  EXPECT_EQ(admitted(window, 0, Purpose::kMember, kStart), 12);
  EXPECT_EQ(admitted(window, 0, Purpose::kMember, kStart + 3s), 12);
  EXPECT_EQ(admitted(window, 0, Purpose::kMember, kStart + 4s), 24);
}

}  // namespace
}  // namespace harborline::host
