#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/crowd.h"
#include "host/door.h"
#include "host/duties.h"
#include "host/feed.h"
#include "host/fleet_clock.h"
#include "host/row_exchange.h"
#include "host/testimony.h"
#include "region/region.h"

namespace harborline::host {

// The parts of a lane that its regions use.
struct Services {
  Context& context;
  replica::Registers& registers;
  Router& router;
  Door& door;
  Feed& feed;
  FleetClock& clock;
  RowExchange& rows;
};

// Takes vehicles' requests to one region, and its frames back to them with their steering.
class Answerer {
 public:
  Answerer(Services services, RegionId id, const City& city)
      : services_(services), id_(id), city_(city), crowd_(services.context) {}

  // Returns the region that the request is for, if it is not this one.
  std::optional<RegionId> serve(region::Region& region, const wire::Request& request, const Caller& caller,
                                Now now);
  void answer(const region::Region& region, const Scene& scene, std::span<const region::Waiter> waiters,
              Now now);
  // They get no answer.
  void abandon(std::span<const region::Waiter> waiters) {
    for (const region::Waiter& waiter : waiters) pending_.erase(waiter.ticket);
  }
  // Decides where vehicles are steered, and tells the spares if they are needed. Each answer does so too.
  void arrange(const region::Region& region, Instant now);
  std::size_t vehicles() const { return crowd_.vehicles(); }
  bool has_crowd() const { return crowd_.gathered(); }
  void on_enlisted(NodeId spare, bool has_room, Instant now) { crowd_.on_enlisted(spare, has_room, now); }
  // A member has restarted, and forgotten the vehicles' keys. Checking them all would slow its takeover.
  void reintroduce_vehicles(Instant now);

 private:
  // A vehicle's way, by its report.
  struct Course {
    WallTime time;
    Vec2 place;
    Vec2 velocity;
    float stray_mps = 0;  // It may also be going so fast in any direction.

    wire::Window window_at(WallTime then, std::uint16_t radius_m) const;
  };
  struct Pending {
    VehicleId vehicle{};
    Caller caller;
    std::uint32_t sequence = 0;
    std::uint32_t route_digest = 0;
    RegionId next{};
    wire::SceneOrder order;
    std::optional<bool> flag_held;
    bool disputes_time = false;
    bool is_carried = false;
    std::optional<Course> course;  // Of one that crops.
    bool wants_turn = false;
    bool has_partial_sector = false;
  };

  // The answers that go through one front, as one frame.
  struct Bundle {
    ReturnPath path;
    std::optional<wire::Acknowledged> held;
    peer::Message message;
    bool with_sigmas = false;
    bool with_borne_out = false;
    wire::GroundOrder ground;
  };

  struct WholeFrame {
    FrameNumber frame{};
    Instant sent;
  };

  struct Observation {
    Now now;  // By which to take the report's age.
    bool disputes_time = false;
  };

  Observation observe_time(const region::Region& region, const wire::Request& request,
                           const Testimony& testimony, const Caller& caller, Now now);
  std::optional<Course> course_of(const wire::Request& request) const;
  std::optional<wire::Steering> challenge(Pending pending, Instant now);
  std::optional<wire::Steering> steering_for(const Pending& pending, Instant now) const;
  std::optional<wire::Acknowledged> base_for(const Bundle& bundle, const Scene& scene, Instant now);
  Bundle& bundle_of(const Caller& caller, SegmentId segment);

  Services services_;
  RegionId id_;
  const City& city_;
  Crowd crowd_;
  Duties duties_;
  std::vector<Bundle> bundles_;
  std::map<std::pair<NodeId, SegmentId>, WholeFrame> whole_frames_;  // The last to each front.
  absl::flat_hash_map<region::Ticket, Pending> pending_;
  std::uint64_t tickets_issued_ = 0;
  Instant reintroducing_until_;
};

}  // namespace harborline::host
