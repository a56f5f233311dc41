// Finding a vehicle's holder, and what the holder does with what finds it.
#include "base/codec.h"
#include "base/error.h"
#include "judge/bearings.h"
#include "judge/decisions.h"
#include "model/incarnation.h"
#include "region/erasure.h"
#include "region/region.h"
#include "schema/records.h"
#include "schema/report.h"

namespace harborline::region {
namespace {

// Enough for a stale hint, the home, and a few handoffs that the home has not heard of.
constexpr std::uint32_t kMostHops = 8;
constexpr std::size_t kMostOpenInquiries = 1024;
// So many messages wait so long for parked dossiers to be read. The senders of the rest try again.
constexpr std::size_t kMostUnfetched = 256;
constexpr Duration kLongestFetch = 2s;
// A vehicle that has sent a report from here this lately is still here. Longer keeps the dossier of one that
// tells two stories through more lost reports, and leaves one whose position has jumped longer without
// weight.
constexpr Duration kStillHereFor = 250ms;
// Two reports that came moments apart were measured within this, whatever their dates say.
constexpr Duration kFarthestApart = 2 * kOldestReport;

pb::Inquiry& inquiry_in(pb::Envelope& envelope, VehicleId vehicle, ByteView return_address) {
  envelope.mutable_for_holder()->set_vehicle(raw(vehicle));
  pb::Inquiry& inquiry = *envelope.mutable_for_holder()->mutable_inquiry();
  inquiry.set_return_address(schema::field_of(return_address));
  return inquiry;
}

}  // namespace

Bytes inquiry(VehicleId vehicle, ByteView return_address, const std::optional<FlagEvent>& order,
              const judge::Seen& seen) {
  pb::Envelope envelope;
  pb::Inquiry& inquiry = inquiry_in(envelope, vehicle, return_address);
  if (order) *inquiry.mutable_order() = schema::to_message(*order);
  inquiry.set_seen(schema::field_of(encode(seen)));
  return schema::serialize(envelope);
}

Bytes news_of_row(VehicleId vehicle) {
  pb::Envelope envelope;
  envelope.mutable_for_holder()->set_vehicle(raw(vehicle));
  envelope.mutable_for_holder()->set_row(true);
  return schema::serialize(envelope);
}

Bytes order_to_strip(VehicleId vehicle, ByteView return_address, WallTime before) {
  pb::Envelope envelope;
  pb::Inquiry& inquiry = inquiry_in(envelope, vehicle, return_address);
  inquiry.set_strips(true);
  if (before != WallTime::max()) inquiry.set_strips_before_us(schema::microseconds_of(before));
  return schema::serialize(envelope);
}

Archive& Region::amend_archive(Instant now) {
  wake(now);
  sync_now_ = true;
  return archive_;
}

void Region::send_stray(const intake::Arrival& arrival, std::optional<RegionId> likely_holder, Now now) {
  if (!outlet_.may_send_stray(arrival.sender.vehicle, now.mono)) return;
  pb::Envelope envelope;
  envelope.mutable_for_holder()->set_vehicle(raw(arrival.sender.vehicle));
  pb::StrayReport& stray = *envelope.mutable_for_holder()->mutable_stray();
  stray.set_origin(raw(setup_.id));
  stray.set_sender(schema::field_of(encode(arrival.sender)));
  schema::put_report(arrival.report, stray);
  stray.set_age_us((now.mono - arrival.measured).count());
  stray.set_age_is_guessed(arrival.age_is_guessed);
  pass_to_holder(envelope, likely_holder, now);
}

void Region::pass_to_holder(pb::Envelope& envelope, std::optional<RegionId> likely_holder, Now now) {
  pb::ForHolder& message = *envelope.mutable_for_holder();
  const VehicleId vehicle{message.vehicle()};
  Resident* resident = custody_.is_superseded(vehicle) ? nullptr : holdings_.find(vehicle);
  if (resident == nullptr) {
    if (const auto onward = likely_holder ? likely_holder : custody_.towards_holder(vehicle)) {
      const bool holder_missed =
          message.hops() > 1 || (message.has_stray() && message.stray().origin() == raw(*onward));
      if (holder_missed) custody_.search_for(vehicle, now.mono);
      // A report that comes back to its origin has overtaken the dossier, which is on its way.
      const bool came_back =
          message.has_stray() && message.stray().origin() == raw(setup_.id) && message.hops() > 0;
      if (came_back || message.hops() >= kMostHops) return;
      message.set_hops(message.hops() + 1);
      return post_.send(*onward, message.has_inquiry() ? MessageKind::kInquiry : MessageKind::kStray,
                        envelope, now);
    }
    if (!custody_.fetch(vehicle)) {
      if (unfetched_.size() < kMostUnfetched) unfetched_.emplace_back(envelope, now.mono);
      return;
    }
    // A home that lacks commits may have an old copy, or have forgotten the vehicle.
    const bool creates =
        message.has_stray() ? !lacks_commits_ : message.has_fall() || !outlet_.rows().find(vehicle).empty();
    if (const auto woken = custody_.wake(vehicle, creates, outlet_.home_epoch(vehicle))) {
      resident = take_in(*woken, false, now);
      if (resident == nullptr) return;
      resident->quarantined = lacks_commits_;
      holdings_.allow_for_loss(resident->dossier);
    }
  }
  if (message.has_inquiry()) follow_rows(now);
  if (message.has_inquiry()) open_inquiry(vehicle, message.inquiry(), resident, now.mono);
  if (resident == nullptr) return;
  if (message.has_stray()) take_stray(message.stray(), vehicle, *resident, now);
  if (message.has_fall()) take_fall(message, *resident, now);
  if (message.has_later_stamp() && resident->lacks(schema::from_message(message.later_stamp())))
    fall_behind(vehicle, *resident, message.later_stamp().version(), now);
}

void Region::add_travel(pb::Envelope& envelope, Duration leg) {
  if (!envelope.for_holder().has_stray()) return;
  pb::StrayReport& stray = *envelope.mutable_for_holder()->mutable_stray();
  stray.set_age_us((schema::duration_of(stray.age_us()) + leg).count());
  stray.set_travelled_us((schema::duration_of(stray.travelled_us()) + leg).count());
}

void Region::retry_unfetched(Now now) {
  for (auto& [envelope, since] : std::exchange(unfetched_, {})) {
    if (custody_.fetch(VehicleId{envelope.for_holder().vehicle()})) {
      if (envelope.for_holder().inquiry().has_order() && !outlet_.still_allows(schema::serialize(envelope)))
        continue;
      wake(now.mono);
      add_travel(envelope, now.mono - since);
      pass_to_holder(envelope, std::nullopt, now);
    } else if (now.mono - since < kLongestFetch) {
      unfetched_.emplace_back(std::move(envelope), since);
    }
  }
}

void Region::take_stray(const pb::StrayReport& stray, VehicleId vehicle, Resident& resident, Now now) {
  const City& city = setup_.city;
  const auto sender = decode<Identity>(schema::bytes_in(stray.sender()));
  const auto report = schema::report_in(stray);
  if (stray.origin() >= city.region_count() || !sender || sender->vehicle != vehicle || !report ||
      fault_in(*report))
    return;
  const auto origin = static_cast<RegionId>(stray.origin());
  const Duration age = std::max(schema::duration_of(stray.age_us()), Duration{});
  const intake::Arrival arrival{*sender, *report, city.plane().to_plane(report->position), now.mono - age,
                                stray.age_is_guessed()};
  // The stray itself shows that its origin is up, unless it lay long in a queue or on a link. A receipt says
  // that only the vehicle's own doing can keep its dossier here.
  const bool is_prompt = schema::duration_of(stray.travelled_us()) <= kOldestReport;
  if (origin != setup_.id && is_prompt && setup_.durable && resident.is_believed() && trusted(now.mono)) {
    pb::Envelope receipt;
    receipt.set_stray_receipt(raw(vehicle));
    post_.send(origin, MessageKind::kStray, receipt, now);
  }
  const auto serving = city.serving_segment(arrival.position, origin);
  if (!serving) return;
  const bool within_sight = city.tracked_area(setup_.id).contains(arrival.position);
  // A report from before the latest that was judged may be from before the vehicle got here.
  const bool outdated = report->measured < resident.dossier.source.judged &&
                        intake::is_overtaken(report->measured, resident.dossier.source.judged);
  if (within_sight && arrival.age_is_guessed)
    time_line_.note(report->measured, arrival.measured, false, now.mono);
  if (within_sight) fuse(arrival, &resident, std::nullopt, false, now);

  if (origin == setup_.id || !is_prompt || is_also_here(arrival, within_sight, resident, now.mono)) return;
  if (outdated || city.segment(*serving).region != origin) return;
  resident.leaving = {origin, now.mono};
  sync_now_ |= !within_sight && !resident.quarantined;
}

// A dossier that followed each of two stories would be on its way all the time, and neither would be judged.
bool Region::is_also_here(const intake::Arrival& stray, bool judged, Resident& resident, Instant now) {
  std::optional<Visitor::Presence>& here = admission_.visitor(stray.sender.vehicle).presence;
  if (!here) return false;
  const float apart_m = norm(stray.position - here->position);
  const auto apart_s = static_cast<float>(
      seconds(std::min(std::chrono::abs(stray.report.measured - here->measured), kFarthestApart)));
  if (!sight::is_leap(apart_m, apart_s)) return false;
  // The engine counts the leaps between the reports that it judges.
  if (!judged && !std::exchange(here->contradicted, true)) {
    const Stamp before = resident.dossier.stamp();
    judge::note_travel(apart_m, apart_s, resident.amend());
    if (resident.dossier.stamp() != before) resident.dossier.version = before.version + 1;
  }
  return now - here->arrived < kStillHereFor;
}

void Region::open_inquiry(VehicleId vehicle, const pb::Inquiry& inquiry, Resident* resident, Instant now) {
  if (open_inquiries_.size() >= kMostOpenInquiries) return;
  const ByteView address = schema::bytes_in(inquiry.return_address());
  Finding finding{.return_address = {address.begin(), address.end()}, .is_of_order = inquiry.has_order()};
  if (resident != nullptr) resident->last_report = now;
  if (resident != nullptr && inquiry.strips() &&
      (!inquiry.has_strips_before_us() ||
       has_places_from_before(schema::time_of(inquiry.strips_before_us()), resident->dossier))) {
    strip(resident->amend());
    panel_.close(vehicle);
  }
  if (inquiry.has_order()) {
    finding.refusal = resident != nullptr ? carry_out(inquiry, *resident) : "the vehicle has no open flag";
  }
  open_inquiries_.push_back({vehicle, std::move(finding)});
  sync_now_ = true;
}

// Returns why not, if it isn't.
std::string Region::carry_out(const pb::Inquiry& inquiry, Resident& resident) {
  FlagEvent order = schema::from_message(inquiry.order());
  const auto seen = decode<judge::Seen>(schema::bytes_in(inquiry.seen()));
  if (!seen) return "the order is malformed";
  // The audit leaves it out, and no decision may go unrecorded.
  if (archive_.erased().contains(order.vehicle))
    return "the vehicle is erased, and its flags can be decided only once it has a key again";
  judge::Ruling ruling = judge::carry_out(order, *seen, resident.amend());
  if (!ruling.carried_out) return std::move(ruling.refusal);
  order.flags = std::move(ruling.flags);
  if (order.closes()) {
    panel_.close(order.vehicle);
  } else {
    order.hold = HoldCause::kOperator;
  }
  archive_.add(std::move(order));
  return {};
}

void Region::take_letter(RegionId from, const custody::pb::Letter& letter, Now now) {
  if (const auto received = custody_.receive(from, letter, now.mono)) {
    const Resident* resident = take_in(*received, true, now);
    if (resident != nullptr && now.wall - resident->dossier.judged_at() <= witnesses::kReportedWithin)
      expect_member(received->vehicle, *resident, now);
  }
  send_letters(now);
}

Resident* Region::take_in(const custody::Received& received, bool synced, Now now) {
  const VehicleId vehicle = received.vehicle;
  Resident* resident = holdings_.take_in(received, synced, now.mono);
  if (resident == nullptr) return nullptr;
  if (!synced)
    resident->dossier.version = std::max(resident->dossier.version, lowest_version_in(setup_.epoch));
  witnesses_.roll().settle(vehicle);
  if (const auto known = stamps_.highest(vehicle); known && resident->lacks(*known))
    fall_behind(vehicle, *resident, known->version, now);
  if (received.may_be_old) put_on_probation(vehicle, *resident, now);
  take_row(vehicle, *resident, now);
  // Its vehicle has no weight until the next commit. The sync lets its sender go on with any backlog.
  sync_now_ |= !resident->synced || !stamps_.see(vehicle, *resident->synced, now.mono);
  return resident;
}

void Region::send_letters(Now now) {
  if (const auto rollback = custody_.take_rollback()) {
    sync_now_ = rollback_noted_ = true;
    for (const custody::Received& lost : rollback->lost) {
      if (Resident* resident = take_in(lost, false, now)) resident->quarantined = lacks_commits_;
    }
    for (const auto& [vehicle, version] : rollback->behind) {
      if (Resident* resident = holdings_.find(vehicle)) fall_behind(vehicle, *resident, version, now);
    }
  }
  for (custody::Letter& letter : custody_.take_letters()) {
    pb::Envelope envelope;
    *envelope.mutable_custody() = std::move(letter.body);
    post_.send(letter.to, MessageKind::kCustody, envelope, now);
  }
}

}  // namespace harborline::region
