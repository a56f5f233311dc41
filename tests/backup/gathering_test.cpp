#include "backup/gathering.h"

#include <gtest/gtest.h>

#include <mutex>

#include "custody/custody.pb.h"
#include "judge/dossier.h"
#include "schema/message.h"

namespace harborline::backup {
namespace {

using Part = host::AskRecords::Part;

constexpr std::uint64_t kCar = 6;

Bytes with_flags(std::uint32_t count) {
  judge::Dossier dossier{.version = count, .flags_raised = count};
  for (std::uint32_t serial = 1; serial <= count; ++serial) dossier.open_flags.push_back({serial});
  return judge::stored(dossier);
}

// Two regions, each as it is when it is read. The first is the car's home.
struct Gathering : testing::Test, Source {
  Entries entries(host::AskRecords question) override {
    const std::scoped_lock lock(mutex);
    Entries found;
    for (const auto& [key, value] : regions.at(raw(question.region))) {
      const bool is_wanted = (key.table == Table::kFlag) != (question.part == Part::kDossiers);
      if (is_wanted && question.first <= key.id && key.id <= question.last)
        found.emplace_back(key, question.part == Part::kArchiveKeys ? Bytes{} : value);
    }
    if (question.part == Part::kDossiers && raw(question.region) == 1) raise_a_flag_if_due();
    return found;
  }

  Bytes dossier(VehicleId /*vehicle*/) override {
    Bytes found = with_flags(flags);
    raise_a_flag_if_due();
    return found;
  }

  void hold_in(std::size_t region, std::uint64_t hop, Bytes dossier) {
    custody::pb::Holding holding;
    holding.set_hop(hop);
    regions.at(region)[{Table::kResident, kCar}] = schema::serialize(holding);
    regions.at(region)[{Table::kDossier, kCar}] = std::move(dossier);
  }

  void raise_a_flag_if_due() {
    if (flags < flags_to_come) regions[1][{Table::kFlag, kCar, ++flags}] = {1, 2, 3};
  }

  judge::Dossier only_dossier() {
    gather(*this, regions.size(), backup);
    EXPECT_EQ(backup.dossiers.size(), 1U);
    return judge::read_dossier(backup.dossiers.at(0).second).value_or(judge::Dossier{.version = 99});
  }

  std::mutex mutex;
  std::array<State, 2> regions{State{{{Table::kHome, kCar}, {}}}};
  std::uint32_t flags = 0;
  std::uint32_t flags_to_come = 0;  // One comes just after each reading of the dossier.
  Backup backup;
};

TEST_F(Gathering, ADossierThatIsMetNowhereIsAskedFor) {
  flags = 1;
  EXPECT_EQ(only_dossier().open_flags.size(), 1U);
}

TEST_F(Gathering, OfADossierThatIsMetTwiceTheLaterCounts) {
  judge::Dossier later = judge::read_dossier(with_flags(1)).value();
  later.clear_flags();
  hold_in(0, 8, judge::stored(later));
  hold_in(1, 7, with_flags(1));
  const judge::Dossier cleared = only_dossier();
  EXPECT_EQ(cleared.version, 2U);
  EXPECT_TRUE(cleared.open_flags.empty());
}

TEST_F(Gathering, FlagsThatAreRaisedMeanwhileAreInTheDossierAndHaveTheirEvidence) {
  hold_in(1, 1, with_flags(0));
  flags_to_come = 3;
  EXPECT_EQ(only_dossier().open_flags.size(), 3U);
  ASSERT_EQ(backup.archives.at(1).size(), 3U);
  for (const auto& [key, evidence] : backup.archives[1]) EXPECT_EQ(evidence.size(), 3U);
}

}  // namespace
}  // namespace harborline::backup
