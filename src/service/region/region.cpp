// A region's life: taking over, rounds and commits.
#include "region/region.h"

#include "base/error.h"
#include "model/incarnation.h"
#include "region/format.h"
#include "region/frame_number.h"
#include "region/keys.h"
#include "schema/message.h"
#include "tracker/saved_tracks.h"

namespace harborline::region {
namespace {

witnesses::Member member_in(const pb::SavedAbsentees::Member& saved) {
  return {VehicleId{saved.vehicle()},
          {saved.x(), saved.y()},
          saved.speed_mps(),
          saved.range_m(),
          schema::duration_of(saved.silent_us()),
          !saved.has_dossier(),
          {},
          saved.is_awaited()};
}

void write(const witnesses::Member& member, pb::SavedAbsentees::Member& out) {
  out.set_vehicle(raw(member.vehicle));
  out.set_x(member.place.x);
  out.set_y(member.place.y);
  out.set_speed_mps(member.speed_mps);
  out.set_range_m(member.range_m);
  out.set_silent_us(member.silent.count());
  out.set_has_dossier(!member.lacks_dossier);
  out.set_is_awaited(member.was_awaited);
  out.set_dissents(member.lost_word == witnesses::LostWord::kDissenting);
}

}  // namespace

Region::Region(const Setup& setup, const State& committed, Instant commit_sent, Outlet& outlet,
               Counters& counters, Now now)
    : setup_(setup),
      outlet_(outlet),
      counters_(counters),
      panel_(setup.city, setup.id, setup.model, setup.make_observer ? setup.make_observer() : nullptr,
             setup.engines, outlet),
      custody_(setup.id, setup.city.region_count(), merge_copies, outlet.shelf()),
      holdings_(setup.durable),
      post_(setup.epoch, outlet),
      neighbours_(setup.city, setup.id, post_, std::bind_front(&Region::standing_stamp, this), now.mono),
      framer_(setup.city.segments_of(setup.id), setup.epoch, counters),
      shedding_(setup.city, setup.id, now.mono),
      upgrade_(label_format(committed, setup.id)),
      lacks_commits_(committed.contains({Table::kLoss})),
      commit_sent_(commit_sent),
      led_at_(commit_sent),
      lease_from_(commit_sent),
      proposal_{.sent = commit_sent},
      last_input_(now.mono),
      next_load_record_(next_beat(now.mono + 1s, kRound, setup.round_phase)) {
  if (raw(setup.epoch) >> kEpochBits != 0)
    throw Error("the epoch of region r{} is too high for a frame number", raw(setup.id));
  neighbours_.listen(setup.durable);
  neighbours_.renew_unasked(!setup.durable);
  sync_now_ = !upgrade_.empty();
  restore(committed, now);
  const Duration age = restore_round(committed, now);
  // What the last leader heard after its last commit is gone.
  if (raw(setup.epoch) > 1) {
    expect_members(now);
    witnesses_.note_takeover(now.mono);
  }
  panel_.together([&](fusion::Engine& engine) { Tenures::restore(committed, age, engine, now.mono); });
  panel_.lack_beyond(neighbours_.without_votes(witnesses_.ranges(), now.mono));
}

void Region::restore(const State& committed, Now now) {
  custody_.restore(committed, now.mono);
  holdings_.restore(committed, custody_, lacks_commits_, now.mono);
  archive_ = Archive(committed);
  if (const ByteView stored = value_of(committed, kRollbackKey); !stored.empty())
    rollback_seen_ =
        schema::time_of(schema::parse<pb::Rollback>(stored).value_or(pb::Rollback{}).time_of_day_us());

  stamps_.restore(value_of(committed, kStampsKey), now.mono);
  for (const auto& [vehicle, resident] : holdings_.in_order())
    stamps_.adopt(vehicle, resident->synced.value_or(Stamp{}), now.mono);
  follow_doubt(committed, now);
}

// Working state can be made again, so whatever of it can't be read is left out. Returns its age.
Duration Region::restore_round(const State& committed, Now now) {
  const auto round =
      schema::parse<pb::SavedTracks>(value_of(committed, kTracksKey)).value_or(pb::SavedTracks{});
  // Each takeover commits its epoch, so the ids that a leader skips to are its own before it shows one.
  const std::uint32_t leaders = std::max(raw(setup_.epoch) - round.epoch(), 1U) - 1;
  panel_.each([=](fusion::Engine& engine) { engine.skip_ids_of(leaders); });
  panel_.each([this](fusion::Engine& engine) { engine.ids().belong_to(incarnation_of(setup_.epoch)); });
  // Only the latest round says who was sending. With any other, the slowest of senders may have been.
  const bool is_unused = !committed.contains(kFormatKey);
  const bool is_latest =
      round.time_of_day_us() != 0 && !setup_.restart.awaits_panel &&
      std::ranges::equal(value_of(committed, kDoubtKey), value_of(committed, kProbationKey));
  witnesses_.losses().inherit_listing(is_latest || is_unused ? schema::duration_of(round.slowest_listing_us())
                                                             : intake::kSightingStands);
  witnesses_.roll().inherited_lag =
      std::max(schema::duration_of(round.slowest_listing_us()) - tracker::kShortestInterval, Duration{});
  saved_rumours_ = round.has_rumours();
  if (saved_rumours_) {
    rumours_until_ = now.mono + fusion::Rumours::kLongestLife;
    for (const SegmentId segment : setup_.city.segments_of(setup_.id))
      witnesses_.losses().place(segment, rumours_until_);
  }
  for (const auto& member : round.absentees().members())
    witnesses_.roll().expect(member_in(member), now.mono);
  for (const auto& one : round.absentees().silent()) {
    witnesses::Member member = member_in(one);
    member.lost_word = one.dissents() ? witnesses::LostWord::kDissenting : witnesses::LostWord::kAny;
    witnesses_.roll().inherit_silent(member, now.mono);
  }
  neighbours_.restore(round.absentees());
  if (round.has_surely_past_us()) inherited_past_ = schema::time_of(round.surely_past_us());
  if (!round.tracks().empty()) restore_tracks(round, now);
  return std::max(now.wall - schema::time_of(round.time_of_day_us()), Duration{});
}

void Region::restore_tracks(const pb::SavedTracks& saved, Now now) {
  const ByteView tracks = schema::bytes_in(saved.tracks());
  const Duration age = now.wall - schema::time_of(saved.time_of_day_us());
  panel_.restore(tracks, age, now.mono, saved.time_confirmed());
  time_line_.follow(now.wall, now.mono);
  time_line_.inherit_error(now.mono + schema::duration_of(saved.misplaced_for_us()));
  if (!outlet_.time_confirmed(now.mono)) restored_by_ = now;
  if (!saved.time_confirmed()) return;
  if (age <= tracker::kOutageLifetime) return;
  if (restored_by_) {
    undated_tracks_.assign(tracks.begin(), tracks.end());
  } else {
    panel_.restore(tracker::without_tracks(tracks), {}, now.mono, true);
  }
}

// After a long outage, what stands where a track was may be anything. A clock that nothing has confirmed
// shows one only if the first report bears it out.
void Region::check_restored_age(WallTime date, Instant now) {
  check_clock_that_restored(date, now);
  const Bytes quarantined = std::exchange(undated_tracks_, {});
  if (!quarantined.empty() && restored_by_)
    panel_.restore(tracker::without_tracks(quarantined), {}, now, true);
}

// A clock that is wrong by enough to matter shows that in the first date that it meets.
void Region::check_clock_that_restored(WallTime date, Instant now) {
  if (!restored_by_) return;
  const Duration age = restored_by_->wall + (now - restored_by_->mono) - date;
  if (age >= -2 * kMostMisdating && age <= kClockTolerance) return;
  restored_by_.reset();
  panel_.each([](fusion::Engine& engine) { engine.distrust_restored_age(); });
}

void Region::note_rival(Instant now) {
  witnesses_.note_rival(now);
  if (setup_.durable) panel_.each([=](fusion::Engine& engine) { engine.note_outage(now); });
}

void Region::note_cut(Instant now) {
  witnesses_.absentees().note_cut(now);
  panel_.each([=](fusion::Engine& engine) { engine.note_outage(now); });
}

void Region::note_unheard_member(Instant now) {
  witnesses_.note_takeover(now);
  panel_.each([=](fusion::Engine& engine) { engine.note_outage(now); });
}

// Those that were judged long before the rest had stopped by themselves.
void Region::expect_members(Now now) {
  WallTime newest;
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    if (resident->dossier.bearings.position) newest = std::max(newest, resident->dossier.judged_at());
  }
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    if (resident->dossier.judged_at() >= newest - witnesses::kReportedWithin)
      expect_member(vehicle, *resident, now, witnesses::LostWord::kAny);
  }
}

void Region::expect_member(VehicleId vehicle, const Resident& resident, Now now,
                           witnesses::LostWord lost_word) {
  const judge::Bearings& bearings = resident.dossier.bearings;
  if (!bearings.position || bearings.on_trial || resident.dossier.stamp().down_weighted()) return;
  witnesses_.roll().expect(
      {vehicle, *bearings.position, bearings.speed_mps, bearings.range_m.value_or(kExpectedRangeM),
       std::max(now.wall - resident.dossier.judged_at(), Duration{}), false, lost_word},
      now.mono);
}

void Region::stop_leading(bool had_no_rival, Now now) {
  Attestation last = attest(now.mono);
  last.last = had_no_rival;
  neighbours_.flush_all(last, now);
}

Attestation Region::attest(Instant now) {
  shedding_.heed_drops(panel_, now);
  attested_ = std::max(attested_, std::min(now, std::max(led_at_, led_until_) + kAttestFor));
  return {.through = witnesses_.losses().has_no_gap(now) ? std::optional(attested_) : std::nullopt,
          .lease_from = lease_from_,
          .just_took_over = witnesses_.losses().just_took_over(now),
          .slowest_listing = witnesses_.losses().slowest_listing(now),
          .absentees = witnesses_.absentees().to_tell(),
          .ranges = witnesses_.ranges(),
          .lacking = shedding_.lacking(now),
          .haze = engine_.weather().word_on_haze(),
          .wants_gazes = framer_.clearance().is_asked(now)};
}

// A flag's old weight must end in time however slow its commit is, so no lease runs from after it was raised.
void Region::still_leads(Instant sent, Instant now) {
  led_at_ = std::max(led_at_, sent);
  if (!sync_now_ && !proposal_.is_urgent) nothing_urgent_at_ = now;
  lease_from_ = std::max(lease_from_, std::min({led_at_, nothing_urgent_at_, commit_sent_ + kRenewLeaseFor}));
}

bool Region::trusted(Instant now) const { return now - lease_from_ < kTrustLease; }

bool Region::has_majority(Instant now) const {
  const bool resting = asleep_ || now < waking_until_;
  return trusted(now) || (resting && now - std::max(commit_sent_, confirmed_) < kSleepingLease);
}

bool Region::may_sleep(Instant now) const {
  return setup_.durable && is_idle(proposal_.sent) && holdings_.all().empty() && custody_.idle() &&
         !custody_.has_changes() && !custody_.awaits_sync() && !sync_now_ && !neighbours_.any_listens(now) &&
         !archive_.has_suspects() && trusted(now);
}

void Region::wake(Instant now) {
  if (!std::exchange(asleep_, false)) return;
  waking_until_ = now + kWakeWithin;
  commit_early_ = true;
}

// One on probation is not. If a whole fleet had no vote on the time, a wrong clock would keep it there.
bool Region::is_down_weighted(VehicleId vehicle) const {
  const auto stamp = stamps_.highest(vehicle);
  return stamp && stamp->say() == 0;
}

bool Region::is_suspect(VehicleId vehicle) const {
  const auto held = holdings_.all().find(vehicle);
  return held != holdings_.all().end() &&
         std::ranges::any_of(held->second.dossier.pairs, &judge::Pair::second_tier) &&
         !is_down_weighted(vehicle);
}

// 0.7.0 would never let go of those of a vehicle that is not flagged.
bool Region::wants_originals(VehicleId vehicle, WallTime now) const {
  return archive_.wants_originals(vehicle, now) || (outlet_.has_format_of_rows() && is_suspect(vehicle));
}

bool Region::keep(VehicleId vehicle, std::span<const Original> originals, Now now) {
  wake(now.mono);
  if (outlet_.has_format_of_rows() && is_suspect(vehicle)) archive_.suspect(vehicle, now.wall);
  return archive_.keep(vehicle, originals);
}

std::size_t Region::dossiers_behind() const {
  return std::ranges::count_if(holdings_.in_order(),
                               [](const auto& entry) { return !entry.second->is_believed(); });
}

Departure Region::receive(RegionId from, ByteView message, Now now) {
  auto envelope = schema::parse<pb::Envelope>(message);
  if (!envelope || raw(from) >= setup_.city.region_count()) return {};
  wake(now.mono);
  const Departure departure = post_.read(from, envelope->postmark(), now);
  if (envelope->has_views()) fuse_views(from, envelope->views(), departure, now);
  if (envelope->has_stray_receipt()) witnesses_.roll().settle(VehicleId{envelope->stray_receipt()});
  if (envelope->has_custody()) take_letter(from, envelope->custody(), now);
  if (envelope->has_fall_taken()) note_fall_taken(envelope->fall_taken());
  if (answer_cross_check(from, *envelope, now)) return departure;
  add_travel(*envelope, now.mono - departure.likeliest);
  if (envelope->for_holder().purpose_case() != pb::ForHolder::PURPOSE_NOT_SET)
    pass_to_holder(*envelope, std::nullopt, now);
  return departure;
}

Instant Region::work(Now now) {
  retry_unfetched(now);
  follow_rows(now);
  Instant next = Instant::max();
  if (neighbours_.listen(!is_idle(now.mono) && setup_.durable)) neighbours_due_ = now.mono + kWakeWithin;
  panel_.lack_beyond(neighbours_.without_votes(witnesses_.ranges(), now.mono));
  // A successor may be answering vehicles that this leader doesn't hear.
  if (!has_majority(now.mono) && now.mono - led_at_ >= kTrustLease) note_rival(now.mono);
  if (now.mono < waking_until_ && !trusted(now.mono)) return waking_until_;
  const Attestation own = attest(now.mono);
  const bool own_complete = witnesses_.losses().is_whole(now.mono) && now.mono - attested_ <= kViewsDueWithin;
  if (now.mono < frames_delayed_until_) {
    next = frames_delayed_until_;
  } else if (now.mono < neighbours_due_ && own_complete && !neighbours_.complete(now.mono)) {
    next = neighbours_due_;
  } else if (!is_idle(now.mono)) {
    const bool complete = own_complete && neighbours_.complete(now.mono);
    const FrameMarks marks{
        .degraded = !trusted(now.mono) || engine_.has_unsaved_belief(),
        .truncated = !complete,
        .stale = now.mono - newest_measured_ > kRound + kDeadline || outlet_.time_untried(now.mono),
        .misdated = outlet_.time_is_unconfirmed(now.mono) || !time_line_.agrees_with(now)};
    next = framer_.cut_due(engine_, marks, outlet_, now);
  }
  next = std::min(next, neighbours_.flush(own, now));
  const auto round_due = [&] {
    return is_idle(now.mono) && custody_.idle() ? next_load_record_ : next_round_;
  };
  if (now.mono >= round_due()) end_round(now);
  return std::min(next, round_due());
}

void Region::end_round(Now now) {
  next_round_ = next_beat(now.mono, kRound, setup_.round_phase);
  load_ = panel_.end_round(now.mono);
  admission_.forget_absent(now.mono);
  custody_.tick(now.mono);
  send_letters(now);
  if (now.mono >= next_load_record_) publish_load(now);
}

void Region::publish_load(Now now) {
  next_load_record_ = next_beat(now.mono, 1s, setup_.round_phase);
  LoadRecord second = std::exchange(second_, {});
  second.region = setup_.id;
  second.time = now.wall;
  second.pairs = load_.pairs;
  second.sums = load_.sums;
  second.second_tier = load_.second_tier;
  second.vehicles = static_cast<std::uint32_t>(holdings_.all().size());
  second.slowest_answer = framer_.take_slowest_answer();
  outlet_.publish(second);
}

Instant Region::commit_due() const {
  if (asleep_) return Instant::max();
  const Instant round_ends = next_beat(proposal_.sent, kRound, setup_.round_phase);
  return commit_early_ || sync_now_ || engine_.has_unsaved_belief()
             ? std::min(round_ends, next_beat(proposal_.sent + kEarlyCommitGap - kFrameGap, kFrameGap))
             : round_ends;
}

Changes Region::prepare_commit(Now now) {
  // From the last proposal, so that input before a long stall is still saved after it.
  const bool active = proposal_.sent - last_input_ < kIdleAfter;
  proposal_ = {.sent = now.mono, .is_urgent = sync_now_};
  commit_early_ = sync_now_ = false;

  Changes changes;
  const bool has_residents = !holdings_.all().empty();
  save_record(changes, now);
  proposal_.has_round = active || (has_residents && (proposal_.is_urgent || !changes.empty())) ||
                        saved_rumours_ != (now.mono < rumours_until_);
  if (proposal_.has_round) save_round(changes, now);
  return changes;
}

Changes Region::draft() const {
  Changes changes = holdings_.draft(archive_.with_unproposed_events());
  for (std::size_t index = changes.size(); index-- > 0;) {
    const VehicleId vehicle{changes[index].key.id};
    Changes flags = archive_.unproposed_flags(vehicle);
    if (flags.empty()) continue;
    std::ranges::move(flags, std::back_inserter(changes));
    changes.push_back(custody_.as_flagged(vehicle, holdings_.all().at(vehicle).dossier.version));
  }
  return changes;
}

void Region::save_record(Changes& changes, Now now) {
  changes = std::exchange(upgrade_, {});
  for (auto& [vehicle, finding] : std::exchange(open_inquiries_, {})) {
    if (const Resident* resident = holdings_.find(vehicle))
      finding.dossier = judge::stored(resident->dossier);
    proposal_.findings.push_back(std::move(finding));
  }
  if (setup_.durable) proposal_.rows = holdings_.take_changed_rows();
  counters_.handoffs += holdings_.send_off(panel_, custody_, archive_.erased(), now.mono);
  holdings_.prepare_sync(custody_, changes);
  archive_.release_suspects(now.wall);
  archive_.prepare_sync([this](const FlagRecord& flag) { return is_closed(flag); }, changes);
  custody_.prepare_sync(changes);
  if (!std::exchange(rollback_noted_, false)) return;
  proposal_.rollback = now.wall;
  pb::Rollback rollback;
  rollback.set_time_of_day_us(schema::microseconds_of(now.wall));
  changes.push_back({kRollbackKey, schema::serialize(rollback)});
}

void Region::save_round(Changes& changes, Now now) {
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    if (const auto stamp = resident->proposed ? resident->proposed : resident->synced)
      stamps_.see(vehicle, *stamp, now.mono);
  }
  const bool stamps_changed = stamps_.prepare_commit(now.mono, [this](VehicleId vehicle) {
    const Resident* resident = holdings_.find(vehicle);
    return resident != nullptr && resident->recorded;
  });
  // The clock may have been corrected before any vehicle was heard.
  check_clock_that_restored(now.wall, now.mono);
  Bytes packed;
  panel_.together([&](fusion::Engine& engine) {
    engine.prepare_commit(now.mono, setup_.durable && &engine == &engine_ ? &packed : nullptr);
  });
  saved_rumours_ = now.mono < rumours_until_;
  if (!setup_.durable) return;
  if (stamps_changed) changes.push_back({kStampsKey, stamps_.save()});
  if (outlet_.has_format_of_rows()) tenures_.prepare_commit(engine_, now.mono, changes);
  pb::SavedTracks tracks;
  tracks.set_epoch(raw(setup_.epoch));
  tracks.set_time_of_day_us(schema::microseconds_of(now.wall));
  tracks.set_time_confirmed(outlet_.time_confirmed(now.mono) && time_line_.agrees_with(now));
  if (const auto past = outlet_.surely_past(now)) tracks.set_surely_past_us(schema::microseconds_of(*past));
  tracks.set_misplaced_for_us(std::max(time_line_.in_error_until(now) - now.mono, Duration{}).count());
  tracks.set_has_rumours(saved_rumours_);
  tracks.set_slowest_listing_us(witnesses_.losses().slowest_listing(now.mono).count());
  for (const auto& member : witnesses_.silent_to_hand_on(now.mono))
    write(member, *tracks.mutable_absentees()->add_silent());
  for (const auto& member : witnesses_.absentees().to_hand_on(now.mono))
    write(member, *tracks.mutable_absentees()->add_members());
  neighbours_.save(*tracks.mutable_absentees());
  tracks.set_tracks(packed.data(), packed.size());
  changes.push_back({kTracksKey, schema::serialize(tracks)});
}

void Region::committed(Now now) {
  commit_sent_ = proposal_.sent;
  led_at_ = std::max(led_at_, proposal_.sent);
  lease_from_ = std::max(lease_from_, proposal_.sent);
  proposal_.is_urgent = false;
  counters_.commit_time.add(now.mono - proposal_.sent);
  if (proposal_.has_round) {
    const auto& stamps = stamps_.committed();
    panel_.together([&](fusion::Engine& engine) {
      engine.committed();
      for (const auto& [vehicle, stamp] : stamps) engine.restamp(vehicle, stamp);
    });
  }
  use_record(now);
  take_over_votes(now.mono);
  asleep_ = may_sleep(now.mono);
}

void Region::use_record(Now now) {
  holdings_.synced();
  if (!proposal_.rows.empty()) outlet_.share(std::exchange(proposal_.rows, {}));
  for (const Record& record : archive_.synced()) {
    counters_.flags += std::holds_alternative<FlagRecord>(record) ? 1 : 0;
    outlet_.publish(record);
  }
  for (Finding& finding : std::exchange(proposal_.findings, {})) outlet_.settle(std::move(finding));
  // A deposed leader sees the same signs, and never gets this far.
  if (proposal_.rollback) {
    rollback_seen_ = proposal_.rollback;
    ++counters_.rollbacks;
  }
  custody_.synced(now.mono);
  send_letters(now);
}

}  // namespace harborline::region
