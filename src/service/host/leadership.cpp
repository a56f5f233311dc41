#include "host/leadership.h"

#include "base/contains.h"
#include "cluster/revocations.h"
#include "host/permissions.h"
#include "host/remains.h"
#include "host/unconfirmed.h"
#include "judge/merging.h"
#include "region/rhythm.h"
#include "replica/timing.h"
#include "schema/message.h"

namespace harborline::host {
namespace {

// A member that has left a question unanswered for this long may be cut off, and some vehicles with it.
constexpr Duration kOutOfTouch = 2 * region::kRound;
// Witnesses that fell silent with it are waited for this long. Longer rides out longer cuts, and waits for
// more that have parked.
constexpr Duration kCutLasts = 8s;
// After an outage most vehicles are far from their dossiers, and their reports would fill the network that
// must bring those. So each asks for its dossier in one round of this many, which is prime so that slow
// senders have their turns too. More are later to give a vehicle weight.
constexpr std::uint64_t kRoundsPerStray = 7;

// A vehicle with this much guilt may be flagged within two seconds. Less keeps more regions from moving, for
// honest vehicles' slips.
constexpr float kGuiltOfASuspect = 1.0F / 3;

// Mail tells of this lane's own clock for so long in each second, in which each neighbour gets some.
constexpr Duration kOwnClockFor = 3 * region::kRound / 2;

// An order that can't be published for this long is answered as unconfirmed. Longer allows for slower disks,
// and must be less than an operator's tool waits.
constexpr Duration kConfirmsOrderWithin = 3s;

// Looked at each second. More gives an upgraded store its rows sooner, and reads more of its disk at once.
constexpr int kParkedAtOnce = 32;

// One that has been caught has no weight left to lose.
bool holds_suspect(const region::Region& region) {
  const auto is_grave = [](const judge::Pair& pair) { return pair.guilt() >= kGuiltOfASuspect; };
  return region.load().second_tier > 0 && std::ranges::any_of(region.holdings().all(), [&](const auto& held) {
           return std::ranges::any_of(held.second.dossier.pairs, is_grave) &&
                  !region.is_down_weighted(held.first);
         });
}

std::optional<DialWindow::Purpose> purpose_if_repeated(region::MessageKind kind) {
  using enum region::MessageKind;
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

Leadership::Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, float cost, Now now)
    : services_(services),
      id_(id),
      epoch_(epoch),
      city_(services.context.cluster->city),
      model_(services.context.cluster->sensor_model),
      meter_(cost, now.mono),
      region_({.city = *city_,
               .model = model_,
               .id = id,
               .epoch = epoch,
               .round_phase = round_phase,
               .restart = services.registers.latest_restart(id),
               .engines = std::min(meter_.engines(), services.context.spare_cores)},
              services.registers.state(id), services.registers.last_commit_started(id), *this,
              services.context.counters.regions, now),
      answerer_(services, id, *city_),
      started_(now.mono) {
  if (const auto past = region_.inherited_past()) services.clock.note_past(*past, now.mono);
  region_.expect_range(services.context.cluster->longest_range_m());
  region_.set_erased(cluster::erased_in(*services.context.cluster));
  region_.set_readmitted(cluster::readmitted_in(*services.context.cluster));
  answerer_.arrange(region_, now.mono);
}

// A small machine runs out of packets first, at about twice as many vehicles as make a crowd.
float Leadership::cost() const {
  const auto room = 2 * static_cast<float>(services_.context.driver.crowd_limit());
  return std::max(meter_.cost(), Balancer::kFull * static_cast<float>(answerer_.vehicles()) / room);
}

void Leadership::send(RegionId to, region::MessageKind kind, Bytes message, Now now) {
  // Those that hear from a leader ask no other member, and send it dossiers.
  if (!services_.context.has_region(to) || !takes_reports(now.mono)) return;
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
  if (now.mono.time_since_epoch() % Balancer::kInterval < kOwnClockFor)
    add_own_clock(services_.clock, services_.context.lane, now, mail);
  mail.mutable_mail()->set_passes_inquiry(kind == region::MessageKind::kInquiry);
  mail.mutable_mail()->set_has_suspect(holds_suspect_ && kind == region::MessageKind::kViews);
  services_.router.post(to, mail, delivery, now.mono, kind == region::MessageKind::kViews);
}

bool Leadership::still_allows(ByteView envelope) const {
  return allows_inquiry(envelope, *services_.context.cluster) &&
         !services_.context.driver.awaits_cluster_file();
}

bool Leadership::may_send_stray(VehicleId vehicle, Instant now) {
  return !services_.registers.unrest(id_).is_acute(now) ||
         (raw(vehicle) + now.time_since_epoch() / region::kRound) % kRoundsPerStray == 0;
}

void Leadership::settle(region::Finding finding) {
  finding.is_of_order ? unconfirmed_.push_back(std::move(finding)) : reply_with(std::move(finding));
}

// An order that changes nothing may repeat one that is not yet published.
void Leadership::confirm_orders(Instant now) {
  if (services_.registers.has_published(id_)) {
    unconfirmed_since_.reset();
  } else if (!unconfirmed_.empty() && !unconfirmed_since_) {
    unconfirmed_since_ = now;
    services_.registers.hasten_publishing(id_, now);
    return confirm_orders(now);
  }
  if (unconfirmed_since_ && now - *unconfirmed_since_ < kConfirmsOrderWithin) return;
  for (region::Finding& finding : std::exchange(unconfirmed_, {})) {
    if (unconfirmed_since_ && finding.refusal.empty()) finding.refusal = kUnconfirmed;
    reply_with(std::move(finding));
  }
}

void Leadership::reply_with(region::Finding finding) {
  const auto asker = decode<Asker>(finding.return_address);
  if (!asker) return;
  services_.feed.reply(*asker, finding.refusal.empty()
                                   ? ReplyBody{DossierReply{id_, std::move(finding.dossier)}}
                                   : ReplyBody{Failed{std::move(finding.refusal)}});
}

// One that the others can do without may have been replaced, and they stop marking their scenes for it.
bool Leadership::has_lease(Instant now) const {
  return now - services_.registers.last_confirmed(id_) < replica::kAloneFor ||
         services_.registers.is_in_every_quorum(id_);
}

void Leadership::answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) {
  if (!has_lease(now.mono)) return answerer_.abandon(waiters);
  if (!std::ranges::all_of(waiters, &region::Waiter::stale)) uptake_.sent_fresh(scene.segment, scene.frame);
  answerer_.answer(region_, scene, waiters, now);
}

void Leadership::note_uptake(const wire::Request& request, const Caller& caller, Instant now) {
  uptake_.heard(request, now);
  const auto& frame = request.acknowledged;
  if (!frame || request.may_have_waited_longer()) return;
  if (const auto cut = region_.cut_at(frame->segment, frame->frame))
    punctuality_.note(request.sender.group, caller.arrived - *cut - request.echo_delay, now);
}

bool Leadership::has_slow_members(Instant now) const {
  const auto members = services_.registers.all_peers(id_);
  const auto steady = std::ranges::count_if(members, [now](const auto& one) { return one.is_steady(now); });
  return 2 * steady < std::ssize(members) && now - started_ > replica::kSteady + region::kRound &&
         takes_reports(now);
}

void Leadership::stop(Now now) { region_.stop_leading(!had_rival_, now); }

// A leader that has not heard of this epoch goes on answering vehicles until its lease ends. At first it also
// tells its neighbours that they have all of the region's reports.
void Leadership::watch_predecessors(Instant now) {
  const Instant led_until = services_.registers.others_led_until(id_);
  region_.delay_frames_until(led_until + region::kAttestFor);
  had_rival_ = now < led_until + replica::kSurelySilentAfter || !services_.registers.passed_over(id_).empty();
  if (now - started_ < replica::kLate) {
    region_.note_unheard_member(now);
  } else {
    region_.note_rival(now);
  }
}

void Leadership::watch_members(Instant now) {
  const auto may_be_cut_off = [now](const replica::Peer& member) {
    return member.may_be_active && member.fitness < replica::Fitness::kRetiring &&
           now - member.last_well < kCutLasts &&
           (member.only_heard || now - member.unheard_since().value_or(now) >= kOutOfTouch);
  };
  if (std::ranges::any_of(services_.registers.all_peers(id_), may_be_cut_off)) region_.note_cut(now);
}

void Leadership::follow_register(Now now) {
  if (!commit_pending_ || services_.registers.has_pending(id_)) return;
  if (now.mono < flag_waits_until_ && !services_.registers.has_published(id_)) return;
  commit_pending_ = false;
  watch_members(now.mono);
  region_.committed(now);
  holds_suspect_ = holds_suspect(region_);
  if (holds_suspect_) note_suspect(now.mono);
  answerer_.arrange(region_, now.mono);
  if (std::exchange(had_crowd_, has_crowd()) != has_crowd()) send_bulletin(std::nullopt);
}

Instant Leadership::work(Now now) {
  const Meter::Running running(meter_, services_.context.driver);
  replica::Registers& registers = services_.registers;
  follow_register(now);
  confirm_orders(now.mono);
  if (registers.leading(id_) != epoch_) return now.mono;
  if (had_rival_) watch_predecessors(now.mono);
  merge_remains(now);
  if (region_.asleep()) {
    region_.confirm(registers.last_commit_started(id_));
    confirmed_asleep_ = registers.last_confirmed(id_);
    return region_.work(now);
  }
  region_.led_until(registers.led_until(id_));
  // A lease is renewed only for a commit that waits, and a sleeping region had none.
  if (const Instant confirmed = registers.last_confirmed(id_); confirmed != confirmed_asleep_)
    region_.still_leads(confirmed, now.mono);
  const Instant next = region_.work(now);
  if (commit_pending_) {
    if (registers.wants_draft(id_, now.mono)) registers.draft(id_, region_.draft(), now.mono);
    return now.mono < flag_waits_until_ ? std::min(next, flag_waits_until_) : next;
  }
  if (now.mono < region_.commit_due()) return std::min(next, region_.commit_due());
  if (!registers.can_propose(id_)) return next;
  if (region_.needs_new_epoch()) {
    registers.renew_epoch(id_, now.mono);
    return next;
  }
  commit_pending_ = true;
  services_.context.driver.flush_datagrams();
  Changes changes = region_.prepare_commit(now);
  const bool has_flag =
      contains(changes, Table::kFlag, [](const Change& change) { return change.key.table; });
  flag_waits_until_ = has_flag ? now.mono + replica::kConfirmWithin : Instant::min();
  Bytes coded = rounds_.encode(registers.state(id_), changes, services_.context.driver.least_coded_round());
  registers.propose(id_, std::move(changes), now.mono, std::move(coded));
  follow_register(now);  // A lone replica's heartbeat is committed at once.
  return unconfirmed_.empty() ? next : now.mono;
}

void Leadership::share(const record::Rows& rows) {
  services_.rows.add(rows, services_.registers.route(id_).value_or(Route{}).members);
}

bool Leadership::merge(ByteView remains) {
  const std::size_t name = std::hash<std::string>{}(schema::field_of(remains));
  if (merged_.contains(name)) return true;
  unmerged_.try_emplace(name, remains.begin(), remains.end());
  return false;
}

void Leadership::merge_remains(Now now) {
  for (const auto& [name, packed] : std::exchange(unmerged_, {})) {
    const Remains remains(packed, services_.registers.state(id_));
    share(remains.rows(rows()));
    if (remains.merge_into(id_, region_, rows(), now)) merged_.insert(name);
  }
}

// Only the open flags are taken, since the state may have a write that is not yet committed.
void Leadership::share_parked_rows() {
  const auto& flagged = services_.registers.parked_flags(id_);
  auto next = flagged.lower_bound(std::exchange(next_parked_, VehicleId{}));
  std::optional<VehicleId> unread;
  for (int count = 0; next != flagged.end() && count < kParkedAtOnce; ++next, ++count) {
    const VehicleId vehicle = next->first;
    if (parked_read_.contains(vehicle) || rows().find(vehicle).open_count() >= next->second) continue;
    const auto stored = services_.registers.fetch(id_, {Table::kParked, raw(vehicle)});
    if (!stored) {
      unread = unread.value_or(vehicle);
      continue;
    }
    parked_read_.insert(vehicle);
    const auto home = schema::parse<custody::pb::Home>(*stored).value_or(custody::pb::Home{});
    judge::Dossier dossier = judge::read_dossier(schema::bytes_in(home.dossier())).value_or(judge::Dossier{});
    dossier.closed_flags = {};
    dossier.suspicion = {};
    share({{vehicle, judge::row_of(dossier)}});
  }
  next_parked_ = unread.value_or(next != flagged.end() ? next->first : VehicleId{});
}

void Leadership::publish_stored_flags(std::optional<SessionId> only) {
  services_.feed.publish_stored(id_, region_.archive(), only);
}

void Leadership::send_bulletin(std::optional<Now> now, Balancer::Load load_to_shed) {
  peer::Message message;
  peer::Bulletin& bulletin = *message.mutable_bulletin();
  bulletin.set_epoch(raw(epoch_));
  if (now) {
    attest_time(services_.clock, *now, bulletin);
    add_own_clock(services_.clock, services_.context.lane, *now, message);
  }
  bulletin.set_cost(cost());
  bulletin.set_load_to_shed(load_to_shed.all);
  bulletin.set_large_load(load_to_shed.large);
  bulletin.set_has_crowd(has_crowd());
  const Route route = services_.registers.route(id_).value_or(Route{});
  for (const NodeId member : route.members) {
    if (member != services_.context.self) services_.context.send(member, id_, message, Delivery::kFleeting);
  }
}

void Leadership::on_check_in(NodeId from, const peer::CheckIn& check_in, Now now) {
  if (check_in.wants_vehicles()) answerer_.reintroduce_vehicles(now.mono);
  peer::Message message;
  message.mutable_checked_in()->set_nonce(check_in.nonce());
  attest_time(services_.clock, now, *message.mutable_checked_in());
  services_.context.send(from, id_, message, Delivery::kFleeting);
}

}  // namespace harborline::host
