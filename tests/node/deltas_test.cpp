#include "deltas/deltas.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "deltas/rounds.h"
#include "judge/dossier.h"
#include "node/store.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "schema/message.h"
#include "tests/base/scratch_folder.h"
#include "tracker/saved_tracks.pb.h"

namespace harborline::node {
namespace {

using deltas::Deltas;

// Rounds of twenty vehicles and two hundred tracks, with a little noise.
class DeltasTest : public testing::Test {
 protected:
  Changes next_round() {
    ++round;
    Changes changes{{region::kTracksKey, tracks()}};
    for (std::uint64_t vehicle = 0; vehicle < 20; ++vehicle)
      changes.push_back({{Table::kDossier, vehicle << 58}, dossier(static_cast<int>(vehicle))});
    return changes;
  }

  Bytes dossier(int vehicle) {
    const float time_s = static_cast<float>(round) / 10;
    judge::Dossier dossier{.broad = {time_s, noise()}, .source = {.judged = WallTime{round * 100ms}}};
    dossier.bearings.position = Vec2{14 * time_s + noise(), static_cast<float>(vehicle)};
    for (int object = (round + vehicle) / 10; dossier.pairs.size() < 5; ++object) {
      judge::Pair pair{.position = {static_cast<float>(9 * object) + noise(), 5 * time_s},
                       .velocity = {0, 5}};
      if (object % 2 == 0) pair.lengthen(judge::open_view(1 + noise()), time_s);
      dossier.pairs.push_back(pair);
    }
    for (int object = round / 3; object < round / 3 + 40; ++object)
      dossier.source.last_list.places +=
          {static_cast<char>(17 * object + object % 3 * round), static_cast<char>(object)};
    return judge::stored(dossier);
  }

  Bytes tracks() {
    Bytes rows;
    for (int track = round; track < round + 200; ++track) {
      std::uint32_t id = track == round ? round : 1;
      int east = static_cast<int>(track == round ? 64 * round : 50);
      int north = static_cast<int>(random() % 8 == 0);
      int speed = 70;
      Writer{rows}(Varint{id}, Varint{east}, Varint{north}, Varint{speed}, Varint{north},
                   std::array<std::uint8_t, 8>{21, 35, 32, static_cast<std::uint8_t>(track), 121, 255, 0, 3});
    }
    tracker::pb::SavedTracks packed;
    packed.set_tracks(schema::field_of(rows));
    region::pb::SavedTracks saved;
    saved.set_time_of_day_us(round * 100'000L);
    saved.set_tracks(packed.SerializeAsString());
    return schema::serialize(saved);
  }

  float noise() { return static_cast<float>(random() % 100) / 1000; }

  void damage(Bytes& bytes) {
    const auto at = bytes.begin() + static_cast<std::ptrdiff_t>(random() % (bytes.size() + 1));
    const auto kind = random() % 8;
    if (kind == 0) {
      bytes.erase(at, bytes.end());
    } else if (kind == 1 || at == bytes.end()) {
      bytes.insert(at, random() % 12, random());
    } else {
      *at = kind == 2 ? 0 : kind == 3 ? *at | 0x80 : random();
    }
  }

  Bytes pass(const Changes& changes) {
    const Bytes header = encode(round);
    Bytes coded = writer.encode(replica, header, changes);
    Bytes read_header;
    Changes read;
    reader.decode(coded, replica, read_header, read);
    EXPECT_TRUE(read_header == header && encode(read) == encode(changes)) << "round " << round;
    replica.header = header;
    apply_changes(changes, replica.state);
    return coded;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  int round = 0;
  replica::StoredReplica replica;
  Deltas writer;
  Deltas reader;
};

TEST_F(DeltasTest, ARoundOfSteadyTrafficTakesUnderAnEighthOfItsSize) {
  while (round < 30) pass(next_round());
  const Changes changes = next_round();
  EXPECT_LT(pass(changes).size(), encode(changes).size() / 8);
}

TEST_F(DeltasTest, AnyBytesComeBackExactlyUnderAnyKeysInAnyOrder) {
  while (round < 600 && !HasFailure()) {
    Changes changes = next_round();
    for (auto& [key, value] : changes) {
      while (random() % 2 == 0) damage(value.value());
      if (random() % 20 == 0) key.table = static_cast<Table>(random() % 20);
      if (random() % 20 == 0) key = changes[random() % changes.size()].key;
      if (random() % 20 == 0) value.reset();
    }
    if (random() % 4 == 0) std::ranges::shuffle(changes, random);
    pass(changes);
  }
}

TEST_F(DeltasTest, AFieldOfALaterVersionIsKeptAndCostsNothingWhileItStaysTheSame) {
  const Bytes field{0xC2, 0x3E, 3, 'n', 'e', 'w'};
  Changes changes;
  while (round < 30) {
    changes = next_round();
    for (auto& [key, value] : changes) value.value().insert(value.value().end(), field.begin(), field.end());
    pass(changes);
  }
  for (int repeat = 0; repeat < 300; ++repeat) pass(changes);
  EXPECT_LT(pass(changes).size(), changes.size());
  const Bytes& stored = changes.back().value.value();
  judge::Dossier dossier = judge::read_dossier(stored).value();
  EXPECT_EQ(judge::stored(dossier), stored);
  dossier.clear_flags();
  const Bytes cleared = judge::stored(dossier);
  EXPECT_NE(std::search(cleared.begin(), cleared.end(), field.begin(), field.end()), cleared.end());
}

TEST_F(DeltasTest, BytesThatEndTooSoonAreRefused) {
  const Bytes coded = writer.encode(replica, {}, next_round());
  for (std::size_t size = 0; size < coded.size() / 2; size += 7) {
    Bytes header;
    Changes changes;
    EXPECT_THROW(Deltas().decode(ByteView(coded).first(size), replica, header, changes), Corruption) << size;
  }
}

TEST_F(DeltasTest, AnyCodedRoundComesBackExactlyFromTheStateAlone) {
  deltas::Rounds leader;
  int coded_rounds = 0;
  while (round < 300) {
    if (round == 150) leader = {};
    Changes changes = next_round();
    for (auto& [key, value] : changes) {
      if (random() % 10 == 0) damage(value.value());
      if (random() % 50 == 0) value.reset();
    }
    if (const Bytes coded = leader.encode(replica.state, changes); !coded.empty()) {
      ++coded_rounds;
      Changes read;
      deltas::Rounds().decode(coded, replica.state, read);
      ASSERT_EQ(encode(read), encode(changes)) << "round " << round;
    }
    apply_changes(changes, replica.state);
  }
  EXPECT_GT(coded_rounds, 280);
}

TEST_F(DeltasTest, ACodedRoundOfSteadyTrafficTakesUnderAnEighthOfItsSize) {
  deltas::Rounds leader;
  replica.state[deltas::kCodebookKey] = {0xFF, 1, 2};
  while (round < 60) {
    Changes changes = next_round();
    const Bytes coded = leader.encode(replica.state, changes);
    ASSERT_TRUE(round < 40 || (!coded.empty() && coded.size() < encode(changes).size() / 8)) << coded.size();
    apply_changes(changes, replica.state);
  }
}

class CodedStoreTest : public DeltasTest {
 protected:
  void commit(const Changes& changes, const Bytes& coded) {
    store->commit({{{.header = {1}, .changes = std::make_shared<Changes>(changes), .coded = coded}}});
  }
  State reopened() {
    return store.emplace(scratch.path() / "data", wire::PublicKey{}).take_replicas().at(0).state;
  }

  ScratchFolder scratch;
  std::optional<Store> store{std::in_place, scratch.path() / "data", wire::PublicKey{}};
  deltas::Rounds leader;
};

TEST_F(CodedStoreTest, CodedRoundsAndTheChangesBesideThemAreReadBackThroughTurnsOfTheLog) {
  while (round < 1100) {
    Changes changes = next_round();
    changes.push_back({{round % 2 == 0 ? Table::kHome : Table::kFlag, random() % 9}, encode(round)});
    const Bytes coded = leader.encode(replica.state, changes);
    commit(changes, round % 7 == 0 ? Bytes{} : coded);
    apply_changes(changes, replica.state);
    ASSERT_TRUE(round % 275 != 0 || reopened() == replica.state) << "round " << round;
  }
}

TEST_F(CodedStoreTest, AStoreKeepsTheLeadersBytesOnlyIfTheyFitItsState) {
  const auto pass_round = [&](const Changes& uncoded) {
    Changes changes = next_round();
    const Bytes coded = leader.encode(replica.state, changes);
    apply_changes(changes, replica.state);
    changes.insert(changes.end(), uncoded.begin(), uncoded.end());
    commit(changes, coded);
  };
  while (round < 10) pass_round({});
  const Changes stray{{{Table::kDossier, 5}, Bytes{1}}};
  pass_round(stray);
  EXPECT_TRUE(reopened() == replica.state);
  commit(stray, {});
  pass_round({});
  apply_changes(stray, replica.state);
  EXPECT_TRUE(reopened() == replica.state);
}

}  // namespace
}  // namespace harborline::node
