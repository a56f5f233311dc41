// A takeover: a promise to oneself, a second promise, and the newer state of the two.
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

void Replica::stand(Epoch above, std::string_view why) {
  if (context_.retiring || !membership_.is_voter(context_.self)) return;
  promise_ = Epoch{raw(above) + 1};
  tolerance_.deposed();
  store();
  leader_.reset();
  note(fmt::format("stands for epoch {}: {}", raw(promise_), why));
  tick(role_.emplace<Standing>(Standing{.nonce = context_.environment.random(), .since = context_.now}));
}

void Replica::renew_epoch() {
  if (std::holds_alternative<Leading>(role_)) stand(promise_, "its own epoch must be renewed");
}

// An unanswered candidate repeats its epoch, so being cut off costs one epoch however long it lasts.
void Replica::tick(Standing& standing) {
  if (standing.tied) return withdraw();
  standing.wake_at = context_.now + kRetry;
  for (const NodeId voter : membership_.voters_besides(context_.self)) {
    send_once_synced(voter, Prepare{promise_, standing.nonce, copy_.version()});
  }
}

void Replica::withdraw() {
  stand_backoff_ = std::clamp<Duration>(2 * stand_backoff_, kProbeInterval, kLongestRetry);
  lose_leader(Duration{context_.environment.random() % stand_backoff_.count()});
}

void Replica::on_prepare(NodeId from, const Prepare& prepare) {
  if (!membership_.is_voter(from) || !membership_.is_voter(context_.self)) return;
  if (prepare.epoch > promise_) {
    promise_ = prepare.epoch;
    tolerance_.deposed();
    store();
    follow(from, prepare.epoch);
  } else if (!granted_ || std::tie(granted_->to, granted_->nonce, granted_->epoch) !=
                              std::tie(from, prepare.nonce, promise_)) {
    return send(from, Refusal{prepare.epoch, promise_});
  } else if (context_.now - granted_->at < kRetry / 2) {
    return;  // Repeats that piled up during a pause mustn't each draw a copy of the state.
  }
  granted_ = {from, prepare.nonce, promise_, context_.now};
  const Offer offer = offer_since(prepare.version);
  send_once_synced(from, Promise{prepare.nonce, offer.patch}, offer.keys);
}

void Replica::on_promise(NodeId from, const Promise& promise, Changes changes) {
  if (!membership_.is_voter(from) || !adopt(promise.patch, std::move(changes))) return;
  for (Peer& peer : lead().peers) {
    if (peer.node == from) peer.version = promise.patch.version;
  }
}

// Whoever is refused doubts like any follower. If the higher promise led nowhere, it soon stands again.
void Replica::on_refusal(NodeId from, const Refusal& refusal) {
  if (refusal.epoch != promise_) return;
  if (auto* standing = std::get_if<Standing>(&role_)) {
    // In a tie, the third replica's promise may still be on its way.
    if (refusal.promise == promise_) {
      standing->tied = true;
    } else {
      withdraw();
    }
  } else if (refusal.promise > promise_) {
    note(fmt::format("stops leading: {} has promised epoch {}", name(from), raw(refusal.promise)));
    lose_leader();
  }
}

}  // namespace harborline::replica
