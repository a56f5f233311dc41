#pragma once

#include "bench/faults/convoy.h"
#include "bench/faults/network.h"
#include "bench/faults/referee.h"
#include "client/core.h"
#include "sim/thinner.h"

namespace harborline::faults {

// One car of the convoy: the real client core, and an application that reports and reads scenes.
class Vehicle final : public Station, client::Driver {
 public:
  struct Ties {
    World& world;
    Network& network;
    Convoy& convoy;
    Referee& referee;
  };

  // What became of its reports.
  struct Outcomes {
    int fresh = 0;
    int degraded = 0;  // In time.
    int missed = 0;
    int whole = 0;  // Scenes delivered, by whether they were marked truncated.
    int truncated = 0;
  };

  Vehicle(Ties ties, int car, const wire::Credentials& credentials);

  // Another enrolled vehicle takes this one's place in the convoy.
  void become(const wire::Credentials& credentials);
  void fall_silent(Duration span) { silent_until_ = std::max(silent_until_, ties_.world.now() + span); }
  void pause(Duration span) { paused_until_ = std::max(paused_until_, ties_.world.now() + span); }
  void set_clock_error(Duration error) { clocks_.error = error; }

  VehicleId id() const { return id_; }
  Duration report_gap() const { return report_gap_; }
  bool is_thinned() const { return thinner_.has_value(); }
  // When its application last read a fresh scene that was not degraded.
  Duration last_served() const { return last_served_; }
  // Since the last call.
  Outcomes take_outcomes() { return std::exchange(outcomes_, {}); }

 private:
  void on_datagram(int from, Bytes datagram) override;
  void send(const Endpoint& to, ByteView datagram) override;
  std::uint64_t random() override { return ties_.world.machines.random(); }
  void deliver(const client::Delivered& scene) override;
  void settle(const DeliveryRecord& record) override;
  void refused(Refusal cause) override { ties_.world.trace("v{} is refused: {}", raw(id_), name_of(cause)); }

  // Runs the action after `wait`, or after a pause that has begun by then.
  void when_awake(Duration wait, std::function<void()> action);
  void report();
  void read(const client::Delivered& scene, Referee::Sending sending);
  void set_alarm();

  Ties ties_;
  int car_;
  int station_;
  VehicleId id_{};
  Duration report_gap_;
  std::optional<sim::Thinner> thinner_;
  Clocks clocks_;
  std::unique_ptr<client::Core> core_;
  std::map<SegmentId, FrameNumber> last_frames_;
  Instant alarm_ = Instant::max();
  Duration silent_until_{};
  Duration paused_until_{};
  Referee::Sending last_sending_;  // Of the latest datagram.
  Outcomes outcomes_;
  Duration last_served_ = -Duration{1h};
};

}  // namespace harborline::faults
