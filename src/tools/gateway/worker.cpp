#include "gateway/worker.h"

#include "base/one_instant.h"

namespace harborline::gateway {
namespace {

// Waking costs more than a message does, so a busy thread wakes this seldom. It adds to their latency.
constexpr Duration kShortestTurn = 500us;
// Messages and answers take turns, so that a backlog of one doesn't starve the other.
constexpr std::size_t kMessagesPerTurn = 32;
constexpr int kBatchesPerTurn = 8;
constexpr Duration kPublishEvery = 100ms;
// With no turn for this long, the gateway was not running, and what waited for it may now be late.
constexpr Duration kStall = 3 * kPublishEvery;

}  // namespace

Worker::Worker(const roster::GatewayKey& key, geonet::Verifier verifier, Commons& commons,
               broadcast::Riders& riders)
    : losses_(commons.losses),
      riders_(&riders),
      inbox_(commons.losses),
      shard_(key, std::move(verifier), commons, *this, BootClock::now()) {}

void Worker::change_key(const roster::GatewayKey& key, broadcast::Riders& riders) {
  take_parcels(SIZE_MAX, BootClock::now());
  shard_.change_key(key);
  riders_ = &riders;
}

void Worker::wake() {
  if (!inbox_.is_empty() && is_idle_.exchange(false)) bell_.ring();
}

Tally Worker::tally() const {
  const std::lock_guard lock(mutex_);
  Tally tally = published_;
  tally.messages[raw(Fate::kOverloaded)] = inbox_.overloaded();
  return tally;
}

void Worker::run(const std::stop_token& stop, std::deque<UdpIntake>& ports) {
  std::vector<pollfd> watched{{}, {socket_.descriptor(), POLLIN}};
  for (const UdpIntake& port : ports) watched.push_back({port.descriptor(), POLLIN});
  const std::stop_callback on_stop(stop, [this] { bell_.ring(); });
  while (!stop.stop_requested()) {
    const Instant began = BootClock::now();
    if (turn(began, ports)) continue;
    std::this_thread::sleep_until(began + kShortestTurn);
    is_idle_ = true;
    if (inbox_.is_empty())
      bell_.await(std::min(shard_.next_deadline(), publish_at_) - BootClock::now(), watched);
    is_idle_ = false;
  }
}

bool Worker::turn(Instant began, std::deque<UdpIntake>& ports) {
  if (began - last_turn_.exchange(began) > kStall) losses_.note(began);
  const auto on_datagram = [this](ByteView datagram) { shard_.on_datagram(datagram, read_one_instant()); };
  bool has_answers = true;
  for (int batch = 0; batch < kBatchesPerTurn && has_answers; ++batch)
    has_answers = socket_.receive(on_datagram);
  shard_.tick(read_one_instant());
  bool has_input = false;
  for (UdpIntake& port : ports) has_input |= port.read();
  take_parcels(kMessagesPerTurn, began);
  if (began >= publish_at_) publish_tally(began);
  return has_input || has_answers || parcels_.size() == kMessagesPerTurn;
}

void Worker::take_parcels(std::size_t most, Instant now) {
  inbox_.take(most, now, parcels_);
  for (const Parcel& parcel : parcels_) {
    const Fate fate = shard_.take(parcel, read_one_instant());
    if (fate == Fate::kBadSignature) inbox_.suspect(parcel.origin, now);
    if (fate == Fate::kReported && parcel.sender.is_bound() && parcel.envelope.seal)
      inbox_.vouch_for(parcel.origin);
  }
  for (const SenderKey sender : inbox_.take_shed()) shard_.note_shed(sender, now);
  socket_.flush();
}

void Worker::publish_tally(Instant now) {
  publish_at_ = now + kPublishEvery;
  const std::lock_guard lock(mutex_);
  published_ = shard_.tally();
}

}  // namespace harborline::gateway
