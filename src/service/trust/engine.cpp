#include "trust/engine.h"

#include "fusion/saved_tracks.h"
#include "fusion/scene.h"
#include "trust/bearings.h"
#include "trust/docket.h"
#include "trust/engine_state.h"
#include "trust/two_tier.h"

namespace harborline::trust {
namespace {

constexpr std::uint8_t kSavedFormat = 1;
constexpr float kRoundS = 0.1F;

// A pair's object is not carried on for longer than this, whatever a vehicle's clock says.
constexpr float kLongestAbsenceS = 5;
// Reports closer together than this teach the region as one, or a flood could make its own lie look common.
constexpr Duration kLeastLessonGap = 80ms;

void forget_tracks(Dossier& dossier) {
  for (Pair& pair : dossier.pairs) {
    pair.track = {};
    pair.slot = fusion::kNoSlot;
    pair.inherited = pair.run_s > 0 && pair.quiet_s < kReturnAfterS;
  }
}

}  // namespace

Engine::Engine(const City& city, RegionId region, const SensorModel& model)
    : Engine(city, region, model, std::make_unique<TwoTier>()) {}

Engine::Engine(const City& city, RegionId region, const SensorModel& model,
               std::unique_ptr<Examiner> examiner)
    : state_(std::make_unique<State>(city, region, model, std::move(examiner))) {}

Engine::~Engine() = default;

void Engine::expect(VehicleId vehicle) const {
  const fusion::Voter* voter = state_->voters.find(vehicle);
  const auto file = state_->cases.find(vehicle);
  if (voter != nullptr) {
    hint_items(voter->slots);
    hint_items(voter->votes);
  }
  if (file == state_->cases.end()) return;
  hint(file->second);
  file->second.miss_runs.expect();
  file->second.lone_runs.expect();
}

Judgement Engine::judge(const Arrival& arrival, const Stamp& committed, Dossier& dossier, Instant now) {
  State& state = *state_;
  const Report& report = arrival.report;
  const auto [entry, fresh] = state.cases.try_emplace(arrival.sender.vehicle);
  Case& file = entry->second;
  const Duration elapsed = fresh ? report.measured - dossier.judged : arrival.measured - file.measured;
  const float elapsed_s = std::clamp(static_cast<float>(seconds(elapsed)), 0.0F, kLongestAbsenceS);
  if (fresh) {
    forget_tracks(dossier);
    file.lone_runs.take_up(dossier.pairs, elapsed_s);
  }
  // A resent report may have been judged by another leader or holder.
  const bool resent = report.measured == dossier.judged;
  file.measured = arrival.measured;
  dossier.judged = report.measured;

  fusion::Voter& voter = state.voters.enter(arrival.sender.vehicle, arrival.sender.group);
  const bool was_lost = dossier.bearings.lost();
  if (!dossier.bearings.alignment.is_possible()) dossier.bearings.alignment = {};
  state.locate(arrival, voter, dossier.bearings.alignment, was_lost || elapsed_s > 1, now);
  const bool paced = arrival.measured - file.paced >= kLeastLessonGap;
  if (paced) file.paced = arrival.measured;
  const bool sampled = paced && ++file.reports % kSampleEvery == 0 && !committed.down_weighted() && !was_lost;
  const fusion::Reach reach =
      reach_of(report, arrival.sender.profile, *state.view, state.matches, state.tracks, file.precedent);
  const auto glimpses = state.cover.survey(state.city, {reach, state.conditions.eyesight().optics(), sampled},
                                           state.matches, state.tracks, state.forecast);
  const Fit fit = state.comparison.compare(
      {report, arrival.sender.profile, voter, file.miss_runs, file.lone_runs, file.displacement,
       dossier.pairs, state.matches, state.forecast, glimpses, state.cover.hemmed_in(),
       std::min(elapsed_s, kLongestStepS), std::max(elapsed_s - kLongestStepS, 0.0F), paced, sampled,
       committed.trust, now},
      *state.view, state.slots);

  const fusion::Alignment alignment = dossier.bearings.alignment;
  const Stamp before = dossier.stamp();
  if (!fresh) note_travel(norm(arrival.position - file.position), elapsed_s, dossier);
  file.position = arrival.position;
  if (!resent) update_bearings(fit, std::min(elapsed_s, kReportS), dossier);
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
  state.owe_report(alignment, 1 + report.objects.size(), arrival.measured, now);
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
  state.locate(arrival, voter, alignment, false, now);
  state.take_matched_slots();
  state.vote(voter, std::nullopt, arrival.measured);
  state.voters.cast(voter, now);
  state.owe_report(alignment, state.slots.size(), arrival.measured, now);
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

bool Engine::write_last_moved(const Area& area, Bytes& out) const {
  return write_view(state_->last_moved, area, out);
}

bool Engine::fuse_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured,
                       const std::optional<Stamp>& committed, Instant now) {
  State& state = *state_;
  if (!read_view(view, state.foreign_view)) return false;
  state.view = &state.foreign_view;
  fusion::Voter& voter = state.voters.enter(vehicle, group);
  state.match(voter, measured, 0, now);
  state.borrow_velocities(voter, measured, 0);
  state.start_tracks(voter, measured, now);
  state.take_matched_slots();
  state.vote(voter, committed, measured);
  state.voters.cast(voter, now);
  state.owe_view(Placing::kAligned, measured, now);
  return true;
}

void Engine::show_view(ByteView view, Placing placing, Instant measured, Instant now) {
  State& state = *state_;
  if (!read_view(view, state.foreign_view)) return;
  state.view = &state.foreign_view;
  state.slots.assign(state.view->claims.size(), fusion::kNoSlot);
  state.owe_view(placing, measured, now);
}

void Engine::restamp(VehicleId vehicle, const Stamp& committed) {
  fusion::Voter* voter = state_->voters.find(vehicle);
  if (voter != nullptr) state_->voters.restamp(*voter, committed);
}

void Engine::expire_by(VehicleId vehicle, Instant latest) {
  fusion::Voter* voter = state_->voters.find(vehicle);
  if (voter != nullptr) state_->voters.expire_by(*voter, latest);
}

void Engine::close(VehicleId vehicle, Dossier& dossier, Instant /*now*/) {
  forget_tracks(dossier);
  state_->cases.erase(vehicle);
}

bool Engine::cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects) {
  state_->voters.expire(now);
  state_->settle_owed(now);
  cut_scene(state_->tracks, state_->city.scene_area(segment), now, degraded, objects);
  return now >= state_->overflow_until;
}

void Engine::contributors(SegmentId segment, Instant now, std::vector<Contributor>& out) const {
  list_contributors(state_->voters, state_->tracks, state_->city.scene_area(segment), now, out);
}

Load Engine::end_round(Instant now) {
  State& state = *state_;
  state.voters.end_round(now);
  state.owed.expire(now);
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

void Engine::note_outage(Instant now) { state_->tracks.note_outage(now); }

void Engine::prepare_commit(Instant now, Bytes* out) {
  State& state = *state_;
  state.voters.expire(now);
  weigh_existence(state.tracks, std::min(static_cast<float>(seconds(now - state.weighed)) / kRoundS, 1.0F));
  state.weighed = now;
  state.inheritance.prepare_commit();
  if (out == nullptr) return;
  Writer writer(*out);
  writer(kSavedFormat);
  // Runs die with their leader. Without their misses, its heir would take the sensors for better than they
  // are.
  Conditions conditions = state.conditions;
  for (const auto& [vehicle, file] : state.cases) file.miss_runs.disclose(conditions.eyesight());
  conditions.write(writer);
  save_tracks(state.tracks, now, writer);
}

void Engine::committed() {
  commit_existence(state_->tracks);
  state_->inheritance.committed();
}

const fusion::Inheritance& Engine::inheritance() const { return state_->inheritance; }

bool Engine::restore(ByteView saved, Duration age, Instant now) {
  State& state = *state_;
  Reader reader(saved);
  std::uint8_t format = 0;
  Conditions conditions(state.model);
  fusion::Tracks tracks;
  reader(format);
  conditions.read(reader);
  restore_tracks(reader, age, now, tracks);
  if (format != kSavedFormat || !reader.ok() || !reader.rest().empty()) return false;
  // What was fused before now rests on tracks that are gone.
  state.voters.clear();
  state.owed.clear();
  state.cases.clear();
  state.tracks = std::move(tracks);
  state.inheritance = fusion::Inheritance(state.tracks);
  state.conditions = conditions;
  end_round(now);
  return true;
}

Bytes Engine::save_ladders() const { return encode(state_->conditions.eyesight()); }

bool Engine::restore_ladders(ByteView saved) {
  Reader reader(saved);
  Eyesight eyesight = state_->conditions.eyesight();
  reader(eyesight);
  if (!reader.ok() || !reader.rest().empty()) return false;
  state_->conditions.eyesight() = eyesight;
  state_->conditions.refresh();
  return true;
}

}  // namespace harborline::trust
