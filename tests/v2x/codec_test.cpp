// The codecs against bytes that other encoders wrote.
#include <gtest/gtest.h>

#include "base/error.h"
#include "tests/v2x/samples.h"
#include "tests/v2x/vectors.h"
#include "v2x/bits.h"
#include "v2x/sdsm.h"

namespace harborline::v2x {
namespace {

using cpm::Dictionary;

std::int64_t number_at(JsonElement value, std::string_view pointer) {
  return value.at_pointer(pointer).get_int64().value();
}

const cpm::Objects* objects_in(const cpm::Container& container) {
  return std::get_if<cpm::Objects>(&container.content);
}

class Cpm : public testing::TestWithParam<Dictionary> {
 protected:
  static std::string file(std::string_view kind) {
    return fmt::format("cpm-cdd{}-{}", GetParam() == Dictionary::kCdd211 ? 211 : 241, kind);
  }
};

TEST_P(Cpm, WritesTheBytesThatItRead) {
  for (const char* kind : {"plain", "random"}) {
    for_each_vector(file(kind), [](const Bytes& bytes, JsonElement) {
      EXPECT_EQ(cpm::encode(cpm::decode(bytes, GetParam()), GetParam()), bytes);
    });
  }
}

TEST_P(Cpm, ReadsTheValuesThatWereEncoded) {
  for_each_vector(file("random"), [](const Bytes& bytes, JsonElement vector) {
    const cpm::Payload payload = cpm::decode(bytes, GetParam()).payload;
    const JsonElement given = vector["value"]["payload"];
    EXPECT_EQ(payload.management.time, number_at(given, "/managementContainer/referenceTime"));
    EXPECT_EQ(payload.management.position.lon,
              number_at(given, "/managementContainer/referencePosition/longitude"));
    for (std::size_t place = 0; place < payload.containers.size(); ++place) {
      const cpm::Objects* objects = objects_in(payload.containers[place]);
      for (std::size_t index = 0; objects != nullptr && index < objects->listed.size(); ++index) {
        const cpm::Object& object = objects->listed[index];
        const JsonElement same = given.at_pointer(
            fmt::format("/cpmContainers/{}/containerData/perceivedObjects/{}", place, index));
        EXPECT_EQ(object.measured, number_at(same, "/measurementDeltaTime"));
        EXPECT_EQ(object.position.y.value, number_at(same, "/position/yCoordinate/value"));
        EXPECT_EQ(object.length.value_or(cpm::Dimension{0}).value,
                  object.length ? number_at(same, "/objectDimensionX/value") : 0);
      }
    }
  });
}

TEST_P(Cpm, RefusesEveryMessageThatIsCutShortOrRunsOn) {
  Bytes bytes = cpm::encode(cpms_of(samples::report_with(7), {}, 1).front(), GetParam());
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(cpm::decode(ByteView(bytes).first(size), GetParam()), Error) << size;
  bytes.push_back(0);
  EXPECT_THROW(cpm::decode(bytes, GetParam()), Error);
}

INSTANTIATE_TEST_SUITE_P(Dictionaries, Cpm, testing::Values(Dictionary::kCdd211, Dictionary::kCdd241));

TEST(CpmExtensions, AreSkippedAndTheObjectsAreTheSame) {
  std::map<Dictionary, Bytes> plain;
  for_each_vector("cpm-extensions", [&](const Bytes& bytes, JsonElement vector) {
    const bool is_older = vector["name"].get_string().value().starts_with("cdd211");
    const Dictionary dictionary = is_older ? Dictionary::kCdd211 : Dictionary::kCdd241;
    cpm::Message message = cpm::decode(bytes, dictionary);
    std::erase_if(message.payload.containers, [](const auto& one) { return objects_in(one) == nullptr; });
    ASSERT_EQ(message.payload.containers.size(), 1);
    const Bytes known = cpm::encode(message, dictionary);
    EXPECT_EQ(known, plain.try_emplace(dictionary, known).first->second);
  });
}

TEST(Sdsm, WritesTheBytesThatItRead) {
  for (const char* file : {"sdsm-plain", "sdsm-random"}) {
    for_each_vector(
        file, [](const Bytes& bytes, JsonElement) { EXPECT_EQ(sdsm::encode(sdsm::decode(bytes)), bytes); });
  }
}

TEST(Sdsm, ReadsTheValuesThatWereEncoded) {
  for_each_vector("sdsm-random", [](const Bytes& bytes, JsonElement vector) {
    const sdsm::Message message = sdsm::decode(bytes);
    EXPECT_EQ(fmt::format("{:08X}", message.source.value), vector["value"]["sourceID"].get_string().value());
    EXPECT_EQ(sdsm::source_of(bytes, sdsm::Framing::kFramed), message.source.value);
    EXPECT_EQ(message.position.lon, number_at(vector, "/value/refPos/long"));
    for (std::size_t index = 0; index < message.objects.size(); ++index) {
      const JsonElement same = vector.at_pointer(fmt::format("/value/objects/{}/detObjCommon", index));
      EXPECT_EQ(message.objects[index].common.position.north, number_at(same, "/pos/offsetX"));
      EXPECT_EQ(message.objects[index].common.heading, number_at(same, "/heading"));
    }
  });
}

TEST(Uper, RefusesANumberThatItsBitsHoldAndItsRangeDoesNot) {
  cpm::Message message = cpms_of(samples::report_with(0), {}, 1).front();
  message.payload.management.position.lat = 900000001;
  Bytes bytes = cpm::encode(message, Dictionary::kCdd241);
  EXPECT_NO_THROW(cpm::decode(bytes, Dictionary::kCdd241));
  bytes[12] = 0xFF;  // Near the top of the latitude.
  EXPECT_THROW(cpm::decode(bytes, Dictionary::kCdd241), Error);
  message.payload.management.position.lat = 900000002;
  EXPECT_THROW(cpm::encode(message, Dictionary::kCdd241), Error);
}

TEST(Uper, LongOctetStringsGoInFragments) {
  for (const std::size_t size : {0, 7, 8, 127, 128, 16383, 16384, 16385, 65536, 90000}) {
    Bytes octets(size);
    for (std::size_t index = 0; index < size; ++index) octets[index] = static_cast<std::uint8_t>(index * 7);
    BitWriter writer;
    writer.put(5, 3);
    writer.put_octets(octets);
    BitReader reader(writer.finish());
    EXPECT_EQ(reader.take(3), 5);
    EXPECT_EQ(reader.take_octets(), octets) << size;
    reader.finish();
  }
  BitWriter writer;
  writer.put_octets(Bytes(16384));
  const Bytes bytes = writer.finish();
  EXPECT_EQ(bytes.front(), 0xC1);
  EXPECT_EQ(bytes.size(), 1 + 16384 + 1);
}

}  // namespace
}  // namespace harborline::v2x
