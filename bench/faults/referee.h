#pragma once

#include "bench/faults/convoy.h"
#include "bench/faults/ledger.h"
#include "bench/faults/tracers.h"
#include "city/city.h"
#include "host/operator_messages.h"
#include "wire/frame.h"

namespace harborline::faults {

// Checks all that leaves the service, on the operator feed and through vehicles' clients, against the
// promises and against what is committed.
class Referee {
 public:
  Referee(World& world, const City& city, Ledger& ledger, const Convoy& convoy, VehicleId liar)
      : tracers(world, city), world_(world), city_(city), ledger_(ledger), convoy_(convoy), liar_(liar) {}

  void on_reply(int machine, ByteView reply);
  // The operator's next question is about this vehicle. Returns the id to ask it under.
  std::uint64_t asking_about(VehicleId vehicle, bool is_order);
  int orders_confirmed() const { return orders_confirmed_; }
  // When a frame left a machine, for the feed or for a vehicle.
  struct Sending {
    Duration time{};
    int machine = 0;
  };
  // A vehicle's application read the frame just now.
  void on_read(const wire::FrameHead& frame, bool stale, Sending sending);

  // When a scene last gave the vehicle a weight, high or low.
  Duration last_weighed(VehicleId vehicle) const;
  // When a flag of the liar's was first published.
  std::optional<Duration> caught_at() const { return caught_at_; }
  // The furthest that any scene's time has been from the truth, since the last call.
  Duration take_worst_misdating() { return std::exchange(worst_misdating_, {}); }
  // The same for scenes that are not marked stale, on the feed or as a vehicle reads them.
  Duration take_worst_fresh_misdating() { return std::exchange(worst_fresh_misdating_, {}); }
  // The furthest that such a scene has shown a truck from its place.
  float take_worst_misplacement_m() { return std::exchange(worst_misplacement_m_, 0); }
  // The same over the whole run, but for what a truncated scene shows at the prior.
  float worst_unexcused_misplacement_m() const { return worst_unexcused_misplacement_m_; }

  // From then on no scene may give the liar weight, whatever has been lost.
  void bar_liar_from(Duration time) { liar_barred_from_ = time; }

  Tracers tracers;

 private:
  struct Truck {
    FrameNumber frame{};
    Duration seen{};
    float existence = 0;
    Duration shown{};
  };

  struct Stream {
    std::map<FrameNumber, Sending> published;
    std::map<int, FrameNumber> last_by_machine;
    std::map<FrameNumber, std::uint32_t> digests;
    std::map<VehicleId, std::map<FrameNumber, std::uint64_t>> versions;
    std::optional<Truck> truck;
  };

  struct Flagging {
    Duration published{};
    std::uint64_t version = 0;  // The first that counts the flag.
  };

  struct Question {
    VehicleId vehicle{};
    bool is_order = false;
  };

  void on_scene(int machine, const SceneRecord& record);
  void on_flag(const FlagRecord& flag);
  void on_dossier(Question question, const host::DossierReply& reply);
  void check_marks(const Scene& scene) const;
  void measure_errors(const SceneRecord& record);
  void check_objects(const Scene& scene, Stream& stream);
  void check_belief(SegmentId segment, Truck truck, std::optional<Truck>& last);
  void check_stamp(VehicleId vehicle, const Stamp& stamp, const Scene& scene, Stream& stream) const;
  void check_against_ledger(VehicleId vehicle, const Stamp& stamp, SegmentId segment) const;
  void check_liars_trust(const Stamp& stamp);

  World& world_;
  const City& city_;
  Ledger& ledger_;
  const Convoy& convoy_;
  VehicleId liar_;
  std::map<SegmentId, Stream> streams_;
  std::map<RegionId, std::optional<Truck>> region_trucks_;
  std::map<std::uint32_t, Flagging> flags_;  // The liar's, by serial.
  std::map<VehicleId, Duration> last_weighed_;
  std::optional<Duration> caught_at_;
  std::uint64_t liars_version_ = 0;  // The newest that a scene has shown.
  Duration liar_barred_from_ = Duration::max();
  float liars_peak_ = 0;
  std::optional<float> liars_low_;  // Since its trust began to fall.
  Duration worst_misdating_{};
  Duration worst_fresh_misdating_{};
  float worst_misplacement_m_ = 0;
  float worst_unexcused_misplacement_m_ = 0;
  std::vector<Question> asked_about_;
  int orders_confirmed_ = 0;
};

}  // namespace harborline::faults
