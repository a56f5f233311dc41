#include "cluster/change.h"

#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

class AChange : public testing::Test {
 protected:
  ClusterFile enrol(int count) {
    while (count-- > 0) {
      const std::string name = "bus-" + std::to_string(cluster_.vehicles.size());
      cluster_.vehicles[vehicle_id(name)] = {.name = name};
    }
    ++cluster_.version;
    return file_of(cluster_);
  }

 private:
  Cluster cluster_ = sample_cluster(3);
};

TEST_F(AChange, OfOneVehicleAmongManyIsSmallAndGivesTheSignedFile) {
  const ClusterFile earlier = enrol(20'000);
  const ClusterFile later = enrol(1);
  const auto change = change_between(earlier, later);
  ASSERT_TRUE(change);
  EXPECT_LT(change->bytes.size(), 2000);
  EXPECT_TRUE(apply_change(*earlier.bytes, change->bytes) == *later.bytes);
}

TEST_F(AChange, GivesNothingIfItIsDamagedOrFromAnotherFile) {
  const ClusterFile other = enrol(500);
  const ClusterFile earlier = enrol(1);
  const Bytes change = change_between(earlier, enrol(1))->bytes;
  EXPECT_FALSE(apply_change(*other.bytes, change));
  for (std::size_t size = 0; size < change.size(); ++size)
    EXPECT_FALSE(apply_change(*earlier.bytes, ByteView(change).first(size)));
}

TEST_F(AChange, IsNotMadeOfAFileThatHasDoubled) {
  const ClusterFile earlier = enrol(5000);
  EXPECT_FALSE(change_between(earlier, enrol(5000)));
}

}  // namespace
}  // namespace harborline::cluster
