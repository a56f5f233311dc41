#include "client/fleet_worker.h"

#include <utility>

#include "base/error.h"
#include "base/one_instant.h"
#include "base/prefetch.h"

namespace harborline::client {
namespace {

// How often an idle thread looks for new reports. Longer wakes it less, and needs them further ahead.
constexpr Duration kLongestSleep = 10ms;
// A thread wakes no more often than this, except for a few turns saved up while idle. Waking costs more than
// a report does, and the wait counts in the latency of what it delays, in both directions.
constexpr Duration kShortestTurn = 400us;
// Behind a radio a turn may be this share of the round trip, which then seems about 3% longer.
constexpr int kTurnsInRoundTrip = 50;
constexpr Duration kLongestTurn = 1ms;
constexpr int kTurnsSaved = 4;
// Sending and receiving take turns, so that a backlog of one doesn't starve the other.
constexpr int kReportsPerTurn = 64;
constexpr int kBatchesPerTurn = 8;
// A datagram and its vehicle have left the cache by the time that it lands.
constexpr std::size_t kFetchedAhead = 2;

}  // namespace

FleetWorker::FleetWorker(const FleetOptions& options, const std::filesystem::path& frame_file,
                         ScenePool& scenes)
    : options_(options),
      scenes_(scenes),
      air_(options.radio, wire::random_number()),
      // A fleet's syncs would slow the disk of any node beside it.
      frames_(frame_file.empty() ? nullptr
                                 : std::make_unique<FrameFile>(frame_file, FrameFile::Outlasts::kCrash)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void FleetWorker::enrol(Enrolment enrolment) {
  if (enrolment.credentials.seeds.empty()) throw Error("a vehicle has no node to report to");
  const std::lock_guard lock(mutex_);
  if (!opened_) opened_ = std::make_unique<UdpSocket>();
  ++unfinished_;
  new_enrolments_.push_back(std::move(enrolment));
}

void FleetWorker::submit(Submission submission) {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&] { return unfinished_ < Fleet::kMaxWaitingReports; });
  ++unfinished_;
  new_submissions_.push_back(std::move(submission));
}

void FleetWorker::take_deliveries(std::vector<DeliveryRecord>& out) {
  const std::lock_guard lock(mutex_);
  out.insert(out.end(), deliveries_.begin(), deliveries_.end());
  deliveries_.clear();
}

void FleetWorker::wait() {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&] { return unfinished_ == 0; });
}

FleetCounters FleetWorker::counters() const {
  const std::lock_guard lock(mutex_);
  return published_;
}

void FleetWorker::run(const std::stop_token& stop) {
  const Duration turn =
      std::clamp(options_.radio.round_trip / kTurnsInRoundTrip, kShortestTurn, kLongestTurn);
  for (Instant next_turn; !stop.stop_requested();) {
    exchange();
    const Instant began = now_ = read_clocks().mono;
    if (socket_ == nullptr) {
      std::this_thread::sleep_for(kLongestSleep);
      continue;
    }
    receive();
    ring_alarms();
    send_due_reports();
    socket_->flush();
    if (!enrolments_.empty()) {
      enrol_next();
      continue;
    }
    next_turn = std::max(next_turn, began - kTurnsSaved * turn) + turn;
    std::this_thread::sleep_until(next_turn);
    if (const Duration idle = next_event() - read_clocks().mono; idle > Duration{})
      socket_->await_input(idle);
  }
  for (const Vehicle& vehicle : vehicles_) vehicle.core->keep_last_frames();
}

void FleetWorker::exchange() {
  thread_local std::vector<Submission> taken;
  {
    const std::lock_guard lock(mutex_);
    socket_ = opened_.get();
    std::ranges::move(std::exchange(new_enrolments_, {}), std::back_inserter(enrolments_));
    std::swap(new_submissions_, taken);
    deliveries_.insert(deliveries_.end(), settled_.begin(), settled_.end());
    unfinished_ -= finished_;
    published_ = counters_;
  }
  if (std::exchange(finished_, 0) > 0) progress_.notify_all();
  settled_.clear();
  if (taken.empty()) return;

  std::ranges::stable_sort(taken, {}, &Submission::due);
  const auto unmoved =
      std::ranges::upper_bound(submissions_, taken.front().due, {}, &Submission::due) - submissions_.begin();
  std::ranges::move(taken, std::back_inserter(submissions_));
  std::ranges::inplace_merge(submissions_.begin() + unmoved, submissions_.end() - std::ssize(taken),
                             submissions_.end(), {}, &Submission::due);
  taken.clear();
}

void FleetWorker::receive() {
  const auto on_datagram = [this](ByteView datagram) {
    ++counters_.datagrams_received;
    counters_.bytes_received += datagram.size();
    const auto run = run_of(datagram);
    const auto known = run ? by_run_.find(*run) : by_run_.end();
    if (known == by_run_.end()) return;
    current_ = known->second;
    now_ = BootClock::now();
    cross_radio(std::nullopt, datagram);
  };
  for (int batch = 0; batch < kBatchesPerTurn && socket_->receive(on_datagram); ++batch) {
  }
  for (std::deque<InFlight>& queue : in_flight_) land_due(queue);
}

void FleetWorker::land_due(std::deque<InFlight>& queue) {
  for (; !queue.empty() && queue.front().lands <= now_; queue.pop_front()) {
    if (queue.size() > kFetchedAhead) {
      const InFlight& later = queue[kFetchedAhead];
      hint_items(later.datagram);
      if (!later.to) hint(*vehicles_[later.vehicle].core);
    }
    const InFlight& landed = queue.front();
    current_ = landed.vehicle;
    land(landed.to, landed.datagram);
  }
}

void FleetWorker::send(const Endpoint& to, ByteView datagram) {
  ++counters_.datagrams_sent;
  counters_.bytes_sent += datagram.size();
  cross_radio(to, datagram);
}

void FleetWorker::cross_radio(const std::optional<Endpoint>& to, ByteView datagram) {
  const Air::Way way = to ? Air::kUp : Air::kDown;
  const auto lands = air_.carry(way, datagram.size(), vehicles_[current_].fades, now_);
  if (lands == now_) return land(to, datagram);
  if (!lands) return;
  std::deque<InFlight>& queue = in_flight_.at(way);
  // Only jitter lets one overtake another.
  const bool is_last = queue.empty() || queue.back().lands <= *lands;
  queue.insert(is_last ? queue.end() : std::ranges::upper_bound(queue, *lands, {}, &InFlight::lands),
               {*lands, current_, to, {datagram.begin(), datagram.end()}});
}

void FleetWorker::land(const std::optional<Endpoint>& to, ByteView datagram) {
  if (to) return socket_->send(*to, datagram);
  vehicles_[current_].core->on_datagram(datagram, now_);
  set_alarm(current_);
}

void FleetWorker::settle(const DeliveryRecord& record) {
  settled_.push_back(record);
  ++finished_;
}

void FleetWorker::ring_alarms() {
  while (!alarms_.empty() && alarms_.top().first <= now_) {
    const auto [instant, index] = alarms_.top();
    alarms_.pop();
    Vehicle& vehicle = vehicles_[index];
    if (vehicle.alarm != instant) continue;
    vehicle.alarm = Instant::max();
    current_ = index;
    vehicle.core->tick(now_);
    set_alarm(index);
  }
}

void FleetWorker::set_alarm(std::size_t index) {
  Vehicle& vehicle = vehicles_[index];
  const Instant deadline = vehicle.core->next_deadline();
  if (deadline >= vehicle.alarm) return;
  vehicle.alarm = deadline;
  alarms_.emplace(deadline, index);
}

void FleetWorker::send_due_reports() {
  const Now clocks = read_one_instant();
  now_ = clocks.mono;
  for (int count = 0; count < kReportsPerTurn && !submissions_.empty() && submissions_.front().due <= now_;
       ++count) {
    const Submission& next = submissions_.front();
    while (!by_id_.contains(next.vehicle)) enrol_next();
    const std::size_t index = current_ = by_id_.at(next.vehicle);
    ++counters_.reports;
    counters_.late_sends += now_ - next.due > FleetCounters::kLateSend ? 1 : 0;
    counters_.latest_send = std::max(counters_.latest_send, now_ - next.due);
    if (next.skips_a_number) vehicles_[index].core->skip_number();
    if (vehicles_[index].core->submit(next.report, next.due, clocks))
      settle({next.vehicle, next.report.measured});
    set_alarm(index);
    submissions_.pop_front();
  }
}

void FleetWorker::enrol_next() {
  invariant(!enrolments_.empty(), "a vehicle is enrolled before it submits");
  Enrolment& enrolment = enrolments_.front();
  Driver& driver = *this;
  const CoreOptions options{.declines_objects = enrolment.declines_objects,
                            .memory = frames_.get(),
                            .crop_m = options_.crop_m,
                            .scene_interval = options_.scene_interval,
                            .scenes = &scenes_};
  Core& core =
      *vehicles_.emplace_back(Vehicle{std::make_unique<Core>(enrolment.credentials, driver, options)}).core;
  core.set_wants_ground(options_.wants_ground);
  by_id_[enrolment.credentials.certificate.identity.vehicle] = by_run_[core.run()] = current_ =
      vehicles_.size() - 1;
  core.prepare(std::move(enrolment.steering), now_);
  socket_->flush();
  enrolments_.pop_front();
  ++finished_;
}

Instant FleetWorker::next_event() const {
  Instant next = now_ + kLongestSleep;
  if (!submissions_.empty()) next = std::min(next, submissions_.front().due);
  if (!alarms_.empty()) next = std::min(next, alarms_.top().first);
  for (const std::deque<InFlight>& queue : in_flight_) {
    if (!queue.empty()) next = std::min(next, queue.front().lands);
  }
  return next;
}

}  // namespace harborline::client
