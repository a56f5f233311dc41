// A report's path through a region: from its vehicle, or as a view from a neighbour.
#include "model/unbound.h"
#include "region/region.h"
#include "schema/records.h"

namespace harborline::region {
namespace {

using intake::Candidate;
using intake::Novelty;
using intake::Verdict;

WallTime date_of(const pb::View& view) {
  return schema::time_of(static_cast<std::int64_t>(view.measured_us()));
}

// Of a vehicle that has no stamp to be weighed by.
Cause why_unjudged(const Resident* resident, bool is_trusted) {
  if (!is_trusted) return Cause::kDegraded;
  if (resident == nullptr) return Cause::kNoDossier;
  return resident->is_believed() ? Cause::kUncommitted : Cause::kOldDossier;
}

// Of a view that has no weight here.
Cause why_unweighed(const pb::View& view, bool is_trusted, bool is_in_time) {
  if (!view.has_stamp()) return cause_numbered(view.withheld());
  if (!is_trusted) return Cause::kDegraded;
  return is_in_time ? Cause::kUncommitted : Cause::kLateView;
}

}  // namespace

// All of this has left the cache since the vehicle's last report. Asked for together, the waits overlap.
void Region::expect(VehicleId vehicle) {
  admission_.expect(vehicle);
  stamps_.expect(vehicle);
  engine_.expect(vehicle);
}

Reception Region::accept(const Identity& sender, const Report& report, std::optional<Waiter> waiter, Now now,
                         std::optional<std::uint32_t> sequence) {
  wake(now.mono);
  shedding_.heed_drops(panel_, now.mono);
  if (is_unbound(sender.vehicle)) return accept_unbound(sender, report, waiter, now);
  Resident* resident = holdings_.find(sender.vehicle);
  if (resident != nullptr) hint(*resident);
  expect(sender.vehicle);

  const City& city = setup_.city;
  const Vec2 position = city.plane().to_plane(report.position);
  const auto serving = city.serving_segment(position, setup_.id);
  if (!serving) {
    count_refusal(Refusal::kOffMap);
    return Refusal::kOffMap;
  }

  // A vehicle that has just driven out gets one more frame of the segment that it left, with the steering.
  const RegionId next = city.segment(*serving).region;
  const bool is_here = next == setup_.id;
  Visitor& visitor = admission_.visitor(sender.vehicle);
  const auto left = std::exchange(visitor.segment, is_here ? serving : std::nullopt);
  if (!is_here && !(left && city.scene_area(*left).contains(position))) return Elsewhere{next};
  // Good for one report. The holder renews it with each stamp, so a wrong one can't mislead for ever.
  const auto likely_holder = std::exchange(visitor.holder, std::nullopt);

  const Duration age = now.wall - report.measured;
  const bool confirmed = outlet_.time_confirmed(now.mono);
  intake::Arrival arrival{sender, report, position, now.mono - std::max(age, Duration{}), !confirmed};
  // A gateway numbers its own requests, and not its sender's messages.
  if (!sender.carried) arrival.sequence = sequence;
  if (confirmed && resident != nullptr) engine_.date(arrival, resident->dossier, now);
  const SegmentId segment = is_here ? *serving : *left;
  if (const auto refusal = fuse(arrival, resident, segment, waiter && waiter->hurried, now)) {
    count_refusal(*refusal);
    // A sender that is always late shows no stall.
    if (refusal == Refusal::kLate && engine_.knows(sender.vehicle) &&
        admission_.is_late_with_others(sender.group, now.mono))
      panel_.each([=](fusion::Engine& engine) { engine.note_drop(now.mono); });
    // A resend adds nothing, but its vehicle still wants the scene.
    if (refusal != Refusal::kRepeated) return *refusal;
  } else {
    time_line_.note(report.measured, arrival.measured, age < 0s, now.mono);
    ++counters_.reports;
    ++second_.reports;
    counters_.wrong_clock_reports += -age > kClockTolerance ? 1 : 0;
    if (is_here) visitor.presence = {position, report.measured, now.mono};
    if (resident == nullptr) {
      send_stray(arrival, likely_holder, now);
    } else if (!is_here && neighbours_.just_heard(next, now.mono)) {
      resident->leaving = {next, now.mono};
    }
  }
  last_input_ = now.mono;
  // Its objects show wherever they can. But an answer says that no whole scene will lack them.
  if (setup_.durable && neighbours_.would_be_lost_unseen(arrival, now.mono)) {
    count_refusal(Refusal::kUnserved);
    return Refusal::kUnserved;
  }
  if (waiter) framer_.await(segment, *waiter);
  const auto stamp = resident != nullptr && resident->is_believed() ? resident->synced : std::nullopt;
  return Accepted{next, stamp ? std::optional(stamp->held) : std::nullopt};
}

// It reaches no dossier, track, roll of witnesses or time line.
Reception Region::accept_unbound(const Identity& sender, const Report& report, std::optional<Waiter> waiter,
                                 Now now) {
  const auto refuse = [this](Refusal cause) {
    count_refusal(cause);
    return cause;
  };
  const Vec2 position = setup_.city.plane().to_plane(report.position);
  const auto serving = setup_.city.serving_segment(position, setup_.id);
  if (!serving) return refuse(Refusal::kOffMap);
  if (const RegionId region = setup_.city.segment(*serving).region; region != setup_.id)
    return Elsewhere{region};
  if (report.is_cut_short) {
    // What was left out would have shown for this long, which a new leader must know too.
    witnesses_.losses().place(*serving, now.mono + fusion::Rumours::kLongestLife);
    note_rumours(newest_measured_, now.mono);
  }
  if (is_stranger(sender.vehicle)) {
    const Duration age = std::max(now.wall - report.measured, Duration{});
    if (age > kOldestReport) return refuse(Refusal::kLate);
    const intake::Arrival arrival{sender, report, position, now.mono - age};
    const bool whole = engine_.hear_rumours(arrival, now.mono);
    neighbours_.share(engine_, arrival, {report.measured}, std::nullopt, true, engine_.last_reach_m());
    note_rumours(arrival.measured, now.mono);
    ++counters_.reports;
    if (!whole) return refuse(Refusal::kTooFrequent);
  }
  last_unbound_ = now.mono;
  if (waiter) framer_.await(*serving, *waiter);
  return Accepted{setup_.id};
}

// One that is known to be down-weighted would have no vote anyway.
bool Region::lacks_dossier(VehicleId vehicle, const Resident* resident) const {
  if (resident != nullptr) return !resident->is_believed() && !resident->dossier.stamp().down_weighted();
  return setup_.durable && !is_down_weighted(vehicle);
}

void Region::count_refusal(Refusal cause, bool located) {
  ++counters_.refused[raw(cause)];
  ++second_.refused;
  if (cause == Refusal::kOverloaded) shedding_.note_drop(located);
}

std::optional<Refusal> Region::fuse(intake::Arrival arrival, Resident* resident,
                                    std::optional<SegmentId> segment, bool hurried, Now now) {
  const VehicleId vehicle = arrival.sender.vehicle;
  const bool judging =
      resident != nullptr && resident->is_believed() && resident->synced && trusted(now.mono);
  const auto weight = judging ? stamps_.usable(vehicle) : std::nullopt;
  // Two gateways may fill in what one message lacks differently, so there the date alone names it.
  const ReportName name =
      arrival.sender.carried ? ReportName{arrival.report.measured} : name_of(arrival.report);
  const Candidate candidate{
      name, now.mono - arrival.measured, weight.has_value(),
      resident != nullptr ? std::optional(resident->dossier.source.judged) : std::nullopt};
  check_restored_age(arrival.report.measured, now.mono);
  const Verdict verdict = admission_.visitor(vehicle).order.admit(candidate, now.mono);
  if (const auto* refusal = std::get_if<Refusal>(&verdict)) return *refusal;
  const Duration waited =
      resident != nullptr ? now.mono - std::exchange(resident->last_report, now.mono) : 0s;
  note_input(arrival.measured, now.mono);
  follow_time_line(arrival.report.measured, arrival.measured, arrival.age_is_guessed, now);

  const bool may_judge = resident != nullptr && weight && verdict != Verdict{Novelty::kShowOnly};
  // What a thinned list has, its next will not.
  const bool only_shown = may_judge && hurried && !arrival.sender.thinned &&
                          now.mono < resident->judge_by + shedding_.respite(waited, now.mono) &&
                          std::ranges::none_of(resident->dossier.pairs, &judge::Pair::second_tier);
  Case one{Case::Treatment::kFuseUnjudged, name, resident, weight.value_or(Stamp{}), segment, now};
  if (only_shown) {
    ++counters_.unjudged_reports;
    one.treatment = Case::Treatment::kOnlyShow;
  } else if (may_judge) {
    one.treatment = Case::Treatment::kJudge;
    resident->judge_by = now.mono + kJudgeWithin;
    arrival.time_of_day = now.wall;
    arrival.time_confirmed = outlet_.time_confirmed(now.mono);
    if (verdict == Verdict{Novelty::kWeightless}) arrival.withheld = Cause::kBackdating;
    counters_.driving[arrival.sender.make].judged += std::min<Duration>(waited, tracker::kLongestInterval);
  } else if (admission_.visitor(vehicle).order.has_later_than(name)) {
    one.treatment = Case::Treatment::kShowOvertaken;
  } else {
    arrival.withheld = weight ? Cause::kOvertaken : why_unjudged(resident, trusted(now.mono));
  }
  const std::size_t desk = panel_.desk_of(vehicle, now.mono);
  if (resident != nullptr && std::exchange(resident->desk, desk) != desk) panel_.close(vehicle);
  if (defers_ || panel_.size() > 1) {
    assign(std::move(one), arrival, desk);
    if (!defers_) conclude();
  } else {
    one.put_to(engine_, arrival);
    conclude(one, arrival);
  }
  return std::nullopt;
}

void Region::Case::put_to(fusion::Engine& engine, const intake::Arrival& arrival) {
  if (treatment == Treatment::kJudge) {
    const bool was_flagged = resident->dossier.stamp().flags > 0;
    judgement = engine.judge(arrival, weight, resident->amend(), now.mono);
    is_first_flag = !was_flagged && resident->dossier.stamp().flags > 0;
  } else if (treatment == Treatment::kFuseUnjudged) {
    engine.fuse_unjudged(arrival, now.mono);
  } else {
    has_unvoted = engine.show(arrival, now.mono);
  }
}

Region::Deferred::Deferred(Case admitted, const intake::Arrival& lent, std::size_t its_desk)
    : one(std::move(admitted)),
      sender(lent.sender),
      report(lent.report),
      arrival{sender,
              report,
              lent.position,
              lent.measured,
              lent.age_is_guessed,
              lent.time_of_day,
              lent.time_confirmed,
              lent.withheld,
              lent.sequence},
      desk(its_desk) {}

void Region::assign(Case one, const intake::Arrival& arrival, std::size_t desk) {
  Deferred& deferred = deferred_.emplace_back(std::move(one), arrival, desk);
  panel_.assign(desk, [this, &deferred](fusion::Engine& engine) {
    engine.expect(deferred.sender.vehicle);
    deferred.one.put_to(engine, deferred.arrival);
    deferred.view = engine.last_view();
    if (panel_.size() > 1) engine.write_last_view(setup_.city.tracked_area(setup_.id), deferred.packed);
  });
}

void Region::conclude() {
  defers_ = false;
  if (deferred_.empty()) return;
  for (const Deferred& deferred : deferred_) panel_.catch_up(deferred.desk);
  for (Deferred& deferred : deferred_) {
    Case& one = deferred.one;
    const bool votes =
        one.treatment == Case::Treatment::kJudge || one.treatment == Case::Treatment::kFuseUnjudged;
    if (!deferred.packed.empty()) {
      panel_.assign_to_all_but(
          deferred.desk, [votes, vehicle = deferred.sender.vehicle, group = deferred.sender.group,
                          view = std::move(deferred.packed), measured = deferred.arrival.measured,
                          stamp = one.judgement.stamp, withheld = deferred.view.withheld,
                          now = one.now.mono](fusion::Engine& engine) {
            if (!votes) return engine.show_view(vehicle, group, view, measured, now);
            if (engine.fuse_view(vehicle, group, view, measured, stamp, now, {}, false, withheld))
              engine.count_as_own(vehicle);
          });
    }
    std::swap(engine_.last_view(), deferred.view);
    conclude(one, deferred.arrival);
  }
  deferred_.clear();
  panel_.together([](fusion::Engine&) {});
}

// The chief's last view is the report's.
void Region::conclude(Case& one, const intake::Arrival& arrival) {
  const VehicleId vehicle = arrival.sender.vehicle;
  const Instant now = one.now.mono;
  const bool only_shown = one.treatment == Case::Treatment::kOnlyShow;
  const auto stamp = one.treatment == Case::Treatment::kJudge ? record_judgement(one, vehicle) : std::nullopt;
  if (one.is_first_flag) ++counters_.driving[arrival.sender.make].flagged;
  if (one.has_unvoted && !only_shown) admission_.visitor(vehicle).order.note_backdating(now);
  framer_.clearance().note(arrival, engine_, one.treatment == Case::Treatment::kJudge, now);
  const float reach_m = engine_.last_reach_m();
  if (!only_shown || !shedding_.withholds(arrival.report, now))
    neighbours_.share(engine_, arrival, one.name, stamp, only_shown, reach_m);
  if (!one.segment) return;
  counters_.null_trust_reports += static_cast<int>((!stamp || stamp->on_probation) && !only_shown);
  // Its dossier may have come since it was admitted.
  note_member(arrival, one.resident != nullptr ? one.resident : holdings_.find(vehicle), *one.segment,
              reach_m, now);
}

void Region::note_member(const intake::Arrival& arrival, Resident* resident, SegmentId segment, float reach_m,
                         Instant now) {
  const Identity& sender = arrival.sender;
  const Report& report = arrival.report;
  const float range_m = std::max(report.range_m, reach_m);
  neighbours_.note_range(range_m, arrival.position, now);
  if (resident != nullptr) {
    resident->range_m = std::max(resident->range_m.value_or(0), std::ceil(range_m));
    resident->dossier.bearings.range_m = resident->range_m;
  }
  const bool lacking = lacks_dossier(sender.vehicle, resident);
  if (!sender.on_trial && (lacking || (resident != nullptr && resident->dossier.stamp().say() > 0))) {
    const float speed_mps =
        resident != nullptr ? resident->dossier.bearings.speed_mps : std::abs(report.speed().value_or(0));
    witnesses_.roll().hear({sender.vehicle, arrival.position, speed_mps, range_m, {}, lacking}, now);
  } else {
    panel_.each([vehicle = sender.vehicle](fusion::Engine& engine) { engine.witnesses().dismiss(vehicle); });
  }
  if (engine_.last_lists_off_map())
    witnesses_.losses().place(segment, now + incomplete_for(engine_.last_interval()));
  if (report.is_cut_short) note_cut_list(segment, now);
}

void Region::note_cut_list(SegmentId segment, Instant now) {
  witnesses_.losses().place(segment, now + incomplete_for(tracker::kLongestInterval));
}

std::optional<Stamp> Region::record_judgement(Case& one, VehicleId vehicle) {
  fusion::Judgement& judgement = one.judgement;
  Resident& resident = *one.resident;
  const Stamp& weight = one.weight;
  const Now now = one.now;
  // 0.7.0 would keep these places as they are, even through an erasure.
  if (!outlet_.has_format_of_rows()) resident.dossier.source.absences = {};
  sync_now_ |= !judgement.flags.empty() || !judgement.events.empty();
  for (FlagEvidence& evidence : judgement.flags) {
    evidence.flag.time = now.wall;
    evidence.flag.tag = tag_at(now.wall);
    resident.dossier.tag(evidence.flag.key());
    if (const auto segment = setup_.city.segment_at(evidence.flag.position))
      evidence.flag.segment = setup_.city.segment(*segment).name;
    archive_.add(std::move(evidence));
  }
  for (FlagEvent& event : judgement.events) {
    event.vehicle = vehicle;
    event.time = now.wall;
    archive_.add(std::move(event));
  }
  // This region's own stamp may date from an earlier visit, and neighbours may have shown a newer one since.
  if (judgement.stamp && resident.synced && resident.synced->version > weight.version)
    judgement.stamp = resident.synced;
  if (weight.say() == 0 || !discredits(resident.dossier.stamp(), weight)) return judgement.stamp;
  // The new stamp can't be used yet, and the old one must not travel further.
  sync_now_ |= resident.dossier.stamp() != resident.proposed;
  // Nor may it outlast this lease here. No commit replaces it if the dossier is handed off meanwhile.
  panel_.expire_by(vehicle, lease_from_ + kTrustLease);
  engine_.last_view().withheld = Cause::kUncommitted;
  return std::nullopt;
}

void Region::fuse_views(RegionId from, const pb::ViewBatch& batch, const Departure& departure, Now now) {
  const bool too_old = now.mono - departure.likeliest > kOldestReport;
  neighbours_.account_for(from, batch, departure, too_old, now.mono);
  if (neighbours_.just_lost_views(from, now.mono))
    panel_.each([=](fusion::Engine& engine) { engine.witnesses().note_lost_views(now.mono); });
  for (const std::uint32_t segment : batch.lacking_segments())
    witnesses_.losses().place(SegmentId{segment}, now.mono + kIncompleteFor);
  if (too_old) return;
  if (const std::string& haze = batch.haze(); !haze.empty())
    panel_.each([haze](fusion::Engine& engine) { engine.weather().hear_of_haze(schema::bytes_in(haze)); });
  const Instant until = weight_until(batch, departure);
  for (const pb::View& view : batch.views()) {
    const Duration age = std::clamp<Duration>(schema::duration_of(view.age_us()), {}, kIdleAfter);
    const Instant measured = departure.likeliest - age;
    if (const VehicleId sender{view.vehicle()}; is_unbound(sender)) {
      engine_.hear_rumours(sender, schema::bytes_in(view.sightings()), measured, now.mono);
      note_rumours(measured, now.mono);
      continue;
    }
    // Two confirmed clocks may differ a little for good, and neither is far wrong.
    if (view.age_is_guessed() || departure.is_guessed)
      time_line_.note(date_of(view), measured, false, now.mono);
    follow_time_line(date_of(view), measured, view.age_is_guessed(), now);
    fuse_view(from, view, measured, until, now);
  }
  if (now.mono >= until) return;
  for (const pb::Renewal& renewal : batch.renewals()) renew_vote(from, renewal, until, now);
  for (const pb::Denial& denial : batch.denials()) {
    panel_.each([=](fusion::Engine& engine) {
      engine.hear_denial(VehicleId{denial.vehicle()}, schema::bytes_in(denial.packed()), now.mono);
    });
  }
}

void Region::fuse_view(RegionId from, const pb::View& view, Instant measured, Instant weight_until, Now now) {
  const VehicleId vehicle{view.vehicle()};
  expect(vehicle);
  Visitor& visitor = admission_.visitor(vehicle);
  note_input(measured, now.mono);
  std::optional<Stamp> weight;
  if (view.has_stamp()) {
    weight = take_stamp(from, vehicle, schema::from_message(view.stamp()), now);
    visitor.holder = from;
  }
  const ReportName name{date_of(view), view.fingerprint()};
  check_restored_age(name.measured, now.mono);
  const Verdict verdict = visitor.order.admit({name, now.mono - measured, view.has_stamp()}, now.mono);
  // The neighbour accepted the report, so its objects must show.
  const bool votes = !view.only_shown() && verdict == Verdict{Novelty::kNew};
  const bool may_weigh = view.has_stamp() && trusted(now.mono) && now.mono < weight_until;
  if (!may_weigh) weight.reset();
  const bool late = view.has_stamp() && !weight && !is_down_weighted(vehicle);
  const Cause withheld = why_unweighed(view, trusted(now.mono), now.mono < weight_until);
  const auto fuse_in = [=, newest = may_weigh && !weight ? stamps_.highest(vehicle) : std::nullopt](
                           fusion::Engine& engine, const pb::View& same, std::optional<RegionId> holder) {
    const ByteView sightings = schema::bytes_in(same.sightings());
    if (!votes) return engine.show_view(vehicle, GroupId{same.group()}, sightings, measured, now.mono);
    const bool fused = engine.fuse_view(vehicle, GroupId{same.group()}, sightings, measured, weight, now.mono,
                                        holder, late, withheld);
    if (weight) engine.expire_by(vehicle, weight_until);
    if (fused && weight.value_or(Stamp{}).say() > 0 && !same.sight().empty())
      engine.hear_of_sight(vehicle, schema::bytes_in(same.sight()));
    if (fused && may_weigh && !weight) engine.await_stamp(vehicle, newest);
  };
  fuse_in(engine_, view, view.has_stamp() && trusted(now.mono) ? std::optional(from) : std::nullopt);
  if (panel_.size() > 1)
    panel_.assign_to_all_but(0, [=](fusion::Engine& clerk) { fuse_in(clerk, view, std::nullopt); });
  if (!votes) return;
  framer_.clearance().note(vehicle, view.gaze(), now.mono);
  neighbours_.answer(engine_, from, vehicle);
  ++counters_.views;
}

// It is what a report would carry now, so a flag or a handoff ends the renewals as it ends the stamps on
// views.
std::optional<Stamp> Region::standing_stamp(VehicleId vehicle, Instant now) {
  return engine_.has_vote(vehicle, now) ? own_stamp(vehicle, now) : std::nullopt;
}

std::optional<Stamp> Region::own_stamp(VehicleId vehicle, Instant now) {
  const Resident* resident = holdings_.find(vehicle);
  std::optional<Stamp> stamp = stamps_.usable(vehicle);
  if (resident == nullptr || !resident->is_believed() || !resident->synced || !stamp || !trusted(now) ||
      discredits(resident->dossier.stamp(), *stamp))
    return std::nullopt;
  return resident->synced->version > stamp->version ? resident->synced : stamp;
}

// A slow vehicle's last holder has stopped renewing its votes, and its next report may be a second away.
void Region::take_over_votes(Instant now) {
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    const auto outlook = engine_.foreign_vote(vehicle, kSlowInterval, now);
    // The dossier's own stamp may be newer than the one that its next report will be weighed by.
    const auto stamp = outlook && own_stamp(vehicle, now) ? stamps_.usable(vehicle) : std::nullopt;
    if (stamp && panel_.renew(vehicle, *stamp, Instant::max(), now)) neighbours_.renew_for(vehicle, *outlook);
  }
}

void Region::renew_vote(RegionId from, const pb::Renewal& renewal, Instant weight_until, Now now) {
  const VehicleId vehicle{renewal.vehicle()};
  const Stamp stamp = schema::from_message(renewal.stamp());
  const std::optional<Stamp> weight = take_stamp(from, vehicle, stamp, now);
  const bool counts = weight && trusted(now.mono) && panel_.renew(vehicle, *weight, weight_until, now.mono);
  if (!counts && !stamp.down_weighted()) neighbours_.note_missing_vote(from, now.mono);
}

// Returns the stamp to weigh the vehicle by.
std::optional<Stamp> Region::take_stamp(RegionId from, VehicleId vehicle, const Stamp& stamp, Now now) {
  const auto weight = stamps_.see(vehicle, stamp, now.mono);
  commit_early_ |= !weight && stamp.down_weighted();
  const Stamp highest = stamps_.highest(vehicle).value_or(stamp);
  if (highest == stamp) return weight;
  // Most often the view was only overtaken. The holder knows whether it has lost the later stamp.
  pb::Envelope envelope;
  envelope.mutable_for_holder()->set_vehicle(raw(vehicle));
  *envelope.mutable_for_holder()->mutable_later_stamp() = schema::to_message(highest);
  pass_to_holder(envelope, from, now);
  return weight;
}

// While ages are guesses, a straggler would otherwise drag each moving track back, and the next prompt report
// would begin another at the prior.
void Region::follow_time_line(WallTime date, Instant measured, bool age_is_guessed, Now now) {
  const bool confirmed = outlet_.time_confirmed(now.mono);
  if (TimeLine::is_postdated(date, measured, now)) {
    // A slow clock has aged it wrongly, or its vehicle's is fast.
    if (!confirmed) time_line_.lose_tracks();
    return;
  }
  if (confirmed && !age_is_guessed) {
    // Its age is right, though two confirmed clocks may differ for good.
    const Duration later = time_line_.follow(now.wall, now.mono);
    if (later != 0s && !time_line_.agrees_with(now)) retime(later);
  } else if (const Duration later = time_line_.follow(date, measured); later != 0s) {
    // If this time line proves wrong, scenes must be marked and the tracks brought back.
    time_line_.note(date, measured, false, now.mono);
    retime(later);
  }
}

void Region::retime(Duration later) {
  const bool defers = defers_;
  conclude();
  defers_ = defers;
  panel_.each([=](fusion::Engine& engine) { engine.retime(later); });
}

void Region::note_rumours(Instant measured, Instant now) {
  newest_measured_ = std::max(newest_measured_, measured);
  last_unbound_ = now;
  rumours_until_ = now + fusion::Rumours::kLongestLife;
  commit_early_ |= setup_.durable && !saved_rumours_;
  framer_.note_input();
}

void Region::note_input(Instant measured, Instant now) {
  newest_measured_ = std::max(newest_measured_, measured);
  last_input_ = now;
  framer_.note_input();
}

}  // namespace harborline::region
