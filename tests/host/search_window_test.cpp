#include "host/search_window.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

using Rank = SearchWindow::Rank;
constexpr Instant kStart{1h};

// Of a hundred nodes, from `first` on.
int admitted(SearchWindow& window, int first, Rank rank, Instant now) {
  int count = 0;
  for (int node = first; node < first + 100; ++node)
    count += window.admit(static_cast<NodeId>(node), rank, now) ? 1 : 0;
  return count;
}

TEST(SearchWindow, SparesLeaveRoomForMembers) {
  SearchWindow window;
  EXPECT_EQ(admitted(window, 0, Rank::kSpare, kStart), 6);
  EXPECT_EQ(admitted(window, 100, Rank::kMember, kStart), 6);
}

TEST(SearchWindow, AnAnswerFreesAPlace) {
  SearchWindow window;
  EXPECT_EQ(admitted(window, 0, Rank::kMember, kStart), 12);
  window.heard(NodeId{3});
  EXPECT_EQ(admitted(window, 100, Rank::kMember, kStart), 1);
}

TEST(SearchWindow, DeadNodesAreStillAskedAndDoNotShutOthersOut) {
  SearchWindow window;
  EXPECT_EQ(admitted(window, 0, Rank::kMember, kStart), 12);
  EXPECT_EQ(admitted(window, 0, Rank::kMember, kStart + 3s), 12);
  EXPECT_EQ(admitted(window, 0, Rank::kMember, kStart + 4s), 24);
}

}  // namespace
}  // namespace harborline::host
