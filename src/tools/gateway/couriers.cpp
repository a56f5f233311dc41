#include "gateway/couriers.h"

namespace harborline::gateway {
namespace {

// In a storm of flags, the rest wait, and beyond the second they are left out. More takes more of the
// backhaul and of the memory.
constexpr std::size_t kMostAtWork = 16;
constexpr std::size_t kMostCouriers = 512;
constexpr std::size_t kMostWaitingBytes = 2 * Trail::kMostBytes;
constexpr std::size_t kMostUnused = 16;  // The segments of two lists.
constexpr Duration kTickEvery = 10ms;
// A region commits this often. These requests count towards the sender's limits of reports and datagrams, so
// long ones go less often.
constexpr Duration kAskEvery = 100ms;
// Without progress. Longer rides out a longer outage of one region, while those of others wait.
constexpr int kMostTries = 600;

std::size_t bytes_of(const Original& one) { return one.packet.size() + one.certificate.size(); }

}  // namespace

void Trail::add(WallTime date, const Bytes& packet, const Bytes& certificate, Instant now) {
  const bool is_same = !kept_.empty() && *kept_.back().certificate == certificate;
  if (unused_.size() == kMostUnused) unused_.pop_front();
  unused_.push_back(
      {now, date, packet, is_same ? kept_.back().certificate : std::make_shared<const Bytes>(certificate)});
}

void Trail::keep(WallTime date) {
  for (Kept& one : unused_) {
    if (one.date != date) continue;
    bytes_ += one.packet.size();
    forget_old(kept_.emplace_back(std::move(one)).came);
  }
  std::erase_if(unused_, [=](const Kept& one) { return one.date == date; });
}

void Trail::forget_old(Instant now) {
  const Instant oldest = now - Original::kBeforeFlag - Original::kWantedFor;
  for (; !kept_.empty() && (bytes_ > kMostBytes || kept_.front().came < oldest); kept_.pop_front()) {
    bytes_ -= kept_.front().packet.size();
    ++forgotten_;
  }
}

std::uint64_t Trail::copy_after(std::uint64_t count, std::deque<Original>& out) const {
  for (std::size_t index = std::max(count, forgotten_) - forgotten_; index < kept_.size(); ++index)
    out.push_back({kept_[index].date, kept_[index].packet, *kept_[index].certificate});
  return forgotten_ + kept_.size();
}

struct Couriers::Courier final : client::Driver {
  Courier(Outlet& its_outlet, Address its_address) : outlet(its_outlet), address(std::move(its_address)) {}

  void send(const Endpoint& to, ByteView datagram) override { outlet.send(to, datagram); }
  std::uint64_t random() override { return outlet.random(); }
  void refused(Refusal cause) override { is_stored |= cause == Refusal::kRepeated; }

  // Each load has a run of its own, so that no answer can be taken for another's.
  void load(Instant now) {
    client::CoreOptions options{.revoked_keys = address.revoked_keys};
    for (load_bytes = 0; !waiting.empty(); waiting.pop_front()) {
      if (load_bytes > 0 && load_bytes + bytes_of(waiting.front()) > Trail::kMostBytesAtOnce) break;
      load_bytes += bytes_of(waiting.front());
      options.originals.push_back(std::move(waiting.front()));
    }
    if (core) address.steering = core->steering();
    core = std::make_unique<client::Core>(address.credentials, *this, std::move(options));
    core->prepare(address.steering, now);
    is_stored = false;
    tries = 0;
  }

  void work(Now now) {
    if (!is_stored) core->tick(now.mono);
    if (now.mono < ask_at || is_done()) return;
    if (is_stored) load(now.mono);
    ask_at = now.mono + kAskEvery * (1 + static_cast<int>(load_bytes / (2 * Trail::kMostBytesAtOnce)));
    ++tries;
    core->submit({.measured = now.wall, .position = address.position, .range_m = 0}, now.mono, now);
  }

  bool is_done() const { return is_stored ? waiting.empty() : tries == kMostTries; }

  Outlet& outlet;
  Address address;
  std::deque<Original> waiting;
  std::uint64_t taken = 0;  // Of the trail.
  std::unique_ptr<client::Core> core;
  bool is_stored = true;  // These three are of its load.
  std::size_t load_bytes = 0;
  int tries = 0;
  Instant ask_at;
};

Couriers::Couriers(Outlet& outlet) : outlet_(outlet) {}
Couriers::~Couriers() = default;

void Couriers::send(const Trail& trail, Address address) {
  const auto name_of = [](const Address& one) {
    return std::pair(one.credentials.certificate.identity.vehicle, one.steering.region);
  };
  auto found =
      std::ranges::find(couriers_, name_of(address), [&](const auto& one) { return name_of(one->address); });
  if (found == couriers_.end()) {
    if (couriers_.size() == kMostCouriers) return;
    found = couriers_.insert(found, std::make_unique<Courier>(outlet_, std::move(address)));
  }
  Courier& courier = **found;
  std::size_t bytes = 0;
  for (const Original& one : courier.waiting) bytes += bytes_of(one);
  if (bytes < kMostWaitingBytes) courier.taken = trail.copy_after(courier.taken, courier.waiting);
}

bool Couriers::offer(const Trail& trail, Address address) {
  if (couriers_.size() >= kMostAtWork / 2) return false;
  send(trail, std::move(address));
  return true;
}

std::span<const std::unique_ptr<Couriers::Courier>> Couriers::at_work() const {
  return std::span(couriers_).first(std::min(couriers_.size(), kMostAtWork));
}

void Couriers::on_datagram(wire::RunId run, ByteView datagram, Instant now) {
  for (const auto& courier : at_work()) {
    if (courier->core && courier->core->run() == run) courier->core->on_datagram(datagram, now);
  }
}

void Couriers::tick(Now now) {
  if (now.mono < next_deadline()) return;
  next_tick_ = now.mono + kTickEvery;
  std::erase_if(couriers_, [](const auto& courier) { return courier->is_done(); });
  for (const auto& courier : at_work()) courier->work(now);
}

}  // namespace harborline::gateway
