#pragma once

#include "host/host.h"
#include "tests/cluster/sample.h"

namespace harborline::host {

// A cluster's only node, whose disk syncs at once.
class LoneNode final : Driver {
 public:
  explicit LoneNode(std::vector<replica::StoredReplica> disk)
      : host_(std::make_shared<cluster::Cluster>(cluster::sample_cluster(1)), NodeId{0},
              cluster::sample_key(0), {}, std::move(disk), *this, now_) {}

  void run(Duration span) {
    for (const Instant end = now_.mono + span; now_.mono < end; now_.mono += 10ms) {
      host_.work(now_);
      while (unsynced_) host_.on_synced(*std::exchange(unsynced_, std::nullopt), now_);
    }
  }
  void ask(decltype(OperatorRequest::body) body) {
    host_.on_request({}, "admin", {1, std::move(body)}, now_);
  }

  std::vector<ReplyBody> replies;

 private:
  void send_datagrams(const Endpoint&, ByteView) override {}
  void send_message(NodeId, RegionId, ByteView, Delivery) override {}
  void send_reply(SessionId, ByteView reply, Delivery) override {
    replies.push_back(parse_reply(reply).value().body);
  }
  void write(replica::DiskWrite write) override { unsynced_ = write.id; }
  std::uint64_t random() override { return ++draws_; }
  void log(std::string_view) override {}

  Now now_{Instant{1h}, {}};
  std::optional<replica::WriteId> unsynced_;
  std::uint64_t draws_ = 0;
  Host host_;
};

}  // namespace harborline::host
