#include "bench/faults/backhaul.h"

#include <numeric>

namespace harborline::faults {
namespace {

constexpr std::size_t kPacketBytes = 1448;
// Ethernet, IP and TCP, the batch's size and tag, and half an acknowledgement.
constexpr std::size_t kPacketOverheadBytes = 66 + 20 + 33;
constexpr std::size_t kMessageOverheadBytes = 5;
constexpr std::size_t kHandshakeBytes = 1000;
constexpr Duration kPatience = 600ms;
constexpr Duration kStep = 1ms;

}  // namespace

Backhaul::Backhaul(World& world, Ends& ends, int machines)
    : world_(world),
      ends_(ends),
      machines_(machines),
      links_(machines * machines),
      up_(machines),
      down_(machines),
      turns_(links_.size()),
      counted_from_(world.now()) {
  std::iota(turns_.begin(), turns_.end(), 0);
}

void Backhaul::send(int from, int to, RegionId region, ByteView message, host::Delivery delivery) {
  Link& link = links_[from * machines_ + to];
  link.outbox.add({link::MessageKind::kPayload, region, message}, delivery, Instant{world_.now()});
  fill_kernel(link);
  pump_after({});
}

void Backhaul::fill_kernel(Link& link) const {
  while (link.kernel_bytes < link::Outbox::kPieceBytes) {
    const auto next = link.outbox.take(Instant{world_.now()});
    if (!next) return;
    const std::size_t bytes = next->body.size() + kMessageOverheadBytes +
                              (std::exchange(link.has_shaken_hands, true) ? 0 : kHandshakeBytes);
    link.kernel.push_back({next->kind, next->region, {next->body.begin(), next->body.end()}, bytes});
    link.kernel_bytes += bytes;
  }
}

void Backhaul::pump_after(Duration wait) {
  if (!std::exchange(pumping_, true)) world_.after(wait, [this] { pump(); });
}

void Backhaul::pump() {
  pumping_ = false;
  for (auto next = turns_.begin(); next != turns_.end();) {
    if (!send_packet(*next / machines_, *next % machines_, links_[*next])) {
      ++next;
    } else if (next + 1 != turns_.end()) {
      std::rotate(next, next + 1, turns_.end());
    }
  }
  if (std::ranges::all_of(links_, [](const Link& link) { return link.kernel.empty(); })) return;
  world_.note_wait(World::kHoldUp);
  pump_after(kStep);
}

bool Backhaul::send_packet(int from, int to, Link& link) {
  if (link.kernel.empty()) return false;
  const Duration now = world_.now();
  if (!ends_.is_open(from, to)) {
    link.stuck_since = link.stuck_since.value_or(now);
    if (now - *link.stuck_since >= kPatience) ends_.break_link(from, to);
    return false;
  }
  link.stuck_since.reset();
  if (std::max({up_[from].free_at, shared_.free_at, down_[to].free_at}) > now + bandwidth.buffer)
    return false;

  std::size_t room = std::min(link.kernel_bytes, kPacketBytes);
  link.kernel_bytes -= room;
  const auto bytes = static_cast<double>(room + kPacketOverheadBytes);
  const auto cross = [&](Wire& wire, double rate) {
    wire.bytes += bytes;
    return wire.free_at = std::max(wire.free_at, now) + from_seconds(bytes / rate);
  };
  const Duration through =
      std::max({cross(up_[from], bandwidth.each_machine), cross(shared_, bandwidth.shared),
                cross(down_[to], bandwidth.each_machine)});
  for (; !link.kernel.empty() && link.kernel.front().unsent_bytes <= room; link.kernel.pop_front()) {
    const Piece& piece = link.kernel.front();
    room -= piece.unsent_bytes;
    link.joiner.add({piece.kind, piece.region, piece.body}, [&](const link::Message& whole) {
      ends_.carry(from, to, whole.region, whole.body, through - now);
    });
  }
  if (room > 0) link.kernel.front().unsent_bytes -= room;
  fill_kernel(link);
  return true;
}

Bandwidth Backhaul::take_usage() {
  const double span_s = seconds(world_.now() - std::exchange(counted_from_, world_.now()));
  double busiest = 0;
  for (std::vector<Wire>* wires : {&up_, &down_}) {
    for (Wire& wire : *wires) busiest = std::max(busiest, std::exchange(wire.bytes, 0));
  }
  return {std::exchange(shared_.bytes, 0) / span_s, busiest / span_s};
}

}  // namespace harborline::faults
