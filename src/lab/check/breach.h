// The ways in which a log can break the five promises.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::check {

enum class Breach : std::uint8_t {
  kSegmentFrameOrder,
  kVehicleFrameOrder,
  kOneNumberTwoScenes,
  kOneVersionTwoStamps,
  kVersionFell,
  kFlagsFell,
  kFlaggedYetTrusted,
  kOldWeight,
  kTrustRose,
  kObjectMissing,
  kThinCoverDecided,
  kPhantomVerified,
  kFalseGround,
  kLateAsFresh,
  kLiarNotCaught,
  kFalseFlags,
  kHonestUnweighed,
  kLast = kHonestUnweighed,
};

struct BreachKind {
  int promise = 0;
  std::string_view name;
  std::string_view meaning;
};

inline constexpr std::array<BreachKind, static_cast<std::size_t>(Breach::kLast) + 1> kBreachKinds{{
    {1, "segment_frame_order", "a segment's frame numbers fell"},
    {1, "vehicle_frame_order", "a vehicle was given frames out of order"},
    {1, "one_number_two_scenes", "one frame number named two scenes"},
    {2, "one_version_two_stamps", "one version of a dossier had two trusts or counts of flags"},
    {2, "version_fell", "a dossier went back to an older version"},
    {2, "flags_fell", "a vehicle lost a flag that was neither cleared nor worked off"},
    {2, "flagged_yet_trusted", "a flagged vehicle was not down-weighted"},
    {2, "old_weight", "a vehicle had its old weight 300 ms after a flag"},
    {2, "trust_rose", "a liar regained trust that it had lost in a steady, witnessed lie"},
    {3, "object_missing", "a reported object was missing from the scene"},
    {3, "thin_cover_decided", "a thinly covered object was not marked unverified"},
    {3, "phantom_verified", "the phantom of one or two liars was verified"},
    {3, "false_ground", "a scene's ground contradicted its marks, its vehicles or its objects"},
    {4, "late_as_fresh", "a scene later than 150 ms was delivered as fresh"},
    {5, "liar_not_caught", "over 1% of hidden trucks and phantom pedestrians went 3 s uncaught"},
    {5, "false_flags", "2% or more of honest vehicles were flagged or down-weighted"},
    {5, "honest_unweighed", "honest vehicles had null trust for a fifth of the time or more"},
}};

inline constexpr std::array<std::string_view, 5> kPromises{
    "frame numbers only increase", "trust and flags survive", "nothing is silently trusted or dropped",
    "late scenes are marked stale", "liars are caught and honest vehicles are not"};

// Where to look in the log.
struct Instance {
  WallTime time;
  std::optional<VehicleId> vehicle;
  std::string detail;

  void fields(auto& io) { io(time, vehicle, detail); }
};

class Breaches {
 public:
  static constexpr std::size_t kMaxInstances = 5;

  struct Tally {
    std::uint64_t count = 0;
    std::vector<Instance> instances;

    void fields(auto& io) { io(count, instances); }
  };

  void add(Breach kind, Instance instance);
  void merge(const Breaches& other);

  const Tally& operator[](Breach kind) const { return tallies_.at(raw(kind)); }
  std::uint64_t of_promise(int promise) const;
  bool any() const;

  void fields(auto& io) { io(tallies_); }

 private:
  std::array<Tally, kBreachKinds.size()> tallies_;
};

}  // namespace harborline::check
