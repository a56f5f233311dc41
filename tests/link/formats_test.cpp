#include "link/framing.h"
#include "tests/cluster/sample.h"

namespace harborline::link {
namespace {

using cluster::sample_key;

constexpr Format kFarAhead{99};

std::optional<Agreement> node_agrees_to(Formats callers) {
  return agree_as_node(
      sample_key(1), sample_key(11),
      {.formats = callers, .caller = sample_key(0).public_key(), .ephemeral = sample_key(10).public_key()});
}

TEST(Formats, ALinkHasThoseThatBothEndsSpeak) {
  const auto agreement = node_agrees_to({Format{1}, kFarAhead});
  EXPECT_TRUE(agreement && agreement->formats == spoken_formats());
  EXPECT_FALSE(node_agrees_to({kFarAhead, kFarAhead}));
  EXPECT_FALSE(node_agrees_to({Format{0}, Format{4}}));
}

TEST(Formats, ThatWereChangedOnTheWaySpoilTheProof) {
  const Hello hello{.caller = sample_key(0).public_key(), .ephemeral = sample_key(10).public_key()};
  const auto is_proved = [&](Formats as_node_heard, Formats as_caller_heard) {
    const auto caller = agree_as_caller(sample_key(0), sample_key(10), hello, sample_key(1).public_key(),
                                        sample_key(11).public_key(), as_caller_heard);
    const auto node = node_agrees_to(as_node_heard);
    return caller && node && caller->is_proved_by(node->own_proof);
  };
  EXPECT_TRUE(is_proved(spoken_formats(), spoken_formats()));
  EXPECT_FALSE(is_proved({kFirstFormat, kFarAhead}, spoken_formats()));
  EXPECT_FALSE(is_proved(spoken_formats(), {kFirstFormat, kFarAhead}));
}

TEST(Formats, NoMessageOfAnUnspokenOneIsDelivered) {
  Sealer sealer({});
  sealer.add({});
  sealer.use_format(kFarAhead);
  sealer.add({});
  Opener opener({});
  const ByteView stream = sealer.unsent();
  std::ranges::copy(stream, opener.space().begin());
  int delivered = 0;
  EXPECT_FALSE(opener.received(stream.size(), [&](const Message&) { ++delivered; }));
  EXPECT_EQ(delivered, 1);
}

}  // namespace
}  // namespace harborline::link
