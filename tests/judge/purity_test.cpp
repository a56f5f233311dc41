// No stage changes what it reads, so all that a report leaves is in what they return.
#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

static_assert(std::same_as<decltype(std::declval<const Examination&>().looks[0]), const Look&>);
static_assert(std::same_as<decltype(*std::declval<const Examination&>().looks.near({}, 1)), const Look&>);

TEST(Purity, TheSameEvidenceAndDossierGiveTheSameDossierWhateverWasJudgedBetween) {
  Bench bench;
  bench.play(2, {hidden()});
  std::vector looks{hidden()};
  const Report report;
  const Examination examination{bench.sender, report, {}, {1, 0}, kReportS, {}, looks};
  const Sight sight{.glances = std::vector<Glance>(1)};
  const Findings findings{{{.lie = Lie::kHidden,
                            .family = Family::kLarge,
                            .position = truck().reference.position,
                            .cues = open_view(8)}}};
  const Scales scales{kReportS, built_in_model(), built_in_model().usual};
  const auto convict = [&](Dossier dossier) {
    int reports = 1;
    while (judge({examination, sight, findings, {}, scales}, {}, dossier).convictions.empty() &&
           reports < 100)
      ++reports;
    return std::pair(reports, stored(dossier));
  };
  const Dossier before = bench.dossier;

  const auto first = convict(before);
  bench.play(5, {phantom()});

  EXPECT_LE(first.first, 10);
  EXPECT_EQ(convict(before), first);
}

}  // namespace
}  // namespace harborline::judge
