// A report's path through a region: from its vehicle, or as a view from a neighbour.
#include "base/codec.h"
#include "region/region.h"
#include "region/rhythm.h"
#include "trust/bearings.h"

namespace harborline::region {

Reception Region::accept(const Identity& sender, const Report& report, std::optional<Waiter> waiter,
                         Now now) {
  // All of this has left the cache since the vehicle's last report. Asked for together, the waits overlap.
  Held* held = holdings_.find(sender.vehicle);
  admission_.expect(sender.vehicle);
  engine_.expect(sender.vehicle);
  if (held != nullptr) hint_items(held->dossier.pairs);

  const City& city = setup_.city;
  const Vec2 position = city.plane().to_plane(report.position);
  const auto serving = city.serving_segment(position, setup_.id);
  if (!serving) {
    count_refusal(Refusal::kOffMap);
    return Refusal::kOffMap;
  }

  // A vehicle that has just driven out gets one more frame of the segment that it left, with the steering.
  const RegionId next = city.segment(*serving).region;
  Visitor& visitor = admission_.visitor(sender.vehicle);
  const auto left = std::exchange(visitor.segment, next == setup_.id ? serving : std::nullopt);
  if (next != setup_.id && !(left && city.scene_area(*left).contains(position))) return Elsewhere{next};
  const SegmentId segment = next == setup_.id ? *serving : *left;
  // Good for one report. The holder renews it with each stamp, so a wrong one can't mislead for ever.
  const auto likely_holder = std::exchange(visitor.holder, std::nullopt);

  if (const auto refusal = fuse(sender, report, position, held, now)) {
    count_refusal(*refusal);
    // A resend, or a report overtaken by a newer one, adds nothing, but its vehicle still wants the scene.
    if (*refusal == Refusal::kTooFrequent || now.wall - report.measured > kOldestReport) return *refusal;
  } else {
    ++counters_.reports;
    ++second_.reports;
    if (next == setup_.id) visitor.presence = {position, report.measured, now.mono};
    if (report.measured - now.wall > kClockTolerance) ++counters_.wrong_clock_reports;
    if (held == nullptr) {
      run_errand({.vehicle = sender.vehicle, .purpose = StrayReport{setup_.id, sender, report}},
                 likely_holder, now);
    } else if (next != setup_.id && neighbours_.just_heard(next, now.mono)) {
      held->leaving_for = next;
    }
  }
  last_input_ = now.mono;
  if (waiter) framer_.await(segment, *waiter);
  return Accepted{next};
}

void Region::count_refusal(Refusal cause) {
  ++counters_.refused[raw(cause)];
  ++second_.refused;
  has_shed_ |= cause == Refusal::kOverloaded;
}

std::optional<Refusal> Region::fuse(const Identity& sender, const Report& report, Vec2 position, Held* held,
                                    Now now) {
  // A report that was overtaken only by a date in the future may well be new. It shows, but isn't judged.
  const bool overtaken = held != nullptr && held->overtook(report.measured, now);
  if (overtaken && held->dossier.judged <= now.wall) return Refusal::kLate;
  const auto weight =
      held != nullptr && !overtaken && trusted(now.mono) ? stamps_.usable(sender.vehicle) : std::nullopt;
  if (const auto refusal =
          admission_.visitor(sender.vehicle).admit(report.measured, weight.has_value(), now)) {
    return refusal;
  }
  if (held != nullptr) held->last_report = now.mono;

  const fusion::Arrival arrival{sender, report, position, place_in_time(report.measured, now)};
  std::optional<Stamp> stamp;
  if (weight) {
    stamp = judge(arrival, *weight, *held, now.mono);
  } else {
    engine_.fuse_unjudged(arrival, now.mono);
  }
  neighbours_.share(engine_, {sender.vehicle, sender.group, report.measured, stamp}, position);
  return std::nullopt;
}

std::optional<Stamp> Region::judge(const fusion::Arrival& arrival, const Stamp& weight, Held& held,
                                   Instant now) {
  fusion::Judgement judgement = engine_.judge(arrival, weight, held.dossier, now);
  for (FlagEvidence& flag : judgement.flags) archive_.add(std::move(flag));
  commit_early_ |= !judgement.flags.empty();
  // This region's own stamp may date from an earlier visit, and neighbours may have shown a newer one since.
  if (judgement.stamp && held.came_with.version > weight.version) judgement.stamp = held.came_with;
  if (weight.down_weighted() || !discredits(held.dossier.stamp(), weight)) return judgement.stamp;
  // The new stamp can't be used yet, and the old one must not travel further.
  commit_early_ = true;
  return std::nullopt;
}

void Region::fuse_views(RegionId from, const ViewBatch& batch, Now now) {
  const bool too_old = now.wall - batch.sent > kOldestReport;
  const Instant weight_until = neighbours_.heard(from, batch, now.mono);
  const bool had_views = batch.views.size() > Postscript::kBytes;
  Reader reader(batch.views);
  while (reader.rest().size() > Postscript::kBytes) {
    ViewHeader header;
    reader(header);
    const ByteView view = reader.take(reader.varint());
    if (reader.ok() && !too_old) fuse_view(from, header, view, weight_until, now);
  }
  const bool in_step =
      neighbours_.account_for(from, batch, had_views, decode<Postscript>(reader.rest()), now.mono);
  if (!in_step || (had_views && too_old)) note_lost_input(now.mono);
}

void Region::fuse_view(RegionId from, const ViewHeader& header, ByteView view, Instant weight_until,
                       Now now) {
  Visitor& visitor = admission_.visitor(header.vehicle);
  engine_.expect(header.vehicle);
  std::optional<Stamp> weight;
  if (header.stamp) {
    weight = stamps_.see(header.vehicle, *header.stamp, now.mono);
    visitor.holder = from;
    commit_early_ |= !weight && header.stamp->down_weighted();
  }
  if (const auto refusal = visitor.admit(header.measured, header.stamp.has_value(), now))
    return engine_.show_view(header.vehicle, header.group, view, place_in_time(header.measured, now), now.mono);
  if (!trusted(now.mono) || now.mono >= weight_until) weight.reset();
  engine_.fuse_view(header.vehicle, header.group, view, place_in_time(header.measured, now), weight,
                    now.mono);
  if (weight) engine_.expire_by(header.vehicle, weight_until);
  ++counters_.views;
}

Instant Region::place_in_time(WallTime measured, Now now) {
  const Instant instant = now.mono - std::max(now.wall - measured, Duration{});
  newest_measured_ = std::max(newest_measured_, instant);
  last_input_ = now.mono;
  return instant;
}

}  // namespace harborline::region
