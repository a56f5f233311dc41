#include "trust/engine.h"

#include "fusion/saved_tracks.h"
#include "fusion/scene.h"
#include "trust/bearings.h"
#include "trust/clips.h"
#include "trust/two_tier.h"

namespace harborline::trust {
namespace {

constexpr std::uint8_t kSavedFormat = 1;
constexpr float kRoundS = 0.1F;

// How far off a match may be and still steer the alignment: when following a vehicle, and when first finding
// it.
constexpr float kFollowToleranceM = 1.2F;
constexpr std::array<float, 3> kSearchTolerancesM{4, 2.5F, 1.5F};
constexpr float kSearchSlackM = 2;
// A report that seems this old is also tried as a fresh one from a slow clock. Less costs more reports two
// extra matches.
constexpr float kMaybeSlowClockS = 0.2F;
// A scene has an object this near each reported one. Less shows more objects twice.
constexpr float kShownWithinM = 3.4F;
// A pair's object is not carried on for longer than this, whatever a vehicle's clock says.
constexpr float kLongestAbsenceS = 5;
// Reports closer together than this teach the region as one, or a flood could make its own lie look common.
constexpr Duration kLeastLessonGap = 80ms;
// A scene says that it is incomplete for this long after a sighting found no room.
constexpr Duration kOverflowNotice = 300ms;

// What is kept beside a held dossier. Losing it loses no evidence.
struct Case {
  Instant measured;
  Instant paced;  // The last report that counted in `reports`.
  std::uint32_t reports = 0;
  Load load;
  MissRuns miss_runs;
  Clips clips;
};

void forget_tracks(Dossier& dossier) {
  for (Pair& pair : dossier.pairs) {
    pair.track = {};
    pair.slot = fusion::kNoSlot;
  }
}

}  // namespace

struct Engine::State {
  State(const City& map, RegionId region, const SensorModel& sensors, std::unique_ptr<Examiner> judge)
      : city(map), area(map.tracked_area(region)), model(sensors), examiner(std::move(judge)) {}

  void match(VehicleId vehicle, Instant measured, float slack_m, Instant now) {
    tracks.forecast(view->standpoint, measured, forecast);
    matches.match(view->claims, vehicle, tracks, forecast, slack_m, now);
  }

  void refit(fusion::Alignment& alignment, float tolerance_m) {
    const fusion::Alignment next = fusion::refit(alignment, *view, matches, tracks, forecast, tolerance_m);
    fusion::realign(alignment, next, *view);
    alignment = next;
  }

  // Gives a sighting with no velocity its track's.
  void borrow_velocities(float lead_s) {
    for (std::size_t index = 0; index < view->claims.size(); ++index) {
      fusion::Claim& claim = view->claims[index];
      if (claim.has_velocity || matches.slot_of(index) == fusion::kNoSlot) continue;
      claim.velocity = tracks[matches.slot_of(index)].derived_velocity;
      claim.position += claim.velocity * lead_s;
    }
  }

  void start_tracks(Instant measured, Instant now) {
    if (!matches.start_tracks(view->claims, measured, tracks, forecast))
      overflow_until = now + kOverflowNotice;
  }

  // A clock far behind puts all that moves beyond its gate, where no refit could find it.
  void try_slow_clock(const Arrival& arrival, fusion::Alignment& alignment, Instant now) {
    const auto age_s = static_cast<float>(seconds(now - arrival.measured));
    if (age_s + alignment.lead_s < kMaybeSlowClockS) return;
    const auto fitting = [&] {
      match(arrival.sender.vehicle, arrival.measured, 0, now);
      return count_fitting(*view, matches, tracks, forecast, kFollowToleranceM);
    };
    const int as_dated = fitting();
    fusion::Alignment slow = alignment;
    slow.lead_s = -std::min(age_s, fusion::kMostLagS);
    fusion::realign(alignment, slow, *view);
    // One object alone might be a lie.
    if (fitting() > as_dated + 1) {
      alignment = slow;
    } else {
      fusion::realign(slow, alignment, *view);
    }
  }

  // Places, aligns and matches a report. With `searching`, the alignment may be far out.
  void locate(const Arrival& arrival, fusion::Alignment& alignment, bool searching, Instant now) {
    view = &last_view;
    const VehicleId vehicle = arrival.sender.vehicle;
    fusion::place_report(arrival.report, arrival.sender.profile, arrival.position,
                         city.plane().north_heading_deg(arrival.position), *view);
    fusion::realign({}, alignment, *view);
    try_slow_clock(arrival, alignment, now);
    if (searching) {
      match(vehicle, arrival.measured, kSearchSlackM, now);
      for (const float tolerance_m : kSearchTolerancesM) refit(alignment, tolerance_m);
    }
    match(vehicle, arrival.measured, 0, now);
    borrow_velocities(alignment.lead_s);
    refit(alignment, kFollowToleranceM);
    start_tracks(arrival.measured, now);
  }

  // Alignment and a gate together may put an object far from where it was reported. The scene then shows it
  // at both places, so that nothing reported is ever missing.
  void echo_strays(const fusion::Alignment& alignment, std::size_t sightings, Instant measured) {
    for (std::size_t index = 0; index < sightings; ++index) {
      if (slots[index] == fusion::kNoSlot) continue;
      const Vec2 reported = as_reported(view->claims[index], alignment, view->standpoint);
      const Vec2 offset = reported - forecast.standpoint;
      if (norm_squared(forecast.offset(slots[index]) - offset) < fusion::square(kShownWithinM)) continue;
      fusion::Claim echo = view->claims[index];
      echo.position = reported;
      echo.stance = fusion::Stance::kSaw;
      const auto earlier = std::ranges::find_if(tracks.in_id_order(), [&](fusion::Slot slot) {
        return slot < forecast.x.size() && tracks[slot].echo && tracks[slot].tally.reporters == 0 &&
               std::ranges::find(slots, slot) == slots.end() &&
               norm_squared(forecast.offset(slot) - offset) < 1;
      });
      slots.push_back(earlier != tracks.in_id_order().end() ? *earlier : tracks.start(echo, measured));
      if (slots.back() != fusion::kNoSlot) tracks[slots.back()].echo = true;
      view->claims.push_back(echo);
    }
  }

  // Replaces the voter's votes with the view's claims on `slots`.
  void vote(fusion::Voter& voter, const std::optional<Stamp>& stamp, Instant measured) {
    voter.stamp = stamp;
    voter.standpoint = view->standpoint;
    voter.measured = measured;
    voter.displaced = view->displaced;
    voter.votes.clear();
    for (std::size_t index = 0; index < slots.size(); ++index) {
      if (slots[index] != fusion::kNoSlot)
        voter.votes.push_back({view->claims[index], tracks[slots[index]].id, slots[index]});
    }
  }

  void take_matched_slots() {
    slots.resize(view->claims.size());
    for (std::size_t index = 0; index < slots.size(); ++index) slots[index] = matches.slot_of(index);
  }

  void mark_unwitnessed(fusion::Voter& voter) const {
    for (const Look& look : comparison.looks()) {
      if (look.claim <= 0 || look.crowded || look.others.seen >= 2 ||
          verdict_of(look) != Verdict::kUnwitnessed)
        continue;
      const auto vote = std::ranges::find(voter.votes, look.track, &fusion::Vote::object);
      if (vote != voter.votes.end()) vote->unwitnessed = true;
    }
  }

  std::vector<FlagEvidence> examine(const fusion::Voter& voter, float elapsed_s, Dossier& dossier, Case& file,
                                    Instant now) {
    convictions.clear();
    examiner->examine(
        {voter.vehicle, comparison.looks(), elapsed_s, tracks, forecast.since_epoch_s, model, conditions},
        dossier, convictions);
    if (dossier.flags + convictions.size() > 0) dossier.trust = std::min(dossier.trust, kFlaggedTrust);
    const Moment moment{voters, tracks, voter, *view, comparison.looks(), now};
    file.clips.record(moment, dossier, convictions);
    std::vector<FlagEvidence> flags;
    for (const Conviction& conviction : convictions) {
      ++dossier.flags;
      flags.push_back(file.clips.evidence(moment, conviction));
      flags.back().flag.serial = ++dossier.flags_raised;
    }
    return flags;
  }

  const City& city;
  const Area& area;
  const SensorModel model;
  std::unique_ptr<Examiner> examiner;
  fusion::Tracks tracks;
  fusion::Voters voters{tracks};
  Conditions conditions{model};
  absl::flat_hash_map<VehicleId, Case> cases;
  Instant overflow_until;
  Instant weighed;

  // Buffers that hold nothing from one call to the next. A thread's regions share them, so they stay cached.
  static inline thread_local fusion::View foreign_view;
  static inline thread_local fusion::Forecast forecast;
  static inline thread_local fusion::Associator matches;
  static inline thread_local fusion::Cover cover;

  fusion::View last_view;
  fusion::View* view = &last_view;  // The one being fused.
  Comparison comparison{area, model, tracks, voters, conditions};
  std::vector<fusion::Slot> slots;
  std::vector<Conviction> convictions;
};

Engine::Engine(const City& city, RegionId region, const SensorModel& model)
    : Engine(city, region, model, std::make_unique<TwoTier>()) {}

Engine::Engine(const City& city, RegionId region, const SensorModel& model,
               std::unique_ptr<Examiner> examiner)
    : state_(std::make_unique<State>(city, region, model, std::move(examiner))) {}

Engine::~Engine() = default;

Judgement Engine::judge(const Arrival& arrival, const Stamp& committed, Dossier& dossier, Instant now) {
  State& state = *state_;
  const Report& report = arrival.report;
  const auto [entry, fresh] = state.cases.try_emplace(arrival.sender.vehicle);
  Case& file = entry->second;
  const Duration elapsed = fresh ? report.measured - dossier.judged : arrival.measured - file.measured;
  const float elapsed_s = std::clamp(static_cast<float>(seconds(elapsed)), 0.0F, kLongestAbsenceS);
  if (fresh) forget_tracks(dossier);
  // A report resent across a takeover or handoff has already been judged. Its next one won't be excused so.
  const bool resent = fresh && report.measured == dossier.judged;
  file.measured = arrival.measured;
  dossier.judged = report.measured;

  fusion::Voter& voter = state.voters.enter(arrival.sender.vehicle, arrival.sender.group);
  const bool was_lost = dossier.bearings.lost();
  state.locate(arrival, dossier.bearings.alignment, was_lost || elapsed_s > 1, now);
  const bool paced = arrival.measured - file.paced >= kLeastLessonGap;
  if (paced) file.paced = arrival.measured;
  const bool sampled = paced && ++file.reports % kSampleEvery == 0 && !committed.down_weighted() && !was_lost;
  const fusion::Reach reach =
      reach_of(report, arrival.sender.profile, *state.view, state.matches, state.tracks);
  const Fit fit = state.comparison.compare(
      {report, arrival.sender.profile, voter, file.miss_runs, state.matches, state.forecast,
       state.cover.survey(state.city, reach, state.matches, state.tracks, state.forecast, sampled), paced,
       sampled, committed.trust, now},
      *state.view, state.slots);

  const fusion::Alignment alignment = dossier.bearings.alignment;
  const Stamp before = dossier.stamp();
  if (!resent) update_bearings(fit, std::min(elapsed_s, kRoundS), dossier);
  Judgement judgement;
  if (dossier.bearings.lost()) {
    for (Pair& pair : dossier.pairs) {
      if (pair.kind != FlagKind::kPhantom) pair.position += pair.velocity.value() * elapsed_s;
    }
    dossier.bearings.alignment = {};
  } else {
    judgement.stamp = committed;
    if (dossier.flags < kMaxFlags && !resent)
      judgement.flags = state.examine(voter, elapsed_s, dossier, file, now);
  }
  if (dossier.stamp() != before) ++dossier.version;

  state.echo_strays(alignment, 1 + report.objects.size(), arrival.measured);
  state.vote(voter, judgement.stamp, arrival.measured);
  if (judgement.stamp) state.mark_unwitnessed(voter);
  state.voters.cast(voter, now);
  state.view->displaced = voter.displaced;
  const auto sums =
      static_cast<std::uint32_t>(std::ranges::count(dossier.pairs, Tier::kScreened, &Pair::tier));
  file.load = {static_cast<std::uint32_t>(state.comparison.looks().size()), sums,
               static_cast<std::uint32_t>(dossier.pairs.size()) - sums};
  return judgement;
}

void Engine::fuse_unjudged(const Arrival& arrival, Instant now) {
  State& state = *state_;
  fusion::Voter& voter = state.voters.enter(arrival.sender.vehicle, arrival.sender.group);
  fusion::Alignment alignment;
  state.locate(arrival, alignment, false, now);
  state.take_matched_slots();
  state.vote(voter, std::nullopt, arrival.measured);
  state.voters.cast(voter, now);
}

float Engine::last_reach_m() const {
  float farthest = 0;
  for (const fusion::Claim& claim : state_->last_view.claims) {
    farthest = std::max(farthest, norm_squared(claim.position - state_->last_view.standpoint));
  }
  return std::sqrt(farthest) + fusion::kMostShiftM;
}

bool Engine::write_last_view(const Area& area, Bytes& out) const {
  return write_view(state_->last_view, area, out);
}

bool Engine::fuse_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured,
                       const std::optional<Stamp>& committed, Instant now) {
  State& state = *state_;
  if (!read_view(view, state.foreign_view)) return false;
  state.view = &state.foreign_view;
  fusion::Voter& voter = state.voters.enter(vehicle, group);
  state.match(vehicle, measured, 0, now);
  state.borrow_velocities(0);
  state.start_tracks(measured, now);
  state.take_matched_slots();
  state.vote(voter, committed, measured);
  state.voters.cast(voter, now);
  return true;
}

void Engine::restamp(VehicleId vehicle, const Stamp& committed) {
  fusion::Voter* voter = state_->voters.find(vehicle);
  if (voter != nullptr) state_->voters.restamp(*voter, committed);
}

void Engine::expire_by(VehicleId vehicle, Instant latest) {
  fusion::Voter* voter = state_->voters.find(vehicle);
  if (voter != nullptr) voter->heard = std::min(voter->heard, latest - fusion::kVoteLifetime);
}

void Engine::close(VehicleId vehicle, Dossier& dossier, Instant /*now*/) {
  forget_tracks(dossier);
  state_->cases.erase(vehicle);
}

bool Engine::cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects) {
  state_->voters.expire(now);
  cut_scene(state_->tracks, state_->city.scene_area(segment), now, degraded, objects);
  return now >= state_->overflow_until;
}

void Engine::contributors(SegmentId segment, Instant now, std::vector<Contributor>& out) const {
  list_contributors(state_->voters, state_->tracks, state_->city.scene_area(segment), now, out);
}

Load Engine::end_round(Instant now) {
  State& state = *state_;
  state.voters.end_round(now);
  state.tracks.end_round(now);
  state.conditions.refresh();
  Load load;
  absl::erase_if(state.cases, [&](const auto& entry) {
    const Case& file = entry.second;
    if (now - file.measured > fusion::kTrackLifetime) return true;
    load = {load.pairs + file.load.pairs, load.sums + file.load.sums,
            load.second_tier + file.load.second_tier};
    return false;
  });
  return load;
}

void Engine::prepare_commit(Instant now, Bytes* out) {
  State& state = *state_;
  state.voters.expire(now);
  weigh_existence(state.tracks, std::min(static_cast<float>(seconds(now - state.weighed)) / kRoundS, 1.0F));
  state.weighed = now;
  if (out == nullptr) return;
  Writer writer(*out);
  writer(kSavedFormat, state.conditions);
  save_tracks(state.tracks, now, writer);
}

void Engine::committed() { commit_existence(state_->tracks); }

bool Engine::restore(ByteView saved, Duration age, Instant now) {
  State& state = *state_;
  Reader reader(saved);
  std::uint8_t format = 0;
  Conditions conditions(state.model);
  fusion::Tracks tracks;
  reader(format, conditions);
  restore_tracks(reader, now - age, tracks);
  if (format != kSavedFormat || !reader.ok() || !reader.rest().empty()) return false;
  // What was fused before now rests on tracks that are gone.
  state.voters.clear();
  state.cases.clear();
  state.tracks = std::move(tracks);
  state.conditions = conditions;
  end_round(now);
  return true;
}

}  // namespace harborline::trust
