#include "client/core.h"

#include <utility>

#include "base/contains.h"
#include "wire/per_thread.h"
#include "wire/report_codec.h"

namespace harborline::client {
namespace {

constexpr std::size_t kMaxPending = 64;
// More tries can ride out a longer takeover, and multiply the load on a region that is already slow.
constexpr std::size_t kMaxAttempts = 4;
// These reach each of a region's nodes. If none answers, the region is behind or changing leaders and has the
// report already, so the next try waits twice as long.
constexpr std::size_t kQuickAttempts = 3;
// Once the leader has answered a report that was resent, it is slow and not gone, and resends would only slow
// it more. So for a while a report gets a single second try, late. Longer ends a storm more surely, and
// leaves more lost datagrams unrepaired.
constexpr Duration kRestraint = 2s;
constexpr Duration kPatienceInRestraint = 95ms;  // Just before the next report, which then goes to two.
// Resends are what tells followers of a dead leader, so even in restraint one report in this many is resent
// on time. Fewer find it sooner, and load a slow one more.
constexpr std::uint32_t kScoutEvery = 16;
// With no service for this long, a seed is asked too. Sooner finds a moved region faster.
constexpr Duration kAskSeedAfter = 300ms;
// Each later wait is up to twice as long, as far as this. Longer spares a slow network, and is slower to get
// past dead seeds.
constexpr Duration kLongestSeedGap = 2s;
// After a scene. Shorter finds a moved region sooner, and may draw a vehicle away in the midst of a failover.
constexpr Duration kContactsOutrankSeeds = 1s;
// Fallbacks hear of a vehicle at a random time within this of its being steered, so that vehicles steered
// together don't come together. Shorter protects an earlier failover.
constexpr Duration kIntroduceWithin = 1s;
// A node that restarts forgets. Shorter reminds it sooner, for two datagrams each time.
constexpr Duration kIntroduceEvery = 30s;
// While a node has another number of revoked keys. Shorter learns a long list sooner, and asks more in vain
// of a node that is behind.
constexpr Duration kAskForDismissalsAgain = 1s;
// A report that is this much early for the next scene still asks for it, since no sender keeps an exact beat.
constexpr Duration kSceneLeeway = 20ms;
// Two sources of frames never share the bits above these.
constexpr int kBitsOfOneSource = 16;

}  // namespace

std::optional<wire::RunId> run_of(ByteView datagram) {
  if (const auto notice = wire::parse_notice(datagram)) return notice->run;
  if (const auto dismissals = wire::parse_dismissals(datagram)) return dismissals->run;
  const auto sealed = wire::parse_datagram(datagram);
  const auto* header = sealed ? std::get_if<wire::AnswerHeader>(&sealed->header) : nullptr;
  return header != nullptr ? std::optional(header->run) : std::nullopt;
}

Core::Core(const wire::Credentials& credentials, Driver& driver, CoreOptions options)
    : driver_(driver),
      options_(std::move(options)),
      sealer_(credentials.key, credentials.certificate, [&driver] { return driver.random(); }),
      contacts_(credentials.seeds, driver.random(), options_.last_known),
      radio_([&driver] { return driver.random(); }),
      next_sequence_(static_cast<std::uint32_t>(driver.random())) {
  if (!options_.revoked_keys) return;
  for (const wire::PublicKey& key : *options_.revoked_keys) sealer_.shut_out(key);
}

void Core::prepare(std::optional<wire::Steering> steering, Instant now) {
  if (follow(steering, now)) {
    introduce(0, now);
  } else {
    transmit(contacts_.first(), {});
  }
}

std::optional<std::string_view> Core::submit_as(ObjectClass own, const Report& report, Instant due,
                                                Now clocks) {
  if (const auto fault = fault_in(report)) return fault;
  clocks_ = clocks;
  const Instant now = clocks.mono;
  if (pending_.size() == kMaxPending) settle_oldest(1);
  const Wish wish = wish_at(due);
  Pending& pending = pending_.emplace_back(Pending{.sequence = next_sequence_++,
                                                   .due = due,
                                                   .wish = wish,
                                                   .base = wish == Wish::kScene ? base_ : latest_});
  pending.record = {sealer_.vehicle(), report.measured};
  pending.record.delay = clocks.wall + (due - now) - report.measured;
  pending.sector_is_partial = sealer_.certificate().is_gateways && report.sector_is_partial;
  pending.is_cut_short = sealer_.certificate().is_gateways && report.is_cut_short;
  wire::write_report_as(own, report, pending.report);
  if (pending.sector_is_partial && nodes_read_ground_)
    wire::write_report_as(own, report, pending.with_ground, true);
  if (sealer_.certificate().withdrawal == wire::kNamesSigners) {
    wire::append_signers(signers_, pending.report);
    if (!pending.with_ground.empty()) wire::append_signers(signers_, pending.with_ground);
  }

  if (options_.revoked_keys && now >= ask_seeds_for_dismissals_at_) ask_seeds_for_dismissals(now);
  budget_.note_report();
  radio_.note_report();
  send_new(pending, now);
  if (now >= introduce_at_) introduce(1, now);
  return std::nullopt;
}

void Core::on_datagram(ByteView datagram, Instant now) {
  if (const auto notice = wire::parse_notice(datagram)) return on_notice(*notice);
  if (const auto dismissals = wire::parse_dismissals(datagram)) return on_dismissals(*dismissals);
  std::optional<Sealer::Opened> opened = sealer_.open(datagram);
  if (const auto received = sealer_.take_receipt())
    radio_.note_datagram(received->first, received->second,
                         opened ? std::optional(opened->cover.receipt) : std::nullopt, now);
  if (!opened) return;
  const wire::Answer& answer = opened->answer;
  note_dismissals_tally(*opened, now);
  const auto pending = std::ranges::find(pending_, answer.sequence, &Pending::sequence);
  if (pending == pending_.end()) {
    // Another contact was quicker with the latest report, but this one is alive.
    if (answer.sequence + 1 == next_sequence_ && !answer.refusal) contacts_.served_by(opened->node);
    return;
  }
  // A spare that passes on a contact's scene must not make the vehicle forget which contact is alive.
  if (!answered_by_ || contains(contacts_.steering().contacts, opened->node, &wire::Contact::node))
    answered_by_ = opened->node;
  if (answer.city) city_ = answer.city;
  note_answer(*pending, *opened, now);
  if (answer.refusal) {
    on_refusal(*pending, *opened, *answer.refusal, now);
  } else {
    on_scene(*pending, *opened, now);
  }
}

void Core::tick(Instant now) {
  while (!pending_.empty() && now >= pending_.front().expiry()) settle_oldest(1);
  spares_.send_due(now, std::bind_front(&Driver::send, &driver_));
  for (Pending& pending : pending_) {
    if (now < pending.resend_at) continue;
    if (radio_.is_only_slow(now)) {
      pending.resend_at = Instant::max();
      continue;
    }
    // A silent node may have restarted, and forgotten the ticket.
    for (const Attempt& attempt : pending.attempts) sealer_.drop_ticket(attempt.node);
    if (pending.attempts.front().node == contacts_.first().node && !radio_.explains_silence(now))
      contacts_.doubt_first();
    resend(pending, now);
  }
}

Instant Core::next_deadline() const {
  Instant deadline = pending_.empty() ? Instant::max() : pending_.front().expiry();
  for (const Pending& pending : pending_) deadline = std::min(deadline, pending.resend_at);
  return std::min(deadline, spares_.next());
}

bool Core::is_too_soon(Instant due, Instant last) const {
  return options_.scene_interval > Duration{} && due + kSceneLeeway < last + options_.scene_interval;
}

// A whole scene is several deltas long. In a full cell, it would make the next base late too, and the
// cell would stay full with room for every delta. So there scenes are asked for seldom, until it
// clears.
Core::Wish Core::wish_at(Instant due) {
  const auto may_yet_do = [&](const Pending& one) {
    return one.wish == Wish::kScene && !one.record.latency &&
           due < one.due + std::max<Duration>(kDeadline, round_trip_.slow()) && is_too_soon(due, one.due);
  };
  if (is_too_soon(due, good_scene_asked_) || std::ranges::any_of(pending_, may_yet_do))
    return Wish::kNoSceneYet;
  const bool comes_whole = !base_.held || due - base_.asked > wire::kOldestBase;
  if (due < scene_asked_ + wire::kOldestBase / (comes_whole ? 1 : 2) && !options_.declines_objects &&
      (radio_.is_bloated() || (comes_whole && radio_.is_choked(due))))
    return Wish::kNoRoom;
  scene_asked_ = due;
  return Wish::kScene;
}

void Core::send_new(Pending& pending, Instant now) {
  const bool in_doubt = contacts_.first_in_doubt();
  const bool seed_due = seed_is_due(now);
  const std::optional<NodeId> answered_by = std::exchange(answered_by_, std::nullopt);
  // A fallback's answers may settle every report before any timer finds that the ticket is dead.
  if (in_doubt) sealer_.drop_ticket(contacts_.first().node);

  if (seed_due && !answered_by && !budget_.can_pay()) return ask_seed(pending, now);
  const wire::Contact& likeliest =
      in_doubt && !budget_.can_pay() ? contacts_.likeliest(answered_by) : contacts_.first();
  send(pending, likeliest, now);
  // The seed has the first call on the budget, and keeps its turn until that can pay.
  if (seed_due && budget_.can_pay()) ask_seed(pending, now);
  if (in_doubt && budget_.can_pay() && contacts_.steering().contacts.size() > 1)
    send(pending, contacts_.next_fallback(), now);
}

bool Core::seed_is_due(Instant now) {
  if (ask_seed_at_ == Instant::max()) {
    seed_gap_ = kAskSeedAfter;
    ask_seed_at_ = now + seed_gap_;
  }
  return now >= ask_seed_at_;
}

// The waits are random, so that vehicles that lost service together don't ask together.
void Core::ask_seed(Pending& pending, Instant now) {
  seed_gap_ = std::min(2 * seed_gap_, kLongestSeedGap);
  ask_seed_at_ = now + seed_gap_ - random_within(seed_gap_ / 2);
  send(pending, contacts_.next_seed(), now);
}

Duration Core::random_within(Duration span) {
  return Duration{static_cast<Duration::rep>(driver_.random() % span.count())};
}

wire::Request Core::head_of(const Pending& pending, Instant now) const {
  wire::Request head{.sequence = pending.sequence,
                     .route_digest = contacts_.steering().digest,
                     .resent = !pending.attempts.empty(),
                     .sent = clocks_.wall + (now - clocks_.mono),
                     .wants_held = options_.wants_held,
                     .wants_uncertainty = options_.wants_uncertainty,
                     .wants_city = sealer_.certificate().is_gateways ? clock_is_seconded_
                                                                     : options_.memory != nullptr && !city_,
                     .wants_borne_out = options_.wants_borne_out,
                     .declines_objects = options_.declines_objects || pending.wish != Wish::kScene,
                     .reads_rice = true,
                     .crop_m = options_.crop_m,
                     .originals = options_.originals};
  head.wants_ground = wants_ground_ && !head.declines_objects;
  head.report.sector_is_partial = pending.sector_is_partial;
  head.report.is_cut_short = pending.is_cut_short;
  // A whole scene can't build on a cropped one, but a head builds on nothing.
  if (const auto& base = pending.base.held;
      base && (head.declines_objects || head.crop_m > 0 || !base->window)) {
    head.acknowledged = {base->frame.head.segment, base->frame.head.number};
    head.acknowledged_window = base->window;
    head.echo_delay = wire::Request::told_exactly(now - pending.base.arrived);
  }
  return head;
}

void Core::send(Pending& pending, const wire::Contact& to, Instant now) {
  if (!pending.attempts.empty() && !budget_.pay()) return;
  const wire::Steering& steering = contacts_.steering();
  wire::Request head = head_of(pending, now);
  if (head.resent) {
    sealer_.drop_ticket(to.node);
    driver_.resent();
    nodes_read_ground_ = false;
  }
  // A node remembers it for as long as the ticket.
  if (!sealer_.has_ticket(to.node, steering.region)) head.newest_node = contacts_.newest_node();
  auto& message = wire::per_thread<Bytes, struct MessageRoom>();
  message.clear();
  Writer writer(message);
  head.head_fields(writer);
  const Bytes& report = head.resent || pending.with_ground.empty() ? pending.report : pending.with_ground;
  writer.append(report.data(), report.size());
  auto& datagrams = wire::per_thread<Bytes, struct DatagramsRoom>();
  datagrams.clear();
  const wire::Volley volley =
      sealer_.seal(to, steering.region, message, datagrams, radio_.protections(round_trip_, now), now);
  spares_.send(to.endpoint, datagrams, volley, now, [this](const Endpoint& endpoint, ByteView run) {
    wire::for_each_datagram(run, [&](ByteView datagram) { driver_.send(endpoint, datagram); });
  });
  pending.attempts.push_back({to.node, steering.region, now, message});
  const Duration patience = round_trip_.patience() * (pending.attempts.size() < kQuickAttempts ? 1 : 2);
  const bool restrained = now < restrained_until_ && pending.sequence % kScoutEvery != 0;
  pending.resend_at = now + (restrained ? std::max(patience, kPatienceInRestraint) : patience);
}

void Core::resend(Pending& pending, Instant now) {
  pending.resend_at = Instant::max();
  if (pending.attempts.size() >= kMaxAttempts || !budget_.can_pay() ||
      now + round_trip_.slow() / 2 > pending.due + kDeadline)
    return;
  // Steering may have named a new leader since the report first left.
  const bool first_tried = contains(pending.attempts, contacts_.first().node, &Attempt::node);
  send(pending, first_tried ? contacts_.next_fallback() : contacts_.first(), now);
  if (pending.attempts.size() >= kQuickAttempts || radio_.explains_silence(now)) return;
  // The last try that can be answered in time goes twice.
  const Instant last_chance = pending.due + kDeadline - round_trip_.slow();
  if (now > last_chance || pending.resend_at <= last_chance) return;
  send(pending, contacts_.next_fallback(), now);
  pending.resend_at = Instant::max();
}

void Core::transmit(const wire::Contact& to, ByteView message) {
  auto& datagrams = wire::per_thread<Bytes, struct DatagramsRoom>();
  datagrams.clear();
  sealer_.seal(to, contacts_.steering().region, message, datagrams);
  wire::for_each_datagram(datagrams, [&](ByteView datagram) { driver_.send(to.endpoint, datagram); });
}

void Core::introduce(std::size_t first_contact, Instant now) {
  for (const wire::Contact& contact : std::span(contacts_.steering().contacts).subspan(first_contact))
    transmit(contact, {});
  introduce_at_ = now + kIntroduceEvery;
}

bool Core::follow(std::optional<wire::Steering>& steering, Instant now) {
  if (!steering || !contacts_.steer(std::move(*steering))) return false;
  introduce_at_ = now + random_within(kIntroduceWithin);
  return true;
}

void Core::on_notice(const wire::Notice& notice) {
  if (notice.run == run() && contacts_.is_outdated_by(notice.succession) &&
      notice.is_genuine(sealer_.certificate()))
    contacts_.replace(notice.succession);
}

void Core::ask_for_dismissals(const wire::Contact& node) {
  transmit(node,
           encode(static_cast<std::uint16_t>(std::min<std::size_t>(sealer_.revoked().size(), UINT16_MAX))));
}

// The node that serves it may be the revoked one, which won't say so.
void Core::ask_seeds_for_dismissals(Instant now) {
  ask_seeds_for_dismissals_at_ = now + kIntroduceEvery;
  for (const wire::Contact& seed : contacts_.seeds()) {
    if (seed.node != contacts_.first().node) ask_for_dismissals(seed);
  }
}

void Core::note_dismissals_tally(const Sealer::Opened& opened, Instant now) {
  const std::uint8_t tally = opened.answer.dismissals_tally;
  if (!options_.revoked_keys || tally == 0 || tally == wire::tally_of_dismissals(sealer_.revoked().size()) ||
      now < heed_tallies_from_)
    return;
  const auto& contacts = contacts_.steering().contacts;
  const auto contact = std::ranges::find(contacts, opened.node, &wire::Contact::node);
  if (contact == contacts.end()) return;
  heed_tallies_from_ = now + kAskForDismissalsAgain;
  ask_for_dismissals(*contact);
}

void Core::on_dismissals(const wire::Dismissals& dismissals) {
  std::vector<wire::Dismissal> news = dismissals.list;
  std::erase_if(news, [this](const wire::Dismissal& one) { return sealer_.revoked().contains(one.key); });
  if (dismissals.run != run() || news.empty() || !wire::verify(dismissals.authority, sealer_.certificate()))
    return;
  for (const wire::Dismissal& dismissal : news) {
    if (!dismissal.is_signed_by(dismissals.authority)) return;
    sealer_.shut_out(dismissal.key);
  }
}

void Core::note_answer(Pending& pending, const Sealer::Opened& opened, Instant now) {
  // With two tries at one node there is no telling which was answered.
  if (std::ranges::count(pending.attempts, opened.node, &Attempt::node) != 1) return;
  Attempt& attempt = *std::ranges::find(pending.attempts, opened.node, &Attempt::node);
  sealer_.keep_ticket(opened.node, attempt.region, opened.ticket);
  if (opened.cover.is_base && !options_.sends_whole)
    sealer_.keep_base(opened.node, std::exchange(attempt.request, {}), attempt.sent);
  const Duration taken = now - attempt.sent;
  radio_.note_answer();
  if (opened.cover.at_node_ms < UINT8_MAX) radio_.note_flight(taken - opened.cover.at_node_ms * 1ms, now);
  if (opened.answer.refusal) return;
  const bool only_slow = &attempt == pending.attempts.data() && opened.node == contacts_.first().node &&
                         round_trip_.is_unusual(taken);
  if (only_slow) restrained_until_ = now + kRestraint;
  round_trip_.add(taken);
}

void Core::on_refusal(Pending& pending, Sealer::Opened& opened, Refusal cause, Instant now) {
  std::optional<wire::Steering>& steering = opened.answer.steering;
  const bool only_directed = cause == Refusal::kUnserved && steering;
  if (!only_directed) driver_.refused(cause);
  // A seed knows only where the region was placed, which is no reason to leave a node that gives scenes.
  // But those may be the degraded ones of a node that is cut off, so the others that it names get a turn.
  if (only_directed && steering->region == contacts_.steering().region && now < seeds_ignored_until_ &&
      !contains(contacts_.steering().contacts, opened.node, &wire::Contact::node))
    return contacts_.note_leads(steering->contacts);
  const bool steered = follow(steering, now);
  if (cause != Refusal::kUnserved) {
    // The report stays open, since another copy may yet be answered.
    pending.resend_at = Instant::max();
    // These rest on the node's own map or clock, so seeds are still asked.
    if (cause == Refusal::kOffMap || cause == Refusal::kLate) return contacts_.served_by(opened.node);
    served_by(opened.node);
  } else if (steered || pending.attempts.size() == 1) {
    resend(pending, now);
  }
}

void Core::on_scene(Pending& pending, Sealer::Opened& opened, Instant now) {
  const wire::DecodedFrame* base = pending.base.held.get();
  SharedFrame decoded = options_.scenes != nullptr ? options_.scenes->decode(opened.answer.scene, base)
                                                   : decode_shared(opened.answer.scene, base);
  if (!decoded) {
    base_ = pending.base = {};
    return resend(pending, now);
  }
  const wire::FrameHead head = decoded->frame.head;
  Order& order = order_of(decoded->setting.segment_name);
  const bool in_doubt =
      order.uncertain || (!order.is_of_this_run && may_precede_untraced_run(pending, opened.answer));
  const bool deposed = head.number < order.last || (head.degraded && in_doubt);
  if (deposed || head.degraded) {
    if (opened.node == contacts_.first().node) contacts_.doubt_first();
  } else {
    served_by(opened.node);
  }
  if (deposed) {
    if (pending.attempts.size() == 1) resend(pending, now);
    return;
  }
  follow(opened.answer.steering, now);
  seeds_ignored_until_ = now + kContactsOutrankSeeds;

  const Freshness freshness{pending.due, opened.answer.stale};
  if (opened.answer.held) driver_.told_held(*opened.answer.held);
  if (pending.sector_is_partial) nodes_read_ground_ = opened.answer.reads_ground;
  if (opened.answer.wants_originals) driver_.asked_for_originals();
  if (head.number > order.last) {
    latest_ = {std::move(decoded), pending.due, now};
    if (pending.wish == Wish::kScene) {
      base_ = latest_;
      deliver({base_.held, freshness}, order);
      // A node's mark may be gone by the next report, but a radio that is always late would be as late again.
      const bool is_late_by_chance = freshness.stale(now) && round_trip_.slow() <= kDeadline;
      if (!head.degraded && !opened.answer.stale && !is_late_by_chance) good_scene_asked_ = pending.due;
    }
  }
  if (pending.wish != Wish::kNoRoom && (!pending.record.latency || !head.degraded)) {
    pending.record = {sealer_.vehicle(),    pending.record.time, now - pending.due,
                      head.segment,         head.number,         head.digest,
                      freshness.stale(now), head.degraded,       pending.record.delay};
  }
  // A degraded scene is worth one try elsewhere, and leaves the report open until its deadline.
  if (head.degraded) pending.resend_at = Instant::max();
  if (head.degraded && pending.attempts.size() == 1) resend(pending, now);
  // No answer to an older report could be newer than this one, so those are settled as they stand.
  settle_oldest(&pending - pending_.data() + (head.degraded ? 0 : 1));
}

// One of a region's only two members has no lease, and may answer alone for ever.
bool Core::may_precede_untraced_run(const Pending& pending, const wire::Answer& answer) const {
  const wire::Steering& steering = answer.steering ? *answer.steering : contacts_.steering();
  return options_.traced_since &&
         (pending.due < *options_.traced_since + kDeposedAnswerFor || steering.contacts.size() == 2);
}

Core::Order& Core::order_of(const std::string& segment) {
  const auto [entry, is_new] =
      orders_.try_emplace(segment, Order{.uncertain = options_.earlier_frames_unknown});
  if (is_new && options_.memory != nullptr && city_) {
    const FrameSeries series{*city_, sealer_.vehicle(), segment};
    entry->second = {options_.memory->last(series), options_.memory->may_lack(series)};
  }
  return entry->second;
}

void Core::deliver(const Delivered& scene, Order& order) {
  const wire::DecodedFrame& frame = *scene.held;
  const FrameNumber number = frame.frame.head.number;
  const bool new_source = order.uncertain || !order.last ||
                          raw(*order.last) >> kBitsOfOneSource != raw(number) >> kBitsOfOneSource;
  if (new_source && options_.memory != nullptr && city_)
    options_.memory->keep({*city_, sealer_.vehicle(), frame.setting.segment_name}, number);
  order = {.last = number, .is_of_this_run = true};
  driver_.deliver(scene);
}

void Core::keep_last_frames() {
  if (options_.memory == nullptr || !city_) return;
  for (const auto& [segment, order] : orders_) {
    if (order.is_of_this_run && order.last)
      options_.memory->keep({*city_, sealer_.vehicle(), segment}, *order.last);
  }
}

void Core::served_by(NodeId node) {
  contacts_.served_by(node);
  contacts_.note_leads({});
  ask_seed_at_ = Instant::max();
}

void Core::settle_oldest(std::size_t count) {
  for (const Pending& pending : std::span(pending_).first(count)) driver_.settle(pending.record);
  pending_.erase(pending_.begin(), pending_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace harborline::client
