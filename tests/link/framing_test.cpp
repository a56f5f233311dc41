#include "link/framing.h"

#include <random>

#include "tests/cluster/sample.h"

namespace harborline::link {
namespace {

using cluster::sample_key;

constexpr SessionKey kKey{1, 2, 3};

Bytes stream_of(const std::vector<Bytes>& messages) {
  Sealer sealer(kKey);
  for (const Bytes& message : messages) sealer.add({.body = message});
  const ByteView stream = sealer.unsent();
  return {stream.begin(), stream.end()};
}

// Nothing if the opener refuses the stream.
std::optional<std::vector<Bytes>> messages_in(ByteView stream, std::size_t piece_bytes = SIZE_MAX) {
  Opener opener(kKey);
  std::vector<Bytes> messages;
  const auto keep = [&](const Message& message) {
    messages.emplace_back(message.body.begin(), message.body.end());
  };
  while (!stream.empty()) {
    const std::size_t size = std::min({stream.size(), piece_bytes, opener.space().size()});
    std::ranges::copy(stream.first(size), opener.space().begin());
    if (!opener.received(size, keep)) return std::nullopt;
    stream = stream.subspan(size);
  }
  return messages;
}

TEST(Framing, DeliversMessagesOfAnySizeHoweverTheStreamIsCut) {
  std::mt19937 random(1);
  std::vector<Bytes> messages;
  for (const std::size_t size : {0, 1, 200, 40'000, 5, 700'000, 3})
    std::ranges::generate(messages.emplace_back(size), random);
  const Bytes stream = stream_of(messages);
  for (const std::size_t piece_bytes : {7, 1500, 1'000'000})
    EXPECT_EQ(messages_in(stream, piece_bytes), messages);
}

TEST(Framing, DeliversNothingFromABatchWithAnyByteChanged) {
  const Bytes sound = stream_of({Bytes(50, 'x')});
  for (std::size_t index = 0; index < sound.size(); ++index) {
    Bytes changed = sound;
    changed[index] ^= 1;
    EXPECT_TRUE(messages_in(changed).value_or(std::vector<Bytes>{}).empty()) << index;
  }
}

TEST(Framing, RefusesARepeatedBatch) {
  const Bytes batch = stream_of({{1}});
  Bytes twice = batch;
  twice.insert(twice.end(), batch.begin(), batch.end());
  EXPECT_FALSE(messages_in(twice));
}

TEST(Framing, HidesWhatItCarries) {
  const Bytes secret(16, 'x');
  const Bytes stream = stream_of({secret});
  EXPECT_EQ(std::search(stream.begin(), stream.end(), secret.begin(), secret.end()), stream.end());
}

struct Shaken {
  Agreement caller;
  Agreement node;
};

// The caller claims key 0 and expects key 1, whatever each really holds.
Shaken shake(const wire::SecretKey& caller, const wire::SecretKey& node,
             const wire::SecretKey& node_ephemeral) {
  const Hello hello{.caller = sample_key(0).public_key(), .ephemeral = sample_key(10).public_key()};
  return {agree_as_caller(caller, sample_key(10), hello, sample_key(1).public_key(),
                          node_ephemeral.public_key(), spoken_formats())
              .value(),
          agree_as_node(node, node_ephemeral, hello).value()};
}

TEST(Handshake, GivesEachDirectionItsOwnKey) {
  const auto [caller, node] = shake(sample_key(0), sample_key(1), sample_key(11));
  EXPECT_TRUE(caller.is_proved_by(node.own_proof));
  EXPECT_TRUE(node.is_proved_by(caller.own_proof));
  EXPECT_FALSE(node.is_proved_by(node.own_proof));
  EXPECT_EQ(caller.send_key, node.receive_key);
  EXPECT_NE(caller.send_key, caller.receive_key);
}

TEST(Handshake, FailsForEitherEndWithoutItsSecret) {
  const Shaken false_caller = shake(sample_key(2), sample_key(1), sample_key(11));
  EXPECT_FALSE(false_caller.node.is_proved_by(false_caller.caller.own_proof));
  const Shaken false_node = shake(sample_key(0), sample_key(2), sample_key(11));
  EXPECT_FALSE(false_node.caller.is_proved_by(false_node.node.own_proof));
}

TEST(Handshake, FailsForAReplayedProof) {
  const Proof recorded = shake(sample_key(0), sample_key(1), sample_key(11)).caller.own_proof;
  EXPECT_FALSE(shake(sample_key(0), sample_key(1), sample_key(12)).node.is_proved_by(recorded));
}

TEST(Handshake, RefusesAKeyOfLowOrder) {
  EXPECT_FALSE(agree_as_node(sample_key(1), sample_key(11), {.caller = sample_key(0).public_key()}));
}

}  // namespace
}  // namespace harborline::link
