// While a commit waits for the disks, its leader asks the followers whether it still leads. The answer needs
// no disk, and shows what a heartbeat does: no later epoch had a quorum when the question left.
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

Instant Replica::next_poll(const Leading& leading) const {
  if (!leading.pending || is_idle(leading, leading.pending->started)) return Instant::max();
  const bool is_answered = leading.confirmed_at >= leading.polled_at;
  const Duration gap = is_answered ? kRetry : retry_after(unrest_.backoff(leading.polled_at));
  return std::max(leading.pending->started + kPollAfter, leading.polled_at + gap);
}

void Replica::poll(Leading& leading) {
  if (context_.now < next_poll(leading)) return;
  leading.polled_at = context_.now;
  pb::Message message;
  message.mutable_poll()->set_epoch(raw(promise_));
  message.mutable_poll()->set_sent_us(context_.now.time_since_epoch().count());
  message.mutable_poll()->set_far(leading.far);
  for (Peer& peer : leading.peers) {
    if (!peer.may_be_active && !peer.asked_at) continue;
    if (peer.asked_at && peer.polled_at - std::max(*peer.asked_at, peer.reached_at) > kPollWindow) continue;
    peer.polled_at = context_.now;
    send(peer.node, message);
  }
  count_echoes(leading, context_.now, leading.far);  // A sole member needs none.
}

// To a successor, it counts as an Append does.
void Replica::on_poll(NodeId from, const pb::Poll& poll) {
  if (Epoch{poll.epoch()} < promise_) return;
  note_question(from, poll.far());
  if (read(committed_.version()).epoch == Epoch{poll.epoch()})
    leader_heard_ = std::max(leader_heard_, context_.now);
  pb::Message reply;
  *reply.mutable_echo() = poll;
  send(from, std::move(reply));
}

void Replica::on_echo(Leading& leading, const Sender& sender, const pb::Poll& echo) {
  const auto peer = std::ranges::find(leading.peers, sender.node, &Peer::node);
  const Instant sent{Duration{echo.sent_us()}};
  if (peer == leading.peers.end() || echo.epoch() != raw(promise_) || sent > peer->polled_at) return;
  peer->reached_at = std::max(peer->reached_at, sent);
  if (sender.vote() != Vote{sender.node}) return;
  peer->confirmed_at = std::max(peer->confirmed_at, sent);
  if (echo.far()) peer->far_confirmed_at = std::max(peer->far_confirmed_at, sent);
  count_echoes(leading, sent, echo.far());
}

void Replica::count_echoes(Leading& leading, Instant sent, bool far) {
  std::vector votes{self().vote()};
  for (const Peer& peer : leading.peers) {
    if (peer.confirmed_at < sent) continue;
    votes.push_back({peer.node});
    far &= peer.far_confirmed_at >= sent;
  }
  if (!membership_.is_quorum(votes)) return;
  if (sent > leading.confirmed_at) leading.echoed_in = context_.now - sent;
  confirm(leading, sent, far);
}

void Replica::confirm(Leading& leading, Instant sent, bool far) const {
  if (leading.pending && leading.confirmed_at < leading.pending->started && sent >= leading.pending->started)
    leading.confirmed_in = context_.now - leading.pending->started;
  leading.quickest = std::min(leading.quickest, context_.now - sent);
  leading.confirmed_at = std::max(leading.confirmed_at, sent);
  if (far) leading.far_confirmed_at = std::max(leading.far_confirmed_at, sent);
}

Instant Replica::led_until() const {
  const auto& leading = std::get<Leading>(role_);
  return std::max(leading.confirmed_at, leading.far_confirmed_at + kFarAllowance);
}

Instant Replica::last_confirmed() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading ? std::max(leading->confirmed_at, last_commit_started()) : Instant{};
}

Instant Replica::others_led_until() const {
  Instant until = Instant::min();
  for (const Peer& peer : all_peers()) until = std::max(until, peer.led_until);
  return until;
}

}  // namespace harborline::replica
