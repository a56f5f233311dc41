#include <gtest/gtest.h>

#include <set>

#include "tests/wire/drive.h"
#include "wire/reassembler.h"

namespace harborline::wire {
namespace {

constexpr Protection kLossy{.loss_steps = 10, .is_only_try = true};

// As a restored snapshot seals: with the same key, counter and random numbers every time.
std::vector<Bytes> sealed(ByteView message, const Protection& protection = {}) {
  Bytes all;
  std::uint32_t counter = 7;
  const Volley volley = seal_message(
      AnswerHeader{}, message, {}, counter, [] { return 4; }, all, protection);
  std::vector<Bytes> datagrams;
  for_each_datagram(
      all, [&](ByteView one) { datagrams.emplace_back(one.begin(), one.end()); }, volley.datagram_bytes);
  return datagrams;
}

std::vector<Bytes> messages_in(const std::vector<Bytes>& datagrams) {
  Reassembler reassembler;
  std::vector<Bytes> messages;
  OpenBuffer buffer;
  Bytes joined;
  for (const Bytes& datagram : datagrams) {
    const auto parsed = parse_datagram(datagram);
    const auto piece = parsed ? open_piece(*parsed, {}, buffer) : std::nullopt;
    if (const auto message = piece ? reassembler.add(0, *piece, joined) : std::nullopt)
      messages.emplace_back(message->begin(), message->end());
  }
  return messages;
}

TEST(Datagram, ClonesThatDrawTheSameNumbersShareNoNonceForDifferentMessages) {
  std::set<Bytes> salts;
  for (std::size_t place = 0; place < 500; ++place) {
    Bytes message(500);
    message[place] = 1;
    const Bytes datagram = sealed(message).at(0);
    salts.emplace(datagram.begin() + 11, datagram.begin() + 23);
  }
  EXPECT_EQ(salts.size(), 500);
}

TEST(Datagram, AnyOfThePiecesThatAreEnoughGiveTheMessageOnceAndFewerGiveNothing) {
  std::mt19937_64 random(1);
  for (const std::size_t size : {3, 100, 801, 1154, 1155, 5003, 36'000}) {
    for (const Protection& protection : {kLossy, Protection{31, true}, Protection{1, false, 20}}) {
      Bytes message(size);
      std::ranges::generate(message, std::ref(random));
      const Split split = split_for(size, 1154, protection);
      ASSERT_GT(split.spares, 0);
      for (int trial = 0; trial < 20; ++trial) {
        std::vector<Bytes> datagrams = sealed(message, protection);
        std::ranges::shuffle(datagrams, random);
        EXPECT_EQ(messages_in(datagrams), std::vector<Bytes>(1, message));
        datagrams.resize(split.count);
        EXPECT_EQ(messages_in(datagrams), std::vector<Bytes>(1, message));
        datagrams.pop_back();
        EXPECT_TRUE(messages_in(datagrams).empty());
      }
    }
  }
}

TEST(Datagram, NoProtectionThatAClientCanAskForTakesOverThreeTimesThePieces) {
  for (std::size_t size = 1; size < 60'000; size += 97) {
    for (std::uint8_t steps = 0; steps <= Protection::kMostLossSteps; ++steps) {
      const Split split = split_for(size, 1154, {steps, true, static_cast<std::uint8_t>(size % 2)});
      EXPECT_LE(split.spares, steps == 0 ? 0 : 2 * split.count);
    }
  }
}

TEST(Datagram, OneOfAnotherVersionIsNotParsed) {
  Bytes datagram = sealed(Bytes(50)).at(0);
  for (int version = 0; version < 16; ++version) {
    datagram[0] = version << 4 | AnswerHeader::kType;
    EXPECT_EQ(parse_datagram(datagram).has_value(), version == 2) << version;
  }
}

}  // namespace
}  // namespace harborline::wire
