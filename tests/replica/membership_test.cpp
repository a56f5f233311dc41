#include "replica/membership.h"

#include <gtest/gtest.h>

namespace harborline::replica {
namespace {

// One letter for each of the nodes 0 to 5: recovered, in doubt, blank, failed, unreadable or silent.
bool is_quorum(const Membership& membership, std::string_view letters) {
  std::vector<Vote> votes;
  for (std::size_t node = 0; node < letters.size(); ++node) {
    const char letter = letters[node];
    const Recovery recovery = letter == 'd'                    ? Recovery::kRecovering
                              : letter == 'b' || letter == 'u' ? Recovery::kBlank
                                                               : Recovery::kRecovered;
    if (letter != '-') votes.push_back({static_cast<NodeId>(node), recovery, letter != 'f' && letter != 'u'});
  }
  return membership.is_quorum(votes);
}

Membership first_five() { return {{0, {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}}}; }

TEST(Quorum, IsThreeOfFiveThatHaveRecoveredOrFourOfAnyKind) {
  for (const char* enough : {"rrr--", "dddd-", "rrdb-", "rrdf-", "dddbb"})
    EXPECT_TRUE(is_quorum(first_five(), enough)) << enough;
  for (const char* too_few : {"rrd--", "rrf--", "rrbb-", "rrff-", "rr---r"})
    EXPECT_FALSE(is_quorum(first_five(), too_few)) << too_few;
}

TEST(Quorum, GainsNothingFromADiskThatCouldNotBeRead) {
  for (const char* enough : {"ddddu", "dddbu"}) EXPECT_TRUE(is_quorum(first_five(), enough)) << enough;
  for (const char* too_few : {"dddu-", "ddduu", "rrdu-"})
    EXPECT_FALSE(is_quorum(first_five(), too_few)) << too_few;
}

TEST(Quorum, IsOneOfBothRostersDuringAChange) {
  Membership changing = first_five();
  changing.next = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{5}};
  EXPECT_TRUE(is_quorum(changing, "rrr---"));
  EXPECT_FALSE(is_quorum(changing, "rr--r-"));
  EXPECT_FALSE(is_quorum(changing, "rr---r"));
}

}  // namespace
}  // namespace harborline::replica
