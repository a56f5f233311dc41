#include "fusion/engine.h"

#include "base/codec.h"
#include "fusion/mending.h"
#include "fusion/twins.h"
#include "fusion/view_codec.h"
#include "intake/absences.h"
#include "judge/misfit.h"
#include "sight/pose.h"
#include "tracker/saved_tracks.h"
#include "tracker/scene.h"
#include "tracker/timing.h"
#include "witnesses/others.h"

namespace harborline::fusion {
namespace {

using intake::Source;
using tracker::in_seconds;

// After a longer silence than this, a vehicle's alignment may be far out.
constexpr float kAlignmentHoldsS = 1.5F;

// A lane turns from region to region, so room that each had of its own would always be out of the cache.
thread_local Looks looks;
thread_local tracker::View foreign_view;

tracker::Alignment alignment_of(const tracker::Voter* voter) {
  return voter != nullptr ? voter->alignment : tracker::Alignment{};
}

// Witnesses look only for what has lately been seen. So a view that casts no votes renews the tracks that it
// alone lists, and returns them. Their ages then vouch for their courses, which must be the view's too.
std::vector<ObjectId> have_looked_for(const tracker::View& shown, tracker::Tracks& tracks) {
  std::vector<ObjectId> lone;
  for (const tracker::Claim& claim : shown.claims) {
    if (claim.slot == tracker::kNoSlot || tracks[claim.slot].tally.reporters > 0) continue;
    tracker::Track& track = tracks[claim.slot];
    lone.push_back(track.id);
    if (shown.instant() - track.seen <= tracker::kGoneAfter) continue;
    track.seen = shown.instant();
    tracks.place(claim.slot, claim.position,
                 claim.has_velocity ? claim.velocity : tracks.velocity(claim.slot), track.seen);
  }
  return lone;
}

Load load_of(const judge::Verdict& verdict, const judge::Dossier& dossier) {
  const auto second_tier =
      static_cast<std::uint32_t>(std::ranges::count_if(dossier.pairs, &judge::Pair::second_tier));
  return {verdict.pairs_in_view, static_cast<std::uint32_t>(dossier.pairs.size()) - second_tier, second_tier};
}

// Only a list that may leave things out is read by what the judge has against it. Valid until the thread's
// next call.
intake::Past past_of(const Identity& sender, judge::Dossier& dossier) {
  thread_local std::vector<intake::Lack> lacks;
  lacks.clear();
  for (const judge::Pair& pair : sender.thinned ? dossier.pairs : std::span<judge::Pair>{}) {
    if (pair.lie == judge::Lie::kHidden || pair.lie == judge::Lie::kMoved)
      lacks.push_back({pair.position, pair.velocity, pair.length_s});
  }
  return {dossier.source, dossier.bearings.position, dossier.bearings.alignment.lead_s, lacks};
}

// Why a judged report has no voice. Only doubt costs a report its weight and leaves it that.
std::optional<Cause> why_voiceless(const judge::Verdict& verdict, const tracker::View& view) {
  if (view.alignment.is_mended()) return Cause::kLostPosition;
  return verdict.lost() ? verdict.cause : std::nullopt;
}

// Marks the claims that are where two things could be one above the other.
void mark_stacked(const LevelIndex& map, tracker::View& view) {
  if (!map.any_near(view.standpoint, kTrackingMarginM)) return;
  for (tracker::Claim& claim : view.claims) claim.stacked = !map.at(claim.position).is_one();
}

// The votes of those on probation are last words, and are also in the ballots by which they judge each other.
void count_once(sight::LookList& all, const tracker::Tracks& tracks) {
  for (sight::Look& look : all) {
    const tracker::Ballot& heard = tracks[look.slot].tally.on_trial;
    const int missed = std::min<int>(look.unheard_missed, heard.missed);
    look.unheard_seen -= std::min<int>(look.unheard_seen, heard.seen);
    look.unheard_missed -= missed;
    look.yet_to_speak -= missed;
  }
}

}  // namespace

Engine::Engine(const City& city, RegionId region, const judge::SensorModel& model,
               std::unique_ptr<judge::Observer> observer)
    : city_(city),
      region_(region),
      area_(city.tracked_area(region)),
      witnesses_(tracker_, city.served_area(region)),
      tracker_(region, city.region_count(), witnesses_),
      court_(city, model, std::move(observer)) {}

void Engine::expect(VehicleId vehicle) {
  const tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter == nullptr) return;
  hint(*voter);
  intake_.expect(vehicle);
  witnesses_.roll().hint(vehicle);
  hint_entry(residents_, vehicle);
  hint_items(voter->subjects);
  hint_items(voter->misses);
  hint_items(voter->sightings);
}

void Engine::place(const Arrival& arrival, const tracker::Alignment& alignment) {
  place_report(arrival.sender, arrival.report, arrival.position,
               city_.plane().north_heading_deg(arrival.position), arrival.measured, last_view_);
  if (alignment.is_possible()) last_view_.realign(alignment);
  mark_stacked(city_.levels(), last_view_);
  last_view_.keeps_voice = last_view_.lacks_listings = false;
  last_view_.withheld = arrival.withheld.value_or(Cause::kUnknown);
}

void Engine::date(Arrival& arrival, const judge::Dossier& dossier, Now now) {
  const Duration delay = intake::Clock::hidden_delay(dossier.source, arrival.report.measured, now.wall);
  if (delay == 0s) return;
  arrival.measured = now.mono - delay;
  place(arrival, {});
  if (fits_better_at(now.mono, last_view_, tracker_.tracks())) arrival.measured = now.mono;
}

// Those on probation bear each other out as those on trial do, or a whole fleet of them would never have
// weight.
Judgement Engine::judge(const Arrival& arrival, const Stamp& committed, judge::Dossier& dossier,
                        Instant now) {
  const VehicleId vehicle = arrival.sender.vehicle;
  hint(dossier);
  Resident& resident = residents_[vehicle];
  Source& source = intake_.source_of(vehicle);
  const intake::Past past = past_of(arrival.sender, dossier);
  const float elapsed_s = source.count(arrival, past, now);
  resident.measured = arrival.measured;
  resident.recollection.sight.expect();
  hint_items(dossier.pairs);
  court_.expect(arrival.sender);
  area_.expect();

  tracker::View& view = last_view_;
  const judge::Alignment last = dossier.bearings.alignment;
  place(arrival, {last.shift, last.turn_rad, last.lead_s});
  Identity sender = arrival.sender;
  view.sender.on_trial = sender.on_trial |= committed.on_probation;
  const bool has_old_votes =
      witnesses_.locate(view, dossier.bearings.lost() || elapsed_s > kAlignmentHoldsS, now);
  source.take(arrival, view, tracker_, now, elapsed_s);
  resident.denials.begin(view, now);
  witnesses_.take_back(vehicle, source.omissions(), now);
  const bool lacks_witnesses =
      !witnesses_.absentees().empty() &&
      witnesses_.could_see(view.standpoint, std::max(sight::kLookRangeM, last_reach_m()), 1);
  const Focus focus{&backdrop_, !lacks_witnesses && judge::is_due_a_sample(dossier, elapsed_s), dossier.pairs,
                    elapsed_s, &arrival.report};
  sight::Examination examination{.sender = sender,
                                 .report = arrival.report,
                                 .position = view.standpoint,
                                 .ahead = arrival.report.heading() ? kDirections[view.ahead] : Vec2{},
                                 .elapsed_s = elapsed_s,
                                 .looks = looks.fill(tracker_, view, area_, resident.denials, now, focus),
                                 .unheard = witnesses_};
  if (committed.on_probation) count_once(examination.looks, tracker_.tracks());
  source.examine(examination, view, tracker_.tracks(), past, now);
  if (arrival.sender.thinned) intake::carry_on(dossier.source.absences, arrival, examination);
  bool& omits_senders = dossier.precedent.omits_senders;
  if (omits_senders) looks.excuse_senders();
  sight::follow_body(examination.looks, resident.recollection.body);
  examination.fit = judge::fit_of(examination.looks);
  examination.contestable = lacks_witnesses || witnesses_.could_contest(examination);
  examination.has_old_votes = has_old_votes;
  examination.among_decks = sight::is_among_decks(city_.levels(), examination);
  resident.clips.lapse_unnamed_refutations(dossier.pairs);
  if (resident.inquest) examination.absence = witnesses_.review(*resident.inquest, now);
  const witnesses::Others others(tracker_, view, now);
  judge::Verdict verdict = court_.try_report(examination, others, resident.recollection, dossier);
  resident.recollection.has_listed_a_sender |= looks.lists_a_sender();
  omits_senders = !resident.recollection.has_listed_a_sender &&
                  (omits_senders || looks.leaves_senders_out(court_.glances()));
  if (std::ranges::none_of(dossier.pairs, &judge::Pair::is_pending)) resident.inquest.reset();
  if (const auto& run = verdict.pending)
    resident.inquest = witnesses_.open_inquest(run->first, now - from_seconds(run->second));
  if (!source.take_mending(verdict.mending.shift.has_value())) verdict.mending.shift.reset();
  dossier.bearings.alignment =
      next_alignment(view, examination, others, verdict.mending, dossier.unsampled_s == 0);
  dossier.bearings.on_trial = arrival.sender.on_trial;
  resident.load = load_of(verdict, dossier);

  const auto voiceless = arrival.withheld ? arrival.withheld : why_voiceless(verdict, view);
  const bool weightless = voiceless.has_value();
  view.withheld = voiceless.value_or(source.has_gaps() ? Cause::kLostReports : Cause::kInDoubt);
  const bool has_voice = !weightless && committed.say() > 0;
  Judgement judgement{
      (weightless || verdict.in_doubt()) && committed.say() > 0 ? std::nullopt : std::optional(committed),
      resident.clips.record({tracker_, examination, verdict, dossier, resident.denials, now}),
      std::move(verdict.events)};
  if (has_voice) {
    view.sight = court_.word_on_sight();
    view.keeps_voice = committed.on_probation ? !arrival.sender.on_trial : verdict.in_doubt();
    looks.list_misses(court_.glances(), view.misses);
  }
  source.keep_known(view.misses);
  tracker_.update(view, judgement.stamp, now);
  source.close(view, tracker_.tracks());
  if (!dossier.bearings.lost()) source.record(examination, dossier.source.last_list);
  witnesses_.note_votes(source.omissions(), view.keeps_voice, now);
  return judgement;
}

void Engine::fuse_unjudged(const Arrival& arrival, Instant now) {
  const tracker::Voter* voter = tracker_.voters().find(arrival.sender.vehicle);
  if (voter != nullptr && arrival.measured < voter->measured) {
    show(arrival, now);
    return;
  }
  witnesses_.keep_last_word(arrival.sender.vehicle);
  place(arrival, alignment_of(voter));
  tracker_.locate(last_view_, voter == nullptr, now);
  Source& source = intake_.source_of(arrival.sender.vehicle);
  source.take_unjudged(arrival, last_view_, tracker_, now);
  last_view_.keeps_voice = witnesses_.presume_denials(last_view_, source.omissions(),
                                                      std::max(arrival.report.range_m, last_reach_m()));
  if (last_view_.keeps_voice) witnesses_.take_back(arrival.sender.vehicle, source.omissions(), now);
  tracker_.update(last_view_, std::nullopt, now);
  source.close(last_view_, tracker_.tracks());
  if (last_view_.keeps_voice) witnesses_.note_votes(source.omissions(), true, now);
}

bool Engine::show(const Arrival& arrival, Instant now) {
  place(arrival, alignment_of(tracker_.voters().find(arrival.sender.vehicle)));
  const bool has_unvoted = tracker_.show(last_view_, now);
  intake::keep_shown(last_view_, tracker_.tracks());
  if (Source* source = intake_.find(arrival.sender.vehicle))
    source->take_overtaken(last_view_, tracker_.tracks());
  // Scenes show what it alone lists, so its next judged report answers for that.
  if (const auto resident = residents_.find(arrival.sender.vehicle); resident != residents_.end()) {
    std::vector<ObjectId>& unanswered = resident->second.recollection.unanswered;
    std::ranges::copy(have_looked_for(last_view_, tracker_.tracks()), std::back_inserter(unanswered));
    unanswered.resize(std::min(unanswered.size(), tracker::kMaxClaims));
  }
  return has_unvoted;
}

bool Engine::hear_rumours(const Arrival& arrival, Instant now) {
  place(arrival, {});
  return rumours_.hear(last_view_, area_, tracker_.tracks(), now);
}

void Engine::hear_rumours(VehicleId sender, ByteView view, Instant measured, Instant now) {
  if (read_view(sender, {}, measured, view, foreign_view))
    rumours_.hear(foreign_view, area_, tracker_.tracks(), now);
}

float Engine::last_reach_m() const {
  float farthest_m = last_view_.misses.empty() ? 0 : sight::kLookRangeM;
  for (const tracker::Claim& claim : last_view_.claims)
    farthest_m = std::max(farthest_m, norm(claim.position - last_view_.standpoint) + claim.extent_m());
  return farthest_m + std::max(tracker::kMostShiftM, norm(last_view_.alignment.shift));
}

bool Engine::last_lists_off_map() const {
  const Vec2 on_a_road = city_.segment(city_.segments_of(region_).front()).line.front();
  return std::ranges::any_of(last_view_.claims, [&](const tracker::Claim& claim) {
    return norm_squared(claim.position - on_a_road) > square(kOffMapM) && !area_.contains(claim.position) &&
           !city_.segment_at(claim.position);
  });
}

bool Engine::write_last_view(const Area& area, Bytes& out) const { return write_view(last_view_, area, out); }

bool Engine::fuse_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured,
                       const std::optional<Stamp>& committed, Instant now, std::optional<RegionId> holder,
                       bool late, Cause withheld) {
  last_denials_.clear();
  if (!read_view(vehicle, group, measured, view, foreign_view)) return false;
  foreign_view.withheld = withheld;
  mark_stacked(city_.levels(), foreign_view);
  late |= foreign_view.keeps_voice;
  const bool judged = committed || late;
  if (!judged) witnesses_.keep_last_word(vehicle);
  tracker_.locate_aligned(foreign_view, now);
  Source& source = intake_.source_of(vehicle);
  source.take_foreign(foreign_view, tracker_, now);
  if (judged) witnesses_.take_back(vehicle, source.omissions(), now);
  if (holder) write_denials(foreign_view, *holder, now);
  tracker_.update(foreign_view, committed, now);
  source.close(foreign_view, tracker_.tracks());
  if (judged) witnesses_.note_votes(source.omissions(), late, now);
  return true;
}

void Engine::hear_of_sight(VehicleId vehicle, ByteView word) {
  if (const tracker::Voter* voter = tracker_.voters().find(vehicle))
    court_.hear_of_sight(voter->sender.group, voter->standpoint, word);
}

void Engine::write_denials(const tracker::View& view, RegionId holder, Instant now) {
  const auto is_ours_alone = [&](Vec2 place) {
    if (city_.tracked_area(holder).contains(place) || witnesses_.could_see(place, 0, 1)) return false;
    const auto segment = city_.segment_at(place);
    return segment && city_.segment(*segment).region == region_;
  };
  const auto is_disputed = [&](const tracker::Claim& claim) {
    if (claim.slot == tracker::kNoSlot) return false;
    const tracker::Ballot& ballot = tracker_.tracks()[claim.slot].tally.ballot;
    return ballot.missed >= 2 && ballot.missed > ballot.seen && is_ours_alone(claim.position);
  };
  if (std::ranges::none_of(view.claims, is_disputed)) return;
  const sight::LookList all = looks.fill(tracker_, view, area_, {}, now);
  for (const sight::Look& look : all) {
    if (last_denials_.size() == judge::kMaxPairs) return;
    if (!is_denied(look, all) || !is_ours_alone(look.claim.position)) continue;
    last_denials_.push_back(
        encode(Denial{look.claim.position, look.claim.velocity, look.others, look.since_witnessed_s,
                      look.may_be_misplaced, witnesses::testimonies(tracker_, look, FlagKind::kPhantom)}));
  }
}

void Engine::hear_denial(VehicleId vehicle, ByteView denial, Instant now) {
  if (const auto resident = residents_.find(vehicle); resident != residents_.end())
    resident->second.denials.add(denial, now);
}

void Engine::show_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured, Instant now) {
  if (!read_view(vehicle, group, measured, view, foreign_view)) return;
  tracker_.show(foreign_view, now);
  intake::keep_shown(foreign_view, tracker_.tracks());
  have_looked_for(foreign_view, tracker_.tracks());
}

void Engine::restamp(VehicleId vehicle, const Stamp& committed) {
  if (committed.say() == 0) witnesses_.dismiss(vehicle);
  if (tracker::Voter* voter = tracker_.voters().find(vehicle)) tracker_.voters().restamp(*voter, committed);
}

void Engine::expire_by(VehicleId vehicle, Instant latest) {
  if (tracker::Voter* voter = tracker_.voters().find(vehicle)) tracker_.voters().expire_by(*voter, latest);
}

void Engine::await_stamp(VehicleId vehicle, const std::optional<Stamp>& newest) {
  tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter == nullptr) return;
  voter->awaits_stamp = true;
  voter->weighed_by = newest;
}

bool Engine::renew(VehicleId vehicle, const Stamp& committed, Instant latest, Instant now) {
  tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter == nullptr || !voter->counted || now > voter->expires) return false;
  if (voter->awaits_stamp) tracker_.voters().weigh(*voter, committed, std::min(latest, voter->overdue));
  if (!voter->stamp) return false;
  tracker_.voters().restamp(*voter, committed);
  voter->expires = std::max(voter->expires, std::min(latest, voter->overdue));
  return true;
}

std::optional<Engine::Outlook> Engine::foreign_vote(VehicleId vehicle, Duration slower_than, Instant now) {
  const tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter == nullptr || voter->judged_here || now > voter->overdue ||
      voter->overdue - voter->heard <= slower_than + tracker::kVoteGrace)
    return std::nullopt;
  Outlook outlook{voter->standpoint, sight::kLookRangeM};
  for (const tracker::SeenVote& vote : voter->sightings)
    outlook.reach_m = std::max(outlook.reach_m, norm(vote.claim.position - voter->standpoint));
  return outlook;
}

void Engine::close(VehicleId vehicle) {
  residents_.erase(vehicle);
  witnesses_.roll().release(vehicle);
  if (Source* source = intake_.find(vehicle)) source->stop_counting();
}

bool Engine::cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects) {
  const bool whole = tracker_.cut(city_.scene_area(segment), now, degraded, objects);
  // Misses go by an object's centre, so this region has none of a long box that only reaches into it.
  for (SceneObject& object : objects) {
    if (is_extensive(object.size) && !area_.contains(object.position))
      std::tie(object.status, object.borne_out) = std::pair(Status::kUnverified, BorneOut{});
  }
  witnesses_.qualify(objects);
  doubt_twins(objects, city_.levels(), tracker_);
  return rumours_.add_to(objects, city_.scene_area(segment), tracker_.tracks(), now) && whole;
}

void Engine::contributors(SegmentId segment, Instant now, std::vector<Contributor>& out) {
  list_contributors(tracker_.voters(), tracker_.tracks(), city_.scene_area(segment), now, out);
}

Load Engine::end_round(Instant now) {
  tracker_.end_round(now);
  backdrop_.end_round(tracker_, city_.levels(), now);
  court_.end_round();
  witnesses_.losses().note_listing(intake_.end_round(now));
  Load load;
  absl::erase_if(residents_, [&](const auto& entry) {
    const Resident& resident = entry.second;
    if (now - resident.measured > tracker::kTrackLifetime) return true;
    load = {load.pairs + resident.load.pairs, load.sums + resident.load.sums,
            load.second_tier + resident.load.second_tier};
    return false;
  });
  return load;
}

void Engine::prepare_commit(Instant now, Bytes* out) {
  tracker_.voters().expire(now);
  weigh_existence(tracker_.tracks(),
                  std::min(in_seconds(now - std::exchange(weighed_, now)) / kReportS, 1.0F));
  if (out != nullptr) save_tracks(tracker_.tracks(), now, *out);
  ids().proposed();
  finds_proposed_ = tracker_.hard_finds();
}

void Engine::committed() {
  commit_existence(tracker_.tracks());
  ids().committed();
  finds_committed_ = finds_proposed_;
}

void Engine::retime(Duration later) {
  tracker_.retime(later);
  intake_.retime(later);
}

bool Engine::restore(ByteView saved, Duration age, Instant now, bool is_sure) {
  if (!tracker_.restore(saved, age, now, is_sure)) return false;
  backdrop_ = {};
  residents_.clear();
  intake_.forget_senders();
  witnesses_.forget_tracks();
  return true;
}

}  // namespace harborline::fusion
