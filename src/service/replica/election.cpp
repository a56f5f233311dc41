// A takeover: promises from a quorum, a second round that shows them all standing at one moment, and the
// newest state among them. Without that round, a promise could be counted after its disk was rolled back.
#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// The promises that stood when that round began. Any, if there is no round.
std::vector<const Standing::Promise*> promises_in(const Standing& standing,
                                                  std::optional<std::uint32_t> round = {}) {
  std::vector<const Standing::Promise*> promises;
  for (const auto& [node, promise] : standing.promises) {
    if (!round || (promise.since < *round && *round <= promise.through)) promises.push_back(&promise);
  }
  return promises;
}

std::vector<Vote> votes_of(const Sender& candidate, const std::vector<const Standing::Promise*>& promises) {
  std::vector votes{candidate.vote()};
  for (const Standing::Promise* promise : promises) votes.push_back(promise->sender.vote());
  return votes;
}

}  // namespace

void Replica::stand(Epoch above, std::string_view why, Changes opening, bool is_by_majority) {
  if (!own_doubt({}).may_stand()) return;
  promise_ = Epoch{raw(above) + 1};
  if (is_past_era(lineage_)) promise_ = std::max(promise_, Epoch{raw(end_of_eras(lineage_)) + 1});
  granted_.reset();
  download_.drop_offers();
  tolerance_.deposed();
  unrest_.takeover_began(context_.now);
  store();
  leader_.reset();
  note(fmt::format("stands for epoch {}: {}", raw(promise_), why));
  tick(role_.emplace<Standing>(Standing{.nonce = context_.environment.random(),
                                        .since = context_.now,
                                        .opening = std::move(opening),
                                        .is_by_majority = is_by_majority}));
}

void Replica::restart_by_majority(Epoch above) {
  stand(above, "a majority of its members is back, and so is most of the panel", {}, true);
}

void Replica::renew_epoch() {
  if (std::holds_alternative<Leading>(role_)) stand(promise_, "its own epoch must be renewed");
}

// An unanswered candidate repeats its epoch, so being cut off costs one epoch however long it lasts.
void Replica::tick(Standing& standing) {
  const Promises promises = promises_in(standing);
  const pb::Lineage& lineage = lineage_after(promises);
  if (standing.tied || should_make_way_for_restart(standing, votes_of(self(), promises), lineage))
    return withdraw();
  ask_for_grant(standing, kPanelRetry);
  standing.wake_at = context_.now + retry_after(unrest_.backoff(context_.now));
  for (const NodeId voter : membership_after(promises).voters()) {
    if (voter != context_.self && download_.offer_of(voter) == nullptr) ask_for_promise(standing, voter);
  }
}

void Replica::ask_for_promise(const Standing& standing, NodeId node) {
  pb::Message message;
  pb::Prepare& prepare = *message.mutable_prepare();
  prepare.set_epoch(raw(promise_));
  prepare.set_nonce(standing.nonce);
  prepare.set_round(standing.round);
  if (!standing.promises.contains(node)) write(copy_.version(), *prepare.mutable_version());
  send_once_synced(node, std::move(message));
}

void Replica::withdraw() {
  stand_backoff_ = std::clamp<Duration>(2 * stand_backoff_, kProbeInterval, kLongestRetry);
  lose_leader(Duration{context_.environment.random() % stand_backoff_.count()});
}

// What came before this process started is forgotten.
Instant Replica::last_append_of(NodeId node) {
  return appended_at_.try_emplace(node, context_.started + kFarAllowance).first->second;
}

void Replica::note_question(NodeId leader, bool far) {
  const Instant counts_from = std::max(last_append_of(leader), context_.now + (far ? kFarAllowance : 0s));
  appended_at_[leader] = counts_from;
}

void Replica::on_prepare(const Sender& sender, const pb::Prepare& prepare) {
  if (self().vote().is_unread()) return;
  // The candidate's cluster file may be as old as its disk, and name nobody to ask.
  if (recovery_ == Recovery::kBlank && roster_.has(context_.self) &&
      sender.recovery != Recovery::kRecovered && !awaited_outsiders().empty())
    return;
  const NodeId from = sender.node;
  const Epoch epoch{prepare.epoch()};
  if (epoch <= promise_) {
    if (!granted_ || granted_->to != from || granted_->nonce != prepare.nonce()) return refuse(from, epoch);
  } else if (!context_.disk.failure()) {
    promise_ = epoch;
    granted_ = {from, prepare.nonce()};
    tolerance_.deposed();
    unrest_.takeover_began(context_.now);
    store();
    if (!std::holds_alternative<Out>(role_)) follow(from, epoch);
  }
  // Repeats that piled up during a pause, or cross a patch on a full link, mustn't each draw another.
  if (prepare.has_version() && patched_.nonce == prepare.nonce() && context_.now < patched_.again_at) return;
  if (prepare.has_version() && !fetch_since(read(prepare.version()))) return;  // It will ask again.
  pb::Message reply;
  pb::Promise& promise = *reply.mutable_promise();
  promise.set_nonce(prepare.nonce());
  promise.set_round(prepare.round());
  promise.set_answers_version(prepare.has_version());
  if (has_copy_ && prepare.has_version())
    offer_since(read(prepare.version()), from, *promise.mutable_patch());
  for (const NodeId member : other_members()) {
    const Duration since = context_.now - last_append_of(member);
    if (since >= kSurelySilentAfter) continue;
    pb::Absence& absence = *promise.add_since_appends();
    absence.set_node(raw(member));
    absence.set_silent_ms(std::chrono::floor<std::chrono::milliseconds>(since).count());
  }
  if (prepare.has_version()) {
    const int kilobytes = static_cast<int>((reply.ByteSizeLong() + promise.patch().sliced_bytes()) / 1000);
    patched_ = {prepare.nonce(),
                context_.now + kRetry / 2 + kilobytes * kLatePerKilobyte + unrest_.backoff(context_.now)};
  }
  send_once_synced(from, std::move(reply));
}

void Replica::on_promise(Standing& standing, const Sender& sender, const pb::Promise& promise) {
  if (promise.nonce() != standing.nonce) return;
  for (const pb::Absence& since : promise.since_appends()) {
    const auto node = static_cast<NodeId>(since.node());
    const Instant appended = std::max(last_append_of(node), context_.now - since.silent_ms() * 1ms);
    appended_at_[node] = appended;
  }
  const auto known = standing.promises.find(sender.node);
  if (known != standing.promises.end() && known->second.sender.life == sender.life &&
      known->second.sender.vote() == sender.vote()) {
    known->second.through = std::max(known->second.through, promise.round());
    return count_promises(standing, false);
  }
  standing.promises.erase(sender.node);
  if (!promise.answers_version()) return;
  const Membership before = membership_after(promises_in(standing));
  standing.promises[sender.node] = {sender, standing.round, 0,
                                    promise.has_patch() ? std::optional(promise.patch()) : std::nullopt};
  if (membership_after(promises_in(standing)).next != before.next) standing.wake_at = context_.now;
  count_promises(standing, true);
}

void Replica::count_promises(Standing& standing, bool is_news) {
  if (!is_synced()) return;
  for (std::uint32_t round = 0; round <= standing.round; ++round) {
    const Promises promises = promises_in(standing, round);
    const auto ground = ground_of(standing, promises);
    if (!ground || (ground == pb::Lineage::MAJORITY && !is_granted(standing, promises, round))) continue;
    if (ground != pb::Lineage::RESTARTED || !awaits_panel(standing, promises))
      return win(std::move(standing), promises, *ground);
  }
  if (!is_news || !ground_of(standing, promises_in(standing))) return;
  ++standing.round;
  standing.rounds_began.push_back(context_.now);
  for (const auto& [node, promise] : standing.promises) ask_for_promise(standing, node);
  ask_for_grant(standing, 0s);
}

void Replica::ask_for_grant(const Standing& standing, Duration gap) {
  const pb::Lineage& lineage = lineage_after(promises_in(standing));
  if (standing.round > 0 && is_past_era(lineage)) ask_panel(panel_nodes(lineage), claim(standing.nonce), gap);
}

// Null if this replica's own copy is the newest.
const pb::Patch* Replica::newest_patch(const Promises& promises) const {
  const pb::Patch* newest = nullptr;
  for (const Standing::Promise* promise : promises) {
    if (promise->patch && version_in(*promise->patch) > (newest != nullptr ? version_in(*newest) : version()))
      newest = &*promise->patch;
  }
  return newest;
}

Membership Replica::membership_after(const Promises& promises) const {
  const pb::Patch* newest = newest_patch(promises);
  const bool differs = newest != nullptr && newest->has_membership();
  return differs ? read(newest->membership()).updated(roster_) : membership();
}

const pb::Lineage& Replica::lineage_after(const Promises& promises) const {
  const pb::Patch* newest = newest_patch(promises);
  return newest != nullptr && newest->has_lineage() ? newest->lineage() : lineage_;
}

// Nothing if they are too few. Past the charter's last epoch, a restart by a majority may have come in
// between with a lower one, and only the wider quorum is sure to know of that.
std::optional<pb::Lineage::Ground> Replica::ground_of(const Standing& standing,
                                                      const Promises& promises) const {
  const Membership membership = membership_after(promises);
  const pb::Lineage& lineage = lineage_after(promises);
  const std::vector<Vote> votes = votes_of(self(), promises);
  const bool is_quorum = membership.is_quorum(votes);
  if (is_quorum && (!is_past_era(lineage) || membership.is_wide(votes)))
    return roster_.has_recovered_majority(votes) ? pb::Lineage::RECOVERED : pb::Lineage::RESTARTED;
  if ((is_quorum || standing.is_by_majority) && membership.has_sound_majority(votes) &&
      may_restart_from(lineage))
    return pb::Lineage::MAJORITY;
  return std::nullopt;
}

// Only briefly, or its members would give up on it. As a rule it has asked before it stood.
bool Replica::awaits_panel(const Standing& standing, const Promises& promises) {
  const pb::Lineage& lineage = lineage_after(promises);
  if (has_heard_panel(lineage)) return false;
  ask_panel(panel_nodes(lineage), {}, kPanelRetry);
  return context_.now - standing.since < 2 * kPatience;
}

// Whoever promised is admitted with the epoch's first Append. A standby that isn't needed waits for the
// warm-up.
void Replica::win(Standing standing, const Promises& promises, pb::Lineage::Ground ground) {
  const pb::Patch* newest = newest_patch(promises);
  const Version adopted = newest != nullptr ? read(newest->version()) : copy_.version();
  const bool has_lost = loss_under(lineage_after(promises)) == Loss::kAlarming;
  if ((newest != nullptr && !adopt(*newest)) || !membership().may_lead(context_.self)) return withdraw();

  Changes opening = std::move(standing.opening);
  std::ranges::move(take_draft(), std::back_inserter(opening));
  const bool is_told_of_loss =
      std::erase_if(opening, [](const Change& change) { return change.key == kDoubtKey; }) > 0;
  const bool ends_old_alarm = state().contains({Table::kLoss}) && context_.environment.has_format_of_rows();
  if (ends_old_alarm) opening.push_back({{Table::kLoss}, std::nullopt});
  if (has_lost || is_told_of_loss || ground == pb::Lineage::MAJORITY || ends_old_alarm ||
      membership_.roster.generation + 1 < roster_.generation)
    begin_doubt(true, opening);
  const bool must_hear = lineage_.awaits_panel() || ground == pb::Lineage::RESTARTED;
  lineage_.set_awaits_panel(must_hear && !has_heard_panel(lineage_));
  if (lineage_.awaits_panel()) note("gives no weight until most of the panel has answered");
  add_takeover(promise_, standing.nonce, adopted, ground, lineage_);
  Leading& leading = lead(std::move(opening));
  for (Peer& peer : leading.peers) {
    const auto promise = standing.promises.find(peer.node);
    peer.refresh_at = context_.now + kWarmUp;
    if (promise == standing.promises.end()) {
      peer.led_until = last_append_of(peer.node);
      peer.late_until = context_.now + kLate;
      continue;
    }
    peer.heard(promise->second.sender, leading.beat);
    if (contains(promises, &promise->second)) peer.admit_at_beat = 0;
    if (const auto& patch = promise->second.patch) peer.version = version_in(*patch);
  }
  progress(leading);
}

// Whoever is refused doubts like any follower. If the higher promise led nowhere, it soon stands again.
void Replica::on_refusal(NodeId from, const pb::Refusal& refusal) {
  if (refusal.epoch() != raw(promise_)) return;
  const bool outbid = refusal.promise() > raw(promise_);
  outbid_by_ = std::max(outbid_by_, Epoch{refusal.promise()});
  if (auto* standing = std::get_if<Standing>(&role_)) {
    standing->tied = true;  // In a tie, enough other promises may still be on their way.
    if (outbid) withdraw();
  } else if (outbid && std::holds_alternative<Leading>(role_)) {
    note(fmt::format("stops leading: {} has promised epoch {}", name(from), refusal.promise()));
    lose_leader();
  }
}

}  // namespace harborline::replica
