#include "events/relay.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/file.h"
#include "events/chronicle.h"

namespace harborline::events {
namespace {

using console::LedgerFlag;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr VehicleId kBus{17};

// A relay, with a cluster and a receiver that the test plays.
class ARelay : public testing::Test {
 protected:
  ARelay() {
    std::filesystem::remove(path_);
    restart();
  }
  ~ARelay() override { std::filesystem::remove(path_); }

  void restart() {
    outbox_.emplace(path_);
    chronicle_.emplace(outbox_->memory());
  }

  void watch(Duration span) {
    const auto flag = [](const LedgerFlag& one) {
      return Json{{"id", fmt::format("bus-{}", one.record.serial)},
                  {"vehicle", "bus"},
                  {"t", 1},
                  {"kind", "hidden"},
                  {"class", "truck"},
                  {"segment", "quay"},
                  {"witnessed_by", {"tram"}}};
    };
    const Json node{{"node", "n1"}, {"state", node_state_}, {"clock_offset_ms", clock_offset_ms_}};
    const Json overview{{"regions", regions_}, {"nodes", Json::array({node})}, {"makes", makes_}};
    for (const Instant end = now_.mono + span; now_.mono < end; now_.mono += 1s, now_.wall += 1s) {
      chronicle_->note_flags(ledger_, flag);
      for (console::Standing& standing : standings_) standing.time = now_.wall;
      chronicle_->note_weights(
          standings_,
          [](const console::Standing&) {
            return Json{{"vehicle", "bus"}};
          },
          now_);
      chronicle_->note_alarms(overview, now_);
      outbox_->add(chronicle_->take());
    }
  }

  // The receiver stores one more than it confirms, and then crashes.
  std::vector<std::string> deliver(std::size_t confirmed = 100) {
    std::vector<std::string> texts;
    Send send = [&](const std::string& body) {
      texts.push_back(heard_.emplace_back(Json::parse(body))["text"]);
      if (texts.size() > confirmed) throw Error("it has crashed");
    };
    while (outbox_->waiting() > 0 && !deliver_some(*outbox_, [&] { return send; })) continue;
    return texts;
  }

  LedgerFlag& raise(std::uint32_t serial) {
    return *ledger_.flags.insert(ledger_.flags.begin(), {{kBus, serial, now_.wall}});
  }

  std::filesystem::path path_ = testing::TempDir() + "events-" + std::to_string(getpid());
  std::optional<Outbox> outbox_;
  std::optional<Chronicle> chronicle_;
  Now now_{.mono = Instant{100s}, .wall = WallTime{1'799'150'000s}};
  console::Ledger ledger_;
  std::vector<console::Standing> standings_;
  std::string node_state_ = "up";
  double clock_offset_ms_ = 0;
  Json regions_ = Json::array();
  Json makes_ = Json::array();
  std::vector<Json> heard_;
};

TEST_F(ARelay, TellsOfAFlagAndEachDecisionOnceAndNamesNoWitness) {
  LedgerFlag& flag = raise(1);
  watch(2s);
  flag.history.push_back({kBus, 1, now_.wall, "ann", "mud"});
  flag.state = console::FlagState::kCleared;
  watch(2s);
  EXPECT_THAT(deliver(), ElementsAre("Flag bus-1: hidden truck on quay", "Flag bus-1: cleared by ann"));
  EXPECT_FALSE(heard_[0]["flag"].contains("witnessed_by"));
  flag.state = console::FlagState::kHeld;
  restart();
  watch(2s);
  EXPECT_THAT(deliver(), ElementsAre("Flag bus-1: reopened"));
}

TEST_F(ARelay, TellsWhatHappenedWhileItWasDown) {
  raise(1);
  watch(1s);
  deliver();
  raise(2);
  raise(3);
  restart();
  watch(1s);
  EXPECT_THAT(deliver(), ElementsAre(HasSubstr("bus-2"), HasSubstr("bus-3")));
}

TEST_F(ARelay, SendsWhatWasNotConfirmedAgainUnderTheSameId) {
  for (const std::uint32_t serial : {1, 2, 3}) raise(serial);
  watch(1s);
  EXPECT_THAT(deliver(1), ElementsAre(HasSubstr("bus-1"), HasSubstr("bus-2")));
  restart();
  watch(1s);
  EXPECT_THAT(deliver(), ElementsAre(HasSubstr("bus-2"), HasSubstr("bus-3")));
  EXPECT_EQ(heard_[1], heard_[2]);
  EXPECT_NE(heard_[2]["id"], heard_[3]["id"]);
}

TEST_F(ARelay, WaitsForASilentRegionThatMayHaveAFlagsRecord) {
  raise(1).has_record = false;
  ledger_.silent = {RegionId{0}};
  watch(1s);
  EXPECT_THAT(deliver(), IsEmpty());
  ledger_.silent.clear();
  watch(1s);
  EXPECT_THAT(deliver(), ElementsAre("Flag bus-1: no record"));
}

TEST_F(ARelay, TellsOfALossOfWeightThatLastsAndOfItsEndEvenAfterARestart) {
  for (int hiccup = 0; hiccup < 3; ++hiccup) {
    standings_ = {{.vehicle = kBus, .cause = Cause::kNoDossier}};
    watch(2s);
    standings_ = {{.vehicle = kBus}};
    watch(1s);
  }
  standings_ = {{.vehicle = kBus, .cause = Cause::kBlinded}};
  watch(10s);
  standings_.clear();
  restart();
  watch(10s);
  EXPECT_THAT(deliver(), ElementsAre("Vehicle bus has no weight: blinded"));
  standings_ = {{.vehicle = kBus}};
  watch(10s);
  EXPECT_THAT(deliver(), ElementsAre("Vehicle bus has weight again"));
  EXPECT_EQ(heard_[1]["ends"], heard_[0]["id"]);
}

TEST_F(ARelay, KeepsAlarmsThatCameAndWentWhileTheReceiverWasDown) {
  for (const auto& [state, span] :
       {std::pair{"silent", 2s}, {"up", 5s}, {"silent", 5s}, {"up", 5s}, {"silent", 5s}}) {
    node_state_ = state;
    watch(span);
  }
  EXPECT_THAT(deliver(),
              ElementsAre("Alarm: node_silent n1", "Alarm ended: node_silent n1", "Alarm: node_silent n1"));
  EXPECT_NE(heard_[0]["id"], heard_[2]["id"]);
}

TEST_F(ARelay, EndsNoAlarmWhileThoseWhoWouldTellOfItAreSilent) {
  const auto show = [&](const char* state, bool is_wrong) {
    node_state_ = state;
    clock_offset_ms_ = is_wrong ? 500 : 0;
    regions_[0] = {{"region", "r0"},
                   {"health", "exposed"},
                   {"leader", node_state_ == "silent" ? Json() : Json("n1")},
                   {"alarms", is_wrong ? Json::array({"lost"}) : Json::array()}};
    makes_[0] = {{"make", "acme"}, {"alarm", is_wrong}};
    watch(5s);
    return deliver();
  };
  EXPECT_EQ(show("out", true).size(), 4);
  EXPECT_THAT(show("silent", false), ElementsAre("Alarm: node_silent n1"));
  EXPECT_EQ(show("up", false).size(), 5);
}

TEST_F(ARelay, KeepsNoTraceOfAnErasedVehicleOrOfWhatIsDelivered) {
  const auto has_name = [&] {
    outbox_.reset();
    const bool found = InputFile(path_).read_all(1 << 20).find("bus") != std::string::npos;
    restart();
    return found;
  };
  raise(1);
  watch(1s);
  EXPECT_TRUE(has_name());
  outbox_->remove_about(kBus, now_.wall);
  EXPECT_FALSE(has_name());
  raise(2);
  watch(1s);
  EXPECT_THAT(deliver(), ElementsAre(HasSubstr("bus-2")));
  EXPECT_FALSE(has_name());
}

TEST_F(ARelay, RefusesAStateFileThatIsInUseOrOfAnotherKind) {
  const auto open = [&] { const Outbox second(path_); };
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("another process is using it")));
  outbox_.reset();
  std::ofstream(path_) << "my notes";
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("not a database")));
  EXPECT_EQ(InputFile(path_).read_all(100), "my notes");
  std::filesystem::remove(path_);
  node::Database(path_).execute("CREATE TABLE other (id)");
  EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr("not a state file")));
}

TEST(Webhook, RefusesAnAddressThatCannotBeRight) {
  for (const char* url : {"127.0.0.1/hook", "ftp://127.0.0.1/", "http://", "http://127.0.0.1:99999/",
                          "http://127.0.0.1/a\r\nHost: b", "http://ann:secret@127.0.0.1/"})
    EXPECT_THROW(webhook(url, {}), Error) << url;
  for (const char* url : {"http://127.0.0.1", "https://[::1]:8443/hook?key=1"})
    EXPECT_NO_THROW(webhook(url, {})) << url;
}

}  // namespace
}  // namespace harborline::events
