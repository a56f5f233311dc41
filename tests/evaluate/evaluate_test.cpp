#include <gmock/gmock.h>

#include <set>

#include "evaluate/fitting.h"
#include "evaluate/results.h"
#include "records/report_writer.h"
#include "tests/base/error_of.h"

namespace harborline::evaluate {
namespace {

using testing::HasSubstr;

class Cached : public testing::Test {
 protected:
  ~Cached() override { std::filesystem::remove_all(cache.folder); }

  static std::string played(Recording& recording) {
    std::string text;
    TruthFrame truth;
    for (std::vector<RecordedReport> reports; recording.advance(truth, reports);) {
      for (const RecordedReport& report : reports) records::append_report(report, text);
      for (const TrueObject& object : truth.objects.value())
        text += fmt::format("{} {} {}\n", object.id, object.position.x, object.vehicle.has_value());
    }
    return text;
  }

  Cache cache{testing::TempDir() + "harborline-cache-" + std::to_string(getpid())};
  Order order{.source = Source::kFlatland, .seed = 3, .make_seed = 4, .duration_s = 0.5};
};

TEST_F(Cached, TrafficIsTheSameWhetherMadeOrReadAndASmallPartOfItsText) {
  const std::string made = played(*cache.open(order));
  const std::filesystem::path file = cache.folder / (order.key() + ".traffic");
  EXPECT_LT(std::filesystem::file_size(file), made.size() / 5);
  EXPECT_TRUE(played(*cache.open(order)) == made);
  EXPECT_TRUE(played(*Cache{}.open(order)) == made);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 9);
  EXPECT_THAT(error_of([&] { played(*cache.open(order)); }), HasSubstr("is damaged"));
}

TEST_F(Cached, ObjectsAreKeptToACentimetre) {
  TruthFrame truth;
  std::vector<RecordedReport> exact;
  std::vector<RecordedReport> rounded;
  const auto made = make_recording(order);
  const auto kept = cache.open(order);
  while (made->advance(truth, exact) && kept->advance(truth, rounded)) {
    for (std::size_t report = 0; report < exact.size(); ++report) {
      for (std::size_t index = 0; index < exact[report].report.objects.size(); ++index) {
        const Detection& one = exact[report].report.objects[index];
        const Detection& other = rounded.at(report).report.objects.at(index);
        EXPECT_LT(norm(one.offset - other.offset), 0.01);
        EXPECT_EQ(std::tuple(one.id, one.kind, one.velocity.has_value()),
                  std::tuple(other.id, other.kind, other.velocity.has_value()));
      }
    }
  }
}

TEST_F(Cached, ARecordingThatWasNotPlayedToItsEndIsNotKept) {
  cache.open(order);
  EXPECT_TRUE(std::filesystem::is_empty(cache.folder));
}

TEST(Generators, EachCanHaveRoadsideThinnedAndSlowSenders) {
  for (const Source source : {Source::kSimulator, Source::kFlatland, Source::kRaycast, Source::kValidation}) {
    const auto recording = make_recording({.source = source,
                                           .seed = 1,
                                           .duration_s = 1.5,
                                           .thinned_share = 0.3F,
                                           .slow_share = 0.3F,
                                           .roadside = 5});
    std::map<std::string, int> sent;
    std::set<std::string> roadside_that_see;
    int thinned = 0;
    TruthFrame truth;
    for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
      EXPECT_TRUE(std::ranges::is_sorted(reports, {}, &RecordedReport::arrives));
      for (const RecordedReport& recorded : reports) {
        ++sent[recorded.vehicle];
        thinned += recorded.thinned ? 1 : 0;
        if (recorded.station == Station::kRoadside && !recorded.report.objects.empty())
          roadside_that_see.insert(recorded.vehicle);
      }
    }
    EXPECT_GE(roadside_that_see.size(), 4) << raw(source);
    EXPECT_GT(thinned, 0);
    EXPECT_GT(std::ranges::count_if(sent, [](const auto& sender) { return sender.second <= 8; }),
              sent.size() / 8);
  }
}

TEST(Programme, NoCellIsMeasuredOnTheTrafficThatItWasCalibratedOn) {
  for (const Cell& cell : programme({})) {
    for (const evaluate::Run& run : cell.drives) {
      EXPECT_EQ(run.fitted_on.has_value(), cell.name.ends_with("/calibrated"));
      if (!run.fitted_on) continue;
      EXPECT_NE(run.fitted_on->seed, run.order.seed);
      EXPECT_EQ(run.fitted_on->make_seed, run.order.make_seed);
    }
  }
}

TEST(Training, TakesAMakeOfItsOwnFromEachOpenGenerator) {
  const std::vector<Order> orders = training_orders(1, 6, 0.3, 0.5F);
  EXPECT_EQ(std::ranges::count(orders, Source::kValidation, &Order::source), 0);
  std::set<std::string> makes;
  for_each_traffic(orders, {}, 1, [&](std::size_t /*index*/, const Traffic& traffic) {
    traffic.for_each_report([&](const RecordedReport& report) { makes.insert(report.make); });
  });
  EXPECT_EQ(makes.size(), orders.size());
}

}  // namespace
}  // namespace harborline::evaluate
