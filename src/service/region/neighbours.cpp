#include "region/neighbours.h"

#include <numbers>

#include "clearance/gaze.h"
#include "fusion/view_codec.h"
#include "schema/records.h"

namespace harborline::region {
namespace {

static_assert(tracker::kViewWait == 2 * kViewGap);

// A neighbour sends pulses for this long after it was last asked, and a far one is listened to for this long
// after its last view. Longer makes fewer requests, and more needless pulses.
constexpr Duration kListenFor = 1s;
// Every vehicle that sees into this region has sent a view within this.
constexpr Duration kAllSeenWithin = 2 * tracker::kLongestInterval;
// A slow link uses up a lease on the way. For this much longer, a neighbour's views are taken to show all its
// witnesses. More allows for slower links, and is later to doubt one that can't commit.
constexpr Duration kLateGrace = 300ms;
// So many renewals are repeated in every batch, in case one is lost. More, as in overload, go once for each
// lease.
constexpr std::size_t kFewRenewals = 32;
constexpr float kRoadSampleM = 20;
constexpr float kLongestRangeM = kMaxOffsetM * std::numbers::sqrt2_v<float>;
// A claim beyond kExpectedRangeM is rounded up to the first, and is told to the regions within its reach for
// the second.
constexpr float kRangeStepM = 50;
constexpr Duration kWarnFor = 10s;

// Each point of the region's roads is within half of kRoadSampleM of one of these.
std::vector<Vec2> road_samples(const City& city, RegionId region) {
  std::vector<Vec2> samples;
  for (const SegmentId segment : city.segments_of(region)) {
    const std::vector<Vec2>& line = city.segment(segment).line;
    for (std::size_t index = 1; index < line.size(); ++index) {
      const Vec2 stretch = line[index] - line[index - 1];
      const int pieces = 1 + static_cast<int>(norm(stretch) / kRoadSampleM);
      const Vec2 half = stretch * (0.5F / static_cast<float>(pieces));
      for (int piece = 0; piece < pieces; ++piece)
        samples.push_back(line[index - 1] + half * static_cast<float>(2 * piece + 1));
    }
  }
  return samples;
}

witnesses::Ranges ranges_in(const auto& message) {
  witnesses::Ranges ranges{};
  std::copy_n(message.ranges_m().begin(), std::min<std::size_t>(message.ranges_m_size(), ranges.size()),
              ranges.begin());
  return ranges;
}

void write_ranges(const witnesses::Ranges& ranges, auto& message) {
  message.clear_ranges_m();
  for (const float range_m : ranges) message.add_ranges_m(static_cast<std::uint32_t>(std::ceil(range_m)));
}

}  // namespace

std::vector<RegionId> regions_around(const City& city, RegionId region, float radius_m) {
  std::vector<RegionId> near;
  for (const Vec2 place : road_samples(city, region))
    city.regions_near(place, kRoadSampleM / 2 + radius_m, near);
  std::ranges::sort(near);
  near.erase(std::unique(near.begin(), near.end()), near.end());
  std::erase(near, region);
  return near;
}

Instant weight_until(const pb::ViewBatch& batch, const Departure& departure) {
  return departure.earliest ? *departure.earliest - schema::duration_of(batch.lease_age_us()) + kForeignLease
                            : Instant::min();
}

Neighbours::Neighbours(const City& city, RegionId self, Post& post, StandingStamp standing_stamp, Instant now)
    : city_(city), self_(self), post_(post), standing_stamp_(std::move(standing_stamp)), began_(now) {
  listen_as_far_as(kExpectedRangeM);
}

Neighbours::Neighbour& Neighbours::of(RegionId region) {
  const auto index = std::ranges::lower_bound(regions_, region) - regions_.begin();
  if (find(region) == nullptr) {
    regions_.insert(regions_.begin() + index, region);
    neighbours_.emplace(neighbours_.begin() + index, region, Neighbour());
  }
  return neighbours_[index].second;
}

const Neighbours::Neighbour* Neighbours::find(RegionId region) const {
  const auto found = std::ranges::find(regions_, region);
  return found != regions_.end() ? &neighbours_[found - regions_.begin()].second : nullptr;
}

void Neighbours::listen_as_far_as(float range_m) {
  if (range_m <= listened_to_m_) return;
  listened_to_m_ = range_m;
  for (const RegionId region : city_.regions_that_see_into(self_, range_m))
    expect_views(of(region), Instant::max());
}

void Neighbours::note_range(float range_m, Vec2 standpoint, Instant now) {
  if (range_m <= kExpectedRangeM || !listening_) return;
  range_m = std::min(std::ceil(range_m / kRangeStepM) * kRangeStepM, kLongestRangeM);
  near_.clear();
  if (range_m > range_m_ || now >= range_noted_until_) {
    range_m_ = range_m;
    range_noted_until_ = now + kWarnFor / 2;
    near_ = regions_around(city_, self_, range_m + kHysteresisM);
  }
  // It may stand far from the roads.
  city_.regions_near(standpoint, range_m, near_);
  for (const RegionId region : near_) {
    if (region == self_) continue;
    Neighbour& neighbour = of(region);
    if (now >= std::exchange(neighbour.in_reach_until, now + kWarnFor)) owe_reply(neighbour);
    // Vehicles there are likely to see as far.
    expect_views(neighbour, now + kWarnFor);
  }
}

bool Neighbours::would_be_lost_unseen(const intake::Arrival& arrival, Instant now) const {
  std::vector<RegionId> near;
  const auto is_unheeded = [&](const Detection& object) {
    const Size size = size_or_typical(object.size, object.kind);
    const float extent_m = is_extensive(size) ? norm({size.length, size.width}) / 2 : 0;
    if (extent_m < listened_to_m_ && norm_squared(object.offset) <= square(listened_to_m_ - extent_m))
      return false;
    const float north_deg = city_.plane().north_heading_deg(arrival.position);
    const Vec2 place =
        arrival.position + direction_of(north_deg + heading_of(object.offset)) * norm(object.offset);
    const Footprint box{place, object.heading_deg ? direction_of(north_deg + *object.heading_deg) : Vec2{},
                        size};
    near.clear();
    city_.regions_near(place, extent_m, near);
    // While the roads change, another region may have either set, and its ground is that of both.
    const bool has_two_maps = !city_.plan().other_segments.empty();
    if (has_two_maps) near = city_.regions_that_see_into(self_, kLongestRangeM);
    return std::ranges::any_of(near, [&](RegionId region) {
      const Neighbour* found = find(region);
      if (region == self_ || (found != nullptr && now < found->heeds_until)) return false;
      if (has_two_maps) return city_.served_area(region).comes_within(kTrackingMarginM + extent_m, place);
      const Area& area = city_.tracked_area(region);
      return area.contains(place) || (extent_m > 0 && area.meets(box));
    });
  };
  const Detection body{.heading_deg = arrival.report.heading(), .size = arrival.report.size};
  return std::ranges::any_of(arrival.report.objects, is_unheeded) ||
         (arrival.sender.station == Station::kVehicle && is_unheeded(body));
}

void Neighbours::expect_views(Neighbour& neighbour, Instant until) {
  const bool was_awaited = awaits(neighbour);
  neighbour.matters_until = std::max(neighbour.matters_until, until);
  if (!was_awaited && awaits(neighbour)) owe_reply(neighbour);
}

void Neighbours::share(const fusion::Engine& engine, const intake::Arrival& arrival, const ReportName& name,
                       const std::optional<Stamp>& stamp, bool only_shown, float reach_m) {
  near_.clear();
  city_.regions_near(arrival.position, reach_m, near_);
  fusion::ViewWriter writer(engine.last_view());
  for (const RegionId region : near_) {
    if (region == self_) continue;
    Neighbour& neighbour = of(region);
    if (neighbour.tracked == nullptr) neighbour.tracked = &city_.tracked_area(region);
    view_.clear();
    if (!writer.write(*neighbour.tracked, view_)) continue;
    pb::View& view = *neighbour.outgoing.mutable_views()->add_views();
    view.set_vehicle(raw(arrival.sender.vehicle));
    view.set_group(raw(arrival.sender.group));
    view.set_measured_us(schema::microseconds_of(name.measured));
    view.set_fingerprint(name.fingerprint);
    view.set_age_us(-arrival.measured.time_since_epoch().count());
    view.mutable_sightings()->assign(reinterpret_cast<const char*>(view_.data()), view_.size());
    if (const Bytes& sight = engine.last_view().sight; !sight.empty())
      view.mutable_sight()->assign(reinterpret_cast<const char*>(sight.data()), sight.size());
    view.set_only_shown(only_shown);
    view.set_gaze(clearance::packed_gaze(neighbour.wants_gazes, arrival, engine));
    view.set_age_is_guessed(arrival.age_is_guessed);
    if (stamp) {
      *view.mutable_stamp() = schema::to_message(*stamp);
    } else {
      view.set_withheld(raw(engine.last_view().withheld));
    }
    if (stamp && engine.last_interval() > kSlowInterval) {
      neighbour.slow.insert(arrival.sender.vehicle);
    } else {
      neighbour.slow.erase(arrival.sender.vehicle);
    }
    anything_queued_ = true;
  }
}

void Neighbours::renew_for(VehicleId vehicle, const fusion::Engine::Outlook& outlook) {
  near_.clear();
  city_.regions_near(outlook.standpoint, outlook.reach_m, near_);
  for (const RegionId region : near_) {
    if (region != self_) of(region).slow.insert(vehicle);
  }
}

void Neighbours::answer(const fusion::Engine& engine, RegionId holder, VehicleId vehicle) {
  for (const Bytes& packed : engine.last_denials()) {
    Neighbour& neighbour = of(holder);
    pb::Denial& denial = *neighbour.outgoing.mutable_views()->add_denials();
    denial.set_vehicle(raw(vehicle));
    denial.mutable_packed()->assign(reinterpret_cast<const char*>(packed.data()), packed.size());
    owe_reply(neighbour);
  }
}

void Neighbours::account_for(RegionId from, const pb::ViewBatch& batch, const Departure& departure,
                             bool dropped, Instant now) {
  Neighbour& neighbour = of(from);
  const bool had_views = batch.views_size() > 0;
  const bool was_awaited = awaits(neighbour);
  const Duration slowest_listing = schema::duration_of(batch.slowest_listing_us());
  if (had_views || batch.in_reach()) expect_views(neighbour, now + kListenFor);
  neighbour.heard = now;
  neighbour.wants_gazes = batch.wants_gazes();
  if (departure.earliest) neighbour.distance.note(now - *departure.earliest, now);
  if (std::exchange(neighbour.sees_further, batch.in_reach()) != batch.in_reach()) owe_reply(neighbour);
  neighbour.heeds_until = batch.heeds_reach() ? weight_until(batch, departure) : Instant::min();
  if (!was_awaited && awaits(neighbour)) neighbour.advance_to(now);
  // A region with no vehicles of its own still answers once a round, so that its neighbours may hand off to
  // it.
  if (had_views && (!departure.earliest || now - neighbour.sent >= kRound)) owe_reply(neighbour);
  std::optional<Instant> attested;
  if (departure.earliest && batch.has_complete_to_age_us())
    attested = *departure.earliest - schema::duration_of(batch.complete_to_age_us());
  if (neighbour.handover && now - neighbour.handover->began > kViewsDueWithin)
    neighbour.note_gap(std::exchange(neighbour.handover, std::nullopt)->began, slowest_listing);
  if (neighbour.leader > departure.epoch)
    return hear_last_leader(neighbour, batch, departure.epoch, dropped, now);

  const std::optional<Epoch> last_leader = std::exchange(neighbour.leader, departure.epoch);
  const bool same_leader = last_leader.value_or(departure.epoch) == departure.epoch;
  // Views may have died with the last leader, and what a thinned list left standing always does.
  bool carries_on = false;
  if (!same_leader) {
    const bool at_once =
        last_leader == Epoch{raw(departure.epoch) - 1} && neighbour.is_complete(now) && !neighbour.handover;
    neighbour.follows_on = at_once && neighbour.leader_left;
    carries_on = at_once && slowest_listing < kIncompleteFor;
    neighbour.handover.reset();
    if (carries_on && !neighbour.leader_left) neighbour.handover = {now, neighbour.batches_heard};
    neighbour.batches_heard = 0;
  }
  neighbour.leader_left = batch.last();
  neighbour.absentees.clear();
  for (const pb::Whereabouts& disc : batch.absentees())
    neighbour.absentees.push_back(
        {{disc.x(), disc.y()},
         disc.radius_m(),
         disc.range_m(),
         disc.vehicles(),
         &city_.served_area(from),
         false,
         disc.has_reporting() ? std::optional(VehicleId{disc.reporting()}) : std::nullopt});
  neighbour.ranges = ranges_in(batch);
  const bool in_step =
      batch.batches() == std::exchange(neighbour.batches_heard, batch.batches()) + (had_views ? 1 : 0);
  // While a new map spreads, the two may disagree on what concerns this region.
  const bool same_map = batch.roads_digest() == city_.roads_digest();
  const bool lacks_views = !same_map || !in_step || (had_views && dropped);
  if ((!same_leader && !carries_on) || lacks_views) neighbour.note_gap(now, slowest_listing);
  // What its slow senders listed before this leader began may have been cropped by another map.
  if (!last_leader && slowest_listing >= kIncompleteFor) neighbour.note_gap(began_, slowest_listing);
  if (!same_leader || lacks_views) neighbour.lost_views = now;
  neighbour.all_seen_until = now - neighbour.lost_views > kAllSeenWithin
                                 ? weight_until(batch, departure) + kLateGrace
                                 : Instant::min();
  if (now >= neighbour.votes_until) {
    neighbour.votes_resumed = now;
    neighbour.votes_from = now + kWitnessesBackWithin;
  }
  if (same_map) neighbour.votes_until = std::max(neighbour.votes_until, weight_until(batch, departure));
  if (attested && neighbour.handover) {
    neighbour.handover->attested = *attested;
  } else if (attested && (neighbour.follows_on || !batch.just_took_over())) {
    neighbour.advance_to(*attested);
  }
  if (batch.listens()) {
    if (now >= neighbour.listens_until || !same_leader) owe_reply(neighbour);
    neighbour.listens_until = now + kListenFor;
  }
}

// The old leader is often the busier, so its successor's first batch may overtake its last.
void Neighbours::hear_last_leader(Neighbour& neighbour, const pb::ViewBatch& batch, Epoch epoch, bool dropped,
                                  Instant now) {
  const bool had_views = batch.views_size() > 0;
  std::optional<Handover>& handover = neighbour.handover;
  if (!handover || neighbour.leader != Epoch{raw(epoch) + 1} || (had_views && dropped) ||
      batch.batches() != handover->batches_heard + (had_views ? 1 : 0)) {
    if (had_views) neighbour.note_gap(now, schema::duration_of(batch.slowest_listing_us()));
    return;
  }
  handover->batches_heard = batch.batches();
  if (!batch.last()) return;
  neighbour.follows_on = true;
  neighbour.advance_to(handover->attested);
  handover.reset();
}

// With no fault, a missing vote is only a newcomer's, and no vehicle may put a place in doubt by itself.
void Neighbours::note_missing_vote(RegionId from, Instant now) {
  Neighbour& neighbour = of(from);
  if (now - neighbour.votes_resumed < kSlowWitnessesBackWithin)
    neighbour.votes_from = now + kWitnessesBackWithin;
}

bool Neighbours::just_heard(RegionId region, Instant now) const {
  const Neighbour* found = find(region);
  return found != nullptr && now - found->heard < kJustHeard;
}

bool Neighbours::awaits(const Neighbour& neighbour) const {
  return listening_ && neighbour.heard < neighbour.matters_until;
}

void Neighbours::owe_reply(Neighbour& neighbour) { anything_queued_ = neighbour.owed_reply = true; }

bool Neighbours::listen(bool listening) {
  if (std::exchange(listening_, listening) == listening) return false;
  for (auto& [region, neighbour] : neighbours_) {
    if (awaits(neighbour)) owe_reply(neighbour);
  }
  return listening;
}

bool Neighbours::complete(Instant now) const {
  return std::ranges::all_of(
      neighbours_, [&](const auto& entry) { return entry.second.is_complete(now) || !awaits(entry.second); });
}

// A silent region's vehicles may be anywhere on its ground. They see as far as it last said, and any number
// may have come that see as far as most here. That holds even if its members say that it has stopped, since a
// majority may be serving it beyond a cut.
void Neighbours::add_silent(RegionId region, const Neighbour& neighbour, float own_range_m, Instant now) {
  const Area& ground = city_.served_area(region);
  const auto add = [&](float range_m, int vehicles, bool is_supposed = false) {
    without_votes_.push_back(
        {{}, witnesses::Whereabouts::kAnywhere, range_m, vehicles, &ground, is_supposed});
  };
  const float usual_m = std::max({neighbour.ranges.back(), own_range_m, sight::kLookRangeM});
  const auto unserved =
      neighbour.sees_further ? witnesses::Unserved{kLongestRangeM} : post_.outlet().unserved_in(region, now);
  add(usual_m, witnesses::Whereabouts::kAnyNumber);
  for (const float range_m : neighbour.ranges) {
    if (range_m > usual_m) add(range_m, 1);
  }
  add(unserved ? unserved->range_m : listened_to_m_, 1, !unserved);
}

// The first votes lapse well before the last, so a late batch is enough.
std::span<const witnesses::Whereabouts> Neighbours::without_votes(const witnesses::Ranges& own, Instant now) {
  without_votes_.clear();
  for (const auto& [region, neighbour] : neighbours_) {
    if (!awaits(neighbour)) continue;
    without_votes_.insert(without_votes_.end(), neighbour.absentees.begin(), neighbour.absentees.end());
    if ((!neighbour.is_late(now) || now < neighbour.all_seen_until) &&
        now - neighbour.heard <= kViewsDueWithin)
      continue;
    add_silent(region, neighbour, own.back(), now);
  }
  return without_votes_;
}

void Neighbours::save(pb::SavedAbsentees& out) const {
  for (const auto& [region, neighbour] : neighbours_) {
    if (neighbour.ranges.front() == 0) continue;
    pb::SavedAbsentees::Neighbour& saved = *out.add_neighbours();
    saved.set_region(raw(region));
    write_ranges(neighbour.ranges, saved);
  }
}

void Neighbours::restore(const pb::SavedAbsentees& saved) {
  for (const pb::SavedAbsentees::Neighbour& one : saved.neighbours()) {
    if (one.region() >= city_.region_count()) continue;
    of(static_cast<RegionId>(one.region())).ranges = ranges_in(one);
  }
}

bool Neighbours::any_listens(Instant now) const {
  return std::ranges::any_of(neighbours_,
                             [now](const auto& entry) { return now < entry.second.listens_until; });
}

Instant Neighbours::flush(const Attestation& own, Now now) {
  const std::size_t news = own.haze.size() + own.lacking.size();
  anything_queued_ |= renews_unasked_ && news > 0;
  const Instant due = anything_queued_ ? next_flush_ : next_pulse_;
  if (now.mono < due) return due;
  next_pulse_ = Instant::max();
  anything_queued_ = false;
  next_flush_ = next_beat(now.mono, kViewGap);
  const auto due_after = [](Instant last, Duration gap) {
    return next_beat(last + gap - kViewGap, kViewGap);
  };
  for (auto& [region, neighbour] : neighbours_) {
    const bool pulses = awaits(neighbour) || now.mono < neighbour.listens_until ||
                        (renews_unasked_ && news + neighbour.slow.size() > 0);
    // A batch that left during a commit attested less than its date, so the next is due sooner.
    const Instant pulsed = own.through > neighbour.attested ? neighbour.attested : neighbour.sent;
    const int views = neighbour.outgoing.views().views_size();
    const Duration pulse = neighbour.distance.pulse();
    if (neighbour.owed_reply || (views > 0 && now.mono >= due_after(neighbour.sent, 2 * kViewGap)) ||
        (pulses && now.mono >= due_after(pulsed, pulse))) {
      send(region, neighbour, own, now);
    } else if (views > 0) {
      anything_queued_ = true;
    }
    if (pulses)
      next_pulse_ = std::min(next_pulse_, std::max(due_after(neighbour.attested, pulse), next_flush_));
  }
  return anything_queued_ ? next_flush_ : next_pulse_;
}

void Neighbours::flush_all(const Attestation& own, Now now) {
  for (auto& [region, neighbour] : neighbours_) {
    if (neighbour.outgoing.views().views_size() > 0 || now.mono < neighbour.listens_until)
      send(region, neighbour, own, now);
  }
}

void Neighbours::renew_votes(Neighbour& neighbour, Instant lease_from, Instant now) {
  if (std::exchange(neighbour.renewed_from, lease_from) == lease_from && neighbour.slow.size() > kFewRenewals)
    return;
  absl::erase_if(neighbour.slow, [&](VehicleId vehicle) {
    const std::optional<Stamp> stamp = standing_stamp_(vehicle, now);
    if (!stamp) return true;
    pb::Renewal& renewal = *neighbour.outgoing.mutable_views()->add_renewals();
    renewal.set_vehicle(raw(vehicle));
    *renewal.mutable_stamp() = schema::to_message(*stamp);
    return false;
  });
}

void Neighbours::send(RegionId to, Neighbour& neighbour, const Attestation& own, Now now) {
  pb::ViewBatch& batch = *neighbour.outgoing.mutable_views();
  for (pb::View& view : *batch.mutable_views())
    view.set_age_us(view.age_us() + now.mono.time_since_epoch().count());
  if (batch.views_size() > 0) batch.set_batches(batch.batches() + 1);
  batch.set_in_reach(now.mono < neighbour.in_reach_until);
  batch.set_heeds_reach(neighbour.sees_further);
  batch.set_listens(awaits(neighbour));
  batch.set_lease_age_us((now.mono - own.lease_from).count());
  if (own.through) batch.set_complete_to_age_us((now.mono - *own.through).count());
  batch.set_just_took_over(own.just_took_over);
  batch.set_slowest_listing_us(own.slowest_listing.count());
  batch.set_last(own.last);
  batch.set_wants_gazes(own.wants_gazes);
  batch.set_roads_digest(city_.roads_digest());
  write_ranges(own.ranges, batch);
  batch.mutable_haze()->assign(own.haze.begin(), own.haze.end());
  batch.clear_lacking_segments();
  for (const SegmentId segment : own.lacking) {
    if (city_.segment(segment).region == to) batch.add_lacking_segments(raw(segment));
  }
  for (const witnesses::Whereabouts& some : own.absentees) {
    pb::Whereabouts& disc = *batch.add_absentees();
    disc.set_x(some.centre.x);
    disc.set_y(some.centre.y);
    disc.set_radius_m(some.radius_m);
    disc.set_range_m(some.range_m);
    disc.set_vehicles(some.vehicles);
    if (some.reporting) disc.set_reporting(raw(*some.reporting));
  }
  renew_votes(neighbour, own.lease_from, now.mono);
  post_.send(to, MessageKind::kViews, neighbour.outgoing, now);
  batch.clear_views();
  batch.clear_absentees();
  batch.clear_denials();
  batch.clear_renewals();
  batch.clear_complete_to_age_us();
  neighbour.owed_reply = false;
  neighbour.sent = now.mono;
  neighbour.attested = own.through.value_or(now.mono);
}

}  // namespace harborline::region
