#include "bench/faults/vehicle.h"

namespace harborline::faults {
namespace {

constexpr Duration kReportGap = 100ms;
constexpr std::array<Duration, 6> kSparseGaps{100ms, 100ms, 100ms, 200ms, 500ms, 1s};
constexpr Duration kSlowestRead = 30ms;

}  // namespace

Vehicle::Vehicle(Ties ties, int car, const wire::Credentials& credentials)
    : ties_(ties),
      car_(car),
      station_(ties.network.attach(*this)),
      report_gap_(ties.world.sparse ? kSparseGaps.at(ties.world.sensors.below(kSparseGaps.size()))
                                    : kReportGap) {
  clocks_.reboot(ties_.world);
  become(credentials);
  when_awake(ties_.world.sensors.between(Duration{}, report_gap_), [this] { report(); });
}

void Vehicle::become(const wire::Credentials& credentials) {
  id_ = credentials.certificate.identity.vehicle;
  core_ = std::make_unique<client::Core>(credentials, static_cast<client::Driver&>(*this));
  last_frames_.clear();
  thinner_ = credentials.certificate.identity.thinned ? std::optional(sim::Thinner{}) : std::nullopt;
}

void Vehicle::when_awake(Duration wait, std::function<void()> action) {
  ties_.world.after(wait, [this, action = std::move(action)]() mutable {
    if (const Duration left = paused_until_ - ties_.world.now(); left > Duration{})
      return when_awake(left, std::move(action));
    action();
  });
}

void Vehicle::report() {
  when_awake(report_gap_, [this] { report(); });
  if (ties_.world.now() < silent_until_) return;
  const Now now = clocks_.read(ties_.world);
  Report report = ties_.convoy.report(car_);
  report.measured = now.wall;
  if (thinner_) thinner_->thin(ties_.convoy.place_of(car_), report);
  ties_.referee.tracers.add_to(report, id_);
  const auto fault = core_->submit(report, now.mono, now);
  require(!fault, "client: it refused a good report: {}", fault.value_or(""));
  set_alarm();
}

void Vehicle::on_datagram(int from, Bytes datagram) {
  const Referee::Sending sending{ties_.network.delivered_was_sent(), from};
  when_awake({}, [this, sending, datagram = std::move(datagram)] {
    last_sending_ = sending;
    core_->on_datagram(datagram, clocks_.read(ties_.world).mono);
    set_alarm();
  });
}

void Vehicle::set_alarm() {
  const Instant due = core_->next_deadline();
  if (due >= alarm_) return;
  alarm_ = due;
  when_awake(clocks_.until(due, ties_.world), [this, due] {
    if (alarm_ != due) return;
    alarm_ = Instant::max();
    core_->tick(clocks_.read(ties_.world).mono);
    set_alarm();
  });
}

void Vehicle::send(const Endpoint& to, ByteView datagram) {
  ties_.network.send_datagram(station_, station_at(to), datagram);
}

void Vehicle::deliver(const client::Delivered& scene) {
  const wire::FrameHead& frame = scene.held->frame.head;
  require(frame.number > std::exchange(last_frames_[frame.segment], frame.number),
          "frame numbers: v{} was given {} of segment {} out of order", raw(id_), raw(frame.number),
          raw(frame.segment));
  ++(frame.truncated ? outcomes_.truncated : outcomes_.whole);
  when_awake(ties_.world.sensors.between(Duration{}, kSlowestRead),
             [this, scene, sending = last_sending_] { read(scene, sending); });
}

void Vehicle::settle(const DeliveryRecord& record) {
  ties_.referee.tracers.on_delivery(record);
  ++(!record.latency || record.stale ? outcomes_.missed
     : record.degraded               ? outcomes_.degraded
                                     : outcomes_.fresh);
}

void Vehicle::read(const client::Delivered& scene, Referee::Sending sending) {
  const wire::FrameHead& frame = scene.held->frame.head;
  const bool stale = scene.freshness.stale(clocks_.read(ties_.world).mono);
  ties_.referee.on_read(frame, stale, sending);
  if (!stale && !frame.degraded) last_served_ = ties_.world.now();
}

}  // namespace harborline::faults
