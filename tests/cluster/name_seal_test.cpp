// A node drops an erased vehicle's name from a signed file, and can drop or change nothing else.
#include <gmock/gmock.h>

#include "base/error.h"
#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

constexpr const char* kMayor = "the-mayors-car";
constexpr const char* kJudge = "the-judges-car";

bool has_text(const ClusterFile& file, std::string_view text) {
  return !std::ranges::search(*file.bytes, text).empty();
}

class NameSeals : public testing::Test {
 protected:
  NameSeals() {
    first.format = kFormatOfSeals;
    for (const char* name : {kMayor, kJudge, "bus"}) enrol(name);
    first.vehicles[vehicle_id(kMayor)].group = "town-hall";
  }

  void enrol(const std::string& name) {
    first.vehicles[vehicle_id(name)] = {name};
    first.history.push_back({.version = 1, .kind = kEnrolled, .subject = name, .detail = "of " + name});
  }
  // It rules, and knows of no erasure.
  ClusterFile restored() const {
    Cluster later = first;
    later.version = 9;
    return file_of(later);
  }
  ClusterFile erasing(const char* name) const {
    Cluster lost = first;
    lost.version = 2;
    lost.sole_keys[vehicle_id(name)] = std::nullopt;
    lost.history.push_back({.version = 2, .kind = kVehicleErased, .nameless = vehicle_id(name)});
    forget_erased(lost);
    return file_of(lost);
  }

  Cluster first = sample_cluster(1);
};

TEST_F(NameSeals, ALateErasureTakesTheNameOutOfAFileThatStillOpens) {
  const ClusterFile both = open_cluster(*join(restored(), erasing(kMayor)).bytes, first.authority);
  EXPECT_FALSE(has_text(both, kMayor) || has_text(both, "town-hall"));
  EXPECT_EQ(both.cluster->version, 9U);
  EXPECT_EQ(both.cluster->vehicles.size(), 2U);
  EXPECT_TRUE(both.cluster->has_no_key(vehicle_id(kMayor)));
  EXPECT_EQ(without_rivals(both).cluster->version, 9U);
}

TEST_F(NameSeals, EveryOrderOfTwoErasuresEndsInTheSameBytes) {
  const ClusterFile one = join(restored(), erasing(kMayor));
  const ClusterFile other = join(erasing(kJudge), restored());
  const ClusterFile all = join(one, other);
  EXPECT_FALSE(has_text(all, kMayor) || has_text(all, kJudge));
  for (const ClusterFile& again : {join(other, one), join(one, erasing(kJudge)), join(erasing(kMayor), other),
                                   join(all, restored()), join(one, all)})
    EXPECT_EQ(again.edition, all.edition);
  EXPECT_EQ(all.cluster->erased_as_default, std::set{vehicle_id(kJudge)});
}

TEST_F(NameSeals, ANameGoesFromPackedActsToo) {
  for (int number = 0; number < 1100; ++number) enrol(fmt::format("van-{}", number));
  const ClusterFile both = join(restored(), erasing(kMayor));
  const std::vector<Act> signed_acts = whole_history(*without_rivals(both).cluster);
  ASSERT_EQ(both.cluster->packed_acts.size(), 1U);
  EXPECT_EQ(signed_acts.size(), first.history.size());
  EXPECT_THAT(signed_acts, testing::Each(testing::Field(&Act::subject, testing::Ne(kMayor))));
}

TEST_F(NameSeals, AFileWithADroppedNameIsRefusedWithAnyByteChanged) {
  const Bytes sound = *join(restored(), erasing(kMayor)).bytes;
  for (std::size_t index = 0; index < sound.size(); ++index) {
    Bytes changed = sound;
    changed[index] ^= 1;
    EXPECT_THROW(open_cluster(changed, first.authority), Error) << index;
  }
}

TEST_F(NameSeals, NoNameCanBeDroppedWithoutItsErasure) {
  const ClusterFile alone = without_rivals(join(restored(), erasing(kMayor)));
  EXPECT_THROW(open_cluster(*alone.bytes, first.authority), Error);
}

TEST_F(NameSeals, TheNextPublicationIsAnOrdinaryFile) {
  const ClusterFile both = join(restored(), erasing(kMayor));
  Cluster next = *both.cluster;
  ++next.version;
  EXPECT_EQ(join(both, file_of(next)).edition, file_of(next).edition);
  EXPECT_FALSE(file_of(next).cluster->has_erased_name);
}

TEST_F(NameSeals, BeforeTheUpgradeAFileStaysAsEarlierProgramsReadIt) {
  first.format = kFirstFormat;
  const ClusterFile both = join(restored(), erasing(kMayor));
  EXPECT_TRUE(has_text(both, kMayor) && both.cluster->has_erased_name);
}

}  // namespace
}  // namespace harborline::cluster
