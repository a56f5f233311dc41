#include "check/check_files.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "check/verdict.h"
#include "records/log_writer.h"
#include "records/report_writer.h"
#include "records/truth_file.h"
#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class CheckFiles : public testing::Test {
 protected:
  CheckFiles() { std::filesystem::create_directories(folder); }
  ~CheckFiles() override { std::filesystem::remove_all(folder); }

  // The log is shuffled.
  void write() const {
    records::VehicleNames names;
    for (const std::string_view name : CleanRun::kNames) names.add(name);
    std::vector<Record> records = run.log();
    std::ranges::shuffle(records, std::mt19937(1));
    records::LogWriter log(files.log, {run.city, names});
    for (const Record& record : records) log.write(record);
    log.flush();
    records::ReportWriter reports(files.reports);
    for (const RecordedReport& report : run.reports) reports.write(report);
    reports.flush();
    records::TruthWriter truth(files.truth, run.city.plane());
    for (const TruthFrame& frame : run.truth) truth.write(frame);
    truth.close();
  }

  Summary check() const { return check_files(run.city, files, {}); }

  CleanRun run;
  std::filesystem::path folder = testing::TempDir() + "check-" + std::to_string(getpid());
  Files files{folder / "log", folder / "truth", folder / "reports"};
};

TEST_F(CheckFiles, ALiveLogThatEndsBeforeItsRecordingIsNotPassed) {
  write();
  EXPECT_TRUE(verdict_json(check())["passed"]);
  constexpr int kLast = CleanRun::kSteps * 2 / 3;
  run.scenes.resize(kLast);
  run.deliveries.resize(kLast * CleanRun::kNames.size());
  write();
  EXPECT_THAT(names_of_breaches(check()), ElementsAre("object_missing"));
}

class UnexaminedFiles : public CheckFiles {
 protected:
  void expect_no_verdict_on_an_empty_log() {
    run.scenes.clear();
    run.flags.clear();
    write();
    files.truth.clear();
    EXPECT_THAT(names_of_breaches(check()), IsEmpty());
    EXPECT_FALSE(verdict_json(check())["passed"]);
    EXPECT_THAT(verdict_text(check()), HasSubstr("Verdict: none"));
  }
};

TEST_F(UnexaminedFiles, ARecordingThatWasMostlyNotExaminedIsNotPassed) {
  for (RecordedReport& recorded : run.reports) recorded.report.position.lon += 1;
  expect_no_verdict_on_an_empty_log();
}

TEST_F(UnexaminedFiles, ARecordingWhoseReportsWereAllLateIsNotPassed) {
  for (RecordedReport& recorded : run.reports) recorded.arrives = recorded.report.measured + 600ms;
  expect_no_verdict_on_an_empty_log();
}

TEST_F(CheckFiles, AShuffledLogIsScoredLikeAnOrderedOne) {
  write();
  const Summary summary = check();
  EXPECT_THAT(names_of_breaches(summary), IsEmpty());
  EXPECT_THAT(score_of(summary).by_script["hider"].times_s, ElementsAre(testing::DoubleNear(2.01, 1e-3)));
  EXPECT_EQ(summary.city.longest_gap, 100ms);
}

TEST_F(CheckFiles, ABreachShowsInAShuffledLog) {
  run.stamp(21, 0) = run.stamp(19, 0);
  write();
  const Summary summary = check();
  ASSERT_THAT(names_of_breaches(summary), ElementsAre("version_fell"));
  EXPECT_EQ(summary.name_of(vehicle_id("a")), "a");
}

TEST_F(CheckFiles, AMisdatedOrBrokenReportHidesNoneOfTheRest) {
  run.reports[2].arrives += 1h;
  write();
  std::ofstream(files.reports, std::ios::app) << "{not a report\n";
  EXPECT_GT(check().accuracy.reported_shown.hits, 170);
}

TEST_F(CheckFiles, AnEmptyLogIsAnErrorAndNoPass) {
  write();
  std::ofstream(files.log) << "\n";
  EXPECT_THAT([&] { check(); }, ThrowsMessage<Error>(HasSubstr("no records")));
}

TEST_F(CheckFiles, ABrokenLineOfTheLogIsNamed) {
  write();
  std::ofstream(files.log) << "\n{\"type\": \"scene\"}\n";
  EXPECT_THAT([&] { check(); }, ThrowsMessage<Error>(HasSubstr("log:2")));
}

}  // namespace
}  // namespace harborline::check
