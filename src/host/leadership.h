#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/door.h"
#include "host/feed.h"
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
  };

  // Throws Error if the region's state can't be read.
  Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, Now now);

  // Returns the region that the request is for, if it is not this one.
  std::optional<RegionId> serve(const wire::Request& request, const Caller& caller, Now now);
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
  bool commit_pending_ = false;
  std::map<SegmentId, wire::SceneEncoder> encoders_;
  absl::flat_hash_map<region::Ticket, Pending> pending_;
  std::uint64_t tickets_issued_ = 0;
};

}  // namespace harborline::host
