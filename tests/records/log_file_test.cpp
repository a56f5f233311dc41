#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "records/log_reader.h"
#include "records/log_writer.h"

namespace harborline::records {
namespace {

using nlohmann::json;

class Log : public testing::Test {
 protected:
  std::string line_of(const Record& record, Duration shift = {}) const {
    std::string line;
    LogFormat{city_, names_, shift}.append(record, line);
    return line;
  }
  std::optional<Record> read(std::string_view line) { return parse_record({line, "log", 1}, city_, names_); }

  City city_{{53.54, 9.97}, {{"quay \"1\"", {{0, 0}, {500, 0}}}}};
  VehicleNames names_;
  VehicleId v17_ = names_.add("v17");
  VehicleId v4_ = names_.add("v4");
  WallTime time_{1799150000140ms};
  SceneRecord scene_{
      .scene = {.frame = FrameNumber{(1ULL << 53) - 1},
                .time = time_,
                .objects = {{ObjectId{0x4f1},
                             ObjectClass::kTruck,
                             Status::kVerified,
                             5,
                             {},
                             {-8, 0.1F},
                             270,
                             {10, 2.5F, 3.5F},
                             0.98F,
                             0.04F}}},
      .vehicles = {{v17_, Stamp{5120, 0.49999F, 1}}, {v4_, std::nullopt, {}, Cause::kBlinded}}};
};

TEST_F(Log, ASceneHasThePublishedFields) {
  EXPECT_EQ(json::parse(line_of(scene_, -10s)), json::parse(R"({"type":"scene","segment":"quay \"1\"",
    "frame":9007199254740991,"t":1799149990.14,"stale":false,"degraded":false,
    "objects":[{"id":"4f1","class":"truck","lat":53.54,"lon":9.97,"status":"verified","existence":0.98,"witnesses":5,
      "v_east":-8,"v_north":0.1,"heading":270,"length":10,"width":2.5,"height":3.5,"age":0.04}],
    "vehicles":[{"vehicle":"v17","trust":0.49999,"flags":1,"version":5120,"cause":"flagged","lat":53.54,"lon":9.97},
      {"vehicle":"v4","trust":null,"flags":null,"version":null,"cause":"blinded","lat":53.54,"lon":9.97}]})"));
}

TEST_F(Log, OnlyAVehicleWithNoWeightHasACause) {
  scene_.vehicles = {{v17_, Stamp{1, 0.5F}, {}, Cause::kOverdue}, {v4_, Stamp{1, 0.4F}}};
  const json written = json::parse(line_of(scene_))["vehicles"];
  EXPECT_FALSE(written[0].contains("cause"));
  EXPECT_EQ(written[1]["cause"], "poor_record");
}

TEST_F(Log, ACauseThatALaterReleaseAddsIsReadAsUnknown) {
  json written = json::parse(line_of(scene_));
  written["vehicles"][1]["cause"] = "eclipse";
  EXPECT_EQ(json::parse(line_of(read(written.dump()).value_or(Record{})))["vehicles"][1]["cause"], "unknown");
}

TEST_F(Log, NamesTheFieldsThatAreBorneOut) {
  scene_.scene.objects.front().borne_out = {.kind = true, .velocity = true};
  EXPECT_EQ(json::parse(line_of(scene_))["objects"][0]["borne_out"], json::parse(R"(["class","velocity"])"));
}

TEST_F(Log, MotionIsWrittenFromTrueNorth) {
  SceneObject& object = scene_.scene.objects.front();
  object.position = {50'000, 0};
  object.heading_deg = city_.plane().north_heading_deg(object.position);
  object.velocity = direction_of(object.heading_deg) * 20;
  const json written = json::parse(line_of(scene_))["objects"][0];
  EXPECT_EQ(written["heading"], 0);
  EXPECT_EQ(written["v_east"], 0);
  EXPECT_EQ(written["v_north"], 20);
}

TEST_F(Log, AReportWithNoAnswerHasNullLatencyAndNoFrame) {
  EXPECT_EQ(
      json::parse(line_of(DeliveryRecord{v17_, time_})),
      json::parse(
          R"({"type":"delivery","vehicle":"v17","t":1799150000.14,"latency_ms":null,"stale":false,"degraded":false})"));
}

TEST_F(Log, EveryTypeOfRecordReadsBackTheSame) {
  for (const Record& record : std::vector<Record>{
           scene_,
           FlagRecord{v17_, 2, time_, FlagKind::kPhantom, ObjectClass::kPedestrian, {30, 4}, {v4_, v17_}},
           LoadRecord{RegionId{7}, time_, 12040, 310, 6, 1, 400, 40, 12500us},
           DeliveryRecord{v17_, time_, 21400us, SegmentId{0}, FrameNumber{8812}, 77, true, true, 35ms},
           DeliveryRecord{v4_, time_}}) {
    EXPECT_EQ(line_of(read(line_of(record)).value_or(Record{})), line_of(record));
  }
}

TEST_F(Log, AnUnknownTypeIsSkippedAndAnUnknownSegmentRefused) {
  EXPECT_FALSE(read(R"({"type":"weather"})").has_value());
  EXPECT_THAT([&] { read(R"({"type":"scene","segment":"pier"})"); },
              testing::ThrowsMessage<BrokenLine>(testing::HasSubstr("a segment of the city")));
}

}  // namespace
}  // namespace harborline::records
