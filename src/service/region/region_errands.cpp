// Finding a vehicle's holder, and what the holder does with what finds it.
#include "base/error.h"
#include "region/region.h"
#include "region/rhythm.h"
#include "trust/bearings.h"

namespace harborline::region {
namespace {

// Enough for a stale hint, the home, and a few handoffs that the home has not heard of.
constexpr std::uint8_t kMostHops = 8;
constexpr std::size_t kMostOpenInquiries = 1024;
// A vehicle that has sent a report from here this lately is still here. Longer keeps the dossier of one that
// tells two stories through more lost reports, and leaves one whose position has jumped longer without
// weight.
constexpr Duration kStillHereFor = 250ms;
// Two reports that came moments apart were measured within this, whatever their dates say.
constexpr Duration kFarthestApart = 2 * kOldestReport;

}  // namespace

void Region::run_errand(Errand errand, std::optional<RegionId> likely_holder, Now now) {
  if (setup_.stands_in) return;
  const auto* stray = std::get_if<StrayReport>(&errand.purpose);
  if (stray != nullptr && (raw(stray->origin) >= setup_.city.region_count() ||
                           stray->sender.vehicle != errand.vehicle || fault_in(stray->report))) {
    return;
  }
  Held* held = holdings_.find(errand.vehicle);
  if (held == nullptr) {
    if (const auto onward = likely_holder ? likely_holder : custody_.towards_holder(errand.vehicle)) {
      // A report that comes back to its origin has overtaken the dossier, which is on its way.
      const bool came_back = stray != nullptr && stray->origin == setup_.id && errand.hops > 0;
      if (!came_back && errand.hops++ < kMostHops) outlet_.send(*onward, std::move(errand), now);
      return;
    }
    if (auto woken = custody_.wake(errand.vehicle, stray != nullptr)) {
      held = take_in(std::move(*woken), now.mono);
      if (held == nullptr) return;
    }
  }
  if (stray == nullptr) {
    open_inquiry(errand.vehicle, std::get<Inquiry>(std::move(errand.purpose)), held, now);
  } else if (held != nullptr) {
    take_stray(*stray, *held, now);
  }
}

void Region::take_stray(const StrayReport& stray, Held& held, Now now) {
  const City& city = setup_.city;
  const Vec2 position = city.plane().to_plane(stray.report.position);
  const auto serving = city.serving_segment(position, stray.origin);
  if (!serving) return;
  const bool within_sight = city.tracked_area(setup_.id).contains(position);
  if (within_sight) fuse(stray.sender, stray.report, position, &held, now);

  // The errand itself shows that its origin is up, unless it lay long in a queue.
  if (stray.origin == setup_.id || now.wall - stray.report.measured > kOldestReport) return;
  if (is_also_here(stray, position, within_sight, held, now.mono)) return;
  if (!held.overtook(stray.report.measured, now) && city.segment(*serving).region == stray.origin) {
    held.leaving_for = stray.origin;
    commit_early_ |= !within_sight;
  }
}

// A dossier that followed each of two stories would be on its way all the time, and neither would be judged.
bool Region::is_also_here(const StrayReport& stray, Vec2 position, bool judged, Held& held, Instant now) {
  std::optional<Visitor::Presence>& here = admission_.visitor(stray.sender.vehicle).presence;
  if (!here) return false;
  const float apart_m = norm(position - here->position);
  const auto apart_s = static_cast<float>(
      seconds(std::min(std::chrono::abs(stray.report.measured - here->measured), kFarthestApart)));
  if (!trust::is_leap(apart_m, apart_s)) return false;
  // The engine counts the leaps between the reports that it judges.
  if (!judged && !std::exchange(here->contradicted, true))
    held.amend([&](trust::Dossier& dossier) { trust::note_travel(apart_m, apart_s, dossier); });
  return now - here->arrived < kStillHereFor;
}

void Region::open_inquiry(VehicleId vehicle, Inquiry inquiry, Held* held, Now now) {
  if (open_inquiries_.size() >= kMostOpenInquiries) return;
  Finding finding{.return_address = std::move(inquiry.return_address)};
  if (held != nullptr) {
    held->last_report = now.mono;
    if (inquiry.clearance && inquiry.clearance->serial != held->dossier.flags_raised) {
      finding.refusal = fmt::format("the vehicle's latest flag is number {}, not {}",
                                    held->dossier.flags_raised, inquiry.clearance->serial);
    } else if (inquiry.clearance && held->dossier.stamp().flags > 0) {
      engine_.close(vehicle);
      held->dossier.clear_flags();
      archive_.add(std::move(*inquiry.clearance));
      last_input_ = now.mono;
    }
  }
  open_inquiries_.push_back({vehicle, std::move(finding)});
}

Held* Region::take_in(custody::Received received, Instant now) {
  const VehicleId vehicle = received.vehicle;
  Held* held = holdings_.take_in(std::move(received), now);
  if (held != nullptr) commit_early_ |= !stamps_.see(vehicle, held->dossier.stamp(), now);
  return held;
}

void Region::send_letters(Now now) {
  for (custody::Letter& letter : custody_.take_letters())
    outlet_.send(letter.to, CustodyLetter{std::move(letter.body)}, now);
}

}  // namespace harborline::region
