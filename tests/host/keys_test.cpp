// A leader checks keys itself, since the node that passes something on may have missed a revocation.
#include "host/host.h"
#include "schema/message.h"
#include "tests/cluster/sample.h"

namespace harborline::host {
namespace {

constexpr wire::PublicKey kOldKey{1};
constexpr wire::PublicKey kNewKey{2};
constexpr VehicleId kBus{7};

// A cluster's only node, whose disk syncs at once. Its messages to itself wait until it is next run.
class Keys : public testing::Test, Driver {
 protected:
  Keys() {
    listing.operators.push_back({"maria", kOldKey});
    const std::vector members{NodeId{0}};
    host_.emplace(std::make_shared<cluster::Cluster>(listing), NodeId{0}, cluster::sample_key(0), Lane{},
                  std::vector{replica::genesis(RegionId{0}, members), replica::genesis(RegionId{1}, members)},
                  static_cast<Driver&>(*this), now_);
    run();
  }

  void publish() { host_->on_cluster(std::make_shared<cluster::Cluster>(listing), now_); }
  void inquire() { host_->on_request({}, "maria", {1, AskDossier{kBus}}, now_); }

  void relay_report(const wire::PublicKey& key) {
    PendingReport report{.request = {.sender = {.vehicle = kBus}, .sent = now_.wall}};
    report.request.report = {.measured = now_.wall, .position = listing.city->plane().to_lat_lon({-250, 0})};
    report.caller = {.path = {.node = NodeId{1}, .key = key}, .arrived = now_.mono};
    const Bytes message = schema::serialize(report_message(report, false, std::nullopt, now_.mono));
    host_->on_message(NodeId{1}, RegionId{0}, message, now_);
  }

  // Whether an operator, or a vehicle through another node, gets an answer in the next second.
  bool run() {
    answered_ = false;
    for (int step = 0; step < 100; ++step, now_.mono += 10ms, now_.wall += 10ms) {
      for (const auto& [region, message] : std::exchange(own_mail_, {}))
        host_->on_message(NodeId{0}, region, message, now_);
      host_->work(now_);
      while (unsynced_) host_->on_synced(*std::exchange(unsynced_, std::nullopt), now_);
    }
    return answered_;
  }

  cluster::Cluster listing = cluster::sample_cluster(1);
  bool newer_file_is_coming = false;

 private:
  void send_datagrams(const Endpoint&, ByteView) override {}
  void send_message(NodeId to, RegionId region, ByteView message, Delivery) override {
    if (to == NodeId{0}) own_mail_.emplace_back(region, Bytes(message.begin(), message.end()));
    answered_ |= to != NodeId{0};
  }
  void send_reply(SessionId, ByteView, Delivery) override { answered_ = true; }
  void write(replica::DiskWrite write) override { unsynced_ = write.id; }
  std::uint64_t random() override { return ++draws_; }
  void log(std::string_view) override {}
  bool awaits_cluster_file() const override { return newer_file_is_coming; }

  Now now_{Instant{1h}, WallTime{500'000h}};
  std::vector<std::pair<RegionId, Bytes>> own_mail_;
  std::optional<replica::WriteId> unsynced_;
  std::uint64_t draws_ = 0;
  bool answered_ = false;
  std::optional<Host> host_;
};

TEST_F(Keys, AnInquiryIsDroppedIfItsOperatorIsRevokedWhileItIsOnItsWay) {
  inquire();
  EXPECT_TRUE(run());
  inquire();
  listing.operators = {{"maria", kNewKey}};  // The name alone does not do.
  publish();
  EXPECT_FALSE(run());
}

TEST_F(Keys, NoInquiryIsTakenWhileAPeerHasANewerClusterFile) {
  newer_file_is_coming = true;
  inquire();
  EXPECT_FALSE(run());
  newer_file_is_coming = false;
  inquire();
  EXPECT_TRUE(run());
}

TEST_F(Keys, ARelayedReportIsAnsweredOnlyForAKeyThatIsNotRevoked) {
  listing.sole_keys[kBus] = kNewKey;
  publish();
  relay_report(kOldKey);
  EXPECT_FALSE(run());
  relay_report(kNewKey);
  EXPECT_TRUE(run());
}

}  // namespace
}  // namespace harborline::host
