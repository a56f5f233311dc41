#include "wire/scene_codec.h"

#include <gtest/gtest.h>

#include "tests/wire/samples.h"
#include "wire/delta.h"

namespace harborline::wire {
namespace {

class SceneCodec : public testing::Test {
 protected:
  ByteView encoded(const DecodedFrame* base) {
    return encoder_.encode(
        base == nullptr ? std::nullopt
                        : std::optional(Acknowledged{base->frame.head.segment, base->frame.head.number}));
  }
  DecodedFrame receive(const Scene& scene, const DecodedFrame* base = nullptr) {
    encoder_.push(scene);
    auto held = decode_scene(encoded(base), base);
    if (!held) throw std::logic_error("the scene did not decode");
    return std::move(*held);
  }

  SceneEncoder encoder_{"quay-1", Plane(samples::kOrigin)};
};

TEST_F(SceneCodec, AHeadAloneNamesTheLatestFrameAndNeverPassesForAnEmptyStreet) {
  Scene scene = samples::Street(30, 1).scene();
  for (const FrameNumber frame : {FrameNumber{7}, FrameNumber{8}}) {
    scene.frame = frame;
    encoder_.push(scene);
    const Frame bare = decode_scene(encoder_.encode_head(), nullptr).value_or(DecodedFrame{}).frame;
    EXPECT_EQ(bare.head.number, frame);
    EXPECT_TRUE(bare.ids.empty() && bare.head.truncated);
  }
}

TEST_F(SceneCodec, SigmasReachOnlyThoseWhoAskThroughAFrontToo) {
  Scene scene = samples::Street(30, 1).scene();
  for (SceneObject& object : scene.objects) object.sigma_m = 0.34F;
  const DecodedFrame plain = receive(scene);
  EXPECT_EQ(scene_of(plain.frame).objects.back().sigma_m, 0);
  SceneEncoder front;
  ASSERT_TRUE(front.push_encoded(encoder_.encode(std::nullopt, true)));
  EXPECT_TRUE(std::ranges::equal(front.encode(std::nullopt), encoded(nullptr)));
  const DecodedFrame asked = decode_scene(front.encode(std::nullopt, true), nullptr).value_or(DecodedFrame{});
  EXPECT_FLOAT_EQ(scene_of(asked.frame).objects.at(0).sigma_m, 0.34F);
  EXPECT_EQ(asked.frame.head.digest, plain.frame.head.digest);
}

TEST_F(SceneCodec, WhatIsBorneOutReachesOnlyThoseWhoAskThroughAFrontToo) {
  const auto bits_in = [](ByteView bytes) {
    std::vector<int> bits;
    for (const SceneObject& object :
         scene_of(decode_scene(bytes, nullptr).value_or(DecodedFrame{}).frame).objects)
      bits.push_back(object.borne_out.bits());
    return bits;
  };
  for (const std::size_t count : {1, 2, 31}) {
    Scene scene = samples::Street(count, 1).scene();
    std::vector<int> given;
    for (SceneObject& object : scene.objects)
      object.borne_out = BorneOut::of(given.emplace_back(15 - given.size() % 16));
    encoder_.push(scene);
    for (const bool with_sigmas : {false, true}) {
      SceneEncoder front;
      ASSERT_TRUE(front.push_encoded(encoder_.encode(std::nullopt, with_sigmas, true)));
      EXPECT_EQ(bits_in(front.encode(std::nullopt, with_sigmas, true)), given);
      EXPECT_EQ(bits_in(front.encode(std::nullopt, with_sigmas)), std::vector<int>(count));
      const ByteView whole = front.encode(std::nullopt, with_sigmas, true);
      EXPECT_FALSE(decode_scene(whole.first(whole.size() - 1), nullptr));
    }
  }
}

TEST_F(SceneCodec, AnEncoderThatIsPassedFramesEncodesThemAsTheFirstDoes) {
  samples::Street street(300, 1);
  SceneEncoder front;
  std::optional<Acknowledged> first;
  for (int frame = 0; frame < 10; ++frame) {
    encoder_.push(street.advance(10ms));
    ASSERT_TRUE(front.push_encoded(encoder_.encode(front.latest())));
    if (!first) first = front.latest();
    EXPECT_TRUE(std::ranges::equal(front.encode(first), encoder_.encode(first)));
    EXPECT_TRUE(std::ranges::equal(front.encode(std::nullopt), encoder_.encode(std::nullopt)));
  }
  EXPECT_FALSE(SceneEncoder().push_encoded(encoder_.encode(first))) << "it lacks the base";
}

TEST_F(SceneCodec, ASegmentThatIsRenamedStartsWithAWholeScene) {
  samples::Street street(30, 1);
  const DecodedFrame before = receive(street.advance(100ms));
  encoder_.set({"quay-2", samples::kOrigin});
  EXPECT_EQ(receive(street.advance(100ms), &before).setting.segment_name, "quay-2");
}

TEST_F(SceneCodec, AWholeSceneKeepsEveryFieldToItsStep) {
  for (const Vec2 centre : {Vec2{}, Vec2{1638, -1638}, Vec2{-40'000, 25'000}}) {
    Scene sent = samples::Street(300, 1, centre).advance(100ms);
    sent.degraded = true;
    const DecodedFrame held = receive(sent);
    EXPECT_EQ(held.setting.segment_name, "quay-1");
    EXPECT_EQ(held.setting.origin, samples::kOrigin);
    const Scene read = scene_of(held.frame);
    EXPECT_EQ(std::tie(read.frame, read.time, read.degraded, read.truncated),
              std::tie(sent.frame, sent.time, sent.degraded, sent.truncated));
    ASSERT_EQ(read.objects.size(), sent.objects.size());
    for (std::size_t index = 0; index < sent.objects.size(); ++index) {
      const SceneObject& before = sent.objects[index];
      const SceneObject& after = read.objects[index];
      EXPECT_EQ(std::tie(after.id, after.kind, after.status, after.witnesses),
                std::tie(before.id, before.kind, before.status, before.witnesses));
      EXPECT_LT(norm(after.position - before.position), 0.045);
      EXPECT_LT(norm(after.velocity - before.velocity), 0.075);
      EXPECT_LT(std::abs(std::remainder(after.heading_deg - before.heading_deg, 360)), 0.71);
      EXPECT_NEAR(after.size.width, before.size.width, 0.051);
      EXPECT_NEAR(after.existence, before.existence, 0.011);
      EXPECT_GE(after.age_s, before.age_s - 1e-5);
      EXPECT_LT(after.age_s, before.age_s + 0.051);
    }
  }
}

TEST_F(SceneCodec, AChainOfDeltasRebuildsExactlyWhatWholeScenesGive) {
  for (const std::size_t objects : {0, 1, 7, 8, 9, 150, 900}) {
    samples::Street street(objects, objects, {1638, 0});
    street.scene().frame = FrameNumber{1000 * objects};
    street.scene().time += objects * 1min;
    DecodedFrame held = receive(street.advance(100ms));
    for (int step = 0; step < 100; ++step) {
      held = receive(street.advance(step % 4 * 130ms), &held);
      EXPECT_EQ(encode(scene_of(held.frame)),
                encode(scene_of(decode_scene(encoded(nullptr), nullptr).value_or(DecodedFrame{}).frame)));
    }
  }
}

TEST_F(SceneCodec, ADeltaOfFiveHundredObjectsFitsTwoDatagrams) {
  samples::Street street(500, 2);
  const DecodedFrame base = receive(street.advance(100ms));
  encoder_.push(street.advance(100ms));
  EXPECT_LT(encoded(&base).size(), 2 * (kMaxDatagramBytes - 60));
}

TEST_F(SceneCodec, OnlyAClientThatAsksGetsRunsAndOnlyPastOneDatagram) {
  for (const std::size_t objects : {100, 600}) {
    samples::Street street(objects, 8);
    street.scene().frame = FrameNumber{1000 * objects};
    const DecodedFrame base = receive(street.advance(100ms));
    encoder_.push(street.advance(100ms));
    Bytes planes;
    const ByteView asked = encoded(&base);
    const ByteView unasked =
        encoder_.encode(Acknowledged{base.frame.head.segment, base.frame.head.number, false});
    write_delta(base.frame, decode_scene(asked, &base).value_or(DecodedFrame{}).frame, planes);
    ASSERT_GT(unasked.size(), planes.size());
    EXPECT_TRUE(std::ranges::equal(unasked.last(planes.size()), planes));
    EXPECT_EQ(asked.size() < unasked.size(), objects == 600);
  }
}

TEST(Acknowledged, AsksForRunsOnlyByTheTopBitOfItsFrame) {
  const Bytes plain = encode(std::tuple{SegmentId{3}, FrameNumber{77}});
  EXPECT_EQ(encode(Acknowledged{SegmentId{3}, FrameNumber{77}, false}), plain);
  EXPECT_FALSE(decode<Acknowledged>(plain).value_or(Acknowledged{}).reads_runs);
  const auto marked = decode<Acknowledged>(encode(std::tuple{SegmentId{3}, std::uint64_t{1} << 63 | 77}));
  EXPECT_TRUE(marked && marked->reads_runs && marked->frame == FrameNumber{77});
}

TEST_F(SceneCodec, EncodesOnceForEachBaseAndKeepsEarlierEncodingsValid) {
  samples::Street street(50, 3);
  std::vector<DecodedFrame> bases;
  while (bases.size() < 20) bases.push_back(receive(street.advance(10ms)));
  encoder_.push(street.advance(10ms));
  const ByteView first = encoded(&bases.front());
  for (const DecodedFrame& base : bases) EXPECT_TRUE(decode_scene(encoded(&base), &base));
  EXPECT_EQ(encoded(&bases.front()).data(), first.data());
}

TEST_F(SceneCodec, AnOldOrForeignBaseGetsAWholeScene) {
  samples::Street street(50, 4);
  const DecodedFrame old = receive(street.advance(100ms));
  DecodedFrame foreign;
  for (int step = 0; step < 10; ++step) foreign = receive(street.advance(100ms));
  foreign.frame.head.segment = SegmentId{9};
  EXPECT_TRUE(decode_scene(encoded(&old), nullptr));
  EXPECT_TRUE(decode_scene(encoded(&foreign), nullptr));
}

TEST_F(SceneCodec, ADeltaOnTheWrongBaseIsRefused) {
  samples::Street street(50, 5);
  DecodedFrame base = receive(street.advance(100ms));
  encoder_.push(street.advance(100ms));
  const ByteView delta = encoded(&base);
  EXPECT_FALSE(decode_scene(delta, nullptr));
  ++base.frame.columns[kXLow][20];
  EXPECT_FALSE(decode_scene(delta, &base));
}

TEST_F(SceneCodec, RefusesEveryTruncation) {
  encoder_.push(samples::Street(20, 6).advance(100ms));
  const ByteView whole = encoded(nullptr);
  for (std::size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(decode_scene(whole.first(size), nullptr));
}

TEST_F(SceneCodec, ASceneOverTheLimitSaysThatItIsTruncated) {
  const DecodedFrame held = receive(samples::Street(kMaxSceneObjects + 100, 7).scene());
  EXPECT_TRUE(held.frame.head.truncated);
  EXPECT_EQ(held.frame.ids.size(), kMaxSceneObjects);
}

}  // namespace
}  // namespace harborline::wire
