#pragma once

#include <memory>

#include "base/bytes.h"
#include "city/city.h"
#include "fusion/inheritance.h"
#include "model/evidence.h"
#include "model/report.h"
#include "trust/examiner.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// A report that its region has accepted: well formed, on the map, and newer than the vehicle's last.
struct Arrival {
  const Identity& sender;
  const Report& report;
  Vec2 position;     // report.position on the plane.
  Instant measured;  // report.measured on the region's monotonic time line, and never after `now`.
};

struct Judgement {
  // The stamp that the report carries: the one passed in, or nothing if the vehicle has lost its position.
  std::optional<Stamp> stamp;
  // Raised just now. The region fills in their time of day, and publishes them once they are committed.
  std::vector<FlagEvidence> flags;
  std::vector<FlagEvent>
      events;  // Flags that a rule has held or worked off, to be dated and published likewise.
};

struct Load {
  std::uint32_t pairs = 0;
  std::uint32_t sums = 0;
  std::uint32_t second_tier = 0;
};

// Where the sightings of a view are.
enum class Placing : std::uint8_t { kAligned, kAsReported };

// Fusion and both tiers of trust for one region: no I/O, no clock, and the same calls give the same results.
//
// A vehicle's weight is the stamp passed in with its report, which is committed and never the dossier's own.
class Engine {
 public:
  Engine(const City& city, RegionId region, const SensorModel& model);
  // For benchmarks and calibration, which put another judgement in place of the two tiers.
  Engine(const City& city, RegionId region, const SensorModel& model, std::unique_ptr<Examiner> examiner);
  ~Engine();

  // Starts to fetch what is known of a vehicle whose report or view is about to be fused.
  void expect(VehicleId vehicle) const;
  // Fuses a report from a vehicle whose dossier is held here, and judges it.
  Judgement judge(const Arrival& arrival, const Stamp& committed, Dossier& dossier, Instant now);
  // Fuses a report that nobody here can judge. It has no weight, and its objects still show.
  void fuse_unjudged(const Arrival& arrival, Instant now);

  // How far from the vehicle the latest of those two calls says anything.
  float last_reach_m() const;
  // Appends the part of that report that falls in `area`, as a view for a neighbour. False if none does.
  bool write_last_view(const Area& area, Bytes& out) const;
  // The same for only those of its sightings that alignment moved far, each where it was reported.
  bool write_last_moved(const Area& area, Bytes& out) const;
  // Fuses a neighbour's view. It replaces the vehicle's last, even one of the same instant. False if
  // malformed.
  bool fuse_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured,
                 const std::optional<Stamp>& committed, Instant now);
  // Sees that the next scenes show the sightings of a view that casts no votes.
  void show_view(ByteView view, Placing placing, Instant measured, Instant now);

  // Changes the weight of the vehicle's current report, if it has any, without waiting for its next.
  void restamp(VehicleId vehicle, const Stamp& committed);
  // The vehicle's current report stops counting at this instant, if it hasn't before.
  void expire_by(VehicleId vehicle, Instant latest);
  // The dossier is leaving. Unties its pairs from this region's tracks, and drops what is kept beside it.
  void close(VehicleId vehicle, Dossier& dossier, Instant now);

  // The segment's objects at `now`, in rising order of id, with their committed existence. With `degraded`,
  // all are unverified. False if overload left any out.
  bool cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects);
  // The vehicles whose current reports bear on the segment's scene.
  void contributors(SegmentId segment, Instant now, std::vector<Contributor>& out) const;

  // Housekeeping, about every 100 ms, whether or not commits succeed.
  Load end_round(Instant now);
  // The vehicles may be reporting to another node, so their silence says nothing of the tracks.
  void note_outage(Instant now);

  // Sets aside the existence beliefs for the next commit. At most one commit is pending, and commits may come
  // more often than rounds. Appends the tracks to `out`, unless that is null.
  void prepare_commit(Instant now, Bytes* out);
  // What prepare_commit set aside is now safe to use.
  void committed();
  // Adopts the tracks that an earlier leader saved, as committed. `age` is a guess. False if malformed.
  bool restore(ByteView saved, Duration age, Instant now);
  const fusion::Inheritance& inheritance() const;
  // What the region has learnt of views that are partly blocked. It is restored after the tracks.
  Bytes save_ladders() const;
  bool restore_ladders(ByteView saved);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harborline::trust
