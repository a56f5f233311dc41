#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "roster/bindings.h"
#include "roster/channels.h"
#include "tests/wire/samples.h"

namespace harborline::roster {
namespace {

TEST(Channels, ATopicBindsWhatIsUnderItAndNothingBeside) {
  const std::vector<Member> members{{.name = "a", .topics = {"in/a"}},
                                    {.name = "b", .topics = {"in/depot"}, .station_ids = {1, 2}},
                                    {.name = "c", .topics = {"in/depot"}, .station_ids = {3}}};
  const Channels channels(members);
  EXPECT_EQ(channels.by_topic("in/a", 3), 0);
  EXPECT_EQ(channels.by_topic("in/a/1/2/0", 9), 0);
  EXPECT_EQ(channels.by_topic("in/depot", 2), 1);
  EXPECT_EQ(channels.by_topic("in/depot", 3), 2);
  for (const char* topic : {"in/depot", "in/ab", "in", "/in/a", ""})
    EXPECT_FALSE(channels.by_topic(topic, 9)) << topic;
}

TEST(Channels, AnAddressBindsItsPortOrElseAny) {
  const std::vector<Member> members{{.name = "a", .addresses = {{{1}, 7}}},
                                    {.name = "b", .addresses = {{{2}, 0}}}};
  const Channels channels(members);
  EXPECT_EQ(channels.by_address({{1}, 7}, 0), 0);
  EXPECT_FALSE(channels.by_address({{1}, 8}, 0));
  EXPECT_EQ(channels.by_address({{2}, 8}, 0), 1);
}

TEST(Channels, OneThatTwoShareMustTellThemApart) {
  std::vector<Member> members{{.name = "a", .topics = {"in"}},
                              {.name = "b", .topics = {"in"}, .station_ids = {1}}};
  EXPECT_THROW(Channels{members}, Error);
  std::ranges::reverse(members);
  EXPECT_THROW(Channels{members}, Error);
}

class BindingsFile : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  static constexpr geonet::CertificateId kPseudonym{7};
  const std::filesystem::path path_ = testing::TempDir() + fmt::format("bindings-{}", getpid());
  const GatewayKey key_{
      .key = {1}, .authority = samples::authority().public_key(), .members = {{"a"}, {"b"}}};
  BindingList list_{key_.key, 3, {{kPseudonym, vehicle_id("b"), samples::kNoon}}};
};

TEST_F(BindingsFile, APseudonymBindsUntilItExpires) {
  write_bindings(path_, list_, samples::authority());
  const Bindings bindings(path_, key_);
  EXPECT_EQ(bindings.by_pseudonym(kPseudonym, samples::kNoon - 1s), 1);
  EXPECT_FALSE(bindings.by_pseudonym(kPseudonym, samples::kNoon));
  EXPECT_FALSE(bindings.by_pseudonym(geonet::CertificateId{8}, samples::kNoon - 1s));
}

TEST_F(BindingsFile, ItMustBeTheAuthoritysForThisGatewayAndUnchanged) {
  write_bindings(path_, list_, wire::SigningKey({8}));
  EXPECT_THROW(Bindings(path_, key_), Error);
  write_bindings(path_, list_, samples::authority());
  std::fstream(path_).seekp(70).put('x');
  EXPECT_THROW(Bindings(path_, key_), Error);
  list_.gateway = {2};
  write_bindings(path_, list_, samples::authority());
  EXPECT_THROW(Bindings(path_, key_), Error);
}

}  // namespace
}  // namespace harborline::roster
