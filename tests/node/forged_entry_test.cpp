// Vehicles' bytes are logged as they came, so a sender can lay them out as an entry of the log.
#include <gtest/gtest-spi.h>

#include <random>

#include "node/database.h"
#include "node/log_chain.h"
#include "node/record_log.h"
#include "node/store.pb.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

constexpr Key kSigned{Table::kOriginal, 1};
constexpr std::size_t kMessageBytes = 3 * kPageBytes;

replica::DiskWrite storing(Bytes message) {
  return {{}, RegionId{0}, false, {1}, std::make_shared<Changes>(Changes{{kSigned, std::move(message)}})};
}

// The whole of a log that has no replicas.
Bytes forgery(std::uint64_t serial, std::uint64_t seal) {
  pb::LogEntry entry;
  entry.set_serial(serial);
  entry.set_oldest_needed(serial);
  for (int file = 0; file < 2; ++file) entry.add_file_bytes(2 << 20);
  entry.set_seal(seal);
  return wrap(entry, kFirstFormat);
}

class ForgedEntry : public testing::Test {
 protected:
  ForgedEntry() { RecordLog::create(folder, {{storing({1})}}); }

  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  }

  std::optional<Bytes> stored() const {
    const RecordLog log(folder);
    if (log.replicas().empty()) return std::nullopt;
    return log.replicas().begin()->second.state.at(kSigned);
  }

  std::vector<ParsedEntry<pb::LogEntry>> parsed() const {
    return parse_pages<pb::LogEntry>(std::array{first.read_all()});
  }

  // Makes them what release 0.6.0 would have written.
  void unseal_from(std::uint64_t serial) const {
    for (auto& found : parsed()) {
      if (found.serial < serial) continue;
      found.entry.clear_seal();
      found.entry.clear_word_beyond();
      first.write_at(found.begin, wrap(found.entry, kFirstFormat));
    }
  }

  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  cluster::ScratchFolder scratch;
  std::filesystem::path folder = scratch.path();
  DataFile first{folder / "log.0"};
};

TEST_F(ForgedEntry, InAMessageIsNotBelievedWhicheverPagesAPowerCutLoses) {
  const Bytes plain = noise(kMessageBytes);
  const Bytes before = first.read_all();
  RecordLog(folder).append({{storing(plain)}});
  const Bytes logged = first.read_all();
  const auto begins = static_cast<std::size_t>(
      std::search(logged.begin(), logged.end(), plain.begin(), plain.end()) - logged.begin());
  ASSERT_LT(begins, logged.size()) << "the message is not logged as it is";

  for (const std::uint64_t serial : {1, 2, 3, 4, 1 << 20}) {
    Bytes message = plain;
    for (std::size_t at = whole_pages(begins) - begins; at + 64 < message.size(); at += kPageBytes)
      std::ranges::copy(forgery(serial, serial % 2 * random()), message.data() + at);
    for (unsigned lost = 0; lost < 16; ++lost) {
      first.write_at(0, before);
      RecordLog(folder).append({{storing(message)}});
      for (std::size_t page = 0; page < 4; ++page) {
        if ((lost >> page & 1) != 0) first.write_at((page + 1) * kPageBytes, Bytes(kPageBytes));
      }
      ASSERT_EQ(stored(), lost == 0 ? message : Bytes{1}) << serial << " " << lost;
    }
  }
}

TEST_F(ForgedEntry, ThatAnEarlierTurnLeftIsNotBelievedEvenWithTheNextSerialOnTheNextPage) {
  constexpr std::uint64_t kPages = 40;
  for (std::uint64_t page = 2; page < kPages; ++page) {
    const std::uint64_t serial = random() % 2 == 0 ? page : page + random() % 5 - 2;
    first.write_at(page * kPageBytes, forgery(serial, random() % 2 * random()));
  }
  ASSERT_EQ(stored(), Bytes{1});
  for (std::uint8_t count = 1; count < kPages; ++count) {
    RecordLog(folder).append({{storing({count})}});
    ASSERT_EQ(stored(), Bytes{count});
  }
}

TEST_F(ForgedEntry, IsNotBelievedInALogThatHasNoSeals) {
  RecordLog(folder).append({{storing({2})}});
  unseal_from(0);
  for (std::size_t page = 2; page < 9; ++page) first.write_at(page * kPageBytes, forgery(1 << 20, 0));
  EXPECT_EQ(stored(), Bytes{2});
}

// SA4, of the known issues. It passes only for as long as its inner check fails.
TEST_F(ForgedEntry, ThatGuessedTheNextSerialIsNotBelievedThoughTheLastEntryHasNoSeal) {
  RecordLog(folder).append({{storing({2})}});
  unseal_from(0);
  const auto last = parsed().back();
  first.write_at(last.end, forgery(last.serial + 1000, 0));
  ASSERT_EQ(stored(), Bytes{2}) << "the control";
  first.write_at(last.end, forgery(last.serial + 1, 0));
  const bool is_kept = stored() == Bytes{2};
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

TEST_F(ForgedEntry, IsToldFromWhatAReleaseThatSealsNothingAdded) {
  for (std::uint8_t count = 2; count < 6; ++count) RecordLog(folder).append({{storing({count})}});
  unseal_from(2);
  EXPECT_EQ(stored(), Bytes{5});
  const Bytes unsealed = first.read_all();
  RecordLog(folder).append({{storing({6})}});
  EXPECT_EQ(stored(), Bytes{6});

  first.write_at(0, unsealed);
  first.write_at(3 * kPageBytes, Bytes(kPageBytes));
  EXPECT_THROW(stored(), Corruption);
}

}  // namespace
}  // namespace harborline::node
