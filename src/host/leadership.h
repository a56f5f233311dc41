#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/backlog.h"
#include "host/feed.h"
#include "host/relays.h"
#include "region/region.h"

namespace harborline::host {

// One region that this lane leads, for one epoch and one map. It joins the region to its register and to the
// world.
class Leadership : private region::Outlet {
 public:
  struct Services {
    Context& context;
    replica::Registers& registers;
    Router& router;
    Door& door;
    Feed& feed;
    std::vector<Relays::Kept>& misdirected;  // Takes the reports that turn out to be for another region.
  };

  // Throws Error if the region's state can't be read.
  Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, Now now);

  void take(const wire::Request& request, const Caller& caller, Now now);
  void take(RegionId from, region::Message message, Now now);
  // Taken, and not yet fused.
  std::span<const Backlog::Report> unserved() const { return backlog_.reports(); }
  // Acts on a commit that has completed.
  void follow_register(Now now);
  Instant work(Now now);
  void publish_stored_flags(std::optional<SessionId> only);

  Epoch epoch() const { return epoch_; }
  region::Region& region() { return region_; }

 private:
  struct Pending {
    VehicleId vehicle{};
    ReturnPath path;
    std::uint32_t sequence = 0;
    std::uint32_t route_digest = 0;
    RegionId next{};
    std::optional<wire::Acknowledged> acknowledged;
  };

  void drain(Now now);
  void serve(const wire::Request& request, const Caller& caller, Now now);
  void answer_now(const Scene& scene, std::span<const region::Waiter> waiters, Now now);

  void answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) override;
  void send(RegionId to, region::Message message, Now now) override;
  bool watched() const override { return services_.feed.wants_scenes(id_); }
  void publish(const Record& record) override { services_.feed.publish(id_, record); }
  void settle(region::Finding finding) override;

  Services services_;
  RegionId id_;
  Epoch epoch_;
  std::shared_ptr<const City> city_;
  trust::SensorModel model_;
  region::Region region_;
  Backlog backlog_;
  Instant next_drain_;
  std::vector<std::pair<Scene, std::vector<region::Waiter>>> held_frames_, proposed_frames_;
  bool commit_pending_ = false;
  std::map<SegmentId, wire::SceneEncoder> encoders_;
  absl::flat_hash_map<region::Ticket, Pending> pending_;
  std::uint64_t tickets_issued_ = 0;
};

}  // namespace harborline::host
