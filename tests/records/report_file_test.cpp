#include <gmock/gmock.h>

#include <fstream>

#include "base/codec.h"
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
