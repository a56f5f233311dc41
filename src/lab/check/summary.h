// All that a verdict needs of a run, or of one shard of it. It grows with the vehicles and the seconds, and
// never with the records.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "check/breach.h"
#include "check/shared_key_sample.h"
#include "check/statistics.h"
#include "check/table.h"
#include "model/records.h"
#include "model/truth.h"

namespace harborline::check {

struct Options {
  // The log is of a running cluster, where a report may be lost and the feed may have holes.
  bool live = false;
  // False skips the checks that compare the times of day of scenes.
  bool clocks_right = true;
  // An operator cleared these vehicles' flags during the run.
  std::vector<VehicleId> cleared;

  bool was_cleared(VehicleId vehicle) const { return std::ranges::count(cleared, vehicle) > 0; }
  void fields(auto& io) { io(live, clocks_right, cleared); }
};

struct Period {
  WallTime from;
  WallTime to;

  void fields(auto& io) { io(from, to); }
};

enum class Role : std::uint8_t { kUnknown, kHonest, kLiar, kLast = kLiar };

// Entries of scenes that have null trust, by their causes' numbers.
struct Withheld {
  std::array<std::uint64_t, kCauseNames.size()> by_cause{};

  std::uint64_t total() const;
  void merge(const Withheld& other);
  void fields(auto& io) { io(by_cause); }
};

// Each field is an extreme or a sum, so the order of the records doesn't matter.
struct VehicleSummary {
  Role role = Role::kUnknown;
  std::optional<Period> seen;
  std::uint32_t scenes = 0;
  Withheld withheld;
  std::optional<WallTime> last_weighted;
  std::optional<WallTime> first_down_weighted;
  std::optional<WallTime> first_flagged;
  std::optional<FlagKind> flag_kind;
  std::uint64_t last_unflagged_version = 0;
  std::optional<std::uint64_t> first_flagged_version;
  bool thinned = false;
  bool held = false;                     // One of its flags has waited for an operator.
  std::uint32_t last_serial = 0;         // Of its flags.
  std::optional<WallTime> first_closed;  // A flag was cleared or worked off.
  std::optional<WallTime> first_fall;    // Its count of flags fell.
  std::optional<WallTime> first_short;   // It had fewer flags than the log had left open.

  void merge(const VehicleSummary& other);
  void fields(auto& io) {
    io(role, seen, scenes, withheld, last_weighted, first_down_weighted, first_flagged, flag_kind,
       last_unflagged_version, first_flagged_version, thinned, held, last_serial, first_closed, first_fall,
       first_short);
  }
};

struct LieSummary {
  LieKind kind{};
  ObjectClass target{};
  std::string script;
  WallTime start;
  Share active;  // Of its witnessed steps.
  std::vector<Period> witnessed;
  // Of the scenes made while it was witnessed: those that showed the real object at all, and as verified.
  Share shown;
  Share verified;
  Errors error_once_caught;  // Of that object's position.

  void fields(auto& io) {
    io(kind, target, script, start, active, witnessed, shown, verified, error_once_caught);
  }
};

struct Responsiveness {
  Latencies<32> latencies;
  Share fresh;
  Duration longest_gap{};
  WallTime longest_gap_ended;
  // Among the vehicles that report at 10 Hz. At 1 Hz, a single lost answer is a gap of over a second.
  Duration gap_at_10_hz{};

  void merge(const Responsiveness& other);
  void fields(auto& io) { io(latencies, fresh, longest_gap, longest_gap_ended, gap_at_10_hz); }
};

// The reports of one second. Coarse buckets keep a ten-minute summary small.
struct SecondOfLatency {
  Latencies<6> city;
  Latencies<6> hot;
  std::uint32_t not_fresh = 0;
  Duration longest_gap{};  // Of those that these reports ended or drew out.
  Duration gap_at_10_hz{};

  void merge(const SecondOfLatency& other);
  void fields(auto& io) { io(city, hot, not_fresh, longest_gap, gap_at_10_hz); }
};

struct Accuracy {
  Errors fused;            // Of each true object's nearest in a scene, refuted objects apart.
  Errors single;           // The same in each honest report.
  Share id_kept;           // By a verified object, from one scene of a segment to the next.
  Share covered_verified;  // Of true objects that three independent vehicles have gone on reporting.
  Share verified_unreal;   // Of verified objects: those with no true object near.
  Share verified_lone;     // Of verified objects: those that only one vehicle has reported of late.
  Share surplus;  // Of objects not refuted: second copies and ghosts, which are no true object's nearest.
  Share real_refuted;     // Of true objects shown: those shown only as refuted.
  Share people_refuted;   // The same of pedestrians.
  Share on_clear_ground;  // Of true objects, in scenes that have ground.
  Share people_on_clear_ground;
  Share reported_shown;    // Of reported objects.
  Share reports_examined;  // Of the recording's reports: those whose objects were looked for.
  // Scenes with a verified phantom that is no breach, since three groups list it: of liars alone, or with
  // honest ones that have a ghost on its spot.
  std::uint64_t colluders_phantoms_verified = 0;
  std::uint64_t seconded_phantoms_verified = 0;
  // Rises of a trust that fell in an unbroken, witnessed lie, which are no breach: it had fallen only a
  // little, or the lie was about another object.
  std::uint64_t liars_trust_rises = 0;
  // Sightings that no scene of a live log has, and that may have come and gone in a hole of it.
  std::uint64_t sightings_in_holes = 0;

  bool examined_too_little() const { return 2 * reports_examined.hits < reports_examined.total; }
  void merge(const Accuracy& other);
  void fields(auto& io) {
    io(fused, single, id_kept, covered_verified, verified_unreal, verified_lone, surplus, real_refuted,
       people_refuted, reported_shown, reports_examined, colluders_phantoms_verified,
       seconded_phantoms_verified, liars_trust_rises, sightings_in_holes, on_clear_ground,
       people_on_clear_ground);
  }
};

struct LoadSummary {
  std::uint64_t records = 0;
  std::uint64_t pairs = 0;
  std::uint64_t sums = 0;
  std::uint64_t second_tier = 0;
  std::uint64_t refused = 0;
  std::uint32_t most_pairs = 0;
  std::uint32_t most_sums = 0;
  std::uint32_t most_second_tier = 0;

  void merge(const LoadSummary& other);
  void fields(auto& io) {
    io(records, pairs, sums, second_tier, refused, most_pairs, most_sums, most_second_tier);
  }
};

struct Summary {
  Options options;
  std::uint64_t scenes = 0;
  std::uint64_t degraded_scenes = 0;
  std::uint64_t truncated_scenes = 0;
  Share truncated_when_warm;  // Of the scenes after a warm-up, if there was one.
  std::uint64_t flags = 0;
  Breaches breaches;  // Those seen in single records or their neighbours. The verdict adds the rest.
  Table<VehicleId, VehicleSummary> vehicles;
  Table<VehicleId, LieSummary> lies;
  Table<VehicleId, std::string> names;
  Responsiveness city;  // Without the hot spot.
  Responsiveness hot;
  Table<std::int64_t, SecondOfLatency> seconds;  // By Unix second.
  Accuracy accuracy;
  LoadSummary load;
  SharedKeySample frame_digests;
  SharedKeySample stamps;

  // Adds another shard of the same run.
  void merge(const Summary& other);
  std::string name_of(VehicleId vehicle) const;

  void fields(auto& io) {
    io(options, scenes, degraded_scenes, truncated_scenes, truncated_when_warm, flags, breaches, vehicles,
       lies, names, city, hot, seconds, accuracy, load, frame_digests, stamps);
  }
};

template <class T>
void keep_least(std::optional<T>& kept, const std::optional<T>& offered) {
  if (offered && (!kept || *offered < *kept)) kept = offered;
}

void write_summary(const std::filesystem::path& path, const Summary& summary);
// Throws Error if the file is not a whole summary of this version.
Summary read_summary(const std::filesystem::path& path);

}  // namespace harborline::check
