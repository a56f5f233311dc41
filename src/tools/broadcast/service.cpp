#include "broadcast/service.h"

#include <set>

#include "base/contains.h"
#include "base/one_instant.h"
#include "broadcast/listeners.h"
#include "client/udp_socket.h"

namespace harborline::broadcast {
namespace {

// Waking costs more than a scene does. This adds to their age.
constexpr Duration kShortestTurn = 1ms;
constexpr int kBatchesInATurn = 16;

std::vector<roster::Road> roads_of(const Output& output, const roster::GatewayKey& key) {
  for (const std::string& name : output.segments) {
    if (!contains(key.roads, name, &roster::Road::name))
      throw Error("the map has no segment \"{}\" to publish", name);
  }
  std::vector<roster::Road> roads = key.roads;
  if (!output.segments.empty())
    std::erase_if(roads, [&](const roster::Road& road) { return !contains(output.segments, road.name); });
  return roads;
}

}  // namespace

Service::Service(std::span<const Output> outputs, const roster::GatewayKey& key, const Riders& riders,
                 NodeBook& nodes) {
  absl::flat_hash_map<std::string, std::size_t> places;
  for (const Output& output : outputs) {
    const std::vector<roster::Road> roads = roads_of(output, key);
    outlets_.push_back(output.topic ? broker_outlet(output, roads, key.members, riders)
                                    : roadside_outlet(output));
    for (std::size_t road = 0; road < roads.size(); ++road) {
      const auto [place, is_new] = places.try_emplace(roads[road].name, roads_.size());
      if (is_new) roads_.push_back(roads[road]);
      routes_.resize(roads_.size());
      routes_[place->second].push_back({outlets_.back().get(), road, output.with_ground});
    }
  }
  if (!roads_.empty())
    thread_ = std::jthread([this, &key, &nodes](const std::stop_token& stop) { run(stop, key, nodes); });
}

std::vector<std::string> Service::troubles() const {
  std::vector<std::string> all;
  for (const auto& outlet : outlets_) {
    if (const auto trouble = outlet->trouble()) all.push_back(*trouble);
  }
  return all;
}

Now Service::now() const {
  const Now own = read_one_instant();
  return {own.mono, own.wall + clock_offset_.load()};
}

void Service::run(const std::stop_token& stop, const roster::GatewayKey& key, NodeBook& nodes) {
  client::UdpSocket socket;
  Listeners listeners(
      key, roads_, nodes,
      {.send = [&](const Endpoint& to, ByteView datagram) { socket.send(to, datagram); },
       .random = wire::random_number,
       .deliver = std::bind_front(&Service::publish, this),
       .duty = std::bind_front(&Service::duty_of, this, key.name),
       .wants_ground =
           [this](std::size_t road) { return contains(routes_[road], true, &Route::with_ground); }});
  const auto on_datagram = [&](ByteView datagram) { listeners.on_datagram(datagram, now()); };
  while (!stop.stop_requested()) {
    for (int batch = 0; batch < kBatchesInATurn && socket.receive(on_datagram); ++batch) {
    }
    const Now now = this->now();
    for (const auto& outlet : outlets_) outlet->tick(now.mono);
    const Instant next = listeners.tick(now);
    socket.flush();
    std::this_thread::sleep_until(now.mono + kShortestTurn);
    if (const Duration idle = next - BootClock::now(); idle > Duration{}) socket.await_input(idle);
  }
}

std::string Service::duty_of(std::string_view gateway, std::size_t road) const {
  std::set<std::string> duties;
  for (const Route& route : routes_[road]) duties.insert(route.outlet->duty(gateway));
  return fmt::format("{}", fmt::join(duties, ""));
}

bool Service::publish(std::size_t road, const client::Delivered& delivered, bool stands_by) {
  const LatLon origin = delivered.held->setting.origin;
  if (!plane_ || plane_->origin() != origin) plane_.emplace(origin);
  auto bulletin = bulletin_of(delivered, *plane_, plane_->to_plane(roads_[road].post), now());
  ++(bulletin ? counters_.scenes : counters_.withheld);
  if (!bulletin) return false;
  const std::optional<SceneGround> ground = std::move(bulletin->scene.ground);
  bool is_able = true;
  for (const Route& route : routes_[road]) {
    const bool takes_turns = !route.outlet->duty({}).empty();
    if (takes_turns && stands_by) continue;
    bulletin->scene.ground = route.with_ground ? ground : std::nullopt;
    const bool is_sent = route.outlet->take(route.road, *bulletin, delivered.freshness.due);
    counters_.published += is_sent ? 1 : 0;
    is_able &= is_sent || !takes_turns;
  }
  return is_able;
}

}  // namespace harborline::broadcast
