// Holds scenes and reports against what really happened, and follows each lie.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "check/cover_check.h"

namespace harborline::check {

class TruthCheck {
 public:
  struct Matches {
    const TrueObject* sender = nullptr;
    absl::InlinedVector<std::pair<std::uint32_t, float>, 64> objects;  // A true one, and the squared error.
  };

  explicit TruthCheck(const City& city) : city_(city) {}

  void add(TruthFrame frame);
  // What a report's sender and objects really are, as of the last frame. Many threads may ask at once.
  Matches match(const Claims& claims) const;
  void add(const std::shared_ptr<const Claims>& shared, bool honest, const Matches& matches);
  void add(const SceneRecord& record, const SceneObjects& shown);

  // Call it last.
  const Summary& finish() {
    summary_.lies = table_of(lies_);
    return summary_;
  }

 private:
  using Groups = absl::InlinedVector<GroupId, 3>;

  struct Reporter {
    GroupId group{};
    WallTime time;
  };
  // What has become of one true object.
  struct Fate {
    std::uint32_t id = 0;
    absl::InlinedVector<Reporter, 3> reporters;  // The few groups whose word lasts longest.
    WallTime last_thinly_reported;
    std::optional<SegmentId> segment;  // Of the scene that last showed it as verified, like the next two.
    ObjectId shown_as{};
    WallTime shown_at;

    std::size_t reporters_since(WallTime time) const;
  };

  // What a search of recent reports needs in order to pass one over, side by side in memory.
  struct Recent {
    Vec2 position;
    float farthest_m = 0;
    WallTime measured;
    WallTime arrives;
    std::shared_ptr<const Claims> claims;
  };

  // A lie that has been told, before witnesses, in every step of late.
  struct Steady {
    std::optional<std::uint32_t> object;
    std::optional<Stamp> latest;  // Of its liar's in that time.
    bool has_fallen = false;
    // Since it was first about this object.
    bool has_stamp = false;
    bool has_cost_trust = false;
  };

  Fate& fate_of(const TrueObject& object) { return fates_[&object - first_object_]; }
  void follow(const Lie& lie, WallTime time);
  void note_report(const TrueObject& object, GroupId group, WallTime time);
  void score_object(const Scene& scene, const SceneObjects& shown, const SceneObject& object);
  std::size_t groups_reporting(const SceneObject& object, WallTime time) const;
  void check_borne_out(const Scene& scene, const SceneObject& object, const TrueObject* real);
  void check_trust(const SceneRecord& record);
  void score_lie(const SceneRecord& record, const SceneObjects& shown, const Lie& lie);
  Groups groups_telling(const Lie& lie) const;
  void add_honest_listers(const SceneObject& object, WallTime time, Groups& groups) const;
  void check_phantom(const Scene& scene, const SceneObjects& shown, const Lie& lie);

  const City& city_;
  SegmentMap segments_{city_};
  Summary summary_;
  WallTime time_;
  std::vector<Lie> current_lies_;
  std::deque<Recent> recent_;
  std::vector<std::size_t> error_slots_;  // By true object: where one report's errors last held it.
  std::optional<Snapshot<TrueObject>> objects_;
  const TrueObject* first_object_ = nullptr;
  std::vector<Fate> fates_;  // By true object, of the last frame that had any.
  absl::flat_hash_map<SegmentId, std::vector<const TrueObject*>> well_covered_;
  absl::flat_hash_map<VehicleId, LieSummary> lies_;
  absl::flat_hash_map<VehicleId, Steady> steady_;
  absl::flat_hash_map<VehicleId, GroupId> liars_groups_;
};

}  // namespace harborline::check
