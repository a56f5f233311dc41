#include "broadcast/forms.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "v2x/cpm_detection.h"
#include "v2x/cpm_report.h"
#include "v2x/places.h"

namespace harborline::broadcast {
namespace {

namespace cpm = v2x::cpm;

constexpr WallTime kNoon{1799150000s};
constexpr FrameNumber kFrame{(std::uint64_t{1} << 52) + 7};

// Far enough east of the origin that the plane's north is a degree out.
Bulletin bulletin_with(std::size_t count, float spacing_m = 1) {
  Bulletin bulletin{
      "quay \"1\"", Plane({53.54, 9.97}), {.frame = kFrame, .time = kNoon}, kNoon + 140ms, {90'000, 0}};
  for (std::uint32_t each = 0; each < count; ++each) {
    bulletin.scene.objects.push_back(
        {.id = ObjectId{each << 15},
         .kind = ObjectClass::kPedestrian,
         .status = Status::kVerified,
         .position = bulletin.centre + Vec2{spacing_m * static_cast<float>(each), 200},
         .velocity = {0, 20},
         .size = {0.5F, 0.5F, 1.8F},
         .existence = 0.9F,
         .sigma_m = 0.2F,
         .borne_out = {true, true, true, true}});
  }
  return bulletin;
}

std::vector<cpm::Message> cpms_of(const Bulletin& bulletin) {
  std::vector<cpm::Message> messages;
  for (const Bytes& bytes : messages_of(bulletin, Form::kCpm241))
    messages.push_back(cpm::decode(bytes, cpm::Dictionary::kCdd241));
  return messages;
}

std::vector<cpm::Object> objects_of(const cpm::Message& message) {
  return std::get<cpm::Objects>(message.payload.containers.back().content).listed;
}

// An L of clear cells, beside some that one witness sees.
SceneGround ground_round(const Bulletin& bulletin) {
  SceneGround ground{{bulletin.centre, direction_of(bulletin.plane.north_heading_deg(bulletin.centre))}};
  for (int cell = 0; cell < 40; ++cell) ground.set(cell % 10, cell / 10, cell % 10 < 2 || cell < 20 ? 2 : 1);
  return ground;
}

TEST(AScenesJson, HasItsGroundIfItWasAskedFor) {
  Bulletin bulletin = bulletin_with(1);
  EXPECT_FALSE(nlohmann::json::parse(messages_of(bulletin, Form::kJson).at(0)).contains("ground"));
  bulletin.scene.ground = ground_round(bulletin);
  const auto ground = nlohmann::json::parse(messages_of(bulletin, Form::kJson).at(0))["ground"];
  EXPECT_EQ(ground["rows"], nlohmann::json({"2222222222", "2222222222", "2211111111", "2211111111"}));
  EXPECT_NEAR(ground["lon"], bulletin.plane.to_lat_lon(bulletin.centre).lon, 1e-7);
}

TEST(AScenesCpm, GivesClearGroundAsPerceptionRegionsByTrueNorth) {
  Bulletin bulletin = bulletin_with(1);
  bulletin.scene.ground = ground_round(bulletin);
  const cpm::Message message = cpms_of(bulletin).at(0);
  std::vector<std::array<int, 4>> boxes;
  for (const cpm::Region& region : std::get<cpm::Regions>(message.payload.containers.back().content)) {
    const auto& corners = std::get<cpm::Polygon>(region.shape).corners;
    boxes.push_back({corners[0].x, corners[0].y, corners[2].x, corners[2].y});
    EXPECT_FALSE(region.is_shadowed);
  }
  EXPECT_EQ(boxes, (std::vector<std::array<int, 4>>{{0, 0, 2000, 400}, {0, 400, 400, 800}}));
}

TEST(AScenesCpm, StillFitsARadiosFrameWithRaggedGround) {
  Bulletin bulletin = bulletin_with(150);
  SceneGround& ground = bulletin.scene.ground.emplace(ground_round(bulletin));
  for (int cell = 0; cell < 4000; cell += 3) ground.set(cell % 400 - 200, cell / 400, 3);
  for (const Bytes& message : messages_of(bulletin, Form::kCpm211, kRadioFrameBytes))
    EXPECT_LE(message.size(), kRadioFrameBytes);
}

TEST(AScenesJson, HasEveryObjectWithItsStatus) {
  Bulletin bulletin = bulletin_with(2);
  bulletin.scene.objects[1].status = Status::kRefuted;
  const auto json = nlohmann::json::parse(messages_of(bulletin, Form::kJson).at(0));
  EXPECT_EQ(json["segment"], bulletin.segment);
  EXPECT_EQ(json["frame"], raw(kFrame));
  EXPECT_EQ(json["late_after"], 1799150000.14);
  EXPECT_EQ(json["objects"][0]["status"], "verified");
  EXPECT_EQ(json["objects"][1]["status"], "refuted");
}

TEST(AScenesCpm, LeavesOutTheRefutedAndMarksTheUnverified) {
  Bulletin bulletin = bulletin_with(4);
  auto& objects = bulletin.scene.objects;
  objects[0].status = Status::kRefuted;
  objects[1].status = objects[2].status = Status::kUnverified;
  objects[1].existence = 1;
  objects[2].existence = objects[3].existence = 0;
  const auto told = objects_of(cpms_of(bulletin).at(0));
  ASSERT_EQ(told.size(), 3);
  EXPECT_EQ(*told[0].quality, 7);
  EXPECT_EQ(*told[1].quality, 1);
  EXPECT_EQ(*told[2].quality, 8);
}

TEST(AScenesCpm, UsesTrueNorth) {
  const Bulletin bulletin = bulletin_with(1);
  const auto expected = nlohmann::json::parse(messages_of(bulletin, Form::kJson).at(0))["objects"][0];
  const cpm::Message message = cpms_of(bulletin).at(0);
  const Detection told = v2x::detection_of(objects_of(message).at(0));
  const cpm::ReferencePosition& from = message.payload.management.position;
  const Vec2 offset =
      v2x::step_between(v2x::place_at(from.lat, from.lon), {expected["lat"], expected["lon"]});
  EXPECT_NEAR(told.offset.x, offset.x, 0.05);
  EXPECT_NEAR(told.offset.y, offset.y, 0.05);
  EXPECT_GT(std::abs(offset.x), 2);
  EXPECT_NEAR(told.velocity->x, expected["v_east"], 0.02);
  EXPECT_NEAR(*told.heading_deg, expected["heading"], 0.15);
}

TEST(AScenesCpms, HoldTheLargestSceneOfTheLongestRoad) {
  for (const float spacing_m : {0.01F, 1.0F}) {
    const Bulletin bulletin = bulletin_with(kMaxSceneObjects, spacing_m);
    const std::vector<cpm::Message> messages = cpms_of(bulletin);
    std::set<int> ids;
    std::set<std::pair<std::int64_t, int>> pieces;
    for (const cpm::Message& message : messages) {
      const cpm::Management& head = message.payload.management;
      pieces.emplace(message.station, head.segment ? head.segment->number.value : 0);
      const SceneLabel label = label_of(message);
      EXPECT_EQ(label.frame, raw(kFrame));
      EXPECT_EQ(label.late_after, head.time + 140);
      EXPECT_EQ(label.number, pieces.size());
      EXPECT_EQ(label.count, messages.size());
      EXPECT_LE(objects_of(message).size(), 200);
      for (const cpm::Object& object : objects_of(message)) {
        const LatLon place = v2x::displaced(v2x::place_at(head.position.lat, head.position.lon),
                                            v2x::detection_of(object).offset);
        ASSERT_NEAR(bulletin.plane.to_plane(place).x, bulletin.scene.objects[ids.size()].position.x, 0.25);
        ids.insert(*object.id);
      }
    }
    EXPECT_EQ(ids.size(), kMaxSceneObjects);
  }
}

TEST(AScenesCpm, IsNoWitnessWhenItComesBack) {
  for (const auto& [form, format] :
       {std::pair{Form::kCpm211, v2x::Format::kCpm211}, {Form::kCpm241, v2x::Format::kCpm241}}) {
    for (const std::size_t count : {0, 3}) {
      const Bytes message = messages_of(bulletin_with(count), form).at(0);
      const cpm::Payload payload = cpm::decode(message, v2x::dictionary_of(format)).payload;
      const v2x::Outfit outfit{format};
      EXPECT_THROW(v2x::CpmReader().report_of(payload, outfit), std::runtime_error);
    }
  }
}

TEST(ABulletin, IsMadeOnlyOfAFreshSceneWithTrust) {
  const Plane plane({53.54, 9.97});
  const Instant due{1h};
  const auto made = [&](Duration age, bool marked_stale, bool degraded, Duration fast_by = {}) {
    const auto held = std::make_shared<wire::DecodedFrame>();
    held->frame.head.degraded = degraded;
    held->frame.head.time = kNoon - 20ms;
    return bulletin_of({held, {due, marked_stale}}, plane, {}, {due + age, kNoon + fast_by});
  };
  EXPECT_EQ(made(30ms, false, false).value().late_after, kNoon + 120ms);
  EXPECT_EQ(made(30ms, false, false, 1h).value().late_after, kNoon + 130ms);
  EXPECT_FALSE(made(145ms, false, false));
  EXPECT_FALSE(made(30ms, true, false));
  EXPECT_FALSE(made(30ms, false, true));
}

TEST(AScenesCpms, FitARadiosFrameAndLoseNoObject) {
  for (const std::size_t count : {45, 46, 80, 1000}) {
    std::size_t told = 0;
    for (const Bytes& message : messages_of(bulletin_with(count), Form::kCpm241, kRadioFrameBytes)) {
      EXPECT_LE(message.size(), kRadioFrameBytes);
      told += objects_of(cpm::decode(message, cpm::Dictionary::kCdd241)).size();
    }
    EXPECT_EQ(told, count);
  }
}

TEST(AScenesCpm, HasALabelOfWholeTriplesOfBytes) {
  for (Bulletin bulletin = bulletin_with(1); bulletin.segment.size() < 140; bulletin.segment += 'a') {
    const cpm::Message message = cpms_of(bulletin).at(0);
    EXPECT_EQ(message.payload.scene_label.value_or(Bytes(1)).size() % 3, 0);
    EXPECT_TRUE(std::ranges::equal(label_of(message).segment, bulletin.segment));
  }
}

TEST(AScenesCpm, GivesARegionsLaterObjectsIdsOfTheirOwn) {
  Bulletin bulletin = bulletin_with(1);
  std::set<int> ids;
  for (std::uint32_t count = 0; count < 2000; ++count) {
    bulletin.scene.objects[0].id = ObjectId{count << 7 | 5};
    ids.insert(objects_of(cpms_of(bulletin).at(0)).at(0).id.value_or(0));
  }
  EXPECT_EQ(ids.size(), 2000);
}

TEST(AScenesCpm, PassesNoGuessOffAsAVerifiedObjectsField) {
  Bulletin bulletin = bulletin_with(16);
  for (unsigned bits = 0; bits < 16; ++bits) bulletin.scene.objects[bits].borne_out = BorneOut::of(bits);
  for (unsigned bits = 0; const cpm::Object& told : objects_of(cpms_of(bulletin).at(0))) {
    const BorneOut unmarked{told.classes->front().confidence != 1, told.length->confidence != 31,
                            told.attitude.has_value(), told.velocity.has_value()};
    EXPECT_EQ(unmarked.bits(), bits++);
  }
}

}  // namespace
}  // namespace harborline::broadcast
