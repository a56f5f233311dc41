// Commits. The leader syncs, then sends, and one follower's answer makes a majority.
#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

// The adopted state may never have been committed, so it is written under the new epoch before it is used.
Leading& Replica::lead(Changes first_changes) {
  Leading& leading = role_.emplace<Leading>();
  leader_.reset();
  seat_peers(leading);
  write_version(std::move(first_changes));
  start_commit(leading, false);
  return leading;
}

void Replica::seat_peers(Leading& leading) {
  std::erase_if(leading.peers, [this](const Peer& peer) { return !membership_.is_voter(peer.node); });
  for (const NodeId voter : membership_.voters_besides(context_.self)) {
    if (!contains(leading.peers, voter, &Peer::node)) {
      const auto absent = absent_since_.extract(voter);
      leading.peers.push_back({.node = voter, .last_well = absent ? absent.mapped() : context_.now});
    }
  }
}

void Replica::propose(Changes changes) {
  invariant(can_propose(), "a leader proposes only when it can");
  auto& leading = std::get<Leading>(role_);
  if (!changes.empty()) write_version(std::move(changes));
  start_commit(leading, true);
  progress(leading);
}

void Replica::write_version(Changes changes) {
  copy_.advance({promise_, copy_.version().sequence + 1}, changes);
  store(std::move(changes));
}

void Replica::start_commit(Leading& leading, bool proposed) {
  ++leading.beat;
  leading.pending = {context_.now, proposed};
}

void Replica::progress(Leading& leading) {
  if (leading.handing && context_.now >= leading.handing->until) abandon_handover(leading);
  if (!is_synced()) return;
  for (Peer& peer : leading.peers) replicate(leading, peer);

  const bool has_majority = leading.peers.empty() || contains(leading.peers, leading.beat, &Peer::beat);
  if (leading.pending && has_majority) {
    if (!leading.last_commit_started) note(fmt::format("leads, in epoch {}", raw(promise_)));
    leading.last_commit_started = leading.pending->started;
    leading.pending.reset();
    committed_generation_ = membership_.roster.generation;
    leader_ = context_.self;
    leader_epoch_ = promise_;
    stand_backoff_ = {};
    ++commits_;
  }
  if (!leading.pending) govern(leading);
}

// A follower has one request at a time, so a slow one gets the newest values and skips the rest. Reminders
// carry no changes: they draw an answer that says what it has.
void Replica::replicate(Leading& leading, Peer& peer) {
  if (peer.asked_at ? context_.now < peer.remind_at : peer.beat == leading.beat) return;
  const Offer offer = offer_since(peer.asked_at || !peer.version ? copy_.version() : *peer.version);
  if (!peer.asked_at) {
    peer.asked_at = context_.now;
    peer.serial = ++leading.serial;
  }
  peer.remind_at = context_.now + kRetry;
  send(peer.node, Append{peer.serial, leading.beat, is_stalled(leading), offer.patch}, offer.keys);
}

void Replica::on_ack(Leading& leading, NodeId from, const Ack& ack) {
  const auto peer = std::ranges::find(leading.peers, from, &Peer::node);
  if (peer == leading.peers.end() || ack.epoch != promise_) return;
  // No follower could catch up with a beat that was never sent, and it would be asked again without end.
  if (ack.beat > leading.beat) return;
  if (ack.version > copy_.version()) return lose_leader();
  if (ack.version == copy_.version()) peer->beat = std::max(peer->beat, ack.beat);
  if (ack.serial == peer->serial) peer->answered(ack, context_.now);
  progress(leading);
}

void Replica::on_resign(Leading& leading, NodeId from) {
  for (Peer& peer : leading.peers) {
    if (peer.node == from) peer.fitness = Fitness::kFailedDisk;
  }
}

bool Replica::is_stalled(const Leading& leading) const {
  return leading.pending && context_.now - leading.pending->started >= kStall;
}

Instant Replica::deadline(const Leading& leading) const {
  Instant earliest = leading.handing ? leading.handing->until : Instant::max();
  if (!is_synced()) return earliest;
  for (const Peer& peer : leading.peers) {
    if (peer.asked_at) earliest = std::min(earliest, peer.remind_at);
  }
  return earliest;
}

std::optional<Epoch> Replica::serving_epoch() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && leading->last_commit_started ? std::optional(promise_) : std::nullopt;
}

bool Replica::can_propose() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && !leading->pending && !leading->handing;
}

bool Replica::has_pending() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && leading->pending && leading->pending->proposed;
}

Instant Replica::last_commit_started() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading ? leading->last_commit_started.value_or(Instant{}) : Instant{};
}

}  // namespace harborline::replica
