// Publications in a directory whose one node is stopped.
#include "admin/publication.h"

#include <gmock/gmock.h>

#include "admin/addresses.h"
#include "admin/enrolment.h"
#include "admin/founding.h"
#include "base/error.h"
#include "city/city_file.h"
#include "tests/base/scratch_folder.h"

namespace harborline::admin {
namespace {

constexpr std::string_view kCity = R"({"type": "FeatureCollection", "features": [{"type": "Feature",
  "geometry": {"type": "LineString", "coordinates": [[9.97, 53.54], [9.9775, 53.54]]}}]})";

TEST(Publication, AFullClusterFileTakesARevocationAndNoMoreVehicles) {
  const ScratchFolder scratch;
  const cluster::Directory directory(scratch.path() / "cluster");
  found_cluster(directory, parse_city(kCity, "city"), {}, local_nodes(1, std::nullopt));
  enrol(directory, {{.name = "stolen"}}, scratch.path());
  {
    Publication filling(directory);
    std::string& padding = filling.note("publish", "").detail;
    const std::size_t size = cluster::sign_cluster(filling.draft(), directory.authority()).size();
    padding.resize(cluster::kMaxClusterFileBytes - size - 60, ' ');
    filling.publish();
  }
  enrol(directory, {{.name = std::string(80, 'w')}}, scratch.path());  // It waits for a publication.
  EXPECT_THAT([&] { Publication(directory).publish(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("limit of 64 MiB")));

  Publication next(directory);
  revoke_vehicle(next, "stolen", Risk::kRefuse);
  next.publish();
  EXPECT_GT(std::filesystem::file_size(directory.cluster_path()), cluster::kMaxClusterFileBytes);
  EXPECT_EQ(directory.cluster_file().cluster->sole_keys.at(vehicle_id("stolen")), std::nullopt);
}

}  // namespace
}  // namespace harborline::admin
