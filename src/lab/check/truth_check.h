// Holds scenes and reports against what really happened, and follows each lie.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "check/cover_check.h"

namespace harborline::check {

class TruthCheck {
 public:
  TruthCheck(const City& city, SegmentMap& segments, Summary& summary)
      : city_(city), segments_(segments), summary_(summary) {}

  void add(TruthFrame frame);
  void add(const Claims& claims, bool honest);
  void add(const SceneRecord& record, const SceneObjects& shown);

  // Fills in the summary's lies.
  void finish() { summary_.lies = table_of(lies_); }

 private:
  struct Reporter {
    GroupId group{};
    WallTime time;
  };
  // What has become of one true object.
  struct Fate {
    WallTime last_true;
    absl::InlinedVector<Reporter, 3> reporters;  // The few groups whose word lasts longest.
    WallTime last_thinly_reported;
    std::optional<SegmentId> segment;  // Of the scene that last showed it as verified, like the next two.
    ObjectId shown_as{};
    WallTime shown_at;

    std::size_t reporters_since(WallTime time) const;
  };

  void follow(const Lie& lie, WallTime time);
  void note_report(const TrueObject& object, GroupId group, WallTime time);
  void score_object(const Scene& scene, const SceneObjects& shown, const SceneObject& object);
  std::size_t groups_reporting(const SceneObject& object, WallTime time) const;
  void check_borne_out(const Scene& scene, const SceneObject& object, const TrueObject* real);
  void score_lie(const SceneRecord& record, const SceneObjects& shown, const Lie& lie);
  void check_phantom(const Scene& scene, const SceneObjects& shown, const Lie& lie);

  const City& city_;
  SegmentMap& segments_;
  Summary& summary_;
  WallTime time_;
  std::vector<Lie> current_lies_;
  std::deque<Claims> recent_;
  std::vector<std::size_t> error_slots_;  // By true object: where one report's errors last held it.
  std::optional<Snapshot<TrueObject>> objects_;
  absl::flat_hash_map<std::uint32_t, Fate> fates_;
  absl::flat_hash_map<SegmentId, std::vector<const TrueObject*>> well_covered_;
  absl::flat_hash_map<VehicleId, LieSummary> lies_;
};

}  // namespace harborline::check
