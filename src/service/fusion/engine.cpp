#include "fusion/engine.h"

#include "base/codec.h"
#include "fusion/mending.h"
#include "fusion/twins.h"
#include "fusion/view_codec.h"
#include "fusion/witnesses.h"
#include "tracker/saved_tracks.h"
#include "tracker/scene.h"
#include "tracker/timing.h"
#include "trust/misfit.h"
#include "trust/pose.h"

namespace harborline::fusion {
namespace {

using tracker::in_seconds;

// After a longer silence than this, a vehicle's alignment may be far out.
constexpr float kAlignmentHoldsS = 1.5F;

// A report that was held up is judged by the lapsed votes of so many vehicles, from so near. Each costs as
// much as a report's own votes. The rest keep their last words, so a minority still convicts nobody.
constexpr int kMostRecalled = 48;
constexpr float kRecalledWithinM = 3 * trust::kLookRangeM;

// A lane turns from region to region, so room that each had of its own would always be out of the cache.
thread_local Looks looks;
thread_local tracker::View foreign_view;

// Witnesses look only for what has lately been seen.
void have_looked_for(tracker::Track& track, const tracker::View& shown) {
  if (shown.instant() - track.seen > tracker::kGoneAfter) track.seen = shown.instant();
}

Load load_of(const trust::Verdict& verdict, const trust::Dossier& dossier) {
  const auto second_tier =
      static_cast<std::uint32_t>(std::ranges::count_if(dossier.pairs, &trust::Pair::second_tier));
  return {verdict.pairs_in_view, static_cast<std::uint32_t>(dossier.pairs.size()) - second_tier, second_tier};
}

// Whether witnesses that are not in the ballot would contradict the report.
bool is_denied_unheard(const trust::Look& look) {
  return claims(look) ? look.unheard_missed >= std::max(look.others.seen + 1, 2)
                      : look.listing == trust::Listing::kNone && look.before == trust::Before::kListed &&
                            look.others.seen < 2 && look.unheard_seen >= 2;
}

// Marks the claims that are where two things could be one above the other.
void mark_stacked(const LevelIndex& map, tracker::View& view) {
  if (!map.any_near(view.standpoint, kTrackingMarginM)) return;
  for (tracker::Claim& claim : view.claims) claim.stacked = !map.at(claim.position).is_one();
}

// A late neighbour's witness may have been flagged since it was heard. What it could say is in doubt instead.
void locate(tracker::View& view, bool searching, const Coverage& coverage, tracker::Tracker& tracker,
            Instant now) {
  int recalled = 0;
  const auto recall = [&](const tracker::Voter& voter) {
    return recalled < kMostRecalled && norm(voter.standpoint - view.standpoint) <= kRecalledWithinM &&
           (voter.judged_here || !coverage.lacks_region_at(voter.standpoint)) && ++recalled > 0;
  };
  tracker.locate(view, searching, now, std::ref(recall));
}

}  // namespace

Engine::Engine(const City& city, RegionId region, const trust::SensorModel& model,
               std::unique_ptr<trust::Observer> observer)
    : city_(city),
      region_(region),
      area_(city.tracked_area(region)),
      coverage_(tracker_, city.served_area(region)),
      tracker_(region, city.region_count(), coverage_),
      judge_(city, model, std::move(observer)) {}

void Engine::expect(VehicleId vehicle) {
  const tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter == nullptr) return;
  hint(*voter);
  hint_entry(sources_, vehicle);
  coverage_.hint_witness(vehicle);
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
}

void Engine::date(Arrival& arrival, const trust::Dossier& dossier, Now now) {
  const Duration delay = Source::hidden_delay(dossier, arrival.report.measured, now.wall);
  if (delay == 0s) return;
  arrival.measured = now.mono - delay;
  place(arrival, {});
  if (fits_better_at(now.mono, last_view_, tracker_.tracks())) arrival.measured = now.mono;
}

Judgement Engine::judge(const Arrival& arrival, const Stamp& committed, trust::Dossier& dossier,
                        Instant now) {
  const VehicleId vehicle = arrival.sender.vehicle;
  hint(dossier);
  Resident& resident = residents_[vehicle];
  Source& source = sources_[vehicle];
  const float elapsed_s = source.count(arrival, dossier, now);
  resident.measured = arrival.measured;
  resident.standing.expect();
  resident.walls.expect();
  hint_items(dossier.pairs);
  judge_.expect(arrival.sender);
  area_.expect();

  tracker::View& view = last_view_;
  const trust::Alignment last = dossier.bearings.alignment;
  place(arrival, {last.shift, last.turn_rad, last.lead_s});
  locate(view, dossier.bearings.lost() || elapsed_s > kAlignmentHoldsS, coverage_, tracker_, now);
  source.note_sequence(arrival.sequence);
  source.take(view, tracker_, upsets_, now, elapsed_s);
  resident.denials.begin(view, now);
  coverage_.take_back(vehicle, source, now);
  const bool lacks_witnesses =
      coverage_.could_see(view.standpoint, std::max(trust::kLookRangeM, last_reach_m()), 1);
  const Focus focus{&backdrop_, !lacks_witnesses && trust::is_due_a_sample(dossier, elapsed_s), dossier.pairs,
                    elapsed_s, &arrival.report};
  trust::Examination examination{.sender = arrival.sender,
                                 .report = arrival.report,
                                 .position = view.standpoint,
                                 .ahead = arrival.report.heading() ? kDirections[view.ahead] : Vec2{},
                                 .elapsed_s = elapsed_s,
                                 .looks = looks.fill(tracker_, view, area_, resident.denials, now, focus),
                                 .standing = &resident.standing,
                                 .walls = &resident.walls,
                                 .unheard = coverage_};
  source.examine(examination, view, tracker_.tracks(), dossier, upsets_, now);
  bool& omits_senders = dossier.precedent.omits_senders;
  if (omits_senders) looks.excuse_senders();
  trust::follow_body(examination, resident.body);
  examination.fit = trust::fit_of(examination.looks);
  examination.contestable = lacks_witnesses || examination.broken_s > 0 ||
                            coverage_.has_lost_words_near(view.standpoint, trust::kLookRangeM) ||
                            std::ranges::any_of(examination.looks, is_denied_unheard);
  examination.listers = [&](const trust::Look& look) { return listers_of(tracker_, look, view.instant()); };
  examination.among_decks = trust::is_among_decks(city_.levels(), examination);
  examination.layouts = [this] { return layouts_near(tracker_, last_view_); };
  examination.occupant = [&](const trust::Look& look) { return tracker_.tracks()[look.slot].occupant; };
  examination.regard = [&](const trust::Look& look) { return regard_of(tracker_, view, look, now); };
  examination.clutter = &resident.clutter;
  examination.unanswered = &resident.unanswered;
  resident.clips.lapse_unnamed_refutations(dossier.pairs);
  if (resident.inquest) examination.absence = coverage_.review(*resident.inquest, now);
  trust::Verdict verdict = judge_.judge(examination, dossier);
  resident.has_listed_a_sender |= looks.lists_a_sender();
  omits_senders = !resident.has_listed_a_sender && (omits_senders || looks.leaves_senders_out());
  if (std::ranges::none_of(dossier.pairs, &trust::Pair::pending)) resident.inquest.reset();
  if (const auto& run = verdict.pending)
    resident.inquest = coverage_.open_inquest(run->first, now - from_seconds(run->second));
  if (!source.take_mending(verdict.mending.shift.has_value())) verdict.mending.shift.reset();
  dossier.bearings.alignment = next_alignment(view, examination, verdict.mending, dossier.unsampled_s == 0);
  dossier.bearings.on_trial = arrival.sender.on_trial;
  resident.load = load_of(verdict, dossier);

  const bool weightless =
      verdict.lost || view.alignment.is_mended() || arrival.weightless || source.is_excused_too_often();
  const bool has_voice = !weightless && !committed.down_weighted();
  Judgement judgement{(weightless || verdict.in_doubt) && !committed.down_weighted()
                          ? std::nullopt
                          : std::optional(committed),
                      resident.clips.record({tracker_, examination, verdict, dossier, resident.denials, now}),
                      std::move(verdict.events)};
  if (has_voice) view.sight = judge_.word_on_sight();
  view.keeps_voice = has_voice && verdict.in_doubt;
  if (has_voice && !source.keeps_losing_reports()) looks.list_misses(view.misses);
  tracker_.update(view, judgement.stamp, now);
  source.close(view, tracker_.tracks(), examination, dossier);
  coverage_.note_votes(tracker_.voter(), source, view.keeps_voice, now);
  return judgement;
}

// A report that nobody judges denies nothing, so it can't stand in for the last one that was judged.
void Engine::keep_last_word(VehicleId vehicle) {
  const tracker::Voter* voter = tracker_.voters().find(vehicle);
  if (voter != nullptr && voter->counted && voter->trust > 0) coverage_.lapse(*voter);
}

// Nobody has worked out what the last view could see. False if it has no room for all that it may deny.
bool Engine::deny_all_that_it_lacks(float range_m) {
  const tracker::Tracks& tracks = tracker_.tracks();
  tracker::View& view = last_view_;
  std::vector<tracker::Slot> lacked;
  tracks.within(view.standpoint, std::min(range_m, trust::kLookRangeM), view.instant(), lacked, view.claims);
  if (lacked.size() > kMaxMisses) return false;
  for (const tracker::Slot slot : lacked)
    view.misses.push_back({tracks.position(slot, view.instant()), tracks[slot].id, 0, slot});
  return true;
}

void Engine::fuse_unjudged(const Arrival& arrival, Instant now) {
  const tracker::Voter* voter = tracker_.voters().find(arrival.sender.vehicle);
  if (voter != nullptr && arrival.measured < voter->measured) {
    show(arrival, now);
    return;
  }
  keep_last_word(arrival.sender.vehicle);
  place(arrival, voter != nullptr ? voter->alignment : tracker::Alignment{});
  tracker_.locate(last_view_, voter == nullptr, now);
  Source& source = sources_[arrival.sender.vehicle];
  source.note_sequence(arrival.sequence);
  source.take(last_view_, tracker_, upsets_, now);
  last_view_.keeps_voice = coverage_.is_kept_from_dossier(arrival.sender.vehicle) &&
                           !source.denies_nothing() &&
                           deny_all_that_it_lacks(std::max(arrival.report.range_m, last_reach_m()));
  if (last_view_.keeps_voice) coverage_.take_back(arrival.sender.vehicle, source, now);
  tracker_.update(last_view_, std::nullopt, now);
  source.close(last_view_, tracker_.tracks());
  if (last_view_.keeps_voice) coverage_.note_votes(tracker_.voter(), source, true, now);
}

bool Engine::show(const Arrival& arrival, Instant now) {
  const tracker::Voter* voter = tracker_.voters().find(arrival.sender.vehicle);
  place(arrival, voter != nullptr ? voter->alignment : tracker::Alignment{});
  const bool has_unvoted = tracker_.show(last_view_, now);
  FullList::keep_shown(last_view_, tracker_.tracks());
  if (const auto source = sources_.find(arrival.sender.vehicle); source != sources_.end())
    source->second.note_overtaken(last_view_, tracker_.tracks());
  // Scenes show what it alone lists, so its next judged report answers for that.
  if (const auto resident = residents_.find(arrival.sender.vehicle); resident != residents_.end()) {
    std::vector<ObjectId>& unanswered = resident->second.unanswered;
    for (const tracker::Claim& claim : last_view_.claims) {
      if (claim.slot == tracker::kNoSlot || unanswered.size() >= tracker::kMaxClaims) continue;
      tracker::Track& track = tracker_.tracks()[claim.slot];
      if (track.tally.reporters > 0) continue;
      unanswered.push_back(track.id);
      have_looked_for(track, last_view_);
    }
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
  float farthest_m = last_view_.misses.empty() ? 0 : trust::kLookRangeM;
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
                       bool late) {
  last_denials_.clear();
  if (!read_view(vehicle, group, measured, view, foreign_view)) return false;
  mark_stacked(city_.levels(), foreign_view);
  late |= foreign_view.keeps_voice;
  const bool judged = committed || late;
  if (!judged) keep_last_word(vehicle);
  tracker_.locate_aligned(foreign_view, now);
  Source& source = sources_[vehicle];
  source.take_foreign(foreign_view, tracker_, now);
  if (judged) coverage_.take_back(vehicle, source, now);
  if (holder) write_denials(foreign_view, *holder, now);
  tracker_.update(foreign_view, committed, now);
  source.close(foreign_view, tracker_.tracks());
  if (judged) coverage_.note_votes(tracker_.voter(), source, late, now);
  return true;
}

void Engine::hear_of_sight(VehicleId vehicle, ByteView word) {
  if (const tracker::Voter* voter = tracker_.voters().find(vehicle))
    judge_.hear_of_sight(voter->sender.group, voter->standpoint, word);
}

void Engine::write_denials(const tracker::View& view, RegionId holder, Instant now) {
  const auto is_ours_alone = [&](Vec2 place) {
    if (city_.tracked_area(holder).contains(place) || coverage_.could_see(place, 0, 1)) return false;
    const auto segment = city_.segment_at(place);
    return segment && city_.segment(*segment).region == region_;
  };
  const auto is_disputed = [&](const tracker::Claim& claim) {
    if (claim.slot == tracker::kNoSlot) return false;
    const tracker::Ballot& ballot = tracker_.tracks()[claim.slot].tally.ballot;
    return ballot.missed >= 2 && ballot.missed > ballot.seen && is_ours_alone(claim.position);
  };
  if (std::ranges::none_of(view.claims, is_disputed)) return;
  const trust::LookList all = looks.fill(tracker_, view, area_, {}, now);
  for (const trust::Look& look : all) {
    if (last_denials_.size() == trust::kMaxPairs) return;
    if (!is_denied(look, all) || !is_ours_alone(look.claim.position)) continue;
    last_denials_.push_back(
        encode(Denial{look.claim.position, look.claim.velocity, look.others, look.since_witnessed_s,
                      look.may_be_misplaced, testimonies(tracker_, look, FlagKind::kPhantom)}));
  }
}

void Engine::hear_denial(VehicleId vehicle, ByteView denial, Instant now) {
  if (const auto resident = residents_.find(vehicle); resident != residents_.end())
    resident->second.denials.add(denial, now);
}

void Engine::show_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured, Instant now) {
  if (!read_view(vehicle, group, measured, view, foreign_view)) return;
  tracker_.show(foreign_view, now);
  FullList::keep_shown(foreign_view, tracker_.tracks());
  for (const tracker::Claim& claim : foreign_view.claims) {
    if (claim.slot != tracker::kNoSlot && tracker_.tracks()[claim.slot].tally.reporters == 0)
      have_looked_for(tracker_.tracks()[claim.slot], foreign_view);
  }
}

void Engine::restamp(VehicleId vehicle, const Stamp& committed) {
  if (committed.down_weighted()) coverage_.dismiss(vehicle);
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
  Outlook outlook{voter->standpoint, trust::kLookRangeM};
  for (const tracker::SeenVote& vote : voter->sightings)
    outlook.reach_m = std::max(outlook.reach_m, norm(vote.claim.position - voter->standpoint));
  return outlook;
}

void Engine::close(VehicleId vehicle) {
  residents_.erase(vehicle);
  coverage_.release(vehicle);
  if (const auto source = sources_.find(vehicle); source != sources_.end()) source->second.stop_counting();
}

bool Engine::cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects) {
  const bool whole = tracker_.cut(city_.scene_area(segment), now, degraded, objects);
  // Misses go by an object's centre, so this region has none of a long box that only reaches into it.
  for (SceneObject& object : objects) {
    if (is_extensive(object.size) && !area_.contains(object.position))
      std::tie(object.status, object.borne_out) = std::pair(Status::kUnverified, BorneOut{});
  }
  coverage_.qualify(objects);
  doubt_twins(objects, city_.levels());
  return rumours_.add_to(objects, city_.scene_area(segment), tracker_.tracks(), now) && whole;
}

void Engine::contributors(SegmentId segment, Instant now, std::vector<Contributor>& out) {
  list_contributors(tracker_.voters(), tracker_.tracks(), city_.scene_area(segment), now, out);
}

Load Engine::end_round(Instant now) {
  tracker_.end_round(now);
  backdrop_.end_round(tracker_, city_.levels(), now);
  upsets_.note_round(now);
  judge_.end_round();
  Duration slowest{};
  absl::erase_if(sources_, [&](const auto& entry) {
    slowest = std::max(slowest, entry.second.slowest_listing(now));
    return entry.second.is_gone(now);
  });
  coverage_.note_listing(slowest);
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
  for (auto& [vehicle, source] : sources_) source.retime(later);
}

bool Engine::restore(ByteView saved, Duration age, Instant now, bool is_sure) {
  if (!tracker_.restore(saved, age, now, is_sure)) return false;
  backdrop_ = {};
  residents_.clear();
  sources_.clear();
  coverage_.forget_tracks();
  return true;
}

}  // namespace harborline::fusion
