#include "host/leadership.h"

#include "base/contains.h"
#include "region/rhythm.h"
#include "replica/timing.h"

namespace harborline::host {
namespace {

// A follower is asked within a round of hearing its leader, and its silence is noticed within another.
constexpr Duration kOutOfTouch = replica::kStranded - 2 * region::kRound;
// After an outage most vehicles are far from their dossiers, and their reports would fill the network that
// must bring those. One in this many is enough to ask for a dossier. Fewer are later to give a vehicle
// weight.
constexpr std::uint64_t kReportsPerStray = 6;

// A member that is cut off looks just like one that has stopped.
bool is_silent(const replica::Peer& member, Instant now) {
  return !member.version || member.only_heard || now - member.unheard_since().value_or(now) >= kOutOfTouch;
}

std::optional<DialWindow::Purpose> purpose_if_repeated(region::MessageKind kind) {
  using enum region::MessageKind;
  if (kind == kCrossCheck) return DialWindow::Purpose::kCrossCheck;
  return kind == kCustody || kind == kStray ? std::optional(DialWindow::Purpose::kHome) : std::nullopt;
}

template <class Message>
void attest_time(const FleetClock& clock, Now now, Message& message) {
  const auto margin = clock.attested(now.mono);
  if (!margin) return;
  message.set_fleet_time(now.wall.time_since_epoch().count());
  *message.mutable_time_margin() = to_message(*margin);
}

}  // namespace

Leadership::Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, Now now)
    : services_(services),
      id_(id),
      block_{epoch},
      city_(services.context.cluster->city),
      model_(services.context.cluster->sensor_model),
      region_({*city_, model_, id, epoch, round_phase, services.registers.latest_restart(id)},
              services.registers.state(id), services.registers.last_commit_started(id), *this,
              services.context.counters.regions, now),
      answerer_(services, id, *city_, Crowd::Server::kLeader),
      started_(now.mono) {
  region_.use_block(block_.index);
  if (const auto past = region_.inherited_past()) services.clock.note_past(*past, now.mono);
  region_.expect_range(services.context.cluster->longest_range_m());
  answerer_.arrange(region_, now.mono);
}

void Leadership::send(RegionId to, region::MessageKind kind, Bytes message, Now now) {
  if (!services_.context.has_region(to)) return;
  if (const auto purpose = purpose_if_repeated(kind);
      purpose && !services_.router.may_send_unhurried(to, *purpose, now.mono))
    return;
  const Delivery delivery = kind == region::MessageKind::kCustody ? Delivery::kOrdered : Delivery::kFleeting;
  peer::Message mail = mail_message(id_, epoch(), message);
  if (const auto margin = services_.clock.attested(now.mono)) {
    *mail.mutable_mail()->mutable_time_margin() = to_message(*margin);
  } else if (const auto past = surely_past(now)) {
    mail.mutable_mail()->set_surely_past(past->time_since_epoch().count());
  }
  mail.mutable_mail()->set_passes_inquiry(kind == region::MessageKind::kInquiry);
  services_.router.send(to, mail, delivery, now.mono);
}

bool Leadership::may_send_stray(Instant now) {
  return !services_.registers.unrest(id_).is_acute(now) ||
         services_.context.driver.random() % kReportsPerStray == 0;
}

void Leadership::settle(region::Finding finding) {
  const auto asker = decode<Asker>(finding.return_address);
  if (!asker) return;
  services_.feed.reply(*asker, finding.refusal.empty()
                                   ? ReplyBody{DossierReply{id_, std::move(finding.dossier)}}
                                   : ReplyBody{Failed{std::move(finding.refusal)}});
}

// One that the others can do without may have been replaced, and they stop marking their scenes for it.
bool Leadership::may_answer(Instant now) const {
  return now - services_.registers.last_commit_started(id_) < replica::kAloneFor ||
         services_.registers.is_in_every_quorum(id_);
}

// The next leader would otherwise wait out a lease for each of those.
void Leadership::stop(Now now) {
  region_.stop_leading(members_in_touch_, now);
  if (leaseless_.empty()) return;
  const Epoch next{raw(epoch()) + 1};
  peer::Message message;
  message.mutable_leaseless()->set_next_epoch(raw(next));
  for (const NodeId member : leaseless_) {
    message.mutable_leaseless()->add_members(raw(member));
    services_.router.inherit_farewell(member, id_, next);
  }
  for (const auto& [member, end] : lease_ends_) {
    if (!contains(leaseless_, member)) services_.context.send(member, id_, message, Delivery::kOrdered);
  }
}

bool Leadership::has_left(NodeId member) const { return services_.router.has_left(member, id_, epoch()); }

// No lease runs from later than the member's last answer, nor one of an earlier epoch from after this began.
Instant Leadership::lease_end(const replica::Peer& member) const {
  if (!member.may_be_active || member.fitness == replica::Fitness::kFailedDisk || has_left(member.node))
    return Instant::min();
  return std::max(member.last_well, started_) + replica::kSurelySilentAfter;
}

// One that has not heard of this epoch still tells its neighbours that they have all of the region's reports.
void Leadership::wait_for_predecessors(Instant now) {
  Instant until = Instant::min();
  for (const replica::Peer& peer : services_.registers.all_peers(id_)) {
    if (!peer.version && !has_left(peer.node)) until = std::max(until, peer.led_until + region::kAttestFor);
  }
  region_.hold_frames_until(until);
  waits_for_predecessors_ = now < until;
}

// Returns when a member that is being asked now would count as silent.
Instant Leadership::watch_members(Instant now) {
  bool absent = std::ranges::any_of(services_.registers.passed_over(id_),
                                    [this](NodeId node) { return !has_left(node); });
  members_in_touch_ = !absent;
  Instant next = Instant::max();
  const auto peers = services_.registers.all_peers(id_);
  leaseless_.clear();
  for (const replica::Peer& peer : peers) {
    lease_ends_[peer.node] = lease_end(peer);
    if (has_left(peer.node) || now >= std::max(peer.last_well, started_) + replica::kSurelySilentAfter)
      leaseless_.push_back(peer.node);
    if (const auto since = peer.unheard_since(); since && now - *since < kOutOfTouch)
      next = std::min(next, *since + kOutOfTouch);
  }
  for (const auto& [node, end] : lease_ends_) {
    if (now >= end || has_left(node)) continue;
    const auto peer = std::ranges::find(peers, node, &replica::Peer::node);
    members_in_touch_ &= peer != peers.end() && !peer->is_late(now);
    absent |= peer == peers.end() || is_silent(*peer, now);
  }
  if (!std::exchange(member_was_absent_, absent) && !absent) return next;
  if (now - started_ < replica::kLate) {
    region_.note_unheard_member(now);
  } else {
    region_.note_rival(now);
  }
  return next;
}

void Leadership::follow_register(Now now) {
  if (!commit_pending_ || services_.registers.has_pending(id_)) return;
  commit_pending_ = false;
  watch_members(now.mono);
  lender_.overtake_the_silent(services_.registers.peers(id_), !region_.has_majority(now.mono), now.mono);
  for (const replica::Peer& follower : services_.registers.peers(id_)) lend_to(follower, now.mono);
  follow_lender();
  region_.committed(now);
  answerer_.arrange(region_, now.mono);
  if (std::exchange(had_crowd_, has_crowd()) != has_crowd()) send_bulletin(std::nullopt);
}

Instant Leadership::work(Now now) {
  replica::Registers& registers = services_.registers;
  if (region_.asleep()) {
    region_.confirm(registers.last_commit_started(id_));
    return std::min(watch_members(now.mono), region_.work(now));
  }
  const Instant confirmed = registers.last_confirmed(id_);
  if (std::exchange(confirmed_, confirmed) < confirmed || member_was_absent_) watch_members(now.mono);
  region_.still_leads(confirmed, now.mono);
  if (waits_for_predecessors_) wait_for_predecessors(now.mono);
  const Instant next = region_.work(now);
  if (region_.needs_new_block()) {
    lender_.take_next_block();
    follow_lender();
  }
  if (commit_pending_) return next;
  if (now.mono < region_.commit_due()) return std::min(next, region_.commit_due());
  if (!registers.can_propose(id_)) return next;
  if (lender_.nearly_exhausted()) {
    registers.renew_epoch(id_, now.mono);
    return next;
  }
  commit_pending_ = true;
  registers.propose(id_, region_.prepare_commit(now), now.mono);
  follow_register(now);  // A lone replica's heartbeat is committed at once.
  return next;
}

void Leadership::publish_stored_flags(std::optional<SessionId> only) {
  services_.feed.publish_stored(id_, region_.archive(), only);
}

void Leadership::send_bulletin(std::optional<Now> now) {
  peer::Message message;
  peer::Bulletin& bulletin = *message.mutable_bulletin();
  bulletin.set_epoch(raw(block_.epoch));
  bulletin.set_block(block_.index);
  if (now) attest_time(services_.clock, *now, bulletin);
  bulletin.set_vehicles(vehicles());
  bulletin.set_has_crowd(has_crowd());
  const Route route = services_.registers.route(id_).value_or(Route{});
  for (const NodeId member : route.members) {
    if (member != services_.context.self) services_.context.send(member, id_, message, Delivery::kFleeting);
  }
}

void Leadership::on_borrow(NodeId from, const peer::Borrow& borrow, Instant now) {
  const auto followers = services_.registers.peers(id_);
  const auto follower = std::ranges::find(followers, from, &replica::Peer::node);
  if (follower == followers.end()) return;
  if (borrow.first_since_start() && std::exchange(last_newcomer_, borrow.nonce()) != borrow.nonce())
    answerer_.reintroduce_vehicles(now);
  borrowers_[from] = borrow.nonce();
  lend_to(*follower, now);
  follow_lender();
}

void Leadership::lend_to(const replica::Peer& follower, Instant now) {
  const auto borrower = borrowers_.find(follower.node);
  if (borrower == borrowers_.end()) return;
  const auto lent = lender_.lend(follower, borrower->second, now);
  if (!lent) return;
  peer::Message message;
  peer::Loan& loan = *message.mutable_loan();
  loan.set_nonce(borrower->second);
  loan.set_epoch(raw(epoch()));
  loan.set_block(*lent);
  borrowers_.erase(borrower);
  services_.context.send(follower.node, id_, message, Delivery::kFleeting);
}

void Leadership::on_check_in(NodeId from, const peer::CheckIn& check_in, Now now) {
  peer::Message message;
  peer::Lease& lease = *message.mutable_lease();
  lease.set_nonce(check_in.nonce());
  attest_time(services_.clock, now, lease);
  const auto followers = services_.registers.peers(id_);
  if (const auto follower = std::ranges::find(followers, from, &replica::Peer::node);
      follower != followers.end()) {
    services_.router.note_return(from, id_, epoch());
    std::erase(leaseless_, from);
    const Instant since = std::min(follower->last_well, services_.registers.last_commit_started(id_));
    lease.set_lasts((since + replica::kAloneFor - now.mono).count());
  }
  services_.context.send(from, id_, message, Delivery::kFleeting);
}

void Leadership::follow_lender() {
  if (std::exchange(block_.index, lender_.own_block()) == lender_.own_block()) return;
  region_.use_block(block_.index);
  send_bulletin(std::nullopt);
}

}  // namespace harborline::host
