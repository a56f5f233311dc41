// A region's life: taking over, rounds and commits.
#include "region/region.h"

#include "base/codec.h"
#include "base/error.h"
#include "base/overloaded.h"
#include "region/frame_number.h"
#include "region/rhythm.h"
#include "region/round_keys.h"

namespace harborline::region {
namespace {

ByteView value_of(const State& state, const Key& key) {
  const auto found = state.find(key);
  return found == state.end() ? ByteView{} : found->second;
}

}  // namespace

Region::Region(const Setup& setup, const State& committed, Instant commit_sent, Outlet& outlet,
               Counters& counters, Now now)
    : setup_(setup),
      outlet_(outlet),
      counters_(counters),
      engine_(setup.city, setup.id, setup.model,
              setup.make_observer ? setup.make_observer() : nullptr),
      custody_(setup.id, setup.city.region_count(), committed, now.mono),
      archive_(committed),
      neighbours_(setup.city, setup.id, setup.epoch),
      framer_(setup.city.segments_of(setup.id), setup.epoch, counters),
      commit_sent_(commit_sent),
      proposal_sent_(commit_sent),
      last_input_(now.mono),
      next_load_record_(now.mono + 1s) {
  if (raw(setup.epoch) >> kEpochBits != 0)
    throw Error("the epoch of region r{} is too high for a frame number", raw(setup.id));
  restore(committed, now);
  // What the last leader heard after its last commit is gone, and so is what a follower answered alone.
  if (raw(setup.epoch) > 1) note_unheard_reports(now.mono);
}

void Region::restore(const State& committed, Now now) {
  if (const ByteView format = value_of(committed, kFormatKey);
      !format.empty() && decode<std::uint32_t>(format) != kFormat) {
    throw Error("the state of region r{} was stored by a newer version of the program", raw(setup_.id));
  }
  bool readable = holdings_.restore(value_of(committed, kDossiersKey), now.mono) &&
                  stamps_.restore(value_of(committed, kStampsKey), now.mono);
  if (Reader tracks(value_of(committed, kTracksKey)); !tracks.rest().empty()) {
    WallTime saved;
    tracks(saved);
    engine_.restore(tracks.rest(), now.wall - saved, now.mono);
  }
  if (!readable) throw Error("the stored state of region r{} can't be read", raw(setup_.id));
  note_own_stamps(now.mono);
}

void Region::note_own_stamps(Instant now) {
  for (const auto& [vehicle, held] : holdings_.all()) stamps_.see(vehicle, held.dossier.stamp(), now);
}

void Region::note_unheard_reports(Instant now) {
  note_lost_input(now);
  neighbours_.withhold_word_until(incomplete_until_);
}

void Region::note_rival(Instant now) {
  note_unheard_reports(now);
  if (setup_.durable) engine_.note_outage(now);
}

bool Region::trusted(Instant now) const { return now - commit_sent_ < kTrustLease; }

void Region::receive(RegionId from, Message message, Now now) {
  if (raw(from) >= setup_.city.region_count()) return;
  std::visit(Overloaded{
                 [&](const ViewBatch& batch) { fuse_views(from, batch, now); },
                 [&](const CustodyLetter& letter) {
                   if (auto received = custody_.receive(from, letter.body, now.mono))
                     take_in(std::move(*received), now.mono);
                   send_letters(now);
                 },
                 [&](Errand& errand) { run_errand(std::move(errand), std::nullopt, now); },
             },
             message);
}

Instant Region::work(Now now) {
  Instant next = Instant::max();
  const bool shows_scenes = now.mono - last_input_ < kIdleAfter;
  neighbours_.listen(shows_scenes && setup_.durable);
  // A successor, or a follower that stands in, may be answering vehicles that this leader doesn't hear.
  if (!trusted(now.mono)) note_rival(now.mono);
  if (std::exchange(has_shed_, false)) note_unheard_reports(now.mono);
  if (shows_scenes) {
    const FrameMarks marks{.degraded = !trusted(now.mono),
                           .truncated = incomplete_until_ > now.mono || neighbours_.any_overdue(now.mono),
                           .stale = now.mono - newest_measured_ > kRound + kDeadline};
    next = framer_.cut_due(engine_, marks, outlet_, now);
  }
  next = std::min(next, neighbours_.flush(outlet_, commit_sent_, now));
  if (now.mono >= next_round_) end_round(now);
  return std::min(next, next_round_);
}

void Region::end_round(Now now) {
  next_round_ = next_beat(now.mono, kRound, setup_.round_phase);
  load_ = engine_.end_round(now.mono);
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
  const Instant round_ends = next_beat(proposal_sent_, kRound, setup_.round_phase);
  return commit_early_
             ? std::min(round_ends, proposal_sent_ + kEarlyCommitGap)
             : round_ends;
}

Changes Region::prepare_commit(Now now) {
  // Measured from the last proposal, so that input before a long stall is still saved after it.
  const bool active = proposal_sent_ - last_input_ < kIdleAfter;
  proposal_sent_ = now.mono;
  commit_early_ = false;

  for (auto& [vehicle, finding] : std::exchange(open_inquiries_, {})) {
    if (const Held* held = holdings_.find(vehicle)) finding.dossier = trust::stored(held->dossier);
    proposed_findings_.push_back(std::move(finding));
  }
  counters_.handoffs += holdings_.send_off(engine_, custody_, now.mono);

  Changes changes;
  round_proposed_ = holdings_.take_changed() || active;
  if (round_proposed_) save_round(changes, now);
  archive_.prepare_commit(now.wall, changes);
  custody_.prepare_commit(changes);
  return changes;
}

void Region::save_round(Changes& changes, Now now) {
  note_own_stamps(now.mono);
  Bytes stamps;
  Bytes tracks = encode(now.wall);
  stamps_.prepare_commit(now.mono, setup_.durable ? &stamps : nullptr);
  engine_.prepare_commit(now.mono, setup_.durable ? &tracks : nullptr);
  if (!setup_.durable) return;
  Bytes dossiers;
  holdings_.save(dossiers);
  if (!std::exchange(format_saved_, true)) changes.push_back({kFormatKey, encode(kFormat)});
  changes.push_back({kDossiersKey, std::move(dossiers)});
  changes.push_back({kStampsKey, std::move(stamps)});
  changes.push_back({kTracksKey, std::move(tracks)});
}

void Region::committed(Now now) {
  commit_sent_ = proposal_sent_;
  counters_.commit_time.add(now.mono - proposal_sent_);
  if (round_proposed_) {
    engine_.committed();
    for (const auto& [vehicle, stamp] : stamps_.committed()) engine_.restamp(vehicle, stamp);
  }
  for (FlagRecord& flag : archive_.committed()) {
    ++counters_.flags;
    outlet_.publish(std::move(flag));
  }
  for (Finding& finding : std::exchange(proposed_findings_, {})) outlet_.settle(std::move(finding));
  custody_.committed(now.mono);
  send_letters(now);
}

}  // namespace harborline::region
