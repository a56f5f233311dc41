// One vehicle's core, and scripted nodes behind real responders, on a simulated radio and clock.
#pragma once

#include <map>
#include <utility>

#include "client/core.h"
#include "tests/wire/samples.h"

namespace harborline::client {

class Rig final : Driver {
 public:
  struct Node {
    std::unique_ptr<wire::Responder> responder;
    bool alive = true;
    Duration delay = 5ms;
    bool degraded = false;
    bool stale = false;
    std::optional<bool> held;
    std::optional<wire::Steering> steering;  // In place of the region's.
    std::optional<wire::Succession> succession;
    std::optional<Refusal> refusal;
    std::optional<FrameNumber> stuck_at;  // Answers with this frame number, as a deposed leader would.
    std::vector<wire::Request> requests;
  };

  // Nodes 0, 1 and 2 serve the region, in that order, and node 3 is the vehicle's seed.
  explicit Rig(std::size_t objects = 20, CoreOptions options = {},
               std::vector<wire::Contact> seeds = {samples::contact(3)})
      : street_(objects, 1), core(samples::credentials("v1", std::move(seeds)), *this, std::move(options)) {
    for (std::size_t node = 0; node < nodes.size(); ++node) restart(node);
    route_to({0, 1, 2});
  }

  void restart(std::uint8_t node) {
    nodes.at(node).responder =
        std::make_unique<wire::Responder>(NodeId{node}, samples::key(node), samples::authority().public_key(),
                                          samples::as_certified, std::ref(random_));
  }
  void route_to(std::initializer_list<std::uint8_t> members) {
    steering_ = {RegionId{4}, steering_.digest + 1};
    for (const std::uint8_t node : members) steering_.contacts.push_back(samples::contact(node));
  }

  Now clocks() const { return {now, samples::kNoon + now.time_since_epoch()}; }

  // Ten reports a second, and then the rest of the last one's 100 ms.
  void drive(int reports = 1) {
    for (; reports > 0; --reports) {
      core.submit(report_, now, clocks());
      wait(100ms);
    }
  }
  // Gets steered and introduced, and forgets that it did.
  void warm_up() {
    drive(20);
    wait(kDeadline);
    records.clear();
    scenes.clear();
    for (Node& node : nodes) node.requests.clear();
  }
  void wait(Duration span) {
    const Instant end = now + span;
    while (true) {
      const Instant landing = air_.empty() ? Instant::max() : air_.begin()->first;
      now = std::max(now, std::min({landing, core.next_deadline(), end}));
      if (landing <= now) {
        air_.extract(air_.begin()).mapped()();
      } else if (core.next_deadline() <= now) {
        core.tick(now);
      } else {
        return;
      }
    }
  }

 private:
  void send(const Endpoint& to, ByteView datagram) override {
    fly(datagram, [this, port = to.port](ByteView landed) { serve(nodes.at(port), landed); });
  }
  std::uint64_t random() override { return random_(); }
  void deliver(const Delivered& scene) override { scenes.push_back(scene); }
  void told_held(bool told) override { held = told; }
  void settle(const DeliveryRecord& record) override { records.push_back(record); }

  void fly(ByteView datagram, const std::function<void(ByteView)>& land) {
    if (samples::between(random_, 0, 1) < loss) return;
    air_.emplace(now + round_trip / 2,
                 [land, copy = Bytes(datagram.begin(), datagram.end())] { land(copy); });
  }

  void serve(Node& node, ByteView datagram) {
    if (!node.alive) return;
    const auto opened = node.responder->open(datagram, {}, now);
    const auto* request = std::get_if<const wire::Request*>(&opened);
    if (node.succession && std::holds_alternative<Refusal>(opened)) {
      fly(wire::datagram_of({core.run(), samples::authority().public_key(), *node.succession}),
          [this](ByteView landed) { core.on_datagram(landed, now); });
    }
    if (request == nullptr) return;
    node.requests.push_back(**request);
    const Duration wait =
        node.delay + Duration{static_cast<Duration::rep>(random_() % (frame_wait.count() + 1))};
    air_.emplace(now + wait, [this, &node, asked = **request] { answer(node, asked); });
  }

  void answer(Node& node, const wire::Request& request) {
    wire::Answer answer{request.sequence, node.stale, node.refusal};
    answer.held = node.held;
    const wire::Steering steering = node.steering.value_or(steering_);
    if (request.route_digest != steering.digest) answer.steering = steering;
    Scene scene = street_.advance(now - std::exchange(last_frame_, now));
    scene.degraded = node.degraded;
    scene.frame = node.stuck_at.value_or(scene.frame);
    wire::SceneEncoder deposed("quay-1", plane_);
    wire::SceneEncoder& encoder = node.stuck_at ? deposed : encoder_;
    encoder.push(scene);
    if (!node.refusal) answer.scene = encoder.encode(node.stuck_at ? std::nullopt : request.acknowledged);
    if (!node.refusal && request.declines_objects) answer.scene = encoder.encode_head();
    Bytes datagrams;
    const wire::Volley volley = node.responder->seal(request.sender.vehicle, answer, datagrams, now);
    const auto send_down = [&](ByteView datagram) {
      last_answer.assign(datagram.begin(), datagram.end());
      fly(datagram, [this](ByteView landed) { core.on_datagram(landed, now); });
    };
    wire::for_each_datagram(datagrams, send_down, volley.datagram_bytes);
  }

  std::mt19937_64 random_{1};
  const Report report_ = samples::report(40);
  const Plane plane_{samples::kOrigin};
  samples::Street street_;
  wire::SceneEncoder encoder_{"quay-1", plane_};
  wire::Steering steering_;
  Instant last_frame_;
  std::multimap<Instant, std::function<void()>> air_;

 public:
  Instant now;
  float loss = 0;
  Duration round_trip{};
  Duration frame_wait{};  // Each answer takes up to this much longer.
  std::array<Node, 4> nodes;
  Core core;
  std::vector<Delivered> scenes;
  std::vector<DeliveryRecord> records;
  Bytes last_answer;
  std::optional<bool> held;
};

}  // namespace harborline::client
