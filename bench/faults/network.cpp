#include "bench/faults/network.h"

namespace harborline::faults {
namespace {

constexpr std::uint16_t kFirstPort = 1000;
constexpr Duration kLongestStraggle = 500ms;
constexpr Duration kRedial = 30ms;
constexpr Duration kRetransmit = 200ms;

}  // namespace

Endpoint endpoint_of(int station) {
  // 192.0.2.0/24 is set aside for documentation.
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 192, 0, 2, static_cast<std::uint8_t>(station + 1)},
          static_cast<std::uint16_t>(kFirstPort + station)};
}

int station_at(const Endpoint& endpoint) { return endpoint.port - kFirstPort; }

Network::Network(World& world, int machines)
    : world_(world),
      machines_(machines),
      link_timeout_(world.network.scattered(300ms, 3s)),
      links_(machines * machines),
      power_(machines, Power::kRefusing) {}

int Network::attach(Station& station) {
  stations_.push_back(&station);
  blocks_.assign(stations_.size(), std::vector<int>(stations_.size()));
  slowed_.assign(stations_.size(), std::vector<Duration>(stations_.size()));
  return stations() - 1;
}

Duration Network::delay(Duration base) {
  const Duration usual = world_.network.between(base, 2 * base);
  return world_.network.chance(weather.stragglers) ? usual + world_.network.scattered(1ms, kLongestStraggle)
                                                   : usual;
}

void Network::send_datagram(int from, int to, ByteView datagram) {
  require(to >= 0 && to < stations(), "wire: a datagram is addressed to nobody");
  fingerprint_ = mix(fingerprint_ + world_.now().count(), datagram);
  if (blocks_[from][to] > 0 || world_.network.chance(weather.loss)) return;
  do {
    world_.after(
        delay(weather.radio_delay) + slowed_[from][to] + (from < machines_ ? 0us : weather.uplink_delay),
        [this, from, to, sent = world_.now(), bytes = Bytes(datagram.begin(), datagram.end())]() mutable {
          delivered_was_sent_ = sent;
          stations_[to]->on_datagram(from, std::move(bytes));
        });
  } while (world_.network.chance(weather.repeats));
}

void Network::send_message(int from, int to, RegionId region, ByteView message, host::Delivery delivery) {
  require(to < machines_, "link: a message is addressed to n{}, which doesn't exist", to);
  fingerprint_ = mix(fingerprint_ + world_.now().count(), message);
  const bool local = from == to;
  if (!local && delivery == host::Delivery::kFleeting && world_.network.chance(weather.loss))
    return world_.note_wait(World::kHoldUp);
  if (backhaul_ && !local) return backhaul_->send(from, to, region, message, delivery);
  carry(from, to, region, message, {});
}

void Network::carry(int from, int to, RegionId region, ByteView message, Duration queued) {
  const Duration wait = from == to ? 10us : queued + delay(weather.link_delay) + slowed_[from][to];
  world_.note_wait(wait);
  link(from, to).in_flight.push_back({world_.now() + wait, region, Bytes(message.begin(), message.end())});
  if (!link(from, to).pumping) pump_after(from, to, wait);
}

void Network::unblock(int from, int to) {
  if (--blocks_[from][to] > 0 || from >= machines_ || to >= machines_) return;
  const Duration wait = world_.network.between(0us, kRetransmit);
  world_.note_wait(wait + World::kHoldUp);
  pump_after(from, to, wait);
}

void Network::break_link(int one, int other) {
  world_.note_wait(World::kHoldUp);
  for (const auto& [from, to] : {std::pair{one, other}, std::pair{other, one}}) {
    link(from, to).in_flight.clear();
    if (backhaul_) backhaul_->reset(from, to);
    pump_after(from, to, {});
    stations_[from]->on_link_lost(to);
  }
}

void Network::set_power(int machine, Power power) {
  power_[machine] = power;
  link(machine, machine).in_flight.clear();
  for (int peer = 0; peer < machines_; ++peer) {
    if (peer == machine) continue;
    std::deque<Message>& sent = link(machine, peer).in_flight;
    sent.resize(world_.network.below(sent.size() + 1));
    if (backhaul_) backhaul_->reset(machine, peer);
    if (power == Power::kOn) break_link(machine, peer);
    if (power != Power::kRefusing || blocks_[machine][peer] > 0) continue;
    world_.after(3 * weather.link_delay, [this, machine, peer] { break_link(machine, peer); });
  }
}

void Network::pump_after(int from, int to, Duration wait) {
  link(from, to).pumping = true;
  world_.after(wait, [this, from, to, serial = ++link(from, to).pumps] {
    if (serial == link(from, to).pumps) pump(from, to);
  });
}

void Network::pump(int from, int to) {
  Link& pumped = link(from, to);
  while (!pumped.in_flight.empty()) {
    const bool blocked = blocks_[from][to] > 0;
    const bool open = is_open(from, to);
    if (!open) world_.note_wait(World::kHoldUp);
    const bool refused = blocked ? cuts_refuse : power_[to] == Power::kRefusing;
    const Duration patience = open ? 0us : refused ? kRedial : link_timeout_;
    const Duration wait = pumped.in_flight.front().arrives + patience - world_.now();
    if (wait > 0us) return pump_after(from, to, wait);
    if (!open) return break_link(from, to);
    Message message = std::move(pumped.in_flight.front());
    pumped.in_flight.pop_front();
    stations_[to]->on_message(from, message.region, std::move(message.bytes));
  }
  pumped.pumping = false;
}

}  // namespace harborline::faults
