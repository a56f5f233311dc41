// What a program does with a cluster file that a later one signed.
#include "base/codec.h"
#include "cluster/cluster.pb.h"
#include "cluster/cluster_codec.h"
#include "schema/message.h"
#include "schema/unknown_fields.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

using schema::unknown_fields_of;
using Envelope = std::tuple<std::array<char, 8>, std::uint32_t, wire::Signature, Bytes>;

std::string field_1000(char value) { return std::string("\xC0\x3E") + value; }

class LaterFields : public testing::Test {
 protected:
  LaterFields() {
    draft.operators = {{"ann", {1}}};
    draft.vehicles[vehicle_id("bus")] = {"bus"};
    draft.history = {{.kind = "enrol", .subject = "bus"}};
    pb::Cluster later = signed_again();
    later.MergeFromString(field_1000(1));
    later.mutable_nodes(1)->MergeFromString(field_1000(2));
    later.mutable_operators(0)->MergeFromString(field_1000(3));
    later.mutable_vehicles(0)->MergeFromString(field_1000(4));
    later.mutable_history(0)->MergeFromString(field_1000(5));
    later.mutable_plan()->mutable_segments(0)->MergeFromString(field_1000(6));
    auto [magic, format, signature, content] = envelope();
    content = schema::serialize(later);
    signature = sample_authority().sign("cluster file 4", content);
    draft = *open_cluster(encode(Envelope{magic, format, signature, content}), draft.authority).cluster;
  }

  Envelope envelope() const {
    return decode<Envelope>(sign_cluster(draft, sample_authority())).value_or(Envelope{});
  }
  pb::Cluster signed_again() const {
    return schema::parse<pb::Cluster>(std::get<Bytes>(envelope())).value_or(pb::Cluster{});
  }

  Cluster draft = sample_cluster(3);
};

TEST_F(LaterFields, StayWithTheirEntriesThroughChangesAndPublications) {
  draft.nodes[1].zone = "north";
  draft.operators.insert(draft.operators.begin(), {"bob", {2}});
  draft.vehicles[vehicle_id("bus")].make = "acme";
  draft = *file_of(draft).cluster;
  const pb::Cluster kept = signed_again();
  EXPECT_EQ(unknown_fields_of(kept), field_1000(1));
  EXPECT_EQ(unknown_fields_of(kept.nodes(1)), field_1000(2));
  EXPECT_EQ(unknown_fields_of(kept.operators(0)), "");
  EXPECT_EQ(unknown_fields_of(kept.operators(1)), field_1000(3));
  EXPECT_EQ(unknown_fields_of(kept.vehicles(0)), field_1000(4));
  EXPECT_EQ(unknown_fields_of(kept.history(0)), field_1000(5));
  EXPECT_EQ(unknown_fields_of(kept.plan().segments(0)), field_1000(6));
  EXPECT_EQ(kept.nodes(1).zone() + kept.vehicles(0).make(), "northacme");
}

TEST_F(LaterFields, OfAMapGoWithThatMap) {
  CityPlan plan = draft.city->plan();
  plan.segments[0].name = "quay";
  draft.city = std::make_shared<const City>(plan);
  EXPECT_EQ(signed_again().plan().segments(0).name(), "quay");
  EXPECT_EQ(unknown_fields_of(signed_again().plan().segments(0)), "");
}

TEST(LaterFormat, IsNotUndoneByAFileFromARestoredDirectory) {
  Cluster restored = sample_cluster(3);
  Cluster raised = restored;
  raised.format = Format{99};
  restored.version = raised.version + 5;
  for (const auto& [own, other] : {std::pair(restored, raised), std::pair(raised, restored)}) {
    const auto joined = open_cluster(*join(file_of(own), file_of(other)).bytes, own.authority).cluster;
    EXPECT_EQ(joined->version, restored.version);
    EXPECT_EQ(joined->format, raised.format);
  }
}

}  // namespace
}  // namespace harborline::cluster
