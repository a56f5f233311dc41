// Many vehicles' cores and a region's three responders, on one emulated radio and a simulated clock.
#pragma once

#include <deque>
#include <map>

#include "base/error.h"
#include "client/air.h"
#include "client/core.h"
#include "tests/wire/drive.h"
#include "wire/crop.h"
#include "wire/report_codec.h"

namespace harborline::client {

class Cell {
 public:
  // Of one call of `run`. Bytes are UDP payload for each report, and include what was then lost.
  struct Score {
    double fresh = 0;
    Duration p99{};
    Duration longest_gap{};
    std::array<double, 2> bytes{};
    std::array<double, 2> datagrams{};
    double resends = 0;
    double scenes = 0;
  };

  Cell(const Radio& radio, std::size_t vehicles, std::size_t objects = 200, const CoreOptions& options = {},
       std::uint64_t seed = 1)
      : random_(seed), air_(radio, seed), street_(objects, seed) {
    for (std::uint8_t node = 0; node < kNodes; ++node) {
      restart(node);
      steering_.contacts.push_back(samples::contact(node));
    }
    while (vehicles_.size() < vehicles) {
      Vehicle& vehicle = vehicles_.emplace_back(*this, static_cast<std::uint16_t>(vehicles_.size()), options);
      at(now_ + Duration{random_() % 100'000}, [&vehicle] { vehicle.report(); });
    }
    cut_frame();
  }

  Radio& radio() { return air_.radio(); }
  void restart(std::uint8_t node) {
    responders_.at(node) =
        std::make_unique<wire::Responder>(NodeId{node}, samples::key(node), samples::authority().public_key(),
                                          samples::as_certified, std::ref(random_));
  }
  void change_leader() {
    auto& contacts = steering_.contacts;
    std::rotate(contacts.begin(), contacts.begin() + 1, contacts.end());
    ++steering_.digest;
  }

  Score run(Duration span) {
    score_ = {};
    latencies_.clear();
    for (const Instant end = now_ + span; events_.begin()->first < end;) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    std::ranges::sort(latencies_);
    score_.p99 = latencies_.at(latencies_.size() * 99 / 100);
    for (double* sum :
         {&score_.fresh, &score_.bytes[Air::kUp], &score_.bytes[Air::kDown], &score_.datagrams[Air::kUp],
          &score_.datagrams[Air::kDown], &score_.resends, &score_.scenes})
      *sum /= static_cast<double>(latencies_.size());
    return score_;
  }

 private:
  static constexpr std::uint8_t kNodes = 3;

  struct Vehicle final : Driver {
    Vehicle(Cell& own_cell, std::uint16_t own_number, const CoreOptions& options)
        : cell(own_cell),
          number(own_number),
          drive(37, own_number),
          core(samples::credentials(std::to_string(number)), *this, options) {}

    void report() {
      const Report next = drive.advance(100ms);
      wire::write_report(next, sent[next.measured]);
      if (sent.size() > 30) sent.erase(sent.begin());
      core.submit(next, cell.now_, {cell.now_, next.measured});
      set_alarm();
      // Vehicles that kept an exact beat would always meet a queue in the same order.
      cell.at(cell.now_ + 97ms + Duration{random() % 6000}, [this] { report(); });
    }
    void set_alarm() {
      if (core.next_deadline() >= alarm) return;
      alarm = core.next_deadline();
      cell.at(alarm, [this, due = alarm] {
        if (alarm != due) return;
        alarm = Instant::max();
        core.tick(cell.now_);
        set_alarm();
      });
    }
    void send(const Endpoint& to, ByteView datagram) override {
      cell.fly(Air::kUp, *this, datagram,
               [this, to](ByteView landed) { cell.serve(to.port, *this, landed); });
    }
    std::uint64_t random() override { return cell.random_(); }
    void resent() override { ++cell.score_.resends; }
    void deliver(const Delivered& scene) override {
      ++cell.score_.scenes;
      if (scene.freshness.stale(cell.now_)) return;
      cell.score_.longest_gap = std::max(cell.score_.longest_gap, cell.now_ - served.value_or(cell.now_));
      served = cell.now_;
    }
    void settle(const DeliveryRecord& record) override {
      cell.score_.fresh += record.is_fresh() ? 1 : 0;
      cell.latencies_.push_back(record.latency.value_or(Core::kGiveUpAfter));
    }

    Cell& cell;
    std::uint16_t number;
    samples::Drive drive;
    Core core;
    Air::Fades fades;
    std::map<WallTime, Bytes> sent;
    Instant alarm = Instant::max();
    std::optional<Instant> served;
  };

  struct Waiter {
    std::size_t node = 0;
    std::uint16_t vehicle = 0;
    wire::Request request;
  };

  void at(Instant due, std::function<void()> action) {
    events_.emplace(std::max(due, now_), std::move(action));
  }

  void fly(Air::Way way, Vehicle& vehicle, ByteView datagram, const std::function<void(ByteView)>& land) {
    score_.bytes.at(way) += static_cast<double>(datagram.size());
    ++score_.datagrams.at(way);
    if (const auto lands = air_.carry(way, datagram.size(), vehicle.fades, now_))
      at(*lands, [land, copy = Bytes(datagram.begin(), datagram.end())] { land(copy); });
  }

  void serve(std::size_t node, Vehicle& vehicle, ByteView datagram) {
    const auto opened = responders_.at(node)->open(datagram, {}, now_);
    const auto* request = std::get_if<const wire::Request*>(&opened);
    if (request == nullptr) return;
    Bytes received;
    wire::write_report((*request)->report, received);
    invariant(received == vehicle.sent[(*request)->report.measured], "a node gets the report that was sent");
    waiters_.push_back({node, vehicle.number, **request});
  }

  void cut_frame() {
    at(now_ + 10ms, [this] { cut_frame(); });
    encoder_.push(street_.advance(10ms));
    for (const auto& [node, vehicle, request] : waiters_) {
      wire::SceneOrder order{request.acknowledged,
                             false,
                             false,
                             request.declines_objects,
                             request.reads_rice,
                             std::nullopt,
                             request.acknowledged_window};
      if (request.crop_m > 0) order.window = wire::window_round({}, request.crop_m);
      wire::Answer answer{.sequence = request.sequence, .scene = encoder_.fill(order)};
      if (request.route_digest != steering_.digest) answer.steering = steering_;
      Bytes datagrams;
      const wire::Volley volley = responders_.at(node)->seal(request.sender.vehicle, answer, datagrams, now_);
      spares_.send({.port = vehicle}, datagrams, volley, now_, std::bind_front(&Cell::send_down, this));
      for (const int spreads : {1, 3}) {
        if (volley.split.spread == Duration{}) break;
        at(now_ + spreads * volley.split.spread,
           [this] { spares_.send_due(now_, std::bind_front(&Cell::send_down, this)); });
      }
    }
    waiters_.clear();
  }

  void send_down(const Endpoint& to, ByteView datagrams) {
    Vehicle& vehicle = vehicles_.at(to.port);
    wire::for_each_datagram(datagrams, [&](ByteView datagram) {
      fly(Air::kDown, vehicle, datagram, [this, &vehicle](ByteView landed) {
        vehicle.core.on_datagram(landed, now_);
        vehicle.set_alarm();
      });
    });
  }

  Instant now_{1h};
  std::mt19937_64 random_;
  Air air_;
  samples::Street street_;
  wire::SceneEncoder encoder_{"quay-1", Plane(samples::kOrigin)};
  wire::Steering steering_{RegionId{4}, 1};
  std::array<std::unique_ptr<wire::Responder>, kNodes> responders_;
  wire::Postponed spares_;
  std::vector<Waiter> waiters_;
  std::deque<Vehicle> vehicles_;
  std::multimap<Instant, std::function<void()>> events_;
  Score score_;
  std::vector<Duration> latencies_;
};

}  // namespace harborline::client
