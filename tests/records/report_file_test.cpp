#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/codec.h"
#include "records/object_scanner.h"
#include "records/report_reader.h"
#include "records/report_writer.h"
#include "tests/base/error_of.h"

namespace harborline::records {
namespace {

using testing::HasSubstr;

constexpr std::string_view kRequired =
    R"("t":1799150000.123,"vehicle":"v17","lat":53.54,"lon":9.97,"heading":90,"speed":12)";

RecordedReport parsed(std::string_view text) {
  RecordedReport recorded;
  parse_report({text, "drive.jsonl", 7}, recorded);
  return recorded;
}

std::string with(std::string_view fields) { return fmt::format("{{{},{}}}", kRequired, fields); }

std::string refusal_of(std::string_view text) {
  return error_of<BrokenLine>([&] { parsed(text); });
}

std::filesystem::path file_with(std::string_view text) {
  std::filesystem::path path = testing::TempDir() + fmt::format("reports-{}.jsonl", getpid());
  std::ofstream(path) << text;
  return path;
}

TEST(Reports, KeepTheEnrolledProfileAndAGatewaysWordOfLoss) {
  RecordedReport recorded = parsed(with(R"("thinned":true)"));
  recorded.profile = SensorProfile{60, 120, 0.125F, 0.7F, 1.0F / 3};
  recorded.report.follows_loss = true;
  std::string line;
  append_report(recorded, line);
  EXPECT_EQ(identity_of(parsed(line)).profile, recorded.profile);
  EXPECT_TRUE(parsed(line).report.follows_loss);
}

TEST(Reports, RefuseAProfileThatNoEnrolmentCouldHave) {
  EXPECT_THAT(refusal_of(with(R"("enrolled_profile":{"min_sigma_m":2})")), HasSubstr("above max_sigma_m"));
  EXPECT_THAT(refusal_of(with(R"("enrolled_profile":{"min_range_m":-1})")), HasSubstr("from 0 to 600"));
  EXPECT_THAT(refusal_of(with(R"("enrolled_profile":"lidar")")), HasSubstr("an object"));
}

TEST(Reports, AbsentAndNullFieldsTakeTheirDefaults) {
  const RecordedReport recorded =
      parsed(with(R"("range":null,"extra":[1],"objects":[{"east":1,"north":2,"v_east":null}])"));
  EXPECT_EQ(recorded.arrives, WallTime{1799150000123ms});
  EXPECT_EQ(recorded.group, "");
  EXPECT_EQ(recorded.report.range_m, 80);
  EXPECT_EQ(recorded.report.fov_deg, 360);
  EXPECT_EQ(recorded.report.sigma_m, 0.5F);
  EXPECT_EQ(encode(recorded.report.objects.at(0)), encode(Detection{.offset = {1, 2}}));
}

TEST(Reports, WhatEnrolmentNeedsIsReadAndWrittenBack) {
  std::string line;
  append_report(parsed(with(R"("make":"acme 2","station":"Roadside","thinned":true)")), line);
  const RecordedReport recorded = parsed(line);
  EXPECT_EQ(recorded.make, "acme 2");
  EXPECT_EQ(recorded.station, Station::kRoadside);
  EXPECT_TRUE(recorded.thinned);
  EXPECT_THAT(refusal_of(with(R"("station":"pole")")), HasSubstr(R"(must be "vehicle" or "roadside")"));
}

// Two vehicles report for 3 s, with no arrival times.
std::string two_vehicles(bool is_sorted_by_vehicle, double seconds_behind) {
  std::string text;
  for (int line = 0; line < 70; ++line) {
    const bool is_second = line >= 60 || (is_sorted_by_vehicle ? line >= 30 : line % 2 == 1);
    const int tick = line >= 60 ? line - 30 : is_sorted_by_vehicle ? line % 30 : line / 2;
    const double time_s = 1799150000 + tick / 10.0 - (is_second ? seconds_behind : 0);
    text += with(fmt::format(R"("t":{},"vehicle":{})", time_s, is_second ? 2 : 1)) + '\n';
  }
  return text;
}

std::vector<WallTime> arrivals_in(std::string_view text) {
  ReportReader reader(file_with(text));
  BrokenLines broken;
  std::vector<WallTime> arrivals;
  for (RecordedReport recorded; reader.next(recorded, broken);) arrivals.push_back(recorded.report.measured);
  return arrivals;
}

TEST(Reports, AFileSortedByVehicleOrJoinedIsReadInOrderOfArrival) {
  const std::string untidy =
      "\xEF\xBB\xBF\r\n" + absl::StrReplaceAll(two_vehicles(true, 0), {{"\n", "\r\n\n"}}) + "{";
  EXPECT_EQ(arrivals_in(untidy), arrivals_in(two_vehicles(false, 0)));
  const std::vector<WallTime> joined = arrivals_in(two_vehicles(false, 0) + two_vehicles(false, 0));
  EXPECT_EQ(joined.size(), 140);
  EXPECT_TRUE(std::ranges::is_sorted(joined));
}

TEST(Reports, SoIsOneThatHasTheNewestFirst) {
  const std::vector<std::string> lines = absl::StrSplit(two_vehicles(false, 0), '\n');
  EXPECT_EQ(arrivals_in(absl::StrJoin(lines.rbegin(), lines.rend(), "\n")),
            arrivals_in(two_vehicles(false, 0)));
}

TEST(Reports, AWrongClockIsNoDisorder) {
  EXPECT_EQ(arrivals_in(two_vehicles(false, 18)).at(1), WallTime{1799149982s});
  EXPECT_EQ(arrivals_in(two_vehicles(false, -18)).at(1), WallTime{1799150018s});
}

TEST(Reports, Utf16IsRefusedByName) {
  using namespace std::string_view_literals;
  for (const std::string_view text : {"\xFF\xFE{\0}\0\n\0"sv, "{\0}\0\n\0"sv, "\xFE\xFF\0{\0}\0\n"sv})
    EXPECT_THAT(error_of([&] { arrivals_in(text); }), HasSubstr("it is UTF-16"));
}

TEST(Reports, EtsisUnknownHeadingIsNoHeading) {
  const Report report =
      parsed(with(R"("heading":3601,"objects":[{"east":1,"north":2,"heading":3601}])")).report;
  EXPECT_EQ(report.heading(), std::nullopt);
  EXPECT_EQ(report.objects.at(0).heading_deg, std::nullopt);
}

TEST(Reports, IdsMayBeTextOrNumbers) {
  const RecordedReport recorded =
      parsed(with(R"("vehicle":17,"group":3,"objects":[{"id":"a","east":1,"north":2},
    {"id":"b","east":1,"north":2},{"id":"a","east":1,"north":2},{"id":-1,"east":1,"north":2}])"));
  const auto& objects = recorded.report.objects;
  EXPECT_EQ(recorded.vehicle, "17");
  EXPECT_EQ(recorded.group, "3");
  EXPECT_NE(objects.at(0).id, objects.at(1).id);
  EXPECT_EQ(objects.at(0).id, objects.at(2).id);
  EXPECT_EQ(objects.at(3).id, std::nullopt);
}

TEST(Reports, LetterCaseIsIgnoredAndAStrangeClassIsUnknown) {
  const Report report =
      parsed(
          with(
              R"("FOV":120,"T":"x","Objects":[{"class":"Truck","east":1,"north":2},{"class":"tram","east":1,"north":2}])"))
          .report;
  EXPECT_EQ(report.fov_deg, 120);
  EXPECT_EQ(report.objects.at(0).kind, ObjectClass::kTruck);
  EXPECT_EQ(report.objects.at(1).kind, ObjectClass::kUnknown);
}

TEST(Reports, ABrokenLineIsNamedWithItsCause) {
  EXPECT_EQ(refusal_of(R"({"t":1})"), R"(drive.jsonl:7: "vehicle" is missing)");
  EXPECT_THAT(refusal_of(with(R"("objects":[{"east":1,"north":"2"}])")),
              HasSubstr(R"(object 1: "north" must be a number)"));
  EXPECT_THAT(refusal_of(with(R"("t":1799150000123)")), HasSubstr("Unix seconds"));
  EXPECT_THAT(refusal_of(with(R"("lat":91)")), HasSubstr("lat is outside"));
  EXPECT_THAT(refusal_of(with(R"("speed":NaN)")), HasSubstr("not one whole JSON object"));
  EXPECT_THAT(refusal_of(std::string(100'000, '[') + std::string(100'000, ']')), HasSubstr("too deep"));
  EXPECT_THAT(refusal_of("["), HasSubstr("one object a line"));
  EXPECT_THAT(refusal_of("[" + with(R"("fov":90)") + "]"), HasSubstr("one object a line"));
  EXPECT_THAT(refusal_of(with(R"("fov":90)") + "\r" + with(R"("fov":90)")), HasSubstr("CR alone"));
}

TEST(Reports, WhatIsWrittenReadsBackTheSame) {
  const RecordedReport original =
      parsed(with(R"("vehicle":"a \"b\"\n\u00e9","group":"g","arrives":1799150000.2,"length":12,
    "objects":[{"id":3,"class":"bus","east":-0.05,"north":3.4,"v_east":-8,"v_north":0.1,"heading":271.5,"width":2.55,
    "sigma":0.25,"confidence":0.9},{"east":1,"north":2}])"));
  std::string line;
  append_report(original, line);
  const RecordedReport copy = parsed(line);
  EXPECT_EQ(std::tie(copy.vehicle, copy.group, copy.arrives),
            std::tie(original.vehicle, original.group, original.arrives));
  EXPECT_EQ(encode(copy.report), encode(original.report));
}

// Another list in the line keeps it from the scanner, so that the JSON parser reads all of it.
void expect_the_parsers_result(const std::string& line) {
  const std::string for_parser = R"({"other":[],)" + line.substr(1);
  const bool accepted = refusal_of(line) == "accepted";
  ASSERT_EQ(accepted, refusal_of(for_parser) == "accepted") << line;
  if (!accepted) return;
  ASSERT_EQ(encode(parsed(line).report), encode(parsed(for_parser).report)) << line;
}

bool is_scanned(std::string_view list) {
  std::vector<Detection> objects;
  const std::string text = std::string(list).append(kScannerPadding, '\0');
  return scan_objects(text.data(), objects) == text.data() + list.size();
}

constexpr std::array<std::string_view, 3> kUsualLists{
    R"([{"id":3,"class":"bus","east":-0.05,"north":3.4,"v_east":-8,"v_north":0.1,"heading":271.5,"length":12.25,)"
    R"("width":2.55,"height":3,"sigma":0.25,"confidence":0.9},{"east":1,"north":-0},{"id":-1,"north":2,"east":0}])",
    R"([{"id": "t-1", "class": "Car", "east": 31.234567890123457, "north": -100.125, "v_east": -0.0}, )"
    R"({"id": 4294967296, "class": "tram", "east": 1.5, "north": 2.5, "sigma": null, "heading": 1234567.5}])",
    R"([ { "east" : 1.25 , "north" : 2 , "a_field_of_the_makers_own" : "x y" , "real" : true , "age" : 0.5 } ])"};

TEST(Scanner, TakesWhatProgramsUsuallyWriteAndAgreesWithTheParser) {
  for (const std::string_view list : kUsualLists) {
    EXPECT_TRUE(is_scanned(list)) << list;
    expect_the_parsers_result(with(fmt::format(R"("objects":{})", list)));
  }
}

TEST(Scanner, RoundsEveryNumberAsTheParserDoes) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> metres(-600, 600);
  for (int count = 0; count < 20'000; ++count) {
    expect_the_parsers_result(with(fmt::format(R"("objects":[{{"east":{:.{}f},"north":{:.{}f}}}])",
                                               metres(random), count % 18, metres(random) / 100, count % 7)));
  }
}

TEST(Scanner, AgreesWithTheParserOnSpoiltLines) {
  constexpr std::string_view kLetters = "0123456789-+.eE,:\"\\{}[] \t/nNat\x80\xff";
  std::mt19937 random(2);
  for (std::size_t count = 0; count < 30'000 && !HasFailure(); ++count) {
    std::string fields = fmt::format(R"("objects":{})", kUsualLists[count % kUsualLists.size()]);
    for (std::size_t edits = 1 + random() % 2; edits > 0; --edits) {
      const std::size_t at = random() % fields.size();
      const std::size_t removed = random() % 2;
      const std::size_t added = random() % 2;
      fields.replace(at, removed, added, kLetters[random() % kLetters.size()]);
    }
    expect_the_parsers_result(with(fields));
  }
}

TEST(Scanner, TakesNoOtherListForTheObjects) {
  const std::string_view list = R"([{"east":1,"north":2}])";
  EXPECT_TRUE(parsed(with(fmt::format(R"("old":{{"objects":{}}})", list))).report.objects.empty());
  EXPECT_TRUE(parsed(with(fmt::format(R"("old":{},"objects":[])", list))).report.objects.empty());
}

TEST(Lines, KeepTheirNumbersThroughMarksBlanksAndAnyBlockSize) {
  const auto path = file_with(
      "\xEF\xBB\xBF"
      "first\r\n\r\n  \nsecond line\nlast");
  for (std::size_t bytes = 1; bytes < 40; ++bytes) {
    LineReader reader(path);
    std::string seen;
    for (LineBlock block; reader.next_block(block, bytes);) {
      for (const Line& line : block.lines) seen += fmt::format("{}={};", line.number, line.text);
    }
    EXPECT_EQ(seen, "1=first;4=second line;5=last;");
  }
  std::filesystem::remove(path);
}

TEST(Lines, ReadingGoesOnAfterOneThatIsTooLong) {
  const auto path = file_with(std::string(kMaxLineBytes * 3 / 2, 'x') + "\n" + with(R"("fov":90)"));
  ReportReader reader(path);
  RecordedReport recorded;
  EXPECT_THAT([&] { reader.next(recorded); },
              testing::ThrowsMessage<BrokenLine>(HasSubstr(":1: the line is over")));
  EXPECT_TRUE(reader.next(recorded));
  EXPECT_EQ(recorded.report.fov_deg, 90);
  EXPECT_FALSE(reader.next(recorded));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace harborline::records
