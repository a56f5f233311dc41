// SDSMs as American roadside units pass them on.
#include <gmock/gmock.h>

#include "tests/v2x/samples.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {
namespace {

using samples::in_short_message;
using samples::in_signed_wrapper;
using samples::in_unsecured_wrapper;
using samples::kNoon;
using samples::kStation;
using testing::HasSubstr;

constexpr Outfit kSender{Format::kSdsm};

Bytes sdsm_with(int objects) { return messages_of(samples::report_with(objects), kSender, kStation).front(); }
Translation translated(const Bytes& bytes) {
  return samples::translator_for(kSender).translate(bytes, kNoon);
}

TEST(Wrappers, EachIsOpenedWhateverTheLengthOfItsList) {
  for (const int count : {1, 5, 40}) {
    const Bytes frame = sdsm_with(count);
    const Bytes bare = sdsm::encode(sdsm::decode(frame, sdsm::Framing::kFramed), sdsm::Framing::kBare);
    for (const Bytes& bytes :
         {in_unsecured_wrapper(frame), in_unsecured_wrapper(bare), in_signed_wrapper(frame),
          in_short_message(frame), in_short_message(in_unsecured_wrapper(frame)),
          in_short_message(in_signed_wrapper(frame), true)}) {
      const Translation got = translated(bytes);
      EXPECT_EQ(got.outcome, Translation::kReport) << got.cause;
      EXPECT_EQ(got.report.objects.size(), count);
    }
  }
}

TEST(Wrappers, ASignatureThatIsNotCheckedIsKnownAsSuch) {
  Translator translator = samples::translator_for(kSender);
  translator.translate(in_signed_wrapper(sdsm_with(1)), kNoon);
  EXPECT_TRUE(translator.sender(0).has_unchecked_signature());
}

TEST(Wrappers, AnotherKindOfMessageIsPassedOver) {
  EXPECT_EQ(translated(in_unsecured_wrapper({0, 20, 3, 1, 2, 3})).outcome, Translation::kOtherService);
}

TEST(Wrappers, OneThatIsCutShortOrEncryptedIsRefusedByName) {
  Bytes bytes = in_unsecured_wrapper(sdsm_with(40));
  bytes.pop_back();
  EXPECT_THAT(translated(bytes).cause, HasSubstr("as IEEE 1609's wrapper, it ends too soon"));
  bytes[1] = 0x82;
  EXPECT_THAT(translated(bytes).cause, HasSubstr("it is encrypted"));
}

TEST(Wrappers, ABareSdsmThatBeginsAsOneDoesIsStillRead) {
  const sdsm::Message message = sdsm::decode(sdsm_with(9), sdsm::Framing::kFramed);
  for (const std::uint32_t station : {0x80050000U, 0x80820010U, 0x81004003U, 0x00200400U, 0x00200503U}) {
    for (const std::uint8_t first : {0x03, 0x0B}) {
      Bytes bytes = sdsm::encode(message, sdsm::Framing::kBare);
      std::ranges::copy(geonet::Writer().byte(first).number(station, 4).written, bytes.begin());
      const auto any = [](const Envelope&) { return KnownSender{0, Format::kSdsm}; };
      const Envelope envelope = open_envelope(bytes, any);
      EXPECT_EQ(envelope.station_id, station);
      EXPECT_EQ(envelope.message.size(), bytes.size());
    }
  }
}

TEST(Wrappers, NoChangeOfTheirFirstBytesOrCutLeadsOutsideThem) {
  const Bytes frame = sdsm_with(5);
  for (const Bytes& sound : {in_unsecured_wrapper(frame), in_short_message(in_signed_wrapper(frame), true)}) {
    for (std::size_t change = 0; change < std::size_t{24} * 256; ++change) {
      Bytes bytes = sound;
      bytes[change / 256] = change % 256;
      for (const std::size_t size : {bytes.size(), change % 31}) {
        const ByteView given = ByteView(bytes).first(size);
        const ByteView message = open_envelope(given, [](const Envelope&) { return std::nullopt; }).message;
        ASSERT_TRUE(message.empty() || (message.begin() >= given.begin() && message.end() <= given.end()));
      }
    }
  }
}

}  // namespace
}  // namespace harborline::v2x
