// Promise 3: holds scenes against their own counts of witnesses, and against the reports behind them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>

#include "check/claims.h"
#include "check/segment_map.h"
#include "check/snapshot.h"
#include "check/summary.h"
#include "city/city.h"

namespace harborline::check {

using SceneObjects = Snapshot<SceneObject>;

// An object this near stands for the reported one. It is the bound of docs/architecture.md.
inline constexpr float kShownGateM = 3.6F;
// A report may bear on scenes for this long: a vote's life, and a live report's way to the service.
inline constexpr Duration kBearsOutFor = 700ms;

// Whether a place is within `gate_m` of the object's centre or close to its box. A long vehicle may be
// reported by one end.
bool stands_for(const SceneObject& object, Vec2 centre, Vec2 place, float gate_m);

// One of several checks that are all given everything. Each answers for some of the vehicles and segments.
struct Part {
  std::size_t number = 0;
  std::size_t count = 1;

  bool has(auto id) const { return raw(id) % count == number; }
};

class CoverCheck {
 public:
  CoverCheck(const City& city, Options options, Part part)
      : city_(city), part_(part), summary_{.options = std::move(options)} {}

  void add(const SceneRecord& record, std::shared_ptr<const SceneObjects> objects);
  void add(const std::shared_ptr<const Claims>& shared);
  void add(const DeliveryRecord& delivery);
  // Looks for the objects of each report whose scenes should all have come by `time`.
  void advance_to(WallTime time);
  // Call it last. It blames the log for the reports that it doesn't account for.
  const Summary& finish();

 private:
  struct Shown {
    std::shared_ptr<const SceneObjects> objects;
    std::vector<VehicleId> vehicles;  // Sorted.
    bool truncated = false;
    bool stale = false;  // Its clock may be wrong, so its date doesn't show that it followed a report.
    FrameNumber frame{};
  };
  struct Standpoint {
    GroupId group{};
    WallTime measured;
    WallTime arrives;
    Vec2 position;
    float reach_m = 0;
    float slack_m = 0;  // For how far it and an object can have moved since it last covered the object.
    // Where it lately was, if it has leapt from there. Two cars may report under one identity, by turns.
    std::optional<Vec2> leapt_from;
    WallTime leapt_at;

    bool reaches(Vec2 place) const;
  };
  // A vehicle's timely reports that no scene listed it for.
  struct Unlisted {
    WallTime first;
    WallTime last;
    std::uint64_t reports = 0;
  };
  struct Listed {
    GroupId group{};
    bool weighted = false;
    const Standpoint* standpoint = nullptr;  // With none, it may be anywhere.
  };

  static int possible_witnesses(const SceneObject& object, std::span<const Listed> by_group);
  bool lapses_in_a_hole(const Claims& claims, const DeliveryRecord& answer, Vec2 place) const;
  void check_shown(const Claims& claims, const DeliveryRecord* answer, Vec2 place, ObjectClass kind);
  void check_scene_followed(const Claims& claims);
  void check_thin_cover(const SceneRecord& record);
  const DeliveryRecord* answer_to(const Claims& claims) const;
  std::optional<bool> shows(const Claims& claims, const DeliveryRecord* answer, Vec2 place,
                            ObjectClass kind) const;

  const City& city_;
  Part part_;
  mutable SegmentMap segments_{city_};
  Summary summary_;
  absl::flat_hash_map<SegmentId, std::deque<Shown>> recent_;
  absl::flat_hash_map<VehicleId, Standpoint> standpoints_;
  absl::flat_hash_map<VehicleId, WallTime> last_listed_;
  absl::flat_hash_map<VehicleId, std::deque<DeliveryRecord>> answers_;  // The latest that came in time.
  absl::flat_hash_map<VehicleId, WallTime> last_delivered_;
  std::map<VehicleId, Unlisted> unlisted_;
  std::deque<std::shared_ptr<const Claims>> awaited_;
};

}  // namespace harborline::check
